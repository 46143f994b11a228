"""Joins the sessions of a burst of closes into one witness round and one report, and so into one slot."""

import math
from collections import deque
from collections.abc import Callable, Sequence

from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS, STALL_ROUND_TRIPS
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.liveness.clock import Clock

GAP_ROUND_TRIPS = 0.75
"""While other sessions are open, a report waits this long after the latest freeze."""
MAX_GAP_ROUND_TRIPS = 3
GAP_SESSIONS_PER_ROUND_TRIP = 6
"""This many further sessions in one freeze add a round trip, for the joint closes of other organizers."""
MAX_HOLD_ROUND_TRIPS = 5
MIN_BURST_SESSION_COUNT = 8
"""With fewer unreported sessions, separate reports cost less time than the wait."""
SERIES_INTERVAL_SECONDS = 0.5
"""Between the batches of a long series of closes, from the third on. Each batch costs every member a slot."""
UNPACED_BATCH_COUNT = 2
"""A burst can split into this many batches, which must not wait for each other's results."""
SLOT_ROUND_TRIPS = 15
"""From a freeze to its result, without the time for computing."""
MAX_PACING_ROUND_TRIPS = 3 * STALL_ROUND_TRIPS
LATE_ROUND_TRIPS = 1
MAX_BLOCKING_ROUND_TRIPS = STALL_ROUND_TRIPS
SESSIONS_PER_ROUND_TRIP = 10
"""A proposer or a signer gets one more round trip for this many sessions."""


def create_snapshot_backoff(clock: Clock, session_count: int) -> Backoff:
    """A needless timeout adds proposers or signers, and so multiplies the work of a large batch."""
    return Backoff(clock, REQUEST_ROUND_TRIPS + session_count // SESSIONS_PER_ROUND_TRIP)


class ReportBatcher:
    """Calls `on_batch` with the added sessions. It does so at once if no other open session can follow.

    While an earlier batch is late, later sessions also wait for its certificates. So the batches grow with
    the load, and the work per second does not. In a long series they wait for its results too, except for as
    many batches as overlap on idle members because of the network's latency.
    """

    def __init__(self, clock: Clock, on_batch: Callable[[list[bytes]], None]) -> None:
        self._clock = clock
        self._on_batch = on_batch
        self._awaited_ids: set[bytes] = set()
        self._held_ids: list[bytes] = []
        self._released_at: dict[bytes, float] = {}
        """The clock's count of round trips, for each released session that lacks a certificate."""
        self._gap_end_seconds = 0.0
        self._latest_at_seconds = 0.0
        """When the held sessions are due, however many follow."""
        self._release_times = deque([-math.inf] * 2, maxlen=2)
        self._running_batches: dict[frozenset[bytes], float] = {}
        """The clock's count of round trips, for the unfinished sessions of each released batch."""
        self._series_length = 0
        """The released batches since this member last had none to hold or to await."""
        self._timer_number = 0
        self._is_due = False

    def open_session(self, session_id: bytes) -> None:
        self._awaited_ids.add(session_id)

    def remove_session(self, session_id: bytes) -> None:
        """Call it once the session needs no report."""
        self._awaited_ids.discard(session_id)
        self._released_at.pop(session_id, None)
        if session_id in self._held_ids:
            self._held_ids.remove(session_id)
        self.release_due_sessions()

    def finish_session(self, session_id: bytes) -> None:
        """A cancelled session may still be held. No outcome would end a later batch of it."""
        for ids in [ids for ids in self._running_batches if session_id in ids]:
            released_at = self._running_batches.pop(ids)
            if other_ids := ids - {session_id}:
                # They can need a further slot, but one that stalls must not hold back the series for long.
                latest = self._clock.count_round_trips() + STALL_ROUND_TRIPS - MAX_PACING_ROUND_TRIPS
                self._running_batches[other_ids] = min(released_at, latest)
        self.remove_session(session_id)

    def add_sessions(self, session_ids: Sequence[bytes]) -> None:
        now_seconds, round_trip_seconds = self._clock.get_seconds(), self._clock.round_trip_seconds
        if not self._held_ids:
            self._gap_end_seconds = now_seconds
            self._latest_at_seconds = now_seconds + MAX_HOLD_ROUND_TRIPS * round_trip_seconds
            if not self._count_running_batches():
                self._series_length = 0
        self._held_ids += session_ids
        self._awaited_ids.difference_update(self._held_ids)
        timer_number = self._timer_number = self._timer_number + 1
        gap_round_trips = min(
            GAP_ROUND_TRIPS + (len(session_ids) - 1) / GAP_SESSIONS_PER_ROUND_TRIP, MAX_GAP_ROUND_TRIPS
        )
        self._gap_end_seconds = max(self._gap_end_seconds, now_seconds + gap_round_trips * round_trip_seconds)
        delay_seconds = min(self._gap_end_seconds, self._latest_at_seconds) - now_seconds
        earlier_seconds, last_seconds = self._release_times
        if now_seconds - earlier_seconds < 3 * SERIES_INTERVAL_SECONDS:
            delay_seconds = max(delay_seconds, last_seconds + SERIES_INTERVAL_SECONDS - now_seconds)
        if self._may_be_burst() and self._awaited_ids and delay_seconds > 0:
            self._clock.call_later(delay_seconds, lambda: self._handle_timer(timer_number))
        else:
            self._handle_timer(timer_number)

    def release_due_sessions(self) -> None:
        """Call it in each round. A batch older than `MAX_BLOCKING_ROUND_TRIPS` holds back no other."""
        if not (self._is_due and self._held_ids) or self._is_window_full():
            return
        now = self._clock.count_round_trips()
        ages = [now - released_at for released_at in self._released_at.values()]
        if not any(LATE_ROUND_TRIPS < age < MAX_BLOCKING_ROUND_TRIPS for age in ages):
            self._series_length += self._may_be_burst()
            session_ids, self._held_ids, self._is_due = self._held_ids, [], False
            self._running_batches[frozenset(session_ids)] = now
            self._released_at.update(dict.fromkeys(session_ids, now))
            self._release_times.append(self._clock.get_seconds())
            self._on_batch(session_ids)

    def _may_be_burst(self) -> bool:
        return len(self._awaited_ids) + len(self._held_ids) >= MIN_BURST_SESSION_COUNT

    def _count_running_batches(self) -> int:
        """A stalled batch counts only for `MAX_PACING_ROUND_TRIPS`."""
        earliest = self._clock.count_round_trips() - MAX_PACING_ROUND_TRIPS
        return sum(released_at > earliest for released_at in self._running_batches.values())

    def _is_window_full(self) -> bool:
        if self._series_length < UNPACED_BATCH_COUNT:
            return False
        latency_seconds = SLOT_ROUND_TRIPS * self._clock.estimate_idle_round_trip_seconds()
        return self._count_running_batches() > latency_seconds // SERIES_INTERVAL_SECONDS

    def _handle_timer(self, timer_number: int) -> None:
        if timer_number == self._timer_number:
            self._is_due = bool(self._held_ids)
            self.release_due_sessions()
