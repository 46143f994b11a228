"""A standing submission counts in a session that its organizer closes before `closes_at`."""

from tests.node.support import TIMEOUT_SECONDS, run_cluster
from tests.node.test_standing_periods import announce_waiting_session, configure_rules
from tests.open_bugs.test_statistics import expect_failure


@expect_failure("a rule that waits for a later export has not submitted")
def test_session_that_is_closed_early_counts_the_stored_rows(tmp_path):
    with run_cluster(tmp_path, configure_rules) as cluster:
        session_id, _ = announce_waiting_session(cluster, 2, [1000])
        for node in cluster.nodes[2:7]:
            with node.create_client() as client:
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                client.submit_file(session_id, b"lane,cost\nA,1000\n")
        with cluster.nodes[0].create_client() as organizer:
            organizer.close_session(session_id)
            assert cluster.nodes[1].name in organizer.wait_for_result(session_id, TIMEOUT_SECONDS).counted
