"""What colluders beyond the fault bound can do with a roster's shards. docs/security.md has the reasons."""

import math
from collections import Counter
from collections.abc import Sequence
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp

from peermean.crypto.sharing.parameters import GROUP_THRESHOLD, PRIVACY_THRESHOLD
from peermean.membership.shards import Shard, ShardAssignment

SOLVER_NODE_LIMIT = 1000
"""Beyond it, the smallest coalition found so far is reported."""


class Exposure(NamedTuple):
    """The fewest members whose keys and disks reveal something about inputs beyond the result."""

    one_member_key_count: int
    """For the most exposed full member, without its own key."""
    all_members_key_count: int


def compute_exposure(assignment: ShardAssignment) -> Exposure:
    """An input needs 17 indexes of its home shard, and its first issuer or 17 indexes of its mask shard."""
    shards, placements = assignment.shards, assignment.placements
    count_keys = cache(partial(_count_capturing_keys, shards))
    counts = [
        _count_keys_with_issuer(shards[placement.home_shard_index], member, placement.issuers[0])
        for member, placement in enumerate(placements)
    ]
    for home, mask in {(item.home_shard_index, item.mask_shard_index) for item in placements}:
        if not shards[home].share_indexes.keys().isdisjoint(shards[mask].holders):
            counts.append(count_keys(frozenset((home, mask))))
    return Exposure(min(counts), count_keys(frozenset(range(len(shards)))))


def compute_shift_risk(assignment: ShardAssignment, colluder_count: int) -> float:
    """Bound the chance that random colluders have a group's certificate, or 17 indexes of a shard."""
    compute_chance = partial(_compute_capture_chance, len(assignment.placements), colluder_count)
    risk = sum(compute_chance([1] * len(group), GROUP_THRESHOLD) for group in set(assignment.groups))
    for shard in assignment.shards:
        risk += compute_chance(list(map(len, shard.share_indexes.values())), PRIVACY_THRESHOLD + 1)
    return min(risk, 1.0)


def _compute_capture_chance(
    member_count: int, colluder_count: int, weights: Sequence[int], threshold: int
) -> float:
    """Return the chance that the colluders among some members with `weights` weigh `threshold` or more."""
    subset_counts = Counter({(0, 0): 1})  # By size and weight.
    for weight in weights:
        for (size, total), count in list(subset_counts.items()):
            subset_counts[size + 1, min(total + weight, threshold)] += count
    coalition_count = sum(
        count * math.comb(member_count - len(weights), colluder_count - size)
        for (size, total), count in subset_counts.items()
        if total == threshold and size <= colluder_count
    )
    return coalition_count / math.comb(member_count, colluder_count)


def _count_keys_with_issuer(shard: Shard, member: int, issuer: int) -> int:
    weights = [
        len(indexes) for holder, indexes in shard.share_indexes.items() if holder not in (member, issuer)
    ]
    totals = np.cumsum([shard.count_share_indexes([issuer]), *sorted(weights, reverse=True)])
    return int(np.argmax(totals > PRIVACY_THRESHOLD)) + 1


def _count_capturing_keys(shards: Sequence[Shard], shard_indexes: frozenset[int]) -> int:
    """Return the fewest members with 17 indexes in each shard of `shard_indexes`."""
    selected = [shards[index] for index in sorted(shard_indexes)]
    holders = {holder for shard in selected for holder in shard.holders}
    # Holders with the same weights are interchangeable, so they share one integer variable.
    kinds = Counter(tuple(shard.count_share_indexes([holder]) for shard in selected) for holder in holders)
    solution = milp(
        np.ones(len(kinds)),
        constraints=LinearConstraint(np.transpose(list(kinds)), PRIVACY_THRESHOLD + 1),
        integrality=np.ones(len(kinds)),
        bounds=Bounds(0, list(kinds.values())),
        options={"node_limit": SOLVER_NODE_LIMIT},
    )
    return round(float(solution.fun))
