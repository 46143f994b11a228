"""After the manifest is final, each member learns its own value and those of its neighbors.

A dealer sends the seeds of its opened items to its neighbors unasked. A member that cannot complete a value
from them, because the dealer is down, late or lying, or because the member stored nothing, asks all holders.
If it lacks the difference, it asks a few of them for that, and then all. The same recovers the own value
after a disk loss. A holder serves only the vertex and its neighbors, and answers again if it gains a role.
A guest's dealing is opened in the same way, under its guest ID, and is added to the value of its host.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial, reduce

from msgspec.structs import replace

from peermean.crypto.field import FieldVector, add_vectors
from peermean.protocol.core.dealers import get_member, get_vertex
from peermean.protocol.core.step import Context, Handlers, Message, Step
from peermean.protocol.core.timeouts import DEALER_TIMEOUT_TICKS, HOLDER_TIMEOUT_TICKS
from peermean.protocol.dealing.records import DealingStore, Holding, SignedEntry
from peermean.protocol.delivery.early_messages import (
    MAX_BYTES_PER_SENDER,
    EarlyMessageBuffer,
    dispatch_message,
)
from peermean.protocol.delivery.fetcher import MessageFetcher, create_message_fetcher
from peermean.protocol.liveness.failure_rules import SOURCE_RULE, is_responsive
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.contribution.rounds import require_neighborhood
from peermean.protocol.phases.opening.assembler import (
    VertexAssembler,
    is_entry_dealing,
    join_value_proofs,
    list_opened_shares,
)
from peermean.protocol.phases.opening.messages import DealingShares, ShareRequest, VertexShares

DIFFERENCE_SOURCE_COUNT = 2
"""Holders that are asked for the difference at first."""
RESPONSE_LIMIT = 8
"""Responses per requester and vertex. A requester asks again after each restart."""


class Opening(Step):
    """Calls `on_value(vertex)` once for this member and once for each neighbor, never from `start`."""

    _manifest: Manifest

    def __init__(self, context: Context, records: DealingStore, on_value: Callable[[int], None]) -> None:
        super().__init__(context)
        self._on_value = on_value
        self.records = records
        self._scheme = records.scheme
        self._early_messages: EarlyMessageBuffer[Message] | None = EarlyMessageBuffer(
            max_bytes=MAX_BYTES_PER_SENDER
        )
        self._values: dict[int, FieldVector] = {}
        self._assemblers: dict[int, VertexAssembler] = {}
        """By dealer ID, like `_complete_dealers`, `_recoveries` and the `vertex` of the messages."""
        self._complete_dealers: set[int] = set()
        self._recoveries: dict[int, MessageFetcher] = {}
        self._response_counts: defaultdict[int, Counter[int]] = defaultdict(Counter)
        """By vertex and requester."""

    def get_handlers(self) -> Handlers:
        return {VertexShares: self._handle_shares, ShareRequest: self._handle_request}

    def start(self, manifest: Manifest) -> None:
        self._manifest = manifest
        own_index = self.context.own_index
        for dealer in (own_index, *manifest.guests):
            if get_member(manifest.roster, dealer) == own_index and manifest.get_dealing_digests(dealer):
                response = self._create_response(dealer, includes_difference=False)
                dealings = tuple(replace(dealing, header=None) for dealing in response.dealings)
                self.send_shares(self._list_sources(dealer), replace(response, dealings=dealings))
        self.context.call_soon(self._assemble_values)

    def get_value(self, vertex: int) -> FieldVector | None:
        """Return the verified value of this member or a neighbor. It is zero outside V."""
        return self._values.get(vertex)

    def get_value_proof(self, vertex: int) -> bytes | None:
        """Return what `verify_value_proof` needs, once the value of `vertex` is known."""
        if vertex not in self._values:
            return None
        dealers = self._manifest.list_dealers(vertex)
        return join_value_proofs([self._assemblers[dealer].export_value_proof() for dealer in dealers])

    def send_shares(self, peers: Sequence[int], message: VertexShares) -> None:
        self.context.multicast(peers, message)

    def handle_peer_change(self) -> None:
        for vertex in self._list_incomplete_vertices():
            member = get_member(self.context.roster, vertex)
            if vertex in self._recoveries:
                self._recoveries[vertex].send_requests()
            elif member == self.context.own_index or SOURCE_RULE.is_failed(self.context, member):
                self._start_recovery(vertex)

    def describe_delay(self) -> str | None:
        roster = self.context.roster
        dealers = (dealer for dealer, fetcher in self._recoveries.items() if fetcher.attempt > 0)
        names = [roster.members[get_vertex(roster, dealer)].name for dealer in dealers]
        if not names:
            return None
        return f"too few neighbors of {', '.join(names)} are reachable to open its shares"

    def _list_incomplete_vertices(self) -> list[int]:
        return [vertex for vertex in self._assemblers if vertex not in self._complete_dealers]

    def _list_sources(self, dealer: int) -> list[int]:
        """Return the other members that learn the value of `dealer`."""
        vertex = get_vertex(self.context.roster, dealer)
        return [
            peer
            for peer in (*self.context.roster.neighbors[vertex], vertex)
            if peer != self.context.own_index
        ]

    def _list_holdings(self, vertex: int) -> list[Holding]:
        digests = self._manifest.get_dealing_digests(vertex)
        return list(filter(None, (self.records.load_holding(vertex, digest) for digest in digests)))

    def _find_difference_loader(self, holding: Holding) -> Callable[[], bytes | None] | None:
        """Return None unless `holding` is the dealing of an entry and its difference is stored."""
        vertex, digest = holding.dealing.dealer, holding.dealing.digest
        stored = self.records.load_dealing(vertex)
        if stored is None or stored.digest != digest or not is_entry_dealing(self._manifest, vertex, digest):
            return None
        return partial(self.records.load_blob, vertex, "difference")

    def _load_disclosed_seeds(self, vertex: int) -> tuple[bytes, ...]:
        has_entry = self._manifest.has_entry(vertex)
        signed_entry = self.records.load_record(vertex, SignedEntry) if has_entry else None
        return () if signed_entry is None else signed_entry.disclosed_seeds

    def _create_response(self, vertex: int, includes_difference: bool) -> VertexShares:
        dealings = []
        for holding in self._list_holdings(vertex):
            load_difference = self._find_difference_loader(holding) if includes_difference else None
            difference = None if load_difference is None else load_difference()
            shares = list_opened_shares(self._manifest, holding)
            dealings.append(DealingShares(holding.dealing.digest, holding.dealing.header, difference, shares))
        return VertexShares(vertex, tuple(dealings), self._load_disclosed_seeds(vertex))

    def _assemble_values(self) -> None:
        for vertex in (self.context.own_index, *self.context.neighbors):
            for dealer in self._manifest.list_dealers(vertex):
                self._assemblers[dealer] = VertexAssembler(self._scheme, self._manifest, dealer)
                self._add_holdings(dealer)
        self.records.release_records()
        self.records.holding_listeners.append(self._handle_holding)
        early_messages, self._early_messages = self._early_messages, None
        if early_messages is not None:
            early_messages.replay_messages(
                self.context, partial(dispatch_message, self.get_handlers()), "opening"
            )
        self.handle_peer_change()
        self.context.call_after_ticks(DEALER_TIMEOUT_TICKS, self._handle_dealer_timeout)

    def _add_holdings(self, vertex: int) -> None:
        if vertex in self._complete_dealers:
            return
        assembler = self._assemblers[vertex]
        for holding in self._list_holdings(vertex):
            assembler.add_holding(holding, self._find_difference_loader(holding))
        assembler.add_disclosed_seeds(self._load_disclosed_seeds(vertex))
        self._check_value(vertex)

    def _handle_holding(self, vertex: int) -> None:
        if vertex not in self._assemblers:
            return
        self._add_holdings(vertex)
        if requesters := list(self._response_counts[vertex]):
            self.send_shares(requesters, self._create_response(vertex, includes_difference=False))

    def _check_value(self, dealer: int) -> None:
        if not self._assemblers[dealer].is_complete:
            return
        self._complete_dealers.add(dealer)
        if dealer in self._recoveries:
            self._recoveries.pop(dealer).stop()
        vertex = get_vertex(self.context.roster, dealer)
        if self._complete_dealers.issuperset(dealers := self._manifest.list_dealers(vertex)):
            parts = (self._assemblers[dealer].compute_value() for dealer in dealers)
            self._values[vertex] = reduce(add_vectors, parts)
            self._on_value(vertex)

    def _handle_dealer_timeout(self) -> None:
        vertices = self._list_incomplete_vertices()
        self.context.memory.late_openers.update(set(vertices).intersection(self.context.neighbors))
        for vertex in vertices:
            self._start_recovery(vertex)

    def _start_recovery(self, vertex: int) -> None:
        if vertex not in self._recoveries and vertex not in self._complete_dealers:
            choose_requests = partial(self._choose_requests, vertex)
            fetcher = create_message_fetcher(self.context, HOLDER_TIMEOUT_TICKS, choose_requests)
            self._recoveries[vertex] = fetcher
            fetcher.start()

    def _choose_requests(self, vertex: int, attempt: int) -> list[tuple[int, Message]]:
        context = self.context
        sources = self._list_sources(vertex)
        if not self._assemblers[vertex].needs_difference:
            difference_sources = []
        elif attempt == 0:
            difference_sources = [peer for peer in sources if is_responsive(context, peer)]
            del difference_sources[DIFFERENCE_SOURCE_COUNT:]
        else:
            difference_sources = sources
        return [(peer, ShareRequest(vertex, peer in difference_sources)) for peer in sources]

    def _handle_shares(self, sender: int, message: VertexShares) -> None:
        vertex = message.vertex
        require_neighborhood(self.context, get_vertex(self.context.roster, vertex), sender)
        if sender == vertex:
            self.context.memory.late_openers.discard(vertex)
        if self._early_messages is not None:
            self._early_messages.add_message(sender, message)
        elif vertex in self._assemblers and vertex not in self._complete_dealers:
            try:
                self._assemblers[vertex].add_shares(message)
            finally:
                self._check_value(vertex)
                if sender == get_member(self.context.roster, vertex):
                    self._start_recovery(vertex)

    def _handle_request(self, sender: int, message: ShareRequest) -> None:
        require_neighborhood(self.context, get_vertex(self.context.roster, message.vertex), sender)
        if self._early_messages is not None:
            self._early_messages.add_message(sender, message)
        elif (
            message.vertex in self._assemblers
            and self._response_counts[message.vertex][sender] < RESPONSE_LIMIT
        ):
            self._response_counts[message.vertex][sender] += 1
            self.send_shares((sender,), self._create_response(message.vertex, message.needs_difference))
