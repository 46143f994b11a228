"""The graph on which the values are mixed: the dealers' subgraph, or an overlay of cluster heads.

The opening gives every member the values of its neighbors, so a dealer can add them without a message. In a
large instance only a dominating set mixes, about a quarter of the dealers. Each such head starts from the
sum of its cluster. Heads are joined over the standing links to members within two hops. Apart from the
auditors and replacements for absent members, they depend only on the roster, so that a cheating head is
exposed once. Every member derives the same graph (journal/mixing.md).

The fault bound says nothing about neighborhoods of the overlay. That affects only speed: the audit checks the
sum against the roster's graph, and adds the values in another way if mixing fails or stalls.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import MODULUS, FieldMatrix, expand_seed
from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import MemberMask, get_leader

AUDIT_ROLE = "audit"
PROMPT_VIEW_COUNT = 8
"""The auditors of these views are always heads. Members answer later ones after a delay."""
OVERLAY_DEGREE = 8
_EDGE_PASSES = (
    (OVERLAY_DEGREE, OVERLAY_DEGREE, False),
    (OVERLAY_DEGREE, OVERLAY_DEGREE, True),
    (OVERLAY_DEGREE - 1, OVERLAY_DEGREE + 1, True),
)
"""Per pass: the bounds on the smaller and larger degree of an edge's ends, and if it may close a triangle."""


@dataclass(frozen=True, eq=False)
class MixingGraph:
    vertex_mask: MemberMask
    neighbors: Sequence[tuple[int, ...]]
    """Per member. A neighbor outside `vertex_mask` has no state, but can forward and recompute states."""
    neighbor_array: NDArray[np.int32]
    """The same with rows of equal length. A row is padded with its own index."""
    heads: NDArray[np.intp] | None = None
    """Per member, the vertex whose cluster has its value, or -1. None if each dealer is a vertex."""

    @property
    def is_clustered(self) -> bool:
        return self.heads is not None

    @property
    def vertex_count(self) -> int:
        return int(np.count_nonzero(self.vertex_mask))

    def list_adjacent_vertices(self, member: int) -> list[int]:
        return [other for other in self.neighbors[member] if self.vertex_mask[other]]

    def list_cluster(self, vertex: int) -> list[int]:
        """Return the dealers whose values add up to the first state of `vertex`."""
        members: list[int] = [vertex] if self.heads is None else np.flatnonzero(self.heads == vertex).tolist()
        return members

    def sum_clusters(self, columns: FieldMatrix) -> FieldMatrix:
        """Return the first state of each vertex, given `columns` with one row of values per member."""
        if self.heads is None:
            return columns
        sums, is_dealer = np.zeros(columns.shape, np.uint64), self.heads >= 0
        np.add.at(sums, self.heads[is_dealer], columns[is_dealer])
        return (sums % MODULUS).astype(np.uint32)

    def is_within_two_hops(self, member: int, vertex: int) -> bool:
        neighbors = self.neighbors[vertex]
        return member != vertex and (
            member in neighbors or not set(neighbors).isdisjoint(self.neighbors[member])
        )

    def is_within_distance(self, member: int, vertex: int, hop_count: int) -> bool:
        is_reached = np.arange(len(self.neighbors)) == member
        for _ in range(min(hop_count, len(self.neighbors))):
            if is_reached[vertex]:
                break
            is_reached |= is_reached[self.neighbor_array].any(axis=1)
        return hop_count >= 0 and bool(is_reached[vertex])


def build_mixing_graph(
    roster: Roster,
    dealer_mask: MemberMask,
    rotation_seed: bytes,
    is_clustered: bool,
    avoided_members: Collection[int] = (),
) -> MixingGraph:
    """A member of `avoided_members` is a head only as an auditor, or if no neighbor can take its value."""
    if not is_clustered:
        return MixingGraph(dealer_mask, roster.neighbors, roster.neighbor_array)
    keys = expand_seed(compute_digest("mixing graph", roster.roster_id), roster.member_count).astype(
        np.uint64
    )
    auditors = [get_leader(roster, rotation_seed, AUDIT_ROLE, view) for view in range(PROMPT_VIEW_COUNT)]
    heads = _assign_heads(
        roster, dealer_mask, auditors, np.argsort(keys, kind="stable").tolist(), set(avoided_members)
    )
    vertex_mask = heads == np.arange(roster.member_count)
    neighbors = _join_heads(roster, vertex_mask, keys)
    rows = [
        others + (member,) * (OVERLAY_DEGREE + 1 - len(others)) for member, others in enumerate(neighbors)
    ]
    return MixingGraph(vertex_mask, neighbors, np.array(rows, np.int32), heads)


def _assign_heads(
    roster: Roster, dealer_mask: MemberMask, auditors: list[int], order: list[int], avoided: set[int]
) -> NDArray[np.intp]:
    """Make a head of each auditor, of a maximal independent set, and of each dealer that no cluster takes."""
    is_dealer = dealer_mask.tolist()
    independent_members: set[int] = set()
    for member in order:
        if independent_members.isdisjoint(roster.neighbors[member]):
            independent_members.add(member)
    heads = [-1] * roster.member_count

    def add_cluster(head: int) -> None:
        heads[head] = head
        for member in roster.neighbors[head]:
            if is_dealer[member] and heads[member] == -1:
                heads[member] = head

    preferred_heads = [member for member in order if member in independent_members and member not in avoided]
    first_heads = [member for member in (*preferred_heads, *auditors) if is_dealer[member]]
    for head in first_heads:
        heads[head] = head
    for head in first_heads:
        add_cluster(head)
    for member in order:
        if is_dealer[member] and heads[member] == -1:
            candidates = (member, *roster.neighbors[member])
            add_cluster(
                next((other for other in candidates if is_dealer[other] and other not in avoided), member)
            )
    return np.array(heads, np.intp)


def _join_heads(roster: Roster, vertex_mask: MemberMask, keys: NDArray[np.uint64]) -> list[tuple[int, ...]]:
    """Return a nearly regular graph of pseudorandom pairs of heads that are within two hops."""
    vertices = np.flatnonzero(vertex_mask)
    adjacent = roster.neighbor_array[vertices]
    nearby = np.hstack((adjacent, roster.neighbor_array[adjacent].reshape(-1, adjacent.shape[1] ** 2)))
    rows, slots = np.nonzero(vertex_mask[nearby] & (nearby > vertices[:, None]))
    pairs: NDArray[np.intp] = np.stack((vertices[rows], nearby[rows, slots]), axis=1)
    edges = pairs[np.argsort(keys[pairs].prod(axis=1) % MODULUS, kind="stable")].tolist()
    neighbors: list[set[int]] = [set() for _ in range(roster.member_count)]
    for smaller_bound, larger_bound, allows_triangles in _EDGE_PASSES:
        for first, second in edges:
            degrees = len(neighbors[first]), len(neighbors[second])
            if (
                min(degrees) < smaller_bound
                and max(degrees) < larger_bound
                and (allows_triangles or neighbors[first].isdisjoint(neighbors[second]))
            ):
                neighbors[first].add(second)
                neighbors[second].add(first)
    return [tuple(sorted(others)) for others in neighbors]
