"""What a roster's size and degree mean for absences."""

import numpy as np

from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.membership.roster import Roster
from peermean.protocol.liveness.witness import compute_vote_write_counts, list_witness_groups

SAMPLE_COUNT = 200
REQUIRED_SUCCESS_SHARE = 0.95


def estimate_tolerated_absence(roster: Roster) -> int:
    """Return how many random members may be absent so that 95% of such sessions still have a quorum.

    A member votes and reports only if enough of one of its witness groups are present. A result needs the
    quorum of votes, and the read quorum of every shard.
    """
    generator = np.random.default_rng(0)
    # Members leave in the order of their rank. Each acts until it or one witness too many has left.
    ranks = np.array([generator.permutation(roster.member_count) for _ in range(SAMPLE_COUNT)])
    last_ranks = np.empty_like(ranks)
    for member in range(roster.member_count):
        groups = list_witness_groups(roster, member)
        witness_ranks = [
            np.sort(ranks[:, groups[index]])[:, -write_count]
            for index, write_count in compute_vote_write_counts(roster, groups).items()
        ]
        last_ranks[:, member] = np.minimum(ranks[:, member], np.max(witness_ranks, axis=0))
    limits = np.sort(last_ranks)[:, -roster.quorum]
    for shard in roster.shard_assignment.shards:
        limits = np.minimum(limits, np.sort(last_ranks[:, shard.holders])[:, -READ_QUORUM])
    return int(np.quantile(limits, 1 - REQUIRED_SUCCESS_SHARE, method="lower"))
