"""A damaged or missing roster file never makes an earlier version the newest again."""

import shutil
import signal

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.membership.roster import Roster, save_roster
from peermean.membership.roster_directory import get_roster_path
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import open_directory, run_node, wait_for_version
from tests.node.support import wait_until
from tests.node.test_recovery import stop_node


@pytest.mark.parametrize(("version", "is_deleted"), [(3, False), (3, True), (2, False)])
def test_node_keeps_its_newest_version(tmp_path, version, is_deleted):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        node, client = alliance.nodes[5], alliance.clients[5]
        earlier_id = alliance.announce_session("van")
        for budget in (61, 59):
            alliance.install_version(alliance.assemble_amendment(f"exposure_budget={budget}"))
        stop_node(node, signal.SIGTERM)
        path = get_roster_path(tmp_path / "late-rosters", version)
        intact_path = path.rename(tmp_path / "intact")
        if not is_deleted:
            path.write_bytes(intact_path.read_bytes()[:100])
        alliance.start_nodes()
        wait_until(lambda: client.get_node().ready)
        assert client.get_node().rosters[-1].version == 3
        assert any(path.name in warning for warning in client.get_node().warnings)
        alliance.submit_cost(alliance.announce_session("reefer"), 5)

        intact_path.replace(path)
        wait_until(lambda: client.get_node().warnings == [])
        wait_for_version([node], 3)
        wait_until(lambda: any(item.id == earlier_id for item in client.list_sessions()))
        with pytest.raises(ConflictError, match="stricter exposure_budget"):
            alliance.submit_cost(earlier_id, 5)


@pytest.mark.parametrize("lost_versions", [[2], [2, 3]])
def test_sessions_below_a_lost_file_keep_their_results_and_withdrawals(tmp_path, lost_versions):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        client = alliance.clients[5]
        alliance.submit_costs(finished_id := alliance.announce_session("van"))
        alliance.finish_session(finished_id, 5)
        alliance.submit_costs(open_id := alliance.announce_session("reefer"))
        for budget in (61, 62):
            alliance.install_version(alliance.assemble_amendment(f"exposure_budget={budget}"))
        stop_node(alliance.nodes[5], signal.SIGTERM)
        for version in lost_versions:
            get_roster_path(tmp_path / "late-rosters", version).unlink()
        alliance.start_nodes()
        wait_until(lambda: client.get_node().ready)
        assert client.get_session(finished_id).status == "done"
        assert not wait_until(lambda: client.withdraw_input(open_id)).has_input
        assert client.get_node().warnings == [
            f"roster file roster-{version:06d}.json: it is missing; install it again"
            for version in lost_versions
        ]


def test_copies_cover_earlier_versions_that_were_installed_later(tmp_path):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        node, client, directory = alliance.nodes[5], alliance.clients[5], tmp_path / "late-rosters"
        stop_node(node, signal.SIGTERM)
        for budget in (61, 62):
            roster = alliance.assemble_amendment(f"exposure_budget={budget}")
            alliance.install_version(roster, alliance.early_nodes)
        get_roster_path(directory, 1).unlink()
        shutil.copy(get_roster_path(tmp_path / "rosters", 3), directory)
        alliance.start_nodes()
        wait_for_version([node], 3)
        for version in (2, 1):
            shutil.copy(get_roster_path(tmp_path / "rosters", version), directory)
        wait_until(lambda: len(client.get_node().rosters) == 3)
        stop_node(node, signal.SIGTERM)
        get_roster_path(directory, 2).unlink()
        alliance.start_nodes()
        wait_until(lambda: client.get_node().ready)
        assert [item.version for item in client.get_node().rosters] == [1, 2, 3]


@pytest.mark.parametrize("field", ["alliance", "version", "previous_id"])
def test_altered_first_file_gives_way_to_its_copy_and_an_altered_copy_to_the_file(tmp_path, field):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        node, client, directory = alliance.nodes[5], alliance.clients[5], tmp_path / "late-rosters"
        roster = alliance.assemble_amendment("exposure_budget=61")
        stop_node(node, signal.SIGTERM)
        alliance.install_version(roster, alliance.early_nodes)
        value = {"alliance": "other", "version": 3, "previous_id": bytes(32)}[field]
        altered = Roster(replace(roster.document, draft=replace(roster.draft, **{field: value})))
        get_roster_path(directory, 1).unlink()
        for file_roster, expected in (altered, altered), (roster, roster), (altered, roster):
            save_roster(file_roster, get_roster_path(directory, 2))
            with run_node(node):
                wait_until(lambda: client.get_node().neighbors)
                assert [item.id for item in client.get_node().rosters] == [expected.roster_id.hex()]
                if expected is roster:
                    wait_for_version([node], 2)
        alliance.start_nodes()
        assert any("roster-000002.json" in warning for warning in client.get_node().warnings)
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        assert node.name in alliance.finish_session(session_id, 5).counted
        save_roster(roster, get_roster_path(directory, 2))
        wait_until(lambda: not any("roster file" in warning for warning in client.get_node().warnings))


@pytest.mark.parametrize("field", ["draft", "seed_signature"])
def test_altered_first_file_gives_way_to_a_copy_that_the_neighbors_have_run(tmp_path, field):
    """The version changes a seed signer's key, so neither the file nor the copy verifies."""
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        node, client, directory = alliance.nodes[5], alliance.clients[5], tmp_path / "late-rosters"
        signers = open_directory(node).load_latest_roster().neighbors[0][:3]
        signer = alliance.nodes[next(index for index in signers if index != 5)]
        roster = alliance.assemble_amendment(updated=[open_directory(signer).rotate_key()])
        stop_node(node, signal.SIGTERM)
        alliance.install_version(roster, alliance.early_nodes)
        draft = replace(roster.draft, policy=replace(roster.policy, minimum_inputs=7))
        value = draft if field == "draft" else roster.document.seed_signature[::-1]
        altered = Roster(replace(roster.document, **{field: value}))
        get_roster_path(directory, 1).unlink()
        for file_roster, expected in (altered, altered), (roster, roster), (altered, roster):
            save_roster(file_roster, get_roster_path(directory, 2))
            with run_node(node):
                wait_until(lambda: client.get_node().neighbors)
                assert [item.id for item in client.get_node().rosters] == [expected.roster_id.hex()]
                if expected is roster:
                    wait_for_version([node], 2)
                if file_roster is roster:  # Unlike readiness, an acknowledgement follows a durable check.
                    alliance.submit_cost(alliance.announce_session("van"), 5)
