"""A standing rule fixes the history of the sessions that are announced ahead."""

import time
from pathlib import Path

import pytest

from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_rules import announce_session, wait_for_input, write_file
from tests.open_bugs.support import expect_failure

DAY_SECONDS = 86_400
FILE_TEXT = "lane,cost\nA,1000\n"
TOPICS = "ahead", "in-turn"


def configure_rules(cluster):
    with Path(cluster.nodes[1].config_file).open("a") as file:
        for topic in TOPICS:
            file.write(f'\n[[standing_submissions]]\ntopic = "{topic}"\nfile = "{topic}.csv"\n')
            file.write("reuse_file = true\n")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_rules) as running_cluster:
        yield running_cluster


def finish_session(cluster, session_id):
    with cluster.nodes[1].create_client() as member:
        wait_for_input(member, session_id)
    for node in (cluster.nodes[0], *cluster.nodes[2:]):
        with node.create_client() as client:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            client.submit_file(session_id, FILE_TEXT.encode())
    with cluster.nodes[0].create_client() as organizer:
        organizer.close_session(session_id)
        return organizer.wait_for_result(session_id, TIMEOUT_SECONDS)


def announce_period(cluster, topic, month):
    return announce_session(cluster, topic, f"2027-0{month}", closes_at=time.time() + month * DAY_SECONDS)


@expect_failure("the rule's input has the second session admitted at once")
def test_session_that_is_announced_ahead_has_its_predecessor_as_history(cluster):
    write_file(cluster, "ahead", FILE_TEXT)
    first_id, second_id = (announce_period(cluster, "ahead", month) for month in (1, 2))
    with cluster.nodes[1].create_client() as member:
        wait_until(
            lambda: member.get_session(second_id).input_state == "committed" or has_warning(member, second_id)
        )
    finish_session(cluster, first_id)
    assert finish_session(cluster, second_id).history_session == first_id


def test_session_that_is_announced_after_its_predecessor_has_it_as_history(cluster):
    write_file(cluster, "in-turn", FILE_TEXT)
    finish_session(cluster, first_id := announce_period(cluster, "in-turn", 1))
    assert finish_session(cluster, announce_period(cluster, "in-turn", 2)).history_session == first_id
