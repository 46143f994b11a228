"""Protected sessions with wide ranges, huge catalogs, and costs of any magnitude or precision."""

import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.protected.bands import Bands
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.spec import Objective
from peermean.statistics.submission import Submission
from peermean.statistics.validation import validate_spec
from peermean.testing.topic import Topic
from tests.statistics.markets import compute_errors
from tests.statistics.pooling import create_topics, get_columns, run_sessions
from tests.statistics.support import create_spec, create_submissions
from tests.statistics.test_forgeries import is_verified

CURVES = Objective("curve", max_slope=1e9, grid_size=2)
MAX_COST = 2**44 // 100
# One seed's persistent factors move all lanes together.
SEED_COUNT = 16


def generate_costs(lane_count, center):
    generator = np.random.default_rng(0)
    return np.rint(
        center * generator.uniform(0.7, 1.3, lane_count) * generator.lognormal(0, 0.15, (12, lane_count))
    )


@pytest.mark.parametrize(("maximum", "center"), [(10**6, 40_000), (MAX_COST, 500), (MAX_COST, 10**12)])
def test_a_wide_range_does_not_distort_the_first_means_of_a_large_catalog(maximum, center):
    costs, spec = generate_costs(2000, center), create_spec([(0, maximum)] * 2000, mode="protected")
    means = get_columns(run_sessions(create_topics(SEED_COUNT), spec, create_submissions(costs)), "mean")
    errors = [compute_errors(row, costs.mean(axis=0) / 100) for row in means]
    assert min(map(len, errors)) > 1990
    assert np.median(np.concatenate(errors)) < 2


def test_a_mean_in_a_coarse_step_of_a_huge_catalog_is_withheld_once():
    costs, spec = generate_costs(30_000, 40_000), create_spec([(0, 10**6)] * 30_000, mode="protected")
    topic = Topic(12)
    first, second = (topic.run_session(spec, create_submissions(costs)) for _ in range(2))
    assert np.mean([lane.withheld_reason == "coarse_grid" for lane in first.lanes]) > 0.9
    for session, min_share in ((first, 0), (second, 0.95)):
        errors = compute_errors(session.get_column("mean"), costs.mean(axis=0) / 100)
        assert len(errors) >= min_share * spec.lane_count
        assert np.sum(errors > 20) < 0.001 * spec.lane_count


@pytest.mark.parametrize(
    ("maximum", "minimizer", "function"),
    [
        (6000, 2005, lambda price: (price - np.float32(2005)) ** 2 / 1000),
        (6000, 2005, lambda price: np.float32(1e4) + abs(price - np.float32(2005))),
        (6000, 2005, lambda price: float(np.float32(price - 2005) ** 2)),
        (6e10, 2e10, lambda price: (price - 2e10) ** 2 / 1e10),
        (6000, 2005, lambda price: 1e12 + abs(price - 2005)),
        (0.5, 0.02, lambda price: (price - 0.02) ** 2),
    ],
)
def test_rounding_in_a_cost_function_does_not_hide_its_minimizer(maximum, minimizer, function):
    spec = create_spec([(0, maximum)], mode="protected", objective=CURVES, decimals=2 if maximum > 1 else 6)
    submission = tabulate_curves(spec, {"L0": function})
    assert submission.costs.item() / spec.scale == pytest.approx(minimizer, rel=1e-3)
    assert Topic(20).run_session(spec, [submission] * 20).lanes[0].price == pytest.approx(minimizer, rel=0.06)


@pytest.mark.parametrize("mode", ["protected", "exact"])
@pytest.mark.parametrize("barrier", [(349, 10**6), (6001, 10**15)])
def test_a_steep_segment_does_not_excuse_points_that_are_not_convex(barrier, mode):
    spec = create_spec([(400, 5900)], mode=mode, objective=Objective("curve", max_slope=50))
    with pytest.raises(InvalidInputError, match="not convex"):
        tabulate_curves(
            spec, {"L0": [(350, 1000), (1000, 0), (2000, 3000), (4000, -5000), (6000, 0), barrier]}
        )


