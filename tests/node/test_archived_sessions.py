"""Running nodes serve archived sessions like recent ones, and repair a damaged archive from their peers."""

import signal
from pathlib import Path

import httpx
import pytest

from peermean.api.documents import SessionListQuery
from peermean.errors import ConflictError
from peermean.node.archive.archiver import MIN_BATCH_SESSION_COUNT, RETAINED_SESSION_COUNT
from peermean.owner.result_figures import FIGURES_PREFIX
from peermean.storage.store_format import ARCHIVE_FILE_NAMES
from peermean.testing.freight import generate_market
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_database_damage import read_index
from tests.node.test_recovery import stop_node

FILLER_COUNT = RETAINED_SESSION_COUNT + MIN_BATCH_SESSION_COUNT


def run_period(clients, market, period):
    session_id = clients[0].create_session(market.get_spec_document("van", period, mode="protected"))
    for index, client in enumerate(clients):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, market.get_csv(index))
    clients[0].close_session(session_id)
    return [client.wait_for_result(session_id, TIMEOUT_SECONDS) for client in clients].pop()


def describe_sessions(node, session_ids):
    paths = ["", "?limit=3", f"?limit=1&cursor={session_ids[1]}", "?search=VAN+done", "?period=2027-02"]
    paths += [f"/{item}/{name}" for item in session_ids for name in ("outcome", "result", "comparison")]
    with httpx.Client(base_url=node.api_url, headers={"Authorization": f"Bearer {node.token}"}) as http:
        counts = [
            line for line in http.get("/metrics").text.splitlines() if line.startswith("peermean_sessions{")
        ]
        responses = {path: http.get(f"/v1/sessions{path}").raise_for_status().content for path in paths}
    return responses | {"counts": counts}


def test_archived_sessions_stay_the_same_also_after_the_loss_of_a_file(tmp_path):
    with run_cluster(tmp_path) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        node, client, directory = cluster.nodes[3], clients[3], Path(cluster.nodes[3].state_directory)
        market = generate_market(len(clients), 100, seed=1, dense=True)
        session_ids = [run_period(clients, market, "2027-01").id]
        clients[4].get_comparison(session_ids[0])
        session_ids.append(run_period(clients, market, "2027-02").id)
        for index in range(FILLER_COUNT):
            clients[0].cancel_session(
                clients[0].create_session(market.get_spec_document("other", str(index)))
            )
        wait_until(lambda: sum(item.is_final for item in client.list_sessions()) == FILLER_COUNT + 2)
        expected = describe_sessions(node, session_ids)
        assert expected["counts"][0] == 'peermean_sessions{status="done"} 2.0'

        wait_until(lambda: not any(item in key for key in read_index(directory) for item in session_ids))
        assert describe_sessions(node, session_ids) == expected
        # Only an owner that has requested a comparison gets later figures without a request.
        for index, expected_ids in ((4, session_ids), (5, [])):
            keys = read_index(Path(cluster.nodes[index].state_directory))
            figure_ids = {key[-32:] for key in keys if key.startswith(FIGURES_PREFIX)}
            assert figure_ids == {session_id[:32] for session_id in expected_ids}
        page = client.get_session_page(SessionListQuery(id_prefix=session_ids[0][:9]))
        assert [session.id for session in page.sessions] == session_ids[:1]

        stop_node(node, signal.SIGKILL)
        cluster.start()
        assert describe_sessions(node, session_ids) == expected

        stop_node(node, signal.SIGKILL)
        (directory / ARCHIVE_FILE_NAMES[0]).unlink()
        cluster.start()
        wait_until(lambda: any("without an intact copy" in item for item in client.get_node().warnings))
        wait_until(lambda: all(map(client.get_outcome, session_ids)) and client.get_node().ready)
        # Two collectors certify each result, so a neighbor's outcome can have the other quorum.
        for session_id in session_ids:
            outcome = expected[f"/{session_id}/outcome"] = client.get_outcome(session_id)
            assert outcome in [peer.get_outcome(session_id) for peer in clients if peer is not client]
        assert describe_sessions(node, session_ids) == expected
        result = run_period(clients, market.advance_period(), "2027-03")
        assert result.history_session == session_ids[1]
        assert node.name in result.counted
        repeat_id = clients[0].create_session(market.get_spec_document("repeat", "1"))
        client.wait_for_announcement(repeat_id, TIMEOUT_SECONDS)
        with pytest.raises(ConflictError, match="mostly repeats the submission"):
            client.submit_file(repeat_id, market.get_csv(3))
