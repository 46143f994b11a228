"""Timeouts in proportion to the time that a phase has taken so far."""

from peermean.protocol.core.step import Callback, Context
from peermean.protocol.core.timeouts import HEDGE_SHARE, IDLE_ROUND_SECONDS, MAX_HEDGE_SECONDS


class HedgeTimer:
    """A *hedge* is how long a member waits for the last answers once most have arrived."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._started_at_seconds = context.get_monotonic_seconds()

    def get_elapsed_seconds(self) -> float:
        return self._context.get_monotonic_seconds() - self._started_at_seconds

    def get_min_hedge_seconds(self) -> float:
        """The round trip follows the peak of the load, which is over when the last answers are due."""
        return min(self._context.get_round_trip_seconds(), IDLE_ROUND_SECONDS / 4)

    def get_hedge_seconds(self) -> float:
        round_trip_seconds = self._context.get_round_trip_seconds()
        hedge_seconds = max(HEDGE_SHARE * self.get_elapsed_seconds(), self.get_min_hedge_seconds())
        return self._context.timeout_factor * min(hedge_seconds, max(round_trip_seconds, MAX_HEDGE_SECONDS))

    def call_after_hedges(self, hedge_count: float, callback: Callback) -> None:
        self._context.call_later(hedge_count * self.get_hedge_seconds(), callback)

    def call_after_upload(self, hedge_count: float, callback: Callback) -> None:
        """Like `call_after_hedges`, but later by `Context.upload_seconds`."""
        delay_seconds = self._context.upload_seconds + hedge_count * self.get_hedge_seconds()
        self._context.call_later(delay_seconds, callback)
