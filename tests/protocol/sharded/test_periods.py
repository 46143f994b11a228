"""The chain counts a member once per topic and period, also if the member's own locks are lost."""

import pytest

from peermean.protocol.sharded.slot import REPEAT_REASON
from peermean.testing.sharded_network import ShardedNetwork
from tests.protocol.sharded.support import (
    MEMBER,
    MEMBERS,
    close_without_decision,
    drop_frames,
    get_slot_number,
)

FIRST_MEMBERS, SECOND_MEMBERS = list(range(6)), list(range(5, 12))


def open_overlapping_sessions(mode="protected", allow_repeat=False, first_members=FIRST_MEMBERS):
    """`MEMBER` submits to both sessions, and loses its disk in between."""
    network = ShardedNetwork(len(MEMBERS), seed=3)
    first_id = network.open_session(first_members, period="May", mode=mode)
    network.replace_disk(MEMBER, {})
    network.wait_until_known(first_id, [MEMBER])
    second_id = network.announce_session(period="may", mode=mode)
    network.commit_inputs(second_id, SECOND_MEMBERS, allow_repeat)
    return network, first_id, second_id


@pytest.mark.parametrize(
    ("mode", "allow_repeat", "is_dropped"),
    [("protected", False, True), ("protected", True, True), ("exact", False, True), ("exact", True, False)],
)
def test_later_session_drops_a_counted_member_unless_it_allows_an_exact_repeat(
    mode, allow_repeat, is_dropped
):
    network, first_id, second_id = open_overlapping_sessions(mode, allow_repeat)
    network.close_session(first_id)
    assert network.wait_for_result(first_id) == FIRST_MEMBERS
    network.close_session(second_id)
    assert network.wait_for_result(second_id) == SECOND_MEMBERS[is_dropped:]
    assert network.get_status(MEMBER, second_id).exclusion_reason == (REPEAT_REASON if is_dropped else None)


def test_sessions_of_one_slot_count_a_member_once():
    network, *session_ids = open_overlapping_sessions()
    close_without_decision(network, *session_ids)()
    assert sorted(member for key in session_ids for member in network.wait_for_result(key)) == MEMBERS
    assert len({get_slot_number(network, session_id) for session_id in session_ids}) == 1


def test_session_without_an_outcome_counts_from_its_decision():
    network, first_id, second_id = open_overlapping_sessions()
    stop_dropping = [drop_frames(network, name) for name in ("ResultAnnouncement", "OutcomeRequest")]
    for session_id in (first_id, second_id):
        network.close_session(session_id)
        network.simulation.run_until(
            lambda key=session_id: network.get_engine(0).chain.find_slot(bytes.fromhex(key)),
            step_seconds=0.001,
        )
    assert sum(network.get_status(member, first_id).is_final for member in MEMBERS) < len(MEMBERS) / 2
    for stop in stop_dropping:
        stop()
    assert network.wait_for_result(second_id) == SECOND_MEMBERS[1:]


def test_refused_session_counts_nobody():
    network, first_id, second_id = open_overlapping_sessions(first_members=[MEMBER])
    close_without_decision(network, first_id, second_id)()
    assert network.wait_for_result(first_id) == []
    assert network.wait_for_result(second_id) == SECOND_MEMBERS
