"""The composition of a slot, and its signed proposal."""

from functools import cached_property
from typing import Annotated

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.frozen import IMPLICIT_FORMAT_VERSION, LAST_FROZEN_VERSION
from peermean.protocol.consensus.views import SkipNotice, ViewNotice
from peermean.protocol.core.batch_layout import MAX_SESSION_COUNT
from peermean.protocol.core.participant import Participant
from peermean.protocol.core.step import Message
from peermean.statistics.versions import FORMAT_VERSION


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
