"""The largest accepted ranges, volumes and member count overflow no integer and no field element."""

import numpy as np
import pytest

from peermean.crypto.field import MODULUS
from peermean.membership.member import MAX_MEMBER_COUNT
from peermean.statistics.layout import build_layout
from peermean.statistics.validation import validate_spec
from tests.statistics.support import compute_vector, create_spec, create_submissions, open_groups

MAX_COST = 2**44
MAX_VOLUME = 10**7


# The garbage collector may finalize the sockets of earlier tests during this one.
@pytest.mark.filterwarnings("error", "ignore::ResourceWarning")
@pytest.mark.parametrize("cost", [-MAX_COST, 12_345, MAX_COST])
def test_statistics_of_identical_extreme_submissions(cost):
    statistics = ("mean", "weighted_mean", "median")
    spec = create_spec([(-MAX_COST, MAX_COST)], decimals=0, statistics=statistics, max_volume=MAX_VOLUME)
    validate_spec(spec, MAX_MEMBER_COUNT)
    layout = build_layout(spec, MAX_MEMBER_COUNT, 5)
    vector = compute_vector(layout, *create_submissions([[cost]], [[MAX_VOLUME]]))
    total = (vector.astype(np.int64) * MAX_MEMBER_COUNT % MODULUS).astype(np.uint32)
    [lane] = open_groups(layout, total).decode_lanes(MAX_MEMBER_COUNT // 4)
    assert lane.count == MAX_MEMBER_COUNT
    assert [lane.mean, lane.weighted_mean] == pytest.approx([cost, cost], rel=0, abs=0.01)
    assert lane.lower <= cost <= lane.upper
    assert lane.weighted_mean_lower <= cost <= lane.weighted_mean_upper
    assert abs(lane.median - cost) <= lane.median_tolerance
