"""The Hamming graph of the shards, and the order in which one member asks groups and holders.

Shards are numbered in a mixed radix, and are adjacent if they differ in one digit. In round r, each takes the
Laplacian step `x <- q x - L_r x` along digit r of radix q, which gives it the sum of its line. After r
rounds, the `strides[r]` shards of a *block* have one state, and after the last round it is the masked total.

Vertices beyond the shard count have the state zero. If an adjacent vertex is one of those, another shard of
its block replaces it.
"""

import math
from functools import lru_cache
from itertools import accumulate, filterfalse
from operator import mul

from peermean.crypto.sharing.parameters import GROUP_SIZE, GROUP_THRESHOLD, GROUPS_PER_SHARD
from peermean.membership.shards import LANE_MASK_SHARD_INDEX, Group, Shard, ShardAssignment
from peermean.protocol.summation.frames import TOTALS_KEY, Key, Kind

MAX_RADIX = 8
"""A round costs one hop, and a replica uploads one state per adjacent shard."""
MAX_CACHED_KEY_COUNT = 256


def choose_radices(shard_count: int) -> list[int]:
    """Return the fewest radices, as even as possible, whose product is at least `shard_count`."""
    radices = [2]
    while MAX_RADIX ** len(radices) < shard_count:
        radices.append(2)
    while math.prod(radices) < shard_count:
        radices[radices.index(min(radices))] += 1
    return radices


