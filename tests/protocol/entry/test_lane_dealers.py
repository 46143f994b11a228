"""Who deals lane masks: bursts use many uplinks, entries go first, and only failed dealers are replaced."""

from collections import Counter

import pytest

from peermean.crypto.sharing.commitment import Role
from peermean.membership.protocols import OLDEST_PROTOCOL_VERSION
from peermean.protocol.entry import frames
from peermean.protocol.entry.expected_summands import LANE_MASK_COUNT
from peermean.protocol.entry.lane_dealers import list_dealer_orders
from peermean.protocol.entry.lane_masks import FIRST_BATCH_LENGTH, MAX_YIELD_SECONDS, LaneMasks
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.simulator import Simulation
from tests.protocol.entry.support import alter_type, drop_type, open_ready_session, record_type


def open_sessions(network, session_count, interval_seconds=0.0, timeout_seconds=120):
    session_ids = []
    for number in range(session_count):
        session_ids.append(network.open_session(rotation=number))
        network.simulation.run_for(interval_seconds)
    network.simulation.run_until(lambda: all(map(network.has_lane_masks, session_ids)), timeout_seconds)
    return session_ids


def count_dealings(network):
    return network.sum_counter("entry_dealt_lane_masks")


def count_first_dealers(network):
    return LANE_MASK_COUNT * len(network.assignment.shards)


def start_endless_uploads(network):
    """Give each member an entry whose shares never arrive, and return its session ID."""
    session_id = open_ready_session(network)
    for member in range(network.roster.member_count):
        alter_type(
            network, member, frames.Share, lambda _, share: share if share.header.scope.is_lane_mask else None
        )
        network.submit_input(member, session_id)
    network.simulation.run_for(0.5)
    return session_id


def test_burst_of_admissions_shares_its_lane_masks():
    network = EntryNetwork(9)
    open_sessions(network, 10, interval_seconds=0.15)
    assert count_dealings(network) == 2 * count_first_dealers(network)


