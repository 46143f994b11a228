"""The privacy rule, and the pruning of weakly connected entries that a coordinator uses to satisfy it.

H is the simple graph on the members with an entry. Two neighbors are adjacent in H if either uses a mask
from the dealing of the other's entry. The rule is lambda_2(H) > F. If the honest members of H formed two
components, each vertex of them would have at most F edges to the rest, which forces lambda_2(H) <= F. So they
are connected by secret masks, and a coalition learns only the sum of their inputs.
"""

from collections.abc import Generator

import numpy as np
from numpy.typing import NDArray

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.quorum import MemberMask
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.manifest.spectrum import SPECTRUM_TOLERANCE, compute_spectrum, list_edges

REQUIRED_CONNECTIVITY = FAULT_BOUND + SPECTRUM_TOLERANCE
PROPOSER_MARGIN = 1e-3
"""Covers the rounding differences between the coordinator's machine and the verifiers'."""
MAX_PRUNING_ROUNDS = 24
POWER_ITERATION_COUNT = 128


def get_edge_mask(manifest: Manifest) -> NDArray[np.bool_]:
    """Return, per member and neighbor, whether the mask from the neighbor's first dealing is used."""
    edge_mask: NDArray[np.bool_] = manifest.used_masks == 1
    return edge_mask


def satisfies_privacy_rule(manifest: Manifest, secret_seed: bytes) -> bool:
    """Check the rule. The coordinator must not know `secret_seed`, which selects the start vector."""
    neighbor_array = manifest.roster.neighbor_array
    spectrum = compute_spectrum(neighbor_array, manifest.entry_mask, get_edge_mask(manifest), secret_seed)
    return spectrum.second_smallest > REQUIRED_CONNECTIVITY


def prune_entries(
    neighbor_array: NDArray[np.int32], entry_mask: MemberMask, edge_mask: NDArray[np.bool_]
) -> Generator[None, None, MemberMask | None]:
    """Return a subset of `entry_mask` that satisfies the rule, or None. It yields between expensive steps."""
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
