"""An announcement waits for the throttle, so a program's loop slows down instead of failing."""

import asyncio
import time
from contextlib import nullcontext
from unittest.mock import AsyncMock, MagicMock, PropertyMock

import pytest
from msgspec.json import encode

from peermean.errors import ConflictError, OverloadError
from peermean.node.owner import sessions
from peermean.node.runtime.engines import RosterEngine
from peermean.protocol.chain.inputs import InputQueue
from peermean.statistics.spec import decode_spec
from peermean.testing.checked_network import CheckedNetwork
from tests.alliance.support import create_document


@pytest.mark.parametrize(
    ("ending", "error_class"),
    [("overload", None), ("timeout", OverloadError), ("close", OverloadError), ("client", ConflictError)],
)
def test_wait_ends_with_the_overload_or_announces_nothing(monkeypatch, ending, error_class):
    network = CheckedNetwork(9, seed=1)
    network.announce_session(topic="first")
    simulation, engine = network.simulation, network.get_engine(0)
    is_overloaded = PropertyMock(side_effect=lambda: ending != "overload" or check_current.call_count < 3)
    check_current = MagicMock(side_effect=[None, ConflictError] if ending == "client" else None)
    monkeypatch.setattr(InputQueue, "is_overloaded", is_overloaded)
    monkeypatch.setattr(sessions, "OVERLOAD_TIMEOUT_SECONDS", 0.5 if ending == "timeout" else 3600)
    now_seconds = time.time()
    monkeypatch.setattr(sessions, "time", MagicMock(monotonic=time.monotonic, time=lambda: now_seconds))
    fields = {"closes_at": now_seconds + 1} if ending == "close" else {}

    async def announce_session():
        engines = MagicMock(current=RosterEngine(simulation.roster, engine), holds_announcements=False)
        engines.scheduler.wake = lambda: asyncio.get_running_loop().call_soon(simulation.run_for, 2)
        store = MagicMock(error=None, read={}.get, list_lost_keys=lambda _: [])
        service = sessions.SessionService(engines, store)
        service.periods.find_earlier_announcement = AsyncMock(return_value=None)
        service._wait_until_replicated = AsyncMock()
        await service.announce_session(decode_spec(encode(create_document("van", **fields))), check_current)

    with pytest.raises(error_class) if error_class else nullcontext():
        asyncio.run(announce_session())
    assert len(engine.owner.list_sessions()) == (1 if error_class else 2)