@pytest.mark.parametrize(("lane_count", "group_count"), [(3, 1), (2000, 4)])
def test_only_long_sessions_are_spread_over_the_groups(lane_count, group_count):
    network = EntryNetwork(48, lane_count=lane_count)
    session_ids = open_sessions(network, 8)
    for shard_index, shard in enumerate(network.assignment.shards):
        lane_masks = network.get_component(shard.holders[-1]).lane_masks
        selections = [lane_masks.find_selection(session_id, shard_index) for session_id in session_ids]
        dealer_sets = Counter(frozenset(mask.header.scope.owner for mask in masks) for masks in selections)
        assert list(dealer_sets.values()) == [8 // group_count] * group_count


@pytest.mark.parametrize("member_count", [9, 40, 200])
def test_each_order_has_every_holder_and_begins_with_one_group(member_count):
    roster = Simulation(member_count, seed=1).roster
    for shard, orders in zip(roster.shard_assignment.shards, list_dealer_orders(roster), strict=True):
        assert [sorted(order) for order in orders] == [sorted(shard.share_indexes)] * len(orders)
        assert [tuple(sorted(order[:8])) for order in orders] == list(shard.groups[: len(orders)])


def test_protocol_6_has_the_dealers_of_its_release():
    roster = Simulation(100, seed=1, protocol_version=OLDEST_PROTOCOL_VERSION).roster
    assert {len(orders) for orders in list_dealer_orders(roster)} == {1}


@pytest.mark.parametrize("bits_per_second", [20e6, 5e6])
def test_long_lane_masks_on_slow_uplinks_get_few_further_dealers(bits_per_second):
    network = EntryNetwork(9, lane_count=50_000, uplink_bits_per_second=bits_per_second)
    open_sessions(network, 1, timeout_seconds=600)
    assert count_dealings(network) <= count_first_dealers(network) + len(network.assignment.shards)


def test_further_dealers_of_long_lane_masks_do_not_wait_for_a_slow_upload_on_fast_links():
    network = EntryNetwork(9, lane_count=50_000)
    dropped = [drop_type(network, member, frames.Share) for member in (0, 1)]
    open_sessions(network, 1, timeout_seconds=10)
    assert all(dropped)


@pytest.mark.parametrize("paused_count", [1, 2, 3])
def test_each_absent_dealer_is_replaced_by_one_holder(paused_count):
    network = EntryNetwork(48)
    orders = [shard_orders[0] for shard_orders in list_dealer_orders(network.roster)]
    for member in orders[0][:paused_count]:
        network.simulation.pause(member)
    session_id, lane_masks = network.open_session(), network.get_component(orders[0][-1]).lane_masks
    network.simulation.run_until(lambda: lane_masks.find_selection(session_id, 0), timeout_seconds=6)
    dealers = {mask.header.scope.owner for mask in lane_masks.find_selection(session_id, 0)}
    assert dealers == set(orders[0][paused_count : paused_count + LANE_MASK_COUNT])


@pytest.mark.parametrize("cause", ["end of the entries", "close", "timeout"])
def test_lane_masks_yield_to_entries_until_their_close_or_a_timeout(cause):
    network = EntryNetwork(9, lane_count=20_000)
    earlier_id = start_endless_uploads(network)
    earlier_count, session_id = count_dealings(network), network.open_session()
    network.simulation.run_for(MAX_YIELD_SECONDS / 2)
    assert count_dealings(network) == earlier_count
    if cause == "timeout":
        network.simulation.run_for(MAX_YIELD_SECONDS / 2)
    elif cause == "end of the entries":
        for member in range(9):
            network.run_on_member(member, lambda entry: entry.finish_session(earlier_id))
    else:
        for member in range(9):
            for holder in network.get_component(member).registers.holders.values():
                holder.freeze_sessions([session_id])
    network.simulation.run_until(lambda: network.has_lane_masks(session_id), timeout_seconds=2)


@pytest.mark.parametrize(("bits_per_second", "is_longer"), [(20e6, False), (None, True)])
def test_length_of_a_dealing_follows_the_uplink(bits_per_second, is_longer):
    network = EntryNetwork(9, lane_count=2000, uplink_bits_per_second=bits_per_second)
    shares = record_type(network, list_dealer_orders(network.roster)[0][0][0], frames.Share)
    open_sessions(network, 30)
    scopes = [share.header.scope for _, share in shares if share.role is Role.PACKED_LANE_MASK]
    assert (max(sum(scope.aligned_lengths) for scope in scopes) > 1.5 * FIRST_BATCH_LENGTH) == is_longer


def test_series_of_admissions_delays_the_lane_masks_of_no_shard_indefinitely():
    network = EntryNetwork(9, lane_count=2000, uplink_bits_per_second=100e6)
    session_ids = []
    for _ in range(60):
        session_ids.append(network.open_session())
        network.simulation.run_for(0.25)
    assert all(map(network.has_lane_masks, session_ids[:30]))


@pytest.mark.parametrize(
    ("withholding_positions", "paused_positions"),
    [((0, 1), (2,)), ((3, 4), (0, 1, 2)), ((0, 1), (2, 3, 4, 5)), ((), range(6))],
)
def test_wait_for_a_turn_does_not_lengthen_the_later_turns(
    withholding_positions, paused_positions, monkeypatch
):
    monkeypatch.setattr(LaneMasks, "is_active", True)  # A close runs short rounds too.
    network = EntryNetwork(48)
    order = list_dealer_orders(network.roster)[0][0]
    for position in withholding_positions:
        drop_type(network, order[position], frames.Share)
    for position in paused_positions:
        network.simulation.pause(order[position])
    session_id = network.open_session()
    network.simulation.run_until(lambda: network.has_lane_masks(session_id), timeout_seconds=20)
    assert count_dealings(network) <= 2 * count_first_dealers(network)


def test_restarted_holders_replace_withholding_dealers_without_a_further_wait():
    network = EntryNetwork(48)
    order = list_dealer_orders(network.roster)[0][0]
    withheld_shares = [drop_type(network, member, frames.Share) for member in order[:2]]
    session_id = network.open_session()
    network.simulation.run_until(lambda: network.get_component(order[4]).lane_masks.list_masks(session_id, 0))
    network.simulation.run_for(0.1)
    for member in order[3:8]:
        network.simulation.restart(member)
    network.simulation.run_until(lambda: network.has_lane_masks(session_id), timeout_seconds=4)
    assert all(withheld_shares)
