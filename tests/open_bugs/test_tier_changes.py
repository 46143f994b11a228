"""Members that change between light and full, or return after an expulsion, on node processes."""

import contextlib
import shutil

from peermean.alliance.member_directory import create_light_member
from peermean.client import Client
from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_member_access import run_promoted_member
from tests.light.test_light_commands import approve_changes, install_latest_roster, join_light_member
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.open_bugs.support import describe_error, expect_failure, require_condition

DEMOTED_INDEX = 9


@contextlib.contextmanager
def run_demoted_member(tmp_path):
    """Yield the alliance and the client of a light member, which was counted for `van` as a full one."""
    with run_alliance(tmp_path / "cluster") as alliance:
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        name = alliance.nodes[DEMOTED_INDEX].name
        require_condition(name in alliance.finish_session(session_id).counted, f"{name} is not counted")
        record = create_light_member(tmp_path / "light", Identity.generate(name))
        kill_nodes(alliance.nodes[DEMOTED_INDEX:])
        alliance.install_version(
            alliance.assemble_amendment(updated=[record]), alliance.nodes[:DEMOTED_INDEX]
        )
        with Client.from_config(install_latest_roster(alliance.cluster, tmp_path / "light")) as client:
            yield alliance, client


@expect_failure("a node charges only the results of the roster versions that it runs")
def test_light_member_that_becomes_a_full_one_keeps_its_exposure(tmp_path):
    with run_promoted_member(tmp_path) as (alliance, client, first_id):
        alliance.submit_costs(first_id)
        require_condition("promoted" in alliance.finish_session(first_id).counted, "the input is not counted")
        client.wait_for_announcement(
            second_id := alliance.announce_session("van", "2027-02"), TIMEOUT_SECONDS
        )
        receipt = wait_until(lambda: client.submit_file(second_id, create_file(2000)))
        assert receipt.exposure.used_count == 2


@expect_failure("gateways omit the versions that list it as full")
def test_full_member_that_becomes_a_light_one_keeps_its_exposure(tmp_path):
    with run_demoted_member(tmp_path) as (alliance, client):
        second_id = alliance.announce_session("van", "2027-02", range(DEMOTED_INDEX))
        assert client.submit_file(second_id, create_file(2000 + DEMOTED_INDEX)).exposure.used_count == 2


@expect_failure("gateways omit the versions that list it as full")
def test_full_member_that_becomes_a_light_one_is_not_acknowledged_twice(tmp_path):
    with run_demoted_member(tmp_path) as (alliance, client):
        second_id = alliance.announce_session("van", indexes=range(DEMOTED_INDEX), decimals=1)
        assert describe_error(ConflictError, client.submit_file, second_id, create_file(3000))


@expect_failure("the light directory does not see the node's input")
def test_light_directory_takes_no_input_for_a_period_that_its_node_has_taken(tmp_path):
    with (
        run_promoted_member(tmp_path) as (alliance, node_client, first_id),
        Client.from_config(tmp_path / "light" / "peermean.toml") as light_client,
    ):
        shutil.copy(tmp_path / "promoted" / "member.key", tmp_path / "light" / "member.key.next")
        light_client.withdraw_input(first_id)
        node_client.wait_for_announcement(
            second_id := alliance.announce_session("van", decimals=1), TIMEOUT_SECONDS
        )
        wait_until(lambda: node_client.submit_file(second_id, create_file(3000)))
        assert describe_error(ConflictError, light_client.submit_file, first_id, create_file(2500))


@expect_failure("a light member reads only its register, and not the roster versions since the session's")
def test_input_of_an_expelled_light_member_is_not_committed_after_its_return(tmp_path):
    with run_alliance(tmp_path / "cluster") as alliance:
        config_file = join_light_member(alliance.cluster, tmp_path / "first", "returned")
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        with Client.from_config(config_file) as client:
            client.submit_file(session_id, create_file(2000))
        approve_changes(alliance.cluster, "--expel", "returned")
        with Client.from_config(
            join_light_member(alliance.cluster, tmp_path / "second", "returned")
        ) as client:
            input_state = client.get_session(session_id).input_state
        require_condition("returned" in alliance.finish_session(session_id).excluded, "the input is counted")
        assert input_state != "committed"