def test_a_steep_segment_does_not_excuse_a_function_that_is_not_convex():
    spec = create_spec([(400, 6000)], mode="protected", objective=Objective("curve", max_slope=1e9))
    points = (400, 401, 1000, 2000, 4000, 6000), (10**6, 1000, 0, 3000, -5000, 0)
    with pytest.raises(InvalidInputError, match="not convex"):
        tabulate_curves(spec, {"L0": lambda price: np.interp(price, *points)})


def test_a_curve_for_the_largest_catalog_and_table_can_be_read_back_and_proved():
    spec = create_spec([(1000, 3000)] * 39_999 + [(-MAX_COST, MAX_COST)], mode="protected", objective=CURVES)
    validate_spec(spec, 12)
    submission = tabulate_curves(spec, {"L0": [(1200, 900), (1800, 0), (2600, 400)]})
    stored, layout = Submission.from_bytes(submission.to_bytes()), Topic(12).create_plan(spec).layout
    assert stored == submission
    assert is_verified(layout.circuit, layout.build_witness(stored, bytes(32), b"secret"))


@pytest.mark.parametrize("band_count", [0, 20])
@pytest.mark.parametrize("minimum", [0, -MAX_COST])
@pytest.mark.parametrize(
    ("lane_count", "objective", "statistics"),
    [
        (40_000, CURVES, ("weighted_mean",)),
        (30_000, CURVES, ("weighted_mean", "quartiles")),
        (18_750, CURVES, ("weighted_mean", "quartiles")),
        (10_000, CURVES, ("weighted_mean", "quartiles")),
        (40_000, Objective("quadratic", 3, grid_size=2), ()),
        (50_000, Objective("quadratic"), ("weighted_mean", "quartiles")),
        (37_000, Objective("quadratic"), ("weighted_mean", "quartiles")),
    ],
)
def test_the_longest_vectors_fit_into_a_frame_with_their_proof(
    lane_count, objective, statistics, minimum, band_count
):
    fields = {"objective": objective, "statistics": statistics, "max_volume": 10**7, "bucket_count": 2}
    spec, ones = (
        create_spec([(minimum, MAX_COST)] * lane_count, mode="protected", **fields),
        np.ones(lane_count),
    )
    validate_spec(spec, 16_384)
    caps = dict.fromkeys(("volume", "curve_unit", "penalty_unit", "magnitude"), ones)
    bands = Bands(1e6 * ones, band_count * ones, 255 * ones, caps, ones)
    for item in (bands, bands.mark_provisional(ones > 0)):
        layout = ProtectedLayout(spec, 16_384, 5, item, 0.04)
        assert 4 * layout.length + layout.circuit.parameters.proof_size <= 12 * 2**20


def test_margin_covers_the_bias_of_noise_that_the_range_cuts():
    costs = np.random.default_rng(1).integers(40_500, 49_500, (60, 200))
    spec, topic = create_spec([(400, 6000)] * 200, mode="protected", noise=0.05), Topic()
    for _ in range(2):
        session = topic.run_session(spec, create_submissions(costs))
        errors = np.abs(session.get_column("mean") - costs.mean(axis=0) / 100)
        assert np.mean(errors[~np.isnan(errors)] <= session.get_column("margin")[~np.isnan(errors)]) >= 0.9


@pytest.mark.parametrize("mode", ["protected", "exact"])
@pytest.mark.parametrize(("barrier", "bounds"), [((300, 10**5), (399, 6000)), ((6100, 10**5), (400, 6001))])
def test_max_slope_applies_only_within_the_range(barrier, bounds, mode):
    curves = {"L0": [barrier, (400, 1400), (1800, 0), (6000, 2100)]}
    fields = {"mode": mode, "objective": Objective("curve", max_slope=50)}
    assert tabulate_curves(create_spec([(400, 6000)], **fields), curves).costs[0] == 180_000
    with pytest.raises(InvalidInputError, match="beyond max_slope"):
        tabulate_curves(create_spec([bounds], **fields), curves)
