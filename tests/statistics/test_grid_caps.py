"""The cap on volumes that a lane's second period derives from the coarse tiers of its grid."""

import numpy as np
import pytest

from peermean.testing.topic import Topic
from tests.statistics.support import create_spec, create_submissions


@pytest.mark.parametrize("lane_count", [500, 1000])  # The larger catalog has fewer tiers.
def test_cap_rarely_is_below_a_volume_that_all_members_have(lane_count):
    fields = {"mode": "protected", "statistics": ("weighted_mean",), "max_volume": 500}
    spec, topic = create_spec([(400, 6000)] * lane_count, **fields), Topic()
    volumes = np.rint(np.geomspace(3, 200, lane_count)).astype(np.int64)
    topic.run_session(spec, create_submissions(np.full((10, lane_count), 180_000), np.tile(volumes, (10, 1))))
    ratios = topic.create_plan(spec).layout.get_caps("volume") / volumes
    assert np.mean(ratios < 1) < 0.08  # Each member rounds its weight to thirds of a tier's cap.
    assert np.median(ratios) == pytest.approx(1.25, rel=0.1)
