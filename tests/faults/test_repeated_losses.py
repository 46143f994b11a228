"""A result that only one intact member has survives empty disks and repeated restores of the others."""

from unittest.mock import patch

import pytest
from msgspec.structs import astuple

from peermean.node.monitoring.forgotten_results import ForgottenResultMonitor
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.checkpoint import Checkpoint, SequenceRange
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.chain.slot_skips import SlotSkips
from peermean.protocol.engine.chain_link import ChainLink
from peermean.protocol.engine.engine import Engine
from peermean.protocol.sessions.outcome_store import OutcomeStore
from tests.faults.test_forgotten_results import CHEATER, finish_and_restore, get_chain, restart_on_disk
from tests.protocol.amendments.support import Network
from tests.protocol.amendments.test_joint_restores import (
    collect_answers,
    create_backups,
    restart_if_superseded,
    restore_backups,
    run_session,
    stop_and_restore,
    wait_until_recovered,
)

MEMBERS = range(9)
*OTHER_MEMBERS, INTACT_MEMBER = MEMBERS
DONE = {("done", None)}


@pytest.mark.parametrize("has_new_session", [False, True])
def test_disks_that_are_emptied_together_do_not_refuse_the_result_of_an_absent_member(has_new_session):
    """Members 6 and 7 miss the close, so their records prove the losses but do not bound them."""
    network = Network(len(MEMBERS))
    network.submit_inputs(session_id := network.announce_session("first"))
    network.run_for(3)
    for member in (6, 7):
        network.crash(member)
    network.finish_session(session_id)
    stop_and_restore(network, dict.fromkeys(range(6), ()))
    for member in OTHER_MEMBERS:
        network.restart(member)
    network.run_for(60)
    assert collect_answers(network, session_id, OTHER_MEMBERS) == {("delayed", None)}
    finished_ids = [session_id, run_session(network, "second")] if has_new_session else [session_id]
    network.restart(INTACT_MEMBER)
    network.run_for(60)
    assert all(collect_answers(network, key, MEMBERS) == DONE for key in finished_ids)


@pytest.mark.parametrize("delay_seconds", [0, 30])
@pytest.mark.parametrize("is_in_backups", [False, True])
def test_second_restore_of_the_same_backups_keeps_the_recovered_result(is_in_backups, delay_seconds):
    """The lost session makes the first restore confirm its gap. The second one fetches that decision."""
    network = Network(len(MEMBERS))
    network.submit_inputs(lost_id := network.announce_session("lost"))
    backups = {} if is_in_backups else create_backups(network, OTHER_MEMBERS)
    network.submit_inputs(session_id := network.announce_session("finished"))
    backups = backups or create_backups(network, OTHER_MEMBERS)
    network.finish_session(session_id)
    for _ in range(2):
        restore_backups(network, backups)
        network.run_for(delay_seconds)
        with patch.object(OutcomeStore, "read_outcome", return_value=None):  # The decisions arrive first.
            network.restart(INTACT_MEMBER)
            network.run_for(3)
        for _ in range(3):
            network.run_for(30)
            wait_until_recovered(network)
        assert collect_answers(network, session_id, MEMBERS) == DONE
        assert collect_answers(network, lost_id, MEMBERS) == {("refused", LOST_SESSION_REASON)}
        assert list_warnings_by_member(network) == {}
    run_session(network, "later")


def recover_result(network, session_id):
    network.run_for(30)
    network.restart(INTACT_MEMBER)
    for _ in range(18):
        network.run_for(5)
        for member in MEMBERS:
            restart_if_superseded(network, member)
    return collect_answers(network, session_id, MEMBERS)


def list_warnings_by_member(network):
    monitors = {member: ForgottenResultMonitor() for member in MEMBERS}
    warnings = {key: item.list_warnings(network.get_member(key).engines) for key, item in monitors.items()}
    return {member: items for member, items in warnings.items() if items}


def restore_late_disk(is_result_kept):
    """Return the network and the session's ID. One member has returned on a disk with the result."""
    network, session_id, disk_with_result = finish_and_restore(is_result_kept)
    restart_on_disk(network, CHEATER, disk_with_result)
    network.run_for(60)
    return network, session_id


