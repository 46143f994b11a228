"""When `closes_at` has passed, although some clocks are wrong. Inventories carry the neighbors' readings.

| This member                   | Needs these clocks past `closes_at`                              |
|-------------------------------|------------------------------------------------------------------|
| Rejects inputs                | Its own                                                          |
| Proposes, or signs the close  | A majority of its neighborhood; see `_get_majority_count`        |

Only a signed close and a decision are irreversible. Each follows the majority of a neighborhood. A member
that knows a session as closed reports it as due, so that slow neighbors follow.

Under the policy's `min_open_hours`, an organizer cannot choose who is counted by its timing:

- A session stays open for that long from its arrival at each member, even if `closes_at` is sooner.
  That time restarts while its organizer's other sessions leave no capacity to admit it.
- Before that time or `closes_at`, a member takes a signed close only once F + 1 neighbors list it. An honest
  one has reached the time, so a member that was off at the announcement does not delay the session.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.frames import Inventory
from peermean.protocol.core.quorum import HONEST_MAJORITY_COUNT
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.statistics.spec import SessionSpec

MIN_CLOCK_STEP_SECONDS = 1.0
ENFORCED_OPEN_SHARE = 0.99
"""Of `min_open_hours`. An honest organizer waits for all of it, but has had the announcement for longer."""


def compute_min_open_seconds(roster: Roster, spec: SessionSpec) -> float:
    """A later pass has a fixed set of members, and opens no count."""
    return 3600 * roster.policy.organizer_limits.min_open_hours * (spec.later_pass is None)


def compute_earliest_close(record: SessionRecord, is_organizer: bool = False) -> float:
    """Return the Unix time from which a signed close counts, or 0 if it always does."""
    if not record.earliest_close_at:
        return 0.0
    open_seconds = (record.earliest_close_at - record.announced_at) / (
        ENFORCED_OPEN_SHARE if is_organizer else 1
    )
    return max(record.announced_at + open_seconds, record.closes_at or 0)


class Deadlines:
    def __init__(self, services: Services, registry: Registry) -> None:
        self._services = services
        self._host = services.host
        self._registry = registry
        self._live_count = 0
        self._due_counts: Counter[bytes] = Counter()
        self._set_back_counts: Counter[bytes] = Counter()
        self._monotonic_deadlines: dict[bytes, float] = {}
        """Per session, `closes_at` according to the clock when this process got the announcement."""

    def add_session(self, record: SessionRecord, spec: SessionSpec) -> None:
        if open_seconds := compute_min_open_seconds(self._services.roster, spec):
            record.earliest_close_at = record.announced_at + ENFORCED_OPEN_SHARE * open_seconds
            self._registry.save_record(record)
        self._set_monotonic_deadline(record)

    def restart_open_time(self, record: SessionRecord) -> None:
        """Write at most one record per tolerance of `ENFORCED_OPEN_SHARE`."""
        open_seconds = 3600 * self._services.roster.policy.organizer_limits.min_open_hours
        earliest_close_at = self._host.get_unix_seconds() + ENFORCED_OPEN_SHARE * open_seconds
        if 0 < record.earliest_close_at < earliest_close_at - (1 - ENFORCED_OPEN_SHARE) * open_seconds:
            record.earliest_close_at = earliest_close_at
            self._registry.save_record(record)
            self._set_monotonic_deadline(record)

    def _set_monotonic_deadline(self, record: SessionRecord) -> None:
        if record.closes_at is not None:
            remaining_seconds = (
                max(record.closes_at, record.earliest_close_at) - self._host.get_unix_seconds()
            )
            self._monotonic_deadlines[record.session_id] = (
                self._host.get_monotonic_seconds() + remaining_seconds
            )

    def remove_session(self, session_id: bytes) -> None:
        self._monotonic_deadlines.pop(session_id, None)

    def count_readings(self, inventories: Mapping[int, Inventory]) -> None:
        """A neighbor that is down may have corrected its clock since its last inventory."""
        states = self._services.failure_detector.peers
        live_peers = [peer for peer in self._services.neighbors if not states[peer].is_down]
        live_inventories = list(filter(None, map(inventories.get, live_peers)))
        self._live_count = len(live_peers)
        self._due_counts = Counter(key for item in live_inventories for key in set(item.due_ids))
        self._set_back_counts = Counter(
            key for item in live_inventories for key in set(item.set_back_ids).difference(item.due_ids)
        )

    def list_due_ids(self) -> tuple[bytes, ...]:
        return tuple(
            record.session_id
            for record in self._list_unsigned_records()
            if self._is_past(record) or (record.is_closed and record.closes_at is not None)
        )

    def list_set_back_ids(self) -> tuple[bytes, ...]:
        cutoff_seconds = self._host.get_monotonic_seconds() - MIN_CLOCK_STEP_SECONDS
        return tuple(
            record.session_id
            for record in self._list_unsigned_records()
            if self._monotonic_deadlines.get(record.session_id, cutoff_seconds) < cutoff_seconds
            and not (self._is_past(record) or record.is_closed)
        )

    def is_close_early(self, inventories: Iterable[Inventory], record: SessionRecord) -> bool:
        """A forwarded `JointClose` attests nothing, because its sender may have taken only a part of it."""
        return (
            not record.is_closed
            and self._host.get_unix_seconds() < compute_earliest_close(record)
            and sum(record.session_id in item.closed_ids for item in inventories) <= FAULT_BOUND
        )

    def is_due(self, record: SessionRecord) -> bool:
        return self._due_counts[record.session_id] + self._is_past(record) >= self._get_majority_count()

    def may_sign_close(self, record: SessionRecord) -> bool:
        """If F + 1 clocks are past `closes_at`, those that have been set back count toward the majority."""
        due_count = self._due_counts[record.session_id] + 1
        return (
            self._is_past(record)
            and due_count > FAULT_BOUND
            and due_count + self._set_back_counts[record.session_id] >= self._get_majority_count()
        )

    def _get_majority_count(self) -> int:
        """Absent neighbors do not count, unless so many are absent that this member may be cut off."""
        is_connected = self._live_count >= HONEST_MAJORITY_COUNT
        neighbor_count = self._live_count if is_connected else len(self._services.neighbors)
        return (neighbor_count + 1) // 2 + 1

    def _is_past(self, record: SessionRecord) -> bool:
        return record.is_past_deadline(self._host.get_unix_seconds())

    def _list_unsigned_records(self) -> Iterable[SessionRecord]:
        return (record for record in self._registry.unfinished.values() if record.signed_close is None)
