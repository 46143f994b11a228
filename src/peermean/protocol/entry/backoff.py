"""The timer of a repeated request."""

import math

from peermean.protocol.liveness.clock import Clock

GROWTH_FACTOR = 1.5
MAX_INTERVAL_FACTOR = 16


class Backoff:
    """The interval starts at `round_trip_count` round trips, and grows with each expiry up to a limit."""

    def __init__(self, clock: Clock, round_trip_count: float) -> None:
        self._clock = clock
        self._max_interval = MAX_INTERVAL_FACTOR * round_trip_count
        self._interval = round_trip_count
        self._started_at = clock.count_round_trips()
        self._started_at_seconds = clock.get_seconds()
        self._due_at = self._started_at + round_trip_count
        self._expired_at_seconds = math.inf

    @property
    def elapsed_round_trips(self) -> float:
        return self._clock.count_round_trips() - self._started_at

    @property
    def elapsed_seconds(self) -> float:
        """For an upload's time. In round trips it would shrink as the upload lengthens them."""
        return self._clock.get_seconds() - self._started_at_seconds

    def consume_expiry(self, load_seconds: float = 0.0) -> bool:
        """Return whether the interval and then `load_seconds` have passed, and if so start the next one."""
        now = self._clock.count_round_trips()
        if now < self._due_at:
            return False
        self._expired_at_seconds = min(self._expired_at_seconds, self._clock.get_seconds())
        if self._clock.get_seconds() < self._expired_at_seconds + load_seconds:
            return False
        self._expired_at_seconds = math.inf
        self._interval = min(GROWTH_FACTOR * self._interval, self._max_interval)
        self._due_at = now + self._interval
        return True
