"""The time after a close in which a member waits for neighbors that have only just gone down.

A member that misses the offers of masks cannot be counted, so its neighbors must wait at the very start.
Their own neighbors wait for them in turn, and so no timeout that excludes anybody runs during the period.
Nobody waits for the period itself: with all members present, the manifest is decided as early as without it.
A neighbor that was down for longer than the period before the close is not awaited either.
"""

from peermean.protocol.core.step import Callback
from peermean.protocol.liveness.failure_detector import PeerState


class GracePeriod:
    def __init__(self) -> None:
        self._pending_callbacks: list[Callback] | None = None
        self._earliest_down_seconds = 0.0

    def start(self, closed_at_seconds: float, duration_seconds: float, on_end: Callback) -> None:
        """The caller arranges the call of `end`."""
        self._pending_callbacks = [on_end]
        self._earliest_down_seconds = closed_at_seconds - duration_seconds

    def end(self) -> None:
        callbacks, self._pending_callbacks = self._pending_callbacks, None
        for callback in callbacks or ():
            callback()

    def is_awaited(self, neighbor: PeerState) -> bool:
        """Return whether a neighbor that is down still counts as up."""
        return self._pending_callbacks is not None and neighbor.down_at_seconds >= self._earliest_down_seconds

    def call_after_end(self, callback: Callback) -> None:
        if self._pending_callbacks is None:
            callback()
        else:
            self._pending_callbacks.append(callback)
