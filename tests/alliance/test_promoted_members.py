"""A light member that has become a full one changes its earlier inputs from its light directory."""

import shutil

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
        with pytest.raises(ConflictError, match=f"{session_id} is open"):
            wait_until(lambda: node_client.submit_file(second_id, create_file(3000)))
        alliance.submit_costs(session_id)
        assert ("promoted" in alliance.finish_session(session_id).counted) != is_withdrawn
        client.wait_for_result(session_id, TIMEOUT_SECONDS)
        if not is_withdrawn:
            assert client.get_contribution(session_id).lanes[0].submitted_cost == 3000
