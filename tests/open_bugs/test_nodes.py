"""Open bugs that show only on node processes."""

import pytest

from peermean.alliance.drafts import RosterChanges
from peermean.errors import ConflictError, UnavailableError
from peermean.membership.roster_directory import get_roster_path
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import adopt_changes, kill_nodes, wait_for_version
from tests.alliance.test_periods_across_versions import (
    create_node,
    repeat_period_without_the_newest_version,
    run_new_nodes,
    submit_without_neighbors,
)
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.open_bugs.support import parametrize_trigger
from tests.open_bugs.test_exposure import is_rejected
from tests.open_bugs.test_statistics import expect_failure


@expect_failure("the lookup ignores a session that only two neighbors report")
def test_period_stays_locked_after_seven_of_nine_members_lose_their_state_and_the_newest_roster(tmp_path):
    with run_alliance(tmp_path, node_count=9, late_indexes=range(7)) as alliance:
        session_id = repeat_period_without_the_newest_version(alliance)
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


@parametrize_trigger("founder_count", 3, 2, "the lookup ignores a session that only two neighbors report")
def test_replaced_key_is_not_counted_twice_after_its_earlier_neighbors_have_left(tmp_path, founder_count):
    with run_alliance(tmp_path, node_count=9) as alliance:
        alliance.submit_costs(first_id := alliance.announce_session("van"))
        alliance.finish_session(first_id)
        *founders, previous = alliance.nodes
        pairs = [create_node(alliance, tmp_path, f"new-{index}") for index in range(6)]
        new_nodes = [node for node, _ in pairs]
        roster = alliance.assemble_amendment("share_earlier_results=true", added=[item for _, item in pairs])
        with run_new_nodes(roster, new_nodes, alliance.nodes):
            owner, request = create_node(alliance, tmp_path, previous.name)
            names = [node.name for node in founders[founder_count:]]
            changes = RosterChanges(updated=[request], suspended=names)
            roster = adopt_changes([*alliance.nodes, *new_nodes], changes)
            kill_nodes(alliance.nodes[founder_count:])
            running_nodes = [*founders[:founder_count], *new_nodes]
            with run_new_nodes(roster, [owner], running_nodes), owner.create_client() as client:
                session_id = alliance.announce_session("van", indexes=[0], grace_seconds=1)
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                assert is_rejected(
                    ConflictError, wait_until, lambda: client.submit_file(session_id, create_file(2000))
                )
