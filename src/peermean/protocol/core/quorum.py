"""Quorum certificates, votes, and the rotation of leaders.

A certificate is a BLS multi-signature of at least Q members. Any two such sets share an honest member.
"""

import math
from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.multisignatures import VOTE_SIGNATURE_SIZE
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.step import Context, Message, ProtocolViolationError

MemberMask = NDArray[np.bool_]

HONEST_MAJORITY_COUNT = 2 * FAULT_BOUND + 1
"""Among this many neighbors of one member, the honest ones are a majority."""
LISTED_NAME_COUNT = 5
MAX_SUMMED_VOTES = 64


class QuorumCertificate(msgspec.Struct, array_like=True, frozen=True, gc=False):
    signers: bytes
    """A bitmap over the members; see `encode_bitmap`."""
    signature: bytes


class Vote(Message, tag=40, frozen=True):
    role: str
    digest: bytes
    signature: bytes


class VoteSum(Message, tag=48, frozen=True):
    """From a relay: `signature` is the sum of the votes of `voters`."""

    role: str
    digest: bytes
    signature: bytes
    voters: Annotated[tuple[int, ...], msgspec.Meta(min_length=1, max_length=MAX_SUMMED_VOTES)]


def has_valid_sizes(vote: Vote | VoteSum) -> bool:
    return len(vote.digest) == DIGEST_SIZE and len(vote.signature) <= VOTE_SIGNATURE_SIZE


def encode_bitmap(mask: MemberMask) -> bytes:
    return np.packbits(mask).tobytes()


def decode_bitmap(bitmap: bytes, member_count: int) -> MemberMask:
    """Invert `encode_bitmap`. Raise ProtocolViolationError for a wrong length or nonzero padding."""
    bits = np.unpackbits(np.frombuffer(bitmap, dtype=np.uint8)).view(np.bool_)
    if len(bitmap) != (member_count + 7) // 8 or bits[member_count:].any():
        raise ProtocolViolationError(f"{len(bitmap)} bytes are not a bitmap of {member_count} members")
    return bits[:member_count]


def verify_quorum(roster: Roster, digest: bytes, certificate: QuorumCertificate) -> bool:
    """Return whether at least Q members signed `digest`. It never raises."""
    try:
        signers = decode_bitmap(certificate.signers, roster.member_count)
    except ProtocolViolationError:
        return False
    has_quorum = int(np.count_nonzero(signers)) >= roster.quorum
    return has_quorum and roster.vote_keys.verify(digest, signers, certificate.signature)


def get_leader(roster: Roster, rotation_seed: bytes, role: str, view: int) -> int:
    """Return the leader of `view`. Any n consecutive views of one role have n different leaders."""
    offset, stride = _derive_rotation(roster.roster_id, roster.member_count, rotation_seed, role)
    return (offset + view * stride) % roster.member_count


@lru_cache(maxsize=512)
def _derive_rotation(roster_id: bytes, member_count: int, rotation_seed: bytes, role: str) -> tuple[int, int]:
    digest = compute_digest("leader rotation", roster_id, rotation_seed, role)
    offset, stride = int.from_bytes(digest[:16]), int.from_bytes(digest[16:])
    while math.gcd(stride, member_count) != 1:
        stride += 1
    return offset % member_count, stride % member_count


def send_vote(context: Context, collectors: Iterable[int], role: str, digest: bytes) -> None:
    """Sign `digest` and send the vote to the `VoteCollector` of `role` on each of `collectors`."""
    vote = Vote(role, digest, context.identity.sign_vote(digest))
    for collector in collectors:
        context.send_to_collector(collector, vote)


def format_member_names(roster: Roster, members: list[int]) -> str:
    """Return the first few names of `members`, and the number of the others."""
    names = ", ".join(roster.members[member].name for member in members[:LISTED_NAME_COUNT])
    return (
        names if len(members) <= LISTED_NAME_COUNT else f"{names} and {len(members) - LISTED_NAME_COUNT} more"
    )
