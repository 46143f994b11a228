"""Rounding does not make a convex curve an error."""

import contextlib

from peermean.errors import InvalidInputError
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Objective
from tests.open_bugs.support import parametrize_trigger
from tests.statistics.support import create_spec


@parametrize_trigger("digit_count", 10, 6, "one precision applies to all points")
def test_convex_points_with_few_significant_digits_are_accepted(digit_count):
    spec, submission = create_spec([(400, 6000)], objective=Objective("curve", max_slope=50)), None
    points = [(price, float(f"{abs(price - 1900) / 3:.{digit_count}g}")) for price in range(400, 6001, 50)]
    with contextlib.suppress(InvalidInputError):
        submission = tabulate_curves(spec, {"L0": points})
    assert submission is not None
