"""An engine fetches results only from the neighbors of its own roster version, which may all have left."""

import contextlib
import signal

import pytest

from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
from tests.alliance.test_roster_files import list_history_periods
from tests.node.support import wait_until
from tests.node.test_recovery import stop_node


@contextlib.contextmanager
def run_without_first_neighbors(directory, policy_setting):
    """Yield the alliance, a restarted member whose neighbors are expelled, a session, and its result."""
    with run_alliance(directory, node_count=17) as alliance:
        nodes, neighbors = alliance.nodes, open_directory(alliance.nodes[0]).load_latest_roster().neighbors
        member = next(index for index in range(1, len(nodes)) if 0 not in neighbors[index])
        departed = [nodes[index] for index in neighbors[member]]
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        expected = [alliance.finish_session(session_id, index) for index in range(len(nodes))][member]
        roster = alliance.assemble_amendment(policy_setting, expelled=[node.name for node in departed])
        alliance.early_nodes = [node for node in nodes if node not in departed]
        alliance.install_version(roster, alliance.early_nodes)
        kill_nodes([*departed, nodes[member]])
        alliance.start_nodes()
        yield alliance, member, session_id, expected


@pytest.mark.parametrize("is_shared", ["true", "false"])
def test_lost_results_can_be_fetched_after_all_earlier_neighbors_have_left(tmp_path, is_shared):
    with run_without_first_neighbors(tmp_path, f"share_earlier_results={is_shared}") as scenario:
        alliance, member, session_id, expected = scenario
        client = alliance.clients[member]
        assert wait_until(client.fetch_earlier_results).fetched_count == 0
        assert client.get_session(session_id).has_input

        alliance.replace_state(member)
        alliance.start_nodes()
        assert wait_until(client.fetch_earlier_results).fetched_count == 1
        assert client.get_result(session_id) == expected
        assert [item.id for item in client.list_sessions()] == [session_id]


def test_history_has_a_fetched_result_whose_own_record_is_unfinished(tmp_path):
    with run_alliance(tmp_path, node_count=17) as alliance:
        nodes, neighbors = alliance.nodes, open_directory(alliance.nodes[0]).load_latest_roster().neighbors
        member = next(index for index in range(1, len(nodes)) if 0 not in neighbors[index])
        client, departed = alliance.clients[member], [nodes[index] for index in neighbors[member]]
        alliance.submit_costs(session_id := alliance.announce_session("van", "2027-01"))
        expelled = [node.name for node in departed]
        roster = alliance.assemble_amendment("share_earlier_results=true", expelled=expelled)
        alliance.early_nodes = [node for node in nodes if node not in departed]
        alliance.install_version(roster, alliance.early_nodes)
        stop_node(nodes[member], signal.SIGTERM)
        alliance.finish_session(session_id)
        kill_nodes(departed)
        alliance.cluster.start([nodes[member].name])
        wait_until(lambda: client.fetch_earlier_results().fetched_count)
        assert client._request_bytes("GET", f"/v1/sessions/{session_id}/comparison")
        assert list_history_periods(client) == ["2027-01"]
