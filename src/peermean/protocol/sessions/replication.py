"""Confirms that an organizer's announcement, close or cancellation no longer depends on its own disk.

That holds once F + 1 neighbors have stored it, because one of them is honest and keeps its disk, and
`catch_up` spreads it from there. It also holds once the session has ended.

A cancellation is confirmed only by the session's end: until then, a quorum that lacks it can open the sums.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import ReplicationAnswer, ReplicationQuery, encode
from peermean.protocol.core.step import Callback, ProtocolViolationError
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import MAX_UNFINISHED_SESSIONS, Registry, SessionRecord

REPLICA_COUNT = FAULT_BOUND + 1
MAX_PENDING_QUERIES = 4 * MAX_UNFINISHED_SESSIONS
"""Per neighbor: one for each combination of flags and session. A further one replaces the oldest."""


@dataclass
class _Request:
    replicas: set[int] = field(default_factory=set)
    callbacks: list[Callback] = field(default_factory=list)


class Replication:
    def __init__(self, services: Services, registry: Registry, send_inventory: Callable[[int], None]) -> None:
        self._host = services.host
        self._neighbors = services.neighbors
        self._registry = registry
        self._send_inventory = send_inventory
        self._requests: dict[ReplicationQuery, _Request] = {}
        self._pending_queries: dict[int, list[ReplicationQuery]] = {
            peer: [] for peer in services.neighbors if peer in services.roster.organizers
        }

    def call_when_replicated(self, record: SessionRecord, callback: Callback) -> None:
        if record.finished_at is not None:
            callback()
            return
        query = ReplicationQuery(
            record.session_id, record.signed_close is not None, record.signed_cancellation is not None
        )
        request = self._requests.setdefault(query, _Request())
        request.callbacks.append(callback)
        for peer in self._neighbors:
            if not query.has_close and not query.has_cancellation:
                self._send_inventory(peer)  # The owner is waiting, so the announcement joins no group.
            self._send_query(peer, query)

    def repeat_queries(self, peer: int) -> None:
        for query in self._requests:
            self._send_query(peer, query)

    def handle_query(self, peer: int, query: ReplicationQuery) -> None:
        queries = self._pending_queries.get(peer)
        if queries is None or len(query.session_id) != DIGEST_SIZE:
            raise ProtocolViolationError(
                "a replication query is malformed, or not from an adjacent organizer"
            )
        record = self._registry.get_record(query.session_id)
        if record is not None and _is_satisfied(query, record):
            self._send_answer(peer, query)
        elif query not in queries:
            queries[:] = [*queries[1 - MAX_PENDING_QUERIES :], query]

    def handle_answer(self, peer: int, answer: ReplicationAnswer) -> None:
        if peer in self._neighbors and (request := self._requests.get(answer.query)):
            request.replicas.add(peer)
            if len(request.replicas) == REPLICA_COUNT and not answer.query.has_cancellation:
                self._complete_request(answer.query)

    def handle_record_change(self, record: SessionRecord) -> None:
        queries = self._pending_queries.get(record.organizer, [])
        for query in [item for item in queries if item.session_id == record.session_id]:
            if _is_satisfied(query, record):
                queries.remove(query)
                self._send_answer(record.organizer, query)
        if record.finished_at is not None:
            for query in [item for item in self._requests if item.session_id == record.session_id]:
                self._complete_request(query)

    def _send_query(self, peer: int, query: ReplicationQuery) -> None:
        if not query.has_cancellation and peer not in self._requests[query].replicas:
            self._host.send_frame(peer, encode(query))

    def _send_answer(self, peer: int, query: ReplicationQuery) -> None:
        self._host.call_when_durable(partial(self._host.send_frame, peer, encode(ReplicationAnswer(query))))

    def _complete_request(self, query: ReplicationQuery) -> None:
        for callback in self._requests.pop(query).callbacks:
            callback()


def _is_satisfied(query: ReplicationQuery, record: SessionRecord) -> bool:
    return record.signed_close is not None or not query.has_close
