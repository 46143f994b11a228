"""A file copy from before a withdrawal can pass its check, if 3 neighbors were absent at the withdrawal."""

import shutil
import time

import pytest

from peermean.node.node import MAINTENANCE_INTERVAL_SECONDS
from tests.alliance.support import STANDING_TOPIC, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
from tests.node.support import wait_until
from tests.node.test_consent import has_warning

MEMBER = 5


def has_input_after_restore(directory, absent_count, is_restored_after_refusal, withdraws=True):
    """Return whether the standing rule submits to the session that follows a cancelled one.

    From 16 members on, the wide group would expose the copy.
    """
    with run_alliance(directory, node_count=15, standing_indexes=[MEMBER]) as alliance:
        node, client, organizer = alliance.nodes[MEMBER], alliance.clients[MEMBER], alliance.clients[0]
        neighbors = open_directory(node).load_latest_roster().neighbors[MEMBER]
        absent_nodes = [alliance.nodes[index] for index in neighbors[::-1][:absent_count]]
        first_id = alliance.announce_session(STANDING_TOPIC)
        wait_until(lambda: client.get_session(first_id).input_state == "committed")
        kill_nodes([node, *absent_nodes])
        copy_directory = shutil.copytree(node.state_directory, directory / "copy")
        if withdraws:
            alliance.cluster.start([node.name])
            wait_until(lambda: client.withdraw_input(first_id) or True)
            kill_nodes([node])
        shutil.rmtree(node.state_directory)
        shutil.copytree(copy_directory, node.state_directory)
        alliance.cluster.start([item.name for item in alliance.nodes if item.name != node.name])
        if not is_restored_after_refusal:
            alliance.cluster.start()
            time.sleep(5 * MAINTENANCE_INTERVAL_SECONDS)  # The API does not show the read of the register.
        organizer.cancel_session(first_id)
        wait_until(lambda: organizer.get_session(first_id).status == "refused")
        alliance.cluster.start()
        second_id = alliance.announce_session(STANDING_TOPIC, closes_at=time.time() + 3600)
        wait_until(lambda: client.get_session(second_id).has_input or has_warning(client, second_id))
        time.sleep(3 * MAINTENANCE_INTERVAL_SECONDS)  # The first error can be a temporary one.
        return client.get_session(second_id).has_input


def test_standing_rule_omits_a_period_whose_holders_have_shown_a_later_request(tmp_path):
    assert not has_input_after_restore(tmp_path, absent_count=3, is_restored_after_refusal=False)


@pytest.mark.parametrize("absent_count", [0, 3])
def test_standing_rule_omits_a_period_that_was_withdrawn_after_the_copy(tmp_path, absent_count):
    assert not has_input_after_restore(tmp_path, absent_count, is_restored_after_refusal=True)


def test_standing_rule_of_a_node_that_missed_the_cancellation_submits_without_a_withdrawal(tmp_path):
    assert has_input_after_restore(tmp_path, absent_count=3, is_restored_after_refusal=True, withdraws=False)
