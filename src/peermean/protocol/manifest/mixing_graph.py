"""Who adds which values: the cluster heads, and the replicated vertices of a Hamming graph.

A *head* adds the values of a few of its neighbors, whose differences it holds. A *vertex* adds the sums of
its heads. It consists of up to 3F + 1 *replicas* with a common neighbor, so at most F of them cheat.

Vertices are numbered in a mixed radix, and are adjacent if they differ in one digit. In round r, each takes
the Laplacian step `x <- q x - L_r x` along digit r of radix q, which gives it the sum of its line. After r
rounds, the `strides[r]` vertices of a *block* have one state, and after the last round it is the total.

Roster and manifest determine all of this. Absences move as few roles as possible, because the members keep
standing links for the graph in which nobody is absent.
"""

import math
from functools import lru_cache
from itertools import accumulate, product
from operator import mul

import numpy as np
from numpy.typing import NDArray

from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import get_holders, get_vertex
from peermean.protocol.core.quorum import MemberMask
from peermean.protocol.manifest.model import Manifest

REPLICA_COUNT = 3 * FAULT_BOUND + 1
MEMBERS_PER_VERTEX = 64
MAX_RADIX = 4
MIN_RADICES = (2, 2)
TWO_ROUND_MEMBER_COUNT = MEMBERS_PER_VERTEX * MAX_RADIX**2
"""In larger rosters the vertices grow too, so that further rounds add no bytes per member."""

_IDLE_WEIGHT, _HEAD_WEIGHT, _REPLICA_WEIGHT, _OUTBOUND_ONLY_WEIGHT = 100, 90, 60, 1
"""How suitable a member is for a further role."""

_Indexes = NDArray[np.intp]


def choose_radices(member_count: int) -> list[int]:
    radices = list(MIN_RADICES)
    members_per_vertex = MEMBERS_PER_VERTEX * max(member_count / TWO_ROUND_MEMBER_COUNT, 1) ** 0.5
    while math.prod(radices) * members_per_vertex < member_count:
        if min(radices) == MAX_RADIX:
            radices = [min(MIN_RADICES)] * (len(radices) + 1)
        else:
            radices[radices.index(min(radices))] += 1
    return radices


class MixingGraph:
    """The roles if only the members of `is_present` are expected to take part."""

    def __init__(self, roster: Roster, is_present: MemberMask) -> None:
        defaults = _get_defaults(roster)
        is_usable = _select_usable(is_present, defaults.has_address)
        self._roster = roster
        self.strides = defaults.strides
        self.round_count = len(self.strides) - 1
        self.home_vertices = defaults.home_vertices
        """Per member, the vertex that gets its cluster sum and lane mask, and sends it the totals."""
        self.replicas = _select_replicas(roster, defaults, is_usable)
        is_busy = np.zeros(roster.member_count, np.bool_)
        is_busy[np.concatenate(self.replicas)] = True
        is_busy[defaults.heads] = False
        ranks = (defaults.head_ranks + roster.member_count * (is_busy + 2 * ~is_usable))[
            defaults.neighborhoods
        ]
        substitutes = defaults.neighborhoods[np.arange(roster.member_count), ranks.argmin(axis=1)]
        self.heads = np.where(is_usable[defaults.heads], defaults.heads, substitutes)
        self._sender_offsets = defaults.home_offsets.copy()
        for replicas in self.replicas:
            self._sender_offsets[list(replicas)] = range(len(replicas))

    def get_head(self, dealer: int) -> int:
        return int(self.heads[get_vertex(self._roster, dealer)])

    def list_senders(self, vertex: int, receiver: int) -> tuple[int, ...]:
        """Return the replicas of `vertex`, starting with the one that sends `receiver` whole vectors."""
        replicas = self.replicas[vertex]
        offset = int(self._sender_offsets[receiver]) % len(replicas)
        return replicas[offset:] + replicas[:offset]

    def list_vertices(self, replica: int) -> list[int]:
        return [vertex for vertex, replicas in enumerate(self.replicas) if replica in replicas]

    def list_partners(self, member: int) -> set[int]:
        """Return the replicas of the home vertex of `member`, and of the vertices adjacent to its own."""
        vertices = {int(self.home_vertices[member])}
        for vertex, round_index in product(self.list_vertices(member), range(self.round_count)):
            vertices.update(self.list_adjacent_vertices(vertex, round_index))
        return {replica for vertex in vertices for replica in self.replicas[vertex]}

    def list_adjacent_vertices(self, vertex: int, round_index: int) -> list[int]:
        stride, next_stride = self.strides[round_index : round_index + 2]
        first = vertex - vertex % next_stride + vertex % stride
        return [other for other in range(first, first + next_stride, stride) if other != vertex]


def get_mixing_graph(manifest: Manifest) -> MixingGraph:
    """Return the roles of the members with an entry, guests included."""
    return _get_cached_graph(manifest.roster, manifest.input_mask.tobytes())


@lru_cache(maxsize=1)
def _get_cached_graph(roster: Roster, is_present: bytes) -> MixingGraph:
    return MixingGraph(roster, np.frombuffer(is_present, np.bool_))


def list_preferred_holders(roster: Roster, dealer: int) -> list[int]:
    """Return the holders in the order in which they should get the difference. The usual head is first."""
    head = _get_defaults(roster).heads[get_vertex(roster, dealer)]
    return sorted(
        get_holders(roster, dealer), key=lambda peer: (peer != head, (peer - dealer) % roster.member_count)
    )


