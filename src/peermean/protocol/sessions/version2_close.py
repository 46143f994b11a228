"""The close of protocol version 2. A cancellation that it signed stays valid after the upgrade."""

import msgspec
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.protocol.core.frames import Close, encode

MAX_ENCODED_SIZE = 256


class Version2Close(msgspec.Struct, array_like=True, tag=9):
    session_id: bytes
    batch_number: int
    history_id: bytes
    is_first_session: bool
    signature: bytes
    is_cancellation: bool


def convert_cancellation(cancellation: Version2Close) -> Close:
    """Only the organizer could sign it again, so the whole of `cancellation` serves as the signature."""
    return Close(cancellation.session_id, is_cancellation=True, signature=encode(cancellation))


def is_converted_cancellation(signing_key: bytes, close: Close) -> bool:
    """Return whether `close` is the result of `convert_cancellation` for one that `signing_key` signed."""
    try:
        original = msgspec.msgpack.decode(close.signature[:MAX_ENCODED_SIZE], type=Version2Close)
    except msgspec.DecodeError:
        return False
    statement = compute_digest("close", replace(original, signature=b""))
    return (
        original.is_cancellation
        and close == convert_cancellation(original)
        and verify_signature(signing_key, statement, original.signature)
    )
