"""After a joint restore a quorum runs new sessions by itself, and no session gets a second answer."""

import random
from functools import partial

import pytest
from msgspec import UNSET

from peermean.errors import UnavailableError
from peermean.membership.roster import load_roster, save_roster, verify_succession
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.loss_confirmations import LossConfirmations
from peermean.protocol.chain.refusals import CANCELLATION_REASON, LOST_SESSION_REASON
from peermean.protocol.chain.slot_skips import SlotSkips
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.engine.status import RECOVERY_MESSAGE
from peermean.protocol.liveness.witness import COMPLETE_KEY
from peermean.protocol.sessions.catch_up import CatchUp
from peermean.protocol.sessions.outcome_exchange import OutcomeExchange
from peermean.store_keys import OWN_KEY, RESTORED_KEY
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network

*RESTORED_MEMBERS, INTACT_MEMBER = MEMBERS


def create_backup(network, member):
    disk = network.nodes[member].disk
    return disk | {key.removesuffix(OWN_KEY) + RESTORED_KEY: b"1" for key in disk if key.endswith(OWN_KEY)}


def drop_proposals(disk):
    return {key: value for key, value in disk.items() if "proposal" not in key}


def create_backups(network, members):
    network.run_for(3)
    return {member: create_backup(network, member) for member in members}


def stop_and_restore(network, backups):
    for member in range(len(network.nodes)):
        network.crash(member)
    for member, backup in backups.items():
        network.nodes[member].disk = dict(backup)


def restore_backups(network, backups):
    """The other members stay off."""
    network.run_for(3)
    stop_and_restore(network, backups)
    for member in backups:
        network.restart(member)


def describe_stall(network, member):
    return network.get_member(member).current_engine.describe_stall()


def restart_if_superseded(network, member):
    """A node does so when a late witness shows a record that its check has missed."""
    if any(engine.services.vote_witnesses.is_superseded for engine in network.get_member(member).engines):
        network.restart(member)


def wait_until_recovered(network):
    def is_ready(member):
        owner = network.get_member(member).current_engine.owner
        return owner.accepts_submissions and not describe_stall(network, member)

    def are_all_ready():
        for member in network.list_live_members():
            restart_if_superseded(network, member)
        return all(map(is_ready, network.list_live_members()))

    network.run_until(are_all_ready)


def renew_roster(network):
    """Request the renewal as an announcement does, once the chain has its gap."""
    network.run_until(lambda: network.get_member(0).engines[0].chain.succession.gap, step_seconds=0.002)
    network.wait_for_renewal(0)


def run_session(network, period):
    """Return the ID of a new session that has counted every live member."""
    network.submit_inputs(session_id := network.announce_session(period))
    assert network.finish_session(session_id) == network.list_active_members()
    return session_id


def collect_answers(network, session_id, members=MEMBERS):
    statuses = (network.find_status(member, session_id) for member in members)
    return {status and (status.status, status.reason if status.is_final else None) for status in statuses}


def list_open_sessions(network):
    return network.get_member(0).current_engine.owner.list_unfinished_sessions()


@pytest.mark.parametrize("has_result", [False, True])
def test_session_without_an_admission_in_the_backups_does_not_run_again(has_result):
    network = Network()
    network.announce_session("January")
    network.run_for(1)
    session_id = network.announce_session("February")
    backups = create_backups(network, RESTORED_MEMBERS)
    network.submit_inputs(session_id, MEMBERS[:7])
    if has_result:
        network.finish_session(session_id)
    restore_backups(network, backups)
    network.run_for(60)
    assert collect_answers(network, session_id, RESTORED_MEMBERS) == {("delayed", None)}
    assert network.find_status(0, session_id).awaited_members == [network.get_name(INTACT_MEMBER)]

    network.restart(INTACT_MEMBER)
    network.run_for(30)
    expected = ("done", None) if has_result else ("refused", LOST_SESSION_REASON)
    assert collect_answers(network, session_id) == {expected}
    periods = {status.period for status in list_open_sessions(network)}
    assert periods == ({"January"} if has_result else {"January", "February"})


