"""A member of a small alliance has no disjoint substitute group, and votes through a wide one."""

import random
from unittest.mock import Mock

import pytest

from peermean.protocol.liveness.witness import compute_thresholds, list_witness_groups
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.simulator import Simulation, create_members

MEMBER_COUNT, MEMBER = 16, 3
ROSTER = create_members(MEMBER_COUNT, 8, 0)[1]
NEIGHBORS, WIDE_GROUP = list_witness_groups(ROSTER, MEMBER)
WRITE_COUNT, READ_COUNT = compute_thresholds(ROSTER, len(WIDE_GROUP))
WIDE_ORDER = sorted(WIDE_GROUP, key=NEIGHBORS.__contains__)
"""Its first `WRITE_COUNT` members include too few neighbors to witness a vote."""


def request_vote(simulation, slot_number=0, member=MEMBER):
    node, send_vote = simulation.nodes[member], Mock()
    witnesses = node.engine.services.vote_witnesses
    node.execute(node.host, lambda: witnesses.call_when_witnessed(slot_number, send_vote))
    simulation.run_for(5)
    return send_vote


@pytest.fixture
def simulation():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    simulation.run_for(3)
    return simulation


@pytest.mark.parametrize("member_count", [9, 12, 15, 16, 17, 20, 24, 32, 40, 64])
def test_wide_thresholds_share_an_honest_witness_and_need_no_cheater(member_count):
    roster = create_members(member_count, 8, 0)[1]
    groups = [group for member in range(member_count) for group in list_witness_groups(roster, member)]
    sizes = {len(group) for group in groups if len(group) > 8}
    assert bool(sizes) == (member_count >= 16) or member_count == 64
    for size in sizes:
        thresholds = compute_thresholds(roster, size)
        assert sum(thresholds) - size > roster.byzantine_bound
        assert max(thresholds) <= size - roster.byzantine_bound


@pytest.mark.parametrize("reachable_count", [WRITE_COUNT - 1, WRITE_COUNT])
def test_vote_needs_the_write_count(simulation, reachable_count):
    simulation.partition([MEMBER], WIDE_ORDER[reachable_count:])
    assert request_vote(simulation).called == (reachable_count == WRITE_COUNT)


@pytest.mark.parametrize("disk_name", ["current", "old", "empty"])
def test_disk_that_lacks_a_vote_of_the_wide_group_abstains(simulation, disk_name):
    node = simulation.nodes[MEMBER]
    old_disk = dict(node.disk)
    simulation.partition([MEMBER], WIDE_ORDER[WRITE_COUNT:])
    assert request_vote(simulation).called
    simulation.crash(MEMBER)
    node.disk = {"current": node.disk, "old": old_disk, "empty": {}}[disk_name]
    simulation.heal()
    simulation.partition([MEMBER], WIDE_ORDER[: len(WIDE_GROUP) - READ_COUNT + 1])
    simulation.restart(MEMBER)
    send_vote = request_vote(simulation)
    assert node.engine.services.rollback_detector.is_ready
    assert not send_vote.called
    simulation.heal()
    assert request_vote(simulation, slot_number=1).called
    assert send_vote.called == (disk_name == "current")


@pytest.mark.parametrize("is_wide_check_last", [False, True])
@pytest.mark.parametrize(("is_disk_old", "expected_causes"), [(False, []), (True, ["old-disk"])])
def test_owner_learns_of_an_old_disk_that_only_the_wide_group_exposes(
    simulation, is_disk_old, expected_causes, is_wide_check_last
):
    node, causes = simulation.nodes[MEMBER], []
    old_disk = dict(node.disk)
    simulation.partition([MEMBER], NEIGHBORS)
    wide_detector = node.engine.services.vote_witnesses.detectors[1]
    node.execute(node.host, lambda: wide_detector.record_action(None))
    simulation.run_for(5)
    simulation.crash(MEMBER)
    node.disk = old_disk if is_disk_old else node.disk
    simulation.heal()
    simulation.partition([MEMBER], set(WIDE_GROUP) - set(NEIGHBORS) if is_wide_check_last else NEIGHBORS)
    simulation.restart(MEMBER)
    node.engine.owner.add_loss_listener(causes.append)
    simulation.run_for(5)
    simulation.heal()
    simulation.run_for(30)
    assert node.engine.services.rollback_detector.is_storage_intact
    assert causes == expected_causes


@pytest.mark.parametrize(
    ("member_count", "departed_members"),
    [
        (16, (5, 8, 12, 13)),
        *((count, random.Random(count).sample(range(2, count), count // 4)) for count in (20, 24)),
    ],
)
def test_session_finishes_without_a_quarter_of_a_small_alliance(member_count, departed_members):
    """Of the 16, members 4 and 10 keep only 4 neighbors each, and the quorum needs one of their votes."""
    network = CheckedNetwork(member_count, seed=1, roster_seed=2, organizer_count=2)
    session_id = network.open_session()
    for member in departed_members:
        network.simulation.crash(member)
    network.close_session(session_id)
    network.simulation.run_for(60.0)
    assert network.get_status(0, session_id).status == "done"
