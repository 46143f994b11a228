"""A light member that has become a full one changes its earlier inputs from its light directory."""

import shutil
from contextlib import nullcontext

import pytest

from peermean.alliance.member_directory import create_light_member
from peermean.client import Client
from peermean.errors import ConflictError, ForbiddenError, NotFoundError
from peermean.membership.identity import Identity
from peermean.membership.roster_directory import write_roster_file
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import run_node, wait_for_version
from tests.alliance.test_member_access import run_promoted_member
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.light.test_light_commands import install_latest_roster, join_light_member
from tests.node.support import TIMEOUT_SECONDS, wait_until


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_light_directory_changes_its_input_only_with_the_new_key(tmp_path, is_withdrawn):
    with (
        run_promoted_member(tmp_path) as (alliance, node_client, session_id),
        Client.from_config(tmp_path / "light" / "peermean.toml") as client,
    ):
        with pytest.raises(ForbiddenError):
            client.withdraw_input(session_id)
        shutil.copy(tmp_path / "promoted" / "member.key", tmp_path / "light" / "member.key.next")
        client.submit_file(session_id, create_file(3000))
        if is_withdrawn:
            assert not client.withdraw_input(session_id).has_input
        second_id = alliance.announce_session("van", decimals=1)
        node_client.wait_for_announcement(second_id, TIMEOUT_SECONDS)
        with pytest.raises(NotFoundError):
            client.submit_file(second_id, create_file(3000))
        with nullcontext() if is_withdrawn else pytest.raises(ConflictError, match=f"{session_id} is open"):
            wait_until(lambda: node_client.submit_file(second_id, create_file(3000)))
        alliance.submit_costs(session_id)
        assert ("promoted" in alliance.finish_session(session_id).counted) != is_withdrawn
        client.wait_for_result(session_id, TIMEOUT_SECONDS)
        if not is_withdrawn:
            assert client.get_contribution(session_id).lanes[0].submitted_cost == 3000


@pytest.mark.parametrize("is_earlier_closed_first", [False, True])
def test_withdrawal_from_the_light_directory_frees_the_period_and_only_one_input_counts(
    tmp_path, is_earlier_closed_first
):
    with (
        run_promoted_member(tmp_path) as (alliance, node_client, first_id),
        Client.from_config(tmp_path / "light" / "peermean.toml") as light_client,
    ):
        shutil.copy(tmp_path / "promoted" / "member.key", tmp_path / "light" / "member.key.next")
        light_client.withdraw_input(first_id)
        second_id = alliance.announce_session("van", decimals=1)
        node_client.wait_for_announcement(second_id, TIMEOUT_SECONDS)
        wait_until(lambda: node_client.submit_file(second_id, create_file(3000)))
        light_client.submit_file(first_id, create_file(2500))
        winning_id, losing_id = (first_id, second_id) if is_earlier_closed_first else (second_id, first_id)
        alliance.submit_costs(winning_id)
        assert "promoted" in alliance.finish_session(winning_id).counted
        alliance.clients[0].close_session(losing_id)
        wait_until(lambda: alliance.clients[0].get_session(losing_id).is_final)
        assert "too few inputs: 0 of" in alliance.clients[0].get_session(losing_id).reason


def test_roster_install_keeps_the_light_key_and_its_noise_secret(tmp_path):
    with run_promoted_member(tmp_path) as (alliance, _, session_id):
        noise_secret = Identity.load(key_file := tmp_path / "light" / "member.key").noise_secret
        shutil.copy(tmp_path / "promoted" / "member.key", key_file.with_name("member.key.next"))
        config_file = install_latest_roster(alliance.cluster, tmp_path / "light")
        assert Identity.load(key_file).noise_secret == noise_secret
        with Client.from_config(config_file) as client:
            assert not client.withdraw_input(session_id).has_input


def move_previous_key(previous_key_file, directory):
    (directory / "member.key").rename(directory / "member.key.next")
    shutil.copy(previous_key_file, directory / "member.key")


def test_member_that_moves_its_key_keeps_its_noise_secret_in_both_tiers(tmp_path):
    with run_alliance(tmp_path / "cluster") as alliance:
        join_light_member(alliance.cluster, tmp_path / "light", "moved")
        noise_secret = Identity.load(tmp_path / "light" / "member.key").noise_secret
        node, request = create_node(alliance, tmp_path, "moved")
        move_previous_key(tmp_path / "light" / "member.key", tmp_path / "moved")
        roster = alliance.assemble_amendment(updated=[request])
        with run_new_nodes(roster, [node], alliance.nodes), node.create_client() as client:
            client.wait_for_announcement(session_id := alliance.announce_session("van"), TIMEOUT_SECONDS)
            wait_until(lambda: client.submit_file(session_id, create_file(2000)))
            alliance.submit_costs(session_id)
            assert "moved" in alliance.finish_session(session_id).counted
        record = create_light_member(tmp_path / "demoted", Identity.generate("moved"))
        move_previous_key(tmp_path / "moved" / "member.key", tmp_path / "demoted")
        alliance.install_version(alliance.assemble_amendment(updated=[record]))
        with Client.from_config(install_latest_roster(alliance.cluster, tmp_path / "demoted")) as client:
            client.submit_file(session_id := alliance.announce_session("van", "2027-02"), create_file(2000))
        alliance.submit_costs(session_id)
        assert "moved" in alliance.finish_session(session_id).counted
        for name in ("moved", "demoted"):
            assert Identity.load(tmp_path / name / "member.key").noise_secret == noise_secret


def test_node_keeps_the_noise_secret_if_it_adopts_the_moved_key_from_a_copied_roster_file(tmp_path):
    with run_alliance(tmp_path / "cluster") as alliance:
        join_light_member(alliance.cluster, tmp_path / "light", "moved")
        noise_secret = Identity.load(tmp_path / "light" / "member.key").noise_secret
        node, request = create_node(alliance, tmp_path, "moved")
        move_previous_key(tmp_path / "light" / "member.key", tmp_path / "moved")
        alliance.install_version(roster := alliance.assemble_amendment(updated=[request]))
        (roster_directory := tmp_path / "moved" / "rosters").mkdir(exist_ok=True)
        write_roster_file(roster_directory, roster)
        with run_node(node):
            wait_for_version([node], roster.version)
        assert Identity.load(tmp_path / "moved" / "member.key").noise_secret == noise_secret
