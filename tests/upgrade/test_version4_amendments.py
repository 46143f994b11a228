"""An alliance with three roster versions of release 0.4.0 amends its roster over the network."""

import numpy as np
import pytest

from peermean.api.proposals import ProposalRequest
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.upgrade.test_version4_rosters import WITHDRAWING
from tests.upgrade.test_version4_rosters import clients as clients

EXPELLED = 6


@pytest.mark.parametrize("release", ["version4-rosters"], indirect=True)
def test_expulsion_drops_only_that_member_from_the_migrated_sessions(sessions, cluster, clients):
    request = ProposalRequest(expel=[cluster.nodes[EXPELLED].name])
    proposal_id = wait_until(lambda: clients[0].propose_changes(request)).id
    for client in clients[1:]:
        client.approve_proposal(proposal_id)
    assert {client.wait_for_proposal(proposal_id, TIMEOUT_SECONDS).roster_version for client in clients} == {
        4
    }
    for name, absent_members in ("exact 2", {EXPELLED, WITHDRAWING}), ("exact 3", {EXPELLED}):
        session = sessions[name]
        assert EXPELLED in session["members"]
        pairs = zip(session["members"], session["costs"], strict=True)
        costs = {member: row for member, row in pairs if member not in absent_members}
        wait_until(lambda session_id=session["id"]: clients[0].close_session(session_id))
        result = clients[0].wait_for_result(session["id"], TIMEOUT_SECONDS)
        assert result.counted == [cluster.nodes[member].name for member in costs], name
        assert [lane.mean for lane in result.lanes] == pytest.approx(np.mean(list(costs.values()), axis=0))
