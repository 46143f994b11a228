"""A full member on a slow uplink sends the shares of its own entry before its lane masks."""

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources
from tests.open_bugs.support import MEMBER, parametrize_trigger, require_condition

FIELDS = {"mode": "protected", "objective": {"type": "quadratic"}, "max_volume": 500}
MEMBER_COUNT = 16
SESSION_COUNT = 10
SLOW_BITS_PER_SECOND = 2e6


@parametrize_trigger(
    "has_lane_masks", True, False, "its own shares compete with the lane masks that it deals"
)
def test_submissions_on_a_slow_uplink_are_acknowledged_within_45_seconds(has_lane_masks):
    """With `has_lane_masks`, an earlier input has admitted the sessions while all uplinks were fast."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1, resources=Resources(uplink_bits_per_second=100e6))
    simulation = network.simulation
    markets = [generate_market(MEMBER_COUNT, 2000, seed, dense=False) for seed in range(SESSION_COUNT)]
    session_ids = [network.announce_session(market=market, **FIELDS) for market in markets]
    simulation.run_for(30)
    for session_id in session_ids if has_lane_masks else ():
        network.submit_input(0, session_id)
    simulation.run_for(60)
    simulation._uplinks[MEMBER]._seconds_per_byte = 8 / SLOW_BITS_PER_SECOND
    started_at_seconds = simulation.now_seconds
    calls = [network.submit_input(MEMBER, session_id) for session_id in session_ids]
    simulation.run_until(lambda: all(call.has_ended for call in calls), 600)
    require_condition(all(call.is_acknowledged for call in calls), "a submission failed")
    assert simulation.now_seconds - started_at_seconds <= 45
