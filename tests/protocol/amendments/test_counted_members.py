"""No member is counted twice for a topic and period in different chains, although its own locks are lost."""

import pytest

from peermean.protocol.chain.slot import REPEAT_REASON
from peermean.protocol.core.timeouts import LOST_SUMMARY_SECONDS
from peermean.protocol.lineage.summaries import SUMMARY_PREFIX
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network


def submit_again(network, period, members=None, allow_repeat=False):
    network.forget_locks(network.list_live_members())
    session_id = network.announce_session(period, grace_seconds=1)
    network.submit_inputs(session_id, members, allow_repeat)
    return session_id


def add_members(network, count):
    identities = [network.create_member(f"new-{len(network.nodes)}") for _ in range(count)]
    roster = network.amend_roster(
        added=[item.describe_member(f"{item.name}.example:1") for item in identities]
    )
    return [network.start_new_member(identity, [roster]) for identity in identities]


def test_member_that_an_earlier_chain_has_counted_is_dropped():
    network = Network()
    network.submit_inputs(first_id := network.announce_session("1"), MEMBERS[:6])
    network.finish_session(first_id)
    network.amend_roster(suspended=[network.get_name(2)])  # It shifts the indexes.
    network.amend_roster(reinstated=[network.get_name(2)], expelled=[network.get_name(3)])
    network.close_session(second_id := submit_again(network, "1"))
    result = network.wait_for_result(second_id)
    assert result.excluded == {network.get_name(member): REPEAT_REASON for member in (0, 1, 2, 4, 5)}


def test_record_outlives_most_of_the_members_that_voted():
    network = Network(9)
    network.submit_inputs(first_id := network.announce_session("1"))
    network.finish_session(first_id)
    new_members = add_members(network, 9)
    network.wait_for_version(2)
    network.run_for(5)
    network.amend_roster(expelled=list(map(network.get_name, range(1, 9))))
    for member in range(1, 9):
        network.crash(member)
    assert network.finish_session(submit_again(network, "1")) == new_members
    assert network.sum_counter("fetched_chain_summaries") >= len(new_members)
    assert network.sum_counter("lost_chain_summaries") == 0


def test_chain_continues_after_the_loss_of_every_summary():
    network = Network()
    roster = network.amend_roster(policy=NEW_POLICY)
    for member in MEMBERS:
        network.crash(member)
        network.roster_directories[member] = [roster]
        disk = network.nodes[member].disk
        network.nodes[member].disk = {key: disk[key] for key in disk if not key.startswith(SUMMARY_PREFIX)}
    for member in MEMBERS:
        network.restart(member)
    started_at_seconds = network.now_seconds
    network.wait_for_version(2)
    network.submit_inputs(session_id := network.announce_session("1"))
    assert network.finish_session(session_id) == MEMBERS
    assert network.now_seconds - started_at_seconds > LOST_SUMMARY_SECONDS


@pytest.mark.parametrize("order", ["older first", "newer first", "together"])
def test_open_sessions_of_two_chains_count_each_member_once(order):
    network = Network()
    network.submit_inputs(old_id := network.announce_session("1"), MEMBERS[:7])
    network.amend_roster(policy=NEW_POLICY)
    new_id = submit_again(network, "1", MEMBERS[5:])
    if order == "together":
        network.close_session(new_id)
    first_id, second_id = (new_id, old_id) if order == "newer first" else (old_id, new_id)
    first_counted, second_counted = network.finish_session(first_id), network.finish_session(second_id)
    assert sorted(first_counted + second_counted) == MEMBERS
    assert order == "together" or len(first_counted) == 7


@pytest.mark.parametrize("is_repeat_older", [False, True])
def test_repeat_that_closes_first_drops_no_input_of_the_original(is_repeat_older):
    network = Network()
    old_id = network.announce_session("1")
    network.amend_roster(policy=NEW_POLICY)
    new_id = network.announce_session("1", grace_seconds=1)
    repeat_id, original_id = (old_id, new_id) if is_repeat_older else (new_id, old_id)
    network.submit_inputs(original_id)
    network.submit_inputs(repeat_id, allow_repeat=True)
    assert network.finish_session(repeat_id) == MEMBERS
    assert network.finish_session(original_id) == MEMBERS


def test_refused_session_of_a_later_chain_drops_nobody():
    network = Network()
    network.submit_inputs(old_id := network.announce_session("1"))
    network.amend_roster(policy=NEW_POLICY)
    network.close_session(new_id := submit_again(network, "1", MEMBERS[:2]))
    network.wait_until_ended(new_id, MEMBERS)
    assert network.find_status(0, new_id).status == "refused"
    assert network.finish_session(old_id) == MEMBERS
