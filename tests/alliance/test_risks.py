"""The figures of `peermean doctor` agree with direct sampling on the roster's graph."""

import numpy as np

from peermean.alliance.risks import estimate_tolerated_absence
from peermean.protocol.liveness.witness import compute_vote_write_counts, list_witness_groups
from peermean.testing.cheaters.trials import get_roster

MEMBER_COUNT = 100


def sample_subsets(size):
    generator = np.random.default_rng(1)
    return [generator.permutation(MEMBER_COUNT) < size for _ in range(2000)]


def test_tolerated_absence_is_where_the_quorum_starts_to_fail():
    roster = get_roster(MEMBER_COUNT)

    def compute_quorum_share(absent_count):
        is_present = ~np.array(sample_subsets(absent_count))
        can_act = np.zeros_like(is_present)
        for member in range(MEMBER_COUNT):
            groups = list_witness_groups(roster, member)
            for index, write_count in compute_vote_write_counts(roster, groups).items():
                is_witnessed = is_present[:, groups[index]].sum(axis=1) >= write_count
                can_act[:, member] |= is_present[:, member] & is_witnessed
        index_counts = [can_act[:, shard.holders].sum(axis=1) for shard in roster.shard_assignment.shards]
        return np.mean((can_act.sum(axis=1) >= roster.quorum) & (np.min(index_counts, axis=0) >= 36))

    absent_count = estimate_tolerated_absence(roster)
    assert compute_quorum_share(absent_count) > 0.93
    assert compute_quorum_share(absent_count + 2) < 0.93
