"""A session that lost disks stall after its manifest ends, and keeps any result that a member has."""

import pytest

from peermean.errors import ConflictError
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.pipeline import Pipeline
from peermean.protocol.chain.refusals import FAILED_OPENING_REASON
from peermean.protocol.repair.exchange import Exchange
from peermean.protocol.sessions.outcome import render_result, verify_outcome
from peermean.store_keys import EPHEMERAL_SEGMENT
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.simulator import Simulation
from tests.faults.test_lost_shares import create_stalled_session
from tests.faults.test_recovery import replace_disk
from tests.protocol.amendments.support import NEW_POLICY, Network
from tests.protocol.amendments.test_joint_restores import collect_answers, create_backups
from tests.protocol.test_price_solver import LANE_NAMES, list_withheld_lanes, open_linked_session

MEMBERS = range(9)
SUBMITTERS = MEMBERS[:-1]
RESTORED_MEMBERS = MEMBERS[-4:]
REFUSAL = {("refused", FAILED_OPENING_REASON)}


def get_chain(network, member):
    return network.get_member(member).engines[0].chain


def restore_after_manifests(network, periods=("first",)):
    """Return the sessions. The restored disks precede them, and the others have under 36 indexes."""
    backups = create_backups(network, RESTORED_MEMBERS)
    session_ids = [network.announce_session(period) for period in periods]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Pipeline, "start_summation", lambda *_: None)
        for session_id in session_ids:
            network.submit_inputs(session_id, SUBMITTERS)
            network.close_session(session_id)
        keys = list(map(bytes.fromhex, session_ids))
        network.run_until(lambda: all(map(get_chain(network, 0).find_slot, keys)))
        network.run_for(1)
        for member in MEMBERS:
            network.crash(member)
    for member in MEMBERS:
        network.nodes[member].disk = backups.get(member, network.nodes[member].disk)
        network.restart(member)
    return session_ids


def test_sessions_are_refused_if_backups_are_restored_after_their_manifests():
    network = Network(len(MEMBERS))
    session_ids = restore_after_manifests(network, ("first", "second"))
    network.run_for(120)
    for session_id in session_ids:
        assert collect_answers(network, session_id, MEMBERS) == REFUSAL
    assert not any(get_chain(network, member).is_active for member in MEMBERS)
    registry = network.get_member(SUBMITTERS[-1]).engines[0].lifecycle.registry
    assert registry.get_record(bytes.fromhex(session_ids[0])).may_have_lost_input
    outcome = network.get_member(0).get_owner(session_ids[0]).get_outcome(session_ids[0])
    assert verify_outcome(network.roster, outcome).contributors == set(SUBMITTERS)
    with pytest.raises(ConflictError, match="refused"):
        render_result(network.roster, outcome)


@pytest.mark.parametrize("is_amended", [False, True])
def test_period_stays_locked_for_the_members_of_the_manifest(is_amended):
    network = Network(len(MEMBERS))
    (session_id,) = restore_after_manifests(network)
    network.wait_until_ended(session_id, MEMBERS)
    assert collect_answers(network, session_id, MEMBERS) == REFUSAL
    if is_amended:
        network.amend_roster(policy=NEW_POLICY)
    second_id = network.announce_session("first")
    for member in (SUBMITTERS[0], SUBMITTERS[-1]):  # The latter has lost its lock with its disk.
        with pytest.raises(ConflictError):
            network.submit_inputs(second_id, [member])
    network.forget_locks(SUBMITTERS)
    network.submit_inputs(second_id, MEMBERS)
    network.close_session(second_id)
    network.wait_until_ended(second_id, MEMBERS)
    assert network.find_status(0, second_id).reason.startswith("too few inputs: 1 of")


def test_refusal_waits_for_an_absent_member():
    network, absent_member = Network(len(MEMBERS)), 1
    (session_id,) = restore_after_manifests(network)
    network.crash(absent_member)
    network.run_for(90)
    status = network.find_status(0, session_id)
    assert (status.status, status.awaited_members) == ("delayed", [network.get_name(absent_member)])
    assert not get_chain(network, 0).failed_openings.read_denial(bytes.fromhex(session_id))
    network.restart(absent_member)
    network.run_for(30)
    assert collect_answers(network, session_id, MEMBERS) == REFUSAL


