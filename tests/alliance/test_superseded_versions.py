"""Keys, removals and losses of state have one answer over all roster versions, on running nodes."""

import asyncio
import signal
from pathlib import Path

import pytest

from peermean.membership.roster_directory import get_roster_path
from peermean.network.probe import Prober, ProbeStatus
from peermean.storage.backup import back_up_database
from tests.alliance.support import STANDING_TOPIC, run_alliance
from tests.alliance.test_live_changes import install_roster, kill_nodes, open_directory
from tests.node.support import TIMEOUT_SECONDS, read_log_events, wait_until


def is_admitted(identity, member):
    async def probe_member():
        return await Prober(identity, TIMEOUT_SECONDS).probe_member(member)

    status = asyncio.run(probe_member()).status
    assert status in (ProbeStatus.REACHABLE, ProbeStatus.REJECTED)
    return status is ProbeStatus.REACHABLE


@pytest.mark.parametrize(
    ("removal", "is_counted"),
    [
        ("suspended", True),
        ("expelled", False),
    ],
)
def test_replaced_key_stays_refused_after_its_member_is_removed(tmp_path, removal, is_counted):
    with run_alliance(tmp_path) as alliance:
        owner = alliance.nodes[9]
        old_identity = open_directory(owner).identity
        session_id = alliance.announce_session("van", grace_seconds=60)
        alliance.submit_costs(session_id)
        alliance.install_version(alliance.assemble_amendment(updated=[open_directory(owner).rotate_key()]))
        alliance.install_version(roster := alliance.assemble_amendment(**{removal: [owner.name]}))
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        assert not any(is_admitted(old_identity, member) for member in roster.members)
        assert (owner.name in alliance.finish_session(session_id, index=9).counted) == is_counted


def test_restore_is_reported_when_only_a_superseded_version_shows_it(tmp_path):
    with run_alliance(tmp_path, late_indexes=[0], standing_indexes=[5]) as alliance:
        node, client = alliance.nodes[5], alliance.clients[5]
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"), alliance.early_nodes)
        # Version 1 has had no session by the time that a further version runs.
        alliance.install_version(alliance.assemble_amendment("exposure_budget=62"), alliance.early_nodes)
        session_id = alliance.announce_session(STANDING_TOPIC)
        wait_until(lambda: client.get_session(session_id).has_input)
        back_up_database(Path(node.state_directory), tmp_path / "backup.db")
        wait_until(lambda: client.withdraw_input(session_id) or True)

        alliance.replace_state(5, tmp_path / "backup.db")
        alliance.start_nodes()
        wait_until(lambda: not client.get_session(session_id).has_input)
        state_loss = client.get_node().state_loss
        assert state_loss is not None
        assert (state_loss.cause, state_loss.paused_topics) == ("old-disk", [STANDING_TOPIC])


def test_removed_member_that_was_away_at_the_close_gets_the_outcome(tmp_path):
    with run_alliance(tmp_path) as alliance:
        removed = alliance.nodes[9]
        session_id = alliance.announce_session("van")
        alliance.submit_costs(session_id)
        alliance.install_version(alliance.assemble_amendment(suspended=[removed.name]))
        removed.send_signal(signal.SIGSTOP)
        result = alliance.finish_session(session_id)
        # A further version shows that every node has had the chance to disconnect the member.
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        alliance.install_version(alliance.assemble_amendment("exposure_budget=62"))
        removed.send_signal(signal.SIGCONT)
        assert alliance.clients[9].wait_for_result(session_id, TIMEOUT_SECONDS) == result


def test_removed_member_accepts_the_rotated_keys_of_its_neighbors(tmp_path):
    with run_alliance(tmp_path) as alliance:
        removed = alliance.nodes[9]
        session_id = alliance.announce_session("van", grace_seconds=60)
        alliance.submit_costs(session_id)
        rotated_nodes = [node for node in alliance.nodes if node.name in removed.neighbors[-4:]]
        requests = [open_directory(node).rotate_key() for node in rotated_nodes]
        alliance.install_version(alliance.assemble_amendment(suspended=[removed.name], updated=requests))
        assert removed.name in alliance.finish_session(session_id).counted


def test_early_installer_makes_its_standing_submissions(tmp_path):
    with run_alliance(tmp_path, late_indexes=range(9), standing_indexes=[9]) as alliance:
        client = alliance.clients[9]
        install_roster(alliance.early_nodes, alliance.assemble_amendment("exposure_budget=61"))
        wait_until(lambda: client.get_health().status == "starting")
        session_id = alliance.announce_session(STANDING_TOPIC)
        wait_until(lambda: client.get_session(session_id).has_input)


