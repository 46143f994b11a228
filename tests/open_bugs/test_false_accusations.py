"""Honest members that others name in `observations` as if they cheated."""

from peermean.protocol.lineage.roster_exchange import ROSTER_EXCHANGE_TAG
from peermean.testing.amendment_network import ROSTER_TAG_SIZE
from peermean.testing.engine_adapter import describe_frame
from tests.open_bugs.support import MEMBER, parametrize_trigger, require_condition
from tests.protocol.amendments.support import NEW_POLICY, Network
from tests.protocol.amendments.test_replaced_keys import change_key


@parametrize_trigger("is_rotation", False, True, "an unknown generation of a key counts as a false signature")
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
    require_condition(network.get_roster(holder).version == 1, "the holder has the new version")
    stop_dropping()
    network.wait_for_version(2)
    assert not network.find_status(holder, session_id).observations
