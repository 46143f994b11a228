"""A report gives a reason for withholding only for a benchmark that is missing."""

from unittest.mock import Mock

import numpy as np
import pytest

from peermean.owner.comparisons import _compare_lanes, _Period
from peermean.owner.result_figures import _WITHHELD_REASONS, ResultFigures
from tests.files.support import create_spec


@pytest.mark.parametrize(
    ("statistic", "expected"), [("mean", (1900, None)), ("price", (None, "conflicting_curves"))]
)
def test_conflicting_curves_withhold_only_the_price(statistic, expected):
    values = {"mean": 1900, "margin": 20, "price": np.nan}
    columns = {name: np.array([value], "<f8").tobytes() for name, value in values.items()}
    reasons = bytes([_WITHHELD_REASONS.index("conflicting_curves")])
    figures = ResultFigures(np.array([12], "<i4").tobytes(), reasons, columns, ["price", "mean"], "", [])
    period = _Period(Mock(period="2027-03"), create_spec("A"), figures, np.array([1800.0]))
    (lane,) = _compare_lanes(period, None, np.arange(1), statistic, None)
    assert (lane.benchmark, lane.withheld_reason) == expected
