"""The signed list of members, their policy and their graph.

Members approve a draft with their BLS keys. Version 1 needs every member's approval; a later version needs
a quorum of the previous one. The graph seed is the hash of the aggregate approval of the draft's seed
signers. BLS signatures are unique and the draft fixes these signers, so nobody can choose the seed, and
nobody can predict it before an honest member has approved the draft, keys included. In version 1 every
member is a seed signer; later they are F + 1 members with a common neighbor, of whom one is honest.
A draft of version 1 can instead name a seed committee, and then follows the rules of `founding`.

`load_roster` checks everything that one file can prove; `verify_succession` checks a version against its
predecessor.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cached_property, lru_cache, partial
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.crypto.multisignatures import VoteKeys, aggregate_signatures
from peermean.documents import load_document, save_document
from peermean.errors import InvalidInputError, NotFoundError
from peermean.membership import founding
from peermean.membership.graph import FAULT_BOUND as FAULT_BOUND
from peermean.membership.graph import (
    Neighbors,
    compute_distances,
    generate_graph,
    is_regular_graph,
    redraw_until_independent,
    update_graph,
)
from peermean.membership.identity import Identity
from peermean.membership.mask_ring import MaskRing, extend_neighbors, pad_rows
from peermean.membership.member import MAX_MEMBER_COUNT, validate_name, verify_member
from peermean.membership.member import Member as Member
from peermean.membership.policy import MIN_DEGREE, validate_session_policy
from peermean.membership.policy import Policy as Policy
from peermean.membership.shard_selection import select_shards
from peermean.membership.shards import ShardAssignment

MAX_DEGREE = 32
MIN_CONTRIBUTOR_THRESHOLD = 2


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
    separates_outbound_only: bool | msgspec.UnsetType = msgspec.UNSET
    """Whether a graph that joins two outbound-only members is drawn again. Unset before 0.4.0."""

    def compute_statement(self) -> bytes:
        return compute_digest("roster draft", self)

    @property
    def has_seed_committee(self) -> bool:
        return self.version == 1 and bool(self.seed_signers)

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
    founding_seed_signers: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """The members of the draft's seed committee that signed the seed, if it has one."""


def compute_roster_id(document: RosterDocument) -> bytes:
    """It excludes the approvers: any quorum of approvals of one draft gives the same roster."""
    return compute_digest("roster", document.draft.compute_statement(), document.neighbors)


class Roster:
    """One roster version with its derived constants. Members are addressed by their index in `members`."""

    def __init__(self, document: RosterDocument) -> None:
        self.document = document
        self.draft = document.draft
        self.version = self.draft.version
        self.members = self.draft.members
        self.member_count = len(self.members)
        self.policy = self.draft.policy
        self.neighbors = document.neighbors
        self.roster_id = compute_roster_id(document)
        self.byzantine_bound = FAULT_BOUND * self.member_count // self.policy.degree
        self.quorum = (self.member_count + self.byzantine_bound) // 2 + 1
        self.neighbor_array: NDArray[np.int32] = np.array(self.neighbors, dtype=np.int32)
        self.neighbor_array.flags.writeable = False
        self._indexes = {member.name: index for index, member in enumerate(self.members)}
        self.organizers = frozenset(map(self.get_index, self.policy.organizers))
        self._get_cached_distances = lru_cache(maxsize=256)(partial(compute_distances, self.neighbor_array))

    @cached_property
    def vote_keys(self) -> VoteKeys:
        return VoteKeys([member.vote_key for member in self.members])

    @cached_property
    def shard_assignment(self) -> ShardAssignment:
        """Its seed is `roster_id`, which is as unpredictable as the graph that it covers."""
        return select_shards(self.neighbors, self.draft.find_outbound_only_members(), self.roster_id)

    @cached_property
    def ring(self) -> MaskRing:
        return MaskRing(self.neighbors)

    @cached_property
    def mask_issuers(self) -> Neighbors:
        """Per member, who may issue it a mask. The neighbors come first, and the rows differ in length."""
        return extend_neighbors(self.neighbors, self.ring.issuer_groups)

    @cached_property
    def mask_users(self) -> Neighbors:
        """Per member, whom it may issue a mask. The neighbors come first, and the rows differ in length."""
        return extend_neighbors(self.neighbors, self.ring.user_groups)

    @cached_property
    def mask_issuer_array(self) -> NDArray[np.int32]:
        return pad_rows(self.mask_issuers, max(map(len, self.mask_issuers)))

    def find_index(self, name: str) -> int | None:
        return self._indexes.get(name)

    def get_index(self, name: str) -> int:
        if name not in self._indexes:
            raise NotFoundError(f"{name} is not a member of roster version {self.version}")
        return self._indexes[name]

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


