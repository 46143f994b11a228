"""Availability, collusion risk and exposure of the product's shards: `python -m benchmarks.shards`."""

import time

import numpy as np
from scipy.stats import hypergeom

from peermean.crypto.sharing.parameters import (
    GROUP_SIZE,
    GROUP_THRESHOLD,
    PRIVACY_THRESHOLD,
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


def compute_shift_risk(assignment, colluder_count):
    """Bound the chance that random colluders hold a certificate or 17 indexes of a shard without overlap."""
    member_count = len(assignment.placements)
    assert count_indexes(assignment).max() == 1
    group_risk = hypergeom.sf(GROUP_THRESHOLD - 1, member_count, colluder_count, GROUP_SIZE)
    holder_count = len(assignment.shards[0].holders)
    shard_risk = hypergeom.sf(PRIVACY_THRESHOLD, member_count, colluder_count, holder_count)
    return len(assignment.groups) * group_risk + len(assignment.shards) * shard_risk


def count_exposing_keys(index_counts):
    """Return a greedy upper bound on the number of members with 17 indexes in every row."""
    deficits, remaining = np.full(len(index_counts), PRIVACY_THRESHOLD + 1), index_counts.copy()
    key_count = 0
    while deficits.any():
        member = np.minimum(remaining, deficits[:, None]).sum(axis=0).argmax()
        deficits = np.maximum(deficits - remaining[:, member], 0)
        remaining[:, member] = 0
        key_count += 1
    return key_count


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
                min(count_exposing_keys(row[None]) for row in counts),
                count_exposing_keys(counts),
                counts[:, list(outbound_only)].sum(axis=1).max(),
                counts.sum(axis=0).max(),
            )
        )
    means, minimums, maximums = np.mean(rows, axis=0), np.min(rows, axis=0), np.max(rows, axis=0)
    cells = [member_count, len(outbound_only), *(f"{value:.2%}" for value in means[:3])]
    print("", *cells, *map(int, (*minimums[3:5], *maximums[5:])), "", sep=" | ")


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
        f"{count_exposing_keys(counts)} keys for all shards, busiest holder {counts.sum(axis=0).max()}, "
        f"{counts[:, list(outbound_only)].sum()} outbound-only indexes"
    )


def main():
    print("members, outbound-only; batches and acknowledgements at 25% absent; batches at 30%;")
    print("fewest keys for one shard and for all; most indexes: outbound-only in a shard, and of one member")
    for member_count in (9, 12, 20, 40, 100, 200, 500, 1000, 4000):
        for has_outbound_only in (False, True):
            print_size(member_count, has_outbound_only)
    print(f"shift risk of 45 colluders among 900: {compute_shift_risk(create_assignment(900, 0)[2], 45):.1e}")
    for has_outbound_only in (False, True):
        print_year_of_amendments(has_outbound_only)
    for member_count in (1000, 10_000):
        neighbors, start_seconds = generate_graph(member_count, 8, 0), time.process_time()
        select_shards(neighbors, set(), 0)
        print(f"selection for {member_count} members: {time.process_time() - start_seconds:.3f} s of CPU")


if __name__ == "__main__":
    main()
