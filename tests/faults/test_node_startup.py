"""The API listens before the engines start, and must not deny stored sessions in between."""

import asyncio

import pytest

from peermean.api.documents import SessionListQuery
from peermean.errors import NotFoundError, UnavailableError
from peermean.membership.identity import Identity
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import EngineGroup
from peermean.protocol.engine.engine import Engine
from peermean.storage.database import Database
from peermean.storage.store import Store

SESSION_ID = "00" * 32


async def check_answers_around_startup(directory):
    store = Store(Database(directory), on_corruption=pytest.fail)
    engines = EngineGroup(Identity.generate("member"), None, store, Engine)
    sessions = SessionService(engines, store)
    with pytest.raises(UnavailableError, match="starting"):
        await sessions.get_session_page(SessionListQuery())
    with pytest.raises(UnavailableError, match="starting"):
        sessions.get_session(SESSION_ID)
    await engines.install_rosters([])
    assert (await sessions.get_session_page(SessionListQuery())).sessions == []
    with pytest.raises(NotFoundError):
        sessions.get_session(SESSION_ID)
    await store.close()


def test_starting_node_asks_for_a_retry_instead_of_denying_sessions(tmp_path):
    asyncio.run(check_answers_around_startup(tmp_path))
