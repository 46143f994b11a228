"""Delays the freeze of an earlier release's session until the members have migrated (model rule 41).

For each such session, a member reports to its neighbors its *distance* to the nearest member that is still
migrating: 0 if it is one, or else 1 more than its nearest neighbor. The distances reach `MAX_DISTANCE` only
once nobody is, and that ends the barrier. Before the close they stay 1 below it, so that a member that
upgrades late is awaited too. A cheater that reports too large a distance hides nobody, because the honest
members are connected. One that reports too small a distance delays the session for a bounded time.

A neighbor that has not reported its migration counts as migrating, whether it is up or down, because only its
disk has its input. The barrier ends anyway once `MAX_MIGRATION_SECONDS` have passed since the admission, and
the absence timeout since the close. A neighbor that has reported it to an earlier process is awaited only for
the absence timeout. A member that has missed the announcement, or lost its disk, joins the barrier when F + 1
neighbors report it.
"""

import math
from collections import Counter
from typing import Annotated

import msgspec

from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.admitted_sessions import AdmittedSessions
from peermean.protocol.chain.input_migration import InputMigration
from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import OUTAGE_SECONDS, PROBE_INTERVAL_SECONDS
from peermean.protocol.services import Services
from peermean.protocol.sessions.catch_up import MAX_LISTED_SESSIONS
from peermean.protocol.sessions.migration import BARRIER_PREFIX, list_marked_sessions
from peermean.protocol.sessions.registry import Registry

MAX_DISTANCE = 32
"""It exceeds the diameter of the honest members' graph, which is about 5 at 1,000 members."""
MIN_ABSENCE_SECONDS = 10 * PROBE_INTERVAL_SECONDS
"""The absence timeout, unless the session's `grace_seconds` is longer."""
MAX_MIGRATION_SECONDS = 5 * OUTAGE_SECONDS
"""Of running time since the admission. A closed session waits at least the absence timeout."""
_ELAPSED_PREFIX = "migration-elapsed/"
"""Per session, the seconds of `MAX_MIGRATION_SECONDS` that have passed, so that a restart continues them."""


class MigrationReport(BaseFrame, tag=165, frozen=True):
    distances: dict[bytes, Annotated[int, msgspec.Meta(ge=0, lt=MAX_DISTANCE)]]
    """By session. Any other session has `MAX_DISTANCE`."""


