"""A restored backup can lack a withdrawal from a pass, so its node answers no later one."""

from pathlib import Path

from peermean.storage.backup import back_up_database
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_profit_passes import MEMBER_COUNT, are_inputs_committed, open_session, wait_for_pass
from tests.node.test_restore import restore_store

MEMBER = 3


def test_restored_node_answers_no_pass_after_a_lost_withdrawal(tmp_path):
    """The last member has a function and never answers, so each pass stays open until the test closes it."""
    with run_cluster(tmp_path / "cluster", node_count=MEMBER_COUNT) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        session_id, _ = open_session(clients, seed=1, function_count=1, pass_count=3, pass_seconds=600)
        second_id = wait_for_pass(clients[0], session_id, 2)
        wait_until(lambda: are_inputs_committed(clients[:-1], second_id))
        back_up_database(Path(cluster.nodes[MEMBER].state_directory), tmp_path / "backup.db")
        clients[MEMBER].withdraw_input(second_id)
        restore_store(cluster, cluster.nodes[MEMBER], tmp_path / "backup.db")
        clients[0].close_session(second_id)
        third_id = wait_for_pass(clients[0], session_id, 3)
        client = clients[MEMBER]
        client.wait_for_announcement(third_id, TIMEOUT_SECONDS)
        wait_until(lambda: client.get_session(third_id).has_input or has_warning(client, "an earlier pass"))
        assert not client.get_session(third_id).has_input
