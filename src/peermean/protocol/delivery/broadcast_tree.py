"""The shortest-path tree of the neighbor graph from one member, its origin. Every member derives the same."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from peermean.membership.roster import Roster


def sort_parents(roster: Roster, member: int, origin: int) -> list[int]:
    """Return the neighbors of `member`: first its parent, then its *backup parent*."""
    distances = roster.get_distances(origin).data
    return sorted(roster.neighbors[member], key=lambda other: (distances[other], other ^ member))


def list_children(roster: Roster, member: int, origin: int) -> list[int]:
    distances = roster.get_distances(origin).data
    return [
        other
        for other in roster.neighbors[member]
        if distances[other] > distances[member] and sort_parents(roster, other, origin)[0] == member
    ]


@lru_cache(maxsize=16)
def list_branch_roots(roster: Roster, origin: int) -> NDArray[np.intp]:
    """Return each member's ancestor two edges from `origin`, or the member itself if it is no further."""
    distances, neighbors = roster.get_distances(origin).astype(np.intp), roster.neighbor_array
    members = np.arange(roster.member_count)
    ranks = distances[neighbors] << 32 | neighbors ^ members[:, None]
    parents = np.where(distances > 2, neighbors[members, ranks.argmin(axis=1)], members)
    roots = parents
    for _ in range(distances.max() - 3):
        roots = parents[roots]
    return roots


@lru_cache(maxsize=64)
def split_recipients(roster: Roster, member: int, origin: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return to whom `member` forwards a small frame at once, and the neighbors whose copy is deferrable.

    Every second level of the tree serves its children and grandchildren, and each backup parent its member.
    """
    neighbors = roster.neighbors[member]
    urgent = [other for other in neighbors if sort_parents(roster, other, origin)[1] == member]
    if roster.get_distances(origin)[member] % 2 == 0:
        for child in list_children(roster, member, origin):
            urgent.append(child)
            for other in list_children(roster, child, origin):
                if roster.members[other].address or roster.members[member].address:
                    urgent.append(other)
    return tuple(dict.fromkeys(urgent)), tuple(other for other in neighbors if other not in urgent)