class MigrationBarrier(Component):
    """Calls `on_change` when `update_state` may have work."""

    def __init__(
        self,
        services: Services,
        registry: Registry,
        sessions: AdmittedSessions,
        migration: InputMigration,
        on_change: Callback,
    ) -> None:
        super().__init__(services)
        self.distances = dict.fromkeys(list_marked_sessions(services.host, BARRIER_PREFIX), 0)
        """Of the sessions that must not freeze yet."""
        self._registry = registry
        self._sessions = sessions
        self._migration = migration
        self._on_change = on_change
        self._passed_ids: set[bytes] = set()
        self._timeouts: dict[bytes, tuple[float, float]] = {}
        """Per admitted session, the monotonic start of its running time, and its absence timeout."""
        self._reports: dict[int, tuple[float, MigrationReport]] = {}
        """Per neighbor, the monotonic time of its latest report, and that report."""
        self._reported_at_seconds = -math.inf

    def get_frame_handlers(self) -> FrameHandlers:
        return {MigrationReport: self._handle_report}

    def handle_round(self) -> None:
        elapsed_seconds = self.services.host.get_monotonic_seconds() - self._reported_at_seconds
        if self.distances and elapsed_seconds >= PROBE_INTERVAL_SECONDS:
            self._publish_report()

    def handle_peer_change(self, peer: int) -> None:
        if self.distances and peer in self.services.neighbors:
            self.services.send_frame(peer, MigrationReport(self.distances))

    def update_state(self) -> None:
        """Take every step that has become possible. It is idempotent."""
        host, earlier_distances = self.services.host, dict(self.distances)
        counts = Counter(key for _, report in self._reports.values() for key in report.distances)
        for session_id in counts.keys() - self.distances.keys() - self._passed_ids:
            if counts[session_id] > FAULT_BOUND and session_id in self._registry.unfinished:
                self.distances[session_id] = 0
                host.write(BARRIER_PREFIX + session_id.hex(), encode(self.services.neighbors))
        for session_id in list(self.distances):
            self.distances[session_id] = self._compute_distance(session_id)
            if self.distances[session_id] >= MAX_DISTANCE:
                del self.distances[session_id]
                self._passed_ids.add(session_id)
                for prefix in BARRIER_PREFIX, _ELAPSED_PREFIX:
                    host.delete_prefix(prefix + session_id.hex())
        if self.distances != earlier_distances:
            self._publish_report()

    def _compute_distance(self, session_id: bytes) -> int:
        now_seconds = self.services.host.get_monotonic_seconds()
        if (record := self._registry.unfinished.get(session_id)) is None:
            return MAX_DISTANCE
        unmigrated_neighbors = self._update_unmigrated_neighbors(session_id)
        if self._sessions.find_session(session_id) is None:
            return 0
        host, key = self.services.host, _ELAPSED_PREFIX + session_id.hex()
        stored_seconds = int(host.read(key) or 0)
        if session_id not in self._timeouts:
            grace_seconds = self._registry.get_spec(record).grace_seconds
            self._timeouts[session_id] = now_seconds - stored_seconds, max(grace_seconds, MIN_ABSENCE_SECONDS)
        admitted_at_seconds, absence_seconds = self._timeouts[session_id]
        elapsed_seconds = now_seconds - admitted_at_seconds
        if stored_seconds <= min(elapsed_seconds - PROBE_INTERVAL_SECONDS, MAX_MIGRATION_SECONDS):
            host.write(key, b"%d" % elapsed_seconds)
        closed_seconds = self._sessions.get_stage_seconds(session_id)
        is_closing = self._sessions.states[session_id].stage is not SessionStage.OPEN
        is_overdue = is_closing and min(elapsed_seconds, closed_seconds) > absence_seconds
        if is_overdue and elapsed_seconds > MAX_MIGRATION_SECONDS:
            return MAX_DISTANCE
        if session_id in self._migration.unshared_ids:
            return 0
        distances = [MAX_DISTANCE]
        for neighbor in self.services.neighbors:
            received_at_seconds, report = self._reports.get(neighbor, (-math.inf, None))
            distance = report.distances.get(session_id, MAX_DISTANCE) if report else 0
            may_be_migrating = not distance and (neighbor in unmigrated_neighbors or not is_overdue)
            if now_seconds - received_at_seconds <= absence_seconds or may_be_migrating:
                distances.append(distance)
        return min(1 + min(distances), MAX_DISTANCE if record.is_closed else MAX_DISTANCE - 1)

    def _update_unmigrated_neighbors(self, session_id: bytes) -> set[int]:
        host, key = self.services.host, BARRIER_PREFIX + session_id.hex()
        stored = msgspec.msgpack.decode(value, type=set[int]) if (value := host.read(key)) else set()
        neighbors = stored.difference(
            peer for peer, (_, report) in self._reports.items() if report.distances.get(session_id) != 0
        )
        if neighbors != stored:
            host.write(key, encode(sorted(neighbors)))
        return neighbors

    def _publish_report(self) -> None:
        self._reported_at_seconds = self.services.host.get_monotonic_seconds()
        self.services.multicast_frame(self.services.neighbors, MigrationReport(self.distances))

    def _handle_report(self, peer: int, report: MigrationReport) -> None:
        max_count = MAX_LISTED_SESSIONS * len(self.services.roster.organizers)
        if peer not in self.services.neighbors or len(report.distances) > max_count:
            raise ProtocolViolationError("migration report from a non-neighbor or past the limits")
        _, earlier_report = self._reports.get(peer, (0.0, None))
        self._reports[peer] = self.services.host.get_monotonic_seconds(), report
        if report.distances and not self.distances:
            self.services.send_frame(peer, MigrationReport({}))
        if report != earlier_report:
            self._on_change()
