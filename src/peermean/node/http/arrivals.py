"""Bounds the time at which a client began a request, also if the node was paused meanwhile.

A paused node reads its sockets in no useful order, so the times come from the kernel. That tells only when
data last arrived, which is the request's start unless the client had to wait for the node.

| Request                                               | It began                                        |
|-------------------------------------------------------|-------------------------------------------------|
| The first of a connection that had data at its accept | When that data arrived                          |
| Otherwise, one that fits the receive buffer           | When its last data arrived                      |
| A larger one, or one behind a TLS handshake           | Between the connection's last response and that |

The header `REQUEST_AGE_HEADER` moves both bounds back.
"""

import select
import socket
import struct
import time
from collections import defaultdict
from dataclasses import dataclass
from http import HTTPStatus

from aiohttp import web

from peermean.api.request_age import REQUEST_AGE_HEADER, parse_request_age
from peermean.node.http.requests import get_socket

MAX_BUFFERED_BODY_BYTES = 2**14
"""A body of this size fits the initial receive window of a connection, with its headers."""
_LAST_DATA_RECEIVED = struct.Struct("52xI")
"""`tcpi_last_data_recv` of Linux's `struct tcp_info`: the milliseconds since data last arrived."""
_MAX_KERNEL_TICK_MILLISECONDS = 20


@dataclass
class _Connection:
    """The times are monotonic nanoseconds."""

    idle_since: int = 0
    """No unanswered request began earlier, except one that has `first_data_time`."""
    first_data_time: int | None = None
    awaits_handshake: bool = False
    input_request_time: int = 0
    """The upper bound of the latest submission or withdrawal."""


class ArrivalTracker:
    def __init__(self) -> None:
        self._connections: defaultdict[int, _Connection] = defaultdict(_Connection)
        """By file descriptor, so a later connection replaces a closed one."""
        self._acknowledged_time = 0
        """The latest upper bound of an acknowledged submission or withdrawal. Its commit took many polls of
        the sockets, so each request that was waiting by then has reached its handler or its handshake."""

    def record_connection(self, connection: socket.socket, has_tls: bool) -> None:
        """Call it before the first read."""
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        first_data_time = _read_last_data_time(connection) if poller.poll(0) else None
        self._connections[connection.fileno()] = _Connection(time.monotonic_ns(), first_data_time, has_tls)

    async def record_response(self, request: web.Request, response: web.StreamResponse) -> None:
        if request.transport is not None and not request.transport.is_closing():
            descriptor = get_socket(request).fileno()
            if response.status == HTTPStatus.OK:
                request_time = self._connections[descriptor].input_request_time
                self._acknowledged_time = max(self._acknowledged_time, request_time)
            self._connections[descriptor] = _Connection(time.monotonic_ns())

    def bound_start_time(self, request: web.Request) -> tuple[int, int]:
        """Return the earliest and the latest start of a submission or withdrawal, in monotonic nanoseconds.

        The earliest start of a request that follows another's acknowledgement is not before the latest start
        of that one, unless its client had opened a TLS connection in advance.
        """
        connection = self._connections[get_socket(request).fileno()]
        earliest = latest = connection.first_data_time or _read_last_data_time(get_socket(request))
        body_bytes = request.content_length if request.body_exists else 0
        may_have_waited = (
            body_bytes is None or body_bytes > MAX_BUFFERED_BODY_BYTES or "Expect" in request.headers
        )
        if connection.first_data_time is None and connection.awaits_handshake:
            earliest = connection.idle_since
        elif connection.first_data_time is None and may_have_waited:
            earliest = max(connection.idle_since, self._acknowledged_time)
        connection.input_request_time = latest
        age = parse_request_age(request.headers.get(REQUEST_AGE_HEADER))
        return min(earliest, latest) - age, latest - age


TRACKER_KEY = web.AppKey("arrival_tracker", ArrivalTracker)


def add_arrival_tracker(application: web.Application) -> None:
    tracker = application[TRACKER_KEY] = ArrivalTracker()
    application.on_response_prepare.append(tracker.record_response)


def _read_last_data_time(connection: socket.socket) -> int:
    """Return monotonic nanoseconds that are neither before the last data's arrival nor after now."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED.size)
    if len(info) < _LAST_DATA_RECEIVED.size:  # Emulators return only the first fields.
        return time.monotonic_ns()
    age_milliseconds: int = _LAST_DATA_RECEIVED.unpack(info)[0]
    return time.monotonic_ns() - max(0, age_milliseconds - _MAX_KERNEL_TICK_MILLISECONDS) * 10**6
