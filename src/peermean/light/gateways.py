"""A light member's outbound connections, each dialed on demand, and its queries on them."""

import asyncio
import itertools
import time
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

import msgspec

from peermean.api import light
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import ForbiddenError, InvalidInputError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.membership.protocol_reports import ProtocolReport
from peermean.membership.roster import FAULT_BOUND
from peermean.network.framing import DATA_FRAME, FrameDecoder, encode_frame
from peermean.network.guests import open_guest_connection
from peermean.network.tls import create_light_context
from peermean.protocol.core.frames import encode
from peermean.protocol.delivery.downloader import MAX_REPLY_BYTES

REPLY_TIMEOUT_SECONDS = 10.0
"""A query fails, and its connection is closed, after this long without a byte from the gateway."""
MAX_REPLY_TIMEOUT_COUNT = 6
"""A part of a reply may take this many timeouts while its busy gateway keeps sending."""
HEDGE_SECONDS = 0.5
"""After this long, a fetch also asks the next gateway, and a poll ends if its answers agree."""
REDIAL_SECONDS = 0.5
MAX_UNSENT_BYTES = 4 * 2**20

T = TypeVar("T")
_frame_decoder = msgspec.msgpack.Decoder(light.LinkFrame)
_reply_decoder = msgspec.msgpack.Decoder(light.Reply)


class _Connection:
    def __init__(self) -> None:
        self.dialed_at_seconds = time.monotonic()
        self.unsent: asyncio.Queue[bytes] = asyncio.Queue()
        self.unsent_bytes = 0
        self.replies: dict[int, asyncio.Future[bytes | None]] = {}
        self.query_slots = asyncio.Semaphore(light.MAX_PENDING_QUERY_COUNT)
        self.read_count = 0
        self.is_closed = False
        self.task: asyncio.Task[None]

    def send_frame(self, tag: bytes, frame: bytes) -> None:
        if not self.is_closed and self.unsent_bytes < MAX_UNSENT_BYTES:
            data = encode(light.LinkFrame(tag, [frame]))
            self.unsent_bytes += len(data)
            self.unsent.put_nowait(data)


