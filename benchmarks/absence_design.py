"""Compare dealing designs: counted share under absence, risk of an undetected shift, and kernel costs.

It simulates graphs only, and runs no protocol code. See journal/absence-design.md.

Usage: python benchmarks/absence_design.py [--trials 5]
"""

import argparse
import itertools
import math
import timeit

import numpy as np

from peermean.crypto.field import expand_seed
from peermean.crypto.fingerprint import Challenge
from peermean.membership.graph import FAULT_BOUND, generate_graph

MEMBER_COUNT = 1000
RISK_MEMBER_COUNT = 900
BATCH_LENGTH = 160_000
MIXING_DEGREE = 8
# (degree, role count, signers per seed, masks issued per member)
DESIGNS = ((8, 5, 3, 8), (12, 5, 3, 12), (16, 7, 4, 6), (24, 13, 9, 6), (26, 13, 9, 6), (32, 13, 9, 6))


def compute_capture_probability(other_count, cheater_count, size, threshold):
    """Return the probability that `size` of `other_count` members include `threshold` or more cheaters."""
    return sum(
        math.comb(cheater_count, count) * math.comb(other_count - cheater_count, size - count)
        for count in range(threshold, size + 1)
    ) / math.comb(other_count, size)


def compute_tail(cheater_count, committee_size, threshold):
    """Return the probability that a committee has at least `threshold` of `cheater_count` other cheaters."""
    return compute_capture_probability(RISK_MEMBER_COUNT - 1, cheater_count, committee_size, threshold)


def compute_shift_risk(share, committee_size, threshold):
    """Return the union bound on some cheater having `threshold` cheaters in its committee."""
    cheater_count = round(share * RISK_MEMBER_COUNT)
    return min(1.0, cheater_count * compute_tail(cheater_count - 1, committee_size, threshold))


def list_shuffled_edges(neighbors, generator):
    edges = [(vertex, neighbor) for vertex, row in enumerate(neighbors) for neighbor in row]
    return [edges[index] for index in generator.permutation(len(edges))]


def select_mask_edges(edges, degree, mask_count):
    """Return the adjacency matrix of greedily chosen (issuer, user) pairs, at most one per edge."""
    matrix = np.zeros((MEMBER_COUNT, MEMBER_COUNT), dtype=np.bool_)
    issued_counts, used_counts = [0] * MEMBER_COUNT, [0] * MEMBER_COUNT
    for issuer, user in edges:
        has_capacity = issued_counts[issuer] < mask_count and used_counts[user] < mask_count
        if degree == mask_count or (has_capacity and not matrix[user, issuer]):
            matrix[issuer, user] = True
            issued_counts[issuer] += 1
            used_counts[user] += 1
    return matrix | matrix.T


def select_mixing_edges(edges, is_dealer):
    """Return a greedy subgraph on `is_dealer`. A second pass adds edges at vertices that stay sparse."""
    matrix = np.zeros((MEMBER_COUNT, MEMBER_COUNT), dtype=np.bool_)
    degrees = [0] * MEMBER_COUNT
    for caps in ((MIXING_DEGREE, MIXING_DEGREE), (MIXING_DEGREE - 1, MIXING_DEGREE + 1)):
        for first, second in edges:
            has_capacity = degrees[first] < caps[0] and degrees[second] < caps[1]
            if has_capacity and is_dealer[first] and is_dealer[second] and not matrix[first, second]:
                matrix[first, second] = matrix[second, first] = True
                degrees[first] += 1
                degrees[second] += 1
    return matrix


def compute_connectivity(matrix, is_kept):
    adjacency = matrix[np.ix_(is_kept, is_kept)].astype(np.float64)
    return np.linalg.eigvalsh(np.diag(adjacency.sum(axis=1)) - adjacency)[1]


def run_trial(neighbors, design, is_live, generator):
    """Return the counted share of the live members, the voting share of all, and both graphs' lambda_2."""
    degree, role_count, _, mask_count = design
    edges = list_shuffled_edges(neighbors, generator)
    has_entry = is_live & (is_live[np.array(neighbors)].sum(axis=1) >= role_count)
    mask_graph = select_mask_edges(edges, degree, mask_count)
    is_kept = has_entry.copy()
    while (is_sparse := is_kept & (mask_graph[:, is_kept].sum(axis=1) <= FAULT_BOUND + 1)).any():
        is_kept &= ~is_sparse
    if is_kept.sum() <= degree:
        return 0.0, has_entry.mean(), 0.0, 0.0
    backbone = select_mixing_edges(edges, np.ones(MEMBER_COUNT, dtype=np.bool_))
    edges.sort(key=lambda edge: not backbone[edge])
    return (
        is_kept.sum() / is_live.sum(),
        has_entry.mean(),
        compute_connectivity(mask_graph, is_kept),
        compute_connectivity(select_mixing_edges(edges, is_kept), is_kept),
    )


def print_absence(trial_count):
    print("| Degree, roles | Absent | Counted % | Voting % | Least mask lambda_2 | Least mixing lambda_2 |")
    for design in DESIGNS:
        graphs = [generate_graph(MEMBER_COUNT, design[0], seed) for seed in range(trial_count)]
        generator = np.random.default_rng(design[0])
        for share in (0.05, 0.25, 0.30, 0.35):
            masks = [generator.permutation(MEMBER_COUNT) >= share * MEMBER_COUNT for _ in graphs]
            rows = [
                run_trial(graph, design, mask, generator) for graph, mask in zip(graphs, masks, strict=True)
            ]
            mean, least = np.mean(rows, axis=0), np.min(rows, axis=0)
            print(
                f"| {design[0]}, {design[1]} | {share:.0%} | {100 * mean[0]:.2f} | {100 * mean[1]:.1f} "
                f"| {least[2]:.2f} | {least[3]:.2f} |"
            )


def print_risks():
    print("| Committee | Cheaters for a shift | 5% cheat | 10% cheat |")
    committees = [(degree, signer_count) for degree, _, signer_count, _ in DESIGNS]
    for size, threshold in [*committees, (20, 8), (32, 10), (16, 8)]:
        risks = [compute_shift_risk(share, size, threshold) for share in (0.05, 0.10)]
        print(f"| {size} | {threshold} | {risks[0]:.1e} | {risks[1]:.1e} |")
    for holder_count in (5, 8, 13):
        print(
            f"3 cheaters among {holder_count} holders, 5% cheating: {compute_tail(45, holder_count, 3):.4f}"
        )


def print_costs():
    seed = bytes(32)
    vector, challenge = expand_seed(seed, BATCH_LENGTH), Challenge(seed, BATCH_LENGTH)
    kernels = {
        "expansion": lambda: expand_seed(seed, BATCH_LENGTH),
        "fingerprint": lambda: challenge.compute_fingerprint(vector),
    }
    for name, kernel in kernels.items():
        times = sorted(timeit.repeat(kernel, number=20, repeat=9))
        print(f"{name} of {BATCH_LENGTH} elements: median {50 * times[4]:.3f} ms")


def verify_role_table():
    """Check that the 13 translates of {0, 1, 3, 9} contain every pair of roles."""
    blocks = [{(start + offset) % 13 for offset in (0, 1, 3, 9)} for start in range(13)]
    for pair in itertools.combinations(range(13), 2):
        if not any(block.issuperset(pair) for block in blocks):
            raise ValueError(f"roles {pair} together hold every seed")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=5)
    verify_role_table()
    print_costs()
    print_risks()
    print_absence(parser.parse_args().trials)


if __name__ == "__main__":
    main()
