"""An organizer's signed announcement of a session, and its signed close."""

from collections.abc import Collection, Iterable

import msgspec
import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.hashing import compute_digest
from peermean.crypto.multisignatures import VOTE_SIGNATURE_SIZE, VoteKeys, aggregate_signatures
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError, UnknownKeyError, decode_peer_data
from peermean.errors import InvalidInputError, LimitExceededError, PeermeanError
from peermean.frozen.interrupted.cancellations import is_signed_cancellation
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import Close
from peermean.protocol.delivery.fragments import MAX_ASSEMBLED_BYTES
from peermean.protocol.instance.session_part import create_plan
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.lineage.signers import compute_signers
from peermean.statistics.policy import check_policy
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.validation import (
    check_combination,
    validate_spec,
    verify_encoded_spec,
)

SESSION_ID_VERSION = 1
MAX_FULL_LENGTH_INDEX_COUNT = 2
"""A fragmented frame holds this many of the longest vectors."""
OFFSET_HEADER_BYTES = 2**20


class InvalidSpecError(ProtocolViolationError):
    """An organizer has signed a specification that no member accepts."""


class Announcement(msgspec.Struct, array_like=True, frozen=True):
    """Each organizer numbers its sessions from 0, and members accept them only in that order."""

    organizer: int
    sequence: int
    encoded_spec: bytes
    signature: bytes = b""

    def compute_session_id(self, roster: Roster) -> bytes:
        return compute_digest(
            "session", SESSION_ID_VERSION, roster.roster_id, self.organizer, self.sequence, self.encoded_spec
        )


def sign_announcement(roster: Roster, identity: Identity, sequence: int, encoded_spec: bytes) -> Announcement:
    unsigned = Announcement(roster.get_index(identity.name), sequence, encoded_spec)
    return replace(unsigned, signature=identity.sign(unsigned.compute_session_id(roster)))


def decode_announcement(data: bytes) -> Announcement:
    return decode_peer_data(data, msgspec.msgpack.Decoder(Announcement), "announcement")


def verify_organizer_signature(roster: Roster, announcement: Announcement) -> None:
    if announcement.organizer not in roster.organizers or not verify_signature(
        roster.members[announcement.organizer].signing_key,
        announcement.compute_session_id(roster),
        announcement.signature,
    ):
        raise ProtocolViolationError("the announcement is not signed by an organizer of this roster")


def verify_announcement(roster: Roster, announcement: Announcement) -> SessionSpec:
    """Return the specification of a correctly signed, valid announcement."""
    verify_organizer_signature(roster, announcement)
    try:
        return _verify_spec(roster, announcement.encoded_spec)
    except (ValueError, RecursionError, PeermeanError) as error:
        raise InvalidSpecError(f"the announced specification is invalid: {error}") from error


def prepare_spec(roster: Roster, spec: SessionSpec) -> tuple[bytes, SessionSpec]:
    """Return the encoding of an owner's `spec` and the peers' decoding of it, if the peers accept it."""
    validate_spec(spec, roster.total_member_count)  # The encoding would round an invalid range.
    check_combination(spec)
    encoded_spec = encode_spec(spec)
    try:
        return encoded_spec, _verify_spec(roster, encoded_spec)
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"other nodes would reject the session: {error}") from error


def _verify_spec(roster: Roster, encoded_spec: bytes) -> SessionSpec:
    spec = verify_encoded_spec(encoded_spec, roster.total_member_count)
    if roster.light_members:
        _check_offset_size(roster, spec)
    if spec.encoding_version > 1 or roster.policy.sessions is not msgspec.UNSET:
        check_policy(spec, roster.policy.session_policy, roster.total_member_count)
    return spec


def _check_offset_size(roster: Roster, spec: SessionSpec) -> None:
    """Light members lengthen the vectors, but add no holders. One holder's offsets must fit a frame."""
    index_count = max(map(len, roster.shard_assignment.lane_mask_shard.share_indexes.values()))
    if index_count <= MAX_FULL_LENGTH_INDEX_COUNT:
        return
    max_length = (MAX_ASSEMBLED_BYTES - OFFSET_HEADER_BYTES) // (ELEMENT_SIZE * index_count)
    if (length := create_plan(roster, spec, b"").layout.length) > max_length:
        raise LimitExceededError(
            f"the session's vector has {length} elements, and {roster.member_count} full members can hold "
            f"{max_length}; split the catalog"
        )


def sign_close(identity: Identity, unsigned: Close) -> Close:
    return replace(unsigned, signature=identity.sign(unsigned.compute_statement()))


def verify_close(roster: Roster, organizer: int, close: Close, lineage: Lineage | None = None) -> None:
    """With `lineage`, the organizer's keys in later versions are valid too. A denial needs no organizer."""
    if close.denial:
        _verify_joint_denial(roster, close, lineage)
        return
    signing_key = roster.members[organizer].signing_key
    later_keys = lineage.list_later_keys(roster, organizer).values() if lineage else ()
    statement = close.compute_statement()
    is_signed = any(verify_signature(key, statement, close.signature) for key in (signing_key, *later_keys))
    if not is_signed and not _is_converted_cancellation(signing_key, close):
        raise ProtocolViolationError("the close is not signed by the organizer")


def convert_cancellation(session_id: bytes, version2_close: bytes) -> Close:
    """Only the organizer could sign it again, so the encoded `version2_close` serves as the signature."""
    return Close(session_id, is_cancellation=True, signature=version2_close)


def _is_converted_cancellation(signing_key: bytes, close: Close) -> bool:
    is_converted = close == convert_cancellation(close.session_id, close.signature)
    return is_converted and is_signed_cancellation(signing_key, close.session_id, close.signature)


def compute_denial_statement(session_id: bytes, signers_roster_id: bytes = b"") -> bytes:
    """With an empty `Signers.roster_id` it is the statement that release 0.5.0 has signed and stored."""
    return compute_digest("no earlier outcome", session_id, *filter(None, [signers_roster_id]))


def encode_joint_denial(denials: Iterable[bytes], signers_roster_id: bytes) -> bytes:
    return aggregate_signatures(denials) + signers_roster_id


def _verify_joint_denial(roster: Roster, close: Close, lineage: Lineage | None) -> None:
    """The denial names the version that defines its signers, so no later one changes the verdict."""
    if not close.is_cancellation:
        raise ProtocolViolationError("the close has a denial, but is no cancellation")
    signature, roster_id = close.denial[:VOTE_SIGNATURE_SIZE], close.denial[VOTE_SIGNATURE_SIZE:]
    later_rosters = list(lineage.iterate_later_rosters(roster.version)) if lineage else []
    roster_ids = [b"", *(item.roster_id for item in later_rosters)]
    if roster_id not in roster_ids:
        raise UnknownKeyError("the denial names a roster version that this member lacks")
    signers = compute_signers(roster, later_rosters[: roster_ids.index(roster_id)])
    verify_denial(close.session_id, signature, signers.records.values(), roster_id)


def verify_denial(
    session_id: bytes, denial: bytes, records: Collection[Member], signers_roster_id: bytes
) -> None:
    statement = compute_denial_statement(session_id, signers_roster_id)
    vote_keys = VoteKeys([record.vote_key for record in records])
    if not (records and vote_keys.verify(statement, np.ones(len(records), np.bool_), denial)):
        raise ProtocolViolationError(f"the denial is not signed by the expected {len(records)} members")
