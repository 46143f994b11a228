"""A member submits under the newest version although its neighbors of an earlier one cannot answer."""

import contextlib

import pytest

from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until

SUMMARY_METRIC = 'peermean_engine_events_total{event="fetched_chain_summaries"}'


def test_member_takes_an_input_with_one_earlier_neighbor_down(tmp_path):
    """The three remaining founders summarize their chain after 15 s. `open_bugs` has an earlier failure."""
    with run_alliance(tmp_path, node_count=9) as alliance, contextlib.ExitStack() as resources:
        pairs = [create_node(alliance, tmp_path, f"new-{index}") for index in range(5)]
        new_nodes, founders = [node for node, _ in pairs], alliance.nodes
        owner, request = create_node(alliance, tmp_path, founders[-1].name)
        roster = alliance.assemble_amendment(
            added=[item for _, item in pairs],
            updated=[request],
            suspended=[node.name for node in founders[3:-1]],
        )
        kill_nodes(founders[3:])
        resources.enter_context(run_new_nodes(roster, [owner, *new_nodes], founders[:3]))
        client = resources.enter_context(owner.create_client())
        session_ids = [alliance.announce_session(topic, indexes=[0]) for topic in ("van", "reefer")]
        for session_id in session_ids:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        wait_until(lambda: client.submit_file(session_ids[0], create_file(3000)))
        wait_until(lambda: client.get_metrics().get(SUMMARY_METRIC))
        kill_nodes(founders[2:3])
        assert wait_until(lambda: client.submit_file(session_ids[1], create_file(2000)))


@pytest.mark.parametrize("fault", ["down at the close", "lost disk"])
def test_member_without_an_input_or_a_disk_check_submits_under_the_next_version(tmp_path, fault):
    with run_alliance(tmp_path, node_count=15) as alliance:
        member = 5
        neighbors = open_directory(alliance.nodes[0]).load_latest_roster().neighbors[member]
        removed_indexes = [index for index in neighbors if index > 1][:4]
        removed_indexes += [index for index in range(member + 1, 15) if index not in neighbors][-2:]
        kept_indexes = [index for index in range(15) if index not in removed_indexes]
        alliance.submit_costs(first_id := alliance.announce_session("van"), [0])
        removed_nodes = [alliance.nodes[index] for index in removed_indexes]
        alliance.install_version(alliance.assemble_amendment(expelled=[node.name for node in removed_nodes]))
        second_id = alliance.announce_session("van", indexes=kept_indexes, grace_seconds=1)
        other_id = alliance.announce_session("reefer", indexes=kept_indexes)
        kill_nodes([*removed_nodes, alliance.nodes[member]])
        if fault == "lost disk":
            alliance.replace_state(member)
        else:
            alliance.clients[0].close_session(first_id)
        alliance.cluster.start([alliance.nodes[member].name])
        for session_id in first_id, second_id, other_id:
            alliance.clients[member].wait_for_announcement(session_id, TIMEOUT_SECONDS)
        alliance.submit_cost(other_id, member, base_cost=3000)
        assert alliance.submit_cost(second_id, member)
