"""Bounds the time at which a client began a request, also if the node was paused meanwhile.

A paused node reads its sockets in no useful order, so the times come from the kernel. That tells only when
data last arrived, which is the request's start only if the client has sent it at once.

| Request                                               | It began                                        |
|-------------------------------------------------------|-------------------------------------------------|
| The first of a connection that had data at its accept | Between the TCP handshake and that data         |
| Otherwise, one without a body                         | When its last data arrived                      |
| One with a body, or behind a TLS handshake            | Between the connection's last response and that |

The header `REQUEST_AGE_HEADER` moves both bounds back.
"""

import asyncio
import select
import socket
import struct
import time
from collections import defaultdict
from dataclasses import dataclass

from aiohttp import web

from peermean.api.request_age import REQUEST_AGE_HEADER, parse_request_age
from peermean.errors import UnavailableError
from peermean.node.http.requests import get_socket

_LAST_DATA_SENT, _LAST_DATA_RECEIVED = struct.Struct("44xI"), struct.Struct("52xI")
"""Fields of Linux's `struct tcp_info`: the milliseconds since then, or since the handshake without data."""
_SETTLING_POLL_COUNT = 16
"""After this many polls of the sockets, each request that was waiting has reached its handler."""
_MAX_KERNEL_TICK_MILLISECONDS = 20


@dataclass
class _Connection:
    """The times are monotonic nanoseconds."""

    idle_since: int = 0
    """No unanswered request began earlier, except one that has `first_data_time`."""
    handshake_time: int = 0
    first_data_time: int | None = None
    awaits_handshake: bool = False


class ArrivalTracker:
    def __init__(self) -> None:
        self._connections: defaultdict[int, _Connection] = defaultdict(_Connection)
        """By file descriptor, so a later connection replaces a closed one."""
        self._start_time = time.monotonic_ns()
        self._latest_start_time = 0
        """Of all submissions and withdrawals so far."""
        self._settled_time = 0
        """Each request that began earlier has reached its handler or its TLS handshake."""

    def record_connection(self, connection: socket.socket, has_tls: bool) -> None:
        """Call it before the first read."""
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        first_data_time = _read_event_time(connection, _LAST_DATA_RECEIVED) if poller.poll(0) else None
        handshake_time = _read_event_time(connection, _LAST_DATA_SENT)
        self._connections[connection.fileno()] = _Connection(
            time.monotonic_ns(), handshake_time, first_data_time, has_tls
        )

    async def record_response(self, request: web.Request, response: web.StreamResponse) -> None:
        """Delay it until the requests that it can reflect have settled, so that the next one is later."""
        latest_start_time = self._latest_start_time
        while self._settled_time < latest_start_time:
            await asyncio.sleep(0)
        if request.transport is not None and not request.transport.is_closing():
            self._connections[get_socket(request).fileno()] = _Connection(time.monotonic_ns())

    def bound_start_time(self, request: web.Request) -> tuple[int, int]:
        """Return the earliest and the latest start of a submission or withdrawal, in monotonic nanoseconds.

        The earliest start of a request that follows another's answer is not before the latest start
        of that one, unless its client had opened a TLS connection in advance.
        """
        connection = self._connections[get_socket(request).fileno()]
        latest = connection.first_data_time or _read_event_time(get_socket(request), _LAST_DATA_RECEIVED)
        if connection.first_data_time is not None:
            earliest = connection.handshake_time
        elif connection.awaits_handshake:
            earliest = connection.idle_since
        else:
            earliest = max(connection.idle_since, self._settled_time) if request.body_exists else latest
        self._latest_start_time = max(self._latest_start_time, latest)
        self._settle_after_polls(latest, _SETTLING_POLL_COUNT)
        age = parse_request_age(request.headers.get(REQUEST_AGE_HEADER))
        if latest - age < self._start_time:
            raise UnavailableError(
                "the node has started since this request began, and cannot tell whether a later one has "
                "been applied; the input is unchanged, so check it before you retry"
            )
        return min(earliest, latest) - age, latest - age

    def _settle_after_polls(self, request_time: int, poll_count: int) -> None:
        if poll_count:
            asyncio.get_running_loop().call_soon(self._settle_after_polls, request_time, poll_count - 1)
        else:
            self._settled_time = max(self._settled_time, request_time)


TRACKER_KEY = web.AppKey("arrival_tracker", ArrivalTracker)


def add_arrival_tracker(application: web.Application) -> None:
    tracker = application[TRACKER_KEY] = ArrivalTracker()
    application.on_response_prepare.append(tracker.record_response)


def _read_event_time(connection: socket.socket, field: struct.Struct) -> int:
    """Return monotonic nanoseconds that are neither before the event of `field` nor after now."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size)
    if len(info) < field.size:  # Emulators return only the first fields.
        return time.monotonic_ns()
    age_milliseconds: int = field.unpack(info)[0]
    return time.monotonic_ns() - max(0, age_milliseconds - _MAX_KERNEL_TICK_MILLISECONDS) * 10**6
