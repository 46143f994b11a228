import numpy as np
import pytest

from peermean.statistics.submission import create_extreme_submission
from tests.statistics.support import (
    aggregate_submissions,
    create_spec,
    create_submissions,
    generate_costs,
    get_column,
)

QUANTILES = {"first_quartile": 0.25, "median": 0.5, "third_quartile": 0.75}


def compute_exact(field, costs, trim_count):
    if field in QUANTILES:
        return np.quantile(costs, QUANTILES[field]) / 100
    trimmed_count = min(trim_count, (len(costs) - 1) // 2)
    return np.sort(costs)[trimmed_count : len(costs) - trimmed_count].mean() / 100


@pytest.mark.parametrize("seed", range(24))
def test_bounds_contain_the_exact_statistics_whoever_lies(seed):
    generator = np.random.default_rng(seed)
    statistics = [("trimmed_mean",), ("median",), ("mean", "trimmed_mean", "quartiles")][seed % 3]
    spec = create_spec(
        [(400, 6000), (-50, 50), (0, 0.05), (7, 7), (0, 80_000)] * 6,
        statistics=statistics,
        trim_count=int(generator.integers(2, 5)),
        bucket_count=int(generator.integers(2, 40)),
        noise=0.03 * (seed % 2),
    )
    fractions = generator.beta(*generator.uniform(0.2, 9, (2, 1, 30)), (20, 30))
    costs = np.rint(spec.minimums + fractions * (spec.maximums - spec.minimums))
    present = generator.random(costs.shape) < generator.uniform(0.3, 1, 30)
    member_count = int(generator.choice([20, 1000, 100_000]))
    result = aggregate_submissions(spec, create_submissions(costs, present=present), member_count)
    for index, lane in enumerate(result.decode_lanes(byzantine_bound=3)):
        values = np.sort(costs[present[:, index], index])
        for field in ("trimmed_mean", *QUANTILES):
            if not isinstance(estimate := getattr(lane, field), float):
                continue
            tolerance, influence, lower, upper = (
                getattr(lane, f"{field}_{bound}") for bound in ("tolerance", "influence", "lower", "upper")
            )
            assert abs(estimate - compute_exact(field, values, spec.trim_count)) <= tolerance + 1e-9
            for honest in (values[1:], values[:-1]):
                assert abs(estimate - compute_exact(field, honest, spec.trim_count)) <= influence + 1e-9
            for honest in (values, values[3:], values[:-3], values[1:-2]):
                assert lower - 1e-9 <= compute_exact(field, honest, spec.trim_count) <= upper + 1e-9


@pytest.mark.parametrize("liar_count", [0, 1, 2])
@pytest.mark.parametrize("field", ["trimmed_mean", "median"])
def test_median_error_against_the_honest_mean_is_below_3_percent(field, liar_count):
    spec = create_spec([(400, 6000)] * 300, statistics=("mean", field))
    costs = generate_costs(np.random.default_rng(1), 18, 300)
    submissions = create_submissions(costs) + [create_extreme_submission(spec)] * liar_count
    lanes = aggregate_submissions(spec, submissions).decode_lanes()
    assert np.median(np.abs(get_column(lanes, field) * 100 / costs.mean(axis=0) - 1)) < 0.03


@pytest.mark.parametrize("member_count", [14, 1000, 100_000])
def test_opened_values_do_not_depend_on_how_extreme_the_trimmed_costs_are(member_count):
    spec = create_spec([(400, 6000)], statistics=("trimmed_mean",))
    views = []
    for lowest, highest in ((40_000, 600_000), (60_000, 400_000)):
        costs = [lowest, lowest + 5000, *range(160_000, 200_000, 4000), highest - 5000, highest]
        result = aggregate_submissions(spec, create_submissions(np.array(costs)[:, np.newaxis]), member_count)
        is_opened = np.isin(result.layout.position_groups, np.flatnonzero(result.opened_groups))
        views.append((result.opened_groups.tolist(), result.total[is_opened].tolist(), result.decode_lanes()))
    assert views[0] == views[1]


def test_nothing_is_opened_on_a_thin_lane():
    spec = create_spec([(400, 6000)] * 2, statistics=("mean", "quartiles"))
    present = [[True, index < 4] for index in range(9)]
    submissions = create_submissions(generate_costs(np.random.default_rng(2), 9, 2), present=present)
    result = aggregate_submissions(spec, submissions)
    assert result.opened_groups.reshape(-1, 2).any(axis=0).tolist() == [True, False]
    assert result.decode_lanes()[1].median is None
