"""A replaced key ends none of its organizer's sessions, and what it has signed before still takes effect."""

import pytest
from msgspec.structs import replace

from peermean.protocol.chain.values import Agenda
from peermean.protocol.core.frames import Close
from peermean.protocol.sessions.announcement import sign_close
from peermean.testing.amendment_network import ROSTER_TAG_SIZE
from peermean.testing.engine_adapter import describe_frame
from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_coordinators import get_rules
from tests.protocol.amendments.test_replaced_keys import change_key

ORGANIZER = 0


def find_record(network, member, session_id):
    return network.get_member(member).engines[0].lifecycle.registry.get_record(bytes.fromhex(session_id))


@pytest.mark.parametrize("action", ["close_session", "cancel_session"])
@pytest.mark.parametrize("relays", [[], [5], [5, 6]])
def test_replaced_key_of_an_organizer_ends_no_session(relays, action):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    stolen_identity, stolen_disk = network.identities[ORGANIZER], dict(network.nodes[ORGANIZER].disk)
    change_key(network, ORGANIZER, is_rotation=False)
    for member in relays:  # A cheater that takes the frames of the replaced key, and spreads its close.
        network.get_member(member)._admits_key = lambda identity: True
        network.get_member(member).lineage.is_key_replaced = lambda *_: False
    network.crash(ORGANIZER)
    network.identities[ORGANIZER], network.nodes[ORGANIZER].disk = stolen_identity, stolen_disk
    network.roster_directories[ORGANIZER] = [network.roster]
    network.restart(ORGANIZER)
    network.run_for(10)
    owner = network.get_member(ORGANIZER).get_owner(session_id)
    network.run_on_member(ORGANIZER, lambda: getattr(owner, action)(session_id))
    network.run_for(30)
    open_members = [item for item in MEMBERS if find_record(network, item, session_id).is_open]
    assert open_members == [item for item in MEMBERS[1:] if item not in relays]
    assert {network.find_status(member, session_id).status for member in open_members} == {"open"}


@pytest.mark.parametrize("is_replaced", [False, True])
def test_voter_confirms_no_unknown_cancellation_under_a_replaced_key(is_replaced):
    network = Network()
    session_id, identity = network.announce_session("1"), network.identities[ORGANIZER]
    network.run_for(1)
    change_key(network, ORGANIZER, is_rotation=True)
    close = Close(bytes.fromhex(session_id), is_cancellation=True)
    close = sign_close(identity if is_replaced else network.identities[ORGANIZER], close)
    value = get_rules(network).derive_value(0, replace(Agenda(), cancellations=(close,)))
    assert (value is None) == is_replaced


@pytest.mark.parametrize(("action", "status"), [("close_session", "done"), ("cancel_session", "refused")])
@pytest.mark.parametrize(("is_rotation", "receiver_count"), [(True, 0), (True, 2), (False, 6)])
def test_request_that_reached_few_members_before_the_new_key_takes_effect(
    action, status, is_rotation, receiver_count
):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    receivers = network.roster.neighbors[ORGANIZER][:receiver_count]

    def is_dropped(sender, receiver, data):
        type_name = describe_frame(data[ROSTER_TAG_SIZE:]).type_name
        return type_name == "Close" and receiver not in receivers

    stop_dropping = network.drop_frames(is_dropped)
    owner = network.get_member(ORGANIZER).get_owner(session_id)
    network.run_on_member(ORGANIZER, lambda: getattr(owner, action)(session_id))
    network.run_for(0.1)
    change_key(network, ORGANIZER, is_rotation)
    stop_dropping()
    network.wait_until_ended(session_id, MEMBERS)
    assert {network.find_status(member, session_id).status for member in MEMBERS} == {status}
