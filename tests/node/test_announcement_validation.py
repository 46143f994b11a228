"""The largest document takes seconds to decode and validate, so the event loop does neither."""

import asyncio
import json
import threading
import time
from io import BytesIO
from unittest.mock import AsyncMock, MagicMock

import pytest
from aiohttp.test_utils import TestClient, TestServer

from peermean.api.documents import AnnouncementQuery
from peermean.errors import InvalidInputError
from peermean.node.http import announcements, api, routing
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import RosterEngine
from peermean.protocol.engine import owner_api
from peermean.statistics.spec import decode_spec
from peermean.testing.simulator import Simulation
from tests.alliance.support import create_document


def test_document_is_decoded_and_validated_once_on_another_thread(monkeypatch):
    simulation, calls = Simulation(9, seed=1), []
    engine = simulation.nodes[0].engine
    simulation.run_until(lambda: engine.owner.is_ready)

    def record_calls(module, name):
        function = getattr(module, name)

        def call_function(*arguments):
            calls.append((name, threading.get_ident() == loop_thread_id))
            return function(*arguments)

        monkeypatch.setattr(module, name, call_function)

    async def announce_document():
        engines = MagicMock(current=RosterEngine(simulation.roster, engine), holds_announcements=False)
        engines.scheduler.wake = lambda: asyncio.get_running_loop().call_soon(simulation.run_for, 5)
        service = SessionService(engines, MagicMock(error=None, read={}.get, list_lost_keys=lambda _: []))
        service.periods.find_earlier_announcement = service._wait_until_replicated = AsyncMock(
            return_value=None
        )
        data = json.dumps(create_document("van")).encode()
        return await service.announce_session(
            await announcements.read_announcement(data, AnnouncementQuery(), service)
        )

    loop_thread_id = threading.get_ident()
    record_calls(announcements, "decode_spec")
    record_calls(owner_api, "prepare_spec")
    assert simulation.get_status(1, asyncio.run(announce_document())) == "open"
    assert calls == [("decode_spec", False), ("prepare_spec", False)]


@pytest.mark.parametrize("source", ["large body", "copy"])
def test_parallel_announcements_are_processed_one_at_a_time(monkeypatch, source):
    """Each further thread takes the GIL from the event loop, and each decoded document takes memory."""
    data, events = json.dumps(create_document("van")).encode(), []

    def run_step(name):
        events.append(name)
        time.sleep(0.1)
        events.append("end")
        if name == "validate":
            raise InvalidInputError("the test ends the request here")
        return decode_spec(data)

    async def post_documents():
        engines = MagicMock()
        engines.current.engine.owner.check_announcement = lambda _: run_step("validate")
        service = SessionService(engines, MagicMock(error=None, read={}.get, list_lost_keys=lambda _: []))
        service.get_spec = lambda _: decode_spec(data)
        node = MagicMock(sessions=service, config=MagicMock(token="token", max_upload_bytes=2**25))
        server = TestServer(api.create_application(node, lambda: False))
        body = b"" if source == "copy" else data.ljust(routing.LARGE_UPLOAD_BYTES + 1)
        query = {"copy_from": "0" * 64, "period": "2027-02"} if source == "copy" else {}
        async with TestClient(server, headers={"Authorization": "Bearer token"}) as client:
            requests = [client.post("/v1/sessions", data=BytesIO(body), params=query) for _ in range(4)]
            return [response.status for response in await asyncio.gather(*requests)]

    monkeypatch.setattr(announcements, "decode_spec", lambda *_: run_step("decode"))
    assert asyncio.run(post_documents()) == [400] * 4
    assert events[1::2] == ["end"] * 8
    if source == "large body":
        assert events[::2] == ["decode", "validate"] * 4


def test_small_chunked_announcements_await_their_replication_together():
    async def post_documents():
        barrier, data = asyncio.Barrier(3), json.dumps(create_document("van")).encode()

        async def announce_session(*_, is_manual):
            return str(await asyncio.wait_for(barrier.wait(), 10))

        node = MagicMock(config=MagicMock(token="token", max_upload_bytes=2**25))
        node.sessions.announce_session = announce_session
        server = TestServer(api.create_application(node, lambda: False))
        async with TestClient(server, headers={"Authorization": "Bearer token"}) as client:
            requests = [client.post("/v1/sessions", data=data, chunked=True) for _ in range(3)]
            return [response.status for response in await asyncio.gather(*requests)]

    assert asyncio.run(post_documents()) == [200] * 3
