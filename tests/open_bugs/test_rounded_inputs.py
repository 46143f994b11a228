"""A grid's coarse tiers do not change how an ordinary input is treated."""

from peermean.testing.topic import Topic
from tests.open_bugs.support import parametrize_trigger
from tests.statistics.support import create_spec, create_submissions


@parametrize_trigger("period_count", 5, 1, "the cap between two tiers is underestimated")
def test_cap_exceeds_a_volume_that_all_members_have(period_count):
    spec = create_spec([(400, 6000)] * 20, mode="protected", statistics=("weighted_mean",), max_volume=500)
    topic, submissions = Topic(), create_submissions([[180_000] * 20] * 10, [[10] * 20] * 10)
    for _ in range(period_count):
        topic.run_session(spec, submissions)
    assert topic.create_plan(spec).layout.get_caps("volume").min() > 10
