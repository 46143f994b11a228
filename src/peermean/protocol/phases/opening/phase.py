"""After the manifest is final, each member learns its own value and those of its neighbors.

A dealer sends its opening to its neighbors unasked. A member that cannot complete a value from it, because
the dealer is down, late or lying, or because the member stored nothing, asks the first few holders, and then
all of them. The same recovers the own value after a disk loss. A holder serves only the vertex and its
neighbors.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice

from peermean.crypto.field import FieldVector
from peermean.protocol.core.step import Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import DEALER_TIMEOUT_TICKS, HOLDER_TIMEOUT_TICKS
from peermean.protocol.dealing.items import INPUT_ITEM, SHARE_THRESHOLD
from peermean.protocol.dealing.records import DealingStore
from peermean.protocol.delivery.early_messages import (
    MAX_BYTES_PER_SENDER,
    EarlyMessageBuffer,
    dispatch_message,
)
from peermean.protocol.delivery.fetcher import Fetcher
from peermean.protocol.liveness.failure_detector import SOURCE_RULE, is_responsive
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.contribution.rounds import require_neighborhood
from peermean.protocol.phases.opening.assembler import VertexAssembler, list_opened_items
from peermean.protocol.phases.opening.messages import ShareRequest, VertexShares
from peermean.protocol.phases.opening.stored_shares import StoredShares

SPARE_HOLDER_COUNT = 2
"""Further holders asked at once. Most are not neighbors, so this member does not know which are down."""
RESPONSE_LIMIT = 8
"""Responses per requester and vertex. A requester asks again after each restart."""


class Opening(Step):
    """Calls `on_value(vertex)` once for this member and once for each neighbor, never from `start`."""

    _manifest: Manifest
    _stored: StoredShares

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
        self._recoveries: dict[int, Fetcher[int]] = {}
        self._answered_sources: defaultdict[int, set[int]] = defaultdict(set)
        self._useful_messages: dict[int, list[VertexShares]] = {}
        self._response_counts: Counter[tuple[int, int]] = Counter()

    def get_handlers(self) -> Handlers:
        return {VertexShares: self._handle_shares, ShareRequest: self._handle_request}

    def start(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self._stored = StoredShares(self.context, self.records, manifest)
        if manifest.dealer_mask[self.context.own_index]:
            for receivers, opening in self._stored.create_openings():
                self.send_shares(receivers, opening)
        self.context.call_soon(self._assemble_values)

    def get_value(self, vertex: int) -> FieldVector | None:
        """Return the verified value of this member or a neighbor. It is zero outside V."""
        return self._values.get(vertex)

    def get_value_proof(self, vertex: int) -> bytes | None:
        """Return what `verify_value_proof` needs, once the value of `vertex` is known."""
        if vertex not in self._values:
            return None
        assembler = VertexAssembler(self._scheme, self._manifest, vertex)
        for message in (self._stored.create_response(vertex), *self._useful_messages.get(vertex, ())):
            with suppress(ProtocolViolationError):
                assembler.add_shares(message)
        return assembler.export_value_proof()

    def send_shares(self, peers: Sequence[int], message: VertexShares) -> None:
        self.context.multicast(peers, message)

    def handle_peer_change(self) -> None:
        for vertex in list(self._assemblers):
            if vertex in self._recoveries:
                self._recoveries[vertex].send_requests()
            elif vertex == self.context.own_index or SOURCE_RULE.is_failed(self.context, vertex):
                self._start_recovery(vertex)

    def describe_delay(self) -> str | None:
        members = self.context.roster.members
        names = [members[vertex].name for vertex, fetcher in self._recoveries.items() if fetcher.attempt > 0]
        if not names:
            return None
        return f"too few neighbors of {', '.join(names)} are reachable to open its shares"

    def _assemble_values(self) -> None:
        for vertex in (self.context.own_index, *self.context.neighbors):
            self._assemblers[vertex] = VertexAssembler(self._scheme, self._manifest, vertex)
            self._add_stored_shares(vertex, include_masks=vertex == self.context.own_index)
        self.records.release_records()
        early_messages, self._early_messages = self._early_messages, None
        if early_messages is not None:
            early_messages.replay_messages(
                self.context, partial(dispatch_message, self.get_handlers()), "opening"
            )
        self.handle_peer_change()
        self.context.call_after_ticks(DEALER_TIMEOUT_TICKS, self._handle_dealer_timeout)

    def _add_stored_shares(self, vertex: int, include_masks: bool) -> None:
        if vertex not in self._assemblers:
            return
        dealing = self._stored.load_dealing(vertex)
        if dealing is not None:
            items = list_opened_items(self._manifest, dealing) if include_masks else [INPUT_ITEM]
            self._assemblers[vertex].add_stored_shares(
                dealing, self._stored.load_shares(vertex, items), self._stored.load_disclosed_seeds(vertex)
            )
        self._check_value(vertex)

    def _check_value(self, vertex: int) -> None:
        value = self._assemblers[vertex].compute_value()
        if value is not None:
            self._values[vertex] = value
            del self._assemblers[vertex]
            if vertex in self._recoveries:
                self._recoveries.pop(vertex).stop()
            self._on_value(vertex)

    def _handle_dealer_timeout(self) -> None:
        self.context.memory.late_openers.update(self._assemblers.keys() & self.context.neighbors)
        for vertex in list(self._assemblers):
            self._start_recovery(vertex)

    def _start_recovery(self, vertex: int) -> None:
        if vertex in self._recoveries:
            return
        self._add_stored_shares(vertex, include_masks=True)
        if vertex in self._assemblers:
            fetcher = self._recoveries[vertex] = Fetcher(
                self.context.call_after_ticks,
                HOLDER_TIMEOUT_TICKS,
                partial(self._choose_sources, vertex),
                lambda peers: self.context.multicast(peers, ShareRequest(vertex)),
            )
            fetcher.start()

    def _choose_sources(self, vertex: int, attempt: int) -> list[int]:
        """Return the dealer and the first holders, whose shares of the masked input are seeds, or all."""
        context = self.context
        holders = [holder for holder in context.roster.neighbors[vertex] if holder != context.own_index]
        if attempt == 0:
            holder_count = SHARE_THRESHOLD + SPARE_HOLDER_COUNT - (vertex != context.own_index)
            holders = list(islice((peer for peer in holders if is_responsive(context, peer)), holder_count))
        else:
            self._add_stored_shares(vertex, include_masks=True)  # The dealing may have arrived since.
        return holders if vertex == context.own_index else [vertex, *holders]

    def _handle_shares(self, sender: int, message: VertexShares) -> None:
        vertex = message.vertex
        require_neighborhood(self.context, vertex, sender)
        if sender == vertex:
            self.context.memory.late_openers.discard(vertex)
        if self._early_messages is not None:
            self._early_messages.add_message(sender, message)
            return
        assembler = self._assemblers.get(vertex)
        if assembler is None:
            return
        accepted_count = assembler.accepted_count
        try:
            assembler.add_shares(message)
        finally:
            if assembler.accepted_count > accepted_count:
                self._useful_messages.setdefault(vertex, []).append(message)
            self._check_value(vertex)
            self._continue_recovery(vertex, sender)

    def _continue_recovery(self, vertex: int, sender: int) -> None:
        recovery = self._recoveries.get(vertex)
        if recovery is None:
            if sender == vertex:
                self._start_recovery(vertex)
            return
        self._answered_sources[vertex].add(sender)
        if recovery.asked_sources - {vertex} <= self._answered_sources[vertex]:
            recovery.start_next_attempt()

    def _handle_request(self, sender: int, message: ShareRequest) -> None:
        require_neighborhood(self.context, message.vertex, sender)
        if self._early_messages is not None:
            self._early_messages.add_message(sender, message)
        elif self._response_counts[sender, message.vertex] < RESPONSE_LIMIT:
            self._response_counts[sender, message.vertex] += 1
            self.send_shares((sender,), self._stored.create_response(message.vertex))
