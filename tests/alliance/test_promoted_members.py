"""A light member that has become a full one changes its earlier inputs from its light directory."""

import shutil
from contextlib import nullcontext

import pytest

from peermean.client import Client
from peermean.errors import ConflictError, ForbiddenError, NotFoundError
from tests.alliance.support import create_file
from tests.alliance.test_member_access import run_promoted_member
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
