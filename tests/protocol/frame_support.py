"""Frame decoding for the filters that select frames of the runtime."""

import msgspec

from peermean.decoding import ProtocolViolationError
from peermean.protocol.core import frames


def decode_frame(data):
    """Return a frame of `core.frames`. That of a component stays raw, so it encodes to the same bytes."""
    try:
        return frames.decode_frame(data)
    except ProtocolViolationError:
        return msgspec.Raw(data)
