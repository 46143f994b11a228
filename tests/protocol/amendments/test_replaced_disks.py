"""A disk that was replaced long ago does not weaken the disk checks of later roster versions."""

from unittest.mock import patch

import pytest

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.liveness.vote_witnesses import VoteWitnesses
from peermean.protocol.liveness.witness import COMPLETE_KEY
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network, get_market
from tests.protocol.amendments.test_joint_restores import create_backups, list_open_sessions, run_session
from tests.protocol.amendments.test_replaced_keys import change_key


def replace_disk(network, member, disk=()):
    network.crash(member)
    network.nodes[member].disk = dict(disk)
    network.restart(member)
    network.run_for(20)


def list_detectors(network):
    return [network.get_member(member).current_engine.services.rollback_detector for member in MEMBERS]


def test_new_version_verifies_every_disk_after_successive_replacements():
    network = Network()
    for member in range(3, 8):
        replace_disk(network, member)
    for period in "123":
        network.submit_inputs(session_id := network.announce_session(period))
        network.finish_session(session_id)
    started_at_seconds = network.now_seconds
    network.amend_roster(policy=NEW_POLICY)
    assert [detector.loss_cause for detector in list_detectors(network)] == [None] * len(MEMBERS)
    assert network.now_seconds - started_at_seconds < 2


@pytest.mark.parametrize("is_moved", [False, True])
def test_new_versions_verify_every_disk_without_a_session_since_the_replacements(is_moved):
    network = Network()
    for member in range(3, 9):
        replace_disk(network, member, create_backups(network, [member])[member] if is_moved else ())
    for minimum_inputs in 3, 4:
        network.amend_roster(policy={"minimum_inputs": minimum_inputs})
        assert [detector.loss_cause for detector in list_detectors(network)] == [None] * len(MEMBERS)
    run_session(network, "1")
    assert network.sum_counter("slot_skips") == 0


@pytest.mark.parametrize("has_handover", [False, True])
def test_disk_that_lacks_a_version_which_its_member_has_run_claims_no_records(has_handover, monkeypatch):
    if not has_handover:
        monkeypatch.setattr(VoteWitnesses, "hand_over", lambda *_: None)
    network, member = Network(), 3
    network.announce_session("1")
    network.amend_roster(policy=NEW_POLICY)
    network.run_for(3)
    network.crash(member)
    second_roster = network.roster_directories[member].pop()
    monkeypatch.setattr(Lineage, "add_roster", lambda *_: None)
    replace_disk(network, member)
    assert network.get_member(member).engines[0].services.rollback_detector.is_ready
    network.install_file(second_roster, [member])
    assert network.get_member(member).engines[1].services.host.read(COMPLETE_KEY) is None


def test_votes_of_the_lost_disk_do_not_show_that_the_new_one_is_current():
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    network.finish_session(session_id)
    for member in 3, 4:
        replace_disk(network, member)
    assert [member for member, item in enumerate(list_detectors(network)) if item.is_disk_replaced] == [3, 4]


def test_lost_contribution_to_an_earlier_chain_counts_before_its_outcome_arrives():
    network, member = Network(), 3
    network.submit_inputs(first_id := network.announce_session("1", mode="protected"))
    network.close_session(first_id)
    network.wait_until_ended(first_id, MEMBERS)
    network.amend_roster(policy=NEW_POLICY)
    second_id = network.announce_session("2", mode="protected")
    with patch.object(SessionLifecycle, "_finish_session"):
        replace_disk(network, member)
        assert not network.find_status(member, first_id).is_final
        owner, submission = (
            network.get_member(member).get_owner(second_id),
            get_market(first_id).get_submission(member),
        )
        assert owner.submit_input(second_id, submission, allow_repeat=False).used_count == 2


@pytest.mark.parametrize("is_rotated", [False, True])
def test_organizer_without_its_disk_announces_a_lost_session_again(is_rotated):
    network = Network(9)
    network.submit_inputs(session_id := network.announce_session("first"))
    if is_rotated:
        change_key(network, 0, is_rotation=True)
    for member in range(5):
        replace_disk(network, member)
    assert network.find_status(8, session_id).reason == LOST_SESSION_REASON
    assert [status.period for status in list_open_sessions(network)] == ["first"]
