"""The growth of a set of entries whose honest members are connected by secret masks.

An *edge* joins two entries if one uses a mask from the dealing of the other. A *group* is a set of members
with a common neighbor, so it has at most F cheaters. A member's groups are its neighbors, and the ring groups
before and after its own. The closure of a set accepts, again and again, each entry that has edges to F + 1
accepted members of one of its groups. One of those is honest, so the honest members stay connected. Edges to
different groups never add up, since each group can have its own F cheaters.
"""

from collections.abc import Iterator
from functools import lru_cache
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from peermean.membership.mask_ring import pad_rows
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.quorum import MemberMask
from peermean.protocol.manifest.model import Manifest

ROOT_SIDE_SIZE = FAULT_BOUND + 1


class MaskGraph:
    """The edges between the entries of `manifest`."""

    def __init__(self, manifest: Manifest) -> None:
        roster = self._roster = manifest.roster
        self.entry_mask = manifest.entry_mask
        issuer_array = roster.mask_issuer_array
        users, slots = np.nonzero((manifest.used_masks == 1) & manifest.entry_mask[issuer_array])
        issuers = issuer_array[users, slots]
        count = roster.member_count
        edge_keys = np.concatenate([users * count + issuers, issuers * count + users])
        self._groups = _get_groups(roster)
        self._has_edge = np.isin(np.arange(count)[:, None, None] * count + self._groups, edge_keys)

    @property
    def neighbor_edges(self) -> NDArray[np.bool_]:
        """Per member and neighbor, whether they have an edge."""
        return self._has_edge[:, 0]

    def compute_closure(self, root: MemberMask) -> MemberMask:
        return grow_set(root, self._groups, self._has_edge, FAULT_BOUND + 1)

    def is_ring_root(self, root: MemberMask) -> bool:
        """Return whether `root` is F + 1 members each of two consecutive ring groups, with all edges between.

        Each side has an honest member, so the honest members of `root` are connected.
        """
        if np.count_nonzero(root) != 2 * ROOT_SIDE_SIZE:
            return False
        return any(True for _ in self.find_ring_roots(root))

    def find_ring_roots(self, candidates: MemberMask) -> Iterator[MemberMask]:
        """Yield one ring root within `candidates` for each link of the ring that has one."""
        for issuers, users in self._roster.ring.links:
            for side in combinations((issuer for issuer in issuers if candidates[issuer]), ROOT_SIDE_SIZE):
                is_joined = self._has_edge[list(side), 2, : len(users)].all(axis=0) & candidates[list(users)]
                if np.count_nonzero(is_joined) >= ROOT_SIDE_SIZE:
                    root = np.zeros_like(candidates)
                    root[[*side, *np.array(users)[is_joined][:ROOT_SIDE_SIZE]]] = True
                    yield root
                    break


def grow_set(
    start: MemberMask, groups: NDArray[np.int32], has_edge: NDArray[np.bool_], threshold: int
) -> MemberMask:
    """Add each member with edges to `threshold` members of the set in one group, until there is none.

    `groups` and `has_edge` are indexed by member, group and position in the group.
    """
    accepted = start.copy()
    while True:
        rest = np.flatnonzero(~accepted)
        edge_counts = np.count_nonzero(accepted[groups[rest]] & has_edge[rest], axis=2)
        added = rest[edge_counts.max(axis=1) >= threshold]
        if not len(added):
            return accepted
        accepted[added] = True


@lru_cache(maxsize=4)
def _get_groups(roster: Roster) -> NDArray[np.int32]:
    """Return each member's neighbors, ring issuers and ring users, padded with the member itself."""
    members, ring = range(roster.member_count), roster.ring
    ring_groups = (
        pad_rows(tuple(groups.get(member, ()) for member in members), roster.policy.degree)
        for groups in (ring.issuer_groups, ring.user_groups)
    )
    return np.stack([roster.neighbor_array, *ring_groups], axis=1)