@pytest.mark.parametrize("has_result", [False, True])
@pytest.mark.parametrize("is_expelled", [False, True])
def test_cancellation_waits_for_the_absent_member_unless_that_is_expelled(has_result, is_expelled):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("first"))
    backups = create_backups(network, RESTORED_MEMBERS)
    if has_result:
        network.finish_session(session_id)
    restore_backups(network, backups)
    wait_until_recovered(network)
    network.run_on_member(0, partial(network.get_member(0).get_owner(session_id).cancel_session, session_id))
    network.run_for(30)
    assert collect_answers(network, session_id, RESTORED_MEMBERS) == {("delayed", None)}

    if is_expelled:
        network.amend_roster(expelled=(network.get_name(INTACT_MEMBER),))
    else:
        network.restart(INTACT_MEMBER)
    network.run_for(30)
    expected = ("done", None) if has_result and not is_expelled else ("refused", CANCELLATION_REASON)
    assert collect_answers(network, session_id, network.list_active_members()) == {expected}


@pytest.mark.parametrize("new_period", ["forgotten", "other"])
def test_result_that_only_the_intact_node_has_reaches_the_others(new_period):
    network = Network()
    backups = create_backups(network, RESTORED_MEMBERS)
    forgotten_id = run_session(network, "forgotten")
    restore_backups(network, backups)
    wait_until_recovered(network)
    new_id = run_session(network, new_period)
    assert new_id != forgotten_id
    network.run_for(30)
    assert network.get_member(0).engines[0].is_retired

    network.restart(INTACT_MEMBER)
    network.run_for(30)
    assert collect_answers(network, forgotten_id) == collect_answers(network, new_id) == {("done", None)}
    for member in MEMBERS:
        summary = network.get_member(member).lineage.summaries.summaries[1]
        assert [item.session_id.hex() for item in summary.sessions] == [forgotten_id]


def test_returned_result_reaches_a_member_that_has_retired_the_chain_and_was_off():
    network = Network()
    backups = create_backups(network, RESTORED_MEMBERS)
    forgotten_id = run_session(network, "forgotten")
    restore_backups(network, backups)
    renew_roster(network)
    network.run_for(60)
    assert network.get_member(0).engines[0].is_retired
    network.crash(0)
    network.restart(INTACT_MEMBER)
    network.run_for(60)
    network.restart(0)
    network.run_for(30)
    assert collect_answers(network, forgotten_id) == {("done", None)}


def test_result_is_not_refused_if_its_announcement_arrives_after_the_intact_members_confirmation(monkeypatch):
    network = Network()
    open_id = network.announce_session("open")
    backups = create_backups(network, RESTORED_MEMBERS)
    forgotten_id = run_session(network, "forgotten")
    run_session(network, "latest")  # The intact member keeps only this decision.
    restore_backups(network, backups)
    wait_until_recovered(network)
    build_reply = OutcomeExchange._build_reply

    def withhold_forgotten_outcome(exchange, result_id):
        return None if result_id.hex() == forgotten_id else build_reply(exchange, result_id)

    with monkeypatch.context() as outcome_patch:
        outcome_patch.setattr(OutcomeExchange, "_build_reply", withhold_forgotten_outcome)
        with monkeypatch.context() as announcement_patch:
            announcement_patch.setattr(CatchUp, "handle_announcement_reply", lambda *_: None)
            network.restart(INTACT_MEMBER)
            network.run_for(15)
        network.run_for(30)
    network.run_for(60)
    assert collect_answers(network, forgotten_id) == {("done", None)}
    assert collect_answers(network, open_id) == {("refused", LOST_SESSION_REASON)}


