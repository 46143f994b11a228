"""A session that has no quorum in its roster version locks its period only where it may count an input."""

import pytest

from peermean.errors import ConflictError
from tests.alliance.support import create_document, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
from tests.node.support import wait_until


def test_restarted_member_without_an_input_submits_under_the_next_version(tmp_path):
    with run_alliance(tmp_path, node_count=15) as alliance:
        roster = open_directory(alliance.nodes[0]).load_latest_roster()
        member = 5
        removed_indexes = [index for index in roster.neighbors[member] if index > 1][:4]
        kept_indexes = [index for index in range(15) if index not in removed_indexes]
        removed_indexes += [index for index in kept_indexes if index not in roster.neighbors[member]][-2:]
        kept_indexes = [index for index in range(15) if index not in removed_indexes]
        assert {0, member} <= set(kept_indexes)
        assert len(kept_indexes) < roster.quorum
        first_id = alliance.announce_session("van")
        alliance.submit_costs(first_id, [0])
        removed_nodes = [alliance.nodes[index] for index in removed_indexes]
        alliance.install_version(alliance.assemble_amendment(expelled=[node.name for node in removed_nodes]))
        kill_nodes(removed_nodes)
        alliance.clients[0].close_session(first_id)
        for index in kept_indexes:
            wait_until(
                lambda client=alliance.clients[index]: client.get_session(first_id).status == "delayed"
            )
        second_id = alliance.announce_session("van", indexes=kept_indexes, grace_seconds=1)

        kill_nodes([alliance.nodes[member]])
        alliance.cluster.start([alliance.nodes[member].name])
        assert alliance.submit_cost(second_id, member)
        with pytest.raises(ConflictError, match=f"already have a submission in session {first_id}"):
            alliance.submit_cost(second_id, 0)


def test_period_stays_free_after_a_kill_that_follows_an_acknowledged_withdrawal(tmp_path):
    with run_alliance(tmp_path, node_count=12) as alliance:
        member, roster = 5, open_directory(alliance.nodes[0]).load_latest_roster()
        first_id = alliance.announce_session("van")
        second_id = alliance.announce_session("van", grace_seconds=1)
        alliance.submit_cost(first_id, member)
        alliance.clients[member].withdraw_input(first_id)
        other_indexes = set(range(12)) - {member, *roster.neighbors[member]}
        kill_nodes([alliance.nodes[index] for index in (member, *other_indexes)])
        alliance.cluster.start([alliance.nodes[member].name])
        assert alliance.submit_cost(second_id, member)


def test_restarted_member_moves_its_input_after_the_organizer_and_two_more_holders_are_expelled(tmp_path):
    with run_alliance(tmp_path, node_count=16) as alliance:
        neighbors = open_directory(alliance.nodes[0]).load_latest_roster().neighbors
        member, removed_indexes = next(
            (index, holders[:3])
            for index in range(2, 16)
            for parent in neighbors[index]
            if len(holders := sorted({*neighbors[parent]} - {1, index, *neighbors[index]})) >= 3
            and holders[0] == 0
        )
        first_id = alliance.announce_session("van")
        alliance.submit_cost(first_id, member)
        removed_nodes = [alliance.nodes[index] for index in removed_indexes]
        alliance.install_version(alliance.assemble_amendment(expelled=[node.name for node in removed_nodes]))
        kill_nodes(removed_nodes)
        second_id = alliance.clients[1].create_session(create_document("van"))
        other_id = alliance.clients[1].create_session(create_document("reefer"))
        client = alliance.clients[member]
        wait_until(lambda: {second_id, other_id} <= {item.id for item in client.list_sessions()})
        alliance.submit_cost(other_id, member, base_cost=3000)
        client.withdraw_input(other_id)

        kill_nodes([alliance.nodes[member]])
        alliance.cluster.start([alliance.nodes[member].name])
        client.withdraw_input(first_id)
        assert alliance.submit_cost(second_id, member)
