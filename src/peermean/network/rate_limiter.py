"""Token buckets for the work that peers and strangers cause on this node (journal/rate-limits.md)."""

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
        refill_time = self._refill_times.get(name, now_seconds)
        refill_time = (refill_time if refill_time > now_seconds else now_seconds) + cost_seconds
        self._refill_times[name] = refill_time
        delay_seconds = refill_time - now_seconds - limits.peer_burst_seconds
        return delay_seconds if delay_seconds > 0 else 0.0


class HandshakeLimiter:
    """Each connection takes a token. A member's handshake returns it, because many can share an address."""

    def __init__(self, limits: TransportLimits) -> None:
        self._cost_seconds = 1 / limits.failed_handshakes_per_second
        self._burst_seconds = limits.max_inbound_handshakes * self._cost_seconds
        self._refill_times: dict[str, float] = {}
        """Per IP address, the monotonic time at which its bucket is full again."""

    def acquire_token(self, host: str, now_seconds: float) -> bool:
        refill_time = max(self._refill_times.get(host, now_seconds), now_seconds) + self._cost_seconds
        if is_available := refill_time <= now_seconds + self._burst_seconds:
            self._refill_times[host] = refill_time
        return is_available

    def return_token(self, host: str) -> None:
        if host in self._refill_times:
            self._refill_times[host] -= self._cost_seconds

    def remove_idle_hosts(self, now_seconds: float) -> None:
        self._refill_times = {host: time for host, time in self._refill_times.items() if time > now_seconds}