@pytest.mark.parametrize("forgotten_index", [0, 1], ids=["without its decision", "with its decision"])
def test_result_is_not_refused_if_its_sequence_number_was_reused(monkeypatch, forgotten_index):
    """An organizer whose disk is a file copy accepts announcements until it has the skip certificate."""
    network = Network()
    backups = create_backups(network, RESTORED_MEMBERS)
    # The intact member keeps only the latest decision.
    forgotten_id = [run_session(network, period) for period in ("earlier", "latest")][forgotten_index]
    with monkeypatch.context() as skip_patch:
        skip_patch.setattr(SlotSkips, "_handle_new_signatures", lambda _: None)
        skip_patch.setattr(Chain, "is_recovering", False)
        restore_backups(network, backups)
        reused_ids = [network.announce_session(period) for period in ("first", "second")]
    for member in RESTORED_MEMBERS:
        network.restart(member)
    wait_until_recovered(network)
    build_reply = OutcomeExchange._build_reply
    build_fork_reply = CatchUp._build_fork_reply

    def withhold_forgotten_outcome(exchange, result_id):
        return None if result_id.hex() == forgotten_id else build_reply(exchange, result_id)

    def serve_reused_sessions(catch_up, record):
        return (
            build_fork_reply(catch_up, record) if record and record.session_id.hex() in reused_ids else None
        )

    with monkeypatch.context() as outcome_patch:
        outcome_patch.setattr(OutcomeExchange, "_build_reply", withhold_forgotten_outcome)
        with monkeypatch.context() as announcement_patch:
            announcement_patch.setattr(CatchUp, "_build_fork_reply", serve_reused_sessions)
            network.restart(INTACT_MEMBER)
            network.run_for(20)
        network.run_for(90)
    network.run_for(120)
    assert collect_answers(network, forgotten_id) == {("done", None)}
    assert bytes.fromhex(forgotten_id) in network.get_member(0).engines[0].lifecycle.registry.forked_ids
    assert collect_answers(network, reused_ids[0]) == {("refused", LOST_SESSION_REASON)}


def test_member_that_is_off_between_its_confirmation_and_the_refusal_reports_the_loss(monkeypatch):
    """It is the organizer, and gets the outcome before it can confirm the session again."""
    network = Network()
    network.announce_session("January")
    backups = create_backups(network, RESTORED_MEMBERS)
    session_id = network.announce_session("February")
    backups |= create_backups(network, RESTORED_MEMBERS[-1:])
    network.submit_inputs(session_id)
    restore_backups(network, backups)
    network.run_for(30)
    network.crash(0)
    network.restart(INTACT_MEMBER)
    network.wait_until_ended(session_id, MEMBERS[1:])
    network.run_for(10)
    monkeypatch.setattr(LossConfirmations, "handle_round", lambda _: None)
    network.restart(0)
    network.run_for(30)
    record = network.get_member(0).engines[0].lifecycle.registry.get_record(bytes.fromhex(session_id))
    assert record.may_have_lost_input
    assert "February" in {status.period for status in list_open_sessions(network)}


@pytest.mark.parametrize("is_refusal_first", [False, True])
def test_lost_session_is_not_announced_again_if_its_replacement_has_a_result(is_refusal_first, monkeypatch):
    network = Network()
    network.submit_inputs(lost_id := network.announce_session("first"))
    backups = create_backups(network, MEMBERS)
    restore_backups(network, backups)
    network.run_for(30)
    (replacement,) = list_open_sessions(network)
    network.submit_inputs(replacement.id)
    network.finish_session(replacement.id)
    restore_backups(network, {member: backups[member] for member in RESTORED_MEMBERS})
    wait_until_recovered(network)
    network.restart(INTACT_MEMBER)
    if is_refusal_first:
        with monkeypatch.context() as patch:
            patch.setattr(CatchUp, "handle_announcement_reply", lambda *_: None)
            network.run_for(1)
            wait_until_recovered(network)
            network.wait_until_ended(lost_id, [0])
            network.run_for(2)
    for _ in range(6):
        network.run_for(10)
        wait_until_recovered(network)
    assert collect_answers(network, lost_id) == {("refused", LOST_SESSION_REASON)}
    assert collect_answers(network, replacement.id) == {("done", None)}
    assert not list_open_sessions(network)


