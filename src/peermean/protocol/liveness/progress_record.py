"""A member's signed progress record, and the rule for when the answers of its witnesses are conclusive."""

from collections.abc import Collection
from enum import IntEnum
from typing import NamedTuple, Self

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.decoding import decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import RecordReply, WitnessAnswer, encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.liveness.witness import get_group_suffix

_UNRECORDED = -2


class Progress(msgspec.Struct, array_like=True):
    counter: int = 0
    unused_1: object = None
    unused_2: object = None
    """The records of protocol versions 1 and 2 have sequence numbers here."""
    action_counter: int = 0
    """Those versions had no epochs, and raised this only for actions."""
    joined_slot_number: int = -1
    lost_slot_number: int = -1
    """The disk may lack an action in any slot up to this one."""
    epoch: bytes = b""
    """That of the last complete check. Records are ordered by it, and then by `counter`."""
    may_have_handed_over: bool = False
    """Whether any process of the member may have had the handover to the next roster version."""
    has_started_successor: bool = False
    """Whether any process of the member has started the next version's engine."""
    priced_slot_number: int = _UNRECORDED
    """The highest slot in which the member may have voted on prices."""
    lost_priced_slot_number: int = _UNRECORDED
    """The disk may lack a vote on prices in any slot up to this one."""

    def __post_init__(self) -> None:
        """Releases up to 0.5.0 recorded a vote on prices like any other action in its slot."""
        if self.priced_slot_number == _UNRECORDED:
            self.priced_slot_number = self.joined_slot_number
            self.lost_priced_slot_number = self.lost_slot_number

    def is_later_than(self, other: Self) -> bool:
        return (self.epoch, self.counter) > (other.epoch, other.counter) or (
            not other.epoch and self.action_counter > other.action_counter
        )


class RecordSource(IntEnum):
    """Where a witness has its record from, by increasing reliability."""

    LOST = 0
    COPY = 1
    """The other witnesses; see `record_recovery`."""
    DIRECT = 2
    """The member itself. A witness that has lost nothing also knows directly that there is no record."""


class Answer(NamedTuple):
    source: RecordSource
    progress: Progress
    """The default value if there is no record."""
    is_restored: bool = False


class _SignedProgress(msgspec.Struct, array_like=True):
    progress: msgspec.Raw
    signature: bytes


_signed_decoder = msgspec.msgpack.Decoder(_SignedProgress)
_progress_decoder = msgspec.msgpack.Decoder(Progress)


def is_conclusive(sources: Collection[RecordSource], witness_count: int, read_count: int) -> bool:
    """Return whether the answers show the latest witnessed record. `rollback_detector` has the argument."""
    least_source = RecordSource.COPY if len(sources) == witness_count else RecordSource.DIRECT
    return sum(source >= least_source for source in sources) >= read_count


def is_unverifiable(sources: Collection[RecordSource], witness_count: int, read_count: int) -> bool:
    """Return whether no further answer can make the answers conclusive."""
    return sum(source is RecordSource.LOST for source in sources) > witness_count - read_count


def sign_progress(roster: Roster, identity: Identity, group_index: int, progress: Progress) -> bytes:
    encoded = msgspec.Raw(encode(progress))
    statement = _compute_statement(roster, roster.get_index(identity.name), group_index, encoded)
    return encode(_SignedProgress(encoded, identity.sign(statement)))


def verify_progress(roster: Roster, member: int, group_index: int, record: bytes) -> Progress:
    """Decode a record of `member`, or `b""` for none. Raise ProtocolViolationError if it is invalid."""
    if not record:
        return Progress()
    signed = decode_peer_data(record, _signed_decoder, "progress record")
    statement = _compute_statement(roster, member, group_index, signed.progress)
    if not verify_signature(roster.members[member].signing_key, statement, signed.signature):
        raise ProtocolViolationError("progress record has a wrong signature")
    return decode_peer_data(bytes(signed.progress), _progress_decoder, "progress record")


def verify_answer(
    roster: Roster, member: int, group_index: int, frame: WitnessAnswer | RecordReply
) -> Answer:
    if frame.record is None:
        return Answer(RecordSource.LOST, Progress())
    source = RecordSource.COPY if frame.is_copy else RecordSource.DIRECT
    return Answer(source, verify_progress(roster, member, group_index, frame.record))


def _compute_statement(roster: Roster, member: int, group_index: int, progress: msgspec.Raw) -> bytes:
    return compute_digest("progress" + get_group_suffix(group_index), roster.roster_id, member, progress)
