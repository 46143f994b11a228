"""After a joint restore a session awaits each member that has a node, under any key, and no other."""

import pytest

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.lineage.lineage import Lineage
from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_joint_restores import collect_answers, create_backups, restore_backups

*OTHERS, MEMBER = MEMBERS


def replace_key(network, member, is_started=True):
    identity = network.create_member(network.get_name(member))
    network.crash(member)
    record = identity.describe_member(network.roster.members[member].address)
    roster = network.amend_roster(network.list_live_members()[0], updated=[record])
    if is_started:
        network.start_new_member(identity, [roster])
        network.wait_for_version(roster.version)


def demote_member(network, member):
    """A roster of the minimum size needs another full member, and a light member is no organizer."""
    network.crash(member)
    proposer, organizer = network.list_live_members()[:2]
    changes = {"updated": [network.create_member(network.get_name(member)).describe_light_member()]}
    if member < 2:
        changes["policy"] = {"organizers": (network.get_name(organizer),)}
    if network.roster.member_count < len(MEMBERS):
        changes["added"] = [network.create_member("new").describe_member("new:1")]
    network.amend_roster(proposer, **changes)


def open_session():
    network = Network()
    network.submit_inputs(session_id := network.announce_session("January"), OTHERS)
    return network, session_id


def test_member_that_has_become_light_is_not_awaited():
    network, session_id = open_session()
    demote_member(network, MEMBER)
    restore_backups(network, create_backups(network, OTHERS))
    network.wait_until_ended(session_id, OTHERS)
    assert collect_answers(network, session_id, OTHERS) == {("refused", LOST_SESSION_REASON)}


def test_member_that_is_full_again_is_awaited_and_supplies_its_result():
    network, session_id = open_session()
    demote_member(network, MEMBER)
    replace_key(network, MEMBER)
    network.run_until(lambda: network.find_status(MEMBER, session_id))
    backups = create_backups(network, OTHERS)
    network.finish_session(session_id, MEMBERS)
    restore_backups(network, backups)
    network.run_for(60)
    assert collect_answers(network, session_id, OTHERS) == {("delayed", None)}
    assert network.find_status(0, session_id).awaited_members == [network.get_name(MEMBER)]
    network.restart(MEMBER)
    network.wait_until_ended(session_id, MEMBERS)
    assert collect_answers(network, session_id) == {("done", None)}


def test_member_whose_key_was_replaced_after_the_result_fetches_the_version_and_signs():
    network, session_id = open_session()
    backups = create_backups(network, OTHERS)
    network.finish_session(session_id)
    replace_key(network, MEMBER)
    network.run_for(30)
    assert network.get_member(MEMBER).lineage.first.version == 2
    restore_backups(network, backups)
    network.restart(MEMBER)
    network.wait_until_ended(session_id, OTHERS)
    assert collect_answers(network, session_id, OTHERS) == {("refused", LOST_SESSION_REASON)}


@pytest.mark.parametrize("absence_seconds", [0, 60])
def test_member_with_a_replaced_key_supplies_its_result_from_fetch_earlier(monkeypatch, absence_seconds):
    network, session_id = open_session()
    backups = create_backups(network, OTHERS)
    network.finish_session(session_id)
    outcomes = {
        bytes.fromhex(session_id): network.get_member(0).get_owner(session_id).get_outcome(session_id)
    }
    replace_key(network, MEMBER)
    network.run_for(30)
    restore_backups(network, backups)
    network.run_for(absence_seconds)
    initialize_lineage = Lineage.__init__

    def initialize_with_results(lineage, identity, *arguments):
        initialize_lineage(lineage, identity, *arguments)
        if identity.name == network.get_name(MEMBER):
            lineage.read_earlier_result = outcomes.get

    monkeypatch.setattr(Lineage, "__init__", initialize_with_results)  # The member restarts once more.
    network.restart(MEMBER)
    network.wait_until_ended(session_id, MEMBERS)
    assert collect_answers(network, session_id) == {("done", None)}
