"""Every acknowledged request holds, whatever then happens to its member or to a quarter of the others."""

import random

import pytest

from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.simulated_node import DAMAGED_VALUE
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS, get_frame_name, get_stage

STEPS = [
    "Close",
    "CertificateDelivery",
    "Proposal",
    "Certificate",
    SessionStage.SUMMING,
    SessionStage.SUMMED,
    "ResultAnnouncement",
]
"""A frame's name, or a stage."""


def close_until_step(network, session_id, step):
    """Run until the first member has reached `step`."""
    steps = set()
    network.simulation.run_for(1)
    network.simulation.frame_listeners.append(lambda *frame: steps.add(get_frame_name(network, frame[2])))
    network.close_session(session_id)
    network.simulation.run_until(
        lambda: (
            step in steps or any(get_stage(network, member, session_id) is step for member in network.members)
        ),
        step_seconds=0.0005,
    )
    network.simulation.frame_listeners.clear()


@pytest.mark.parametrize("fault", ["pause", "crash", "empty disk", "old disk"])
@pytest.mark.parametrize("is_withdrawal", [False, True])
def test_latest_acknowledged_request_holds(fault, is_withdrawal):
    network = CheckedNetwork(MEMBER_COUNT, seed=4)
    session_id = network.open_session()
    old_disk = dict(network.simulation.nodes[MEMBER].disk)
    network.wait_for_acknowledgement(
        network.withdraw_input(MEMBER, session_id)
        if is_withdrawal
        else network.submit_input(MEMBER, session_id, revision=1)
    )
    if fault.endswith("disk"):
        network.replace_disk(MEMBER, old_disk if fault == "old disk" else {})
    else:
        getattr(network.simulation, fault)(MEMBER)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == (OTHERS if is_withdrawal else MEMBERS)


@pytest.mark.parametrize("step", STEPS, ids=str)
def test_quarter_with_the_coordinator_and_the_organizer_fails_for_good(step):
    seed = STEPS.index(step)
    network = CheckedNetwork(20, seed)
    session_id = network.open_session()
    leader = get_slot_leader(network.roster, network.get_engine(0).chain.head.number, MANIFEST_ROLE)
    close_until_step(network, session_id, step)
    network.simulation.run_for(0.006 * (step == "Close"))  # The close must leave the organizer.
    for member in list(dict.fromkeys([0, leader, *random.Random(seed).sample(network.members, 5)]))[:5]:
        network.simulation.crash(member)
    assert network.wait_for_result(session_id) == list(network.members)


@pytest.mark.parametrize("step", [None, *STEPS[1:]], ids=str)
def test_power_loss_of_all_members_loses_nothing(step):
    network = CheckedNetwork(MEMBER_COUNT, seed=5)
    for node in network.simulation.nodes:
        node.max_commit_seconds = 0.03
    session_id = network.open_session()
    if step is not None:
        close_until_step(network, session_id, step)
    for member in MEMBERS:
        network.simulation.crash(member)
    for member in MEMBERS:
        network.simulation.restart(member)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS


@pytest.mark.parametrize("step", STEPS, ids=str)
def test_two_heaviest_holders_lose_their_disks_during_the_session(step):
    network = CheckedNetwork(MEMBER_COUNT, seed=STEPS.index(step))
    session_id = network.open_session()
    close_until_step(network, session_id, step)
    share_indexes = network.roster.shard_assignment.lane_mask_shard.share_indexes
    for member in sorted(share_indexes.keys() - {0}, key=lambda member: len(share_indexes[member]))[-2:]:
        network.replace_disk(member, {})
    assert network.wait_for_result(session_id) == MEMBERS


@pytest.mark.parametrize(("neighbor_count", "hop_count"), [(8, 0), (4, 1), (4, 3), (4, 5), (4, 7)])
def test_member_is_counted_if_its_first_issuers_stop_during_its_entry(neighbor_count, hop_count):
    network = CheckedNetwork(40, seed=hop_count)
    simulation, neighbors = network.simulation, network.roster.neighbors
    member = next(item for item in network.members[1:] if 0 not in neighbors[item])
    others = [item for item in network.members if item != member][:10]
    session_id = network.open_session(others)
    network.wait_until_known(session_id, [member])
    call = network.submit_input(member, session_id)
    simulation.run_for(hop_count * simulation.max_delay_seconds / 2)
    for issuer in network.roster.placements[member].issuers[:neighbor_count]:
        simulation.crash(issuer)
    network.wait_for_acknowledgement(call)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == sorted([*others, member])


def test_member_that_missed_several_slots_catches_up_and_submits():
    network = CheckedNetwork(MEMBER_COUNT, seed=6)
    first_id = network.open_session(mode="protected")
    network.simulation.crash(MEMBER)
    network.close_session(first_id)
    assert network.wait_for_result(first_id) == MEMBERS
    second_id = network.open_session(market=network.markets[first_id].advance_period(), mode="protected")
    network.simulation.run_for(5)
    network.simulation.restart(MEMBER)
    network.commit_inputs(second_id, [MEMBER])
    network.close_session(second_id)
    assert network.wait_for_result(second_id) == network.wait_for_result(first_id) == MEMBERS


@pytest.mark.parametrize(
    "prefix", ["admission/", "decision/", "register/", "register-writer/", "submission/"]
)
def test_damaged_value_loses_no_acknowledged_input(prefix):
    network = CheckedNetwork(MEMBER_COUNT, seed=8)
    session_id = network.open_session()
    disk = network.simulation.nodes[MEMBER].disk
    network.replace_disk(MEMBER, disk | {max(key for key in disk if key.startswith(prefix)): DAMAGED_VALUE})
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS
