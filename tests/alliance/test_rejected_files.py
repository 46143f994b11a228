"""A roster file that has lost to a proposal, on node processes."""

from tests.alliance.support import run_alliance
from tests.alliance.test_former_neighbors import apply_proposal
from tests.alliance.test_live_changes import install_roster, kill_nodes, open_directory, run_node
from tests.node.support import wait_until


def test_node_replaces_its_file_with_the_decided_version(tmp_path):
    with run_alliance(tmp_path, late_indexes=[9]) as alliance:
        node, client = alliance.nodes[9], alliance.clients[9]
        kill_nodes([node])
        install_roster([node], alliance.assemble_amendment("exposure_budget=61"))
        apply_proposal(alliance, range(9), settings={"exposure_budget": 62})
        expected = alliance.clients[0].get_node().rosters
        with run_node(node):
            wait_until(lambda: client.get_node().rosters == expected and client.get_node().ready)
            alliance.submit_costs(
                session_id := alliance.announce_session("van", indexes=range(10)), range(10)
            )
            assert not alliance.finish_session(session_id).excluded
            assert not client.get_node().warnings
        assert (open_directory(node).config.roster_directory / "roster-000002.rejected").exists()