@lru_cache(maxsize=8)
def list_standing_peers(roster: Roster, member: int) -> tuple[int, ...]:
    """Return the members with which `member` exchanges sums and states if few members are absent."""
    graph, centers = (
        MixingGraph(roster, np.ones(roster.member_count, np.bool_)),
        _get_defaults(roster).centers,
    )
    peers = set(roster.neighbors[centers[graph.home_vertices[member]]])
    for vertex in (vertex for vertex, center in enumerate(centers) if member in roster.neighbors[center]):
        peers.update(np.flatnonzero(graph.home_vertices == vertex).tolist())
        for round_index in range(graph.round_count):
            for other in graph.list_adjacent_vertices(vertex, round_index):
                peers.update(roster.neighbors[centers[other]])
    return tuple(sorted(peers - {member}))


class _Defaults:
    """The choices that depend on the roster alone."""

    def __init__(self, roster: Roster) -> None:
        member_count = roster.member_count
        self.strides = list(accumulate(choose_radices(member_count), mul, initial=1))
        vertex_count = self.strides[-1]
        self.neighborhoods: _Indexes = np.column_stack((np.arange(member_count), roster.neighbor_array))
        self.has_address = np.array([member.address is not None for member in roster.members])
        weights = np.where(self.has_address, _IDLE_WEIGHT, _OUTBOUND_ONLY_WEIGHT)
        self.centers: list[int] = []
        for vertex in range(vertex_count):
            self.centers.append(_select_center(roster, vertex, vertex_count, weights))
            np.minimum.at(weights, roster.neighbor_array[self.centers[-1]], _REPLICA_WEIGHT)
        heads = _find_dominating_set(self.neighborhoods, weights)
        self.weights = np.full(member_count, _IDLE_WEIGHT)
        self.weights[heads] = _HEAD_WEIGHT
        self.weights[roster.neighbor_array[self.centers]] = _REPLICA_WEIGHT
        self.head_ranks = np.argsort([*heads, *np.setdiff1d(range(member_count), heads)])
        self.heads = _assign_heads(self.neighborhoods, heads, self.has_address)
        self.home_vertices = self.head_ranks[self.heads] % vertex_count
        self.home_vertices[heads] = self.head_ranks[heads] % vertex_count
        self.home_offsets = self.home_vertices.argsort(kind="stable").argsort()


_get_defaults = lru_cache(maxsize=8)(_Defaults)


def _select_usable(is_present: MemberMask, has_address: MemberMask) -> MemberMask:
    """Return the present members that every other member can connect to."""
    scores = 2 * is_present + has_address
    is_usable: MemberMask = scores == scores.max()
    return is_usable


def _select_replicas(roster: Roster, defaults: _Defaults, is_usable: MemberMask) -> list[tuple[int, ...]]:
    """Move each vertex that lacks a spare replica, if possible to members without a role."""
    offset = _IDLE_WEIGHT * len(roster.neighbors[0])  # The number of usable neighbors decides first.
    weights = is_usable * (defaults.weights + offset)
    replicas = []
    for vertex, center in enumerate(defaults.centers):
        if np.count_nonzero(is_usable[roster.neighbor_array[center]]) <= RECEIPT_THRESHOLD:
            center = _select_center(roster, vertex, len(defaults.centers), weights)
            np.minimum.at(weights, roster.neighbor_array[center], _REPLICA_WEIGHT + offset)
        candidates = sorted(roster.neighbors[center], key=lambda member: not is_usable[member])
        count = min(max(int(is_usable[candidates].sum()), RECEIPT_THRESHOLD), REPLICA_COUNT)
        replicas.append(tuple(candidates[:count]))
    return replicas


def _select_center(roster: Roster, vertex: int, vertex_count: int, weights: _Indexes | MemberMask) -> int:
    """Return the first of the centers reserved for `vertex` whose neighbors have the largest weight."""
    scores = weights[roster.neighbor_array[vertex::vertex_count]].sum(axis=1)
    return vertex + vertex_count * int(scores.argmax())


def _assign_heads(neighborhoods: _Indexes, heads: list[int], has_address: MemberMask) -> _Indexes:
    """Give each member the adjacent head with the fewest members. The largest cluster finishes last."""
    sizes = dict.fromkeys(heads, 0)
    choices = [list(filter(sizes.__contains__, row)) for row in neighborhoods.tolist()]
    assigned_heads = np.empty(len(choices), np.intp)
    for member in sorted(range(len(choices)), key=lambda member: len(choices[member])):
        head = assigned_heads[member] = min(
            choices[member], key=lambda head: (not has_address[head], sizes[head])
        )
        sizes[head] += 1
    return assigned_heads


def _find_dominating_set(neighborhoods: _Indexes, weights: _Indexes) -> list[int]:
    """Greedily pick the member with the largest weighted count of uncovered members in its neighborhood."""
    is_covered = np.zeros(len(weights), np.bool_)
    uncovered_counts = np.full(len(weights), neighborhoods.shape[1])
    heads: list[int] = []
    while not is_covered.all():
        heads.append(int((weights * uncovered_counts).argmax()))
        members = neighborhoods[heads[-1]]
        np.subtract.at(uncovered_counts, neighborhoods[members[~is_covered[members]]], 1)
        is_covered[members] = True
    return heads
