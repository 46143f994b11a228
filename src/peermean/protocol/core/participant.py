"""A session in a slot's value, with the earlier sessions from which its bands follow."""

from itertools import chain, repeat
from typing import Annotated

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE

MAX_HISTORY_COUNT = 12
"""A lane has history if one of this many latest sessions of its topic opened it."""


_Identifier = Annotated[bytes, msgspec.Meta(max_length=DIGEST_SIZE)]
_Digest = Annotated[bytes, msgspec.Meta(min_length=DIGEST_SIZE, max_length=DIGEST_SIZE)]
_Digests = Annotated[tuple[_Digest, ...], msgspec.Meta(max_length=MAX_HISTORY_COUNT)]


class Participant(msgspec.Struct, array_like=True, frozen=True):
    session_id: _Identifier
    history_id: _Identifier
    """The earlier session from which its bands follow, or `b""`."""
    concurrent_history_ids: _Digests = ()
    """Further sessions, whose histories are merged into that of `history_id`."""
    summary_digests: _Digests = ()
    """One for each of `history_ids`. Release 0.3.0 had none."""

    @property
    def history_ids(self) -> tuple[bytes, ...]:
        return (self.history_id, *self.concurrent_history_ids) if self.history_id else ()

    def list_histories(self) -> list[tuple[bytes, bytes]]:
        """Return each of `history_ids` with the digest of its summary, or with `b""`."""
        return list(zip(self.history_ids, chain(self.summary_digests, repeat(b"")), strict=False))
