"""Periods without a date have one order, also on a node that fetched their sessions late."""

import shutil
import signal

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.node.archive.announcement_order import ResultOrigin, sort_by_announcement
from peermean.session_rows import SessionRow
from tests.node.support import MEMBER_COUNT, archive_sessions, wait_until
from tests.node.test_period_reports import list_changes, run_period
from tests.node.test_recovery import stop_node


def sort_periods(*sessions):
    """Each session has a period, a roster version and an origin. They are given in the order of arrival."""
    rows = [
        SessionRow(version, index, period.encode(), "van", period, "done", index, period)
        for index, (period, version, _) in enumerate(sessions)
    ]
    origins = {period.encode(): ResultOrigin(*origin) for period, _, origin in sessions if origin}
    return "".join(row.period for row in sort_by_announcement(rows, origins))


def test_slots_order_only_fetched_sessions_of_different_organizers_in_one_version():
    assert sort_periods(("B", 1, (0, 2, False)), ("A", 1, (1, 1, False))) == "AB"
    assert sort_periods(("A", 1, (0, 2, True)), ("B", 1, (1, 1, True))) == "AB"
    assert sort_periods(("A", 1, (0, 2, False)), ("B", 1, (0, 1, False))) == "AB"
    assert sort_periods(("C", 3, (0, 0, False)), ("B", 2, (1, 9, False)), ("A", 1, None)) == "ABC"


def test_history_after_a_handover_survives_a_lost_disk(tmp_path):
    cluster = create_cluster(tmp_path, create_plan(MEMBER_COUNT, seed=1, organizer_count=2))
    try:
        cluster.start()
        clients, node = [item.create_client() for item in cluster.nodes], cluster.nodes[4]
        runs = [(0, "Jan-26", 900), (1, "Jan-26", 1000), (1, "Feb-26", 1100), (0, "Mar-26", 1200)]
        # The topics swap their organizers, so the order of the fetch is wrong for either.
        for topic_index, topic in enumerate(("van", "reefer")):
            for organizer, period, cost in runs:
                first = (organizer + topic_index) % 2
                run_period([clients[first], clients[1 - first], *clients[2:]], topic, period, cost)
        stop_node(node, signal.SIGKILL)
        shutil.rmtree(node.state_directory)
        expected = [("Jan-26", 1000, None), ("Feb-26", 1100, 1000), ("Mar-26", 1200, 1100)]
        for _ in ("in the log", "in the archive"):
            cluster.start()
            wait_until(lambda: sum(item.status == "done" for item in clients[4].list_sessions()) == 8)
            for topic in ("van", "reefer"):
                assert list_changes(clients[4].get_history(topic)) == expected
                assert list_changes(clients[4].get_history(topic, 1)) == expected[-1:]
            stop_node(node, signal.SIGTERM)
            archive_sessions(cluster, node)
    finally:
        cluster.stop()
