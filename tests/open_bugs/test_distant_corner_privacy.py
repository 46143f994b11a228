"""The price table has every member's slopes at distant prices, which outcome format 4 left out."""

import numpy as np

from tests.open_bugs.support import parametrize_trigger
from tests.statistics.test_distant_corners import create_submissions, run_sessions

ORDINARY_CURVE = [1], [-1, 0.2]


@parametrize_trigger("curve", ORDINARY_CURVE, ([1, 2], [-1, 0.2, 1]), "the whole table of slopes is opened")
def test_sums_do_not_single_out_the_only_member_with_a_distant_corner(curve):
    ordinary, *others = create_submissions((ORDINARY_CURVE, ORDINARY_CURVE, 0))
    special = create_submissions((curve, ORDINARY_CURVE, 1))[0]
    pairs = zip(*(run_sessions([item, *others]) for item in (ordinary, special)), strict=True)
    assert all(np.array_equal(first.totals.total, second.totals.total) for first, second in pairs)
