"""A node that lacks many histories stays within its neighbors' request limit, and asks for each of them."""

from collections import Counter

import pytest

from peermean.protocol.components.runtime import MAX_REQUESTS_PER_ROUND
from peermean.protocol.core.frames import HistoryRequest
from tests.protocol.test_transfers import record_frames
from tests.protocol.transfer_support import create_simulation

MEMBER = 8
SECOND_COUNT = 10


@pytest.mark.parametrize(("history_count", "repeat_count"), [(12, 256), (MAX_REQUESTS_PER_ROUND + 1, 1)])
def test_requests_for_missing_histories_are_merged_and_paced(history_count, repeat_count):
    """Each of the 256 open sessions of one topic requests the same 12 histories every second."""
    simulation = create_simulation()
    simulation.run_for(5)
    node, requests = simulation.nodes[MEMBER], record_frames(simulation, HistoryRequest)
    session_ids = [index.to_bytes(32) for index in range(history_count)]

    def request_histories():
        for session_id in session_ids * repeat_count:
            node.engine.lifecycle.history_exchange.request_history("van", session_id)

    for _ in range(SECOND_COUNT):
        node.execute(node.host, request_histories)
        simulation.run_for(1)
    assert not any(item.engine.counters["protocol_violations"] for item in simulation.nodes)
    counts = Counter((neighbor, request.session_id) for _, neighbor, request in requests)
    assert len(counts) == history_count * len(node.engine.services.neighbors)
    assert max(counts.values()) <= SECOND_COUNT + 1
