"""Submissions, corrections and withdrawals without faults."""

import pytest

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.lane_dealers import list_dealer_orders
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank
from peermean.protocol.register.writer import InputState
from peermean.testing.entry_network import EntryNetwork


@pytest.mark.parametrize("outbound_only_share", [0, 0.25])
@pytest.mark.parametrize("member_count", [9, 20, 72])
def test_submission_correction_and_withdrawal_commit(member_count, outbound_only_share):
    network = EntryNetwork(member_count, outbound_only_share=outbound_only_share)
    session_id, members = network.open_session(), range(member_count - 1, 0, -(member_count // 8))
    network.check_committed(*(network.submit_input(member, session_id) for member in members))
    network.check_committed(*(network.submit_input(member, session_id) for member in members))
    assert network.get_component(members[0]).get_input(session_id).state is InputState.COMMITTED
    network.check_committed(*(network.withdraw_input(member, session_id) for member in members))
    assert network.get_component(members[0]).get_input(session_id).state is InputState.NONE
    network.simulation.run_until(lambda: network.has_lane_masks(session_id))
    assert network.sum_counter("entry_attempts") == 3 * len(members)
    for name in ("protocol_violations", "entry_self_issued_masks", "entry_verifier_timeouts"):
        assert network.sum_counter(name) == 0, name


def test_pending_submissions_share_one_version_per_rank():
    network = EntryNetwork(9)
    session_ids = [network.open_session() for _ in range(6)]
    ranks = [Rank.MANUAL, Rank.STANDING] * 3
    network.check_committed(*map(network.submit_input, [1] * 6, session_ids, ranks))
    versions = [network.find_committed_version(1, session_id) for session_id in session_ids]
    assert [version.rank for version in versions] == ranks
    assert len(set(versions)) == 2


def test_later_call_replaces_the_earlier_ones_of_its_session():
    network = EntryNetwork(9)
    session_id = network.open_session()
    migrated = network.submit_input(1, session_id, Rank.MIGRATED)
    withdrawal, last = network.withdraw_input(1, session_id), network.submit_input(1, session_id)
    network.check_committed(last)
    assert migrated.results == withdrawal.results == [WriteResult.SUPERSEDED]


def test_automatic_call_replaces_no_withdrawal_and_blocks_no_other_session():
    network = EntryNetwork(9)
    withdrawn_id, other_id = network.open_session(), network.open_session()
    withdrawal = network.withdraw_input(1, withdrawn_id)
    network.check_committed(withdrawal)
    refused, other = (network.submit_input(1, key, Rank.STANDING) for key in (withdrawn_id, other_id))
    network.check_committed(other, withdrawal)
    assert refused.results == [WriteResult.SUPERSEDED]


def test_both_sharings_of_a_lane_mask_hold_one_fresh_vector():
    network = EntryNetwork(20)
    session_id, vectors = network.open_session(), set()
    network.simulation.run_for(30)
    for shard_index, shard in enumerate(network.assignment.shards):
        masks = network.get_component(shard.holders[-1]).lane_masks.find_selection(session_id, shard_index)
        dealers = list_dealer_orders(network.roster)[shard_index][0][:3]
        assert set(dealers) < set(shard.groups[0])
        assert [mask.header.scope.owner for mask in masks] == sorted(dealers)
        for mask in masks:
            packed, unpacked = (
                network.open_sharing(session_id, SharingId(mask.header.digest, role)).tobytes()
                for role in (Role.PACKED_LANE_MASK, Role.UNPACKED_LANE_MASK)
            )
            assert packed == unpacked
            vectors.add(packed)
    assert len(vectors) == network.sum_counter("entry_dealt_lane_masks") == 3 * len(network.assignment.shards)


def test_outcome_deletes_one_session_of_a_batch_and_the_last_deletes_all():
    network = EntryNetwork(9)
    first_id, second_id = network.open_session(), network.open_session()
    network.simulation.pause(8)
    _, second = requests = [network.submit_input(1, session_id) for session_id in (first_id, second_id)]
    network.check_committed(*requests)

    def list_keys():
        network.simulation.run_for(2)
        keys = (key for node in network.simulation.nodes for key in node.disk)
        return [key for key in keys if key.startswith(("entry/", "register"))]

    assert any(key.startswith("entry/offsets/") and first_id.hex() in key for key in list_keys())
    network.simulation.resume(8)
    network.finish_session(first_id)
    assert not any(first_id.hex() in key for key in list_keys())
    network.check_committed(second)
    unfinished = network.submit_input(2, second_id)
    network.finish_session(second_id)
    assert list_keys() == []
    assert (
        network.wait_for_results([unfinished, network.submit_input(1, first_id)]) == [WriteResult.CLOSED] * 2
    )
    assert not any(network.get_component(member).distributions for member in range(9))


def test_only_the_call_that_allows_a_repeat_has_that_in_its_version():
    network = EntryNetwork(9)
    repeated_id, other_id, results = network.open_session(), network.open_session(), []
    other = network.submit_input(1, other_id)
    network.get_component(1).submit_input(
        repeated_id, network.build_witness, Rank.MANUAL, results.append, True
    )
    network.check_committed(other)
    network.simulation.run_until(lambda: results)
    assert network.find_committed_version(1, repeated_id).allows_repeat
    assert not network.find_committed_version(1, other_id).allows_repeat
