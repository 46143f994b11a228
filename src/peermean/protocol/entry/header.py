"""The header of an entry or a lane mask, and everything that the roster and a header determine."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.proof_parameters import MAX_OUTPUT_LENGTH
from peermean.crypto.sharing.commitment import Commitment, Role, SharingContext
from peermean.crypto.sharing.fingerprints import Sharing, Statement
from peermean.crypto.signatures import SIGNATURE_SIZE, verify_signature
from peermean.decoding import ProtocolViolationError, UnknownKeyError
from peermean.membership.roster import Roster
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.entry.certificates import verify_group_certificate
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.versions import SignedVersion, verify_session_ids


class SharingId(NamedTuple):
    version_digest: bytes
    """`Header.digest`. For an entry, that is the `Version.digest` in its register."""
    role: Role


class Scope(msgspec.Struct, array_like=True, frozen=True):
    """The fields of a header that are fixed before either sharing is dealt."""

    owner: int
    issuer: int
    """The dealer of the second sharing. It is the owner for a self-issued mask and for a lane mask."""
    number: int
    session_ids: tuple[bytes, ...]
    aligned_lengths: tuple[int, ...]
    """With these, a share can be repaired after another session of its header has finished."""
    terms_digest: bytes
    masked_shard_index: int | None = None
    """For a lane mask, the shard whose sum it hides. None for an entry."""

    @property
    def is_lane_mask(self) -> bool:
        return self.masked_shard_index is not None

    @property
    def roles(self) -> tuple[Role, Role]:
        if self.is_lane_mask:
            return Role.PACKED_LANE_MASK, Role.UNPACKED_LANE_MASK
        return Role.INPUT, Role.MASK

    def get_dealer(self, role: Role) -> int:
        return self.issuer if role is Role.MASK else self.owner

    def get_shard_index(self, roster: Roster, role: Role) -> int:
        if role not in self.roles:
            raise ProtocolViolationError(f"the header has no sharing with role {role.name}")
        if self.masked_shard_index is not None:
            return self.masked_shard_index if role is Role.PACKED_LANE_MASK else LANE_MASK_SHARD_INDEX
        placement = roster.placements[self.owner]
        return placement.home_shard_index if role is Role.INPUT else placement.mask_shard_index

    def get_verifier_shard_index(self, roster: Roster) -> int:
        return self.get_shard_index(roster, self.roles[0])

    def create_context(self, roster: Roster, role: Role) -> SharingContext:
        """Take the shard and its 64 exchange keys from `roster`, so that no dealer can name others."""
        shard_index, members = self.get_shard_index(roster, role), roster.all_members
        return SharingContext(
            self.session_ids,
            self.aligned_lengths,
            members[self.get_dealer(role)].signing_key,
            members[self.owner].signing_key,
            self.number,
            role,
            shard_index,
            roster.holder_exchange_keys[shard_index],
        )

    def compute_digest(self, roster: Roster) -> bytes:
        return compute_digest("entry scope", roster.roster_id, self)


class Header(msgspec.Struct, array_like=True, frozen=True):
    scope: Scope
    sharing_digests: tuple[bytes, bytes]
    """In the order of `scope.roles`."""
    proof_commitment: bytes
    issuer_signature: bytes
    """Of the mask's digest, so that a fraud proof accuses the issuer. Empty for a lane mask."""
    signed: SignedVersion
    """Its `header_digest` covers the other fields."""

    @property
    def digest(self) -> bytes:
        return self.signed.version.digest

    def create_statement(self, roster: Roster) -> Statement:
        digest = compute_terms_statement(roster, self.scope, self.issuer_signature)
        return Statement(digest, self.sharing_digests, self.proof_commitment)

    def create_sharing(self, roster: Roster, role: Role, commitment: Commitment) -> Sharing:
        """Raise ProtocolViolationError unless `commitment` is the one that this header names for `role`."""
        sharing = Sharing(self.scope.create_context(roster, role), commitment)
        if sharing.digest != self.sharing_digests[self.scope.roles.index(role)]:
            raise ProtocolViolationError(
                "the commitment does not match the header under the roster's shard and exchange keys"
            )
        return sharing


class LaneMask(msgspec.Struct, array_like=True, frozen=True):
    """A certified lane mask. Its dealer is `header.scope.owner`."""

    header: Header
    certificate: bytes


def compute_terms_statement(roster: Roster, scope: Scope, issuer_signature: bytes) -> bytes:
    """Return the `header_digest` of a header's `Statement`."""
    return compute_digest("entry header", scope.compute_digest(roster), issuer_signature)


def compute_issuer_statement(mask_digest: bytes) -> bytes:
    return compute_digest("entry mask", mask_digest)


def compute_lane_dealer_statement(version_digest: bytes) -> bytes:
    """Return what a lane mask's dealer signs. No register accepts that signature as one of a version."""
    return compute_digest("lane mask header", version_digest)


def compute_certificate_statement(roster: Roster, version_digest: bytes, is_lane_mask: bool) -> bytes:
    return compute_digest("entry certificate", roster.roster_id, version_digest, is_lane_mask)


