"""Measure the share of absent members that the privacy rule tolerates, per degree.

Usage: python benchmarks/absence_tolerance.py [--members 1000] [--trials 20] [--degrees 8 9 10]
"""

import argparse
import time

import numpy as np

from peermean.membership.graph import generate_graph
from peermean.protocol.manifest.privacy_rule import REQUIRED_CONNECTIVITY, prune_entries
from peermean.protocol.manifest.spectrum import compute_spectrum
from peermean.testing.placement import place_cheaters

ABSENT_SHARES = (0.05, 0.08, 0.10, 0.12, 0.14, 0.16, 0.18, 0.20, 0.22, 0.24, 0.26, 0.28, 0.30, 0.32, 0.34)


def run_trial(neighbor_array, is_present):
    """Return whether the rule holds as is, the number of pruned members or None, and the CPU seconds."""
    edge_mask = np.ones(neighbor_array.shape, dtype=np.bool_)
    holds_unpruned = compute_spectrum(neighbor_array, is_present).second_smallest > REQUIRED_CONNECTIVITY
    started_at = time.process_time()
    pruning = prune_entries(neighbor_array, is_present, edge_mask)
    while True:
        try:
            next(pruning)
        except StopIteration as completion:
            kept = completion.value
            pruned_count = None if kept is None else int(is_present.sum() - kept.sum())
            return holds_unpruned, pruned_count, time.process_time() - started_at


def print_row(degree, label, trials):
    """Print the summary of `trials` and return whether any of them gave a manifest."""
    pruned_counts = [count for _, count, _ in trials if count is not None]
    pruned = f"{np.mean(pruned_counts):.1f} / {max(pruned_counts)}" if pruned_counts else "-"
    print(
        f"| {degree} | {label} | {sum(holds for holds, _, _ in trials)} | {len(pruned_counts)} | {pruned} "
        f"| {1000 * np.mean([seconds for _, _, seconds in trials]):.0f} |"
    )
    return bool(pruned_counts)


def measure_degree(member_count, degree, trial_count):
    graphs = [generate_graph(member_count, degree, seed) for seed in range(trial_count)]
    arrays = [np.array(graph, dtype=np.int32) for graph in graphs]
    generator = np.random.default_rng(degree)
    for share in ABSENT_SHARES:
        absent_count = round(share * member_count)
        trials = [run_trial(array, generator.permutation(member_count) >= absent_count) for array in arrays]
        if not print_row(degree, f"{share:.0%}", trials):
            break
    coalitions = [np.isin(range(member_count), place_cheaters(graph, None, 0)) for graph in graphs]
    for paused_share in (0.0, 0.05):
        masks = [~coalition & (generator.random(member_count) >= paused_share) for coalition in coalitions]
        label = f"maximal coalition ({np.mean(coalitions):.0%}) and {paused_share:.0%}"
        print_row(degree, label, [run_trial(array, mask) for array, mask in zip(arrays, masks, strict=True)])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--degrees", type=int, nargs="+", default=[8, 9, 10])
    arguments = parser.parse_args()
    print(f"{arguments.members} members; the counts are out of {arguments.trials} graphs\n")
    print("| Degree | Absent | Valid as is | Valid after pruning | Pruned, mean / max | CPU ms |")
    print("|---|---|---|---|---|---|")
    for degree in arguments.degrees:
        measure_degree(arguments.members, degree, arguments.trials)


if __name__ == "__main__":
    main()
