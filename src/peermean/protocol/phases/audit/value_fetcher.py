"""An auditor's retrieval of opened values, with their evidence, from each vertex or its neighbors."""

import math
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from functools import partial

from peermean.crypto.field import FieldVector
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.step import Callback, Context, Message, ProtocolViolationError
from peermean.protocol.core.timeouts import VALUE_RETRY_TICKS
from peermean.protocol.delivery.fetcher import MessageFetcher, create_message_fetcher
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.messages import ValueReply, ValueRequest
from peermean.protocol.phases.opening.assembler import verify_value_proof

MAX_FETCHES = 3
"""Per auditor: missing rows, the direct sum, and the evidence for the certificate."""
SOURCES_PER_ATTEMPT = 2


@dataclass
class _Fetch:
    number: int
    unasked_sources: dict[int, list[int]]
    """The missing vertices, each with the members that have not been asked for it."""
    on_value: Callable[[int, FieldVector, bytes], None]
    on_complete: Callback
    has_progressed: bool = False
    answered: set[tuple[int, int]] = field(default_factory=set)


class ValueFetcher:
    """Asks the sources among `responsive_members` first. The caller keeps that container current."""

    def __init__(self, context: Context, manifest: Manifest, responsive_members: Container[int]) -> None:
        self.unsolicited_values: dict[int, tuple[FieldVector, bytes]] = {}
        """The verified value and evidence of each vertex that sent them before they were needed."""
        self._context = context
        self._manifest = manifest
        self._responsive_members = responsive_members
        self._unsolicited_senders: set[int] = set()
        self._fetch: _Fetch | None = None
        self._fetcher: MessageFetcher | None = None
        self._fetch_count = 0

    def fetch_values(
        self,
        vertices: Iterable[int],
        on_value: Callable[[int, FieldVector, bytes], None],
        on_complete: Callback,
        is_already_requested: bool = False,
    ) -> None:
        """Replace the current fetch. With `is_already_requested`, first wait for unsolicited replies."""
        self.cancel()
        sources = {vertex: self._list_sources(vertex) for vertex in vertices}
        fetch = self._fetch = _Fetch(self._fetch_count, sources, on_value, on_complete, is_already_requested)
        self._fetch_count += 1
        for vertex in sorted(sources.keys() & self.unsolicited_values.keys()):
            del sources[vertex]
            on_value(vertex, *self.unsolicited_values[vertex])
        self._fetcher = create_message_fetcher(
            self._context, VALUE_RETRY_TICKS, partial(self._choose_requests, fetch), math.inf
        )
        self._fetcher.start()
        self._complete_if_done(fetch)

    def cancel(self) -> None:
        self._fetch = None
        if self._fetcher is not None:
            self._fetcher.stop()

    def describe_delay(self) -> str | None:
        if self._fetch is None:
            return None
        vertices = [vertex for vertex, sources in self._fetch.unasked_sources.items() if not sources]
        names = format_member_names(self._context.roster, vertices)
        return f"the audit lacks the opened values of {names}" if vertices else None

    def handle_reply(self, sender: int, reply: ValueReply) -> None:
        fetch, vertex = self._fetch, reply.vertex
        if fetch is not None and vertex in fetch.unasked_sources:
            if (sender, vertex) not in fetch.answered:
                self._handle_awaited_reply(fetch, sender, reply)
        elif sender == vertex and sender not in self._unsolicited_senders:
            self._unsolicited_senders.add(sender)
            self.unsolicited_values[vertex] = (self._verify_reply(reply), reply.evidence)

    def _list_sources(self, vertex: int) -> list[int]:
        holders = (*self._context.roster.neighbors[vertex], vertex)
        return sorted(holders, key=lambda holder: holder not in self._responsive_members)

    def _verify_reply(self, reply: ValueReply) -> FieldVector:
        context = self._context
        value = verify_value_proof(
            context.roster, context.instance_id, context.layout, self._manifest, reply.vertex, reply.evidence
        )
        if value is None:
            raise ProtocolViolationError(f"invalid evidence for the value of vertex {reply.vertex}")
        return value

    def _handle_awaited_reply(self, fetch: _Fetch, sender: int, reply: ValueReply) -> None:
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

    def _complete_if_done(self, fetch: _Fetch) -> None:
        if fetch is self._fetch and not fetch.unasked_sources:
            self.cancel()
            fetch.on_complete()

    def _choose_requests(self, fetch: _Fetch, _attempt: int) -> list[tuple[int, Message]]:
        """Return the requests to further sources, unless replies are still arriving."""
        requests: list[tuple[int, Message]] = []
        if not fetch.has_progressed:
            for vertex, sources in fetch.unasked_sources.items():
                requests += [
                    (source, ValueRequest(vertex, fetch.number)) for source in sources[:SOURCES_PER_ATTEMPT]
                ]
                del sources[:SOURCES_PER_ATTEMPT]
        fetch.has_progressed = False
        return requests
