"""The logical clock.

Steps count timeouts in ticks. The clock advances with the probe rounds of the `FailureDetector`: after an
interval it has the silent peers probed, and it ticks once enough have answered. So it follows the round-trip
time, and stands still while this member is paused or cut off. F neighbors can neither stop it nor speed it
up.

Overload is not failure. A member with a backlog reports the highest load level, and each hop reduces the
level by one. While any level reaches this member, its rounds are longer and count for less. Timeouts
therefore expire quickly when the network is idle, which is when waiting costs most.
"""

import heapq
import itertools
from collections.abc import Callable, Collection, Mapping

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import Callback
from peermean.protocol.liveness.failure_detector import (
    MAX_LOAD_LEVEL,
    REPROBE_SECONDS,
    SUSPECTED_ROUND_SECONDS,
    FailureDetector,
)

ACTIVE_INTERVAL_SECONDS = 0.12
LOADED_INTERVAL_SECONDS = 0.2
IDLE_INTERVAL_SECONDS = 2.0
BACKLOG_SECONDS = 0.06
LOAD_LEVEL_LIFETIME_SECONDS = 0.2
"""In a stalled round. A stale level would freeze the timeouts of the neighbors that wait for this member."""
TICKS_PER_ROUND = 1.5
TICKS_PER_LOADED_ROUND = 0.5
IDLE_TICKS_PER_LOADED_ROUND = 0.04
LOAD_CREDIT_FACTOR = 20
"""For each second of its own backlog, a member believes the load reports of others for this long."""
INITIAL_LOAD_CREDIT_SECONDS = 10.0
"""Restored only while no session runs, so that a neighbor gains nothing by toggling its reports."""
MAX_LOAD_CREDIT_SECONDS = 300.0
UNCONFIRMED_CREDIT_FACTOR = 2
INITIAL_UNCONFIRMED_CREDIT_SECONDS = 2.5
MAX_UNCONFIRMED_CREDIT_SECONDS = 10.0
"""The same three for load that at most F neighbors claim as their own, and that may therefore be invented."""
RELAYED_LOAD_DISCOUNT = 0.2
"""Per hop from the loaded member. Whoever waits for a member that waits must believe the load for longer."""


class _Timeline:
    """Timers on one tick counter."""

    def __init__(self) -> None:
        self.now_ticks = 0.0
        self.round_ticks = TICKS_PER_ROUND
        """What the current round adds when it ends."""
        self._timers: list[tuple[float, int, Callback]] = []
        self._timer_order = itertools.count()

    def add_timer(self, tick_count: float, elapsed_round_share: float, callback: Callback) -> None:
        deadline = self.now_ticks + elapsed_round_share * self.round_ticks + tick_count
        heapq.heappush(self._timers, (deadline, next(self._timer_order), callback))

    def end_round(self, next_round_ticks: float) -> None:
        self.now_ticks += min(self.round_ticks, next_round_ticks)
        self.round_ticks = next_round_ticks

    def run_due_timers(self) -> None:
        while self._timers and self._timers[0][0] < self.now_ticks:
            heapq.heappop(self._timers)[2]()


class _Credit:
    """How much longer this member believes the load reports of others."""

    def __init__(self, factor: float, initial_seconds: float, max_seconds: float) -> None:
        self.seconds = self._initial_seconds = initial_seconds
        self._factor = factor
        self._max_seconds = max_seconds

    def record_round(self, is_backlogged: bool, is_active: bool, spent_seconds: float) -> None:
        if is_backlogged:
            self.seconds = min(self.seconds + self._factor * LOADED_INTERVAL_SECONDS, self._max_seconds)
        elif is_active:
            self.seconds = max(self.seconds - spent_seconds, 0.0)
        else:
            self.seconds = max(self.seconds, self._initial_seconds)


