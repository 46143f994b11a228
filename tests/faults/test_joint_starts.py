"""Members with a wide group act after a start beside absent neighbors, and still never vote twice."""

import random

import pytest

from peermean.protocol.liveness.rollback_detector import GENESIS_RECORDS
from peermean.protocol.liveness.witness import COMPLETE_KEY, get_group_suffix, list_witness_groups
from peermean.store_keys import RESTORED_KEY
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation, create_members
from tests.faults.test_version_handover import create_versions, run_versions, start_version
from tests.protocol.test_wide_witnesses import request_vote

MEMBER_COUNT = 40
ROSTER = create_members(MEMBER_COUNT, 8, 0)[1]
MEMBER = next(member for member in range(1, MEMBER_COUNT) if len(list_witness_groups(ROSTER, member)) == 3)
NEIGHBORS, SUBSTITUTES, WIDE_GROUP = list_witness_groups(ROSTER, MEMBER)
FULLY_CHECKED_KEY = "witness/fully-checked"


@pytest.fixture
def simulation():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    simulation.run_for(3)
    return simulation


def restart_member(simulation, disk, unreachable_members):
    simulation.crash(MEMBER)
    simulation.nodes[MEMBER].disk = dict(disk)
    simulation.heal()
    simulation.partition([MEMBER], unreachable_members)
    simulation.restart(MEMBER)
    simulation.run_for(5)


def restore_witness_records(simulation, witnesses, old_disks):
    for witness in witnesses:
        simulation.crash(witness)
        node, prefix = simulation.nodes[witness], f"witness/peers/{MEMBER}"
        node.disk |= {key: value for key, value in old_disks[witness].items() if key.startswith(prefix)}
        simulation.restart(witness)


