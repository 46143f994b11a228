"""A member's new key writes to the open sessions of older versions, and ranks above its previous one."""

from functools import partial

import pytest

from peermean.protocol.lineage import roster_exchange
from peermean.protocol.lineage.roster_exchange import ROSTER_EXCHANGE_TAG
from peermean.protocol.register import writer
from peermean.protocol.register.versions import MAX_VERSION_NUMBER
from peermean.testing.amendment_network import ROSTER_TAG_SIZE
from peermean.testing.engine_adapter import describe_frame
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network

MEMBER = 5
OTHERS = [member for member in MEMBERS if member != MEMBER]


def change_key(network, member, is_rotation):
    """A rotation keeps the disk and the previous key. A replacement has only the newest roster."""
    previous = network.identities[member]
    identity = previous.generate_successor() if is_rotation else network.create_member(previous.name)
    record = identity.describe_member(network.roster.members[member].address)
    network.crash(member)
    roster = network.amend_roster(proposer=1, updated=[record])
    if is_rotation:
        network.identities[member] = identity
        network.roster_directories[member].append(roster)  # A node switches keys only after that.
        network.restart(member)
    else:
        network.start_new_member(identity, [roster])
    network.wait_for_version(roster.version)


def wait_for_session(network, member, session_id):
    network.run_until(lambda: network.find_status(member, session_id))


@pytest.mark.parametrize("is_rotation", [False, True])
@pytest.mark.parametrize("is_withdrawal", [False, True])
def test_new_key_replaces_a_request_with_the_highest_number(monkeypatch, is_rotation, is_withdrawal):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"), OTHERS)
    with monkeypatch.context() as patch:
        patch.setattr(writer, "_choose_number", lambda *_: MAX_VERSION_NUMBER)
        network.wait_for_acknowledgement(network.start_input(MEMBER, session_id, row=40))
    own_input = (
        network.get_member(MEMBER).engines[0].chain.pipeline.entry.get_input(bytes.fromhex(session_id))
    )
    assert own_input.certified.number == MAX_VERSION_NUMBER
    network.amend_roster(policy=NEW_POLICY)
    change_key(network, MEMBER, is_rotation)
    wait_for_session(network, MEMBER, session_id)
    if is_withdrawal:
        call = network.start_request(MEMBER, session_id, lambda owner: owner.withdraw_input(session_id))
    else:
        call = network.start_input(MEMBER, session_id)
    network.wait_for_acknowledgement(call)
    assert network.finish_session(session_id, MEMBERS) == (OTHERS if is_withdrawal else MEMBERS)
    assert network.sum_counter("protocol_violations") == 0


def test_previous_key_cannot_write_over_the_request_of_the_new_one():
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    previous, stolen_disk = network.identities[MEMBER], dict(network.nodes[MEMBER].disk)
    change_key(network, MEMBER, is_rotation=False)
    wait_for_session(network, MEMBER, session_id)
    network.wait_for_acknowledgement(network.start_input(MEMBER, session_id, row=40))

    for member in OTHERS:  # As if cheaters relayed the frames of the previous key.
        network.get_member(member)._admits_key = lambda identity: True
    network.crash(MEMBER)
    network.identities[MEMBER], network.nodes[MEMBER].disk = previous, stolen_disk
    network.roster_directories[MEMBER] = [network.roster]
    network.restart(MEMBER)
    call = network.start_input(MEMBER, session_id, row=41)
    network.run_until(lambda: call.has_ended)
    assert call.error is not None
    assert network.finish_session(session_id, OTHERS, rows={MEMBER: 40}) == MEMBERS


@pytest.mark.parametrize("is_cancellation", [False, True])
def test_organizer_with_a_replaced_key_ends_its_session(is_cancellation):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    change_key(network, 0, is_rotation=False)
    wait_for_session(network, 0, session_id)
    if is_cancellation:
        network.run_on_member(
            0, partial(network.get_member(0).get_owner(session_id).cancel_session, session_id)
        )
        network.wait_until_ended(session_id, MEMBERS)
        assert network.find_status(MEMBER, session_id).status == "refused"
    else:
        assert network.finish_session(session_id, MEMBERS) == MEMBERS


@pytest.mark.parametrize("is_rotation", [False, True])
def test_returning_holder_accuses_nobody_before_it_has_the_newest_roster(is_rotation):
    network, holder = Network(), 10
    network.submit_inputs(session_id := network.announce_session("1"))
    network.crash(holder)
    if is_rotation:
        change_key(network, MEMBER, is_rotation=True)
    else:
        network.amend_roster(policy=NEW_POLICY)
    network.wait_for_acknowledgement(network.start_input(MEMBER, session_id, row=40))

    def can_install_version(sender, receiver, data):
        type_name = describe_frame(data[ROSTER_TAG_SIZE:]).type_name
        is_decision = type_name in ("Proposal", "Certificate", "CertifiedValue", "Finished", "GossipOffer")
        return receiver == holder and (is_decision or data.startswith(ROSTER_EXCHANGE_TAG))

    stop_dropping = network.drop_frames(can_install_version)
    network.restart(holder)
    network.run_for(10)
    assert network.get_roster(holder).version == 1
    stop_dropping()
    network.wait_for_version(2)
    assert not network.find_status(holder, session_id).observations


def test_new_key_requests_the_admission_of_an_older_session():
    network = Network()
    network.announce_session("1")
    network.run_for(1)
    session_id = network.announce_session("2")
    network.run_for(1)
    change_key(network, MEMBER, is_rotation=False)
    wait_for_session(network, MEMBER, session_id)
    network.wait_for_acknowledgement(network.start_input(MEMBER, session_id))
    assert network.sum_counter("protocol_violations") == 0


def test_new_key_reaches_a_session_that_is_older_than_one_round_of_replies(monkeypatch):
    monkeypatch.setattr(roster_exchange, "MAX_REPLIES_PER_ROUND", 2)
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    for index in range(5):
        network.amend_roster(policy={"board_veto_count": 4 + index})
    change_key(network, MEMBER, is_rotation=False)
    wait_for_session(network, MEMBER, session_id)
    call = network.start_request(MEMBER, session_id, lambda owner: owner.withdraw_input(session_id))
    network.wait_for_acknowledgement(call)
    assert network.finish_session(session_id, MEMBERS) == OTHERS
    assert network.roster_violation_count == 0
