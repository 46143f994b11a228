"""The composition of a slot, and its signed proposal."""

from functools import cached_property
from itertools import chain, repeat
from typing import Annotated

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.frozen import IMPLICIT_FORMAT_VERSION, LAST_FROZEN_VERSION
from peermean.protocol.consensus.views import SkipNotice, ViewNotice
from peermean.protocol.core.batch_layout import MAX_SESSION_COUNT
from peermean.protocol.core.step import Message
from peermean.statistics.versions import FORMAT_VERSION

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


class Composition(msgspec.Struct, array_like=True, frozen=True, dict=True):
    """A slot without participants only decides cancellations."""

    participants: Annotated[tuple[Participant, ...], msgspec.Meta(max_length=MAX_SESSION_COUNT)] = ()
    is_retry: bool = False
    format_version: Annotated[int, msgspec.Meta(ge=IMPLICIT_FORMAT_VERSION, le=FORMAT_VERSION)] = (
        IMPLICIT_FORMAT_VERSION
    )
    """That of its outcomes. Release 0.3.0 did not encode it."""

    @property
    def is_frozen(self) -> bool:
        """Nobody deals on or prepares such a composition, so it opens only if its release prepared it."""
        return self.format_version <= LAST_FROZEN_VERSION

    @property
    def signed_fields(self) -> tuple[object, ...]:
        has_new_fields = any(
            item.concurrent_history_ids or item.summary_digests for item in self.participants
        )
        if self.format_version == IMPLICIT_FORMAT_VERSION and not has_new_fields:
            return tuple((item.session_id, item.history_id) for item in self.participants), self.is_retry
        return msgspec.structs.astuple(self)

    @cached_property
    def session_ids(self) -> list[bytes]:
        return [participant.session_id for participant in self.participants]

    def compute_instance_id(self, consensus_id: bytes) -> bytes:
        return consensus_id + compute_digest("composition", consensus_id, self.signed_fields)


class CompositionProposal(Message, tag=9, frozen=True):
    view: int
    composition: Composition
    signature: bytes


def compute_composition_statement(consensus_id: bytes, view: int, composition: Composition) -> bytes:
    return compute_digest("composition proposal", consensus_id, view, composition.signed_fields)


MESSAGE_TYPES: tuple[type[Message], ...] = (ViewNotice, SkipNotice, CompositionProposal)
