"""A board's proposal that a quorum passes beyond the board's allowance, on node processes."""

import msgspec

from peermean.api.proposals import ProposalRequest
from peermean.membership.identity import Identity
from tests.alliance.support import run_alliance
from tests.alliance.test_former_neighbors import apply_proposal
from tests.node.support import wait_until


def test_proposal_counts_as_applied_once_its_variant_is(tmp_path):
    records = [Identity.generate(name).describe_light_member() for name in "ab"]
    first, second = msgspec.json.decode(msgspec.json.encode(records))
    with run_alliance(tmp_path) as alliance:
        clients, indexes = alliance.clients, range(len(alliance.clients))
        apply_proposal(alliance, indexes, settings={"board": [alliance.nodes[1].name]})
        proposal_id = wait_until(lambda: clients[3].propose_changes(ProposalRequest(add=[second]))).id
        for client in clients:
            wait_until(lambda item=client: item.get_proposal(proposal_id))
        apply_proposal(alliance, indexes, add=[first])
        for client in clients[:-1]:
            client.approve_proposal(proposal_id)
        wait_until(lambda: clients[-1].get_node().rosters[-1].version == 4)
        assert clients[-1].approve_proposal(proposal_id).status == "applied"
        assert clients[3].wait_for_proposal(proposal_id).roster_version == 4
