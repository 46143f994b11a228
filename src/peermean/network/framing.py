"""Frames on a TLS stream: a 4-byte big-endian header, then the payload.

The header's top 4 bits are the frame type and the other 28 the payload length. The version of this format
is negotiated by ALPN.
"""

import struct

from peermean.network.limits import MAX_FRAME_SIZE

DATA_FRAME = 0
PING_FRAME = 1
"""Empty. Confirms an accepted link, or makes a restarted peer reset a half-open one."""
CLOSE_FRAME = 2
"""The last frame of its sender. The payload is the number of data frames that the sender received."""

HEADER = struct.Struct(">I")
_LENGTH_BITS = 28
_MAX_PAYLOAD_SIZES = {DATA_FRAME: MAX_FRAME_SIZE, PING_FRAME: 0, CLOSE_FRAME: 8}


class FramingError(Exception):
    """The peer sent an unknown frame type or an oversized frame."""


def encode_frame(frame_type: int, payload: bytes = b"") -> bytes:
    return HEADER.pack(frame_type << _LENGTH_BITS | len(payload)) + payload


class FrameDecoder:
    """Splits a byte stream into frames. It buffers at most one incomplete frame, and only what arrived."""

    __slots__ = ("_buffer", "_required_size")

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._required_size = 0

    @property
    def buffered_size(self) -> int:
        return len(self._buffer)

    def decode_frames(self, *chunks: bytes) -> list[tuple[int, bytes]]:
        """Return the type and payload of each frame that `chunks` complete."""
        if self._buffer and len(self._buffer) + sum(map(len, chunks)) < self._required_size:
            for chunk in chunks:
                self._buffer += chunk
            return []
        data = b"".join((self._buffer, *chunks) if self._buffer else chunks)
        self._buffer.clear()
        frames = []
        offset, size = 0, len(data)
        self._required_size = 0
        while size - offset >= HEADER.size:
            frame_type, length = divmod(HEADER.unpack_from(data, offset)[0], 1 << _LENGTH_BITS)
            if length > _MAX_PAYLOAD_SIZES.get(frame_type, -1):
                raise FramingError(f"invalid frame with type {frame_type} and length {length}")
            end = offset + HEADER.size + length
            if end > size:
                self._required_size = end - offset
                break
            frames.append((frame_type, data[end - length : end]))
            offset = end
        if offset < size:
            self._buffer += memoryview(data)[offset:]
        return frames
