"""What a result shows about a single member."""

import numpy as np

from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.open_bugs.support import expect_failure, parametrize_trigger
from tests.statistics.subtraction import attack_lone_carriers
from tests.statistics.support import create_spec, create_submissions

LANE_COUNT, MEMBER_COUNT = 100, 20


@parametrize_trigger("factor", 1, 1.4, "a weighted price opens the volume that is far from the center")
def test_weighted_price_does_not_show_that_the_largest_carrier_is_far_from_the_center(factor):
    fields = {"mode": "protected", "objective": Objective("quadratic"), "max_volume": 500}
    spec, topic = create_spec([(400, 6000)] * LANE_COUNT, **fields), Topic()
    costs, volumes = np.full((MEMBER_COUNT, LANE_COUNT), 180_000), np.full((MEMBER_COUNT, LANE_COUNT), 10)
    costs[0], volumes[0] = round(180_000 * factor), 200
    for _ in range(2):  # A grid, and then a band.
        session = topic.run_session(spec, create_submissions(costs, volumes))
    classes = session.plan.layout.open_classes(session.totals.total, session.totals.opened_groups)
    has_distant_volume = np.hstack([item.read_sums("distant volume knot").any(axis=0) for item in classes])
    assert np.mean(has_distant_volume) < 0.2


@expect_failure("four colluders and one carrier look like five carriers")
def test_four_colluders_cannot_read_the_cost_of_a_lone_carrier_to_ten_percent():
    assert np.median(attack_lone_carriers(40, 40)) > 10
