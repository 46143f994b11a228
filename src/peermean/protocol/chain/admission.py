"""When a session is admitted, which fixes its history (journal/admission.md).

| Session                                                    | Admitted                                    |
|------------------------------------------------------------|---------------------------------------------|
| Its topic has no admitted, unfinished session              | At once, so no submission waits for a slot  |
| Otherwise                                                  | On a member's signed request, or its close  |
| Its organizer's admitted sessions have too many sums       | Once enough of those have ended             |
| It follows an unfinished one in a series, see below        | Once that has ended, or is overdue          |

A member requests the admission when it has a submission or withdrawal to write. The slot's value names that
member, so a cheater that fixes an old history does not go unnoticed.

Under the policy's `min_open_hours`, no request admits a session while an earlier one of its organizer and
topic is unfinished and closes at least that much sooner. The request stays pending. Nobody can close the
later session before its `closes_at`, so it still gets its time for inputs.
"""

from collections import Counter
from collections.abc import Callable, Iterable

from peermean.crypto.hashing import compute_digest
from peermean.decoding import UnknownKeyError
from peermean.membership.roster import Roster
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import PROPAGATION_SECONDS
from peermean.protocol.services import Services
from peermean.protocol.sessions import registry
from peermean.protocol.sessions.registry import SessionRecord
from peermean.statistics.names import normalize_name

OVERDUE_SHARE = 0.25
"""Of `min_open_hours`. A session that has no result this long after `closes_at` delays no later one."""


def find_awaited_session(
    roster: Roster, records: Iterable[SessionRecord], record: SessionRecord, unix_seconds: float
) -> SessionRecord | None:
    """Return one of the unfinished `records` that must end before `record` is admitted.

    A member has an organizer's lower sequence numbers first, so its verdict changes only to None.
    """
    if not record.earliest_close_at or record.closes_at is None:
        return None
    open_seconds = 3600 * roster.policy.organizer_limits.min_open_hours
    earliest, latest = unix_seconds - OVERDUE_SHARE * open_seconds, record.closes_at - open_seconds
    predecessors = (
        other
        for other in records
        if other.closes_at is not None
        and earliest < other.closes_at <= latest
        and other.organizer == record.organizer
        and other.sequence < record.sequence
        and normalize_name(other.topic) == normalize_name(record.topic)
    )
    return next(predecessors, None)


class AdmissionRequest(BaseFrame, tag=160, frozen=True):
    session_id: bytes
    member: int
    signature: bytes


class OpenSessions:
    """The topics and the sizes of the admitted, unfinished sessions, while an agenda adds to them."""

    def __init__(self, records: Iterable[SessionRecord]) -> None:
        self._topics: set[str] = set()
        self._sum_counts: Counter[int] = Counter()
        for record in records:
            self.add_session(record)

    def add_session(self, record: SessionRecord) -> None:
        self._topics.add(normalize_name(record.topic))
        self._sum_counts[record.organizer] += record.sum_count

    def has_predecessor(self, record: SessionRecord) -> bool:
        return normalize_name(record.topic) in self._topics

    def has_capacity(self, record: SessionRecord) -> bool:
        return self._sum_counts[record.organizer] + record.sum_count <= registry.MAX_UNFINISHED_SUMS


class AdmissionRequests(Component):
    """Floods one request per session for which `is_pending` holds, and calls `on_request` when it has that.

    Requests are not stored. Each member repeats them, for neighbors that lacked the announcement.
    """

    def __init__(self, services: Services, is_pending: Callable[[bytes], bool], on_request: Callback) -> None:
        super().__init__(services)
        self.requests: dict[bytes, AdmissionRequest] = {}
        self._is_pending = is_pending
        self._on_request = on_request
        self._repeat_at_seconds = 0.0
        self._muted_peers: set[int] = set()
        """Those that have sent an invalid request in this round."""

    def get_frame_handlers(self) -> FrameHandlers:
        return {AdmissionRequest: self._handle_request}

    def verify_request(self, request: AdmissionRequest) -> None:
        """Raise ProtocolViolationError unless its member has signed it, possibly with a later key."""
        roster, statement = self.services.roster, _compute_statement(request.session_id)
        if not 0 <= request.member < roster.total_member_count or not self.services.lineage.verify_any_key(
            roster, request.member, statement, request.signature
        ):
            raise UnknownKeyError("the request for an admission is not signed by its member")

    def request_admission(self, session_id: bytes) -> None:
        if session_id not in self.requests:
            signature = self.services.identity.sign(_compute_statement(session_id))
            self._add_request(AdmissionRequest(session_id, self.services.own_index, signature))

    def handle_round(self) -> None:
        self._muted_peers.clear()
        self.requests = {key: item for key, item in self.requests.items() if self._is_pending(key)}
        if (now_seconds := self.services.host.get_monotonic_seconds()) >= self._repeat_at_seconds:
            self._repeat_at_seconds = now_seconds + PROPAGATION_SECONDS
            for request in self.requests.values():
                self.services.multicast_frame(self.services.neighbors, request)

    def _handle_request(self, peer: int, request: AdmissionRequest) -> None:
        is_new = request.session_id not in self.requests and self._is_pending(request.session_id)
        if is_new and peer not in self._muted_peers:
            self._muted_peers.add(peer)
            self.verify_request(request)
            self._muted_peers.remove(peer)
            self._add_request(request)

    def _add_request(self, request: AdmissionRequest) -> None:
        self.requests[request.session_id] = request
        self.services.multicast_frame(self.services.neighbors, request)
        self._on_request()


def _compute_statement(session_id: bytes) -> bytes:
    return compute_digest("admission request", session_id)
