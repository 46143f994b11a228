"""The sums of a weighted price on a band do not link a distant cost with the largest volume."""

import numpy as np
import pytest

from peermean.frozen.version5.plan import Version5Plan
from peermean.statistics.spec import Objective
from peermean.testing import topic as topics
from tests.statistics.subtraction import predict_held_out, read_observations
from tests.statistics.support import create_spec, create_submissions

LANE_COUNT, MEMBER_COUNT, CENTER = 1000, 20, 180_000
MAX_ACCURACY = 0.65


def measure_attack_accuracy(has_band, lane_count=LANE_COUNT, seed=0):
    """One of two carriers above the cap costs 40% more. Guessing whether it is the larger one gives 0.5."""
    fields = {"mode": "protected", "objective": Objective("quadratic"), "max_volume": 5000}
    spec, topic = create_spec([(400, 6000)] * lane_count, **fields), topics.Topic(seed=seed)
    costs, volumes = np.full((MEMBER_COUNT, lane_count), CENTER), np.full((MEMBER_COUNT, lane_count), 10)
    # The roles vary by lane. Otherwise the known costs would identify a member by its persistent factor.
    largest_members, distant_members = np.random.default_rng(seed).integers(2, size=(2, lane_count))
    lanes, is_largest = np.arange(lane_count), largest_members == distant_members
    volumes[:2], volumes[largest_members, lanes] = 40, 1000
    if has_band:
        topic.run_session(spec, create_submissions(costs, volumes))
    costs[distant_members, lanes] = 1.4 * CENTER
    session = topic.run_session(spec, create_submissions(costs, volumes))
    features = [*read_observations(session, np.full(lane_count, CENTER))]
    features += [session.get_column(name) for name in ("price", "price_margin")]
    return np.mean((predict_held_out(np.nan_to_num(features), is_largest * 1.0) > 0.5) == is_largest)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("lane_count", [400, LANE_COUNT])
def test_band_does_not_show_whether_the_largest_carrier_is_far_from_the_center(lane_count, seed):
    assert measure_attack_accuracy(has_band=True, lane_count=lane_count, seed=seed) < MAX_ACCURACY


def test_attack_succeeds_on_the_bands_of_format_5(monkeypatch):
    monkeypatch.setattr(topics, "Plan", Version5Plan)
    assert measure_attack_accuracy(has_band=True) > 0.9
