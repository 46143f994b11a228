import random

import numpy as np
import pytest
from scipy.sparse.csgraph import shortest_path

from peermean.crypto.hashing import compute_digest
from peermean.membership.graph import compute_distances, generate_graph, is_regular_graph, update_graph
from peermean.testing.placement import place_cheaters


def create_adjacency(neighbors):
    adjacency = np.zeros((len(neighbors), len(neighbors)))
    np.put_along_axis(adjacency, np.array(neighbors), 1, axis=1)
    return adjacency


def count_triangles(neighbors):
    adjacency = create_adjacency(neighbors)
    return (adjacency @ adjacency * adjacency).sum() / 6


def compute_second_eigenvalue(neighbors):
    return len(neighbors[0]) - np.linalg.eigvalsh(create_adjacency(neighbors))[-2]


def list_edges(neighbors, labels):
    return {
        frozenset((labels[vertex], labels[other])) for vertex, row in enumerate(neighbors) for other in row
    }


@pytest.mark.parametrize(
    ("vertex_count", "degree"), [(9, 8), (10, 8), (10, 9), (11, 8), (17, 8), (37, 10), (33, 32)]
)
def test_small_graphs_are_regular(vertex_count, degree):
    for seed in range(20):
        adjacency = create_adjacency(generate_graph(vertex_count, degree, seed))
        assert (adjacency == adjacency.T).all()
        assert (adjacency.sum(axis=1) == degree).all()
        assert adjacency.trace() == 0


@pytest.mark.parametrize(("vertex_count", "degree"), [(64, 8), (100, 9), (100, 10), (500, 8)])
def test_large_graphs_are_triangle_free_expanders(vertex_count, degree):
    for seed in range(3):
        neighbors = generate_graph(vertex_count, degree, seed)
        assert is_regular_graph(neighbors, degree)
        assert count_triangles(neighbors) == 0
        assert compute_second_eigenvalue(neighbors) > degree - 2 * (degree - 1) ** 0.5 - 0.15


def test_derivation_is_stable():
    """Installed rosters are verified by deriving their graphs again, so these digests must never change."""
    neighbors = generate_graph(100, 8, b"seed", {1, 2, 3})
    updated = update_graph(neighbors, [None, *range(2, 100), None], b"next seed", {0, 1, 2})
    assert compute_digest("graphs", neighbors, updated).hex()[:16] == "81d2703998071fd8"


@pytest.mark.parametrize(("vertex_count", "degree"), [(8, 8), (11, 9), (5, 0)])
def test_impossible_graph(vertex_count, degree):
    with pytest.raises(ValueError, match="no regular graph"):
        generate_graph(vertex_count, degree, 0)


@pytest.mark.parametrize("neighbors", [((1,), (2,), (0,)), ((0,), (1,)), ((1,), (0,), (-1,)), ((1,), (0, 0))])
def test_irregular_graphs_are_detected(neighbors):
    assert not is_regular_graph(neighbors, 1)


def test_long_churn_moves_few_links_and_keeps_the_graph_an_expander():
    generator = random.Random(1)
    labels, neighbors = list(range(200)), generate_graph(200, 8, 0)
    for step in range(200):
        removed_index = generator.randrange(len(labels))
        indexes = [index for index in range(len(labels)) if index != removed_index] + [None]
        next_labels = [1000 + step if index is None else labels[index] for index in indexes]
        updated = update_graph(neighbors, indexes, step)
        assert is_regular_graph(updated, 8)
        assert len(list_edges(updated, next_labels) - list_edges(neighbors, labels)) <= 16
        labels, neighbors = next_labels, updated
    assert count_triangles(neighbors) == 0
    assert compute_second_eigenvalue(neighbors) > 2.7


@pytest.mark.parametrize("seed", range(40))
def test_dense_graphs_survive_any_change_and_keep_independent_vertices_apart(seed):
    generator = random.Random(seed)
    previous_count, count = generator.randrange(9, 20), generator.randrange(9, 20)
    kept = generator.sample(range(previous_count), generator.randrange(1, min(previous_count, count) + 1))
    independent = set(generator.sample(range(count), min(count // 4, count - 8)))
    updated = update_graph(
        generate_graph(previous_count, 8, seed), kept + [None] * (count - len(kept)), seed, independent
    )
    assert is_regular_graph(updated, 8)
    assert all(independent.isdisjoint(updated[vertex]) for vertex in independent)


def test_a_new_member_does_not_inherit_the_neighbors_of_a_removed_one():
    neighbors = generate_graph(500, 8, 0)
    updated = update_graph(neighbors, [None, *range(1, 500)], 1)
    assert len(set(updated[0]) & set(neighbors[0])) <= 1


def test_distances_match_scipy():
    neighbors = generate_graph(300, 8, 0)
    expected = shortest_path(create_adjacency(neighbors), unweighted=True, indices=7)
    assert (compute_distances(np.array(neighbors, dtype=np.int32), 7) == expected).all()


def test_cheater_placement_is_bounded_and_maximal():
    neighbors = generate_graph(100, 8, 0)
    adjacency, cheaters = create_adjacency(neighbors), place_cheaters(neighbors, None, 1)
    counts = adjacency[:, cheaters].sum(axis=1)
    assert counts.max() == 2
    assert 0 not in cheaters
    assert all((counts + adjacency[vertex]).max() == 3 for vertex in set(range(1, 100)) - set(cheaters))
    assert len(place_cheaters(neighbors, 5, 1)) == 5
    with pytest.raises(ValueError, match="cannot place 26 cheaters"):
        place_cheaters(neighbors, 26, 1)