def validate_draft(draft: RosterDraft) -> None:
    """Check the structure and policy of `draft`, without signatures."""
    validate_name(draft.alliance)
    is_first = draft.version == 1
    if not 1 <= draft.version < 2**32 or is_first == bool(draft.previous_id):
        raise InvalidInputError(f"version {draft.version} is out of range or contradicts previous_id")
    _validate_policy(draft.policy, {member.name for member in draft.members}, len(draft.members))
    if draft.has_seed_committee and draft.seed_signers != draft.select_seed_committee():
        raise InvalidInputError("seed_signers is not the committee that the rest of the draft determines")
    records = draft.members + draft.suspended
    for field in ("name", "signing_key", "exchange_key", "vote_key"):
        counts = Counter(getattr(member, field) for member in records)
        if duplicates := [member.name for member in records if counts[getattr(member, field)] > 1]:
            raise InvalidInputError(f"members {', '.join(duplicates)} have the same {field}")


def _validate_policy(policy: Policy, names: set[str], member_count: int) -> None:
    if not MIN_DEGREE <= policy.degree <= MAX_DEGREE:
        raise InvalidInputError(f"degree is {policy.degree}, expected {MIN_DEGREE} to {MAX_DEGREE}")
    if not policy.degree < member_count <= MAX_MEMBER_COUNT:
        raise InvalidInputError(
            f"the roster has {member_count} members; degree {policy.degree} "
            f"needs {policy.degree + 1} to {MAX_MEMBER_COUNT}"
        )
    if member_count * policy.degree % 2:
        raise InvalidInputError(
            f"the odd degree {policy.degree} needs an even member count, not {member_count}"
        )
    for field in ("contributor_threshold", "minimum_inputs"):
        if not MIN_CONTRIBUTOR_THRESHOLD <= (value := getattr(policy, field)) <= member_count:
            raise InvalidInputError(
                f"{field} is {value}, expected {MIN_CONTRIBUTOR_THRESHOLD} to {member_count}"
            )
    validate_session_policy(policy.session_policy)
    if not policy.organizers:
        raise InvalidInputError("the policy needs at least one organizer")
    if unknown := sorted(set(policy.organizers) - names):
        raise InvalidInputError(f"organizers {', '.join(unknown)} are not active members")


def verify_draft(draft: RosterDraft, previous: Roster | None = None) -> None:
    """Check `draft` and its members' signatures, and that it can succeed `previous` if that is given."""
    validate_draft(draft)
    for member in draft.members + draft.suspended:
        verify_member(member)
    if previous is None:
        return
    expected = (previous.draft.alliance, previous.version + 1, previous.roster_id)
    if (draft.alliance, draft.version, draft.previous_id) != expected:
        raise InvalidInputError(
            f"version {draft.version} of {draft.alliance} does not succeed version {previous.version} "
            f"of {previous.draft.alliance} (roster {previous.roster_id.hex()[:16]})"
        )
    indexes = {previous.find_index(name) for name in draft.seed_signers}
    if len(indexes) <= FAULT_BOUND or not any(indexes.issubset(row) for row in previous.neighbors):
        raise InvalidInputError(
            f"seed_signers must be at least {FAULT_BOUND + 1} members with a common neighbor "
            f"in roster version {previous.version}"
        )


def derive_graph(draft: RosterDraft, seed_signature: bytes, previous: Roster | None) -> Neighbors:
    # Decoding and encoding again gives each signature a single encoding, and so each draft a single seed.
    seed = compute_digest("graph seed", aggregate_signatures([seed_signature]))
    # Two outbound-only members cannot connect to each other, so they must not be neighbors.
    outbound_only = draft.find_outbound_only_members()
    if previous is None or previous.policy.degree != draft.policy.degree:
        neighbors = generate_graph(len(draft.members), draft.policy.degree, seed, outbound_only)
    else:
        previous_indexes = [previous.find_index(member.name) for member in draft.members]
        neighbors = update_graph(previous.neighbors, previous_indexes, seed, outbound_only)
    if draft.separates_outbound_only is True:
        return redraw_until_independent(neighbors, seed, outbound_only)
    return neighbors


def verify_succession(previous: Roster, roster: Roster) -> None:
    """Raise InvalidInputError unless a quorum of `previous` approved `roster` as its successor."""
    verify_draft(roster.draft, previous)
    _verify_authorization(roster, previous, previous.quorum, roster.draft.seed_signers)


