"""Bounds the descriptors that API clients without a token can hold."""

import asyncio
import contextlib
import socket
from itertools import islice

from aiohttp import web
from aiohttp.typedefs import Handler

from peermean.node.http.authorization import TOKEN_KEY
from peermean.node.http.requests import get_socket

MAX_ANONYMOUS_CONNECTION_COUNT = 256
GRACE_SECONDS = 0.5
"""A connection has this long to present its token before it can be closed."""


class ConnectionLimiter:
    """Closes the oldest connections that have presented no valid token, while there are too many."""

    def __init__(self) -> None:
        self._connections: dict[int, socket.socket] = {}
        """By file descriptor, oldest first."""
        self._is_check_scheduled = False

    def add_connection(self, connection: socket.socket) -> None:
        self._connections.pop(connection.fileno(), None)
        self._connections[connection.fileno()] = connection
        self._schedule_check()

    @web.middleware
    async def exempt_authenticated(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """It must follow the authentication."""
        if TOKEN_KEY in request and request.transport is not None and not request.transport.is_closing():
            self._connections.pop(get_socket(request).fileno(), None)
        return await handler(request)

    def _schedule_check(self) -> None:
        if len(self._connections) > MAX_ANONYMOUS_CONNECTION_COUNT and not self._is_check_scheduled:
            self._is_check_scheduled = True
            asyncio.get_running_loop().call_later(GRACE_SECONDS, self._close_excess, dict(self._connections))

    def _close_excess(self, candidates: dict[int, socket.socket]) -> None:
        self._connections = {key: item for key, item in self._connections.items() if item.fileno() == key}
        remaining = [key for key, item in candidates.items() if self._connections.get(key) is item]
        for key in islice(remaining, max(0, len(self._connections) - MAX_ANONYMOUS_CONNECTION_COUNT)):
            with contextlib.suppress(OSError):  # The event loop owns the descriptor, and closes it.
                self._connections.pop(key).shutdown(socket.SHUT_RDWR)
        self._is_check_scheduled = False
        self._schedule_check()
