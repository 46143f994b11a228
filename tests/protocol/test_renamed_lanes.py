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


@pytest.mark.parametrize("lane_count", [5, 200, 2000])
def test_renamed_lanes_with_drifting_costs_share_one_exposure_budget(lane_count):
    costs = generate_costs(0, lane_count)
    cost_sets = [
        {f"{name}/{index}": cost * 1.0002**index for name, cost in costs.items()} for index in range(70)
    ]
    assert Member().count_accepted(cost_sets) == 60


@pytest.mark.parametrize(("lane_count", "jitter"), [(20, 0.004), (200, 0.002), (2000, 0.001)])
def test_renamed_lanes_with_varying_costs_share_one_exposure_budget(lane_count, jitter):
    random = np.random.default_rng(1)
    costs = random.lognormal(7.3, 0.4, lane_count)
    varied_costs = costs * random.uniform(1 - jitter, 1 + jitter, (70, lane_count))
    cost_sets = [rename_lanes(dict(enumerate(row)), index) for index, row in enumerate(varied_costs)]
    assert Member().count_accepted(cost_sets) == 60


@pytest.mark.parametrize("kept_count", [40, 399])
def test_renamed_part_of_an_exhausted_file_with_duplicate_costs_is_rejected(kept_count):
    costs = {f"{name} {direction}": cost for name, cost in COSTS.items() for direction in ("out", "back")}
    part = rename_lanes(sample_lanes(costs, kept_count, np.random.default_rng(1)), 0)
    assert Member().count_accepted([costs] * 60 + [part]) == 60


@pytest.mark.parametrize(
    ("minimum", "maximum", "step"), [(1000, 3000, 0.01), (1000, 2200, 1), (1500, 1520, 0.01)]
)
def test_unrelated_dense_costs_on_other_lanes_keep_their_own_budgets(minimum, maximum, step):
    member, random = Member(), np.random.default_rng(1)
    for index, lane_count in enumerate([2, 10, 200, 2000] * 30):
        costs = dict(enumerate(random.uniform(minimum, maximum, lane_count)))
        assert member.submit_costs(rename_lanes(costs, index, step)).used_count == 1


@pytest.mark.parametrize("endings", [(49, 99), (95, 99), (24.99, 49.5, 99.95)])
def test_unrelated_prices_with_few_endings_keep_their_own_budgets(endings):
    member, random = Member(), np.random.default_rng(1)
    for index, lane_count in enumerate([10, 50, 200] * 30):
        costs = 100 * random.integers(8, 30, lane_count) + random.choice(endings, lane_count)
        assert member.submit_costs(rename_lanes(dict(enumerate(costs)), index)).used_count == 1