class LogicalClock:
    def __init__(
        self,
        host: Host,
        neighborhoods: Mapping[int, Collection[int]],
        late_members: set[int],
        get_backlog_seconds: Callable[[], float],
        on_round: Callback,
        on_peer_change: Callable[[int], None],
    ) -> None:
        """`neighborhoods` has the other neighbors of each neighbor."""
        self.failure_detector = FailureDetector(
            host, neighborhoods, self._get_reported_level, self._try_complete_round, on_peer_change
        )
        self._late_members = late_members
        self._host = host
        self._get_backlog_seconds = get_backlog_seconds
        self._on_round = on_round
        self._on_peer_change = on_peer_change
        self._ticks = _Timeline()
        self._idle_ticks = _Timeline()
        self._load_credit = _Credit(LOAD_CREDIT_FACTOR, INITIAL_LOAD_CREDIT_SECONDS, MAX_LOAD_CREDIT_SECONDS)
        self._unconfirmed_credit = _Credit(
            UNCONFIRMED_CREDIT_FACTOR, INITIAL_UNCONFIRMED_CREDIT_SECONDS, MAX_UNCONFIRMED_CREDIT_SECONDS
        )
        self._interval_seconds = IDLE_INTERVAL_SECONDS
        self._load_level = 0
        self._was_starved = False
        self._round_started_at_seconds = host.get_monotonic_seconds()
        self._check_generation = 0

    @property
    def now_ticks(self) -> float:
        return self._ticks.now_ticks

    def start(self) -> None:
        self._schedule_check(0.0)

    def set_active(self, is_active: bool) -> None:
        """Run short rounds while sessions are running or being fetched, and long ones otherwise."""
        if is_active and self._interval_seconds == IDLE_INTERVAL_SECONDS:
            self._interval_seconds = ACTIVE_INTERVAL_SECONDS
            self._round_started_at_seconds = self._host.get_monotonic_seconds()
            self._schedule_check(ACTIVE_INTERVAL_SECONDS)
        self.failure_detector.is_active = is_active

    def call_after_ticks(self, tick_count: float, callback: Callback) -> None:
        """Call `callback` at the end of the first round by which about `tick_count` ticks have passed."""
        self._ticks.add_timer(tick_count, self._get_elapsed_round_share(), callback)

    def call_after_idle_ticks(self, tick_count: float, callback: Callback) -> None:
        """Like `call_after_ticks`, but time under load hardly counts."""
        self._idle_ticks.add_timer(tick_count, self._get_elapsed_round_share(), callback)

    def _get_elapsed_round_share(self) -> float:
        elapsed_seconds = self._host.get_monotonic_seconds() - self._round_started_at_seconds
        return min(elapsed_seconds / self._interval_seconds, 1.0)

    def _is_backlogged(self) -> bool:
        return self._was_starved or self._get_backlog_seconds() > BACKLOG_SECONDS

    def _get_reported_level(self) -> int:
        if self._is_backlogged():
            return MAX_LOAD_LEVEL
        is_current = self.failure_detector.get_wait_seconds() < LOAD_LEVEL_LIFETIME_SECONDS
        return self._load_level if is_current else 0

    def _schedule_check(self, delay_seconds: float) -> None:
        self._check_generation += 1
        generation = self._check_generation
        due_at_seconds = self._host.get_monotonic_seconds() + delay_seconds

        def check() -> None:
            if generation == self._check_generation:
                self._was_starved = self._host.get_monotonic_seconds() - due_at_seconds > BACKLOG_SECONDS
                self._check_round()

        self._host.call_later(delay_seconds, check)

    def _check_round(self) -> None:
        detector = self.failure_detector
        detector.probe_silent_peers()
        if not self._try_complete_round():
            detector.probe_substitutes()
            is_early = detector.is_active and detector.get_wait_seconds() < REPROBE_SECONDS
            self._schedule_check(SUSPECTED_ROUND_SECONDS if is_early else REPROBE_SECONDS)

    def _try_complete_round(self) -> bool:
        if not self.failure_detector.has_enough_answers():
            return False
        self._complete_round()
        return True

    def _complete_round(self) -> None:
        levels = [
            state.load_level
            for peer, state in self.failure_detector.neighbor_states.items()
            if not state.is_down and peer not in self._late_members
        ]
        is_backlogged = self._is_backlogged()
        self._load_level = MAX_LOAD_LEVEL if is_backlogged else max(max(levels, default=0) - 1, 0)
        is_confirmed = is_backlogged or levels.count(MAX_LOAD_LEVEL) > FAULT_BOUND
        down_peers = self.failure_detector.end_round(self._interval_seconds, is_confirmed)
        is_loaded = is_backlogged or any(levels)
        self._advance_timelines(is_backlogged, is_confirmed, levels)
        self._begin_round(is_loaded)
        for peer in down_peers:
            self._on_peer_change(peer)
        self._ticks.run_due_timers()
        self._idle_ticks.run_due_timers()
        self._on_round()

    def _advance_timelines(self, is_backlogged: bool, is_confirmed: bool, levels: list[int]) -> None:
        """The credits bound the delay that a neighbor causes by reporting load that does not exist."""
        is_loaded, is_active = is_backlogged or any(levels), self.failure_detector.is_active
        spent_seconds = LOADED_INTERVAL_SECONDS * is_loaded
        weight = (
            0.0 if is_confirmed else 1 - RELAYED_LOAD_DISCOUNT * (MAX_LOAD_LEVEL - max(levels, default=0))
        )
        self._load_credit.record_round(is_backlogged, is_active, spent_seconds)
        self._unconfirmed_credit.record_round(is_backlogged, is_active, weight * spent_seconds)
        has_credit = self._load_credit.seconds > 0 and (is_confirmed or self._unconfirmed_credit.seconds > 0)
        round_ticks = TICKS_PER_LOADED_ROUND if is_loaded else TICKS_PER_ROUND
        self._ticks.end_round(round_ticks)
        self._idle_ticks.end_round(IDLE_TICKS_PER_LOADED_ROUND if is_loaded and has_credit else round_ticks)

    def _begin_round(self, is_loaded: bool) -> None:
        self._round_started_at_seconds = self._host.get_monotonic_seconds()
        if self.failure_detector.is_active:
            self._interval_seconds = LOADED_INTERVAL_SECONDS if is_loaded else ACTIVE_INTERVAL_SECONDS
        else:
            self._interval_seconds = IDLE_INTERVAL_SECONDS
        self.failure_detector.begin_round(self._load_level)
        self._schedule_check(self._interval_seconds)
