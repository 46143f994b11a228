"""Loopback proxies that limit the uplink of each node, over all of its connections."""

import asyncio
import contextlib
import threading
import time
from collections import Counter, defaultdict
from functools import partial

QUANTUM_BYTES = 16_384


class ThrottlingProxy:
    """`routes` has, per node, its public port, its own port, and the name in its TLS ClientHello."""

    def __init__(self, routes, bits_per_second):
        self.sent_byte_counts = Counter()
        self._routes = routes
        self._seconds_per_byte = 8 / bits_per_second
        self._idle_times = defaultdict(float)
        """Per node, the monotonic time at which its uplink has sent everything."""
        self._is_listening, self._is_closing = threading.Event(), threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=(self._serve_routes(),), daemon=True)
        self._thread.start()
        self._is_listening.wait()

    def close(self):
        self._is_closing.set()
        self._thread.join()

    async def _serve_routes(self):
        with contextlib.ExitStack() as stack:
            stack.callback(self._is_listening.set)
            for index, (public_port, _, _) in enumerate(self._routes):
                server = await asyncio.start_server(
                    partial(self._connect_dialer, index), "127.0.0.1", public_port
                )
                stack.callback(server.close)
            self._is_listening.set()
            await asyncio.to_thread(self._is_closing.wait)

    async def _connect_dialer(self, acceptor, dialer_reader, dialer_writer):
        with contextlib.closing(dialer_writer), contextlib.suppress(OSError, EOFError):
            hello = await dialer_reader.readexactly(5)
            hello += await dialer_reader.readexactly(int.from_bytes(hello[3:]))
            dialer = next(index for index, route in enumerate(self._routes) if route[2].encode() in hello)
            reader, writer = await asyncio.open_connection("127.0.0.1", self._routes[acceptor][1])
            writer.write(hello)
            await asyncio.gather(
                self._forward_data(dialer, dialer_reader, writer),
                self._forward_data(acceptor, reader, dialer_writer),
            )

    async def _forward_data(self, sender, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(QUANTUM_BYTES):
                self.sent_byte_counts[sender] += len(data)
                start_seconds = max(self._idle_times[sender], time.monotonic())
                self._idle_times[sender] = start_seconds + len(data) * self._seconds_per_byte
                await asyncio.sleep(self._idle_times[sender] - time.monotonic())
                writer.write(data)
                await writer.drain()
