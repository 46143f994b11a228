"""An announcement during an amendment waits for the new version, and needs no retry."""

from peermean.api.proposals import ProposalRequest
from tests.alliance.support import create_document, run_alliance


def test_announcements_get_no_error_while_the_next_chain_starts(tmp_path):
    with run_alliance(tmp_path) as alliance:
        organizer = alliance.clients[0]
        for version in 2, 3:
            proposal = organizer.propose_changes(ProposalRequest(settings={"exposure_budget": 60 + version}))
            for client in alliance.clients[1:]:
                client.approve_proposal(proposal.id)
            for index in range(200):
                session_id = organizer.create_session(create_document(f"topic-{version}-{index}"))
                if organizer.get_session(session_id).roster_version == version:
                    break
            assert organizer.get_session(session_id).roster_version == version
