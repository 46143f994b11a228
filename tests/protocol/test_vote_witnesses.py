"""A member with too few live neighbors votes through substitute witnesses, and never twice."""

from unittest.mock import Mock

import pytest

from peermean.protocol.core.frames import WitnessAcknowledgement, WitnessStore, encode
from peermean.protocol.liveness.witness import list_witness_groups
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation, create_members
from tests.protocol.frame_support import decode_frame

MEMBER_COUNT = 100
ROSTER = create_members(MEMBER_COUNT, 8, 0)[1]
MEMBER = next(
    member
    for member in range(1, MEMBER_COUNT)
    if list(map(len, list_witness_groups(ROSTER, member))) == [8, 7, 7]
)
GROUPS = list_witness_groups(ROSTER, MEMBER)


@pytest.fixture
def simulation():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    simulation.run_for(3)
    return simulation


def request_vote(simulation, slot_number=0):
    node, send_vote = simulation.nodes[MEMBER], Mock()
    witnesses = node.engine.services.vote_witnesses
    node.execute(node.host, lambda: witnesses.call_when_witnessed(slot_number, send_vote))
    simulation.run_for(5)
    return send_vote


def cut_groups(simulation, group_indexes):
    """Leave 2F witnesses in each group, which is one too few."""
    simulation.partition([MEMBER], [peer for index in group_indexes for peer in GROUPS[index][4:]])


def test_substitute_groups_are_disjoint_and_each_has_a_common_neighbor():
    for member in range(MEMBER_COUNT):
        groups = [group for group in list_witness_groups(ROSTER, member) if len(group) <= 8]
        assert len({member}.union(*groups)) == 1 + sum(map(len, groups))
        assert all(set.intersection(*(set(ROSTER.neighbors[peer]) for peer in group)) for group in groups)


@pytest.mark.parametrize("cut_indexes", [(), (0,), (0, 1), (0, 2), (0, 1, 2)])
def test_vote_needs_one_whole_group_and_asks_substitutes_only_if_necessary(simulation, cut_indexes):
    asked_groups = set()

    def record_group(source, destination, data):
        if source == MEMBER and isinstance(frame := decode_frame(data), WitnessStore):
            asked_groups.add(frame.group_index)

    simulation.frame_listeners.append(record_group)
    cut_groups(simulation, cut_indexes)
    assert request_vote(simulation).call_count == (len(cut_indexes) < len(GROUPS))
    assert asked_groups == ({0, 1, 2} if cut_indexes else {0})


@pytest.mark.parametrize("disk_name", ["current", "old", "empty", "damaged"])
@pytest.mark.parametrize("group_index", [1, 2])
def test_disk_that_lacks_a_vote_abstains_although_no_neighbor_knows_of_it(simulation, disk_name, group_index):
    node = simulation.nodes[MEMBER]
    old_disk = dict(node.disk)
    simulation.partition([MEMBER], GROUPS[0] + GROUPS[3 - group_index])
    assert request_vote(simulation).called
    simulation.crash(MEMBER)
    damaged_disk = node.disk | {"scratch/00/manifest/prepare-vote": DAMAGED_VALUE}
    node.disk = {"current": node.disk, "old": old_disk, "empty": {}, "damaged": damaged_disk}[disk_name]
    simulation.heal()
    cut_groups(simulation, [group_index])
    simulation.restart(MEMBER)
    send_vote = request_vote(simulation)
    assert node.engine.services.rollback_detector.is_ready
    assert not send_vote.called
    simulation.heal()
    assert request_vote(simulation, slot_number=1).called
    assert send_vote.called == (disk_name == "current")


@pytest.mark.parametrize(
    "frame",
    [WitnessAcknowledgement(1, 3), WitnessAcknowledgement(1, -1), WitnessStore(1, b"", True, 1, bytes(32))],
)
def test_frame_for_another_group_is_a_violation(simulation, frame):
    engine = simulation.nodes[MEMBER].engine
    engine.receive_frames(GROUPS[0][0], [encode(frame)])
    assert engine.counters["protocol_violations"] == 1
