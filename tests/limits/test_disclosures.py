"""What a result opens on purpose, because a figure needs it. See docs/security.md#privacy."""

import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.support import create_spec, create_submissions

LANE_COUNT, MEMBER_COUNT = 100, 20


@pytest.mark.parametrize(("factor", "is_distant"), [(0.6, True), (1, False), (1.4, True)])
def test_weighted_price_shows_whether_the_largest_carrier_is_far_from_the_center(factor, is_distant):
    fields = {"mode": "protected", "objective": Objective("quadratic"), "max_volume": 500}
    spec, topic = create_spec([(400, 6000)] * LANE_COUNT, **fields), Topic()
    costs, volumes = np.full((MEMBER_COUNT, LANE_COUNT), 180_000), np.full((MEMBER_COUNT, LANE_COUNT), 10)
    costs[0], volumes[0] = round(180_000 * factor), 200
    for _ in range(2):  # A grid, and then a band.
        session = topic.run_session(spec, create_submissions(costs, volumes))
    classes = session.plan.layout.open_classes(session.totals.total, session.totals.opened_groups)
    has_distant_volume = np.hstack([item.read_sums("distant volume knot").any(axis=0) for item in classes])
    assert np.mean(has_distant_volume == is_distant) > 0.8
