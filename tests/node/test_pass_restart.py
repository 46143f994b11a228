"""The organizer's node continues a profit session whose first result it had no time to inspect."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from peermean.node.passes import runner
from tests.node.test_pass_order import FIRST_ID, NAMES, SPEC, StoredSessions
from tests.node.test_store import open_store


class OrganizerSessions(StoredSessions):
    def __init__(self):
        super().__init__([])
        self.status, self.announce_session = "open", AsyncMock()

    def get_session(self, session_id):
        return replace(super().get_session(session_id), status=self.status)

    def list_unfinished_sessions(self):
        return [self.get_session(FIRST_ID)] if self.status == "open" else []

    def lacks_own_sessions(self):
        return False


async def run_due_actions(sessions, store):
    """Start a runner, and stop it once its first actions have ended."""
    identity, engines = Mock(), Mock(status_listeners=[])
    identity.name = NAMES[0]
    passes = runner.PassRunner(
        Mock(standing_submissions=()), identity, engines, sessions, Mock(), Mock(), store
    )
    task = asyncio.create_task(passes.run())
    await asyncio.sleep(0)
    await asyncio.gather(*passes._tasks.values())
    task.cancel()
    assert not passes.errors


@pytest.mark.parametrize("status", ["done", "refused"])
def test_start_after_the_first_pass_announces_the_second_or_forgets_the_session(
    tmp_path, monkeypatch, status
):
    monkeypatch.setattr(runner, "run_guarded", lambda guard, action, scope: action)
    sessions = OrganizerSessions()

    async def run_twice():
        async with open_store(tmp_path) as store:
            await run_due_actions(sessions, store)
            sessions.status = status
            await run_due_actions(sessions, store)
            return store.list_keys("node/profit-sessions/")

    keys = asyncio.run(run_twice())
    topics = [call.args[0].topic for call in sessions.announce_session.await_args_list]
    assert (topics, len(keys)) == (([f"{SPEC.topic} (pass 2)"], 1) if status == "done" else ([], 0))
