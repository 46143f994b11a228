"""A node fetches its lost results by itself only from the neighbors of their roster version."""

from tests.alliance.test_results_after_departures import run_without_first_neighbors
from tests.node.support import wait_until
from tests.open_bugs.support import parametrize_trigger


@parametrize_trigger("is_fetched", True, False, "journal/bugs/results-after-departures.md")
def test_lost_results_return_without_shared_results(tmp_path, is_fetched):
    with run_without_first_neighbors(tmp_path, "share_earlier_results=false") as scenario:
        alliance, member, session_id, _ = scenario
        alliance.replace_state(member)
        alliance.start_nodes()
        client = alliance.clients[member]
        wait_until(client.fetch_earlier_results if is_fetched else lambda: client.get_node().ready)
        assert [item.id for item in client.list_sessions()] == [session_id]
