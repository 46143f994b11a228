"""A quorum recovers from lost disks by itself, and every member follows it."""

from contextlib import suppress

from peermean.errors import ConflictError
from peermean.protocol.chain.chain import _get_decision_key
from peermean.protocol.sessions.catch_up import CatchUp
from peermean.testing.checked_network import CheckedNetwork
from tests.faults.test_slot_skips import ABSENT_MEMBER, lose_disks_in_undecided_slot
from tests.open_bugs.support import MEMBER_COUNT, parametrize_trigger
from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_joint_restores import (
    INTACT_MEMBER,
    RESTORED_MEMBERS,
    create_backups,
    forget_amendment,
    forget_replacement,
    list_open_sessions,
    restore_backups,
    run_session,
    wait_until_recovered,
)


@parametrize_trigger("absent_count", 1, 2, "3 notices could all be false, so nobody else signs one")
def test_slot_ends_although_three_disks_are_lost_in_it_and_members_are_absent(absent_count):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    head_number = network.get_engine(0).chain.head.number
    stop_dropping = lose_disks_in_undecided_slot(network, session_id, 3)
    for member in range(absent_count):
        network.simulation.crash(ABSENT_MEMBER - member)
    stop_dropping()
    network.simulation.run_for(150)
    assert network.get_engine(0).chain.next_slot_number > head_number


@parametrize_trigger("is_announced", False, True, "the renewal takes the number of the forgotten version")
def test_intact_member_follows_members_that_have_announced_without_its_roster_version(is_announced):
    network = Network()
    forget_amendment(network)
    if is_announced:
        network.announce_session("new")
    network.restart(INTACT_MEMBER)
    network.run_for(30)
    assert len({network.get_member(member).lineage.rosters[2].roster_id for member in MEMBERS}) == 1


@parametrize_trigger("is_intact_member_late", False, True, "no running member knows the period's result")
def test_forgotten_period_does_not_count_its_members_again(is_intact_member_late):
    network = Network()
    backups = create_backups(network, RESTORED_MEMBERS)
    run_session(network, "forgotten")
    restore_backups(network, backups)
    wait_until_recovered(network)
    if not is_intact_member_late:
        network.restart(INTACT_MEMBER)
        network.run_for(30)
        wait_until_recovered(network)
    session_id = network.announce_session("forgotten")
    with suppress(ConflictError):
        network.submit_inputs(session_id, RESTORED_MEMBERS)
    network.close_session(session_id)
    network.run_for(30)
    assert network.find_status(0, session_id).status != "done"


@parametrize_trigger("restored_count", 1, 4, "the manifest is decided, and under 36 indexes have its shares")
def test_session_ends_although_backups_are_restored_just_after_its_manifest(restored_count):
    network, members = Network(9), range(9)
    backups = create_backups(network, members[-restored_count:])
    network.submit_inputs(session_id := network.announce_session("first"))
    network.close_session(session_id)
    chains = [network.get_member(member).engines[0].chain for member in members]
    network.run_until(
        lambda: any(chain.find_slot(bytes.fromhex(session_id)) for chain in chains), step_seconds=0.0005
    )
    for member, backup in backups.items():
        network.crash(member)
        network.nodes[member].disk = backup
    for member in backups:
        network.restart(member)
    network.run_for(120)
    assert network.find_status(0, session_id).is_final, network.find_status(0, session_id).reason


@parametrize_trigger("is_manifest_stored", False, True, "the others adopt a manifest whose shares they lack")
def test_session_ends_after_a_joint_restore_although_an_intact_member_missed_its_result(is_manifest_stored):
    network = Network()
    session_id = network.announce_session("first")
    backups = create_backups(network, RESTORED_MEMBERS)
    network.submit_inputs(session_id)
    network.close_session(session_id)
    chain, disk = network.get_member(INTACT_MEMBER).engines[0].chain, network.nodes[INTACT_MEMBER].disk
    network.run_until(lambda: chain.find_slot(bytes.fromhex(session_id)), step_seconds=0.0005)
    if is_manifest_stored:
        key_suffix = _get_decision_key(chain.find_slot(bytes.fromhex(session_id)).number)
        network.run_until(lambda: any(key.endswith(key_suffix) for key in disk), step_seconds=0.0005)
    network.crash(INTACT_MEMBER)
    network.run_until(lambda: network.find_status(0, session_id).status == "done")
    restore_backups(network, backups)
    network.restart(INTACT_MEMBER)
    network.run_for(100)
    assert network.find_status(0, session_id).is_final, network.find_status(0, session_id).reason


@parametrize_trigger("is_late", False, True, "no neighbor lists the replacement within 5 s of the refusal")
def test_lost_session_is_not_announced_again_if_its_replacement_is_reported_late(is_late, monkeypatch):
    network, list_peers_ahead = forget_replacement(), CatchUp._list_peers_ahead

    def hide_later_chains(catch_up, organizer):
        return [] if is_late and catch_up._roster.version > 1 else list_peers_ahead(catch_up, organizer)

    monkeypatch.setattr(CatchUp, "_list_peers_ahead", hide_later_chains)
    network.restart(INTACT_MEMBER)
    for _ in range(3):
        network.run_for(10)
        wait_until_recovered(network)
    assert not list_open_sessions(network)
