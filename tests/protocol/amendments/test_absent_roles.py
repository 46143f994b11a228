"""A member with a replaced key takes the frames for its former roles in older sessions, and answers none."""

from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_replaced_keys import MEMBER, OTHERS, change_key, wait_for_session


def test_restarted_holders_may_ask_a_replaced_key_for_its_inventory():
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    change_key(network, MEMBER, is_rotation=False)
    wait_for_session(network, MEMBER, session_id)
    for member in OTHERS:
        network.restart(member)
        network.run_for(1.5)
    assert network.finish_session(session_id, MEMBERS) == MEMBERS
