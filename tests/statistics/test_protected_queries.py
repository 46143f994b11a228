"""What an organizer's choice of range and its colluders gain in a protected session."""

import math
from dataclasses import asdict, replace

import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import read_submission
from peermean.files.options import ReadOptions
from peermean.membership.policy import SessionPolicy
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.policy import check_policy
from peermean.statistics.projection import project_submission
from peermean.statistics.protected.inputs import MemberInputs
from peermean.statistics.spec import Objective, SessionSpec
from peermean.statistics.submission import Submission, validate_submission
from peermean.testing.topic import Topic
from tests.statistics.liars import Liar, run_periods
from tests.statistics.markets import compute_errors, generate_table
from tests.statistics.subtraction import attack_lone_carriers
from tests.statistics.support import create_spec, create_submissions


def test_very_wide_range_is_accepted_only_if_protected_and_not_negative():
    check_policy(create_spec([(0, 10**11)], mode="protected"), SessionPolicy(), 1000)
    for bounds, mode in (((0, 10**11), "exact"), ((-1, 10**11), "protected")):
        with pytest.raises(InvalidInputError, match="too wide"):
            check_policy(create_spec([bounds], mode=mode), SessionPolicy(allow_exact=True), 1000)


@pytest.mark.parametrize("factor", [1e9, -1])
def test_very_wide_range_does_not_let_a_liar_displace_the_mean(factor):
    table = generate_table(lane_count=600).replace_ranges(0, 10**11)
    strategy = Liar(factor), Liar(factor)
    (honest,), (attacked,) = (
        run_periods(table, "mean", strategy, liar_count, period_count=1) for liar_count in (0, 1)
    )
    shifts = compute_errors(attacked, honest)
    assert len(shifts) > 0.99 * len(table.ranges)
    assert np.quantile(shifts, 0.95) < 7


@pytest.mark.parametrize(("persistent_noise", "min_error", "max_error"), [(0.04, 2.3, 4), (0, 0, 0.6)])
def test_colluders_cannot_average_away_the_persistent_factor(persistent_noise, min_error, max_error):
    assert min_error < np.median(attack_lone_carriers(40, 40, persistent_noise=persistent_noise)) < max_error


def compute_inputs(cost, bounds=(400, 6000), name="CHI-ATL", secret=b"secret", **fields):
    spec = SessionSpec(**{"topic": "t", "period": "p", **fields}, lanes=(LaneSpec(name, *bounds),))
    return MemberInputs.from_submission(spec, create_submissions([[cost]])[0], secret, 0.04).costs.item()


def test_the_persistent_factor_ignores_what_an_organizer_chooses():
    expected = compute_inputs(190_000)
    assert 190_000 != expected != compute_inputs(190_000, secret=b"other")
    for options in ({"topic": "x"}, {"period": "x"}, {"bounds": (0, 100)}, {"name": "chi > atl"}):
        assert compute_inputs(190_000, **options) == expected


def test_a_cost_that_few_decimals_make_recognizable_does_not_reveal_its_factor():
    assert compute_inputs(2, (0, 9), decimals=0) == 2


@pytest.mark.parametrize(
    ("content", "fields"),
    [
        (b"lane,cost\nL0,7.46\n", {}),
        (b"lane,cost\nL0,7.4\nL0,7.52\n", {}),
        (b"lane,price,cost\nL0,1,5\nL0,7.46,0\nL0,20,9\n", {"objective": Objective("curve", max_slope=9)}),
    ],
)
def test_every_value_of_decimals_rounds_the_same_noisy_cost(content, fields):
    def compute_noisy_costs(decimals):
        spec = create_spec([(0, 30)], mode="protected", decimals=decimals, **fields)
        submission = read_submission(content, spec, ReadOptions(rounding="nearest", duplicates="mean"))
        stored = Submission.from_bytes(project_submission(submission, np.arange(1)).to_bytes())
        return np.hstack(
            [MemberInputs.from_submission(spec, stored, bytes([n]), 0.04).costs for n in range(99)]
        )

    for decimals in (0, 1, 2):
        expected = np.rint(compute_noisy_costs(8) / 10 ** (8 - decimals))
        assert np.array_equal(compute_noisy_costs(decimals), expected)


@pytest.mark.parametrize("remainder", [0.6, np.nan])
def test_a_remainder_beyond_half_a_unit_is_rejected(remainder):
    submission = replace(create_submissions([[700]])[0], remainders=np.array([remainder]))
    with pytest.raises(InvalidInputError, match="remainders"):
        validate_submission(create_spec([(0, 30)], mode="protected"), submission)


@pytest.mark.parametrize("bounds", [(400, 1500), (2400, 9000)])
def test_a_range_neither_changes_the_public_counts_nor_publishes_a_clamped_mean(bounds):
    costs, present = np.full((15, 2), 190_000), [[True, index == 1] for index in range(15)]
    costs[0] = 50 * sum(bounds)
    clamped, ordinary = (
        Topic(20).run_session(
            create_spec([ends] * 2, mode="protected"), create_submissions(costs, present=present)
        )
        for ends in (bounds, (400, 9000))
    )
    counts = [item.plan.layout.read_counts(item.totals.total).tolist() for item in (clamped, ordinary)]
    assert counts[0] == counts[1]
    assert [lane.withheld_reason for lane in clamped.lanes] == ["outside_band", "too_few_contributors"]
    assert clamped.totals.opened_groups.tolist() == [True, False]


