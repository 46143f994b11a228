"""Timers that neither this member's own stalls nor F cheating neighbors can distort (journal/clock.md).

The clock wakes up once per round. If it is late, because the member was paused, starved or in a long job, the
delay counts for no timer, and the sockets are read first.

Most timeouts count round trips: the time that a live peer may now need for an answer. That follows the recent
peak of this member's stalls and commits, and of the answers to its probes at F + 1 neighbors. So timeouts
stretch with distance, queues and load, and no member reports its load.
"""

import heapq
import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import (
    IDLE_ROUND_SECONDS,
    MAX_ROUND_TRIP_SECONDS,
    MIN_ROUND_TRIP_SECONDS,
    PEAK_HALF_LIFE_SECONDS,
    PROBE_INTERVAL_SECONDS,
    QUIET_ROUND_SECONDS,
    TOLERATED_LATENESS_SECONDS,
)

TIMER_PRECISION_SECONDS = 0.001
ANSWER_MARGIN_FACTOR = 1.5
MAX_SAMPLE_SECONDS = 2 * MAX_ROUND_TRIP_SECONDS
"""A sample above the longest round trip keeps that for longer, because the next one is also later."""
MAX_GROWTH_FACTOR = 3
"""One sample is at most this many times the estimate, because it may be a pause rather than load. A
neighbor's second slow answer in a row shows load, and counts up to the time of the first."""


@dataclass(slots=True)
class _Peak:
    """The largest recent sample. It decays toward the smallest sample of all."""

    seconds: float = 0.0
    recorded_at_seconds: float = 0.0
    min_seconds: float = math.inf
    hold_seconds: float = 0.0
    """The decay starts only when another sample as large as the last could have arrived."""

    def get_seconds(self, now_seconds: float) -> float:
        age_seconds = max(now_seconds - self.recorded_at_seconds - self.hold_seconds, 0)
        decay = math.exp2(-age_seconds / PEAK_HALF_LIFE_SECONDS)
        return max(decay * self.seconds, min(self.min_seconds, self.seconds))

    def add_sample(self, seconds: float, now_seconds: float, hold_factor: float) -> None:
        self.seconds, self.recorded_at_seconds = max(seconds, self.get_seconds(now_seconds)), now_seconds
        self.min_seconds, self.hold_seconds = min(self.min_seconds, seconds), hold_factor * seconds


