"""A member discards an installed file if the chain has decided another version in its place."""

import pytest

from peermean.membership.identity import Identity
from peermean.protocol.core.timeouts import SEAL_TIMEOUT_SECONDS
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network

MEMBER = 5
DECIDED_CHANGES = {
    "seal": {"policy": NEW_POLICY},
    "continuation": {"added": [Identity.from_seed("a", bytes(32)).describe_light_member()]},
}


@pytest.mark.parametrize("cut_off_seconds", [0, 2 * SEAL_TIMEOUT_SECONDS])
@pytest.mark.parametrize("kind", DECIDED_CHANGES)
@pytest.mark.parametrize("is_installed", [False, True])
def test_file_that_is_installed_during_another_amendment_forks_no_node(is_installed, kind, cut_off_seconds):
    """While it is cut off, the member summarizes the old chain with its open session."""
    network = Network()
    network.submit_inputs(open_id := network.announce_session("1"), MEMBERS[3:8])
    roster = network.assemble_file(policy={"minimum_inputs": 4})
    network.crash(MEMBER)
    decided_roster = network.amend_roster(**DECIDED_CHANGES[kind])
    network.roster_directories[MEMBER] += [roster] * is_installed
    network.partition([MEMBER], MEMBERS)
    network.restart(MEMBER)
    network.run_for(cut_off_seconds)
    network.heal()
    network.run_for(60)
    assert network.get_roster(MEMBER).roster_id == decided_roster.roster_id
    assert network.finish_session(open_id, MEMBERS) == MEMBERS[3:8]
    network.submit_inputs(session_id := network.announce_session("2"))
    assert network.finish_session(session_id, MEMBERS) == MEMBERS
    assert (
        network.get_member(MEMBER).lineage.summaries.summaries
        == network.get_member(0).lineage.summaries.summaries
    )
