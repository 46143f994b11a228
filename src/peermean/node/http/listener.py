"""Accepts the API's connections, and reads their arrival times before the first byte is consumed.

Any read or TLS handshake lets further data arrive, which overwrites the kernel's time. The event loop offers
no hook between its accept and those, so each socket is taken from it, and handed back after the sample.
"""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from functools import partial

from aiohttp import web

from peermean.node.http.arrivals import TRACKER_KEY

HANDSHAKE_TIMEOUT_SECONDS = 0.2
"""How long a stop waits for the accepted connections that have no handler yet."""


class _Handover(asyncio.Protocol):
    def __init__(self, on_socket: Callable[[socket.socket], None]) -> None:
        self._on_socket = on_socket

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with contextlib.closing(transport):
            self._on_socket(transport.get_extra_info("socket").dup())


@contextlib.asynccontextmanager
async def accept_connections(
    runner: web.AppRunner,
    host: str,
    port: int,
    tls_context: ssl.SSLContext | None,
    on_accept: Callable[[socket.socket], None] = lambda _: None,
) -> AsyncIterator[None]:
    """Serve the application of `runner`, whose `setup` has returned. It needs `add_arrival_tracker`."""
    loop, tasks = asyncio.get_running_loop(), set[asyncio.Task[None]]()
    tracker, is_stopped = runner.app[TRACKER_KEY], False
    pending_connections = set[socket.socket]()

    async def start_handler(connection: socket.socket) -> None:
        assert runner.server is not None
        pending_connections.remove(connection)
        with contextlib.suppress(OSError):  # The client has left, or has failed the TLS handshake.
            await loop.connect_accepted_socket(runner.server, connection, ssl=tls_context)

    def add_connection(connection: socket.socket) -> None:
        if is_stopped:  # The cleanup of `runner` would miss it, and the stopped node would keep answering.
            connection.close()
            return
        on_accept(connection)
        tracker.record_connection(connection, has_tls=tls_context is not None)
        pending_connections.add(connection)
        tasks.add(task := loop.create_task(start_handler(connection)))
        task.add_done_callback(tasks.discard)

    with contextlib.closing(
        await loop.create_server(partial(_Handover, add_connection), host, port, backlog=socket.SOMAXCONN)
    ):
        try:
            yield
        finally:
            is_stopped = True
            try:
                # A cancellation closes the transport without notice to a handler that already has a request.
                if tasks:
                    await asyncio.wait(tasks, timeout=HANDSHAKE_TIMEOUT_SECONDS)
            finally:
                for task in tasks:
                    task.cancel()
                for (
                    connection
                ) in pending_connections:  # A task that is cancelled before its start never runs.
                    connection.close()
