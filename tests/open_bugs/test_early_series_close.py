"""A standing rule that waits for a predecessor has no pending request, so a close does not wait for it."""

import time
from pathlib import Path

import pytest

from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_rules import announce_session, write_file
from tests.node.test_standing_series import FILE_TEXT, HOUR_SECONDS, submit_manually
from tests.open_bugs.support import parametrize_trigger


def configure_rules(cluster):
    write_file(cluster, "costs", FILE_TEXT)
    costs_file = Path(cluster.nodes[1].config_file).with_name("costs.csv")
    for node in cluster.nodes[1:]:
        with Path(node.config_file).open("a") as file:
            for topic in ("gap-1", "gap-24"):
                file.write(f'\n[[standing_submissions]]\ntopic = "{topic}"\nfile = "{costs_file}"\n')
                file.write("reuse_file = true\n")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_rules) as running_cluster:
        yield running_cluster


@parametrize_trigger("gap_hours", 1, 24, "the rules wait for the predecessor, so the session has no inputs")
def test_session_that_is_closed_before_its_predecessor_counts_the_standing_files(cluster, gap_hours):
    topic, closes_at = f"gap-{gap_hours}", time.time() + 24 * HOUR_SECONDS
    first_id = announce_session(cluster, topic, "2027-01", closes_at=closes_at)
    submit_manually(cluster.nodes, first_id)  # Every node then knows the predecessor.
    session_id = announce_session(cluster, topic, "2027-02", closes_at=closes_at + gap_hours * HOUR_SECONDS)
    for node in cluster.nodes[1:]:
        with node.create_client() as client:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            wait_until(
                lambda client=client: (
                    client.get_session(session_id).has_input or has_warning(client, f"{session_id}: it waits")
                )
            )
    with cluster.nodes[0].create_client() as organizer:
        organizer.close_session(session_id)
        organizer.wait_until_final(session_id, TIMEOUT_SECONDS)
        assert organizer.get_session(session_id).status == "done"