def test_open_session_that_only_the_intact_node_knows_is_refused_as_lost():
    network = Network()
    backups = create_backups(network, RESTORED_MEMBERS)
    network.submit_inputs(forgotten_id := network.announce_session("forgotten"))
    restore_backups(network, backups)
    wait_until_recovered(network)
    run_session(network, "other")
    network.run_for(30)
    network.restart(INTACT_MEMBER)
    network.run_for(30)
    assert collect_answers(network, forgotten_id) == {("refused", LOST_SESSION_REASON)}


@pytest.mark.parametrize("is_sealing", [False, True])
def test_chain_decides_an_installed_version_again(is_sealing):
    network = Network()
    backups = create_backups(network, MEMBERS)
    light_member = network.identities[0].from_seed("light", bytes(32)).describe_light_member()
    network.amend_roster(**({"policy": NEW_POLICY} if is_sealing else {"added": (light_member,)}))
    network.wait_for_version(2)
    restore_backups(network, backups)
    wait_until_recovered(network)
    run_session(network, "first")
    version = network.get_roster().version
    assert network.amend_roster(policy={"minimum_inputs": 4}).version == version + 1


def forget_amendment(network):
    """Restore the rosters too. Return the ID of a session that has run under the forgotten version."""
    backups = create_backups(network, RESTORED_MEMBERS)
    network.amend_roster(policy=NEW_POLICY)
    session_id = run_session(network, "forgotten")
    network.run_for(3)
    stop_and_restore(network, backups)
    for member in RESTORED_MEMBERS:
        del network.roster_directories[member][1:]
        network.restart(member)
    wait_until_recovered(network)
    return session_id


def test_intact_member_supplies_a_version_that_the_restored_roster_directories_lack():
    network = Network()
    forgotten_id = forget_amendment(network)
    network.run_for(60)
    network.restart(INTACT_MEMBER)
    network.wait_for_version(2)
    roster_id = network.get_member(INTACT_MEMBER).lineage.rosters[2].roster_id
    assert {network.get_member(member).lineage.rosters[2].roster_id for member in MEMBERS} == {roster_id}
    # Their earlier disks have voted in that version, so they must not start it with genesis records.
    detectors = [network.get_member(item).engines[1].services.rollback_detector for item in RESTORED_MEMBERS]
    assert not any(detector.is_storage_intact for detector in detectors)
    for _ in range(3):
        network.run_for(10)
        wait_until_recovered(network)
    assert collect_answers(network, forgotten_id) == {("done", None)}
    assert run_session(network, "new") != forgotten_id


def test_member_with_a_file_copy_learns_that_a_joint_restore_has_voided_its_input():
    network, member = Network(), 3
    session_id = network.announce_session("January")
    backups = create_backups(network, MEMBERS) | {member: dict(network.nodes[member].disk)}
    network.submit_inputs(session_id)
    restore_backups(network, backups)
    network.run_for(60)
    assert collect_answers(network, session_id) == {("refused", LOST_SESSION_REASON)}
    record = network.get_member(member).engines[0].lifecycle.registry.get_record(bytes.fromhex(session_id))
    assert record.may_have_lost_input


def test_amendment_on_which_the_backups_are_locked_precedes_the_renewal():
    """Only the intact member has installed it, so another second version would split the alliance."""
    network = Network()
    chains = [network.get_member(member).engines[0].chain for member in RESTORED_MEMBERS]
    voters = [chain.head.agreement.consensus.voter for chain in chains]
    backups = {}

    def back_up_locked_member(member, written_keys):
        if member in RESTORED_MEMBERS and voters[member].lock and not chains[member].next_slot_number:
            backups.setdefault(member, create_backup(network, member))

    network.run_for(3)
    earlier_backups = create_backups(network, RESTORED_MEMBERS)
    network.commit_listeners.append(back_up_locked_member)
    amended_roster = network.amend_roster(policy=NEW_POLICY)
    network.commit_listeners.remove(back_up_locked_member)
    for member in RESTORED_MEMBERS:
        del network.roster_directories[member][1:]
    assert len(backups) >= network.roster.quorum
    restore_backups(
        network, {member: drop_proposals(disk) for member, disk in (earlier_backups | backups).items()}
    )
    wait_until_recovered(network)
    run_session(network, "first")
    assert network.get_member(0).lineage.rosters[2].roster_id == amended_roster.roster_id


