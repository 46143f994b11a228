"""Rounding to significant digits does not make a convex curve an error, and does not hide a concave one."""

import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Objective
from tests.statistics.support import create_spec

SPEC = create_spec([(400, 6000)], objective=Objective("curve", max_slope=50))
FUNCTIONS = {
    "absolute": lambda price: abs(price - 1900) / 3,
    "offset": lambda price: 9000 + max(1900 - price, (price - 1900) / 7) * 1.3,
    "hyperbola": lambda price: np.hypot(price - 1900, 40) / 3,
    "quadratic": lambda price: (price - 1900) ** 2 / 700,
}


def round_points(function, point_count, digit_count):
    prices = np.linspace(400, 6000, point_count)
    return [[float(f"{value:.{digit_count}g}") for value in (price, function(price))] for price in prices]


@pytest.mark.parametrize("digit_count", [6, 7, 10])
@pytest.mark.parametrize("point_count", [113, 300, 2000])
@pytest.mark.parametrize("name", FUNCTIONS)
def test_convex_points_with_few_significant_digits_are_accepted(name, point_count, digit_count):
    submission = tabulate_curves(SPEC, {"L0": round_points(FUNCTIONS[name], point_count, digit_count)})
    assert submission.costs[0] / SPEC.scale == pytest.approx(1900, abs=5600 / point_count)


def test_concave_points_with_six_significant_digits_are_rejected():
    with pytest.raises(InvalidInputError, match="not convex"):
        tabulate_curves(SPEC, {"L0": round_points(lambda price: price**0.98 / 3, 113, 6)})


@pytest.mark.parametrize("cost", [1700, 1730, 1780, 1810, 1850, 1880, 1930, 1990, 2050])
def test_exact_session_finds_the_minimizer_of_a_function_in_cents(cost):
    submission = tabulate_curves(SPEC, {"L0": lambda price: round((price - cost) ** 2 / 1000, 2)})
    assert submission.costs[0] / SPEC.scale == pytest.approx(cost, rel=0.005)
