"""Who holds the shares of whose input under one roster version. `shard_selection` makes the assignment.

A verifier group lies in one neighborhood, so at most F of its members cheat. A shard concatenates 8 groups,
so at most 16 of its 64 share indexes cheat, also if a member holds several of them.
"""

from collections.abc import Iterable
from functools import cached_property
from itertools import chain

import msgspec

Group = tuple[int, ...]
"""The sorted indexes of 8 distinct members with a common neighbor."""

LANE_MASK_SHARD_INDEX = 0
"""The shard that opens lane masks. Its groups derive from the roster's seed, and no amendment removes it."""


class Shard(msgspec.Struct, frozen=True, dict=True):
    groups: tuple[Group, ...]

    @cached_property
    def holders(self) -> tuple[int, ...]:
        """The member that holds each share index."""
        return tuple(chain(*self.groups))

    @cached_property
    def share_indexes(self) -> dict[int, tuple[int, ...]]:
        """The share indexes of each distinct holder."""
        share_indexes: dict[int, tuple[int, ...]] = {}
        for share_index, holder in enumerate(self.holders):
            share_indexes[holder] = (*share_indexes.get(holder, ()), share_index)
        return share_indexes

    def count_share_indexes(self, members: Iterable[int]) -> int:
        """Return the weight of `members` in a read or write quorum. A repeated member counts once."""
        return sum(len(self.share_indexes.get(member, ())) for member in set(members))


class Placement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where one member's inputs are shared. It is the same for all sessions, so exposure does not add up."""

    home_shard_index: int
    """The shard that holds the member's masked inputs and its registers."""
    mask_shard_index: int
    """The shard that holds the masks. It differs from the home shard."""
    issuers: tuple[int, ...]
    """In the order in which the member asks them for a mask: all neighbors, or a light member's group."""


class ShardAssignment(msgspec.Struct, frozen=True, dict=True):
    shards: tuple[Shard, ...]
    placements: tuple[Placement, ...]
    """One per member."""

    @cached_property
    def groups(self) -> tuple[Group, ...]:
        """The groups of all shards, in order. A certificate names its group by its index here."""
        return tuple(group for shard in self.shards for group in shard.groups)

    @property
    def lane_mask_shard(self) -> Shard:
        return self.shards[LANE_MASK_SHARD_INDEX]

    def get_home_shard(self, member: int) -> Shard:
        return self.shards[self.placements[member].home_shard_index]

    def get_mask_shard(self, member: int) -> Shard:
        return self.shards[self.placements[member].mask_shard_index]

    def list_held_shard_indexes(self, member: int) -> list[int]:
        return [index for index, shard in enumerate(self.shards) if member in shard.share_indexes]
