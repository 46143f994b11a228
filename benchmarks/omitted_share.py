"""Estimate how many live members a cheating coordinator can omit before objections cost it the quorum.

It simulates graphs only, and runs no protocol code. See journal/omissions.md.

Usage: python -m benchmarks.omitted_share [--trials 10] [--members 1000]
"""

import argparse

import numpy as np

from benchmarks.absence_ring import DEGREE, RECEIPT_THRESHOLD, select_parents
from peermean.membership.graph import FAULT_BOUND, generate_graph

# (absent share, cheating share)
POPULATIONS = ((0, 0), (0, 0.05), (0, 0.15), (0.1, 0.05), (0.2, 0.05), (0.25, 0), (0.25, 0.05))
# (label, omitted neighbors that a voter tolerates, parents object, victims are chosen greedily)
RULES = (
    ("random victims", 0, True, False),
    ("greedy victims", 0, True, True),
    ("greedy, guests cost no vote", 0, False, True),
    ("greedy, F tolerated", FAULT_BOUND, True, True),
)


def compute_omitted_share(neighbors, population, rule, generator):
    """Return the omitted share of the live members, or NaN if they have no quorum at all."""
    count, (absent_share, cheating_share) = len(neighbors), population
    _, tolerated_count, do_parents_object, is_greedy = rule
    quorum = (count + FAULT_BOUND * count // DEGREE) // 2 + 1
    is_live = generator.permutation(count) >= absent_share * count
    is_voter = is_live & (is_live[neighbors].sum(axis=1) >= RECEIPT_THRESHOLD)
    is_honest = generator.permutation(count) >= cheating_share * count
    if is_voter.sum() < quorum:
        return np.nan
    objectors = np.zeros((count, count), np.float32)
    objectors[np.arange(count)[:, None], neighbors] = is_voter[:, None]
    live, voters = (set(np.flatnonzero(mask).tolist()) for mask in (is_live, is_voter))
    is_candidate = is_voter & is_honest
    for guest, parent in select_parents([set(row) for row in neighbors.tolist()], live, voters).items():
        objectors[guest, parent], is_candidate[guest] = do_parents_object, is_honest[guest]
    objectors *= is_voter & is_honest
    omitted_counts, victim_count, entry_count = np.zeros(count), 0, int(is_voter.sum())
    while is_candidate.any() and entry_count > quorum:
        costs = objectors @ (omitted_counts == tolerated_count) * is_greedy + generator.random(count)
        victim = np.where(is_candidate, costs, np.inf).argmin()
        omitted_counts += objectors[victim]
        if np.count_nonzero(is_voter & (omitted_counts <= tolerated_count)) < quorum:
            break
        is_candidate[victim] = False
        victim_count, entry_count = victim_count + 1, entry_count - int(is_voter[victim])
    return victim_count / len(live)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--members", type=int, default=1000)
    options = parser.parse_args()
    generator = np.random.default_rng(0)
    graphs = [np.array(generate_graph(options.members, DEGREE, seed)) for seed in range(options.trials)]
    for population in POPULATIONS:
        for rule in RULES:
            shares = [compute_omitted_share(graph, population, rule, generator) for graph in graphs]
            print(
                f"{population[0]:.0%} absent, {population[1]:.0%} cheating, {rule[0]}: "
                f"mean {np.nanmean(shares):.1%}, most {np.nanmax(shares):.1%}"
            )


if __name__ == "__main__":
    main()
