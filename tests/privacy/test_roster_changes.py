"""A sealed chain's prekeys never expire by slot, so its holders delete them after its last session."""

from peermean.node.runtime.host import get_key_prefix
from peermean.protocol.entry.prekey_store import SECRET_PREFIX
from tests.protocol.amendments.support import NEW_POLICY, Network

DELETION_SECONDS = 60


def test_prekeys_of_a_sealed_chain_last_until_its_last_outcome():
    network = Network()

    def count_holders_with_secrets(roster):
        prefix = get_key_prefix(roster) + SECRET_PREFIX
        return sum(any(key.startswith(prefix) for key in node.disk) for node in network.nodes)

    session_id = network.announce_session("1")
    network.amend_roster(policy=NEW_POLICY)
    network.run_for(DELETION_SECONDS)
    assert count_holders_with_secrets(network.roster) == len(network.nodes)
    network.submit_inputs(session_id)
    network.finish_session(session_id)
    network.run_for(DELETION_SECONDS)
    assert count_holders_with_secrets(network.roster) == 0
    assert count_holders_with_secrets(network.get_roster()) == len(network.nodes)
