"""`fetch-earlier` takes no result of a session that other neighbors have refused after a joint restore."""

from pathlib import Path

import pytest

from peermean.storage.backup import back_up_store
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.node.support import wait_until


def fetch_forgotten_result(tmp_path, is_refusal_reachable, is_sealed_first=False):
    """Return the sessions that a replaced key fetches. One neighbor has the result, and 7 the refusal."""
    with run_alliance(tmp_path, node_count=9) as alliance:
        *others, previous = alliance.nodes
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        for index, node in enumerate(alliance.nodes):
            back_up_store(Path(node.state_directory), tmp_path / f"{index}.db")
        alliance.finish_session(session_id, 1)
        back_up_store(Path(others[1].state_directory), tmp_path / "result.db")
        if is_sealed_first:
            alliance.install_version(alliance.assemble_amendment("share_earlier_results=true"))
        for index in range(len(alliance.nodes)):
            alliance.replace_state(index, tmp_path / f"{index}.db")
        alliance.start_nodes()
        for client in alliance.clients:
            wait_until(lambda client=client: client.get_session(session_id).status == "refused")
        for client in alliance.clients:  # The repeated announcement renews the roster.
            wait_until(lambda client=client: client.get_node().rosters[-1].version == 2)

        owner, request = create_node(alliance, tmp_path, previous.name)
        roster = alliance.assemble_amendment("share_earlier_results=true", updated=[request])
        kill_nodes([previous])
        with run_new_nodes(roster, [owner], others), owner.create_client() as client:
            alliance.replace_state(1, tmp_path / "result.db")
            alliance.cluster.start([others[1].name])
            assert wait_until(lambda: alliance.clients[1].get_session(session_id)).status == "done"
            if not is_refusal_reachable:
                kill_nodes([node for node in others if node is not others[1]])

            def fetch_listed_results():
                results = client.fetch_earlier_results()
                return results if results.fetched_count or results.unavailable_count else None

            return wait_until(fetch_listed_results).sessions


@pytest.mark.parametrize("is_refusal_reachable", [True, False])
def test_result_that_one_neighbor_has_kept_is_not_fetched(tmp_path, is_refusal_reachable):
    assert fetch_forgotten_result(tmp_path, is_refusal_reachable) == []
