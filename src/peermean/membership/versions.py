"""The documents of one roster version, and the constants that derive from them.

A draft with an `extension` has format 2. Unset fields are not encoded, so format 1 keeps its digests.
"""

import math
from collections.abc import Callable, Iterable
from functools import cached_property, lru_cache, partial
from operator import attrgetter

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.crypto.multisignatures import VoteKeys
from peermean.errors import NotFoundError
from peermean.membership import founding
from peermean.membership.decisions import RosterDecision
from peermean.membership.graph import FAULT_BOUND, Neighbors, compute_distances
from peermean.membership.member import LightMember, Member, Record, compute_member_id
from peermean.membership.placements import LIGHT_SEED_SIZE as LIGHT_SEED_SIZE
from peermean.membership.placements import Placements
from peermean.membership.policy import Policy
from peermean.membership.protocols import get_protocol
from peermean.membership.shard_selection import select_shards
from peermean.membership.shards import ShardAssignment


class AppliedProposal(msgspec.Struct, frozen=True, array_like=True, gc=False):
    proposal_id: bytes
    created_at: int
    version: int
    rotated_name: str
    """The member that rotated its key without approvals, or empty."""
    subjects: tuple[bytes, ...]
    """See `Proposal.subjects`."""


class DraftExtension(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format", tag="peermean-draft/2"
):
    """What format 2 adds to a draft."""

    light_members: tuple[LightMember, ...] = ()
    """In the order of their admission, so that an addition moves no index."""
    suspended_light_members: tuple[LightMember, ...] = ()
    key_generations: tuple[tuple[str, int], ...] = ()
    """Per name, the number of key rotations under format 2, unless it is 0."""
    applied_proposals: tuple[AppliedProposal, ...] = ()
    """The recent proposals, none of which may apply again. Older ones have expired."""
    board_change_counts: tuple[int, int] = (0, 0)
    """The full and the light members that the board has changed since its allowance was renewed."""
    board_base_counts: tuple[int, int] | None = None
    """The numbers of the full and of all active members before the first of those changes."""


class RosterDraft(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format", tag="peermean-draft/1"
):
    """What members approve."""

    alliance: str
    version: int
    previous_id: bytes
    policy: Policy
    members: tuple[Member, ...]
    suspended: tuple[Member, ...] = ()
    """Members outside the graph whose records are kept for reinstatement."""
    seed_signers: tuple[str, ...] = ()
    """In version 1, empty if every member is a seed signer, and otherwise the seed committee."""
    separates_outbound_only: bool | UnsetType = UNSET
    """Whether a graph that joins two outbound-only members is drawn again. Unset before 0.4.0."""
    extension: DraftExtension | UnsetType = UNSET

    def compute_statement(self) -> bytes:
        return compute_digest("roster draft", self)

    @property
    def has_seed_committee(self) -> bool:
        return self.version == 1 and bool(self.seed_signers)

    def get_extension(self) -> DraftExtension:
        """Format 1 has an empty one."""
        return self.extension or DraftExtension()

    def list_active_records(self) -> tuple[Record, ...]:
        return self.members + self.get_extension().light_members

    def list_suspended_records(self) -> tuple[Record, ...]:
        return self.suspended + self.get_extension().suspended_light_members

    def map_records(self) -> dict[str, Record]:
        """Return every record by name, also the suspended ones."""
        records = self.list_active_records() + self.list_suspended_records()
        return dict(zip(map(attrgetter("name"), records), records, strict=True))

    def find_outbound_only_members(self) -> set[int]:
        return {index for index, member in enumerate(self.members) if member.address is None}

    def select_seed_committee(self) -> tuple[str, ...]:
        digest = msgspec.structs.replace(self, seed_signers=()).compute_statement()
        return founding.select_committee([member.name for member in self.members], digest)


class RosterDocument(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format", tag="peermean-roster/1"
):
    """The content of a roster file."""

    draft: RosterDraft
    approvers: tuple[str, ...]
    approval_signature: bytes
    seed_signature: bytes
    neighbors: Neighbors
    founding_seed_signers: tuple[str, ...] | UnsetType = UNSET
    """The members of the draft's seed committee that signed the seed, if it has one."""
    shards: ShardAssignment | UnsetType = UNSET
    """Format 2 stores them, because they depend on earlier versions, which a later member may lack."""
    light_seeds: bytes | UnsetType = UNSET
    """Per light member, the `LIGHT_SEED_SIZE` random bytes that determine its placement."""
    decision: RosterDecision | UnsetType = UNSET
    """If the chain decided the version, this is its proof, and `approvers` and its signature are empty."""


def compute_roster_id(document: RosterDocument) -> bytes:
    """It excludes the approvers: any quorum of approvals of one draft gives the same roster.

    The coordinators and the next seed signers derive from it. So in format 2 it covers the seed, without
    which the proposer of a change that keeps the graph could try proposals until it likes those.
    """
    parts = document.draft.compute_statement(), document.neighbors
    if document.draft.extension is UNSET:
        return compute_digest("roster", *parts)
    return compute_digest(
        "roster", *parts, document.shards or None, document.light_seeds or b"", document.seed_signature
    )