@pytest.mark.parametrize("is_result_kept", [True, False])
def test_only_a_member_with_a_refused_result_has_a_warning(is_result_kept):
    network, session_id = restore_late_disk(is_result_kept)
    warnings = list_warnings_by_member(network)
    assert {key: [session_id in text for text in items] for key, items in warnings.items()} == (
        {} if is_result_kept else {CHEATER: [True]}
    )


def restore_two_generations(members_with_result):
    """Return the network and the session's ID. The second restore uses backups that the first one omitted."""
    network = Network(len(MEMBERS))
    network.submit_inputs(session_id := network.announce_session("first"))
    backups_before_result = create_backups(network, MEMBERS)
    network.finish_session(session_id)
    backups_with_result = create_backups(network, members_with_result)
    restore_backups(network, backups_before_result)
    network.wait_until_ended(session_id, MEMBERS)
    wait_until_recovered(network)
    run_session(network, "second")
    restore_backups(network, create_backups(network, MEMBERS) | backups_with_result)
    network.run_for(30)
    wait_until_recovered(network)
    return network, session_id


def test_warning_of_a_refused_result_outlasts_a_later_unconfirmed_gap(monkeypatch):
    """The chain has no unconsumed session, so its second gap is never confirmed.

    A retired chain suspends its rounds, after which a member with a late disk check signs no skip notice.
    """
    monkeypatch.setattr(Engine, "is_retired", False)
    members_with_result = MEMBERS[4:]
    network, session_id = restore_two_generations(members_with_result)
    assert get_chain(network, 0).succession.unconfirmed_gap
    warnings = list_warnings_by_member(network)
    assert {key: [session_id in text for text in items] for key, items in warnings.items()} == {
        member: [True] for member in members_with_result
    }


def restore_and_reuse_sequence(network, backups):
    """Return the ID of a session that the organizer announces before it has the skip certificate."""
    with (
        patch.object(SlotSkips, "_handle_new_signatures", return_value=None),
        patch.object(Chain, "is_recovering", new=False),
    ):
        restore_backups(network, backups)
        session_id = network.announce_session("reused")
    for member in OTHER_MEMBERS:
        network.restart(member)
    return session_id


@pytest.mark.parametrize("reusing_restore_index", [0, 1])
def test_second_restore_keeps_a_recovered_result_whose_sequence_number_was_reused(
    monkeypatch, reusing_restore_index
):
    """The organizer's backup precedes the session. Only the first restore precedes the confirmation."""
    if reusing_restore_index:  # A repeated announcement would seal the chain, which then takes no other.
        monkeypatch.setattr(ChainLink, "_may_repeat", lambda *_: False)
    network = Network(len(MEMBERS))
    network.submit_inputs(network.announce_session("lost"))
    backups = create_backups(network, OTHER_MEMBERS)
    network.submit_inputs(session_id := network.announce_session("finished"))
    network.finish_session(session_id)
    for restore_index in range(2):
        if restore_index == reusing_restore_index:
            reusing_id = restore_and_reuse_sequence(network, backups)
        else:
            restore_backups(network, backups)
        assert recover_result(network, session_id) == DONE
    assert bytes.fromhex(session_id) in network.get_member(0).engines[0].lifecycle.registry.forked_ids
    if reusing_restore_index:
        network.submit_inputs(reusing_id)
        network.finish_session(reusing_id)
    expected_answers = DONE if reusing_restore_index else {("refused", LOST_SESSION_REASON)}
    assert collect_answers(network, reusing_id, MEMBERS) == expected_answers
    assert list_warnings_by_member(network) == {}
    run_session(network, "later")


def test_unconsumed_ranges_omit_the_excluded_and_unannounced_sequences():
    checkpoint = Checkpoint((SequenceRange(0, 2, 4), SequenceRange(0, 12, 13), SequenceRange(1, 0, 2)))
    ranges = checkpoint.iterate_unconsumed_ranges({0: 9, 1: 2, 2: 1}, [(0, 2), (0, 6)])
    assert list(map(astuple, ranges)) == [(0, 0, 2), (0, 4, 6), (0, 7, 9), (2, 0, 1)]
