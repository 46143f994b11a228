"""Engine frames travel in batches, so that only the engine itself does any work per frame.

One batch is one frame of the transport. It names its roster version by a tag.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Annotated

import msgspec

from peermean.decoding import decode_peer_data
from peermean.membership.roster import Roster
from peermean.network.limits import MAX_FRAME_SIZE
from peermean.protocol.core.frames import encode

ROSTER_TAG_SIZE = 4
MAX_BATCH_FRAME_COUNT = 1024
MAX_BATCH_BYTES = 65_536
"""A larger frame travels alone. The receiver hears nothing from the sender until a batch is complete."""
MAX_ENGINE_FRAME_SIZE = MAX_FRAME_SIZE - 16
"""Leaves room for the encoding of its batch."""


class Batch(msgspec.Struct, array_like=True, frozen=True, gc=False):
    roster_tag: bytes
    frames: Annotated[list[bytes], msgspec.Meta(max_length=MAX_BATCH_FRAME_COUNT)]


_batch_decoder = msgspec.msgpack.Decoder(Batch)


def decode_batch(data: bytes) -> Batch:
    return decode_peer_data(data, _batch_decoder, "batch")


def get_roster_tag(roster: Roster) -> bytes:
    return roster.roster_id[:ROSTER_TAG_SIZE]


class Batcher:
    """Collects the frames of one roster version until the end of the loop iteration or `flush`."""

    def __init__(self, roster: Roster, send_batches: Callable[[str, Iterable[bytes]], None]) -> None:
        self._members = roster.members
        self._roster_tag = get_roster_tag(roster)
        self._send_batches = send_batches
        self._frames_by_peer: defaultdict[int, list[bytes]] = defaultdict(list)
        self._loop = asyncio.get_running_loop()

    def send_frame(self, peer: int, frame: bytes) -> None:
        if len(frame) > MAX_ENGINE_FRAME_SIZE:
            raise ValueError(f"the frame has {len(frame)} bytes, more than MAX_ENGINE_FRAME_SIZE")
        if not self._frames_by_peer:
            self._loop.call_soon(self.flush)
        self._frames_by_peer[peer].append(frame)

    def flush(self) -> None:
        if self._frames_by_peer:
            frames_by_peer, self._frames_by_peer = self._frames_by_peer, defaultdict(list)
            for peer, frames in frames_by_peer.items():
                self._send_batches(self._members[peer].name, self._encode_batches(frames))

    def _encode_batches(self, frames: list[bytes]) -> Iterator[bytes]:
        start = size = 0
        for index, frame in enumerate(frames):
            size += len(frame)
            if (size > MAX_BATCH_BYTES and index > start) or index - start == MAX_BATCH_FRAME_COUNT:
                yield encode(Batch(self._roster_tag, frames[start:index]))
                start, size = index, len(frame)
        yield encode(Batch(self._roster_tag, frames[start:]))