class Clock:
    def __init__(self, host: Host, neighbors: Iterable[int], on_round: Callback) -> None:
        self.round_trip_seconds = MIN_ROUND_TRIP_SECONDS
        self._host = host
        self._on_round = on_round
        self._answer_peaks = {neighbor: _Peak() for neighbor in neighbors}
        self._latest_answers: dict[int, tuple[float, float]] = {}
        """Per neighbor, the time of its latest answer, and how long that took."""
        self._own_peak = _Peak(min_seconds=0.0)
        self._stalled_seconds = 0.0
        self._round_due_at_seconds = self._round_started_at_seconds = host.get_monotonic_seconds()
        self._resumed_at_seconds = -math.inf
        self._completed_round_trips = 0.0
        self._timers: list[tuple[float, int, Callback]] = []
        self._timer_order = itertools.count()
        self._is_active = False
        self.is_quiet = False
        """Whether rounds last `QUIET_ROUND_SECONDS`, from `enter_quiet_mode` until `leave_quiet_mode`."""

    @property
    def is_resuming(self) -> bool:
        """Whether this member has ended a long stall within a round trip, and so may lack frames."""
        return (
            self._get_stall_seconds() > IDLE_ROUND_SECONDS
            or self.get_seconds() - self._resumed_at_seconds < self.round_trip_seconds
        )

    def start(self) -> None:
        self._schedule_round(0.0)

    def suspend_rounds(self) -> None:
        """Run no further round until `resume_rounds` or a timer asks for one. The time keeps running."""
        if not (self._is_active or self._timers):
            self._round_due_at_seconds = math.inf

    def resume_rounds(self) -> None:
        if self._round_due_at_seconds == math.inf:
            self._schedule_round(IDLE_ROUND_SECONDS)

    def set_active(self, is_active: bool) -> None:
        """Run short rounds while sessions are running or being fetched, and long ones otherwise."""
        was_active, self._is_active = self._is_active, is_active
        if is_active and not was_active:
            self.is_quiet = False
            self._schedule_round(MIN_ROUND_TRIP_SECONDS)

    def enter_quiet_mode(self) -> None:
        self.is_quiet = not (self._is_active or self._timers)

    def leave_quiet_mode(self) -> None:
        if self.is_quiet:
            self.is_quiet = False
            self._schedule_round(MIN_ROUND_TRIP_SECONDS)

    def get_seconds(self) -> float:
        """Return a monotonic time without this member's stalls."""
        now_seconds = self._host.get_monotonic_seconds() - self._stalled_seconds
        return min(now_seconds, self._round_due_at_seconds + TOLERATED_LATENESS_SECONDS)

    def count_round_trips(self) -> float:
        """Return how many round trips have passed since the start."""
        elapsed_seconds = self.get_seconds() - self._round_started_at_seconds
        return self._completed_round_trips + elapsed_seconds / self.round_trip_seconds

    def get_peer_round_trip_seconds(self, peer: int) -> float:
        """Return `round_trip_seconds`, or more for a neighbor that is slower than most."""
        peak = self._answer_peaks.get(peer)
        seconds = ANSWER_MARGIN_FACTOR * peak.get_seconds(self.get_seconds()) if peak else 0.0
        return min(max(seconds, self.round_trip_seconds), MAX_ROUND_TRIP_SECONDS)

    def estimate_idle_round_trip_seconds(self) -> float:
        """Return the median neighbor's fastest answer, which excludes the load. It is 0 without answers."""
        answer_times = sorted(
            filter(math.isfinite, (peak.min_seconds for peak in self._answer_peaks.values()))
        )
        return answer_times[len(answer_times) // 2] if answer_times else 0.0

    def record_answer(self, peer: int, elapsed_seconds: float) -> None:
        if peak := self._answer_peaks.get(peer):
            max_seconds = MAX_GROWTH_FACTOR * self.get_peer_round_trip_seconds(peer)
            answered_at_seconds, previous_seconds = self._latest_answers.get(peer, (-math.inf, 0.0))
            self._latest_answers[peer] = self.get_seconds(), elapsed_seconds
            gap_seconds = self.get_seconds() - elapsed_seconds - answered_at_seconds
            if gap_seconds < 2 * PROBE_INTERVAL_SECONDS + min(previous_seconds, MAX_SAMPLE_SECONDS):
                max_seconds = max(max_seconds, previous_seconds)
            seconds = min(elapsed_seconds, max_seconds, MAX_SAMPLE_SECONDS)
            peak.add_sample(seconds, self.get_seconds(), hold_factor=1 + ANSWER_MARGIN_FACTOR)

    def call_later(self, delay_seconds: float, callback: Callback) -> None:
        self._call_after_io(lambda: self._wait_until(self.get_seconds() + delay_seconds, callback))

    def call_after_round_trips(self, round_trip_count: float, callback: Callback) -> None:
        """Call `callback` in the first round by which about `round_trip_count` round trips have passed."""

        def add_timer() -> None:
            deadline = self.count_round_trips() + round_trip_count
            heapq.heappush(self._timers, (deadline, next(self._timer_order), callback))

        self.set_active(True)
        self._call_after_io(add_timer)

    def call_when_durable(self, callback: Callback) -> None:
        """Like `Host.call_when_durable`. Many answers need a commit, so a slow one lengthens a round trip."""
        started_at_seconds = self.get_seconds()

        def handle_commit() -> None:
            self._record_own_delay(self.get_seconds() - started_at_seconds)
            callback()

        self._host.call_when_durable(handle_commit)

    def _record_own_delay(self, delay_seconds: float) -> None:
        seconds = min(delay_seconds, MAX_GROWTH_FACTOR * self.round_trip_seconds, MAX_ROUND_TRIP_SECONDS)
        self._own_peak.add_sample(seconds, self.get_seconds(), hold_factor=1)

    def _call_after_io(self, callback: Callback) -> None:
        """Call `callback` once the frames of the current job have left, and the waiting ones are read."""
        self._host.call_later(0.0, callback)

    def _wait_until(self, due_at_seconds: float, callback: Callback) -> None:
        remaining_seconds = due_at_seconds - self.get_seconds()
        if remaining_seconds > TIMER_PRECISION_SECONDS:
            self._host.call_later(remaining_seconds, partial(self._wait_until, due_at_seconds, callback))
        else:
            self._call_after_io(callback)

    def _get_stall_seconds(self) -> float:
        now_seconds = self._host.get_monotonic_seconds() - self._stalled_seconds
        return now_seconds - self._round_due_at_seconds - TOLERATED_LATENESS_SECONDS

    def _discount_stall(self) -> None:
        """Remove from the time any delay of the current round."""
        stall_seconds = self._get_stall_seconds()
        if stall_seconds > IDLE_ROUND_SECONDS:
            self._resumed_at_seconds = self.get_seconds()
        if stall_seconds > 0:
            self._stalled_seconds += stall_seconds
            self._record_own_delay(stall_seconds)

    def _schedule_round(self, delay_seconds: float) -> None:
        self._discount_stall()
        self._round_due_at_seconds = self.get_seconds() + delay_seconds
        self._host.call_later(delay_seconds, partial(self._check_round, self._round_due_at_seconds))

    def _check_round(self, due_at_seconds: float) -> None:
        if due_at_seconds != self._round_due_at_seconds:
            return
        if self.get_seconds() >= due_at_seconds + TOLERATED_LATENESS_SECONDS:
            self._call_after_io(self._complete_round)
        else:
            self._complete_round()

    def _complete_round(self) -> None:
        self._completed_round_trips = self.count_round_trips()
        now_seconds = self._round_started_at_seconds = self.get_seconds()
        inactive_seconds = QUIET_ROUND_SECONDS if self.is_quiet else IDLE_ROUND_SECONDS
        self._schedule_round(MIN_ROUND_TRIP_SECONDS if self._is_active else inactive_seconds)
        answer_times = sorted(peak.get_seconds(now_seconds) for peak in self._answer_peaks.values())
        seconds = max(
            ANSWER_MARGIN_FACTOR * answer_times[-FAULT_BOUND - 1], self._own_peak.get_seconds(now_seconds)
        )
        self.round_trip_seconds = min(max(seconds, MIN_ROUND_TRIP_SECONDS), MAX_ROUND_TRIP_SECONDS)
        self._on_round()
        # Without the margin, a timer that is set just after a round would wait for one round more.
        limit = self._completed_round_trips + 2 * TOLERATED_LATENESS_SECONDS / self.round_trip_seconds
        due_callbacks = []
        while self._timers and self._timers[0][0] <= limit:
            due_callbacks.append(heapq.heappop(self._timers)[2])
        for callback in due_callbacks:
            callback()
