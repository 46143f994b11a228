"""Versions, their order, the member's signature of one, and the certified entries that registers hold."""

import operator
from collections.abc import Callable
from enum import IntEnum
from functools import cached_property

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.shard import RegisterShard

MAX_VERSION_NUMBER = 2**32 - 1
MAX_SESSIONS_PER_VERSION = 64
MAX_CERTIFICATE_SIZE = 1024

Sign = Callable[[bytes], bytes]
"""Signs a digest with this member's key."""


class Rank(IntEnum):
    """The first two ranks are automatic: their data can stem from an old disk."""

    STANDING = 0
    MIGRATED = 1
    """A manual input that an earlier release stored."""
    MANUAL = 2
    """A live API call, or a standing submission with `SignedVersion.is_automatic`."""


class Version(msgspec.Struct, array_like=True, frozen=True, order=True, gc=False, cache_hash=True):
    """Ordered by its fields. `digest` identifies the write, and breaks ties between copies of a member."""

    rank: Rank
    key_generation: int
    """It grows with each new key of the member, so a stolen key cannot use up the numbers of its successor.
    It follows `rank`, or a standing submission under a new key would replace a withdrawal."""
    number: int
    digest: bytes
    is_withdrawal: bool
    allows_repeat: bool = False

    @property
    def position(self) -> tuple[Rank, int, int]:
        """The fields that a writer chooses before it deals."""
        return self.rank, self.key_generation, self.number


NO_VERSION = Version(Rank.STANDING, 0, 0, bytes(DIGEST_SIZE), False)
"""The value of an empty register. It is lower than every valid version."""


class SignedVersion(msgspec.Struct, array_like=True, frozen=True, dict=True):
    """The request of the first phase. It is also a holder's evidence when it refuses a lower version."""

    member: int
    session_ids: tuple[bytes, ...]
    """Strictly ascending."""
    rank: Rank
    key_generation: int
    number: int
    is_withdrawal: bool
    header_digest: bytes
    """The digest of the entry protocol's header. A withdrawal has fresh random bytes instead."""
    allows_repeat: bool = False
    """Whether the member consents to be counted again for the same topic and period, in all the sessions."""
    signature: bytes = b""
    """The member's signature of `version.digest`."""
    is_automatic: bool = False
    """Whether a standing submission has taken the manual rank, to get above an abandoned manual attempt."""

    @cached_property
    def version(self) -> Version:
        fields = msgspec.structs.astuple(self)[:-2]
        digest = compute_digest("register version", (*fields, True) if self.is_automatic else fields)
        return Version(
            self.rank, self.key_generation, self.number, digest, self.is_withdrawal, self.allows_repeat
        )


class Entry(msgspec.Struct, array_like=True, frozen=True):
    """The request of the second phase: a version, with proof that a read quorum has promised it."""

    signed: SignedVersion
    certificate: bytes


def compute_withdrawal_statement(version: Version) -> bytes:
    """Return what a member signs to certify its withdrawal.

    It differs from the first phase's statement. Otherwise a cheating holder could report a withdrawal that
    no honest holder has promised, and so override a lower version that was committed later.
    """
    return compute_digest("register withdrawal", version.digest)


def verify_session_ids(session_ids: tuple[bytes, ...]) -> None:
    if not 1 <= len(session_ids) <= MAX_SESSIONS_PER_VERSION:
        raise ProtocolViolationError(
            f"a version has {len(session_ids)} sessions, expected 1..{MAX_SESSIONS_PER_VERSION}"
        )
    if not all(map(operator.lt, session_ids, session_ids[1:])):
        raise ProtocolViolationError("session_ids are not strictly ascending")
    if set(map(len, session_ids)) != {DIGEST_SIZE}:
        raise ProtocolViolationError(f"each session ID must have {DIGEST_SIZE} bytes")


def verify_signed_version(shard: RegisterShard, signed: SignedVersion) -> None:
    """Raise ProtocolViolationError unless `signed` is well-formed and signed by a member of `shard`."""
    shard.get_row_index(signed.member)
    if not 1 <= signed.number <= MAX_VERSION_NUMBER:
        raise ProtocolViolationError(f"version number {signed.number} is not in 1..{MAX_VERSION_NUMBER}")
    if not 0 <= signed.key_generation <= MAX_VERSION_NUMBER:
        raise ProtocolViolationError(
            f"key_generation {signed.key_generation} is not in 0..{MAX_VERSION_NUMBER}"
        )
    verify_session_ids(signed.session_ids)
    if len(signed.header_digest) != DIGEST_SIZE:
        raise ProtocolViolationError(f"header_digest must have {DIGEST_SIZE} bytes")
    if not _is_signed_by_member(shard, signed, signed.version.digest, signed.signature):
        raise ProtocolViolationError(f"a version lacks the signature of member {signed.member}")


def verify_entry(shard: RegisterShard, entry: Entry) -> None:
    """Raise ProtocolViolationError unless `entry` is a valid version with a valid certificate."""
    verify_signed_version(shard, entry.signed)
    member, version = entry.signed.member, entry.signed.version
    if len(entry.certificate) > MAX_CERTIFICATE_SIZE:
        raise ProtocolViolationError(f"a certificate has more than {MAX_CERTIFICATE_SIZE} bytes")
    if version.is_withdrawal:
        statement = compute_withdrawal_statement(version)
        is_valid = _is_signed_by_member(shard, entry.signed, statement, entry.certificate)
    else:
        is_valid = shard.validator.verify_certificate(member, version.digest, entry.certificate)
    if not is_valid:
        raise ProtocolViolationError(f"an entry of member {member} has an invalid certificate")


def _is_signed_by_member(
    shard: RegisterShard, signed: SignedVersion, statement: bytes, signature: bytes
) -> bool:
    return shard.validator.verify_member_signature(signed.member, signed.key_generation, statement, signature)
