"""Retrieval of distant members' opened values, with their evidence, from each vertex or its neighbors."""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from peermean.crypto.field import FieldVector, add_vectors
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.step import Callback, Context, Message, ProtocolViolationError
from peermean.protocol.core.timeouts import VALUE_RETRY_TICKS
from peermean.protocol.delivery.fetcher import MessageFetcher, create_message_fetcher
from peermean.protocol.liveness.failure_rules import SOURCE_RULE
from peermean.protocol.manifest.mixing_schedule import MIN_CLUSTERED_LENGTH
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.opening.assembler import verify_value_proof

MAX_FETCHES = 4
"""How often one member can make one source send one value."""
SOURCES_PER_ATTEMPT = 2


class ValueRequest(Message, tag=94, frozen=True):
    vertex: int
    fetch_number: int


class ValueReply(Message, tag=95, frozen=True):
    vertex: int
    evidence: bytes


@dataclass(eq=False)
class ValueFetch:
    unasked_sources: dict[int, list[int]]
    """The missing vertices, each with the members that have not been asked for it."""
    on_value: Callable[[int, FieldVector, bytes], None]
    on_complete: Callback
    has_progressed: bool = False
    answered: set[tuple[int, int]] = field(default_factory=set)


class ValueFetcher:
    """Runs any number of fetches. Two fetchers of one member need disjoint `fetch_numbers`."""

    def __init__(self, context: Context, manifest: Manifest, fetch_numbers: range) -> None:
        self.unsolicited_values: dict[int, tuple[FieldVector, bytes]] = {}
        """The verified value and evidence of each vertex that sent them before they were needed."""
        self._context = context
        self._manifest = manifest
        self._fetch_numbers = fetch_numbers
        self._request_counts: Counter[tuple[int, int]] = Counter()
        self._unsolicited_senders: set[int] = set()
        self._fetches: dict[ValueFetch, MessageFetcher] = {}

    def fetch_values(
        self,
        vertices: Iterable[int],
        is_responsive: Callable[[int], bool],
        on_value: Callable[[int, FieldVector, bytes], None],
        on_complete: Callback,
        is_already_requested: bool = False,
    ) -> ValueFetch:
        """Ask the responsive sources first. With `is_already_requested`, wait for unsolicited replies."""
        sources = {vertex: self._list_sources(vertex, is_responsive) for vertex in vertices}
        fetch = ValueFetch(sources, on_value, on_complete, is_already_requested)
        fetcher = self._fetches[fetch] = create_message_fetcher(
            self._context, VALUE_RETRY_TICKS, partial(self._choose_requests, fetch), math.inf
        )
        for vertex in sorted(sources.keys() & self.unsolicited_values.keys()):
            del sources[vertex]
            on_value(vertex, *self.unsolicited_values[vertex])
        fetcher.start()
        self._complete_if_done(fetch)
        return fetch

    def fetch_sum(
        self,
        vertices: Iterable[int],
        is_responsive: Callable[[int], bool],
        on_sum: Callable[[FieldVector], None],
    ) -> ValueFetch:
        """Like `fetch_values`, but keep only the sum."""
        total = np.zeros(self._context.layout.length, np.uint32)

        def add_value(_vertex: int, value: FieldVector, _evidence: bytes) -> None:
            total[:] = add_vectors(total, value)

        return self.fetch_values(vertices, is_responsive, add_value, lambda: on_sum(total))

    def cancel_fetch(self, fetch: ValueFetch | None) -> None:
        if fetch in self._fetches:
            self._fetches.pop(fetch).stop()

    def cancel_fetches(self) -> None:
        for fetch in list(self._fetches):
            self.cancel_fetch(fetch)

    def describe_delay(self) -> str | None:
        vertices = [
            vertex
            for fetch in self._fetches
            for vertex, sources in fetch.unasked_sources.items()
            if not sources
        ]
        names = format_member_names(self._context.roster, vertices)
        return f"the sum lacks the opened values of {names}" if vertices else None

    def handle_reply(self, sender: int, reply: ValueReply, keeps_unsolicited: bool = False) -> None:
        vertex = reply.vertex
        if fetches := [fetch for fetch in self._fetches if vertex in fetch.unasked_sources]:
            for fetch in fetches:
                if fetch in self._fetches and (sender, vertex) not in fetch.answered:
                    self._handle_awaited_reply(fetch, sender, reply)
        elif keeps_unsolicited and sender == vertex and sender not in self._unsolicited_senders:
            self._unsolicited_senders.add(sender)
            self.unsolicited_values[vertex] = (self._verify_reply(reply), reply.evidence)

    def _list_sources(self, vertex: int, is_responsive: Callable[[int], bool]) -> list[int]:
        context = self._context
        return sorted(
            (*context.roster.neighbors[vertex], vertex),
            key=lambda holder: (
                holder != context.own_index,
                not is_responsive(holder) or SOURCE_RULE.is_remembered(context.memory, holder),
            ),
        )

    def _verify_reply(self, reply: ValueReply) -> FieldVector:
        context = self._context
        value = verify_value_proof(
            context.roster, context.instance_id, context.layout, self._manifest, reply.vertex, reply.evidence
        )
        if value is None:
            raise ProtocolViolationError(f"invalid evidence for the value of vertex {reply.vertex}")
        return value

    def _handle_awaited_reply(self, fetch: ValueFetch, sender: int, reply: ValueReply) -> None:
        if sender != reply.vertex and sender not in self._context.roster.neighbors[reply.vertex]:
            raise ProtocolViolationError(
                f"value of vertex {reply.vertex} from a member that does not hold it"
            )
        fetch.answered.add((sender, reply.vertex))
        value = self._verify_reply(reply)
        del fetch.unasked_sources[reply.vertex]
        fetch.has_progressed = True
        fetch.on_value(reply.vertex, value, reply.evidence)
        self._complete_if_done(fetch)

    def _complete_if_done(self, fetch: ValueFetch) -> None:
        if fetch in self._fetches and not fetch.unasked_sources:
            self.cancel_fetch(fetch)
            fetch.on_complete()

    def _choose_requests(self, fetch: ValueFetch, attempt: int) -> list[tuple[int, Message]]:
        """Return the requests to further sources, unless many replies are missing and still arriving."""
        requests: list[tuple[int, Message]] = []
        are_few = attempt > 0 and len(fetch.unasked_sources) <= SOURCES_PER_ATTEMPT
        if are_few or not fetch.has_progressed:
            is_long = self._context.layout.length >= MIN_CLUSTERED_LENGTH
            are_many = len(fetch.unasked_sources) > len(self._context.neighbors) + 1
            source_count = 1 if is_long and are_many and attempt == 0 else SOURCES_PER_ATTEMPT
            for vertex, sources in fetch.unasked_sources.items():
                for source in sources[:source_count]:
                    request_count = self._request_counts[source, vertex]
                    if request_count < len(self._fetch_numbers):
                        self._request_counts[source, vertex] += 1
                        requests.append((source, ValueRequest(vertex, self._fetch_numbers[request_count])))
                del sources[:source_count]
        fetch.has_progressed = False
        return requests
