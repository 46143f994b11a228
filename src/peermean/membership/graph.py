"""Random regular graphs that every machine derives identically from a seed.

The generator is the pairing model with repair: it joins two random stubs, and if that would create a loop,
a double edge or a triangle, it splits a random edge between them instead. The same procedure completes a
partial graph after a roster change, so that few links move. Graphs with fewer than `8 * degree` vertices
may contain triangles. `independent_vertices` get no edge among themselves, except in some dense graphs,
which `redraw_until_independent` replaces. The caller passes at most `get_max_separable_count` of them.
Randomness comes from BLAKE3, because library generators change between versions.
"""

from collections.abc import Iterable, Sequence, Set
from typing import TypeVar

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest

FAULT_BOUND = 2
"""F: the largest number of Byzantine neighbors that any member may have."""

UNREACHABLE = 255
TRIANGLE_FREE_VERTICES_PER_DEGREE = 8
MAX_CONSECUTIVE_FAILURES = 10_000

Neighbors = tuple[tuple[int, ...], ...]
Item = TypeVar("Item")


class RandomStream:
    _BLOCK_SIZE = 4096

    def __init__(self, domain: str, seed: bytes | int) -> None:
        self._hasher = blake3(compute_digest(domain, seed))
        self._offset = 0
        self._words: list[int] = []

    def draw_index(self, bound: int) -> int:
        if not self._words:
            block = self._hasher.digest(self._BLOCK_SIZE, seek=self._offset)
            self._offset += self._BLOCK_SIZE
            self._words = np.frombuffer(block, dtype="<u8").tolist()
        return self._words.pop() % bound

    def shuffle_items(self, items: Iterable[Item]) -> list[Item]:
        """Return `items` in a uniformly random order (Fisher-Yates)."""
        shuffled = list(items)
        for index in range(1, len(shuffled)):
            other_index = self.draw_index(index + 1)
            shuffled[index], shuffled[other_index] = shuffled[other_index], shuffled[index]
        return shuffled


class _GraphBuilder:
    def __init__(
        self, vertex_count: int, degree: int, seed: bytes | int, independent_vertices: Set[int]
    ) -> None:
        if not 0 < degree < vertex_count or vertex_count * degree % 2:
            raise ValueError(f"no regular graph has {vertex_count} vertices and degree {degree}")
        self._degree = degree
        self._random = RandomStream("graph", seed)
        self._avoids_triangles = vertex_count >= TRIANGLE_FREE_VERTICES_PER_DEGREE * degree
        self._adjacency: list[set[int]] = [set() for _ in range(vertex_count)]
        self._edges: list[tuple[int, int]] = []
        self._independent_vertices = independent_vertices

    def is_permitted(self, first: int, second: int) -> bool:
        return first not in self._independent_vertices or second not in self._independent_vertices

    def add_edge(self, first: int, second: int) -> None:
        self._adjacency[first].add(second)
        self._adjacency[second].add(first)
        self._edges.append((first, second))

    def insert_vertex(self, vertex: int) -> None:
        """Connect `vertex` by splitting random edges, so that its neighbors are unpredictable."""
        for _ in range(MAX_CONSECUTIVE_FAILURES):
            if len(self._adjacency[vertex]) + 2 > self._degree:
                return
            self._split_random_edge(vertex, vertex)

    def complete_graph(self) -> Neighbors:
        stubs = [
            vertex
            for vertex, neighbors in enumerate(self._adjacency)
            for _ in range(self._degree - len(neighbors))
        ]
        failure_count = 0
        while stubs:
            first, second = self._pop_random_stub(stubs), self._pop_random_stub(stubs)
            if self._can_connect(first, second):
                self.add_edge(first, second)
            elif not self._split_random_edge(first, second):
                stubs += (first, second)
                failure_count += 1
                self._relax_constraints(failure_count)
                continue
            failure_count = 0
        return tuple(tuple(sorted(neighbors)) for neighbors in self._adjacency)

    def _relax_constraints(self, failure_count: int) -> None:
        """Guarantee termination: without the optional constraints, some connection or split always exists."""
        if failure_count == MAX_CONSECUTIVE_FAILURES:
            self._avoids_triangles = False
        elif failure_count == 2 * MAX_CONSECUTIVE_FAILURES:
            self._independent_vertices = frozenset()

    def _pop_random_stub(self, stubs: list[int]) -> int:
        index = self._random.draw_index(len(stubs))
        stubs[index], stubs[-1] = stubs[-1], stubs[index]
        return stubs.pop()

    def _can_connect(self, first: int, second: int) -> bool:
        if first == second or second in self._adjacency[first] or not self.is_permitted(first, second):
            return False
        return not self._avoids_triangles or self._adjacency[first].isdisjoint(self._adjacency[second])

    def _split_random_edge(self, first: int, second: int) -> bool:
        """Try to replace a random edge (start, end) by (first, start) and (second, end)."""
        if not self._edges:
            return False
        index, is_reversed = divmod(self._random.draw_index(2 * len(self._edges)), 2)
        start, end = self._edges[index][::-1] if is_reversed else self._edges[index]
        if not (self._can_connect(first, start) and self._can_connect(second, end)):
            return False
        self._edges[index] = self._edges[-1]
        self._edges.pop()
        self._adjacency[start].remove(end)
        self._adjacency[end].remove(start)
        self.add_edge(first, start)
        self.add_edge(second, end)
        return True


