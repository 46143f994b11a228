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
from numba import njit, types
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
_NEIGHBOR_ARRAY = types.Array(types.int32, 2, "C", readonly=True)
_MASK = types.Array(types.boolean, 1, "C", readonly=True)


class _NeighborRows(Sequence[tuple[int, ...]]):
    """The rows of a padded neighbor array, converted on demand because a member reads only a few."""

    def __init__(self, neighbor_array: NDArray[np.int32]) -> None:
        self._neighbor_array = neighbor_array

    def __len__(self) -> int:
        return len(self._neighbor_array)

    def __getitem__(self, member: int) -> tuple[int, ...]:  # type: ignore[override]
        return tuple(other for other in self._neighbor_array[member].tolist() if other != member)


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
    is_avoided = np.zeros(roster.member_count, np.bool_)
    is_avoided[[member for member in avoided_members if 0 <= member < roster.member_count]] = True
    order = np.argsort(keys, kind="stable")
    heads = _assign_heads(roster.neighbor_array, dealer_mask, np.array(auditors), order, is_avoided)
    vertex_mask = heads == np.arange(roster.member_count)
    neighbor_array = _select_edges(_list_candidate_edges(roster, vertex_mask, keys), roster.member_count)
    return MixingGraph(vertex_mask, _NeighborRows(neighbor_array), neighbor_array, heads)


@njit(  # type: ignore[untyped-decorator]
    types.void(types.intp[::1], _NEIGHBOR_ARRAY, _MASK, types.intp), cache=True
)
def _add_cluster(
    heads: NDArray[np.intp], neighbors: NDArray[np.int32], is_dealer: MemberMask, head: int
) -> None:
    heads[head] = head
    for member in neighbors[head]:
        if is_dealer[member] and heads[member] == -1:
            heads[member] = head


@njit(  # type: ignore[untyped-decorator]
    types.intp[::1](_NEIGHBOR_ARRAY, _MASK, types.intp[::1], types.intp[::1], _MASK), cache=True
)
def _assign_heads(
    neighbors: NDArray[np.int32],
    is_dealer: MemberMask,
    auditors: NDArray[np.intp],
    order: NDArray[np.intp],
    is_avoided: MemberMask,
) -> NDArray[np.intp]:
    """Make a head of each auditor, of a maximal independent set, and of each dealer that no cluster takes."""
    is_covered = np.zeros(len(order), np.bool_)
    first_heads = []
    for member in order:
        if not is_covered[member]:
            for other in neighbors[member]:
                is_covered[other] = True
            if is_dealer[member] and not is_avoided[member]:
                first_heads.append(member)
    for auditor in auditors:
        if is_dealer[auditor]:
            first_heads.append(auditor)
    heads = np.full(len(order), -1, np.intp)
    for head in first_heads:
        heads[head] = head
    for head in first_heads:
        _add_cluster(heads, neighbors, is_dealer, head)
    for member in order:
        if is_dealer[member] and heads[member] == -1:
            head = member
            for other in neighbors[member]:
                if is_avoided[head] and is_dealer[other] and not is_avoided[other]:
                    head = other
            _add_cluster(heads, neighbors, is_dealer, head)
    return heads


def _list_candidate_edges(
    roster: Roster, vertex_mask: MemberMask, keys: NDArray[np.uint64]
) -> NDArray[np.intp]:
    """Return the pairs of heads that are within two hops, in a pseudorandom order."""
    vertices = np.flatnonzero(vertex_mask)
    adjacent = roster.neighbor_array[vertices]
    nearby = np.hstack((adjacent, roster.neighbor_array[adjacent].reshape(-1, adjacent.shape[1] ** 2)))
    rows, slots = np.nonzero(vertex_mask[nearby] & (nearby > vertices[:, None]))
    pairs: NDArray[np.intp] = np.stack((vertices[rows], nearby[rows, slots]), axis=1)
    edge_keys = keys[pairs[:, 0]] * keys[pairs[:, 1]] % MODULUS
    # The index in the low bits breaks ties, which is several times faster than a stable sort.
    return pairs[np.sort(edge_keys << 32 | np.arange(len(pairs), dtype=np.uint64)).astype(np.uint32)]


@njit("int32[:, ::1](intp[:, ::1], intp)", cache=True)  # type: ignore[untyped-decorator]
def _select_edges(edges: NDArray[np.intp], member_count: int) -> NDArray[np.int32]:
    """Return a nearly regular subgraph of `edges`, with sorted rows as in `MixingGraph.neighbor_array`."""
    neighbors = np.empty((member_count, OVERLAY_DEGREE + 1), np.int32)
    for member in range(member_count):
        neighbors[member] = member
    degrees = np.zeros(member_count, np.intp)
    for smaller_bound, larger_bound, allows_triangles in _EDGE_PASSES:
        for index in range(len(edges)):
            first, second = edges[index, 0], edges[index, 1]
            first_degree, second_degree = degrees[first], degrees[second]
            is_allowed = (
                min(first_degree, second_degree) < smaller_bound
                and max(first_degree, second_degree) < larger_bound
            )
            for slot in range(first_degree if is_allowed else 0):
                other = neighbors[first, slot]
                is_allowed &= other != second
                for second_slot in range(0 if allows_triangles else second_degree):
                    is_allowed &= other != neighbors[second, second_slot]
            if is_allowed:
                for member, other in ((first, second), (second, first)):
                    slot = degrees[member]
                    while slot > 0 and neighbors[member, slot - 1] > other:
                        neighbors[member, slot] = neighbors[member, slot - 1]
                        slot -= 1
                    neighbors[member, slot] = other
                    degrees[member] += 1
    return neighbors
