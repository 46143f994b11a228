import numpy as np
import pytest

from peermean.membership.graph import generate_graph
from peermean.protocol.manifest.spectrum import compute_spectrum

pytestmark = pytest.mark.dealing_only


@pytest.mark.parametrize(
    ("vertex_count", "absent_share"), [(9, 0), (12, 0.2), (40, 0.1), (400, 0), (400, 0.5)]
)
@pytest.mark.parametrize("edge_share", [1.0, 0.5])
def test_spectrum_matches_dense_eigenvalues(vertex_count, absent_share, edge_share):
    neighbor_array = np.array(generate_graph(vertex_count, 8, 0), np.int32)
    mask = np.random.default_rng(0).random(vertex_count) >= absent_share
    edge_mask = np.random.default_rng(1).random(neighbor_array.shape) < edge_share
    adjacency = np.zeros((vertex_count, vertex_count))
    np.put_along_axis(adjacency, neighbor_array, edge_mask, axis=1)
    adjacency = np.maximum(adjacency, adjacency.T)[mask][:, mask]
    expected = np.linalg.eigvalsh(np.diag(adjacency.sum(axis=1)) - adjacency)

    spectrum = compute_spectrum(neighbor_array, mask, edge_mask)

    assert spectrum == pytest.approx((expected[1], expected[-1]), abs=1e-6)
