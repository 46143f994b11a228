"""The exposure budget recognizes costs under other lane names."""

import numpy as np
import pytest

from tests.protocol.test_exposure import COSTS, Member, generate_costs, sample_lanes


def rename_lanes(costs, index, step=0.01):
    return {f"{name}/{index}": round(cost / step) * step for name, cost in costs.items()}


@pytest.mark.parametrize(("lane_count", "step"), [(1, 0.01), (3, 1), (200, 0.01), (200, 50), (2000, 1)])
def test_renamed_lanes_share_one_exposure_budget(lane_count, step):
    costs = generate_costs(0, lane_count)
    assert Member().count_accepted([rename_lanes(costs, index, step) for index in range(70)]) == 60


@pytest.mark.parametrize(("kept_count", "added_count"), [(10, 0), (100, 10), (200, 300)])
def test_renamed_part_or_extension_of_an_exhausted_file_is_rejected(kept_count, added_count):
    costs = rename_lanes(sample_lanes(COSTS, kept_count, np.random.default_rng(1)), 0)
    costs |= rename_lanes(generate_costs(1, added_count), 1)
    assert Member().count_accepted([COSTS] * 60 + [costs]) == 60


@pytest.mark.parametrize("step", [1, 10, 25, 100])
def test_unrelated_round_costs_on_other_lanes_keep_their_own_budgets(step):
    member, random = Member(), np.random.default_rng(1)
    for index, lane_count in enumerate([5, 10, 40, 200, 2000] * 30):
        costs = dict(enumerate(random.lognormal(7.3, 0.4, lane_count)))
        assert member.submit_costs(rename_lanes(costs, index, step)).used_count == 1
