"""Holds back work while a burst of arrivals lasts, so that they share one sharing. A lone one never waits."""

import math

from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.liveness.clock import Clock

MAX_HOLD_SECONDS = 2 * IDLE_ROUND_SECONDS


class Debouncer:
    """A burst ends after `gap_round_trips` without an arrival, and at the latest after `MAX_HOLD_SECONDS`."""

    def __init__(self, clock: Clock, gap_round_trips: float) -> None:
        self.is_holding = False
        self._clock = clock
        self._gap_round_trips = gap_round_trips
        self._arrived_at_round_trips = -math.inf
        self._held_since_seconds = 0.0

    @property
    def has_recent_arrival(self) -> bool:
        return self._clock.count_round_trips() - self._arrived_at_round_trips < self._gap_round_trips

    def record_arrival(self, is_burst: bool) -> None:
        self._arrived_at_round_trips = self._clock.count_round_trips()
        if is_burst and not self.is_holding:
            self.is_holding, self._held_since_seconds = True, self._clock.get_seconds()
            self._clock.set_active(True)

    def handle_round(self) -> None:
        is_overdue = self._clock.get_seconds() - self._held_since_seconds >= MAX_HOLD_SECONDS
        if is_overdue or not self.has_recent_arrival:
            self.is_holding = False
