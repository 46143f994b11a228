"""Derives a version's graph, shards and light placements from its draft, its seed and the previous version.

No signer chooses any of them: each verifier derives them again. Stored rosters are verified in this way, so a
change to a result here needs a new roster format.
"""

from operator import attrgetter

import numpy as np
from msgspec import UNSET

from peermean.crypto.hashing import compute_digest
from peermean.crypto.multisignatures import aggregate_signatures
from peermean.membership.graph import (
    Neighbors,
    generate_graph,
    get_max_independent_count,
    get_max_separable_count,
    redraw_until_independent,
    update_graph,
)
from peermean.membership.shard_selection import select_shards, update_shards
from peermean.membership.versions import LIGHT_SEED_SIZE, Roster, RosterDocument, RosterDraft


def derive_document(
    draft: RosterDraft,
    approvers: tuple[str, ...],
    approval_signature: bytes,
    seed_signature: bytes,
    previous: Roster | None,
) -> RosterDocument:
    """Return the document of `draft`. It checks no signature."""
    approved = draft, approvers, approval_signature
    if draft.extension is UNSET:
        return RosterDocument(*approved, seed_signature, derive_graph(draft, seed_signature, previous))
    signed = *approved, _normalize_signature(seed_signature)
    seed, outbound_only = _compute_seed(seed_signature), draft.find_outbound_only_members()
    if previous is not None and _get_graph_inputs(previous.draft) == _get_graph_inputs(draft):
        neighbors, shards = previous.neighbors, previous.shard_assignment
    elif previous is not None:
        neighbors = derive_graph(draft, seed_signature, previous)
        indexes = [previous.find_index(member.name) for member in draft.members]
        shards = update_shards(previous.shard_assignment, indexes, neighbors, outbound_only, seed)
    else:
        neighbors = derive_graph(draft, seed_signature, None)
        shards = select_shards(neighbors, outbound_only, seed)
    return RosterDocument(
        *signed, neighbors, shards=shards, light_seeds=_derive_light_seeds(draft, seed, previous)
    )


def derive_graph(draft: RosterDraft, seed_signature: bytes, previous: Roster | None) -> Neighbors:
    seed, separated = _compute_seed(seed_signature), _select_separated_members(draft)
    if previous is None or previous.policy.degree != draft.policy.degree:
        neighbors = generate_graph(len(draft.members), draft.policy.degree, seed, separated)
    else:
        previous_indexes = [previous.find_index(member.name) for member in draft.members]
        neighbors = update_graph(previous.neighbors, previous_indexes, seed, separated)
    if draft.separates_outbound_only is True:
        return redraw_until_independent(neighbors, seed, separated)
    return neighbors


def _normalize_signature(signature: bytes) -> bytes:
    """Decoding and encoding again gives each signature a single encoding, and so each draft a single seed."""
    return aggregate_signatures([signature])


def _compute_seed(seed_signature: bytes) -> bytes:
    return compute_digest("graph seed", _normalize_signature(seed_signature))


def _get_graph_inputs(draft: RosterDraft) -> object:
    members = [(member.name, member.address is None) for member in draft.members]
    return members, draft.policy.degree, draft.separates_outbound_only


def _select_separated_members(draft: RosterDraft) -> set[int]:
    """Return the members that get no link to each other, because two outbound-only ones cannot connect."""
    outbound_only, size = draft.find_outbound_only_members(), (len(draft.members), draft.policy.degree)
    if draft.extension is UNSET:
        return outbound_only if len(outbound_only) <= get_max_independent_count(*size) else set()
    return set(sorted(outbound_only)[: get_max_separable_count(*size)])


def _derive_light_seeds(draft: RosterDraft, seed: bytes, previous: Roster | None) -> bytes:
    """A light member keeps its seed for as long as it is active."""
    kept_seeds = {}
    if previous is not None:
        seeds = np.frombuffer(previous.document.light_seeds or b"", f"V{LIGHT_SEED_SIZE}").tolist()
        kept_seeds = dict(zip(map(attrgetter("name"), previous.light_members), seeds, strict=True))
    return b"".join(
        [
            kept_seeds.get(member.name) or compute_digest("light seed", seed, member.name)[:LIGHT_SEED_SIZE]
            for member in draft.get_extension().light_members
        ]
    )
