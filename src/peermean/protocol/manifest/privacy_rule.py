"""The privacy rule, and a coordinator's search for the largest set of entries that satisfies it.

If the honest members with an entry are connected by secret masks, a coalition learns only the sum of their
inputs. A manifest proves that with a *root*, whose closure (see `closure`) must contain every entry. The
honest members of the root are connected for one of two reasons:

- It is a ring root: two sides with an honest member each, and all edges between them.
- The graph H of its edges between neighbors has lambda_2(H) > F. If its honest members formed two components,
  each vertex of them would have at most F edges to the rest, which forces lambda_2(H) <= F. Small rosters,
  which have a short ring or none, rely on this.
"""

from collections.abc import Generator

import numpy as np
from numpy.typing import NDArray

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.quorum import MemberMask
from peermean.protocol.manifest.closure import MaskGraph
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.manifest.spectrum import SPECTRUM_TOLERANCE, compute_spectrum, list_edges

REQUIRED_CONNECTIVITY = FAULT_BOUND + SPECTRUM_TOLERANCE
PROPOSER_MARGIN = 1e-3
"""Covers the rounding differences between the coordinator's machine and the verifiers'."""
MAX_PRUNING_ROUNDS = 24
POWER_ITERATION_COUNT = 128


def satisfies_privacy_rule(manifest: Manifest, secret_seed: bytes) -> bool:
    """Check the rule. The coordinator must not know `secret_seed`, which selects the start vector."""
    graph, root = MaskGraph(manifest), manifest.root_mask
    if not np.array_equal(graph.compute_closure(root), manifest.entry_mask):
        return False
    if graph.is_ring_root(root):
        return True
    spectrum = compute_spectrum(manifest.roster.neighbor_array, root, graph.neighbor_edges, secret_seed)
    return spectrum.second_smallest > REQUIRED_CONNECTIVITY


def select_entries(
    draft: Manifest, min_count: int
) -> Generator[None, None, tuple[MemberMask, MemberMask] | None]:
    """Return a root and its closure of at least `min_count` entries, or None. It yields between steps."""
    roster, graph = draft.roster, MaskGraph(draft)
    for root in graph.find_ring_roots(draft.entry_mask):
        closure = graph.compute_closure(root)
        if np.count_nonzero(closure) >= min_count:
            return root, closure
        yield
    core = yield from prune_entries(roster.neighbor_array, draft.entry_mask, graph.neighbor_edges)
    if core is None or np.count_nonzero(closure := graph.compute_closure(core)) < min_count:
        return None
    return core, closure


def prune_entries(
    neighbor_array: NDArray[np.int32], entry_mask: MemberMask, edge_mask: NDArray[np.bool_]
) -> Generator[None, None, MemberMask | None]:
    """Return a subset of `entry_mask` with lambda_2 > F, or None. It yields between expensive steps."""
    kept = entry_mask.copy()
    for _ in range(MAX_PRUNING_ROUNDS):
        _remove_low_degree_vertices(neighbor_array, kept, edge_mask)
        if not kept.any():
            return None
        spectrum = compute_spectrum(neighbor_array, kept, edge_mask)
        if spectrum.second_smallest > REQUIRED_CONNECTIVITY + PROPOSER_MARGIN:
            return kept
        yield
        kept[find_weakest_vertex(neighbor_array, kept, edge_mask)] = False
        yield
    return None


def find_weakest_vertex(
    neighbor_array: NDArray[np.int32], vertex_mask: MemberMask, edge_mask: NDArray[np.bool_]
) -> int:
    """Return the vertex with the largest component in an approximate Fiedler vector."""
    first, second = list_edges(neighbor_array, vertex_mask, edge_mask).astype(np.intp).T
    vertices = np.flatnonzero(vertex_mask)
    vector = np.random.default_rng(len(vertices)).standard_normal(len(vertices))
    step_size = 1 / (2 * neighbor_array.shape[1])
    for _ in range(POWER_ITERATION_COUNT):
        flow = (vector[first] - vector[second]) * step_size
        vector += np.bincount(second, flow, len(vertices)) - np.bincount(first, flow, len(vertices))
        vector -= vector.mean()
    return int(vertices[np.argmax(np.abs(vector))])


def _remove_low_degree_vertices(
    neighbor_array: NDArray[np.int32], vertex_mask: MemberMask, edge_mask: NDArray[np.bool_]
) -> None:
    """Clear `vertex_mask` outside the (F + 1)-core of H, since lambda_2 is at most the smallest degree."""
    while vertex_mask.any():
        vertices = np.flatnonzero(vertex_mask)
        endpoints = list_edges(neighbor_array, vertex_mask, edge_mask).ravel()
        weak_vertices = vertices[np.bincount(endpoints, minlength=len(vertices)) <= FAULT_BOUND]
        if not len(weak_vertices):
            return
        vertex_mask[weak_vertices] = False
