"""The largest document takes seconds to decode and validate, so the event loop does neither."""

import asyncio
import json
import threading
from unittest.mock import AsyncMock, MagicMock

from peermean.api.documents import AnnouncementQuery
from peermean.node import announcements
from peermean.node.engines import RosterEngine
from peermean.node.sessions import SessionService
from peermean.protocol.engine import owner_api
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
        engines = MagicMock(current=RosterEngine(simulation.roster, engine))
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
