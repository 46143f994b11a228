"""The decoding of MessagePack data from peers."""

from typing import TypeVar

import msgspec

Decoded = TypeVar("Decoded")


class ProtocolViolationError(Exception):
    """A peer sent a message that no honest member sends. The session counts and drops the message."""


def decode_peer_data(
    data: bytes | msgspec.Raw, decoder: "msgspec.msgpack.Decoder[Decoded]", subject: str
) -> Decoded:
    """Return `data` as decoded by `decoder`, or raise a ProtocolViolationError that names `subject`."""
    try:
        decoded: Decoded = decoder.decode(data)
    except (ValueError, RecursionError) as error:
        raise ProtocolViolationError(f"malformed {subject}: {error}") from error
    return decoded
