"""Who issues masks to whom: every neighbor, and along a ring of disjoint neighborhoods.

The masks between neighbors alone do not prove that the honest members stay connected once more than about an
eighth of the members are absent. So in a retry, each group of the ring also issues masks to the next two. A
group lies in one neighborhood and therefore has at most F cheaters, which the privacy rule builds on.
"""

from itertools import chain

import numpy as np
from numpy.typing import NDArray

from peermean.membership.graph import Neighbors

RING_GROUP_SIZE = 8
"""At a higher degree, a group is only part of a neighborhood, so the number of ring masks does not grow."""
RING_REACH = 2
"""With 1, the closure stops at any group with fewer than F + 1 entries; see journal/absence-design.md."""

Group = tuple[int, ...]


class MaskRing:
    def __init__(self, neighbors: Neighbors) -> None:
        groups: list[Group] = []
        covered: set[int] = set()
        for row in neighbors:
            if covered.isdisjoint(group := row[:RING_GROUP_SIZE]):
                groups.append(group)
                covered.update(group)
        links: dict[frozenset[Group], tuple[Group, Group]] = {}
        for distance in range(1, min(RING_REACH + 1, len(groups))):
            for link in zip(groups, groups[distance:] + groups[:distance], strict=True):
                links.setdefault(frozenset(link), link)
        self.links = tuple(links.values())
        """Pairs of groups. Each member of the first issues a mask to each member of the second."""
        self.issuer_groups: dict[int, list[Group]] = {}
        self.user_groups: dict[int, list[Group]] = {}
        for issuers, users in self.links:
            for issuer, user in zip(issuers, users, strict=True):
                self.user_groups.setdefault(issuer, []).append(users)
                self.issuer_groups.setdefault(user, []).append(issuers)


def extend_neighbors(neighbors: Neighbors, groups: dict[int, list[Group]]) -> Neighbors:
    """Return each member's neighbors, followed by the other members of its `groups`."""
    return tuple(
        tuple(dict.fromkeys(chain(row, *groups.get(member, ())))) for member, row in enumerate(neighbors)
    )


def pad_rows(rows: Neighbors, width: int) -> NDArray[np.int32]:
    """Return `rows` as a read-only matrix in which each row is padded with its own index."""
    matrix = np.array([row + (index,) * (width - len(row)) for index, row in enumerate(rows)], np.int32)
    matrix.flags.writeable = False
    return matrix
