"""Simulate ring masks, guest dealings and the closure rule at degree 8, and compute the shift risks.

It simulates graphs only, and runs no protocol code. See journal/absence-design.md.

Usage: python -m benchmarks.absence_ring [--trials 100] [--members 1000]
"""

import argparse
import math
from collections import Counter

import numpy as np

from benchmarks.absence_design import compute_tail
from peermean.membership.graph import FAULT_BOUND, generate_graph

DEGREE = 8
RECEIPT_THRESHOLD = 2 * FAULT_BOUND + 1
MAX_GUEST_COUNT = 6
# (label, has guest dealings)
DESIGNS = (("ring", False), ("ring and parents", True))


def select_ring(neighbors):
    """Return the centers of a greedy maximal set of disjoint neighborhoods."""
    centers, covered = [], set()
    for center, row in enumerate(neighbors):
        if covered.isdisjoint(row):
            centers.append(center)
            covered.update(row)
    return centers


def select_coalition(neighbors, generator):
    """Return a greedy maximal set with at most FAULT_BOUND members in every neighborhood."""
    counts, coalition = Counter(), set()
    for member in generator.permutation(len(neighbors)).tolist():
        if all(counts[peer] < FAULT_BOUND for peer in neighbors[member]):
            coalition.add(member)
            counts.update(neighbors[member])
    return coalition


def select_parents(neighbors, live, issuers):
    """Map each live non-issuer to its live neighbor with the most other live neighbors, if it has 5."""
    parents = {}
    for guest in sorted(live - issuers):
        counts = {parent: len(neighbors[parent] & live) - 1 for parent in neighbors[guest] & live}
        if counts and max(counts.values()) >= RECEIPT_THRESHOLD:
            parents[guest] = max(counts, key=counts.get)
    return parents


def compute_closure(groups, entries, root):
    """Grow `root` by each entry with more than FAULT_BOUND accepted members in one of its `groups`."""
    accepted = set(root)
    while added := {
        member
        for member in entries - accepted
        if any(len(group & accepted) > FAULT_BOUND for group in groups[member])
    }:
        accepted |= added
    return accepted


def run_trial(neighbors, live, has_parents, late_failures):
    """Return the counted set, and the issuers."""
    issuers = {member for member in live if len(neighbors[member] & live) >= RECEIPT_THRESHOLD}
    parents = select_parents(neighbors, live, issuers) if has_parents else {}
    issuers -= late_failures
    entries = issuers | {guest for guest, parent in parents.items() if parent in issuers} - late_failures
    groups = {member: [neighbors[member] & issuers] if member in issuers else [] for member in entries}
    guest_counts = Counter()
    for guest in sorted(entries - issuers):
        group = {peer for peer in neighbors[parents[guest]] & issuers if guest_counts[peer] < MAX_GUEST_COUNT}
        guest_counts.update(group)
        groups[guest].append(group)
    ring = [neighbors[center] & issuers for center in select_ring(neighbors)]
    counted = set()
    pairs = list(zip(ring, ring[1:] + ring[:1], strict=True)) if len(ring) > 1 else []
    for first, second in pairs:
        for member in first:
            groups[member].append(second)
        for member in second:
            groups[member].append(first)
    for first, second in pairs:
        if min(len(first), len(second)) > FAULT_BOUND and not first <= counted:
            counted = max(counted, compute_closure(groups, entries, first | second), key=len)
    return counted, issuers


def compute_mixing_connectivity(neighbors, issuers):
    """Return lambda_2 of the subgraph on `issuers`."""
    vertices = sorted(issuers)
    adjacency = np.zeros((len(neighbors), len(neighbors)))
    for vertex in vertices:
        adjacency[vertex, list(neighbors[vertex])] = 1
    adjacency = adjacency[np.ix_(vertices, vertices)]
    return np.linalg.eigvalsh(np.diag(adjacency.sum(axis=1)) - adjacency)[1]


def print_absence(member_count, trial_count):
    graphs = [[set(row) for row in generate_graph(member_count, DEGREE, seed)] for seed in range(trial_count)]
    quorum = (member_count + FAULT_BOUND * member_count // DEGREE) // 2 + 1
    ring_size = np.mean([len(select_ring(graph)) for graph in graphs])
    print(f"{member_count} members, {ring_size:.1f} neighborhoods in the ring")
    print("| Design | Absent, late | Finished | Counted %: mean, least | Voting % | Least mixing lambda_2 |")
    cases = ((0.05, 0), (0.15, 0), (0.20, 0), (0.25, 0), (0.20, 0.05), (0.27, 0), (0.30, 0), ("coalition", 0))
    for label, has_parents in DESIGNS:
        for share, late_share in cases:
            generator = np.random.default_rng(0)
            rows, connectivities = [], []
            for neighbors in graphs:
                order = generator.permutation(member_count).tolist()
                absent = (
                    select_coalition(neighbors, generator)
                    if share == "coalition"
                    else set(order[: round(share * member_count)])
                )
                live = set(order) - absent
                late_failures = set(order[::-1][: round(late_share * member_count)])
                counted, issuers = run_trial(neighbors, live, has_parents, late_failures)
                live -= late_failures
                voter_count = sum(len(neighbors[member] & live) >= RECEIPT_THRESHOLD for member in live)
                is_finished = min(voter_count, len(counted)) >= quorum
                rows.append((is_finished, 100 * len(counted) / len(live), 100 * voter_count / member_count))
                if len(connectivities) < 20:
                    connectivities.append(compute_mixing_connectivity(neighbors, issuers))
            mean, least = np.mean(rows, axis=0), np.min(rows, axis=0)
            print(
                f"| {label} | {share}, {late_share} | {mean[0]:.0%} | {mean[1]:.2f}, {least[1]:.2f} "
                f"| {mean[2]:.1f} | {min(connectivities):.2f} |"
            )


def print_risks():
    """Print 1 - exp(-expected count) of the bad committees, with 45 cheaters among 900 members."""
    expected_counts = {
        "cheating dealer, 3 of 8": 45 * compute_tail(44, 8, 3),
        "cheating dealer, 3 of 8 in each of 3 committees": 45 * compute_tail(44, 8, 3) ** 3,
        "cheating dealer, 9 of 26": 45 * compute_tail(44, 26, 9),
    }
    for size, threshold in ((8, 3), (8, 5), (26, 9), (26, 10), (26, 11), (16, 8), (16, 9), (24, 11)):
        expected_counts[f"any member, {threshold} of {size}"] = 900 * compute_tail(45, size, threshold)
    for label, expected_count in expected_counts.items():
        print(f"{label}: {-math.expm1(-expected_count):.1e}")
    print(f"4 cheaters among 13 holders: {compute_tail(45, 13, 4):.4f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=100)
    parser.add_argument("--members", type=int, default=1000)
    arguments = parser.parse_args()
    print_risks()
    print_absence(arguments.members, arguments.trials)


if __name__ == "__main__":
    main()