@pytest.mark.parametrize(
    "curve",
    [
        [(1000, 900), (1900, 0), (3000, 1100)],
        lambda price: abs(price - 1900),
        lambda price: (price - 1900) ** 2 / 2000,
    ],
)
@pytest.mark.parametrize("bounds", [(400, 1500), (2400, 9000)])
def test_a_range_that_excludes_the_minimum_of_a_curve_does_not_reveal_the_factor(curve, bounds):
    spec = create_spec([bounds], mode="protected", objective=Objective("curve", max_slope=9))
    submission = tabulate_curves(spec, {"L0": curve})
    for secret in range(20):
        (cost,) = MemberInputs.from_submission(spec, submission, bytes([secret]), 0.04).costs / 100
        assert not bounds[0] < cost < bounds[1]


@pytest.mark.parametrize(
    "curve",
    [
        lambda price: max(0, 1800 - price, price - 2000),
        lambda price: max(0, 1900 - price),
        lambda price: 5,
        [(0, 0), (1900, 0), (3000, 5)],
        [(0, 5), (3000, 5)],
    ],
)
def test_a_curve_with_a_flat_part_does_not_apply_the_factor_to_the_end_of_the_range(curve):
    spec = create_spec([(2400, 9000)], mode="protected", objective=Objective("curve", max_slope=9))
    submission = tabulate_curves(spec, {"L0": curve})
    for secret in range(20):
        assert MemberInputs.from_submission(spec, submission, bytes([secret]), 0.04).costs <= 240_000


def test_the_table_of_a_curve_depends_on_neither_the_range_nor_the_grid_size():
    inputs = []
    for bounds, grid_size in (((0, 25_000), 2), ((1700, 4000), 12)):
        spec = create_spec(
            [bounds], mode="protected", objective=Objective("curve", max_slope=9, grid_size=grid_size)
        )
        submission = tabulate_curves(spec, {"L0": [(1000, 900), (1900, 0), (2100, 50), (3000, 1100)]})
        inputs.append(MemberInputs.from_submission(spec, submission, b"secret", 0.04))
    np.testing.assert_equal(*map(asdict, inputs))


def test_a_negative_range_does_not_change_the_slopes_around_a_kink():
    """Otherwise an organizer finds the true minimizer by a binary search over the range's minimum."""
    prices, slopes = np.linspace(150_000, 250_000, 101)[:, np.newaxis], []
    for minimum in (0, -999, -1001, -20_000):
        spec = create_spec([(minimum, 90_000)], mode="protected", objective=Objective("curve", max_slope=9))
        submission = tabulate_curves(spec, {"L0": [(1000, 1000), (2000, 0), (3000, 1000)]})
        inputs = MemberInputs.from_submission(spec, submission, b"secret", 0.04)
        slopes.append(inputs.curves.evaluate_slopes(prices))
    assert np.ptp(slopes, axis=0).max() == 0


def test_a_curve_with_its_minimum_at_zero_is_tabulated_across_a_negative_range():
    spec = create_spec([(-1000, 1000)], mode="protected", objective=Objective("curve", max_slope=10**6))
    submission = tabulate_curves(spec, {"L0": lambda price: price**2})
    validate_submission(spec, submission)
    inputs = MemberInputs.from_submission(spec, submission, b"secret", 0)
    prices = np.array([[-70_000.0], [-900], [20_000]])
    slopes = inputs.curves.evaluate_slopes(prices) * inputs.weights["steepness"]
    assert slopes == pytest.approx(2 * prices / spec.scale)


@pytest.mark.parametrize(
    ("function", "expected"),
    [
        (lambda price: price - 900 * math.log(price), 900),
        (lambda price: price - 100 * price**0.5, 2500),
        (lambda price: price + 90_000 / price, 300),
        (lambda price: np.interp(price, (900, 1500, 2400), (600, 0, 900)), 1500),
        (lambda price: np.interp(price, (1000, 2300), (600, 0)), 2300),
        (lambda price: -price if 1000 <= price <= 2300 else math.nan, 2300),
        (lambda price: -price, 2300),
        (lambda price: price, 1000),
    ],
)
def test_a_function_may_be_undefined_or_concave_outside_the_range(function, expected):
    spec = create_spec([(1000, 2300)], mode="protected", objective=Objective("curve", max_slope=9))
    submission = tabulate_curves(spec, {"L0": function})
    validate_submission(spec, submission)
    assert submission.costs.item() / 100 == pytest.approx(expected, abs=0.01)
    plain, noisy = (MemberInputs.from_submission(spec, submission, b"other", noise) for noise in (0, 0.04))
    assert (noisy.costs == submission.costs) == (expected in (1000, 2300))
    slope = plain.curves.evaluate_slopes(np.array([[110_000.0]])) * plain.weights["steepness"]
    assert slope.item() == pytest.approx(function(1100.5) - function(1099.5), rel=0.01)


@pytest.mark.parametrize("bounds", [(-1000, 12_000), (1000, 2300), (1000, 1950), (2050, 4000), (0, 10**8)])
@pytest.mark.parametrize("shape", [np.square, lambda offset: math.hypot(offset, 0.3)])
def test_functions_of_one_shape_with_the_same_noisy_minimum_give_the_same_slopes(shape, bounds):
    spec = create_spec([bounds], mode="protected", objective=Objective("curve", max_slope=10**8))

    def compute_curve_inputs(cost, persistent_noise):
        submission = tabulate_curves(spec, {"L0": lambda price: 10**6 * shape(price / cost - 1)})
        return MemberInputs.from_submission(spec, submission, b"other", persistent_noise)

    noisy = compute_curve_inputs(2000, 0.04)
    plain = compute_curve_inputs(noisy.costs.item() / 100, 0)
    prices = np.linspace(120_000, 280_000, 9)[:, np.newaxis]
    assert abs(noisy.costs.item() - 200_000) > 2000
    assert noisy.curves.evaluate_slopes(prices) == pytest.approx(
        plain.curves.evaluate_slopes(prices), abs=1e-3
    )
