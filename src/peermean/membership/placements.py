"""The placements of all members. That of a light member derives from its own seed alone.

Rendezvous hashing ranks the shards, so an added shard moves only the members that rank it high. The issuers
are a group of a third shard: they share a neighborhood, and amendments keep them. A seed is a digest that no
member can choose, so a mixing function expands it, for all members at once. Stored certificates depend on
the results, so a change to any of them needs a new roster format.
"""

from collections.abc import Iterator
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.sharing.parameters import GROUP_SIZE, GROUPS_PER_SHARD
from peermean.membership.shards import Placement, ShardAssignment

LIGHT_SEED_SIZE = 8


class Placements:
    """A sequence with the full members first. It builds a light member's placement at its first use."""

    def __init__(self, assignment: ShardAssignment, light_seeds: bytes) -> None:
        self._assignment = assignment
        self._seeds = np.frombuffer(light_seeds, "<u8")
        self._light_placements: dict[int, Placement] = {}

    def __len__(self) -> int:
        return len(self._assignment.placements) + len(self._seeds)

    def __iter__(self) -> Iterator[Placement]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, member: int) -> Placement:
        assignment = self._assignment
        if member < len(assignment.placements):
            return assignment.placements[member]
        if (placement := self._light_placements.get(member)) is None:
            row = self._light_indexes[member - len(assignment.placements)].tolist()
            home_index, mask_index, issuer_index, group_index, *order = row
            group = assignment.shards[issuer_index].groups[group_index]
            placement = Placement(home_index, mask_index, tuple(map(group.__getitem__, order)))
            self._light_placements[member] = placement
        return placement

    @cached_property
    def shard_indexes(self) -> NDArray[np.uint8]:
        """The home shards of all members in the first row, and their mask shards in the second."""
        full_pairs = [(item.home_shard_index, item.mask_shard_index) for item in self._assignment.placements]
        return np.vstack([np.array(full_pairs, np.uint8), self._light_indexes[:, :2]]).T

    @cached_property
    def _light_indexes(self) -> NDArray[np.uint8]:
        """Per light member, three shard indexes, a group index and the order of that group."""
        words = _expand_seeds(self._seeds, 1 + GROUP_SIZE + len(self._assignment.shards))
        group_words, order_words, shard_words = np.split(words, [1, 1 + GROUP_SIZE], axis=1)
        columns = shard_words.argsort()[:, :3], group_words % GROUPS_PER_SHARD, order_words.argsort()
        return np.hstack(columns, dtype=np.uint8, casting="unsafe")


def _expand_seeds(seeds: NDArray[np.uint64], word_count: int) -> NDArray[np.uint64]:
    """Return the first outputs of SplitMix64 for each seed. It is a bijection, so a row has no two equal."""
    words: NDArray[np.uint64] = seeds[:, np.newaxis] + np.arange(
        1, word_count + 1, dtype=np.uint64
    ) * np.uint64(0x9E3779B97F4A7C15)
    words = (words ^ words >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ words >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    words ^= words >> np.uint64(31)
    return words
