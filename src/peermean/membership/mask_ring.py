"""Who issues masks to whom: every neighbor, and along a ring of disjoint neighborhoods.

The masks between neighbors alone do not prove that the honest members stay connected once more than about an
eighth of the members are absent. So in a retry, each group of the ring also issues masks to the next. A group
lies in one neighborhood and therefore has at most F cheaters, which the privacy rule builds on.
"""

import numpy as np
from numpy.typing import NDArray

from peermean.membership.graph import Neighbors

RING_GROUP_SIZE = 8
"""At a higher degree, a group is only part of a neighborhood, so the number of ring masks does not grow."""


class MaskRing:
    def __init__(self, neighbors: Neighbors) -> None:
        groups: list[tuple[int, ...]] = []
        covered: set[int] = set()
        for row in neighbors:
            if covered.isdisjoint(group := row[:RING_GROUP_SIZE]):
                groups.append(group)
                covered.update(group)
        link_count = len(groups) if len(groups) > 2 else len(groups) - 1
        self.links = tuple((groups[index], groups[(index + 1) % len(groups)]) for index in range(link_count))
        """Pairs of groups. Each member of the first issues a mask to each member of the second."""
        self.issuer_groups = {user: issuers for issuers, users in self.links for user in users}
        self.user_groups = {issuer: users for issuers, users in self.links for issuer in issuers}


def extend_neighbors(neighbors: Neighbors, groups: dict[int, tuple[int, ...]]) -> Neighbors:
    """Return each member's neighbors, followed by the other members of its entry in `groups`."""
    return tuple(
        row + tuple(peer for peer in groups[member] if peer not in row) if member in groups else row
        for member, row in enumerate(neighbors)
    )


def pad_rows(rows: Neighbors, width: int) -> NDArray[np.int32]:
    """Return `rows` as a read-only matrix in which each row is padded with its own index."""
    matrix = np.array([row + (index,) * (width - len(row)) for index, row in enumerate(rows)], np.int32)
    matrix.flags.writeable = False
    return matrix
