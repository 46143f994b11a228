"""A token bucket per peer, for the frames and bytes that this node processes (journal/rate-limits.md)."""

from peermean.network.limits import TransportLimits


class RateLimiter:
    """It outlives links, so a peer gains nothing by reconnecting."""

    def __init__(self, limits: TransportLimits) -> None:
        self._limits = limits
        self._refill_times: dict[str, float] = {}
        """Per peer, the monotonic time at which its bucket is full again."""

    def charge_peer(
        self, name: str, is_pinned: bool, frame_count: int, byte_count: int, now_seconds: float
    ) -> float:
        """Record work that is already done, and return the seconds until `name` may cause more."""
        limits = self._limits
        cost_seconds = frame_count / limits.peer_frames_per_second + byte_count / limits.peer_bytes_per_second
        if not is_pinned:
            cost_seconds /= limits.unpinned_rate_share
        refill_time = max(self._refill_times.get(name, now_seconds), now_seconds) + cost_seconds
        self._refill_times[name] = refill_time
        return max(refill_time - now_seconds - limits.peer_burst_seconds, 0.0)
