"""Open bugs that show only on node processes."""

from peermean.errors import UnavailableError
from peermean.membership.roster_directory import get_roster_path
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes, wait_for_version
from tests.open_bugs.test_exposure import is_rejected
from tests.open_bugs.test_statistics import expect_failure


@expect_failure("a node without the first roster version needs five replies about the period")
def test_member_without_the_first_version_takes_an_input_with_four_neighbors_down(tmp_path):
    with run_alliance(tmp_path, node_count=9, late_indexes=[8]) as alliance:
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        kill_nodes(alliance.late_nodes)
        get_roster_path(tmp_path / "late-rosters", 1).unlink()
        alliance.start_nodes()
        wait_for_version(alliance.nodes, 2)
        session_id = alliance.announce_session("van")
        kill_nodes(alliance.nodes[4:8])
        assert not is_rejected(
            UnavailableError, alliance.clients[8].submit_file, session_id, create_file(2000)
        )
