"""Under an endless series of sessions the alliance slows down, and recovers once the load has ended."""

import pytest

from peermean.protocol.entry.load import MAX_PACING_SECONDS
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources
from peermean.testing.session_series import SessionSeries, create_slow_processors

MEMBER_COUNT = 9
ONSET_SECONDS = 30
"""The first sessions are accepted before any member can see their load."""
LOAD_SECONDS = 90
RECOVERY_SECONDS = 60
MIN_COMPLETED_SHARE = 2 / 3
"""Of the capacity. A longer load completes more, because the organizer's rate oscillates."""


def start_series(resources, lane_count, seed=1):
    network = CheckedNetwork(MEMBER_COUNT, seed, resources=resources)
    network.simulation.run_for(10)
    return network, SessionSeries(network, lane_count)


def count_completed_inputs(sessions):
    return sum(len(item.acknowledgement_seconds) for item in sessions if not item.is_refused)


def test_series_beyond_the_capacity_for_lone_entries_is_batched_and_loses_no_input():
    """Seeds 1 to 8 need 110 to 136 attempts for the 180 inputs, and 219 to 227 dealings with the lane masks.

    Without pacing, seeds 1 to 4 need 166 to 180 attempts, and 244 to 254 dealings.
    """
    network, series = start_series(create_slow_processors(0.03), lane_count=4)
    sessions = series.offer_sessions(0.33, 60)
    series.wait_for_outcomes(RECOVERY_SECONDS)
    assert (len(sessions), count_completed_inputs(sessions)) == (20, 20 * MEMBER_COUNT)
    attempt_count = network.count_events("entry_attempts")
    assert attempt_count < 20 * MEMBER_COUNT * 5 / 6
    dealing_count = attempt_count + network.count_events("entry_dealt_lane_masks")
    assert dealing_count < 20 * MEMBER_COUNT * 4 / 3
    assert not network.find_violations()


def test_sessions_that_await_each_others_acknowledgements_are_not_paced():
    network, _ = start_series(Resources(uplink_bits_per_second=20e6), lane_count=0)
    simulation, started_at_seconds = network.simulation, network.simulation.now_seconds
    for number in range(4):
        network.open_session(market=generate_market(MEMBER_COUNT, 4000, number, True), topic=str(number))
    loads = [network.get_engine(member).chain.pipeline.entry.submitter.load for member in network.members]
    assert any(load.queue_seconds for load in loads)
    assert simulation.now_seconds - started_at_seconds < MAX_PACING_SECONDS


@pytest.mark.parametrize(
    ("resources", "lane_count", "capacity"),
    [(create_slow_processors(0.03), 20, 0.45), (Resources(uplink_bits_per_second=20e6), 4000, 0.55)],
    ids=["slow processors", "slow uplinks"],
)
def test_three_times_the_capacity_completes_most_of_it_and_leaves_no_backlog(resources, lane_count, capacity):
    """`capacity` is the peak of `benchmarks.overload`, in sessions per second."""
    network, series = start_series(resources, lane_count)
    series.offer_sessions(3 * capacity, ONSET_SECONDS)
    sessions = series.offer_sessions(3 * capacity, LOAD_SECONDS)
    assert len(sessions) < 2 * capacity * LOAD_SECONDS
    series.wait_for_outcomes(RECOVERY_SECONDS)
    assert count_completed_inputs(sessions) >= MIN_COMPLETED_SHARE * capacity * LOAD_SECONDS * MEMBER_COUNT
    (session,) = series.offer_sessions(0.1, 1)
    series.wait_for_outcomes(RECOVERY_SECONDS)
    assert count_completed_inputs([session]) == MEMBER_COUNT
    assert not network.find_violations()
