"""The growth of a set of entries whose honest members are connected by secret masks.

An *edge* joins two entries if one uses a mask from the dealing of the other. A *group* is a set of members
with a common neighbor, so it has at most F cheaters. A member's groups are its neighbors, and each ring group
that is linked to its own. The closure of a set accepts, again and again, each entry that has edges to F + 1
accepted members of one of its groups. One of those is honest, so the honest members stay connected. Edges to
different groups never add up, since each group can have its own F cheaters.
"""

from collections.abc import Iterator
from functools import lru_cache
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from peermean.membership.mask_ring import RING_REACH, pad_rows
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
        accepted = root.copy()
        while True:
            rest = np.flatnonzero(~accepted)
            edge_counts = np.count_nonzero(accepted[self._groups[rest]] & self._has_edge[rest], axis=2)
            added = rest[edge_counts.max(axis=1) > FAULT_BOUND]
            if not len(added):
                return accepted
            accepted[added] = True

    def is_ring_root(self, root: MemberMask) -> bool:
        """Return whether `root` is F + 1 members each of two linked ring groups, with all edges between.

        Each side has an honest member, so the honest members of `root` are connected.
        """
        if np.count_nonzero(root) != 2 * ROOT_SIDE_SIZE:
            return False
        return any(True for _ in self.find_ring_roots(root))

    def find_ring_roots(self, candidates: MemberMask) -> Iterator[MemberMask]:
        """Yield one ring root within `candidates` for each link of the ring that has one."""
        ring = self._roster.ring
        for issuers, users in ring.links:
            has_edge = self._has_edge[:, 1 + ring.user_groups[issuers[0]].index(users), : len(users)]
            for side in combinations((issuer for issuer in issuers if candidates[issuer]), ROOT_SIDE_SIZE):
                is_joined = has_edge[list(side)].all(axis=0) & candidates[list(users)]
                if np.count_nonzero(is_joined) >= ROOT_SIDE_SIZE:
                    root = np.zeros_like(candidates)
                    root[[*side, *np.array(users)[is_joined][:ROOT_SIDE_SIZE]]] = True
                    yield root
                    break


@lru_cache(maxsize=4)
def _get_groups(roster: Roster) -> NDArray[np.int32]:
    """Return each member's neighbors, groups of ring users and groups of ring issuers, padded with itself."""
    members, ring = range(roster.member_count), roster.ring
    ring_groups = (
        pad_rows(
            tuple([*groups.get(member, ()), *[()] * RING_REACH][index] for member in members),
            roster.policy.degree,
        )
        for groups in (ring.user_groups, ring.issuer_groups)
        for index in range(RING_REACH)
    )
    return np.stack([roster.neighbor_array, *ring_groups], axis=1)
