"""A barrier at which the hosts of a benchmark exchange JSON values. Host 0 listens."""

import asyncio
import json
from collections.abc import Callable
from typing import Any

CONNECT_ATTEMPTS = 600
MAX_LINE_BYTES = 2**28


class Rendezvous:
    def __init__(self, hosts: tuple[str, ...], host_index: int, port: int) -> None:
        self._hosts = hosts
        self._host_index = host_index
        self._port = port
        self._streams: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def connect(self) -> None:
        if self._host_index > 0:
            self._streams.append(await self._dial())
        elif len(self._hosts) > 1:
            arrivals: asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = asyncio.Queue()
            server = await asyncio.start_server(
                lambda *stream: arrivals.put_nowait(stream),
                self._hosts[0],
                self._port,
                limit=MAX_LINE_BYTES,
                backlog=len(self._hosts),
            )
            self._streams = [await arrivals.get() for _ in self._hosts[1:]]
            server.close()

    async def gather(self, value: Any = None, share: bool = True) -> list[Any]:
        """Wait for every host. Host 0 gets all values, its own first; the others too with `share`."""
        values = []

        def keep_values(host_values: list[Any]) -> list[Any]:
            values.extend(host_values)
            return values if share else []

        return await self.reduce(value, keep_values) or values

    async def reduce(self, value: Any, combine: Callable[[list[Any]], Any]) -> Any:
        """Wait for every host, and return what `combine` returns on host 0 for all values."""
        if self._host_index > 0:
            reader, writer = self._streams[0]
            writer.write(json.dumps(value).encode() + b"\n")
            return json.loads(await reader.readline())
        values = [value, *[json.loads(await reader.readline()) for reader, _ in self._streams]]
        result = combine(values)
        line = json.dumps(result).encode() + b"\n" if self._streams else b""
        for _, writer in self._streams:
            writer.write(line)
            await writer.drain()
        return result

    async def _dial(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        for _ in range(CONNECT_ATTEMPTS):
            try:
                return await asyncio.open_connection(self._hosts[0], self._port, limit=MAX_LINE_BYTES)
            except OSError:
                await asyncio.sleep(0.5)
        raise TimeoutError(f"host {self._hosts[0]} did not listen on port {self._port}")
