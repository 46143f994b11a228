"""Delays the freeze of an earlier release's session until the members have migrated (model rule 41).

For each such session, a member reports to its neighbors its *distance* to the nearest member that is still
migrating: 0 if it is one, or else 1 more than its nearest neighbor. The distances reach `MAX_DISTANCE` only
once nobody is, and that ends the barrier. Before the close they stay 1 below it, so that a member that
upgrades late is awaited too. A cheater that reports too large a distance hides nobody, because the honest
members are connected. One that reports too small a distance delays the session for a bounded time.

A neighbor that has not reported its migration counts as migrating, whether it is up or down, because only its
disk has its input. The barrier ends anyway once `MAX_MIGRATION_SECONDS` have passed since the admission, and
the absence timeout since the close. A neighbor that has reported it to an earlier process is awaited only for
the absence timeout. An expelled neighbor's input cannot count, so it is awaited only while it reports.

A member that has missed the announcement, or lost its disk, joins the barrier when F + 1 neighbors confirm
it, or when one reports the organizer's signature of it. That reaches the members that had upgraded before the
announcement. An organizer can also sign a new session, so the signature only delays the freeze.
"""

import math
from collections import Counter
from collections.abc import Callable
from typing import Annotated

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.admitted_sessions import AdmittedSessions
from peermean.protocol.chain.input_migration import InputMigration
from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.quorum import MemberMask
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
_UNCONFIRMED_PREFIX = "migration-unconfirmed/"
"""Marks a barrier for which this member has only the organizer's signature."""


class MigrationReport(BaseFrame, tag=165, frozen=True):
    distances: dict[bytes, Annotated[int, msgspec.Meta(ge=0, lt=MAX_DISTANCE)]]
    """By session. Any other session has `MAX_DISTANCE`."""
    signatures: dict[bytes, bytes] = msgspec.field(default_factory=dict)
    """By session in `distances`, its organizer's signature of the barrier."""
    unconfirmed_ids: tuple[bytes, ...] = ()
    """The sessions in `distances` for which the sender has only that signature."""


