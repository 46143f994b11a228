"""Quorum certificates, the rotation of leaders, and the collection of votes.

A certificate is a BLS multi-signature of at least Q members. Any two such sets share an honest member.
Where a vote also asserts a fact that only the neighbors of a vertex can check, the vertex is *covered* if
2F + 1 of its neighbors signed. Uncovered vertices need evidence, which every verifier checks.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.multisignatures import VOTE_SIGNATURE_SIZE
from peermean.membership.roster import Roster
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.step import Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import COVERAGE_STALL_TICKS, GRACE_TICKS, STALL_TICKS

MemberMask = NDArray[np.bool_]
CoverageRule = Callable[[MemberMask], list[int]]
"""Maps a mask of signers to the uncovered vertices that are worth waiting for."""

TOLERATED_SHARE_PER_TICK = 0.002
"""Every member receives and verifies the evidence, so each tick of grace is worth only a few vertices."""
RETAINED_VOTES_PER_MEMBER = 4
LISTED_NAME_COUNT = 5


class QuorumCertificate(msgspec.Struct, array_like=True, frozen=True, gc=False):
    signers: bytes
    """A bitmap over the members; see `encode_bitmap`."""
    signature: bytes


class Vote(Message, tag=40, frozen=True):
    role: str
    digest: bytes
    signature: bytes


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


def compute_coverage(roster: Roster, signers: MemberMask) -> MemberMask:
    """Return the mask of the vertices with at least 2F + 1 neighbors among `signers`."""
    coverage: MemberMask = signers[roster.neighbor_array].sum(axis=1) >= RECEIPT_THRESHOLD
    return coverage


def find_uncovered_vertices(
    roster: Roster, certificate: QuorumCertificate, vertex_mask: MemberMask
) -> list[int]:
    """Return the vertices of `vertex_mask` that have fewer than 2F + 1 signing neighbors."""
    coverage = compute_coverage(roster, decode_bitmap(certificate.signers, roster.member_count))
    vertices: list[int] = np.flatnonzero(vertex_mask & ~coverage).tolist()
    return vertices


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


def send_vote(context: Context, collector: int, role: str, digest: bytes) -> None:
    """Sign `digest` and send the vote to the `VoteCollector` of `role` on member `collector`."""
    context.send_to_collector(collector, Vote(role, digest, context.identity.sign_vote(digest)))


def format_member_names(roster: Roster, members: list[int]) -> str:
    """Return the first few names of `members`, and the number of the others."""
    names = ", ".join(roster.members[member].name for member in members[:LISTED_NAME_COUNT])
    return (
        names if len(members) <= LISTED_NAME_COUNT else f"{names} and {len(members) - LISTED_NAME_COUNT} more"
    )


def describe_missing_quorum(roster: Roster, has_answered: MemberMask) -> str:
    missing_names = format_member_names(roster, np.flatnonzero(~has_answered).tolist())
    return (
        f"no quorum: {np.count_nonzero(has_answered)} of the required {roster.quorum} members have answered; "
        f"missing are {missing_names}"
    )


@dataclass
class _Tally:
    digest: bytes
    on_certificate: Callable[[QuorumCertificate], None]
    find_uncovered: CoverageRule | None
    signers: MemberMask
    uncovered_count: int
    """When `grace_ticks` was last reset."""
    signatures: dict[int, bytes] = field(default_factory=dict)
    invalid_voters: set[int] = field(default_factory=set)
    polled_members: set[int] = field(default_factory=set)
    idle_ticks: int = 0
    grace_ticks: int = 0
    is_evaluation_queued: bool = False


class VoteCollector(Step):
    """Turns the votes of `role` for one digest at a time into a certificate.

    Signatures are verified in aggregate, and a member whose signature is invalid gets no second attempt.
    """

    def __init__(self, context: Context, role: str) -> None:
        super().__init__(context)
        self.role = role
        self._tally: _Tally | None = None
        self._early_votes: dict[int, dict[bytes, bytes]] = {}

    def get_handlers(self) -> Handlers:
        return {Vote: self._handle_vote}

    def collect(
        self,
        digest: bytes,
        on_certificate: Callable[[QuorumCertificate], None],
        find_uncovered: CoverageRule | None = None,
    ) -> None:
        """Replace the current collection. `on_certificate` is called once, and never synchronously.

        With `find_uncovered`, the collector waits a bounded time after the quorum for an empty list.
        """
        signers = np.zeros(self.context.roster.member_count, dtype=np.bool_)
        tally = self._tally = _Tally(digest, on_certificate, find_uncovered, signers, len(signers))
        for voter, votes in self._early_votes.items():
            if digest in votes:
                self._add_vote(tally, voter, votes.pop(digest))
        self.context.call_after_ticks(1, lambda: self._check_progress(tally))

    def cancel(self) -> None:
        self._tally = None

    def describe_delay(self) -> str | None:
        tally, roster = self._tally, self.context.roster
        if tally is None or len(tally.signatures) >= roster.quorum or tally.idle_ticks < 2 * STALL_TICKS:
            return None
        return describe_missing_quorum(roster, tally.signers)

    def _handle_vote(self, sender: int, vote: Vote) -> None:
        if vote.role != self.role:
            return
        if len(vote.digest) != DIGEST_SIZE or len(vote.signature) > VOTE_SIGNATURE_SIZE:
            raise ProtocolViolationError("a vote has a field of the wrong size")
        if self._tally is not None and vote.digest == self._tally.digest:
            self._add_vote(self._tally, sender, vote.signature)
            return
        votes = self._early_votes.setdefault(sender, {})
        votes[vote.digest] = vote.signature
        if len(votes) > RETAINED_VOTES_PER_MEMBER:
            del votes[next(iter(votes))]

    def _add_vote(self, tally: _Tally, voter: int, signature: bytes) -> None:
        if voter in tally.signatures or voter in tally.invalid_voters:
            return
        tally.signatures[voter] = signature
        tally.signers[voter] = True
        tally.idle_ticks = 0
        if len(tally.signatures) >= self.context.roster.quorum and not tally.is_evaluation_queued:
            tally.is_evaluation_queued = True
            self.context.call_soon(lambda: self._evaluate_tally(tally))

    def _check_progress(self, tally: _Tally) -> None:
        if tally is not self._tally:
            return
        tally.idle_ticks += 1
        if len(tally.signatures) >= self.context.roster.quorum:
            tally.grace_ticks += 1
            self._evaluate_tally(tally)
        elif tally.idle_ticks >= STALL_TICKS:
            self._poll_members(tally, np.flatnonzero(~tally.signers).tolist())
        self.context.call_after_ticks(1, lambda: self._check_progress(tally))

    def _evaluate_tally(self, tally: _Tally) -> None:
        tally.is_evaluation_queued = False
        if tally is not self._tally or not self._is_complete(tally):
            return
        signers, signature = self.context.roster.vote_keys.select_valid(tally.digest, tally.signatures)
        for voter in np.flatnonzero(tally.signers & ~signers).tolist():
            del tally.signatures[voter]
            tally.invalid_voters.add(voter)
            self.context.record_observation(voter, "sent a vote with an invalid signature")
        tally.signers &= signers
        if self._is_complete(tally):
            self._tally = None
            tally.on_certificate(QuorumCertificate(encode_bitmap(signers), signature))

    def _is_complete(self, tally: _Tally) -> bool:
        """Return whether to stop waiting. If votes stall short of coverage, poll for the useful ones."""
        roster = self.context.roster
        if len(tally.signatures) < roster.quorum:
            return False
        if tally.find_uncovered is None:
            return True
        uncovered_vertices = tally.find_uncovered(tally.signers)
        if 2 * len(uncovered_vertices) <= tally.uncovered_count:
            tally.uncovered_count, tally.grace_ticks = len(uncovered_vertices), 0
        tolerated_count = tally.grace_ticks * math.ceil(TOLERATED_SHARE_PER_TICK * roster.member_count)
        if len(uncovered_vertices) <= tolerated_count:
            return True
        if tally.idle_ticks > COVERAGE_STALL_TICKS:
            neighbors = np.unique(roster.neighbor_array[uncovered_vertices])
            self._poll_members(tally, neighbors[~tally.signers[neighbors]].tolist())
        return tally.grace_ticks > GRACE_TICKS

    def _poll_members(self, tally: _Tally, members: list[int]) -> None:
        for member in members:
            if member not in tally.polled_members and member != self.context.own_index:
                tally.polled_members.add(member)
                self.context.poll_member(member)
