"""How many bytes of large frames all links together may have outstanding (journal/upload-scheduler.md).

The window grows while the queue at the uplink's router is short, and shrinks while it is long. It changes
once per round, which ends when a window's worth of bytes is acknowledged, or after `MAX_ROUND_SECONDS`.

A queue that stays long at the smallest window belongs to another program, or to the peers. Yielding to it
would starve this member. So until the queue is short again, the window competes: only packet loss shrinks it.
"""

from collections.abc import Collection
from dataclasses import dataclass

from peermean.network.tcp_state import TcpState

INITIAL_SIZE = 768 * 2**10
MIN_SIZE = 192 * 2**10
MAX_SIZE = 2**28
MAX_ROUND_SECONDS = 0.5
EMPTY_QUEUE_SECONDS = 0.004
TARGET_QUEUE_SECONDS = 0.08
"""With less, members that upload to each other leave their uplinks idle."""
LONG_QUEUE_SECONDS = 2 * TARGET_QUEUE_SECONDS
MAX_YIELD_SECONDS = 1.0
"""Before the window competes. With short frames, the smoothed round trips lag by almost as long."""
MIN_BYTES_PER_SECOND = 64 * 2**10
"""Below this rate, the peers are slow rather than the uplink."""
MAX_RECOVERY_SHARE = 0.3
"""Of a round, for the mean link."""
FAST_FACTOR = 2.0
EMPTY_GROWTH_FACTOR = 4.0
GROWTH_FACTOR = 1.15
COMPETING_GROWTH_FACTOR = 1.5
SHRINK_FACTOR = 0.8


@dataclass
class _Round:
    seconds: float = 0.0
    acknowledged_bytes: int = 0
    max_demanded_bytes: int = 0
    sample_count: int = 0
    total_queue_seconds: float = 0.0
    total_recovery_share: float = 0.0


class UploadWindow:
    def __init__(self) -> None:
        self.size = INITIAL_SIZE
        self._yielded_seconds = 0.0
        """The time at `MIN_SIZE` since the queue was last short."""
        self._round = _Round()

    def record_sample(
        self, seconds: float, acknowledged_bytes: int, demanded_bytes: int, states: Collection[TcpState]
    ) -> None:
        """`demanded_bytes` is `size` while frames wait, or else the used part of the window."""
        current = self._round
        current.seconds += seconds
        current.acknowledged_bytes += acknowledged_bytes
        current.max_demanded_bytes = max(current.max_demanded_bytes, demanded_bytes)
        if states:
            current.sample_count += 1
            # Only the own uplink's queue delays every link.
            current.total_queue_seconds += min(item.queue_seconds for item in states)
            current.total_recovery_share += sum(item.is_recovering for item in states) / len(states)
        if current.acknowledged_bytes >= self.size or current.seconds >= MAX_ROUND_SECONDS:
            factor, self._round = self._choose_factor(current), _Round()
            size = round(factor * min(current.max_demanded_bytes, self.size))
            self.size = min(max(size, self.size if factor > 1 else MIN_SIZE), MAX_SIZE)

    def _choose_factor(self, ended: _Round) -> float:
        queue_seconds = ended.total_queue_seconds / max(ended.sample_count, 1)
        if queue_seconds < TARGET_QUEUE_SECONDS:
            self._yielded_seconds = 0.0
            return EMPTY_GROWTH_FACTOR if queue_seconds < EMPTY_QUEUE_SECONDS else GROWTH_FACTOR
        if ended.acknowledged_bytes < MIN_BYTES_PER_SECOND * ended.seconds:
            return FAST_FACTOR
        self._yielded_seconds += ended.seconds if self.size == MIN_SIZE else 0.0
        if self._yielded_seconds < MAX_YIELD_SECONDS:
            return 1 / FAST_FACTOR if queue_seconds > LONG_QUEUE_SECONDS else SHRINK_FACTOR
        has_loss = ended.total_recovery_share >= MAX_RECOVERY_SHARE * ended.sample_count
        return SHRINK_FACTOR if has_loss else COMPETING_GROWTH_FACTOR
