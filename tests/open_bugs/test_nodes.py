"""Open bugs that show only on node processes."""

from peermean.errors import ConflictError, UnavailableError
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_periods_across_versions import (
    repeat_period_without_the_newest_version,
    submit_without_neighbors,
)
from tests.open_bugs.test_exposure import is_rejected
from tests.open_bugs.test_statistics import expect_failure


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
