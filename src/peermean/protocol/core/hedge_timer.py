"""Timeouts in proportion to the time that a phase has taken so far."""

from peermean.crypto.field import ELEMENT_SIZE
from peermean.protocol.core.certificates import ROLE_COUNT
from peermean.protocol.core.step import Callback, Context
from peermean.protocol.core.timeouts import (
    HEDGE_SHARE,
    IDLE_ROUND_SECONDS,
    MAX_HEDGE_SECONDS,
    MIN_UPLINK_BYTES_PER_SECOND,
)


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
        return min(hedge_seconds, max(round_trip_seconds, MAX_HEDGE_SECONDS))

    def call_after_hedges(self, hedge_count: float, callback: Callback) -> None:
        self._context.call_later(hedge_count * self.get_hedge_seconds(), callback)

    def compute_upload_seconds(self) -> float:
        """Return how long a member with the slowest supported uplink takes to send its dealing."""
        layout = self._context.layout
        dealing_bytes = ELEMENT_SIZE * layout.length + layout.circuit.parameters.proof_size
        return ROLE_COUNT * dealing_bytes / MIN_UPLINK_BYTES_PER_SECOND

    def call_after_upload(self, hedge_count: float, callback: Callback) -> None:
        """Like `call_after_hedges`, but later by `compute_upload_seconds`."""
        delay_seconds = self.compute_upload_seconds() + hedge_count * self.get_hedge_seconds()
        self._context.call_later(delay_seconds, callback)