class HammingGraph:
    def __init__(self, shard_count: int) -> None:
        self.shard_count = shard_count
        self.strides = list(accumulate(choose_radices(shard_count), mul, initial=1))
        self.last_state_key = Key(Kind.STATE, len(self.strides) - 1)

    def list_shards(self, key: Key) -> range:
        """Return the shards whose holders serve `key`. There are none if `key` is invalid."""
        if key == TOTALS_KEY:
            return range(self.shard_count)
        if key.kind in (Kind.MASK_SHARE, Kind.MASKS, Kind.UNMASKED) and key.step >= 0 and key.block == 0:
            return range(LANE_MASK_SHARD_INDEX, LANE_MASK_SHARD_INDEX + 1)
        step_count = {Kind.STATE: len(self.strides), Kind.SUM_SHARE: 1}.get(key.kind, 0)
        if key.step not in range(step_count) or key.block < 0:
            return range(0)
        stride = self.strides[key.step]
        return range(key.block * stride, min((key.block + 1) * stride, self.shard_count))

    def list_line_states(self, key: Key) -> list[Key]:
        """Return the states of the previous round on the line whose Laplacian step gives the state `key`."""
        stride = self.strides[key.step - 1]
        return [Key(Kind.STATE, key.step - 1, shard // stride) for shard in self.list_shards(key)[::stride]]


class Topology:
    """The sources of `member`. They are rotated, so that all holders of a group upload equally much."""

    def __init__(self, assignment: ShardAssignment, member: int) -> None:
        self.graph = HammingGraph(len(assignment.shards))
        self.held_shard_indexes = assignment.list_held_shard_indexes(member)
        self.is_served = lru_cache(MAX_CACHED_KEY_COUNT)(self._is_served)
        self.get_share_indexes = lru_cache(MAX_CACHED_KEY_COUNT)(self._get_share_indexes)
        self.list_groups = lru_cache(MAX_CACHED_KEY_COUNT)(self._list_groups)
        self._shards = assignment.shards
        self._totals_group_index: int | None = None
        """A member without shares gets all totals from one group, which takes 8 links instead of 64."""
        if self.held_shard_indexes:
            self._vertex = self.held_shard_indexes[0]
            self._offset = self._shards[self._vertex].share_indexes[member][0] + self._vertex
        else:
            # The lane-mask shard uploads the most already.
            vertices = [index for index in range(len(self._shards)) if index != LANE_MASK_SHARD_INDEX]
            holders = {holder for shard in self._shards for holder in shard.holders}
            rank, vertex_index = divmod(len(set(range(member)) - holders), len(vertices))
            self._vertex = vertices[vertex_index]
            self._offset, self._totals_group_index = divmod(rank, GROUPS_PER_SHARD)

    def _is_served(self, key: Key) -> bool:
        """Return whether this member is a source of `key`."""
        shard_indexes = self.graph.list_shards(key)
        return any(index in shard_indexes for index in self.held_shard_indexes)

    def _get_share_indexes(self, key: Key) -> dict[int, tuple[int, ...]]:
        """Return each holder's indexes among the shares `key`. There are none if `key` is invalid."""
        shard_indexes = self.graph.list_shards(key)
        return self._shards[shard_indexes[0]].share_indexes if shard_indexes else {}

    def select_shard(self, key: Key) -> Shard:
        """Return the first own shard that serves the valid `key`, or else the adjacent one."""
        shard_indexes = self.graph.list_shards(key)
        adjacent_index = shard_indexes[self._vertex % len(shard_indexes)]
        own_indexes = (index for index in self.held_shard_indexes if index in shard_indexes)
        return self._shards[next(own_indexes, adjacent_index)]

    def _list_groups(
        self, key: Key, replica_group_index: int, reporters: frozenset[int] = frozenset()
    ) -> list[Group]:
        """Groups and members that have reported at the close come first.

        Bundles start at every second index, so the replacements of their groups are distinct ones in between.
        """
        groups = self.select_shard(key).groups
        counts = [len(reporters.intersection(group)) for group in groups]
        is_incomplete = [count < GROUP_THRESHOLD for count in counts]
        first_index, parity = replica_group_index, replica_group_index % 2
        candidates = sorted(
            filterfalse(is_incomplete.__getitem__, range(len(groups))),
            key=lambda index: (index % 2 == parity, -counts[index]),
        )
        rank = sum(is_incomplete[parity:first_index:2])
        if key == TOTALS_KEY and self._totals_group_index is not None:
            first_index, rank = self._totals_group_index, self._offset + self._totals_group_index
            candidates.sort()  # The same group must send all bundles.
        if is_incomplete[first_index] and candidates:
            first_index = candidates[rank % len(candidates)]
        indexes = sorted(
            [*range(first_index, len(groups)), *range(first_index)], key=is_incomplete.__getitem__
        )
        return [_rotate_reporters(groups[index], reporters, self._offset) for index in indexes]


def order_holders(shard: Shard, decoder: int, replicas: Group, reporters: frozenset[int]) -> tuple[int, ...]:
    """Return the holders in the order in which `decoder` prefers their shares. Its own come first."""
    holders, group = tuple(shard.share_indexes), tuple(sorted(replicas))
    rank = group.index(decoder) if decoder in group else decoder
    holder_count = len(reporters.intersection(holders)) or len(holders)
    offset = rank * holder_count // GROUP_SIZE + shard.groups.index(group)
    return tuple(sorted(_rotate_reporters(holders, reporters, offset), key=lambda holder: holder != decoder))


def list_standing_peers(assignment: ShardAssignment, member: int) -> set[int]:
    """Return the members with which `member` exchanges reports, shares and states while no group fails."""
    topology = Topology(assignment, member)
    if not topology.held_shard_indexes:
        return set(topology.list_groups(TOTALS_KEY, 0)[0])
    graph, peers = topology.graph, set[int]()
    for shard_index in topology.held_shard_indexes:
        shard = assignment.shards[shard_index]
        peers.update(shard.holders)
        source_keys = [Key(Kind.MASKS)]
        for step in range(1, len(graph.strides)):
            source_keys += graph.list_line_states(Key(Kind.STATE, step, shard_index // graph.strides[step]))
        for share_index in shard.share_indexes[member]:
            for key in source_keys:
                peers.update(topology.select_shard(key).groups[share_index // GROUP_SIZE])
    return peers - {member}


def _rotate_reporters(members: tuple[int, ...], reporters: frozenset[int], offset: int) -> tuple[int, ...]:
    """Return the `reporters` among `members`, rotated by `offset`, and then the other members likewise."""
    parts = (
        tuple(filter(reporters.__contains__, members)),
        tuple(filterfalse(reporters.__contains__, members)),
    )
    first, second = (
        part[offset % len(part) :] + part[: offset % len(part)] if part else () for part in parts
    )
    return first + second
