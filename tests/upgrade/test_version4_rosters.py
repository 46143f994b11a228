"""Open sessions of release 0.4.0 finish in their own roster versions; see `generate_version4_rosters.py`."""

import numpy as np
import pytest

from peermean.errors import ConflictError
from tests.alliance.test_live_changes import run_node
from tests.node.support import TIMEOUT_SECONDS

WITHDRAWING, SUSPENDED = 1, 3


@pytest.fixture
def clients(cluster):
    """Those of the active members. The suspended one runs too, but never reports that it is ready."""
    nodes = [node for index, node in enumerate(cluster.nodes) if index != SUSPENDED]
    with run_node(cluster.nodes[SUSPENDED]):
        cluster.start([node.name for node in nodes])
        yield [node.create_client() for node in nodes]


@pytest.mark.parametrize("release", ["version4-rosters"], indirect=True)
def test_restart_finishes_the_open_sessions_of_every_version(sessions, cluster, clients):
    for name in ("exact 2", "exact 3", "mean 2"):
        clients[0].close_session(sessions[name]["id"])
    for name, session in sessions.items():
        result, *others = (client.wait_for_result(session["id"], TIMEOUT_SECONDS) for client in clients)
        assert others == [result] * len(others)
        costs = dict(zip(session["members"], session["costs"], strict=True))
        if name == "exact 2":
            del costs[WITHDRAWING]
        assert result.counted == [cluster.nodes[member].name for member in costs], name
        if "result" in session:
            assert clients[-1].export_result(session["id"]).decode() == session["result"]
        elif name == "mean 2":
            assert result.history_session == sessions["mean 1"]["id"]
        else:
            assert [lane.mean for lane in result.lanes] == np.mean(list(costs.values()), axis=0).tolist()
    repeat_id = clients[0].copy_session(sessions["mean 2"]["id"], "1")
    with pytest.raises(ConflictError, match=sessions["mean 1"]["id"]):
        clients[0].submit_file(repeat_id, b"lane,cost\nCHI-ATL,1234")
