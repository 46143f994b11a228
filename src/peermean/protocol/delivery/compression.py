"""Compression of broadcast messages. A burst's proposal repeats its session IDs, digests and bitmaps."""

import msgspec
import zstandard

from peermean.protocol.core.frames import encode
from peermean.protocol.core.step import Message, ProtocolViolationError

MIN_PLAIN_BYTES = 4096
MAX_PLAIN_BYTES = 2**22
MAX_RATIO = 256
"""With `MAX_PLAIN_BYTES`, it bounds the work that one frame causes. The router limits each sender's rate."""
_LEVEL = 1


class CompressedMessage(Message, tag=47, frozen=True):
    data: bytes

    def decompress(self) -> bytes:
        """Return the encoded message, or raise ProtocolViolationError."""
        try:
            if not _is_compressible(size := zstandard.frame_content_size(self.data), len(self.data)):
                raise ProtocolViolationError(
                    f"a compressed message of {len(self.data)} bytes declares {size}"
                )
            return zstandard.decompress(self.data)
        except zstandard.ZstdError as error:
            raise ProtocolViolationError(f"a compressed message is malformed: {error}") from error


_decoder = msgspec.msgpack.Decoder(CompressedMessage)


def read_plain_size(body: msgspec.Raw) -> int:
    """Return the size that the encoded message `body` expands to, or 0 if nothing will be decompressed."""
    try:
        data = _decoder.decode(body).data
        size = zstandard.frame_content_size(data)
    except (ValueError, RecursionError, zstandard.ZstdError):
        return 0
    return size if _is_compressible(size, len(data)) else 0


def compress_message(message: object) -> object:
    """Return a `CompressedMessage` if `message` is within the limits, and otherwise `message`."""
    body = encode(message)
    if len(body) < MIN_PLAIN_BYTES:
        return message
    data = zstandard.compress(body, _LEVEL)
    return CompressedMessage(data) if _is_compressible(len(body), len(data)) else message


def _is_compressible(plain_size: int, compressed_size: int) -> bool:
    return compressed_size < plain_size <= min(MAX_RATIO * compressed_size, MAX_PLAIN_BYTES)