def _verify_authorization(
    roster: Roster, authority: Roster, threshold: int, seed_signers: Sequence[str]
) -> None:
    document = roster.document
    if len(document.approvers) < threshold:
        raise InvalidInputError(
            f"roster version {roster.version} has {len(document.approvers)} approvals, expected {threshold}"
        )
    if not authority.verify_approval(roster.draft, document.approvers, document.approval_signature):
        raise InvalidInputError(f"roster version {roster.version} has an invalid approval_signature")
    if not authority.verify_approval(roster.draft, seed_signers, document.seed_signature):
        raise InvalidInputError(f"roster version {roster.version} has an invalid seed_signature")
    previous = None if authority is roster else authority
    if roster.neighbors != derive_graph(roster.draft, document.seed_signature, previous):
        raise InvalidInputError(f"the graph of roster version {roster.version} does not derive from its seed")


def verify_founding_approvals(
    draft: RosterDraft, approvers: Sequence[str], approval_signature: bytes, seed_signers: Sequence[str]
) -> None:
    """Check the first round of a draft with a seed committee, and the choice of `seed_signers`."""
    threshold = founding.get_approval_threshold(len(draft.members))
    if not draft.has_seed_committee or len(approvers) < threshold:
        raise InvalidInputError(
            f"the draft has no seed committee, or {len(approvers)} approvals instead of {threshold}"
        )
    if not _verify_aggregate(draft, draft.compute_statement(), approvers, approval_signature):
        raise InvalidInputError("roster version 1 has an invalid approval_signature")
    signer_count = founding.get_seed_signer_count(draft.seed_signers)
    if not len(seed_signers) == len(set(seed_signers).intersection(draft.seed_signers)) == signer_count:
        raise InvalidInputError(f"the seed signers must be {signer_count} members of the seed committee")


def _verify_aggregate(draft: RosterDraft, statement: bytes, names: Sequence[str], signature: bytes) -> bool:
    signers = np.isin([member.name for member in draft.members], names)
    vote_keys = VoteKeys([member.vote_key for member in draft.members])
    return np.count_nonzero(signers) == len(names) and vote_keys.verify(statement, signers, signature)


def _verify_committee_founding(document: RosterDocument) -> None:
    draft, names = document.draft, document.founding_seed_signers or ()
    verify_founding_approvals(draft, document.approvers, document.approval_signature, names)
    statement = founding.compute_seed_statement(draft.compute_statement(), names)
    if not _verify_aggregate(draft, statement, names, document.seed_signature):
        raise InvalidInputError("roster version 1 has an invalid seed_signature")
    if document.neighbors != derive_graph(draft, document.seed_signature, None):
        raise InvalidInputError("the graph of roster version 1 does not derive from its seed")


@lru_cache(maxsize=16)
def verify_document(document: RosterDocument) -> Roster:
    """Return the roster after all checks that need no predecessor. Cached, also across a fork."""
    draft = document.draft
    verify_draft(draft)
    if len(document.neighbors) != len(draft.members) or not is_regular_graph(
        document.neighbors, draft.policy.degree
    ):
        raise InvalidInputError(f"neighbors is not a regular graph of degree {draft.policy.degree}")
    roster = Roster(document)
    if draft.has_seed_committee:
        _verify_committee_founding(document)
    elif roster.version == 1:
        _verify_authorization(roster, roster, roster.member_count, document.approvers)
    return roster


def load_roster(path: Path) -> Roster:
    document = load_document(path, RosterDocument, "roster")
    try:
        return verify_document(document)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error


def save_roster(roster: Roster, path: Path) -> None:
    save_document(roster.document, path)


def create_local_roster(
    identities: Sequence[Identity],
    addresses: Sequence[str | None],
    policy: Policy | None = None,
    seed: bytes | int = 0,
) -> Roster:
    """Create version 1 when one process holds all keys. Without organizers, the first member is one."""
    policy = policy or Policy()
    if identities and not policy.organizers:
        policy = msgspec.structs.replace(policy, organizers=(identities[0].name,))
    members = tuple(
        identity.describe_member(address) for identity, address in zip(identities, addresses, strict=True)
    )
    draft = RosterDraft(f"local-{compute_digest('local alliance', seed)[:8].hex()}", 1, b"", policy, members)
    validate_draft(draft)
    statement = draft.compute_statement()
    signature = aggregate_signatures(identity.sign_vote(statement) for identity in identities)
    names = tuple(member.name for member in members)
    return Roster(RosterDocument(draft, names, signature, signature, derive_graph(draft, signature, None)))
