"""Pending proposals and their opinions outlive the archiving of sessions, on running nodes."""

import signal

import pytest

from peermean.api.proposals import ProposalRequest
from tests.alliance.support import run_alliance
from tests.node.support import archive_sessions, wait_until
from tests.node.test_recovery import stop_node


@pytest.mark.parametrize("is_released_archiver", [False, True])
def test_proposal_survives_archiving_and_a_restart_of_all_nodes(tmp_path, monkeypatch, is_released_archiver):
    if is_released_archiver:  # That of 0.5.0 moves the proposals too.
        monkeypatch.setattr("peermean.node.archive.archiver.PROPOSAL_KEY_PREFIXES", ())
    with run_alliance(tmp_path, node_count=9) as alliance:
        client = alliance.clients[2]
        proposal_id = alliance.clients[0].propose_changes(ProposalRequest(settings={"minimum_inputs": 6})).id
        alliance.clients[1].approve_proposal(proposal_id)
        client.veto_proposal(proposal_id)
        wait_until(lambda: client.get_proposal(proposal_id).approval_count == 2)
        expected = client.get_proposal(proposal_id)
        for node in alliance.nodes:
            stop_node(node, signal.SIGTERM)
        for node in alliance.nodes:
            archive_sessions(alliance.cluster, node)
        alliance.start_nodes()
        assert client.list_proposals() == [expected]
