"""A node needs only its current neighbors, whichever versions lie behind it."""

import msgspec

from peermean.api.proposals import ProposalRequest
from peermean.membership.identity import Identity
from tests.alliance.support import STANDING_TOPIC, create_document, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory, wait_for_version
from tests.node.support import wait_until


def apply_proposal(alliance, indexes, **changes):
    """The members `indexes` approve, and install the next version."""
    proposer, *others = (alliance.clients[index] for index in indexes)
    proposal_id = wait_until(lambda: proposer.propose_changes(ProposalRequest(**changes))).id
    for client in others:
        wait_until(lambda item=client: item.approve_proposal(proposal_id))
    version = wait_until(lambda: proposer.get_proposal(proposal_id).roster_version)
    wait_for_version([alliance.nodes[index] for index in indexes], version)


def test_continued_version_adds_no_dependency_on_its_neighbors(tmp_path):
    with run_alliance(tmp_path, node_count=14, standing_indexes=[0]) as alliance:
        record = msgspec.json.decode(msgspec.json.encode(Identity.generate("light").describe_light_member()))
        apply_proposal(alliance, range(14), add=[record])
        *removed, absent = open_directory(alliance.nodes[0]).load_latest_roster().neighbors[0][-4:]
        remaining = [index for index in range(14) if index not in removed]
        apply_proposal(alliance, remaining, expel=[alliance.nodes[index].name for index in removed])
        kill_nodes([alliance.nodes[index] for index in (*removed, absent)])
        client = alliance.clients[0]
        session_id = client.create_session(create_document(STANDING_TOPIC))
        wait_until(lambda: client.get_session(session_id).has_input)


def test_proposal_stays_ended_after_the_reinstatement_of_its_proposer(tmp_path):
    with run_alliance(tmp_path) as alliance:
        proposer = alliance.nodes[9]
        proposal_id = alliance.clients[9].propose_changes(ProposalRequest(expel=[alliance.nodes[5].name])).id
        for client in alliance.clients[:4]:
            client.approve_proposal(proposal_id)
        apply_proposal(alliance, range(9), suspend=[proposer.name])
        apply_proposal(alliance, range(9), reinstate=[proposer.name])
        wait_for_version([proposer], 3)
        assert [client.list_proposals() for client in alliance.clients] == [[]] * 10
