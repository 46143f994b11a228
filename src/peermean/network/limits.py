"""Every bound and timeout of the transport."""

from dataclasses import dataclass

MAX_FRAME_SIZE = 16 * 2**20
RESERVED_DESCRIPTOR_COUNT = 128


@dataclass(frozen=True)
class TransportLimits:
    max_queued_bytes: int = 2 * MAX_FRAME_SIZE
    """Unsent frames per peer. Further frames are dropped until the queue has drained."""
    max_total_queued_bytes: int = 32 * MAX_FRAME_SIZE
    """Of all peers together. Above it, each queue is limited to a thousandth of this."""
    max_partial_frame_bytes: int = 8 * MAX_FRAME_SIZE
    """Incompletely received frames of all unpinned peers together, checked at each maintenance."""
    max_connections: int = 8192
    """Above three quarters of this number, the least recently used unpinned links are closed."""
    max_inbound_handshakes: int = 1024
    failed_handshakes_per_second: float = 100
    """Per IP address, after a burst of `max_inbound_handshakes`. Further connections from it are closed."""
    max_dials: int = 256
    """Concurrent dials to unpinned peers."""
    peer_bytes_per_second: float = 16 * 2**20
    peer_frames_per_second: float = 5000
    """A pinned peer that exceeds these rates together is not read until it is within them. None is lost."""
    peer_burst_seconds: float = 8.0
    """The unused allowance accumulates for this long."""
    unpinned_rate_share: float = 0.25
    """The rates and the burst of any other peer, relative to those of a pinned one."""
    handshake_timeout_seconds: float = 30.0
    """For the TLS handshake, and for the close handshake."""
    silence_timeout_seconds: float = 4.0
    """A link that receives nothing for this long after a write is silent. It is pinged at half the time."""
    keepalive_seconds: float = 300.0
    """A link that receives nothing for this long is pinged."""
    handshake_grace_seconds: float = 3.0
    """At `max_inbound_handshakes`, an inbound handshake older than this makes room for a new one."""
    queue_timeout_seconds: float = 30.0
    """Frames for a peer that stays unreachable for this long are dropped and reported as lost."""
    idle_timeout_seconds: float = 3600.0
    """A link that is not permanent is closed after this long without a data frame."""
    unresponsive_timeout_seconds: int = 45
    """The kernel closes a connection whose peer acknowledges neither data nor keepalives for this long."""
    min_backoff_seconds: float = 0.1
    max_backoff_seconds: float = 2.0
    maintenance_interval_seconds: float = 1.0


def reserve_descriptors(connection_count: int) -> int:
    """Raise the soft descriptor limit for `connection_count` sockets; return how many it then allows."""
    import resource  # A light member's platform may lack it.

    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = connection_count + RESERVED_DESCRIPTOR_COUNT
    if hard_limit != resource.RLIM_INFINITY:
        limit = min(limit, hard_limit)
    if soft_limit != resource.RLIM_INFINITY and soft_limit < limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return limit - RESERVED_DESCRIPTOR_COUNT