def test_member_that_installs_its_rotation_first_is_counted(tmp_path):
    with run_alliance(tmp_path, node_count=24, late_indexes=range(23)) as alliance:
        rotated = alliance.nodes[23]
        session_id = alliance.announce_session("van", grace_seconds=60)
        alliance.submit_costs(session_id)
        roster = alliance.assemble_amendment(updated=[open_directory(rotated).rotate_key()])
        install_roster([rotated], roster)
        wait_until(lambda: read_log_events(rotated).count("node started") == 2)
        assert rotated.name in alliance.finish_session(session_id).counted
        alliance.install_version(roster)
        alliance.submit_costs(session_id := alliance.announce_session("reefer", grace_seconds=60))
        assert rotated.name in alliance.finish_session(session_id, index=23).counted


def test_expelled_member_gets_no_later_result_as_history(tmp_path):
    with run_alliance(tmp_path) as alliance:
        alliance.submit_costs(session_id := alliance.announce_session("van", "2027-Q1"))
        expelled_names = [alliance.nodes[9].name]
        alliance.install_version(
            alliance.assemble_amendment("share_earlier_results=false", expelled=expelled_names)
        )
        # The second session reads the first one's deferred history, which writes it to the store.
        for period, base_cost in ("2027-02", 3000), ("2027-03", 3200):
            later_id = alliance.announce_session("van", period, indexes=range(9))
            alliance.submit_costs(later_id, range(9), base_cost)
            alliance.finish_session(later_id)
            for client in alliance.clients[:9]:
                client.wait_for_result(later_id, TIMEOUT_SECONDS)
        assert alliance.finish_session(session_id, index=9).history_session is None


def test_session_from_before_a_rotation_takes_the_input_of_a_member_that_lost_its_disk(tmp_path):
    with run_alliance(tmp_path) as alliance:
        session_id = alliance.announce_session("van")
        alliance.submit_costs(session_id)
        request = open_directory(alliance.nodes[0]).rotate_key()
        alliance.install_version(alliance.assemble_amendment(updated=[request]))
        alliance.replace_state(5)
        alliance.start_nodes()
        alliance.clients[5].wait_for_announcement(session_id, TIMEOUT_SECONDS)
        alliance.submit_cost(session_id, 5)
        assert len(alliance.finish_session(session_id).counted) == len(alliance.nodes)


def test_endorsed_session_takes_a_correction_after_a_restart_without_its_organizer(tmp_path):
    with run_alliance(tmp_path) as alliance:
        session_id = alliance.announce_session("van")
        request = open_directory(alliance.nodes[0]).rotate_key()
        alliance.install_version(alliance.assemble_amendment(updated=[request]))
        alliance.replace_state(5)
        alliance.start_nodes()
        alliance.clients[5].wait_for_announcement(session_id, TIMEOUT_SECONDS)
        alliance.submit_cost(session_id, 5)
        kill_nodes([alliance.nodes[0], alliance.nodes[5]])
        alliance.cluster.start([alliance.nodes[5].name])
        alliance.submit_cost(session_id, 5, base_cost=3000)


def test_newest_version_exposes_a_disk_that_lacks_a_withdrawal_in_an_earlier_one(tmp_path):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        node, client = alliance.nodes[5], alliance.clients[5]
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        alliance.submit_cost(later_id := alliance.announce_session("reefer"), 5)
        wait_until(lambda: client.withdraw_input(later_id) or True)
        back_up_database(Path(node.state_directory), tmp_path / "backup.db")
        wait_until(lambda: client.withdraw_input(session_id) or True)
        alliance.announce_session("flatbed")  # The record leaves with the next frames at the latest.
        alliance.replace_state(5, tmp_path / "backup.db")
        get_roster_path(tmp_path / "late-rosters", 1).unlink()  # No witness of version 1 answers.
        alliance.start_nodes()
        assert client.get_node().state_loss.cause == "old-disk"


def test_member_that_is_suspended_with_a_rotation_finishes_its_session(tmp_path):
    with run_alliance(tmp_path) as alliance:
        removed = alliance.nodes[9]
        alliance.submit_costs(session_id := alliance.announce_session("van", grace_seconds=20))
        request = open_directory(removed).rotate_key()
        alliance.install_version(alliance.assemble_amendment(suspended=[removed.name], updated=[request]))
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        assert removed.name in alliance.finish_session(session_id).counted


def test_endorsed_session_takes_a_withdrawal_that_needs_suspended_holders(tmp_path):
    with run_alliance(tmp_path, node_count=13) as alliance:
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        suspended_names = alliance.nodes[5].neighbors[-4:]
        request = open_directory(alliance.nodes[0]).rotate_key()
        alliance.install_version(alliance.assemble_amendment(suspended=suspended_names, updated=[request]))
        alliance.replace_state(5)
        alliance.start_nodes()
        alliance.clients[5].wait_for_announcement(session_id, TIMEOUT_SECONDS)
        alliance.submit_cost(session_id, 5, base_cost=3000)
        wait_until(lambda: alliance.clients[5].withdraw_input(session_id) or True)
        assert list(alliance.finish_session(session_id).excluded) == [alliance.nodes[5].name]
