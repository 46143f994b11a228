"""False shares and false copies change no total."""

import pytest

from peermean.protocol.summation.frames import Key, Kind, SummationPayloads
from peermean.testing.simulator import SimulationTimeoutError
from peermean.testing.summation_network import SummationNetwork
from tests.protocol.summation import cheaters


@pytest.mark.parametrize("member_count", [9, 20, 300])
@pytest.mark.parametrize(
    ("cheater_class", "counter_name"),
    [
        (cheaters.FalseShareHolder, "summation_false_shares"),
        (cheaters.DriftingReplica, "summation_discarded_copies"),
        (cheaters.EquivocatingReplica, "summation_discarded_copies"),
        (cheaters.LyingReplica, "summation_discarded_copies"),
        (cheaters.MalformedReplica, "protocol_violations"),
        (cheaters.WithholdingReplica, "summation_payload_hedges"),
        (cheaters.SilentReplica, "summation_payload_hedges"),
    ],
)
def test_two_cheaters_per_group_change_nothing(member_count, cheater_class, counter_name):
    network = SummationNetwork(member_count, session_count=2, statistics=("mean", "median"))
    network.install_cheaters(dict.fromkeys(cheaters.select_cheaters(network), cheater_class))
    network.start_members()
    network.check_totals(timeout_seconds=3)
    if member_count == 300:
        assert network.assignment.lane_mask_shard.count_share_indexes(network.cheaters) == 16
        assert network.sum_counter(counter_name) > 0


def test_five_colluders_in_each_of_two_groups_do_not_pass_the_filter():
    network = SummationNetwork(300)
    colluders = [member for group in network.assignment.shards[1].groups[:2] for member in group[:5]]
    network.install_cheaters(dict.fromkeys(colluders, cheaters.DriftingReplica))
    network.start_members()
    network.check_totals()
    assert network.sum_counter("summation_failed_groups") > 0


@pytest.mark.parametrize("cheater_class", [cheaters.EquivocatingReplica, cheaters.SilentReplica])
@pytest.mark.parametrize("shard_index", [0, 1])
def test_members_decode_shares_themselves_if_no_group_has_six_honest_members(shard_index, cheater_class):
    network = SummationNetwork(300)
    groups = network.assignment.shards[shard_index].groups
    network.install_cheaters({member: cheater_class for group in groups for member in group[:2]})
    for group in groups:
        network.simulation.pause(group[2])
    share_key = Key(Kind.SUM_SHARE, block=shard_index) if shard_index else Key(Kind.MASK_SHARE, 1)
    share_receivers = set()

    def record_receiver(source, destination, data):
        frame = network.get_engine(source).decode_frame(data)
        if isinstance(frame, SummationPayloads) and any(item.key == share_key for item in frame.payloads):
            share_receivers.add(destination)

    network.simulation.frame_listeners.append(record_receiver)
    network.start_members()
    network.check_totals()
    assert share_receivers.difference(*groups), "members outside the shard must have decoded its shares"


def test_35_true_shares_and_16_false_ones_open_nothing():
    network = SummationNetwork(300)
    holders = network.assignment.lane_mask_shard.holders
    assert len(set(holders)) == 64
    network.install_cheaters(dict.fromkeys(holders[::4], cheaters.FalseShareHolder))
    absent_holders = [holder for holder in holders if holder not in network.cheaters][-13:]
    for holder in absent_holders:
        network.simulation.pause(holder)
    network.start_members()
    with pytest.raises(SimulationTimeoutError):
        network.check_totals(timeout_seconds=5.5)
    assert not any(network.get_engine(member).totals for member in range(300))
    delay = network.get_engine(holders[1]).summation.describe_delay(network.session_ids[0])
    assert delay == "Waiting for 36 consistent shares of the sum of shard 0; 51 have arrived."
    network.simulation.resume(absent_holders[0])
    network.check_totals()
    assert network.get_engine(holders[1]).summation.describe_delay(network.session_ids[0]) is None


def test_replicas_that_withhold_their_payloads_fail_no_group():
    """Fast payloads show that the uplinks need no allowance, so each withholder costs one short hedge."""
    network = SummationNetwork(200, session_count=8, lane_count=2000)
    network.install_cheaters(dict.fromkeys(cheaters.select_cheaters(network), cheaters.WithholdingReplica))
    network.start_members()
    network.check_totals(timeout_seconds=2)
    assert network.sum_counter("summation_share_hedges") > 0
    assert network.sum_counter("summation_failed_groups") == 0
