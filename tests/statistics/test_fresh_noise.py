"""Each cost has the promised fresh noise, and no field of a curve reveals the cost without it."""

import numpy as np
import pytest

from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.support import create_spec, create_submissions

LANE_COUNT, SAMPLE_COUNT = 120, 1500
COSTS = np.geomspace(1450, 2400, LANE_COUNT)


def compute_squared_errors(lane_class, costs, shifts):
    """Return the expected squared relative distance from `costs` after rounding `costs + shifts`."""
    values = costs + shifts
    levels = np.floor(lane_class.locate_costs(values))
    lower, upper = (lane_class.integrate_shares(lane_class.compute_shares(levels + step)) for step in (0, 1))
    return ((values - lower) * (upper - values) + np.square(shifts)) / np.square(costs)


@pytest.mark.parametrize("carrier_count", [0, 7, 16, 90])
@pytest.mark.parametrize("bounds", [(400, 4700), (1200, 3000), (-1000, 5000)])
def test_every_cost_has_the_minimum_fresh_noise(bounds, carrier_count):
    spec, topic = create_spec([bounds] * LANE_COUNT, mode="protected"), Topic(persistent_noise=0)
    topic.run_session(spec, create_submissions(np.full((carrier_count, LANE_COUNT), 190_000)))
    layout, (submission,) = topic.create_plan(spec).layout, create_submissions([100 * COSTS])
    costs = [
        layout.compute_contribution(submission, seed.to_bytes(32), b"secret").costs
        for seed in range(SAMPLE_COUNT)
    ]
    expected = np.minimum(0.04, 0.12 / np.sqrt(np.maximum(layout.bands.counts, 1)))
    ratios = np.std(costs, axis=0) / submission.costs / expected
    assert ratios.min() >= 0.82  # A cost on a knot has its variance from one sample in 20.
    assert np.quantile(ratios, 0.1) >= 0.95
    assert np.mean(costs, axis=0) == pytest.approx(submission.costs, rel=0.01)


@pytest.mark.parametrize("carrier_count", [0, 7, 16, 30, 90])
@pytest.mark.parametrize("lane_count", [400, 600])
@pytest.mark.parametrize(("bounds", "sign"), [((400, 4700), 1), ((0, 100_000), 1), ((-4700, 400), -1)])
def test_fresh_noise_completes_the_rounding_to_the_minimum(bounds, sign, lane_count, carrier_count):
    spec, topic = create_spec([bounds] * lane_count, mode="protected"), Topic(persistent_noise=0)
    topic.run_session(spec, create_submissions(np.full((carrier_count, lane_count), sign * 190_000)))
    layout = topic.create_plan(spec).layout
    for encoding in layout.encodings:
        lane_class = encoding.lane_class
        costs = sign * np.geomspace(130_000, 270_000, len(lane_class.lanes))
        shifts = np.outer(np.arange(-99.5, 100) / 100, costs * encoding.compute_noise_amplitudes(costs))
        variances = np.mean([compute_squared_errors(lane_class, costs, row) for row in shifts], axis=0)
        minimums = np.minimum(0.04**2, 0.12**2 / np.maximum(layout.bands.counts[lane_class.lanes], 1))
        assert np.all(variances >= 0.999 * minimums)
        assert np.median(variances / np.maximum(minimums, compute_squared_errors(lane_class, costs, 0))) < 1.2


@pytest.mark.parametrize("history_session_count", [0, 2])
@pytest.mark.parametrize("shape", [np.square, np.abs])
def test_the_table_of_a_curve_shows_its_minimizer_only_with_fresh_noise(shape, history_session_count):
    spec = create_spec(
        [(400, 6000)] * LANE_COUNT, mode="protected", objective=Objective("curve", max_slope=99)
    )

    def create_submission(costs):
        curves = (lambda price, cost=cost: cost * shape(price / cost - 1) for cost in costs)
        return tabulate_curves(spec, dict(zip(spec.lane_names, curves, strict=True)))

    def estimate_minimizers(seed):
        contribution = layout.compute_contribution(submission, seed.to_bytes(32), b"secret")
        slopes, prices = contribution.slopes, contribution.slope_prices
        return [np.interp(0, slopes[lane], prices[lane]) for lane in range(LANE_COUNT)]

    topic = Topic(persistent_noise=0)
    for _ in range(history_session_count):
        topic.run_session(spec, [create_submission(np.full(LANE_COUNT, 1900))] * 7)
    layout, submission = topic.create_plan(spec).layout, create_submission(COSTS)
    errors = np.array([estimate_minimizers(seed) for seed in range(SAMPLE_COUNT)]) / submission.costs - 1
    expected = np.minimum(0.04, 0.12 / np.sqrt(np.maximum(layout.bands.counts, 1)))
    # A corner gives the middle of its cell, which one cost equals by chance. Each group spans 13% of costs.
    ratios = np.sqrt(np.square(errors / expected).mean(axis=0).reshape(4, -1).mean(axis=1))
    assert ratios.min() >= 0.95
