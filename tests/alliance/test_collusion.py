"""The key counts and the shift risk of `peermean doctor` agree with direct searches and sampling."""

from itertools import combinations

import numpy as np
import pytest

from benchmarks.shards import count_indexes, create_assignment
from peermean.alliance.collusion import compute_exposure, compute_shift_risk
from peermean.alliance.diagnosis import describe_risks
from peermean.testing.simulator import create_members


@pytest.mark.parametrize("has_outbound_only", [False, True])
@pytest.mark.parametrize("member_count", [9, 12, 16, 20])
def test_key_counts_match_an_exhaustive_search(member_count, has_outbound_only):
    assignment = create_assignment(member_count, 1, has_outbound_only)[2]
    index_counts, exposure = count_indexes(assignment), compute_exposure(assignment)

    def count_exposed(coalition):
        is_captured = index_counts[:, coalition].sum(axis=1) > 16
        return sum(
            is_captured[item.home_shard_index]
            and (is_captured[item.mask_shard_index] or item.issuers[0] in coalition)
            for member, item in enumerate(assignment.placements)
            if member not in coalition
        )

    def exposes_one(size):
        return any(map(count_exposed, combinations(range(member_count), size)))

    def captures_all(size):
        coalitions = np.array(list(combinations(range(member_count), size)))
        return (index_counts[:, coalitions].sum(axis=2) > 16).all(axis=0).any()

    for is_enough, key_count in zip((exposes_one, captures_all), exposure, strict=True):
        assert (is_enough(key_count - 1), is_enough(key_count)) == (False, True)


@pytest.mark.parametrize(("member_count", "colluder_count"), [(40, 8), (900, 150)])
def test_shift_risk_bounds_the_share_of_sampled_coalitions(member_count, colluder_count):
    assignment = create_assignment(member_count, 0)[2]
    is_colluding = np.tile(np.arange(member_count) < colluder_count, (20_000, 1))
    is_colluding = np.random.default_rng(0).permuted(is_colluding, axis=1)
    counts = is_colluding[:, np.array([shard.groups for shard in assignment.shards])].sum(axis=3)
    share = ((counts >= 6).any(axis=(1, 2)) | (counts.sum(axis=2) > 16).any(axis=1)).mean()
    assert 0.01 < share < 1.05 * compute_shift_risk(assignment, colluder_count) < 1.5 * share


@pytest.mark.parametrize("has_outbound_only", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_45_random_colluders_among_900_can_rarely_shift_a_sum(seed, has_outbound_only):
    assert 0 < compute_shift_risk(create_assignment(900, seed, has_outbound_only)[2], 45) < 1e-4


def test_doctor_names_the_key_counts_of_the_roster():
    findings = {finding.subject: finding.message for finding in describe_risks(create_members(9, 8, 0)[1])}
    assert "3 chosen members" in findings["privacy"]
    assert "those of 3 expose every member" in findings["privacy"]
    assert findings["integrity"].endswith("at most 0")
