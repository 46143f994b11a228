"""What the kernel knows about the sending side of a TCP connection."""

import socket
import struct
import sys
from typing import NamedTuple

_TCP_INFO = struct.Struct("=xBB21xI40xI48xQ20xI")
"""The fields of `TcpState` in Linux's `struct tcp_info`."""
_RECOVERY_STATE = 3


class TcpState(NamedTuple):
    """All fields are 0 where they are unknown, such as on other systems than Linux."""

    congestion_state: int = 0
    timeout_count: int = 0
    """Consecutive retransmission timeouts."""
    unacknowledged_segments: int = 0
    round_trip_microseconds: int = 0
    acknowledged_bytes: int = 0
    min_round_trip_microseconds: int = 0

    @property
    def is_stalled(self) -> bool:
        """Given outstanding bytes, whether the peer's buffer is full or the peer is unreachable."""
        return not self.unacknowledged_segments or self.timeout_count > 0

    @property
    def is_recovering(self) -> bool:
        return self.congestion_state >= _RECOVERY_STATE

    @property
    def queue_seconds(self) -> float:
        """The part of the round trip that packets spend in queues."""
        return (self.round_trip_microseconds - self.min_round_trip_microseconds) / 1e6


def read_tcp_state(connection: socket.socket) -> TcpState:
    if sys.platform != "linux":
        return TcpState()
    try:
        data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    except OSError:  # An emulation of Linux or a sandbox may refuse `TCP_INFO`.
        return TcpState()
    return TcpState(*_TCP_INFO.unpack(data.ljust(_TCP_INFO.size, b"\0")))
