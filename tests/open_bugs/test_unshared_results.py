"""Without `share_earlier_results`, a member gets its own results only from that version's neighbors."""

from contextlib import suppress

from peermean.errors import ForbiddenError
from tests.alliance.test_results_after_departures import run_without_first_neighbors
from tests.node.support import wait_until
from tests.open_bugs.test_statistics import expect_failure


@expect_failure("journal/bugs/results-after-departures.md")
def test_lost_results_return_without_shared_results(tmp_path):
    with run_without_first_neighbors(tmp_path, "share_earlier_results=false") as scenario:
        alliance, member, session_id, _ = scenario
        alliance.replace_state(member)
        alliance.start_nodes()
        with suppress(ForbiddenError):
            wait_until(alliance.clients[member].fetch_earlier_results)
        assert [item.id for item in alliance.clients[member].list_sessions()] == [session_id]