def test_fetched_decision_does_not_release_the_votes_of_restored_members(monkeypatch):
    """They have seen a new proposal for a slot that a later backup has decided."""
    network = Network()
    backups = create_backups(network, RESTORED_MEMBERS)
    network.announce_session("first")
    network.run_for(1)
    decision = network.get_member(0).engines[0].chain.read_decision(compute_consensus_id(network.roster, 0))
    monkeypatch.setattr(SlotSkips, "_handle_new_signatures", lambda _: None)
    restore_backups(network, backups)
    network.run_for(5)
    for member in RESTORED_MEMBERS:
        chain = network.get_member(member).engines[0].chain
        chain.head.agreement.proposed_views.add(0)
        network.run_on_member(member, partial(chain.add_fetched_decision, decision))
    network.run_for(2)
    assert {describe_stall(network, member) for member in RESTORED_MEMBERS} == {RECOVERY_MESSAGE}


def test_members_that_start_after_the_renewal_are_witnesses_in_it():
    network = Network(16)
    members = list(range(15))
    backups = create_backups(network, members)
    stop_and_restore(network, backups)
    late_members = [member for member in network.roster.neighbors[0] if member != 15][:2]
    for member in set(members).difference(late_members):
        network.restart(member)
    renew_roster(network)
    network.run_until(lambda: network.get_roster().version == 2, step_seconds=0.002)
    for member in late_members:
        network.restart(member)
    network.run_for(10)
    engines = [network.get_member(member).engines[1] for member in members]
    assert all(engine.services.host.read(COMPLETE_KEY) for engine in engines)
    assert all(engine.services.vote_witnesses.can_vote for engine in engines)
    run_session(network, "first")


def test_renewal_of_a_format_1_roster_loads_from_its_export(tmp_path):
    network = Network()
    previous = network.get_roster()
    assert previous.draft.extension is UNSET
    restore_backups(network, create_backups(network, MEMBERS))
    renew_roster(network)
    wait_until_recovered(network)
    save_roster(network.get_roster(), tmp_path / "export.json")
    renewal = load_roster(tmp_path / "export.json")
    verify_succession(previous, renewal)
    assert renewal.roster_id == network.get_roster().roster_id


def test_repeated_restore_of_the_same_backups_gives_new_session_ids():
    network, session_ids = Network(), set()
    backups = create_backups(network, MEMBERS)
    for disks in (backups, backups, dict.fromkeys(MEMBERS, ())):
        session_ids.add(run_session(network, "repeated"))
        restore_backups(network, disks)
        wait_until_recovered(network)
    assert len({*session_ids, run_session(network, "repeated")}) == 4


def test_restored_members_without_a_quorum_report_the_stall_and_take_no_announcement():
    network = Network()
    restore_backups(network, create_backups(network, MEMBERS))
    network.run_until(lambda: describe_stall(network, 0), step_seconds=0.002)
    stop_dropping = network.drop_frames(lambda source, destination, data: source in MEMBERS[7:])
    network.run_for(10)
    assert describe_stall(network, 0) == RECOVERY_MESSAGE
    with pytest.raises(UnavailableError, match="restored their disks"):
        network.start_announcement("first")
    stop_dropping()
    for member in MEMBERS[7:]:
        network.restart(member)
    wait_until_recovered(network)
    run_session(network, "first")


