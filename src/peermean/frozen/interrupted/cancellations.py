"""The close of protocol version 2. A cancellation that it signed stays valid after the upgrade."""

import msgspec
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature

MAX_ENCODED_SIZE = 256


class Version2Close(msgspec.Struct, array_like=True, tag=9):
    session_id: bytes
    batch_number: int
    history_id: bytes
    is_first_session: bool
    signature: bytes
    is_cancellation: bool


def is_signed_cancellation(signing_key: bytes, session_id: bytes, data: bytes) -> bool:
    """Return whether `data` canonically encodes a cancellation of `session_id` that `signing_key` signed."""
    try:
        close = msgspec.msgpack.decode(data[:MAX_ENCODED_SIZE], type=Version2Close)
    except msgspec.DecodeError:
        return False
    statement = compute_digest("close", replace(close, signature=b""))
    return (
        close.is_cancellation
        and close.session_id == session_id
        and msgspec.msgpack.encode(close) == data
        and verify_signature(signing_key, statement, close.signature)
    )
