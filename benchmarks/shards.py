"""Availability, collusion risk and exposure of the product's shards: `python -m benchmarks.shards`."""

import math
import time

import numpy as np

from peermean.alliance.collusion import compute_exposure, compute_shift_risk
from peermean.crypto.sharing.parameters import (
    GROUP_THRESHOLD,
    READ_QUORUM,
    WRITE_QUORUM,
)
from peermean.membership.graph import (
    generate_graph,
    get_max_independent_count,
    redraw_until_independent,
    update_graph,
)
from peermean.membership.shard_selection import select_shards, update_shards

SEED_COUNT = 12
TRIAL_COUNT = 4000


def create_assignment(member_count, seed, has_outbound_only=False, degree=8):
    """Return the graph, the outbound-only members and the assignment."""
    outbound_only = set(range(get_max_independent_count(member_count, degree) * has_outbound_only))
    neighbors = generate_graph(member_count, degree, seed, outbound_only)
    neighbors = redraw_until_independent(neighbors, seed, outbound_only)
    return neighbors, outbound_only, select_shards(neighbors, outbound_only, seed)


def count_indexes(assignment):
    """Return the number of share indexes by shard and member."""
    member_count = len(assignment.placements)
    return np.array([np.bincount(shard.holders, minlength=member_count) for shard in assignment.shards])


def estimate_availability(assignment, absent_share, seed):
    """Return the shares of batches that finish and of submissions that are acknowledged."""
    member_count = len(assignment.placements)
    is_live = np.arange(member_count) >= int(absent_share * member_count)
    is_live = np.random.default_rng(seed).permuted(np.tile(is_live, (TRIAL_COUNT, 1)), axis=1)
    group_counts = is_live[:, np.array([shard.groups for shard in assignment.shards])].sum(axis=3)
    has_group, shard_counts = (group_counts >= GROUP_THRESHOLD).any(axis=(1, 2)), group_counts.sum(axis=2)
    is_finished = (shard_counts >= READ_QUORUM).all(axis=1) & has_group
    return is_finished.mean(), ((shard_counts >= WRITE_QUORUM) & has_group[:, None]).mean()


def replace_member(neighbors, outbound_only, assignment, member, seed):
    """Return the graph and the assignment after a new member has taken the index of `member`."""
    previous_indexes = [None if index == member else index for index in range(len(neighbors))]
    neighbors = update_graph(neighbors, previous_indexes, seed, outbound_only)
    return neighbors, update_shards(assignment, previous_indexes, neighbors, outbound_only, seed)


def print_size(member_count, has_outbound_only):
    rows = []
    for seed in range(SEED_COUNT):
        _, outbound_only, assignment = create_assignment(member_count, seed, has_outbound_only)
        counts = count_indexes(assignment)
        rows.append(
            (
                *estimate_availability(assignment, 0.25, seed),
                estimate_availability(assignment, 0.3, seed)[0],
                *compute_exposure(assignment),
                counts[:, list(outbound_only)].sum(axis=1).max(),
                counts.sum(axis=0).max(),
            )
        )
    means, minimums, maximums = np.mean(rows, axis=0), np.min(rows, axis=0), np.max(rows, axis=0)
    cells = [member_count, len(outbound_only), *(f"{value:.2%}" for value in means[:3])]
    risks = [
        f"{compute_shift_risk(assignment, math.ceil(share * member_count)):.1e}" for share in (0.05, 0.1)
    ]
    print("", *cells, *map(int, (*minimums[3:5], *maximums[5:])), *risks, "", sep=" | ")


def print_year_of_amendments(has_outbound_only):
    neighbors, outbound_only, assignment = create_assignment(900, 0, has_outbound_only)
    changed_count = 0
    for seed, member in enumerate(np.random.default_rng(0).permutation(900)[:225], start=1):
        previous = assignment
        neighbors, assignment = replace_member(neighbors, outbound_only, assignment, member, seed)
        changed_count += sum(group not in previous.groups or member in group for group in assignment.groups)
    counts = count_indexes(assignment)
    print(
        f"225 replacements among 900, {len(outbound_only)} outbound-only: {changed_count} changed groups, "
        f"{compute_exposure(assignment).all_members_key_count} keys for all shards, "
        f"busiest holder {counts.sum(axis=0).max()}, "
        f"{counts[:, list(outbound_only)].sum()} outbound-only indexes"
    )


def main():
    print("members, outbound-only; batches and acknowledgements at 25% absent; batches at 30%;")
    print(
        "fewest keys for one member and for all; most indexes: outbound-only in a shard, and of one member;"
    )
    print("shift risk of 5% and of 10% random colluders")
    for member_count in (9, 12, 20, 40, 100, 200, 500, 900, 1000, 4000):
        for has_outbound_only in (False, True):
            print_size(member_count, has_outbound_only)
    for has_outbound_only in (False, True):
        print_year_of_amendments(has_outbound_only)
    for member_count in (1000, 10_000):
        neighbors, start_seconds = generate_graph(member_count, 8, 0), time.process_time()
        select_shards(neighbors, set(), 0)
        print(f"selection for {member_count} members: {time.process_time() - start_seconds:.3f} s of CPU")


if __name__ == "__main__":
    main()
