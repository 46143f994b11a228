"""A call of the Python client that needs several requests is ordered by its start."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from peermean.client import connection
from peermean.errors import PeermeanError
from peermean.statistics.profit.fleet import Fleet, FleetLane
from tests.alliance.support import create_document, create_file
from tests.node.support import run_cluster

SESSION_FIELDS = {
    "curves": {"objective": {"type": "curve", "max_slope": 100}},
    "fleet": {"objective": {"type": "profit", "pass_count": 1}, "max_volume": 1000},
    "files": {},
}


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.nodes[0]


@pytest.mark.parametrize("kind", SESSION_FIELDS)
def test_call_that_waited_for_a_paused_node_does_not_undo_a_later_withdrawal(node, kind, monkeypatch):
    monkeypatch.setattr(connection, "_MAX_CONCURRENT_REQUESTS", 1)
    client = node.create_client()
    other_id, session_id = (
        client.create_session(create_document(f"{kind} {index}", "2026-12", **SESSION_FIELDS[kind]))
        for index in range(2)
    )

    def submit_cost(cost):
        if kind == "curves":
            client.submit_curves(session_id, {"A-B": lambda price: abs(price - cost)})
        elif kind == "fleet":
            client.submit_fleet(session_id, Fleet([FleetLane("A-B", cost, 40, 1.4 * cost, 3)]))
        else:
            client.submit_files({other_id: create_file(cost + 900), session_id: create_file(cost)})

    submit_cost(1500)
    submit_cost(1700)
    with ThreadPoolExecutor() as executor:
        os.kill(node.pid, signal.SIGSTOP)
        try:
            submission = executor.submit(submit_cost, 1900)
            time.sleep(1)
            withdrawal = executor.submit(node.create_client().withdraw_input, session_id)
            time.sleep(0.5)
        finally:
            os.kill(node.pid, signal.SIGCONT)
    withdrawal.result()
    assert isinstance(submission.exception(), PeermeanError | None)
    assert not client.get_session(session_id).has_input
