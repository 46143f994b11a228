"""Changes of the roster that overlap with another proposal, an announcement or an open session."""

import pytest

from peermean.alliance.member_directory import create_light_member
from peermean.client import Client
from peermean.errors import NotFoundError
from peermean.membership.identity import Identity
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_member_access import run_promoted_member
from tests.light.test_light_commands import install_latest_roster


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="a node runs no version that lists it as light")
def test_light_member_that_becomes_a_full_one_withdraws(tmp_path):
    with run_promoted_member(tmp_path) as (_, client, session_id):
        assert not client.withdraw_input(session_id).has_input


@pytest.mark.xfail(
    strict=True, raises=NotFoundError, reason="gateways omit the versions that list it as full"
)
def test_full_member_that_becomes_a_light_one_withdraws(tmp_path):
    with run_alliance(tmp_path / "cluster") as alliance:
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        record = create_light_member(tmp_path / "light", Identity.generate(alliance.nodes[9].name))
        kill_nodes(alliance.nodes[9:])
        alliance.install_version(alliance.assemble_amendment(updated=[record]), alliance.nodes[:9])
        with Client.from_config(install_latest_roster(alliance.cluster, tmp_path / "light")) as client:
            assert not client.withdraw_input(session_id).has_input
