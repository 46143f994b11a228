"""Once the manifest is final, a dealer and its holders reveal the seeds that make up its value.

All of them send their seeds to the dealer's head unasked, so the head waits for no particular one. The value
is public, and any other member may request it, as the replicas do if a head fails. Whoever lacks the
difference asks the dealer, and then one more holder after each timeout. A holder that gains a role, as by a
restore after a disk loss, answers again. A guest's dealing is opened in the same way, under its guest ID.
"""

from collections import defaultdict
from collections.abc import Iterable
from functools import partial

from peermean.protocol.core.dealers import get_holders, get_member, get_vertex
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.step import Context, Message, ProtocolViolationError
from peermean.protocol.core.terms import Term
from peermean.protocol.core.timeouts import SOURCE_ROUND_TRIPS
from peermean.protocol.dealing.records import DealingStore
from peermean.protocol.delivery.fetcher import Fetcher, MessageFetcher, send_requests
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.opening.assembler import ValueAssembler
from peermean.protocol.phases.opening.messages import MESSAGE_TYPES, ShareRequest, ValueShares
from peermean.protocol.phases.opening.partial_values import PartialValue, compute_partial_value
from peermean.protocol.phases.opening.summing_step import SummingStep


class Opening(SummingStep):
    message_types = MESSAGE_TYPES

    def __init__(self, context: Context, records: DealingStore) -> None:
        super().__init__(context)
        self.records = records
        self._assemblers: dict[int, ValueAssembler] = {}
        """By dealer ID, like the other dictionaries."""
        self._fetches: defaultdict[int, list[tuple[Term, MessageFetcher]]] = defaultdict(list)
        self.has_difference: defaultdict[int, dict[int, bool]] = defaultdict(dict)
        """What each source has reported, in the order of their answers."""
        self._requesters: defaultdict[int, set[int]] = defaultdict(set)
        self._partial_values: dict[int, PartialValue | None] = {}

    def prepare_values(self) -> None:
        """Use the wait for the manifest to compute most of each value that this member will add or attest."""

        def prepare_value(dealer: int) -> None:
            if self._started_at_seconds is None:
                self._partial_values[dealer] = compute_partial_value(self.records, dealer)

        for dealer in (self.context.own_index, *self.context.neighbors):
            self.context.call_soon(partial(prepare_value, dealer))

    def start(self, manifest: Manifest, graph: MixingGraph) -> None:
        super().start(manifest, graph)
        context = self.context
        for vertex in (context.own_index, *context.neighbors):
            for dealer in manifest.list_dealers(vertex):
                self._send_seeds_to_head(dealer)
        self.records.holding_listeners.append(self._handle_holding)

    def get_assembler(self, dealer: int) -> ValueAssembler:
        if dealer not in self._assemblers:
            self._assemblers[dealer] = ValueAssembler(self.records.scheme, self.manifest, dealer)
            self._assemblers[dealer].partial_value = self._partial_values.pop(dealer, None)
            self._assemblers[dealer].add_records(self.records)
        return self._assemblers[dealer]

    def require_source(self, dealer: int, member: int) -> None:
        """Raise ProtocolViolationError unless `dealer` is in the manifest, and `member` is a source."""
        if dealer < 0 or not self.manifest.get_dealing_digests(dealer):
            raise ProtocolViolationError(f"the manifest has no dealer {dealer}")
        if member not in self._list_sources(dealer):
            raise ProtocolViolationError(f"member {member} holds no seeds of dealer {dealer}")

    def fetch_value(self, dealer: int, term: Term) -> None:
        """Resolve `term` as the head of `dealer`, or in place of that head, which has then failed."""
        context, source_count = self.context, len(self._list_sources(dealer))
        # Any other member than the head needs new connections.
        round_trip_count = SOURCE_ROUND_TRIPS + (self.graph.get_head(dealer) != context.own_index)
        fetcher: MessageFetcher = Fetcher(
            self.call_after_hedge,
            round_trip_count,
            lambda attempt: self._choose_requests(dealer, attempt) if term.is_needed else (),
            partial(send_requests, context),
            attempt_count=source_count + 1,
        )
        self._fetches[dealer].append((term, fetcher))
        self._check_value(dealer)
        member = get_member(context.roster, dealer)

        def skip_silent_dealer() -> None:
            if fetcher.attempt == 0 and member not in self.has_difference[dealer]:
                fetcher.start_next_attempt()

        if member in (context.own_index, self.graph.get_head(dealer)):
            fetcher.start_next_attempt()
        else:
            fetcher.start()
        if fetcher.asked_sources:
            context.call_after_round_trips(round_trip_count, skip_silent_dealer)

    def send_shares(self, peers: Iterable[int], message: ValueShares) -> None:
        self.context.multicast(peers, message)

    def handle_message(self, sender: int, message: Message) -> bool:
        match message:
            case ValueShares(dealer):
                self.require_source(dealer, sender)
                self.has_difference[dealer][sender] = message.has_difference
                try:
                    self.get_assembler(dealer).add_shares(message)
                finally:
                    self._check_value(dealer)
                    for _, fetcher in self._fetches[dealer]:
                        fetcher.send_requests()
            case ShareRequest(dealer):
                self.require_source(dealer, self.context.own_index)
                self._requesters[dealer].add(sender)
                if self.admit_request(sender, message):
                    self.send_shares((sender,), self.get_assembler(dealer).export_shares(message))
        return True

    def describe_delay(self) -> str | None:
        roster = self.context.roster
        vertices = [
            get_vertex(roster, dealer)
            for dealer, fetches in self._fetches.items()
            if any(term.is_needed and fetcher.is_exhausted for term, fetcher in fetches)
        ]
        names = format_member_names(roster, vertices)
        return f"too few neighbors of {names} are reachable to open its shares" if vertices else None

    def _list_sources(self, dealer: int) -> tuple[int, ...]:
        """Return the dealer's member, then its holders, and the parent if it is a guest."""
        roster = self.context.roster
        return tuple(
            dict.fromkeys(
                (get_member(roster, dealer), *get_holders(roster, dealer), get_vertex(roster, dealer))
            )
        )

    def _choose_requests(self, dealer: int, attempt: int) -> list[tuple[int, Message]]:
        own_index, sources = self.context.own_index, self._list_sources(dealer)
        needs_difference = self.get_assembler(dealer).needs_difference
        if attempt == 0 and needs_difference:
            return [(sources[0], ShareRequest(dealer, is_long)) for is_long in (False, True)]
        if attempt == 0 and self.graph.get_head(dealer) == own_index:
            return []
        reports = self.has_difference[dealer]
        difference_sources = list(filter(reports.get, reports))[: attempt * needs_difference]
        return [
            *((peer, ShareRequest(dealer, False)) for peer in sources if peer != own_index),
            *((peer, ShareRequest(dealer, True)) for peer in difference_sources),
        ]

    def _check_value(self, dealer: int) -> None:
        assembler = self.get_assembler(dealer)
        for term, fetcher in self._fetches.pop(dealer, ()) if assembler.is_complete else ():
            fetcher.stop()
            if term.is_needed:
                term.set_value(assembler.compute_value())

    def _send_seeds_to_head(self, dealer: int) -> None:
        head = self.graph.get_head(dealer)
        if head != self.context.own_index and (shares := self.get_assembler(dealer).export_shares()).dealings:
            self.send_shares((head,), shares)

    def _handle_holding(self, dealer: int) -> None:
        if dealer in self._assemblers:
            self._assemblers[dealer].add_records(self.records)
            self._check_value(dealer)
        if requesters := self._requesters.get(dealer):
            self.send_shares(
                sorted(requesters), self.get_assembler(dealer).export_shares(ShareRequest(dealer, False))
            )
