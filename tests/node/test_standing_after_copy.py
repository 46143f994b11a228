"""A file copy from before a withdrawal can pass its check, if 3 neighbors were absent at the withdrawal."""

import contextlib
import shutil
import time

import pytest

from peermean.node.node import MAINTENANCE_INTERVAL_SECONDS
from tests.alliance.support import STANDING_TOPIC, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_consent import has_warning

MEMBER = 5
NODE_COUNT = 15
OTHER_MEMBERS = [index for index in range(NODE_COUNT) if index != MEMBER]


@contextlib.contextmanager
def run_with_outdated_copy(directory, absent_count=3, withdraws=True):
    """Yield the alliance and an open session's ID. `MEMBER` is off, and its disk lacks its withdrawal.

    From 16 members on, the wide group would expose the copy.
    """
    with run_alliance(directory, node_count=NODE_COUNT, standing_indexes=[MEMBER]) as alliance:
        node, client = alliance.nodes[MEMBER], alliance.clients[MEMBER]
        neighbors = open_directory(node).load_latest_roster().neighbors[MEMBER]
        session_id = alliance.announce_session(STANDING_TOPIC)
        wait_until(lambda: client.get_session(session_id).input_state == "committed")
        kill_nodes([node, *(alliance.nodes[index] for index in neighbors[::-1][:absent_count])])
        copy_directory = shutil.copytree(node.state_directory, directory / "copy")
        if withdraws:
            alliance.cluster.start([node.name])
            wait_until(lambda: client.withdraw_input(session_id) or True)
            kill_nodes([node])
        shutil.rmtree(node.state_directory)
        shutil.copytree(copy_directory, node.state_directory)
        alliance.cluster.start([alliance.nodes[index].name for index in OTHER_MEMBERS])
        yield alliance, session_id


def wait_for_status(alliance, session_id, status, indexes=OTHER_MEMBERS):
    for client in (alliance.clients[index] for index in indexes):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        wait_until(lambda item=client: item.get_session(session_id).status == status)


def announce_next_session(alliance):
    alliance.cluster.start()
    return alliance.announce_session(STANDING_TOPIC, closes_at=time.time() + 3600)


def has_standing_input(alliance, session_id):
    client = alliance.clients[MEMBER]
    wait_until(lambda: client.get_session(session_id).has_input or has_warning(client, session_id))
    time.sleep(5 * MAINTENANCE_INTERVAL_SECONDS)  # The first error can be a temporary one.
    return client.get_session(session_id).has_input


def has_input_after_restore(directory, absent_count, is_restored_after_refusal, withdraws=True):
    """Return whether the standing rule submits to the session that follows a cancelled one."""
    with run_with_outdated_copy(directory, absent_count, withdraws) as (alliance, first_id):
        if not is_restored_after_refusal:
            alliance.cluster.start()
            time.sleep(5 * MAINTENANCE_INTERVAL_SECONDS)  # The API does not show the read of the register.
        alliance.clients[0].cancel_session(first_id)
        wait_for_status(alliance, first_id, "refused", [0])
        return has_standing_input(alliance, announce_next_session(alliance))


def test_standing_rule_omits_a_period_whose_holders_have_shown_a_later_request(tmp_path):
    assert not has_input_after_restore(tmp_path, absent_count=3, is_restored_after_refusal=False)


@pytest.mark.parametrize("absent_count", [0, 3])
def test_standing_rule_omits_a_period_that_was_withdrawn_after_the_copy(tmp_path, absent_count):
    assert not has_input_after_restore(tmp_path, absent_count, is_restored_after_refusal=True)


def test_standing_rule_of_a_node_that_missed_the_cancellation_submits_without_a_withdrawal(tmp_path):
    assert has_input_after_restore(tmp_path, absent_count=3, is_restored_after_refusal=True, withdraws=False)


def test_standing_rule_omits_a_period_whose_result_has_excluded_the_withdrawn_input(tmp_path):
    with run_with_outdated_copy(tmp_path) as (alliance, first_id):
        alliance.submit_costs(first_id, OTHER_MEMBERS[:7])
        alliance.finish_session(first_id)
        assert not has_standing_input(alliance, announce_next_session(alliance))


def test_standing_rule_of_a_node_that_missed_a_result_submits_to_the_next_session(tmp_path):
    with run_alliance(tmp_path, standing_indexes=[MEMBER]) as alliance:
        other_members = OTHER_MEMBERS[:9]
        kill_nodes([alliance.nodes[MEMBER]])
        first_id = alliance.announce_session(STANDING_TOPIC, indexes=other_members)
        alliance.submit_costs(first_id, other_members)
        alliance.finish_session(first_id)
        second_id = announce_next_session(alliance)
        wait_until(lambda: alliance.clients[MEMBER].get_session(second_id).input_state == "committed")
