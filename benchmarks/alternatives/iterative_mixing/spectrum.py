"""The extreme nonzero-mode eigenvalues of a subgraph's Laplacian, for the privacy rule.

The Lanczos iteration runs on the complement of the constant vector, from a Gaussian start vector that is
derived from the subgraph's hash. Its estimates lie inside the true spectrum. By the bound of Kuczynski and
Wozniakowski, an estimate is off by more than `SPECTRUM_TOLERANCE` with probability at most
`1.65 * sqrt(n) * exp(-sqrt(tolerance / largest) * (2 * iterations - 1))`: under 2^-45 at 4,000 vertices of
degree 8. The observed error is below 1e-6. That probability is per subgraph, and a peer can search many
subgraphs for a bad start vector, so a check on which safety depends adds a secret to the hash.
"""

from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.crypto.modular import compile_kernel

SPECTRUM_TOLERANCE = 0.02
_ITERATION_COUNT = 512
_BREAKDOWN_NORM = 1e-9
_BISECTION_COUNT = 48
_SLOTS_PER_PASS = 4


class Spectrum(NamedTuple):
    """Laplacian eigenvalues. `second_smallest` is zero, up to rounding, if the graph is disconnected."""

    second_smallest: float
    largest: float


def compute_spectrum(
    neighbor_array: NDArray[np.int32],
    vertex_mask: NDArray[np.bool_],
    edge_mask: NDArray[np.bool_] | None = None,
    secret_seed: bytes = b"",
) -> Spectrum:
    """Return the spectrum of the subgraph induced by `vertex_mask`; zeros if it has under two vertices.

    `edge_mask` has the shape of `neighbor_array`. If given, an edge must be set in it at either end.
    """
    edges = list_edges(neighbor_array, vertex_mask, edge_mask)
    vertex_count = int(np.count_nonzero(vertex_mask))
    if vertex_count < 2:
        return Spectrum(0.0, 0.0)
    seed = int.from_bytes(compute_digest("lanczos start", secret_seed, edges.tobytes()))
    start = np.random.default_rng(seed).standard_normal(vertex_count)
    diagonal, off_diagonal = _tridiagonalize(
        _build_adjacency(edges, vertex_count, neighbor_array.shape[1]), start
    )
    limit = 2.0 * neighbor_array.shape[1] + 1.0
    return Spectrum(
        max(0.0, _find_eigenvalue(diagonal, off_diagonal, 0, limit)),
        _find_eigenvalue(diagonal, off_diagonal, len(diagonal) - 1, limit),
    )


def list_edges(
    neighbor_array: NDArray[np.int32],
    vertex_mask: NDArray[np.bool_],
    edge_mask: NDArray[np.bool_] | None = None,
) -> NDArray[np.uint32]:
    """Return each edge of the subgraph once, as a row of two ranks among the vertices of `vertex_mask`."""
    is_kept = vertex_mask[:, None] & vertex_mask[neighbor_array]
    is_kept &= neighbor_array != np.arange(len(vertex_mask))[:, None]  # Loops only pad the rows.
    vertices, slots = np.nonzero(is_kept if edge_mask is None else is_kept & edge_mask)
    ranks = np.cumsum(vertex_mask) - 1
    first, second = ranks[vertices], ranks[neighbor_array[vertices, slots]]
    keys = np.sort(np.minimum(first, second) * len(vertex_mask) + np.maximum(first, second))
    keys = keys[np.diff(keys, prepend=-1) > 0]
    return np.stack(np.divmod(keys, len(vertex_mask)), axis=1).astype(np.uint32)


@compile_kernel(numba.uint32[:, ::1], numba.int64, numba.int64)
def _build_adjacency(edges: NDArray[np.uint32], vertex_count: int, degree: int) -> NDArray[np.uint32]:
    """Return the neighbors of each vertex as a column. The padding is loops, which a Laplacian ignores."""
    adjacency = np.empty((degree + -degree % _SLOTS_PER_PASS, vertex_count), dtype=np.uint32)
    for vertex in range(vertex_count):
        adjacency[:, vertex] = vertex
    degrees = np.zeros(vertex_count, dtype=np.int64)
    for edge in range(len(edges)):
        for end in range(2):
            vertex = edges[edge, end]
            adjacency[degrees[vertex], vertex] = edges[edge, 1 - end]
            degrees[vertex] += 1
    return adjacency


@compile_kernel(numba.float64[::1], fastmath={"reassoc"})
def _normalize_vector(vector: NDArray[np.float64]) -> float:
    """Center `vector` in place, scale it to unit length, and return the norm before scaling."""
    total = squared_norm = 0.0
    for index in range(len(vector)):
        total += vector[index]
    for index in range(len(vector)):
        vector[index] -= total / len(vector)
        squared_norm += vector[index] * vector[index]
    norm = float(np.sqrt(squared_norm))
    scale = 1 / max(norm, _BREAKDOWN_NORM)
    for index in range(len(vector)):
        vector[index] *= scale
    return norm


@compile_kernel(numba.uint32[:, ::1], numba.float64[::1], fastmath={"reassoc"})
def _tridiagonalize(
    adjacency: NDArray[np.uint32], start: NDArray[np.float64]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the Lanczos matrix, and overwrite `start`. `off_diagonal[k]` couples rows k - 1 and k."""
    slot_count, vertex_count = adjacency.shape
    diagonal = np.zeros(_ITERATION_COUNT)
    off_diagonal = np.zeros(_ITERATION_COUNT + 1)
    _normalize_vector(start)
    # `product` holds the previous Lanczos vector at the start of each step.
    current, product = start, np.zeros_like(start)
    for step in range(_ITERATION_COUNT):
        coupling, projection = off_diagonal[step], 0.0
        for vertex in range(vertex_count):
            product[vertex] = slot_count * current[vertex] - coupling * product[vertex]
        for slot in range(0, slot_count, _SLOTS_PER_PASS):
            slots = adjacency[slot:]
            for vertex in range(vertex_count):
                neighbor_sum = 0.0
                for offset in range(_SLOTS_PER_PASS):
                    neighbor_sum += current[slots[offset, vertex]]
                product[vertex] -= neighbor_sum
        for vertex in range(vertex_count):
            projection += product[vertex] * current[vertex]
        for vertex in range(vertex_count):
            product[vertex] -= projection * current[vertex]
        diagonal[step] = projection
        norm = _normalize_vector(product)
        if norm < _BREAKDOWN_NORM:
            return diagonal[: step + 1], off_diagonal
        off_diagonal[step + 1] = norm
        current, product = product, current
    return diagonal, off_diagonal


@compile_kernel(numba.float64[::1], numba.float64[::1], numba.int64, numba.float64)
def _find_eigenvalue(
    diagonal: NDArray[np.float64], off_diagonal: NDArray[np.float64], rank: int, limit: float
) -> float:
    """Return the eigenvalue of ascending `rank` in (-1, `limit`), by bisection on the Sturm count."""
    lower, upper = -1.0, limit
    for _ in range(_BISECTION_COUNT):
        middle = (lower + upper) / 2
        smaller_count, pivot = 0, 1.0
        for row in range(len(diagonal)):
            pivot = diagonal[row] - middle - off_diagonal[row] ** 2 / pivot
            if pivot == 0.0:
                pivot = -1e-200
            smaller_count += pivot < 0.0
        if smaller_count > rank:
            upper = middle
        else:
            lower = middle
    return lower
