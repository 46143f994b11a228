"""What a result shows about a single member."""

import numpy as np

from peermean.statistics.profit.fleet import Fleet, FleetLane
from peermean.testing.topic import Topic
from tests.open_bugs.support import expect_failure
from tests.statistics.subtraction import attack_lone_carriers, compute_mean_score
from tests.statistics.test_large_carrier_privacy import MAX_ACCURACY, measure_attack_accuracy
from tests.statistics.test_profit import create_search


@expect_failure("a grid opens the weighted costs under every cap, up to max_volume")
def test_grid_does_not_show_whether_the_largest_carrier_is_far_from_the_others():
    assert measure_attack_accuracy(has_band=False) < MAX_ACCURACY


@expect_failure("four colluders and one carrier look like five carriers")
def test_four_colluders_cannot_read_the_cost_of_a_lone_carrier_to_ten_percent():
    assert np.median(attack_lone_carriers(40, 40)) > 10


@expect_failure("the counts and sums differ on the lanes of the absent member")
def test_comparing_periods_does_not_show_the_lanes_of_an_absent_member():
    """Guessing identifies half of the lanes."""
    assert compute_mean_score(range(2), [1, 0] * 4).lane_accuracy < 0.6


@expect_failure("later passes have no contributor threshold, and their noise averages out")
def test_passes_do_not_show_the_preference_of_the_only_member_that_answers_on_a_lane():
    search, other_fleet = create_search(), Fleet([FleetLane("B-A", 1500, 40, 2200, 3)])
    means = []
    for cost in (1000, 2000):
        fleets = [Fleet([FleetLane("A-B", cost, 40, 2200, 3)]), *[other_fleet] * 14]
        answers = [search.compute_answer(fleet, b"", 0.04) for fleet in fleets]
        sessions = (Topic(seed=seed).run_session(search.create_pass_spec(), answers) for seed in range(10))
        means.append(np.mean([session.lanes[0].mean or 0 for session in sessions]))
    assert means[0] == means[1]
