"""Who can connect after changes of the roster, and with which key, on running nodes."""

import contextlib
import shutil
import time
from pathlib import Path

import msgspec
import pytest

from peermean.client import Client
from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from tests.alliance.support import STANDING_TOPIC, create_file, run_alliance
from tests.alliance.test_former_neighbors import apply_proposal
from tests.alliance.test_live_changes import kill_nodes, open_directory, run_node, wait_for_version
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.alliance.test_superseded_versions import is_admitted
from tests.light.test_light_commands import join_light_member
from tests.node.support import TIMEOUT_SECONDS, wait_until

FETCHED_SUMMARY_METRIC = 'peermean_engine_events_total{event="fetched_chain_summaries"}'


def test_key_is_refused_after_its_replacement_by_a_light_member(tmp_path):
    with run_alliance(tmp_path) as alliance:
        old_identity = open_directory(alliance.nodes[9]).identity
        alliance.submit_costs(alliance.announce_session("van"))
        record = Identity.generate(old_identity.name).describe_light_member()
        alliance.install_version(roster := alliance.assemble_amendment(updated=[record]))
        assert not any(is_admitted(old_identity, member) for member in roster.members)


def test_member_that_is_suspended_after_a_session_gets_its_result(tmp_path):
    with run_alliance(tmp_path, late_indexes=[9]) as alliance:
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        kill_nodes(alliance.late_nodes)
        result = alliance.finish_session(session_id)
        for client in alliance.clients[:9]:
            client.wait_for_result(session_id, TIMEOUT_SECONDS)
        apply_proposal(alliance, range(9), suspend=[alliance.nodes[9].name])
        with run_node(alliance.nodes[9]):
            assert alliance.clients[9].wait_for_result(session_id, TIMEOUT_SECONDS) == result


def test_new_member_runs_the_chain_that_its_first_version_continues(tmp_path):
    with run_alliance(tmp_path) as alliance:
        node, request = create_node(alliance, tmp_path, "new")
        for record in (request, Identity.generate("light").describe_light_member()):
            apply_proposal(alliance, range(10), add=[msgspec.json.decode(msgspec.json.encode(record))])
        roster = open_directory(alliance.nodes[0]).load_latest_roster()
        with run_new_nodes(roster, [node], alliance.nodes), node.create_client() as client:
            assert [item.version for item in client.get_node().rosters] == [2, 3]
            assert client.get_node().state_loss is None


def test_absent_members_return_after_all_others_have_rotated_their_keys(tmp_path):
    with run_alliance(tmp_path / "cluster", late_indexes=[9]) as alliance:
        config_file = join_light_member(alliance.cluster, tmp_path / "light", "light")
        session_id = alliance.announce_session("van")
        with Client.from_config(config_file) as light_client:
            light_client.submit_file(session_id, create_file(2000))
        alliance.submit_costs(session_id)
        kill_nodes(alliance.late_nodes)
        # After two rotations a node no longer dials with the key that the absent node knows.
        for _ in range(2):
            records = [open_directory(node).rotate_key() for node in alliance.early_nodes]
            apply_proposal(alliance, range(9), update=msgspec.json.decode(msgspec.json.encode(records)))
            for node, record in zip(alliance.early_nodes, records, strict=True):
                wait_until(
                    lambda item=node, key=record.signing_key: open_directory(item).identity.signing_key == key
                )
        with Client.from_config(config_file) as light_client:
            wait_until(lambda: light_client.withdraw_input(session_id))
        alliance.start_nodes()
        wait_for_version(alliance.nodes, alliance.clients[0].get_node().rosters[-1].version)
        wait_until(lambda: alliance.clients[9].withdraw_input(session_id))
        assert sorted(alliance.finish_session(session_id).excluded) == ["light", alliance.nodes[9].name]


@contextlib.contextmanager
def run_promoted_member(tmp_path):
    """Yield the alliance, the client of a node, and an open session with its input as a light member."""
    with run_alliance(tmp_path / "cluster") as alliance:
        config_file = join_light_member(alliance.cluster, tmp_path / "light", "promoted")
        first_id = alliance.announce_session("van")
        with Client.from_config(config_file) as light_client:
            light_client.submit_file(first_id, create_file(2000))
        node, request = create_node(alliance, tmp_path, "promoted")
        with (
            run_new_nodes(alliance.assemble_amendment(updated=[request]), [node], alliance.nodes),
            node.create_client() as client,
        ):
            wait_until(lambda: client.get_metrics().get(FETCHED_SUMMARY_METRIC, 0) >= 2)
            yield alliance, client, first_id


def test_light_member_that_becomes_a_full_one_is_not_acknowledged_twice(tmp_path):
    with run_promoted_member(tmp_path) as (alliance, client, first_id):
        second_id = alliance.announce_session("van", decimals=1)
        client.wait_for_announcement(second_id, TIMEOUT_SECONDS)
        with pytest.raises(ConflictError, match=f"{first_id} is open"):
            wait_until(lambda: client.submit_file(second_id, create_file(3000)))


def test_suspended_member_follows_its_standing_file(tmp_path):
    with run_alliance(tmp_path, standing_indexes=[9]) as alliance:
        client, node = alliance.clients[9], alliance.nodes[9]
        (cost_file := Path(node.config_file).with_name("costs.csv")).unlink()
        session_id = alliance.announce_session(STANDING_TOPIC)
        apply_proposal(alliance, range(9), suspend=[node.name])
        wait_until(lambda: client.get_node().rosters[-1].version == 2)
        cost_file.write_bytes(create_file(2000))
        wait_until(lambda: client.get_session(session_id).input_state == "committed")


@pytest.mark.parametrize("is_restored", [False, True])
def test_input_of_a_replaced_key_gets_the_verdict_of_the_disk_check(tmp_path, is_restored):
    """The restored disk lacks the correction, so it must not report its own costs as the contribution."""
    with run_alliance(tmp_path / "cluster") as alliance:
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        kill_nodes(alliance.nodes[9:])
        node, request = create_node(alliance, tmp_path, alliance.nodes[9].name)
        state_directory = open_directory(node).config.state_directory
        with node.create_client() as client:
            with run_new_nodes(alliance.assemble_amendment(updated=[request]), [node], alliance.nodes[:9]):
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                wait_until(lambda: client.submit_file(session_id, create_file(3000)))
            shutil.copytree(state_directory, tmp_path / "copy")
            with run_node(node):
                wait_until(lambda: client.submit_file(session_id, create_file(4000)))
                wait_until(lambda: client.get_node().ready)
                time.sleep(2)  # The witnesses record the request after its acknowledgement.
            if is_restored:
                shutil.rmtree(state_directory)
                (tmp_path / "copy").rename(state_directory)
            with run_node(node):
                wait_until(lambda: client.get_session(session_id).input_state == "committed")
                assert node.name in alliance.finish_session(session_id).counted
                client.wait_for_result(session_id, TIMEOUT_SECONDS)
                if is_restored:
                    with pytest.raises(ConflictError, match="cannot tell which submission"):
                        wait_until(lambda: client.get_contribution(session_id))
                else:
                    assert client.get_contribution(session_id).lanes[0].submitted_cost == 4000