class Roster:
    """One roster version with its derived constants. Members are addressed by their index in `members`.

    Those are the full members. In `all_members`, the light members follow them. An input's owner, and a
    bit in a bitmap of inputs, is an index there. A node keeps every version, so large values are derived
    only on demand. A caller that has computed `roster_id` passes it.
    """

    def __init__(self, document: RosterDocument, roster_id: bytes | None = None) -> None:
        self.document = document
        self.draft = document.draft
        self.version = self.draft.version
        self.members = self.draft.members
        self.member_count = len(self.members)
        self.policy = self.draft.policy
        self.protocol = get_protocol(self.policy.get_protocol_version())
        self.light_members = self.draft.get_extension().light_members
        self.total_member_count = self.member_count + len(self.light_members)
        liar_count = self.policy.membership_policy.light_liar_share * len(self.light_members)
        self.version5_light_liar_bound = math.floor(liar_count)
        self.light_liar_bound = max(self.version5_light_liar_bound, int(liar_count > 0))
        """Never 0 for a positive share, since a few light members could then stand in for full ones."""
        self.neighbors = document.neighbors
        self.roster_id = roster_id or compute_roster_id(document)
        self.is_derived = False
        """Whether `apply_decision` has verified the decision against the version `draft.previous_id`."""
        self.byzantine_bound = FAULT_BOUND * self.member_count // self.policy.degree
        self.quorum = (self.member_count + self.byzantine_bound) // 2 + 1
        self._indexes = {member.name: index for index, member in enumerate(self.members)}
        self.organizers = frozenset(map(self.get_index, self.policy.organizers))

    @cached_property
    def all_members(self) -> tuple[Record, ...]:
        return self.members + self.light_members

    @cached_property
    def neighbor_array(self) -> NDArray[np.int32]:
        array = np.array(self.neighbors, dtype=np.int32)
        array.flags.writeable = False
        return array

    @property
    def vote_keys(self) -> VoteKeys:
        return _get_vote_keys(self)

    @cached_property
    def _get_cached_distances(self) -> Callable[[int], NDArray[np.uint8]]:
        return lru_cache(maxsize=256)(partial(compute_distances, self.neighbor_array))

    @cached_property
    def shard_assignment(self) -> ShardAssignment:
        """In format 1 its seed is `roster_id`, which is as unpredictable as the graph that it covers."""
        return self.document.shards or select_shards(
            self.neighbors, self.draft.find_outbound_only_members(), self.roster_id
        )

    @cached_property
    def member_ids(self) -> tuple[bytes, ...]:
        """The stable ID of each of `all_members`; see `compute_member_id`."""
        return tuple(compute_member_id(member.name) for member in self.all_members)

    @cached_property
    def holder_exchange_keys(self) -> tuple[tuple[bytes, ...], ...]:
        """By shard and share index."""
        shards = self.shard_assignment.shards
        return tuple(tuple(self.members[holder].exchange_key for holder in shard.holders) for shard in shards)

    @cached_property
    def placements(self) -> Placements:
        """One for each of `all_members`."""
        return Placements(self.shard_assignment, self.document.light_seeds or b"")

    @cached_property
    def _light_indexes(self) -> dict[str, int]:
        return {member.name: index for index, member in enumerate(self.light_members)}

    def find_index(self, name: str) -> int | None:
        return self._indexes.get(name)

    def get_index(self, name: str) -> int:
        if name not in self._indexes:
            raise NotFoundError(f"{name} is not a member of roster version {self.version}")
        return self._indexes[name]

    def find_light_index(self, name: str) -> int | None:
        return self._light_indexes.get(name)

    def get_any_index(self, name: str) -> int:
        """Return the index of `name` in `all_members`."""
        light_index = None if name in self._indexes else self.find_light_index(name)
        return self.get_index(name) if light_index is None else self.member_count + light_index

    def is_light(self, member: int) -> bool:
        return self.member_count <= member < self.total_member_count

    def list_gateways(self, member: int) -> list[int]:
        """Return the nodes that the light `member` dials: its issuers with an address."""
        return [issuer for issuer in self.placements[member].issuers if self.members[issuer].address]

    def get_key_generation(self, name: str) -> int:
        """Return how often `name` has changed its key. It is 0 in format 1, where the count starts."""
        return dict(self.draft.get_extension().key_generations).get(name, 0)

    def get_distances(self, origin: int) -> NDArray[np.uint8]:
        """Return the read-only hop count from `origin` to every member."""
        return self._get_cached_distances(origin)

    def verify_approval(self, draft: RosterDraft, names: Iterable[str], signature: bytes) -> bool:
        """Return whether `signature` aggregates the approvals of `draft` by the members `names`."""
        signers = np.zeros(self.member_count, dtype=np.bool_)
        for name in names:
            index = self.find_index(name)
            if index is None or signers[index]:
                return False
            signers[index] = True
        return self.vote_keys.verify(draft.compute_statement(), signers, signature)

    def verify_quorum(self, statement: bytes, bitmap: bytes, signature: bytes) -> bool:
        """Return whether `bitmap` has a quorum of members, whose votes for `statement` sum to `signature`."""
        signers = np.unpackbits(np.frombuffer(bitmap, np.uint8), count=self.member_count).view(np.bool_)
        is_quorum = np.packbits(signers).tobytes() == bitmap and int(signers.sum()) >= self.quorum
        return is_quorum and self.vote_keys.verify(statement, signers, signature)


@lru_cache(maxsize=16)
def _get_vote_keys(roster: Roster) -> VoteKeys:
    """Only the versions in use keep theirs, because they take 1.3 MB per 1,000 members."""
    return _create_vote_keys(tuple(member.vote_key for member in roster.members))


_create_vote_keys = lru_cache(maxsize=4)(VoteKeys)
"""Consecutive versions mostly have the same keys."""