def run_random_restore(seed, is_renewed):
    """Take backups at random instants under load, and start the members in random order.

    A few disks are empty or intact instead, and a few members restart during the recovery.
    """
    generator = random.Random(seed)
    members = list(range(generator.choice([9, 12, 16])))
    network, backups, session_ids = Network(len(members), seed), {}, []
    *restored_members, intact_member = [0, *generator.sample(members[1:], len(members) - 1)]
    network.run_for(2)
    for member in restored_members:
        network.call_later(
            generator.uniform(0, generator.choice([0.3, 1.0])),
            lambda member=member: backups.setdefault(member, create_backup(network, member)),
        )
    while len(backups) < len(restored_members) or len(session_ids) < 2:
        session_ids.append(session_id := network.announce_session(f"before {len(session_ids)}"))
        if generator.random() < 0.8:
            network.submit_inputs(session_id)
        if generator.random() < 0.7:
            network.close_session(session_id)
        network.run_for(generator.uniform(0, 0.2))
    network.run_for(generator.choice([0, 3]))
    answers = {key: collect_answers(network, key, [intact_member]) for key in session_ids}
    for member in generator.sample(restored_members, generator.choice([0, 0, 2, 4])):
        backups[member] = generator.choice([{}, network.nodes[member].disk])
    stop_and_restore(network, backups)
    for member in generator.sample(restored_members, len(restored_members)):
        network.restart(member)
        network.run_for(generator.choice([0, 0, 1, 8]))
    for member in generator.choices(restored_members, k=generator.choice([0, 6])):
        network.run_for(generator.uniform(0, 1.5))
        network.restart(member)
    wait_until_recovered(network)
    if is_renewed:
        run_session(network, "after")
    network.restart(intact_member)
    for _ in range(6):
        network.run_for(10)
        wait_until_recovered(network)
    for session_id, earlier_answers in answers.items():
        (answer,) = collect_answers(network, session_id, members)
        assert answer is None or answer[0] in ("done", "refused"), network.find_status(0, session_id)
        assert earlier_answers != {("done", None)} or answer == ("done", None)
        if answer == ("done", None):
            network.wait_for_result(session_id, members)
    run_session(network, "last")


@pytest.mark.parametrize("seed", range(6))
def test_backups_from_random_instants_recover(seed):
    run_random_restore(seed, is_renewed=True)


@pytest.mark.parametrize("seed", range(3))
def test_backups_from_random_instants_recover_before_any_announcement(seed):
    run_random_restore(seed, is_renewed=False)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_lost_session_ends_once_every_member_has_confirmed_the_gap(is_stopped):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("first"))
    restore_backups(network, create_backups(network, RESTORED_MEMBERS))
    network.run_for(30)
    if is_stopped:
        network.crash(1)
    network.restart(INTACT_MEMBER)
    network.run_for(30)
    chain = network.get_member(0).engines[0].chain
    assert chain.succession.gap.is_confirmed
    assert network.find_status(0, session_id).is_final


def forget_replacement():
    """Return a network in which only the stopped intact member knows a lost session's replacement."""
    network = Network()
    network.submit_inputs(network.announce_session("first"))
    backups = create_backups(network, MEMBERS)
    restore_backups(network, backups)
    network.run_for(30)
    (replacement,) = list_open_sessions(network)
    network.submit_inputs(replacement.id)
    network.finish_session(replacement.id)
    restore_backups(network, {member: backups[member] for member in RESTORED_MEMBERS})
    wait_until_recovered(network)
    return network


@pytest.mark.parametrize("is_late", [False, True])
def test_lost_session_with_a_finished_replacement_is_not_announced_again(is_late, monkeypatch):
    network = forget_replacement()
    network.restart(INTACT_MEMBER)
    if is_late:
        monkeypatch.setattr(CatchUp, "fetch_announcements", lambda *_: None)
    for _ in range(3):
        network.run_for(10)
        wait_until_recovered(network)
    assert not list_open_sessions(network)
