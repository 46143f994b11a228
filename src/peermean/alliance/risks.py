"""What a roster's size and degree mean for absences and for cheaters beyond the fault bound."""

import math

import numpy as np

from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.liveness.witness import list_witness_groups

SAMPLE_COUNT = 200
REQUIRED_SUCCESS_SHARE = 0.95


def estimate_tolerated_absence(roster: Roster) -> int:
    """Return how many random members may be absent so that 95% of such sessions still have a quorum.

    A member votes only if 2F + 1 members of one of its witness groups are present.
    """
    generator = np.random.default_rng(0)
    limits = []
    members, degree = range(roster.member_count), roster.neighbor_array.shape[1]
    groups = [(member, group) for member in members for group in list_witness_groups(roster, member)[1:]]
    owners = np.array([member for member, _ in groups], np.intp)
    substitutes = np.array([group for _, group in groups], np.intp).reshape(-1, degree - 1)
    for _ in range(SAMPLE_COUNT):
        # Members leave in the order of their rank. Each votes until it or one neighbor too many has left.
        ranks = generator.permutation(roster.member_count)
        witness_ranks = np.sort(ranks[roster.neighbor_array], axis=1)[:, -RECEIPT_THRESHOLD]
        np.maximum.at(witness_ranks, owners, np.sort(ranks[substitutes], axis=1)[:, -RECEIPT_THRESHOLD])
        limits.append(np.sort(np.minimum(ranks, witness_ranks))[-roster.quorum])
    return int(np.quantile(limits, 1 - REQUIRED_SUCCESS_SHARE, method="lower"))


def compute_capture_probability(other_count: int, cheater_count: int, size: int, threshold: int) -> float:
    """Return the probability that `size` of `other_count` members include `threshold` or more cheaters."""
    return sum(
        math.comb(cheater_count, count) * math.comb(other_count - cheater_count, size - count)
        for count in range(threshold, size + 1)
    ) / math.comb(other_count, size)


def compute_shift_risk(member_count: int, degree: int, cheater_count: int) -> float:
    """Return the probability that a random cheater has F + 1 cheating neighbors, and so can shift any sum.

    It treats the cheaters as independent.
    """
    if cheater_count == 0:
        return 0.0
    probability = compute_capture_probability(member_count - 1, cheater_count - 1, degree, FAULT_BOUND + 1)
    return 1 - (1 - probability) ** cheater_count