class Gateways:
    """`on_segments` gets the gateway's name, a roster tag and the frames for that roster's engine."""

    def __init__(self, identity: Identity, on_segments: Callable[[str, bytes, list[bytes]], None]) -> None:
        self.refusing_names: set[str] = set()
        """The nodes that have refused this member's key, and have sent nothing since."""
        self.failures: dict[str, str] = {}
        """By node, why its latest failed connection has ended, such as another protocol version."""
        self.protocol_reports: dict[str, ProtocolReport] = {}
        """By node, that of its latest reply."""
        self._on_segments = on_segments
        self._identity, self._context = identity, create_light_context(identity)
        self._connections: dict[tuple[str | None, bytes], _Connection] = {}
        """By address and pinned key, which a later roster version may change."""
        self._tasks: set[asyncio.Task[object]] = set()
        self._numbers = itertools.count()
        self._responsive_names: set[str] = set()

    def set_identity(self, identity: Identity) -> None:
        """Dial again with the keys of `identity`."""
        self._identity, self._context = identity, create_light_context(identity)
        self._connections.clear()
        self.refusing_names.clear()

    async def close(self) -> None:
        await asyncio.sleep(0)  # The last acknowledgements spare their senders a timeout.
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def send_frame(self, gateway: Member, tag: bytes, frame: bytes) -> None:
        """Send `frame` at most once."""
        self._connect(gateway).send_frame(tag, frame)

    async def fetch_reply(
        self,
        gateways: Sequence[Member],
        query: light.Query,
        verify: Callable[[bytes], T],
        is_optional: bool = False,
    ) -> T | None:
        """Return the first reply that `verify` accepts, or None. It raises for an invalid one.

        With `is_optional`, possibly no honest gateway has a reply. Once one of them has denied it, the last
        `FAULT_BOUND` gateways get only `HEDGE_SECONDS`, because cheaters could prolong a reply for minutes.
        """
        waiting = sorted(gateways, key=lambda gateway: gateway.name in self._responsive_names, reverse=True)
        tasks: set[asyncio.Task[bytes | None]] = set()
        denial_count = 0
        try:
            while waiting or tasks:
                if waiting:
                    gateway = waiting.pop(0)
                    tasks.add(asyncio.create_task(self._send_query(gateway, query), name=gateway.name))
                done, tasks = await asyncio.wait(
                    tasks, timeout=HEDGE_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for reply in filter(None, (task.result() for task in done)):
                    with suppress(ProtocolViolationError, InvalidInputError):
                        return verify(reply)
                if not waiting and all(task.get_name() not in self._responsive_names for task in tasks):
                    break  # A paused gateway must not delay the next attempt.
                denial_count += sum(task.get_name() in self._responsive_names for task in done)
                if is_optional and not (waiting or done) and len(tasks) <= FAULT_BOUND < denial_count:
                    break
            return None
        finally:
            for task in tasks:
                task.cancel()

    async def poll_gateways(
        self, gateways: Sequence[Member], query: light.Query, reply_type: type[T]
    ) -> list[T]:
        """See `poll_sources`."""
        fetches = [partial(self.query_gateway, gateway, query, reply_type) for gateway in gateways]
        return await poll_sources(fetches)

    async def query_gateway(self, gateway: Member, query: light.Query, reply_type: type[T]) -> T | None:
        """Return the unverified reply, or None if it is missing or malformed."""
        if reply := await self._send_query(gateway, query):
            with suppress(ProtocolViolationError):
                return decode_peer_data(reply, msgspec.msgpack.Decoder(reply_type), "reply")
        return None

    async def _send_query(self, gateway: Member, query: light.Query) -> bytes | None:
        parts = []
        for offset in range(0, MAX_REPLY_BYTES, light.REPLY_PART_BYTES):
            connection = self._connect(gateway)
            had_answered = connection.read_count > 0 and not connection.is_closed
            part = await self._request_part(gateway, query, offset)
            if part is None and had_answered and connection.is_closed:  # The gateway closes idle links.
                part = await self._request_part(gateway, query, offset)
            if part is None:
                return None
            parts.append(part)
            if len(part) != light.REPLY_PART_BYTES:
                return b"".join(parts)
        return None

    async def _request_part(self, gateway: Member, query: light.Query, offset: int) -> bytes | None:
        """A sent query keeps its slot after a cancellation, because it is still pending at the gateway."""
        connection = self._connect(gateway)
        await connection.query_slots.acquire()
        request = light.Request(next(self._numbers), query, offset)
        task = self._start_task(_exchange_request(connection, request))
        task.add_done_callback(lambda _: connection.query_slots.release())
        return await asyncio.shield(task)

    def _start_task(self, coroutine: Coroutine[None, None, T]) -> asyncio.Task[T]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    def _connect(self, gateway: Member) -> _Connection:
        key = gateway.address, gateway.signing_key
        connection = self._connections.get(key)
        if connection is None or (
            connection.is_closed and time.monotonic() - connection.dialed_at_seconds > REDIAL_SECONDS
        ):
            connection = self._connections[key] = _Connection()
            connection.task = self._start_task(self._run_connection(gateway, connection))
        return connection

    async def _run_connection(self, gateway: Member, connection: _Connection) -> None:
        try:
            async with open_guest_connection(
                self._identity, self._context, gateway.address or "", gateway.signing_key or None
            ) as (reader, writer):
                writing = self._start_task(_write_frames(connection, writer))
                try:
                    await self._read_frames(gateway.name, connection, reader)
                finally:
                    writing.cancel()
        except ForbiddenError:
            self.refusing_names.add(gateway.name)
        except (UnavailableError, ProtocolViolationError) as error:
            self.failures[gateway.name] = str(error)
        finally:
            connection.is_closed = True
            for future in connection.replies.values():
                future.set_result(None)

    async def _read_frames(self, name: str, connection: _Connection, reader: asyncio.StreamReader) -> None:
        decoder = FrameDecoder()
        while chunk := await reader.read(2**18):
            connection.read_count += 1
            self._responsive_names.add(name)
            self.refusing_names.discard(name)
            for frame_type, payload in decoder.decode_frames(chunk):
                if frame_type != DATA_FRAME:
                    continue
                frame = decode_peer_data(payload, _frame_decoder, "frame")
                if frame.tag != light.QUERY_TAG:
                    self._on_segments(name, frame.tag, frame.frames)
                    continue
                reply = decode_peer_data(b"".join(frame.frames), _reply_decoder, "reply")
                self.protocol_reports[name] = reply.protocols
                if future := connection.replies.pop(reply.number, None):
                    future.set_result(reply.part)


async def poll_sources(
    fetches: Sequence[Callable[[], Coroutine[None, None, T | None]]],
    get_claim: Callable[[T], object] = lambda reply: reply,
    awaits_all: bool = False,
) -> list[T]:
    """Return the gateways' replies, once most of them are honest, or else at least one is.

    There are fewer if the other gateways have failed or have no reply. While `get_claim` differs between
    the replies, the others get `REPLY_TIMEOUT_SECONDS`, or two fast cheaters would outvote an honest one.
    With `awaits_all`, even the last ones then get `HEDGE_SECONDS`, since a new node lacks earlier sessions.
    """
    tasks, replies = {asyncio.create_task(fetch()) for fetch in fetches}, list[T]()
    try:
        while tasks:
            timeout_seconds = None
            if len(replies) > FAULT_BOUND:
                is_unanimous = all(get_claim(item) == get_claim(replies[0]) for item in replies)
                has_majority = len(replies) > 2 * FAULT_BOUND
                if has_majority and (is_unanimous or not awaits_all):
                    break
                timeout_seconds = HEDGE_SECONDS if is_unanimous or has_majority else REPLY_TIMEOUT_SECONDS
            done, tasks = await asyncio.wait(
                tasks, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                break
            replies += [reply for task in done if (reply := task.result()) is not None]
        return replies
    finally:
        for task in tasks:
            task.cancel()


def remove_key_pin(node: Member) -> Member:
    """Return a record with which `Gateways` accepts any key at the address of `node`."""
    return msgspec.structs.replace(node, signing_key=b"")


async def _exchange_request(connection: _Connection, request: light.Request) -> bytes | None:
    if connection.is_closed:
        return None
    future = connection.replies[request.number] = asyncio.Future()
    connection.send_frame(light.QUERY_TAG, encode(request))
    try:
        for _ in range(MAX_REPLY_TIMEOUT_COUNT):
            read_count = connection.read_count
            await asyncio.wait([future], timeout=REPLY_TIMEOUT_SECONDS)
            if future.done():
                return future.result()
            if connection.read_count == read_count:
                connection.is_closed = True
                connection.task.cancel()
                break
        return None
    finally:
        connection.replies.pop(request.number, None)


async def _write_frames(connection: _Connection, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):  # The reader gets the error too.
        while True:
            frames = [await connection.unsent.get()]
            frames += [connection.unsent.get_nowait() for _ in range(connection.unsent.qsize())]
            connection.unsent_bytes = 0
            writer.write(b"".join(encode_frame(DATA_FRAME, frame) for frame in frames))
            await writer.drain()
