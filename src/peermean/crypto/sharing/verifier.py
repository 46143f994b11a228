"""A verifier's checks of one sharing: enough holders have their shares, and all others can get theirs."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from peermean.crypto.field import FieldVector
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.fingerprints import Sharing, Statement
from peermean.crypto.sharing.key_exchange import verify_possession_proof
from peermean.crypto.sharing.offsets import Offset, decode_offset
from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.crypto.sharing.receipts import compute_receipt_subject, find_confirmed_indexes
from peermean.decoding import ProtocolViolationError


class Evidence(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What one verifier gets besides the commitment. Both dictionaries are by share index."""

    joint_fingerprints: bytes
    tags: dict[int, bytes]
    offsets: dict[int, Offset]


class IncompleteEvidenceError(Exception):
    """The dealer must send more receipts or offsets. It may be honest, since a holder can falsify a tag."""

    def __init__(self, missing_receipt_count: int, missing_offset_indexes: list[int]) -> None:
        super().__init__(
            f"{missing_receipt_count} receipts and the offsets {missing_offset_indexes} are missing"
        )
        self.missing_receipt_count = missing_receipt_count
        self.missing_offset_indexes = missing_offset_indexes


class VerifiedSharing(NamedTuple):
    sharing: Sharing
    statement: Statement
    fingerprint: FieldVector
    """The fingerprint of the shared joint vector at z."""


def verify_sharing(
    sharing: Sharing,
    statement: Statement,
    evidence: Evidence,
    mac_keys: Mapping[int, bytes],
    version_digest: bytes,
) -> VerifiedSharing:
    """Check `evidence`, given the MAC key of each active share index.

    The caller checks the prekey of each offset, and stores the offsets before it signs.
    """
    context, commitment = sharing.context, sharing.commitment
    sharing.require_fingerprints()
    fingerprints = sharing.decode_joint_fingerprints(statement, evidence.joint_fingerprints)
    verify_possession_proof(commitment.one_time_key, commitment.possession_proof, sharing.digest)
    for index, offset in evidence.offsets.items():
        decode_offset(context, commitment, index, offset, sharing.session_indexes)
    subject = compute_receipt_subject(sharing, statement, evidence.joint_fingerprints, version_digest)
    active_keys = {index: mac_keys[index] for index in context.active_keys}
    confirmed = find_confirmed_indexes(subject, evidence.tags, active_keys)
    missing = active_keys.keys() - {*confirmed, *evidence.offsets}
    if missing or len(confirmed) < READ_QUORUM:
        raise IncompleteEvidenceError(max(READ_QUORUM - len(confirmed), 0), sorted(missing))
    return VerifiedSharing(
        sharing, statement, statement.combine_row_fingerprints(fingerprints[: context.row_count])
    )


def check_pair(first: VerifiedSharing, second: VerifiedSharing, roles: tuple[Role, Role]) -> None:
    """Raise unless these are the two sharings of one statement, with `roles` and for the same entry."""
    left, right = first.sharing.context, second.sharing.context
    if (
        first.statement != second.statement
        or first.statement.sharing_digests != (first.sharing.digest, second.sharing.digest)
        or (left.role, right.role) != roles
        or (left.session_ids, left.aligned_lengths) != (right.session_ids, right.aligned_lengths)
        or (left.owner, left.version) != (right.owner, right.version)
    ):
        raise ProtocolViolationError(
            f"the sharings are not the {roles[0].name} and {roles[1].name} of one entry"
        )
