"""Which results a report pairs, and which statistics it offers, on node processes."""

import signal

import pytest

from peermean.api.documents import ComparisonQuery
from peermean.files.periods import compute_period_key, sort_period_indexes
from tests.node.support import TIMEOUT_SECONDS, archive_sessions, run_cluster
from tests.node.test_recovery import stop_node


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


def run_period(clients, topic, period, cost, **fields):
    """The range depends on `cost`, because an equal announcement would return the period's first session."""
    lanes = [{"lane": "A-B", "min": 100, "max": 5000 + cost}]
    session_id = clients[0].create_session(
        {"topic": topic, "period": period, "lanes": lanes, "mode": "exact", **fields}
    )
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, f"lane,cost\nA-B,{cost}\n".encode(), allow_repeat=True)
    clients[0].close_session(session_id)
    return [client.wait_for_result(session_id, TIMEOUT_SECONDS) for client in clients].pop()


def list_changes(report):
    return [(lane.period, lane.benchmark, lane.previous_benchmark) for lane in report.lanes]


@pytest.mark.parametrize(("first", "second"), [("2027-01", "2027-02"), ("Jan", "Feb")])
def test_repeated_period_appears_once_with_its_latest_result(clients, first, second):
    topic, client = f"repeated {first}", clients[0]
    runs = [(first, 1000), (second, 1500), (second, 1200)]
    ids = [run_period(clients, topic, period, cost).id for period, cost in runs]
    assert list_changes(client.get_history(topic, 2)) == [(first, 1000, None), (second, 1200, 1000)]
    assert list_changes(client.get_comparison(ids[1])) == [(second, 1500, 1000)]
    assert list_changes(client.get_comparison(ids[2])) == [(second, 1200, 1000)]
    correction_id = run_period(clients, topic, first, 1100).id
    assert list_changes(client.get_history(topic, 1)) == [(second, 1200, 1100)]
    assert list_changes(client.get_comparison(correction_id)) == [(first, 1100, None)]


@pytest.mark.parametrize(
    ("fields", "statistic"),
    [({"mode": "protected", "statistics": ["median"]}, "mean"), ({"statistics": ["quartiles"]}, "median")],
)
def test_report_offers_a_published_statistic_that_was_not_requested(clients, fields, statistic):
    result = run_period(clients, f"implied {statistic}", "1", 1800, **fields)
    (lane,) = clients[0].get_comparison(result.id, ComparisonQuery(statistic)).lanes
    assert lane.benchmark == round(getattr(result.lanes[0], statistic), 4)


@pytest.mark.parametrize(
    "periods",
    [["28 Dec 2026", "5 Jan 2027", "15 Jan 2027"], ["December 28, 2026", "Jan 5, 2027", "Feb 1, 2027"]],
)
def test_dates_with_a_named_month_are_sorted_and_keep_their_stored_key(periods):
    assert sort_period_indexes(periods[::-1]) == [2, 1, 0]
    assert set(map(compute_period_key, periods)) == {b""}


def test_archived_dates_with_a_named_month_are_sorted(cluster, clients):
    for month, cost in (("Apr", 1600), ("May", 2000), ("Jan", 700), ("Mar", 1300), ("Feb", 1000)):
        run_period(clients, "named", f"15 {month} 2027", cost)
    stop_node(cluster.nodes[3], signal.SIGTERM)
    archive_sessions(cluster, cluster.nodes[3])
    cluster.start()
    for client in clients[2:4]:
        assert list_changes(client.get_history("named", 1)) == [("15 May 2027", 2000, 1600)]