def verify_scope(roster: Roster, scope: Scope) -> None:
    """Raise ProtocolViolationError unless `scope` is well-formed, and the roster allows its dealers."""
    assignment, session_ids = roster.shard_assignment, scope.session_ids
    if scope.owner not in range(roster.total_member_count):
        raise ProtocolViolationError(f"owner {scope.owner} is not in the roster")
    verify_session_ids(session_ids)
    _check_digest_sizes((scope.terms_digest,))
    lengths = scope.aligned_lengths
    if len(lengths) != len(session_ids) or min(lengths) < 1 or sum(lengths) > MAX_OUTPUT_LENGTH:
        raise ProtocolViolationError("aligned_lengths must have one valid length per session")
    if scope.masked_shard_index is None:
        if scope.issuer not in (scope.owner, *roster.placements[scope.owner].issuers):
            raise ProtocolViolationError(f"member {scope.issuer} is no issuer of member {scope.owner}")
    elif scope.issuer != scope.owner or (
        scope.masked_shard_index not in assignment.list_held_shard_indexes(scope.owner)
    ):
        raise ProtocolViolationError("a lane mask must be dealt by one holder of the shard that it masks")


def verify_header(roster: Roster, header: Header, lineage: Lineage | None = None) -> Statement:
    """Return the statement of `header`. Raise ProtocolViolationError unless it is valid and signed.

    Without `lineage`, only the key that `roster` lists is valid.
    """
    scope, signed = header.scope, header.signed
    verify_scope(roster, scope)
    _check_digest_sizes(header.sharing_digests)
    if len(header.proof_commitment) > DIGEST_SIZE or len(header.issuer_signature) > SIGNATURE_SIZE:
        raise ProtocolViolationError("proof_commitment or issuer_signature is too long")
    statement = header.create_statement(roster)
    if (
        (signed.member, signed.session_ids, signed.number) != (scope.owner, scope.session_ids, scope.number)
        or signed.is_withdrawal
        or signed.header_digest != statement.digest
    ):
        raise ProtocolViolationError("the signed version does not match the header")
    digest = compute_lane_dealer_statement(header.digest) if scope.is_lane_mask else header.digest
    validator = RosterValidator(roster, None if scope.is_lane_mask else lineage)
    if not validator.verify_member_signature(scope.owner, signed.key_generation, digest, signed.signature):
        raise ProtocolViolationError(f"the header lacks the signature of member {scope.owner}")
    return statement


def verify_lane_mask_certificate(roster: Roster, lane_mask: LaneMask) -> None:
    """Raise ProtocolViolationError unless a group has certified it. The caller checks session and shard."""
    header = lane_mask.header
    verify_header(roster, header)
    statement = compute_certificate_statement(roster, header.digest, is_lane_mask=True)
    shard_index = header.scope.get_verifier_shard_index(roster)
    if not verify_group_certificate(roster, shard_index, statement, lane_mask.certificate):
        raise ProtocolViolationError("the lane mask has an invalid certificate")


class RosterValidator:
    """The registers' `Validator` under one roster version."""

    def __init__(self, roster: Roster, lineage: Lineage | None) -> None:
        self._roster = roster
        self._lineage = lineage

    def verify_member_signature(
        self, member: int, key_generation: int, statement: bytes, signature: bytes
    ) -> bool:
        if self._lineage is None or self._roster.is_light(member):
            listed_key = self._roster.all_members[member].signing_key
            return key_generation == 0 and verify_signature(listed_key, statement, signature)
        if key_generation > self._lineage.latest.version:
            raise UnknownKeyError(f"member {member} has signed with a key of roster version {key_generation}")
        key = self._lineage.find_signing_key(self._roster, member, key_generation)
        return key is not None and verify_signature(key, statement, signature)

    def verify_holder_signature(self, holder: int, statement: bytes, signature: bytes) -> bool:
        return verify_signature(self._roster.members[holder].signing_key, statement, signature)

    def verify_certificate(self, member: int, version_digest: bytes, certificate: bytes) -> bool:
        statement = compute_certificate_statement(self._roster, version_digest, is_lane_mask=False)
        shard_index = self._roster.placements[member].home_shard_index
        return verify_group_certificate(self._roster, shard_index, statement, certificate)


def create_register_shard(roster: Roster, shard_index: int, lineage: Lineage | None = None) -> RegisterShard:
    assignment = roster.shard_assignment
    return RegisterShard(
        compute_digest("register shard", roster.roster_id, shard_index),
        assignment.shards[shard_index].holders,
        tuple(np.flatnonzero(roster.placements.shard_indexes[0] == shard_index).tolist()),
        RosterValidator(roster, lineage),
    )


def _check_digest_sizes(digests: Sequence[bytes]) -> None:
    if set(map(len, digests)) != {DIGEST_SIZE}:
        raise ProtocolViolationError(f"each digest of a header must have {DIGEST_SIZE} bytes")