def test_session_finishes_after_a_joint_start_with_22_percent_absent():
    """The absent members include 3 neighbors of the organizer."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, neighbors = network.simulation, network.roster.neighbors[0]
    session_id = network.open_session()
    others = [member for member in network.members[1:] if member not in neighbors]
    for member in (*neighbors[:3], *random.Random(1).sample(others, MEMBER_COUNT * 22 // 100 - 3)):
        simulation.crash(member)
    for member in simulation.list_live_members():
        simulation.restart(member)
    simulation.run_for(10)
    network.wait_for_acknowledgement(network.submit_input(0, session_id, revision=1))
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(network.members)


@pytest.mark.parametrize("unreachable_members", [NEIGHBORS[:3], SUBSTITUTES[:3]])
@pytest.mark.parametrize("disk_name", ["current", "released", "backup"])
def test_only_a_fully_checked_disk_votes_without_three_witnesses(simulation, disk_name, unreachable_members):
    disk = simulation.nodes[MEMBER].disk
    disks = {
        "current": disk,
        "released": {key: value for key, value in disk.items() if key != FULLY_CHECKED_KEY},
        "backup": disk | {RESTORED_KEY: b"1"},
    }
    for _ in range(2):
        restart_member(simulation, disks[disk_name], unreachable_members)
        assert request_vote(simulation, member=MEMBER).called == (disk_name == "current")
        disks[disk_name] = simulation.nodes[MEMBER].disk


@pytest.mark.parametrize("reachable_count", [5, 6])
def test_vote_needs_six_neighbors_although_the_substitutes_are_reachable(simulation, reachable_count):
    reachable_members = {*NEIGHBORS[:reachable_count], *SUBSTITUTES}
    simulation.partition([MEMBER], [peer for peer in WIDE_GROUP if peer not in reachable_members])
    assert request_vote(simulation, member=MEMBER).called == (reachable_count == 6)


@pytest.mark.parametrize("is_first_check_reduced", [False, True])
def test_old_disk_casts_no_second_vote_beside_two_forgetful_witnesses(simulation, is_first_check_reduced):
    """Two neighbors hide the vote, and the second check misses 3 others that have acknowledged it."""
    old_disks = {member: dict(simulation.nodes[member].disk) for member in (MEMBER, *NEIGHBORS[:2])}
    if is_first_check_reduced:
        restart_member(simulation, old_disks[MEMBER], NEIGHBORS[5:])
    else:
        simulation.partition([MEMBER], NEIGHBORS[6:])
    assert request_vote(simulation, member=MEMBER).called
    simulation.crash(MEMBER)
    restore_witness_records(simulation, NEIGHBORS[:2], old_disks)
    restart_member(simulation, old_disks[MEMBER], NEIGHBORS[2:5])
    send_vote = request_vote(simulation, member=MEMBER)
    simulation.heal()
    assert request_vote(simulation, slot_number=1, member=MEMBER).called
    assert not send_vote.called


def test_disk_with_a_damaged_vote_from_after_a_reduced_check_abstains(simulation):
    node = simulation.nodes[MEMBER]
    restart_member(simulation, node.disk, NEIGHBORS[:3])
    assert request_vote(simulation, member=MEMBER).called
    restart_member(simulation, node.disk | {"scratch/00/manifest/prepare-vote": DAMAGED_VALUE}, [])
    assert not request_vote(simulation, member=MEMBER).called
    assert request_vote(simulation, slot_number=1, member=MEMBER).called


def test_only_descendants_of_a_process_with_a_handover_use_the_reduced_check():
    previous, current = create_versions(MEMBER_COUNT)
    current.partition([MEMBER], NEIGHBORS[:3])
    for member in range(MEMBER_COUNT):
        start_version(previous, current, member)
    run_versions(previous, current)
    assert request_vote(current, member=MEMBER).called
    restart_member(current, current.nodes[MEMBER].disk, NEIGHBORS[:3])
    assert request_vote(current, slot_number=1, member=MEMBER).called
    restart_member(current, GENESIS_RECORDS, NEIGHBORS[5:])
    send_vote = request_vote(current, member=MEMBER)
    current.heal()
    assert request_vote(current, slot_number=2, member=MEMBER).called
    assert not send_vote.called


def test_holder_copy_from_after_a_reduced_check_is_detected():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation = network.simulation
    session_id = network.open_session(())
    simulation.run_for(3)
    for neighbor in NEIGHBORS[:3]:
        simulation.crash(neighbor)
    simulation.restart(MEMBER)
    simulation.run_for(10)
    copy = dict(simulation.nodes[MEMBER].disk)
    network.commit_inputs(session_id, NEIGHBORS[3:4])
    simulation.run_for(2)
    restart_member(simulation, copy, [])
    engine = network.get_engine(MEMBER)
    admission = engine.chain.sessions.states[bytes.fromhex(session_id)].admission
    assert engine.services.vote_witnesses.is_state_lost(admission.slot_number)


def test_holder_copy_is_detected_although_the_neighbors_with_its_record_are_absent():
    """The record reaches 5 neighbors. Of those, 2 forget it and 3 miss the next check."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation = network.simulation
    session_id = network.open_session(())
    simulation.run_for(3)
    old_disks = {member: dict(simulation.nodes[member].disk) for member in (MEMBER, *NEIGHBORS[:2])}
    for neighbor in NEIGHBORS[5:]:
        simulation.crash(neighbor)
    network.commit_inputs(session_id, NEIGHBORS[3:4])
    simulation.run_for(3)
    simulation.crash(MEMBER)
    restore_witness_records(simulation, NEIGHBORS[:2], old_disks)
    for neighbor in NEIGHBORS[5:]:
        simulation.restart(neighbor)
    restart_member(simulation, old_disks[MEMBER], NEIGHBORS[2:5])
    engine = network.get_engine(MEMBER)
    admission = engine.chain.sessions.states[bytes.fromhex(session_id)].admission
    assert engine.services.vote_witnesses.is_state_lost(admission.slot_number)


@pytest.mark.parametrize("stage", [b"2", b"3"])
def test_disks_that_were_replaced_under_release_5_lack_no_record_of_a_new_wide_group(simulation, stage):
    for node in simulation.nodes:
        simulation.crash(node.index)
        suffixes = get_group_suffix(2), "first-new-group"
        node.disk = {key: value for key, value in node.disk.items() if not key.endswith(suffixes)}
        node.disk["chain-started"] = stage
        if node.index % 2:
            del node.disk[COMPLETE_KEY]
    for node in simulation.nodes:
        simulation.restart(node.index)
    simulation.run_for(10)
    detector = simulation.nodes[MEMBER].engine.services.vote_witnesses.detectors[-1]
    assert (detector.is_checked, detector.loss_cause) == (True, None if stage == b"2" else "unverified-disk")
