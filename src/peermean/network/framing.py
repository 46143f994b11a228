"""Frames on a TLS stream: a 4-byte big-endian header, then the payload.

The header's top 4 bits are the frame type and the other 28 the payload length. The version of this format
is negotiated by ALPN.
"""

import struct

from peermean.network.limits import MAX_FRAME_SIZE

DATA_FRAME = 0
PING_FRAME = 1
"""Asks for a pong."""
CLOSE_FRAME = 2
"""The last frame of its sender. The payload is the number of data frames that the sender received."""
PONG_FRAME = 3
"""Answers a ping, or shows activity during a long transfer."""
HELLO_FRAME = 4
"""The first frame of the dialer, and of an acceptor that admits it. The payload is their incarnation."""
CONFLICT_FRAME = 5
"""Another incarnation of the receiver has connected to the sender."""
CONFLICT_REPLY_FRAME = 6
"""Shows that the sender is still running, so that the other incarnation is no restart."""
REFUSAL_FRAME = 7
"""Replaces the hello of an acceptor that is linked to another running incarnation of the dialer."""
ANSWER_FRAME = 8
"""A data frame that needs no answer, because its receiver is waiting for one and would notice its loss."""
INCARNATION_SIZE = 8

HEADER = struct.Struct(">I")
_HEADER_SIZE = HEADER.size
_LENGTH_BITS = 28
_LENGTH_MASK = 2**_LENGTH_BITS - 1
_MAX_PAYLOAD_SIZES = {
    DATA_FRAME: MAX_FRAME_SIZE,
    ANSWER_FRAME: MAX_FRAME_SIZE,
    CLOSE_FRAME: 8,
    HELLO_FRAME: INCARNATION_SIZE,
    **dict.fromkeys((PING_FRAME, PONG_FRAME, CONFLICT_FRAME, CONFLICT_REPLY_FRAME, REFUSAL_FRAME), 0),
}
_MIN_CHUNK_SIZE = 1024
"""Smaller chunks are concatenated, which bounds the memory overhead per buffered byte."""

Payload = bytes | tuple[bytes, ...]
"""A tuple stands for the concatenation of its parts, which is never built."""


class BackgroundPayload(tuple[bytes, ...]):
    """Later frames to its peer may overtake it, unless they are of this type too. It overtakes none."""

    __slots__ = ()


class FramingError(Exception):
    """The peer sent an unknown frame type or an oversized frame."""


def encode_header(frame_type: int, payload_size: int) -> bytes:
    return HEADER.pack(frame_type << _LENGTH_BITS | payload_size)


def encode_frame(frame_type: int, payload: bytes = b"") -> bytes:
    return HEADER.pack(frame_type << _LENGTH_BITS | len(payload)) + payload


def get_payload_size(payload: Payload) -> int:
    return sum(map(len, payload)) if isinstance(payload, tuple) else len(payload)


class FrameDecoder:
    """Splits a byte stream into frames. It buffers at most one incomplete frame, and only what arrived.

    A payload that spans several calls is copied once, when it is complete.
    """

    __slots__ = ("_chunks", "_frame_type", "_missing_size", "_partial_header", "buffered_size")

    def __init__(self) -> None:
        self.buffered_size = 0
        self._partial_header = b""
        self._chunks: list[bytes] = []
        """The received part of the incomplete payload."""
        self._frame_type = DATA_FRAME
        self._missing_size = 0

    def decode_frames(self, *chunks: bytes) -> list[tuple[int, bytes]]:
        """Return the type and payload of each frame that `chunks` complete."""
        frames: list[tuple[int, bytes]] = []
        for received_chunk in chunks:
            chunk = self._partial_header + received_chunk
            offset, size = self._missing_size, len(chunk)
            if offset > size:
                self._buffer_chunk(chunk)
                continue
            if offset:
                frames.append((self._frame_type, b"".join((*self._chunks, chunk[:offset]))))
                self._chunks.clear()
            while size - offset >= _HEADER_SIZE:
                header, start = HEADER.unpack_from(chunk, offset)[0], offset + _HEADER_SIZE
                frame_type, length = header >> _LENGTH_BITS, header & _LENGTH_MASK
                if length > _MAX_PAYLOAD_SIZES.get(frame_type, -1):
                    raise FramingError(f"invalid frame with type {frame_type} and length {length}")
                if (offset := start + length) > size:
                    self._frame_type, self._missing_size = frame_type, length
                    self._partial_header, self.buffered_size = b"", _HEADER_SIZE
                    self._buffer_chunk(chunk[start:])
                    break
                frames.append((frame_type, chunk[start:offset]))
            else:
                self._partial_header, self._missing_size = chunk[offset:], 0
                self.buffered_size = size - offset
        return frames

    def _buffer_chunk(self, chunk: bytes) -> None:
        self._missing_size -= len(chunk)
        self.buffered_size += len(chunk)
        if self._chunks and len(self._chunks[-1]) < _MIN_CHUNK_SIZE:
            self._chunks[-1] += chunk
        else:
            self._chunks.append(chunk)
