"""The bounds for two liars cover only a lane's contributors; journal/histogram-means.md says why."""

import numpy as np

from peermean.testing.topic import Topic
from tests.open_bugs.support import parametrize_trigger
from tests.statistics.support import create_spec, create_submissions


@parametrize_trigger("last_cost", 250_000, 5_000_000, "no sum shows an omitted outlier")
def test_the_bounds_for_two_liars_enclose_the_mean_of_all_honest_members(last_cost):
    costs = np.outer([190_000] * 13 + [last_cost], np.ones(400))
    session = Topic().run_session(
        create_spec([(0, 100_000)] * 400, mode="protected"), create_submissions(costs)
    )
    assert np.all(costs.mean(axis=0) / 100 <= session.get_column("honest_upper"))