class MigrationBarrier(Component):
    """Calls `on_change` when `update_state` may have work."""

    def __init__(
        self,
        services: Services,
        registry: Registry,
        sessions: AdmittedSessions,
        migration: InputMigration,
        find_expelled_mask: Callable[[], MemberMask],
        on_change: Callback,
    ) -> None:
        super().__init__(services)
        self.distances = dict.fromkeys(list_marked_sessions(services.host, BARRIER_PREFIX), 0)
        """Of the sessions that must not freeze yet."""
        self.confirmed_ids = self.distances.keys() - list_marked_sessions(services.host, _UNCONFIRMED_PREFIX)
        """Those that an honest member's store had in an earlier release."""
        self._registry = registry
        self._sessions = sessions
        self._migration = migration
        self._find_expelled_mask = find_expelled_mask
        self._on_change = on_change
        self._signatures: dict[bytes, bytes] = {}
        """The verified ones of `MigrationReport.signatures`."""
        self._unverified_signatures: dict[int, dict[bytes, bytes]] = {}
        """Per neighbor, those of its latest report, unless one of them has failed its verification."""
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
            self.services.send_frame(peer, self._build_report())

    def update_state(self) -> None:
        """Take every step that has become possible. It is idempotent."""
        host, earlier_report = self.services.host, self._build_report()
        self._update_signatures()
        self._join_barriers()
        for session_id in list(self.distances):
            self.distances[session_id] = self._compute_distance(session_id)
            if self.distances[session_id] >= MAX_DISTANCE:
                del self.distances[session_id]
                self._signatures.pop(session_id, None)
                self.confirmed_ids.discard(session_id)
                self._passed_ids.add(session_id)
                for prefix in BARRIER_PREFIX, _ELAPSED_PREFIX, _UNCONFIRMED_PREFIX:
                    host.delete_prefix(prefix + session_id.hex())
        if self._build_report() != earlier_report:
            self._publish_report()

    def _update_signatures(self) -> None:
        """Sign the barriers of the own sessions, and verify the neighbors' signatures of known sessions."""
        services, unfinished = self.services, self._registry.unfinished
        for session_id in sorted(self.confirmed_ids - self._signatures.keys()):
            if (record := unfinished.get(session_id)) and record.organizer == services.own_index:
                self._signatures[session_id] = services.identity.sign(_compute_statement(session_id))
        for peer, signatures in list(self._unverified_signatures.items()):
            for session_id in sorted(signatures.keys() - self._signatures.keys() - self._passed_ids):
                if (record := unfinished.get(session_id)) is None:
                    continue
                statement, signature = _compute_statement(session_id), signatures[session_id]
                # It can be by a later key that this member lacks. The neighbor repeats its report.
                if not services.lineage.verify_any_key(
                    services.roster, record.organizer, statement, signature
                ):
                    del self._unverified_signatures[peer]
                    break
                self._signatures[session_id] = signature

    def _join_barriers(self) -> None:
        host, reports = self.services.host, (report for _, report in self._reports.values())
        counts = Counter(key for item in reports for key in item.distances.keys() - item.unconfirmed_ids)
        confirmed_ids = {session_id for session_id, count in counts.items() if count > FAULT_BOUND}
        for session_id in sorted(confirmed_ids.union(self._signatures) - self._passed_ids):
            if session_id in self.confirmed_ids or session_id not in self._registry.unfinished:
                continue
            if session_id in confirmed_ids:
                self.confirmed_ids.add(session_id)
                host.delete_prefix(_UNCONFIRMED_PREFIX + session_id.hex())
            elif session_id not in self.distances:
                host.write(_UNCONFIRMED_PREFIX + session_id.hex(), b"")
            if session_id not in self.distances:
                self.distances[session_id] = 0
                host.write(BARRIER_PREFIX + session_id.hex(), encode(self.services.neighbors))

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
        distances, is_expelled = [MAX_DISTANCE], self._find_expelled_mask()
        for neighbor in self.services.neighbors:
            received_at_seconds, report = self._reports.get(neighbor, (-math.inf, None))
            distance = report.distances.get(session_id, MAX_DISTANCE) if report else 0
            may_be_migrating = not distance and (neighbor in unmigrated_neighbors or not is_overdue)
            if now_seconds - received_at_seconds <= absence_seconds or (
                may_be_migrating and not is_expelled[neighbor]
            ):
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

    def _build_report(self) -> MigrationReport:
        unconfirmed_ids = tuple(sorted(self.distances.keys() - self.confirmed_ids))
        return MigrationReport(dict(self.distances), dict(self._signatures), unconfirmed_ids)

    def _publish_report(self) -> None:
        self._reported_at_seconds = self.services.host.get_monotonic_seconds()
        self.services.multicast_frame(self.services.neighbors, self._build_report())

    def _handle_report(self, peer: int, report: MigrationReport) -> None:
        max_count = MAX_LISTED_SESSIONS * len(self.services.roster.organizers)
        if peer not in self.services.neighbors or len(report.distances) > max_count:
            raise ProtocolViolationError("migration report from a non-neighbor or past the limits")
        if len(report.unconfirmed_ids) > len(report.distances):
            raise ProtocolViolationError("migration report has more unconfirmed_ids than distances")
        if not report.distances.keys() >= {*report.signatures, *report.unconfirmed_ids}:
            raise ProtocolViolationError("migration report names a session that is not in its distances")
        _, earlier_report = self._reports.get(peer, (0.0, None))
        self._reports[peer] = self.services.host.get_monotonic_seconds(), report
        self._unverified_signatures[peer] = report.signatures
        if report.signatures.keys() - self._signatures.keys() - self._passed_ids:
            self.update_state()  # A close must not overtake the signature while a queued update waits.
        if report.distances and not self.distances:
            self.services.send_frame(peer, MigrationReport({}))
        if report != earlier_report:
            self._on_change()


def _compute_statement(session_id: bytes) -> bytes:
    return compute_digest("migration barrier", session_id)