def get_max_independent_count(vertex_count: int, degree: int) -> int:
    """Return how many outbound-only members a roster admits. Removals can leave it with more."""
    return min(vertex_count // 4, vertex_count - degree)


def get_max_separable_count(vertex_count: int, degree: int) -> int:
    """Return the largest number of `independent_vertices` for which the generator finds a graph quickly."""
    return min(vertex_count // 3, vertex_count - degree)


def generate_graph(
    vertex_count: int, degree: int, seed: bytes | int, independent_vertices: Set[int] = frozenset()
) -> Neighbors:
    """Return the sorted neighbors of each vertex."""
    return _GraphBuilder(vertex_count, degree, seed, independent_vertices).complete_graph()


def update_graph(
    previous: Neighbors,
    previous_indexes: Sequence[int | None],
    seed: bytes | int,
    independent_vertices: Set[int] = frozenset(),
) -> Neighbors:
    """Return a regular graph that keeps most edges of `previous`.

    `previous_indexes[vertex]` is the index of `vertex` in `previous`, or None for a new vertex.
    """
    builder = _GraphBuilder(len(previous_indexes), len(previous[0]), seed, independent_vertices)
    indexes = {old: new for new, old in enumerate(previous_indexes) if old is not None}
    for old, new in indexes.items():
        for neighbor in previous[old]:
            if neighbor > old and neighbor in indexes and builder.is_permitted(new, indexes[neighbor]):
                builder.add_edge(new, indexes[neighbor])
    for vertex, old_index in enumerate(previous_indexes):
        if old_index is None:
            builder.insert_vertex(vertex)
    return builder.complete_graph()


def redraw_until_independent(neighbors: Neighbors, seed: bytes | int, vertices: Set[int]) -> Neighbors:
    """Return `neighbors`, or a new graph if it joins two of `vertices`. About half of the draws succeed."""
    vertex_count, degree = len(neighbors), len(neighbors[0])
    while not all(vertices.isdisjoint(neighbors[vertex]) for vertex in vertices):
        seed = compute_digest("graph redraw", seed)
        neighbors = generate_graph(vertex_count, degree, seed, vertices)
    return neighbors


def is_regular_graph(neighbors: Neighbors, degree: int) -> bool:
    """Return whether `neighbors` holds sorted rows of a simple, undirected graph of the given `degree`."""
    return all(
        len(row) == degree
        and row == tuple(sorted(set(row) - {vertex}))
        and all(0 <= neighbor < len(neighbors) and vertex in neighbors[neighbor] for neighbor in row)
        for vertex, row in enumerate(neighbors)
    )


def compute_distances(neighbor_array: NDArray[np.int32], origin: int) -> NDArray[np.uint8]:
    """Return the read-only hop count from `origin` to every vertex."""
    distances = np.full(len(neighbor_array), UNREACHABLE, dtype=np.uint8)
    distances[origin] = 0
    for distance in range(1, UNREACHABLE):
        candidates = neighbor_array[distances == distance - 1].ravel()
        frontier = candidates[distances[candidates] == UNREACHABLE]
        if not frontier.size:
            break
        distances[frontier] = distance
    distances.flags.writeable = False
    return distances
