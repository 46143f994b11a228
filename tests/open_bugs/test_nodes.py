"""Open bugs that show only on node processes."""

import pytest

from peermean.errors import ConflictError, UnavailableError
from peermean.membership.roster_directory import get_roster_path
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes, wait_for_version
from tests.alliance.test_periods_across_versions import (
    repeat_period_without_the_newest_version,
    submit_without_neighbors,
)
from tests.open_bugs.test_exposure import is_rejected
from tests.open_bugs.test_statistics import expect_failure

pytestmark = pytest.mark.dealing_only


@expect_failure("no running node has a trace of the newest version")
def test_period_stays_locked_while_the_only_members_with_the_newest_roster_are_down(tmp_path):
    with run_alliance(tmp_path, node_count=9, late_indexes=range(7)) as alliance:
        session_id = repeat_period_without_the_newest_version(alliance)
        kill_nodes(alliance.early_nodes)
        assert is_rejected(ConflictError, alliance.submit_cost, session_id, 5)


@expect_failure("without the earlier rosters, a new member cannot tell itself from one with a replaced key")
def test_new_member_without_access_to_earlier_rosters_takes_an_input_with_all_neighbors_down(tmp_path):
    setting = "share_earlier_results=false"
    assert not is_rejected(UnavailableError, submit_without_neighbors, tmp_path, setting)


@expect_failure("a node without the first roster version needs five replies about the period")
@pytest.mark.parametrize("absent_count", [4, 5])
def test_member_without_the_first_version_takes_an_input_with_neighbors_down(tmp_path, absent_count):
    with run_alliance(tmp_path, node_count=9, late_indexes=[8]) as alliance:
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        kill_nodes(alliance.late_nodes)
        get_roster_path(tmp_path / "late-rosters", 1).unlink()
        alliance.start_nodes()
        wait_for_version(alliance.nodes, 2)
        session_id = alliance.announce_session("van")
        kill_nodes(alliance.nodes[8 - absent_count : 8])
        assert not is_rejected(
            UnavailableError, alliance.clients[8].submit_file, session_id, create_file(2000)
        )
