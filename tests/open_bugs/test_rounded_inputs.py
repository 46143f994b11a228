"""Neither a file's rounding nor a grid's coarse tiers change how an ordinary input is treated."""

import contextlib

from peermean.errors import InvalidInputError
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.open_bugs.support import parametrize_trigger
from tests.statistics.support import create_spec, create_submissions


@parametrize_trigger("decimals", 6, 2, "the global convexity tolerance ignores rounding")
def test_convex_points_in_cents_are_accepted(decimals):
    spec, submission = create_spec([(400, 6000)], objective=Objective("curve", max_slope=50)), None
    points = [(price, round(abs(price - 1900) / 3, decimals)) for price in range(400, 6001, 50)]
    with contextlib.suppress(InvalidInputError):
        submission = tabulate_curves(spec, {"L0": points})
    assert submission is not None


@parametrize_trigger("period_count", 5, 1, "the cap between two tiers is underestimated")
def test_cap_exceeds_a_volume_that_all_members_have(period_count):
    spec = create_spec([(400, 6000)] * 20, mode="protected", statistics=("weighted_mean",), max_volume=500)
    topic, submissions = Topic(), create_submissions([[180_000] * 20] * 10, [[10] * 20] * 10)
    for _ in range(period_count):
        topic.run_session(spec, submissions)
    assert topic.create_plan(spec).layout.get_caps("volume").min() > 10
