"""The organizer's node continues a profit session whose first result it had no time to inspect."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from peermean.node.passes import runner
from peermean.owner.passes.progress import ProgressReader
from tests.node.test_pass_order import FIRST_ID, FIRST_RESULT, NAMES, SPEC, StoredSessions
from tests.node.test_store import open_store


class OrganizerSessions(StoredSessions):
    def __init__(self):
        super().__init__([])
        self.status, self.announce_session = "open", AsyncMock()

    def get_session(self, session_id):
        return replace(super().get_session(session_id), status=self.status)

    def list_unfinished_sessions(self):
        return [self.get_session(FIRST_ID)] if self.status == "open" else []

    def is_session_open(self, session_id):
        return self.status == "open"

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


MANY_IDS = [f"{number:064x}" for number in range(100)]


def create_many_sessions(status):
    """Each of `MANY_IDS` is a profit session of member 0 with `status`, and has this node's input."""
    first = StoredSessions([]).get_session(FIRST_ID)
    sessions = Mock(wraps=StoredSessions([]))
    sessions.get_session = lambda key: replace(first, id=key, status=status, has_input=True)
    sessions.list_unfinished_sessions = lambda: list(map(sessions.get_session, MANY_IDS))
    sessions.get_spec, sessions.is_session_open = lambda _: SPEC, lambda _: status == "open"
    sessions.compute_result = AsyncMock(return_value=FIRST_RESULT)
    return sessions


def test_polls_of_many_running_sessions_compute_each_result_once(monkeypatch):
    monkeypatch.setattr(
        "peermean.owner.passes.progress.time", Mock(monotonic=(clock := Mock(return_value=0.0)))
    )
    reader = ProgressReader(sessions := create_many_sessions("done"))

    async def poll_sessions(session_ids):
        for session_id in session_ids:
            await reader.read_progress(session_id)
        return sessions.compute_result.await_count

    assert asyncio.run(poll_sessions(MANY_IDS * 2)) == len(MANY_IDS)
    clock.return_value = 3600.0  # The next poll evicts the sessions that nobody reads.
    assert asyncio.run(poll_sessions([MANY_IDS[-1], MANY_IDS[0]])) == len(MANY_IDS) + 1


def test_member_awaits_the_passes_of_all_its_open_sessions():
    async def list_awaiting_sessions():
        config, engines, store = Mock(standing_submissions=()), Mock(status_listeners=[]), Mock()
        store.list_keys.return_value = []
        passes = runner.PassRunner(
            config, Mock(), engines, create_many_sessions("open"), Mock(), Mock(), store
        )
        task = asyncio.create_task(passes.run())
        await asyncio.sleep(0)
        task.cancel()
        return await passes.list_awaiting_sessions()

    assert sorted(asyncio.run(list_awaiting_sessions())) == MANY_IDS
