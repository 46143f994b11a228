"""Engine frames travel in batches, so that only the engine itself does any work per frame.

One batch is one frame of the transport. It names its roster version by a tag. A large frame travels alone,
and is copied neither into its batch nor out of it.

A write costs its two ends far more than a small frame does. So a `DeferrableFrame` waits for the next other
frame to its peer, or for `MIN_ROUND_TRIP_SECONDS` (journal/speed-lone-session.md).

Each peer's `BackgroundFrame`s get batches of their own, which the transport lets other batches overtake.
"""

import asyncio
import struct
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Annotated, cast

import msgspec

from peermean.api.light import ROSTER_TAG_SIZE as ROSTER_TAG_SIZE
from peermean.decoding import decode_peer_data
from peermean.membership.roster import Roster
from peermean.network.framing import BackgroundPayload, Payload
from peermean.network.limits import MAX_FRAME_SIZE
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import BackgroundFrame, DeferrableFrame
from peermean.protocol.core.timeouts import MIN_ROUND_TRIP_SECONDS

MAX_BATCH_FRAME_COUNT = 1024
MAX_BATCH_BYTES = 65_536
"""A larger frame travels alone."""
MAX_ENGINE_FRAME_SIZE = MAX_FRAME_SIZE - 16
"""Leaves room for the encoding of its batch."""


class Batch(msgspec.Struct, array_like=True, frozen=True, gc=False):
    roster_tag: bytes
    frames: Annotated[list[bytes], msgspec.Meta(max_length=MAX_BATCH_FRAME_COUNT)]


_batch_decoder = msgspec.msgpack.Decoder(Batch)
_SINGLE_FRAME_PREFIX = struct.Struct(f">3s{ROSTER_TAG_SIZE}s2sI")
_SINGLE_FRAME_MARKERS = (bytes((0x92, 0xC4, ROSTER_TAG_SIZE)), bytes((0x91, 0xC6)))
"""MessagePack for a pair that starts with the tag, and for an array of one string with a 32-bit length."""


def decode_batch(data: bytes) -> Batch:
    """A large frame is returned as a view of `data`, which the frame decoder reads like bytes."""
    if len(data) > MAX_BATCH_BYTES:
        first_marker, roster_tag, second_marker, size = _SINGLE_FRAME_PREFIX.unpack_from(data)
        frame = memoryview(data)[_SINGLE_FRAME_PREFIX.size :]
        if (first_marker, second_marker) == _SINGLE_FRAME_MARKERS and size == len(frame):
            return Batch(roster_tag, [cast(bytes, frame)])
    return decode_peer_data(data, _batch_decoder, "batch")


def get_roster_tag(roster: Roster) -> bytes:
    return roster.roster_id[:ROSTER_TAG_SIZE]


class Batcher:
    """Collects the frames of one roster version until `flush`, which must follow each `request_flush`."""

    def __init__(
        self,
        roster: Roster,
        send_batches: Callable[[str, Sequence[Payload]], None],
        request_flush: Callable[[], object],
    ) -> None:
        self.sent_byte_counts = [0] * len(roster.all_members)
        """Per peer, the size of all frames so far."""
        self._members = roster.all_members
        self._roster_tag = get_roster_tag(roster)
        self._send_batches = send_batches
        self._request_flush = request_flush
        self._frames_by_peer: dict[int, list[bytes]] = {}
        self._background_frames: dict[int, list[bytes]] = {}
        """Each of these peers is also in `_frames_by_peer`."""
        self._deferred_frames: defaultdict[int, list[bytes]] = defaultdict(list)
        self._deferral_timer: asyncio.TimerHandle | None = None
        self._loop = asyncio.get_running_loop()

    def send_frame(self, peer: int, frame: bytes) -> None:
        if len(frame) > MAX_ENGINE_FRAME_SIZE:
            raise ValueError(f"the frame has {len(frame)} bytes, more than MAX_ENGINE_FRAME_SIZE")
        self.sent_byte_counts[peer] += len(frame)
        if type(frame) is BackgroundFrame:
            if peer not in self._frames_by_peer:
                self._open_batch(peer)
            self._background_frames.setdefault(peer, []).append(frame[:])
        elif peer in self._frames_by_peer:
            self._frames_by_peer[peer].append(frame[:])  # A slice has the exact type that the encoder needs.
        elif type(frame) is not DeferrableFrame:
            self._open_batch(peer).append(frame)
        else:
            self._deferred_frames[peer].append(frame[:])
            if self._deferral_timer is None:
                self._deferral_timer = self._loop.call_later(MIN_ROUND_TRIP_SECONDS, self._release_frames)

    def flush(self) -> None:
        if self._frames_by_peer:
            frames_by_peer, self._frames_by_peer = self._frames_by_peer, {}
            for peer, frames in frames_by_peer.items():
                if len(frames) == 1 and len(frames[0]) <= MAX_BATCH_BYTES:
                    batches: list[Payload] = [encode((self._roster_tag, frames))]
                else:
                    batches = self._encode_batches(frames) if frames else []
                if peer in self._background_frames:
                    for batch in self._encode_batches(self._background_frames.pop(peer)):
                        batches.append(BackgroundPayload(batch if isinstance(batch, tuple) else (batch,)))
                self._send_batches(self._members[peer].name, batches)

    def _open_batch(self, peer: int) -> list[bytes]:
        if not self._frames_by_peer:
            self._request_flush()
        frames = self._frames_by_peer[peer] = self._deferred_frames.pop(peer, [])
        if self._deferral_timer is not None and not self._deferred_frames:
            self._deferral_timer.cancel()
            self._deferral_timer = None
        return frames

    def _release_frames(self) -> None:
        for peer in list(self._deferred_frames):
            self._open_batch(peer)

    def _encode_batches(self, frames: list[bytes]) -> list[Payload]:
        batches = []
        start = size = 0
        for index, frame in enumerate(frames):
            size += len(frame)
            if (size > MAX_BATCH_BYTES and index > start) or index - start == MAX_BATCH_FRAME_COUNT:
                batches.append(self._encode_batch(frames[start:index]))
                start, size = index, len(frame)
        batches.append(self._encode_batch(frames[start:]))
        return batches

    def _encode_batch(self, frames: list[bytes]) -> Payload:
        if len(frames[0]) <= MAX_BATCH_BYTES:
            return encode(Batch(self._roster_tag, frames))
        first_marker, second_marker = _SINGLE_FRAME_MARKERS
        prefix = _SINGLE_FRAME_PREFIX.pack(first_marker, self._roster_tag, second_marker, len(frames[0]))
        return prefix, frames[0]
