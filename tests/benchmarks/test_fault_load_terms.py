"""An owner of the fault load approves a session's terms if its node asks for that, and only then."""

import asyncio
from types import SimpleNamespace

import aiohttp
import pytest

from benchmarks.fault_load import record
from benchmarks.fault_load.client import NoAnswerError, Owner
from peermean.errors import InvalidInputError
from tests.alliance.support import create_document, create_file
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until


def test_owner_approves_changed_limits_and_records_any_other_rejection(tmp_path):
    events = []

    async def submit_file(node, session_id, content):
        plan = SimpleNamespace(
            get_token=lambda _: node.token, get_api_url=lambda _: node.api_url, organizer_count=1
        )
        async with aiohttp.ClientSession() as http:
            recorder = SimpleNamespace(write_event=events.append)
            owner = Owner(SimpleNamespace(plan=plan, recorder=recorder, http=http), 0)
            return await owner._send_request("PUT", f"/{session_id}/input", content)

    with run_cluster(tmp_path) as cluster, cluster.nodes[0].create_client() as client:
        first_id = wait_until(lambda: client.create_session(create_document("van")))
        wait_until(lambda: client.submit_file(first_id, create_file(2000)))
        lanes = [{"lane": "A-B", "min": 1990, "max": 2010}]
        second_id = client.create_session(create_document("reefer", lanes=lanes))
        with pytest.raises(InvalidInputError, match="approve_terms"):
            client.submit_file(second_id, create_file(2000))
        with pytest.raises(NoAnswerError, match="400"):
            asyncio.run(submit_file(cluster.nodes[0], second_id, b"lane,cost\n"))
        asyncio.run(submit_file(cluster.nodes[0], second_id, create_file(2000)))
        assert client.wait_for_input(second_id, TIMEOUT_SECONDS).input_state == "committed"
    assert list(map(type, events)) == [record.NodeError]
