"""Derives a roster version's shards from its graph and its seed, identically on every machine.

Stored certificates name these groups, so a change to any result here needs a new roster format.
journal/shards.md has the alternatives and their measurements.
"""

from collections import Counter
from collections.abc import Sequence, Set
from itertools import product

import numpy as np

from peermean.crypto.sharing.parameters import GROUP_SIZE, GROUPS_PER_SHARD
from peermean.membership.graph import Neighbors, RandomStream
from peermean.membership.shards import Group, Placement, Shard, ShardAssignment

MIN_SHARD_COUNT = 4
MEMBERS_PER_SHARD = 160
PREFERRED_ISSUER_LOAD = 2
"""A mask costs its issuer as much upload as an input, so it is the first choice of at most this many."""

# Each weight exceeds the largest sum of all later terms, so the costs compare lexicographically.
_SAME_SHARD_WEIGHT = 2**32
_OTHER_SHARD_WEIGHT = 2**4


def compute_shard_count(member_count: int, previous_count: int = 0) -> int:
    """`previous_count` stays until it is a whole shard off, so that no boundary is crossed repeatedly."""
    if previous_count and abs(member_count - previous_count * MEMBERS_PER_SHARD) < MEMBERS_PER_SHARD:
        return previous_count
    return max(MIN_SHARD_COUNT, (member_count + MEMBERS_PER_SHARD // 2) // MEMBERS_PER_SHARD)


def select_shards(neighbors: Neighbors, outbound_only: Set[int], seed: bytes | int) -> ShardAssignment:
    """Return the assignment of a roster version that inherits none."""
    return update_shards(ShardAssignment((), ()), [None] * len(neighbors), neighbors, outbound_only, seed)


def update_shards(
    previous: ShardAssignment,
    previous_indexes: Sequence[int | None],
    neighbors: Neighbors,
    outbound_only: Set[int],
    seed: bytes | int,
) -> ShardAssignment:
    """Return an assignment that keeps the intact groups and the placements of `previous`.

    `previous_indexes[member]` is the index of `member` in `previous`, or None for a new member.
    """
    stream = RandomStream("shards", seed)
    indexes = {old: new for new, old in enumerate(previous_indexes) if old is not None}
    shard_count = compute_shard_count(len(neighbors), len(previous.shards))

    def translate_members(members: Sequence[int]) -> tuple[int, ...]:
        return tuple(indexes[member] for member in members if member in indexes)

    groups = [list(map(translate_members, shard.groups)) for shard in previous.shards[:shard_count]]
    groups += [[()] * GROUPS_PER_SHARD for _ in range(shard_count - len(groups))]
    shards = _GroupSelector(neighbors, outbound_only, shard_count, stream).complete_shards(groups)

    inherited = {new: previous.placements[old] for old, new in indexes.items()}
    balancer = _ShardBalancer(shard_count)
    # Members move only to fill an added shard, or to leave a removed one.
    capacity = -(-len(neighbors) // shard_count) if shard_count > len(previous.shards) else len(neighbors)
    members = stream.shuffle_items(range(len(neighbors)))
    for member in members:
        if member in inherited:
            balancer.keep_member(member, inherited[member], capacity)
    for member in members:
        if member not in balancer.pairs:
            balancer.place_member(member)

    kept_issuers = {
        member: [issuer for issuer in translate_members(placement.issuers) if issuer in neighbors[member]]
        for member, placement in inherited.items()
    }
    issuer_loads = Counter(issuers[0] for issuers in kept_issuers.values() if issuers)
    placements = {}
    for member in members:
        home_index, mask_index = balancer.pairs[member]
        kept = kept_issuers.get(member, [])
        added = [issuer for issuer in stream.shuffle_items(neighbors[member]) if issuer not in kept]
        issuers = (*kept, *_order_issuers(added, shards[home_index], outbound_only, issuer_loads))
        issuer_loads[issuers[0]] += not kept
        placements[member] = Placement(home_index, mask_index, issuers)
    return ShardAssignment(shards, tuple(placements[member] for member in range(len(neighbors))))


def _order_issuers(
    issuers: list[int], home_shard: Shard, outbound_only: Set[int], loads: Counter[int]
) -> list[int]:
    """`loads` counts the members that ask each issuer first.

    An issuer knows the mask, so its share of the masked input would lower the number of keys that expose it.
    """
    return sorted(
        issuers,
        key=lambda issuer: (
            loads[issuer] >= PREFERRED_ISSUER_LOAD,
            issuer in home_shard.share_indexes,
            issuer in outbound_only,
            loads[issuer],
        ),
    )


class _GroupSelector:
    """Selects groups greedily, by these criteria in order:

    1. The shard's sum of squared index counts. Outbound-only members count as one holder, because none of
       them is reachable from another.
    2. The number of share indexes that the group's members hold in all shards.
    3. The number of members that were not in the replaced group.
    """

    def __init__(
        self, neighbors: Neighbors, outbound_only: Set[int], shard_count: int, stream: RandomStream
    ) -> None:
        self._neighbors = neighbors
        self._candidates = np.array(
            [sorted(stream.shuffle_items(row)[:GROUP_SIZE]) for row in stream.shuffle_items(neighbors)]
        )
        self._has_address = ~np.isin(np.arange(len(neighbors)), list(outbound_only))
        self._outbound_only_counts = (~self._has_address)[self._candidates].sum(axis=1)
        self._index_counts = np.zeros((shard_count, len(neighbors)), np.int64)
        self._total_counts = np.zeros(len(neighbors), np.int64)

    def complete_shards(self, previous_groups: list[list[Group]]) -> tuple[Shard, ...]:
        """Replace each of `previous_groups` that is incomplete or no longer in one neighborhood."""
        groups = [[tuple(sorted(group)) for group in row] for row in previous_groups]
        vacancies = []
        for shard_index, position in product(range(len(groups)), range(GROUPS_PER_SHARD)):
            if self._is_intact(group := groups[shard_index][position]):
                self._add_group(shard_index, group)
            else:
                vacancies.append((shard_index, position))
        for shard_index, position in vacancies:
            group = self._select_group(shard_index, groups[shard_index][position])
            groups[shard_index][position] = group
            self._add_group(shard_index, group)
        return tuple(Shard(tuple(row)) for row in groups)

    def _is_intact(self, group: Group) -> bool:
        return len(group) == GROUP_SIZE and any(
            set(group).issubset(self._neighbors[center]) for center in self._neighbors[group[0]]
        )

    def _add_group(self, shard_index: int, group: Group) -> None:
        self._index_counts[shard_index, list(group)] += 1
        self._total_counts[list(group)] += 1

    def _select_group(self, shard_index: int, replaced_group: Group) -> Group:
        counts = self._index_counts[shard_index]
        member_costs = _SAME_SHARD_WEIGHT * (2 * counts + 1) * self._has_address
        member_costs += _OTHER_SHARD_WEIGHT * self._total_counts + 1
        member_costs[list(replaced_group)] -= 1
        # The offset of 1 makes even the first outbound-only holder cost more than one with an address.
        outbound_only_counts = 1 + counts[~self._has_address].sum() + self._outbound_only_counts
        costs = member_costs[self._candidates].sum(axis=1) + _SAME_SHARD_WEIGHT * outbound_only_counts**2
        return tuple(self._candidates[costs.argmin()].tolist())


class _ShardBalancer:
    """Spreads the members evenly over the home shards, and those of each over the other shards for masks."""

    def __init__(self, shard_count: int) -> None:
        self.pairs: dict[int, tuple[int, int]] = {}
        """The indexes of each placed member's home shard and mask shard."""
        self._shard_count = shard_count
        self._home_counts: Counter[int] = Counter()
        self._mask_counts: Counter[int] = Counter()
        self._pair_counts: Counter[tuple[int, int]] = Counter()

    def keep_member(self, member: int, placement: Placement, capacity: int) -> None:
        """Keep `placement`, unless one of its shards is removed or has `capacity` members already."""
        home_index, mask_index = placement.home_shard_index, placement.mask_shard_index
        has_room = max(self._home_counts[home_index], self._mask_counts[mask_index]) < capacity
        if has_room and max(home_index, mask_index) < self._shard_count:
            self._add_pair(member, home_index, mask_index)

    def place_member(self, member: int) -> None:
        home_index = min(range(self._shard_count), key=self._home_counts.__getitem__)
        mask_index = min(
            (index for index in range(self._shard_count) if index != home_index),
            key=lambda index: (self._pair_counts[home_index, index], self._mask_counts[index]),
        )
        self._add_pair(member, home_index, mask_index)

    def _add_pair(self, member: int, home_index: int, mask_index: int) -> None:
        self.pairs[member] = home_index, mask_index
        self._home_counts[home_index] += 1
        self._mask_counts[mask_index] += 1
        self._pair_counts[home_index, mask_index] += 1
