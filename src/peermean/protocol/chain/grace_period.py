"""Lets the holders of a closed session wait for its pending requests, and for nothing else.

While a member has an unsettled request to a session with `grace_seconds`, it reports that to its home shard.
A holder cannot see the request itself before the first phase. A false report delays the freeze until the end
of the grace period, and a lost one lets the request fail, as it would without a grace period.
"""

import math
from collections.abc import Callable

from peermean.decoding import ProtocolViolationError
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS, PROPAGATION_SECONDS
from peermean.protocol.services import Services
from peermean.protocol.sessions.catch_up import MAX_LISTED_SESSIONS
from peermean.protocol.sessions.registry import Registry


class PendingRequestReport(BaseFrame, tag=161, frozen=True):
    session_ids: tuple[bytes, ...]
    """It replaces the sender's earlier report."""


class PendingRequestReports(Component):
    """Both roles. `on_change` is called when a session may no longer be awaited."""

    def __init__(
        self, services: Services, registry: Registry, is_settled: Callable[[bytes], bool], on_change: Callback
    ) -> None:
        super().__init__(services)
        self._registry = registry
        self._is_settled = is_settled
        self._on_change = on_change
        self._assignment = services.roster.shard_assignment
        self._has_grace_period: dict[bytes, bool] = {}
        """Per session with an own unsettled request."""
        self._sent_ids: frozenset[bytes] = frozenset()
        self._sent_at_seconds = -math.inf
        self._reports: dict[int, tuple[float, frozenset[bytes]]] = {}
        """Per member, the monotonic time of its latest report, and the unfinished sessions in it."""

    def get_frame_handlers(self) -> FrameHandlers:
        return {PendingRequestReport: self._handle_report}

    def is_awaited(self, session_id: bytes) -> bool:
        return any(session_id in session_ids for _, session_ids in self._reports.values())

    def send_report(self) -> None:
        """Send the own report if it has changed. Repeat it, for holders that have restarted."""
        known = self._has_grace_period
        self._has_grace_period = {
            key: known[key] if key in known else self._registry.get_spec(record).grace_seconds > 0
            for key, record in self._registry.unfinished.items()
            if not self._is_settled(key)
        }
        session_ids = frozenset(filter(self._has_grace_period.get, self._has_grace_period))
        now_seconds = self.services.host.get_monotonic_seconds()
        is_due = bool(session_ids) and now_seconds - self._sent_at_seconds >= PROPAGATION_SECONDS
        if is_due or session_ids != self._sent_ids:
            self._sent_ids, self._sent_at_seconds = session_ids, now_seconds
            holders = self._assignment.get_home_shard(self.services.own_index).share_indexes
            self.services.multicast_frame(holders, PendingRequestReport(tuple(sorted(session_ids))))

    def handle_round(self) -> None:
        self.send_report()
        now_seconds = self.services.host.get_monotonic_seconds()
        for member, (received_at_seconds, _) in list(self._reports.items()):
            if now_seconds - received_at_seconds > INPUT_CALL_SECONDS:
                del self._reports[member]
                self._on_change()

    def _handle_report(self, member: int, report: PendingRequestReport) -> None:
        if self.services.own_index not in self._assignment.get_home_shard(member).share_indexes:
            raise ProtocolViolationError(f"the recipient is not in the home shard of member {member}")
        if len(report.session_ids) > MAX_LISTED_SESSIONS * len(self.services.roster.organizers):
            raise ProtocolViolationError(
                f"a report of pending requests has {len(report.session_ids)} sessions"
            )
        _, earlier_ids = self._reports.pop(member, (0.0, frozenset()))
        if session_ids := frozenset(report.session_ids).intersection(self._registry.unfinished):
            self._reports[member] = self.services.host.get_monotonic_seconds(), session_ids
        if not earlier_ids <= session_ids:
            self._on_change()