def finish_on_one_member(network, informed_member):
    """Return a session whose result only the stopped `informed_member` has, and its outcome."""
    backups = create_backups(network, RESTORED_MEMBERS)
    network.submit_inputs(session_id := network.announce_session("first"))
    key = bytes.fromhex(session_id)

    def copy_disk(member, written_keys):
        if member != informed_member and get_chain(network, member).find_slot(key):
            backups.setdefault(member, dict(network.nodes[member].disk))

    network.commit_listeners.append(copy_disk)
    network.finish_session(session_id)
    network.commit_listeners.remove(copy_disk)
    outcome = network.get_member(informed_member).engines[0].lifecycle.outcomes.read_outcome(key)
    for member in MEMBERS:
        network.crash(member)
    for member, disk in backups.items():
        network.nodes[member].disk = disk
        network.restart(member)
    return session_id, outcome


def test_result_of_an_absent_member_prevents_the_refusal():
    network, informed_member = Network(len(MEMBERS)), 1
    session_id, _ = finish_on_one_member(network, informed_member)
    network.run_for(90)
    assert network.find_status(0, session_id).awaited_members == [network.get_name(informed_member)]
    network.restart(informed_member)
    network.run_for(30)
    assert collect_answers(network, session_id, MEMBERS) == {("done", None)}


def test_member_that_read_denial_needs_three_neighbors_for_a_withheld_result(monkeypatch):
    monkeypatch.setattr(Chain, "_certify_fallback", lambda *_: None)
    network, cheater = Network(len(MEMBERS)), 1
    session_id, outcome = finish_on_one_member(network, cheater)
    network.nodes[cheater].disk = {}
    network.restart(cheater)
    network.run_until(lambda: get_chain(network, 0).failed_openings.read_denial(bytes.fromhex(session_id)))
    network.run_for(1)
    network.restart(0)
    accept_outcome = get_chain(network, 0).failed_openings.accept_outcome
    verified = verify_outcome(network.roster, outcome)
    assert [accept_outcome(peer, verified) for peer in (1, 1, 2, 3)] == [False, False, False, True]


def move_members_during_a_submission(lost_count):
    """Return the network and a closed session, in which the moved members cannot derive one input."""
    network, moved_members = CheckedNetwork(len(MEMBERS), seed=1), (6, 7, 8)
    simulation, session_id = network.simulation, network.open_session(range(1, 9))
    simulation.run_for(3)
    for member in moved_members:
        simulation.crash(member)
    network.submit_input(0, session_id)
    simulation.run_for(15)
    for member in moved_members:
        node = simulation.nodes[member]
        node.disk = {key: value for key, value in node.disk.items() if EPHEMERAL_SEGMENT not in key}
        simulation.restart(member)
        simulation.run_for(10)
    for member in range(1, 1 + lost_count):
        network.replace_disk(member, {})
        simulation.run_for(10)
    network.close_session(session_id)
    return network, session_id


@pytest.mark.parametrize(("lost_count", "expected_reason"), [(0, None), (2, FAILED_OPENING_REASON)])
def test_session_ends_after_moves_and_lost_disks(lost_count, expected_reason):
    network, session_id = move_members_during_a_submission(lost_count)
    network.simulation.run_for(30)
    status = network.get_status(0, session_id)
    assert (status.is_final, status.reason) == (True, expected_reason)


def test_failing_recovery_and_the_notices_of_two_cheaters_refuse_nothing(monkeypatch):
    network = CheckedNetwork(len(MEMBERS), seed=1)
    session_id = create_stalled_session(network)
    for cheater in (3, 4):
        network.get_engine(cheater).chain.failed_openings._is_permanent = lambda _: True
    with monkeypatch.context() as patch:
        patch.setattr(Exchange, "send_value", lambda *_: None)
        network.simulation.run_for(60)
    assert network.count_events("repair_failed_recoveries") > len(MEMBERS)
    assert not network.get_engine(0).chain.failed_openings.list_missing_members(bytes.fromhex(session_id))
    network.simulation.wait_until_final(session_id, MEMBERS, 120)
    assert network.get_status(0, session_id).status == "done"


def lose_disks_during_the_solve(lost_disk_count):
    simulation = Simulation(12, seed=1)
    for node in simulation.nodes:
        node.solver_seconds = 60
    session = open_linked_session(simulation)
    session.close()
    for member in range(1, 1 + lost_disk_count):
        simulation.run_for(4)
        replace_disk(simulation, member, {})
    return session


@pytest.mark.parametrize(("lost_disk_count", "withheld_lanes"), [(4, []), (5, LANE_NAMES[:2])])
def test_linked_prices_are_withheld_if_lost_disks_leave_them_no_quorum(lost_disk_count, withheld_lanes):
    result = lose_disks_during_the_solve(lost_disk_count).wait_for_result(range(12), timeout_seconds=600)
    assert list_withheld_lanes(result) == withheld_lanes
    assert all(lane.mean is not None for lane in result.lanes)
