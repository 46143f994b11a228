"""An organizer that is cut off answers 503, because its disk holds the only copy of the request."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from peermean.errors import UnavailableError
from peermean.testing.freight import generate_market
from tests.node.support import MEMBER_COUNT, TIMEOUT_SECONDS, open_session, run_cluster


def test_announcement_close_and_cancellation_need_neighbors(tmp_path):
    with run_cluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        clients = [node.create_client() for node in cluster.nodes]
        (closed_id, _), (cancelled_id, _) = (open_session(clients, seed) for seed in range(2))
        document = generate_market(MEMBER_COUNT, 2, 1).get_spec_document("later", "2027-01")
        requests = {
            "announcement": lambda: clients[0].create_session(document),
            "close": lambda: clients[0].close_session(closed_id),
            "cancellation": lambda: clients[0].cancel_session(cancelled_id),
        }
        for node in cluster.nodes[1:]:
            node.send_signal(signal.SIGSTOP)
        try:
            for name, future in {name: executor.submit(send) for name, send in requests.items()}.items():
                with pytest.raises(UnavailableError, match=f"the {name} of session .* is stored"):
                    future.result()
        finally:
            for node in cluster.nodes[1:]:
                node.send_signal(signal.SIGCONT)
        for send in requests.values():
            send()
        clients[1].wait_for_result(closed_id, TIMEOUT_SECONDS)
        assert len(clients[0].list_sessions()) == 3
