"""A member that returns gets its result from the few neighbors of that roster version that remain."""

import pytest

from tests.protocol.amendments.support import Network
from tests.protocol.amendments.test_joint_restores import collect_answers

MEMBER_COUNT = 16
MEMBER = MEMBER_COUNT - 1


def collect_answers_after_departures(change, remaining_count, is_disk_lost=False):
    """`MEMBER` is off from before the close until the other neighbors have stopped their nodes."""
    network = Network(MEMBER_COUNT)
    network.submit_inputs(session_id := network.announce_session("first"))
    network.crash(MEMBER)
    network.finish_session(session_id)
    departed_members = sorted(network.roster.neighbors[MEMBER])[remaining_count:]
    network.amend_roster(**{change: tuple(map(network.get_name, departed_members))})
    network.run_for(10)
    for member in departed_members:
        network.crash(member)
    if is_disk_lost:
        network.nodes[MEMBER].disk = {}
    network.restart(MEMBER)
    network.run_for(60)
    return collect_answers(network, session_id, [MEMBER])


@pytest.mark.parametrize("remaining_count", [1, 2, 3])
@pytest.mark.parametrize("change", ["suspended", "expelled"])
def test_member_that_was_off_gets_its_result(change, remaining_count):
    assert collect_answers_after_departures(change, remaining_count) == {("done", None)}


@pytest.mark.parametrize("reachable_count", [2, 4])
def test_restarted_member_with_few_neighbors_gets_its_result_and_releases_the_run(reachable_count):
    """Its own result run awaits 5 neighbors, and has the session's totals. A fetch needs 3 neighbors."""
    network = Network(24)
    network.submit_inputs(session_id := network.announce_session("first"))
    member = next(index for index in range(1, 24) if 0 not in network.roster.neighbors[index])
    absent_members = network.roster.neighbors[member][reachable_count:]
    for index in (member, *absent_members):
        network.crash(index)
    network.restart(member)
    network.run_for(10)
    network.finish_session(session_id, [0])
    network.run_for(5)
    if reachable_count < 3:
        network.restart(absent_members[0])
    network.wait_for_result(session_id, [0, member])
    assert not network.get_member(member).engines[0].chain.reopening._catch_up_jobs
