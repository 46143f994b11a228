"""On the real store, a job or request that raises after a write commits nothing and sends nothing."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

import pytest

from peermean.errors import ConflictError, UnavailableError
from peermean.node.automation.runner import Automation
from peermean.node.runtime import guarded_tasks
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.guarded_tasks import run_guarded, run_with_retries
from peermean.protocol.core.job_guard import MAX_ABORT_COUNT, AbortHistory
from peermean.protocol.engine.engine import Engine
from peermean.storage.database import Database
from peermean.storage.store_format import StorageError
from peermean.testing.simulator import create_members
from tests.node.test_store import create_durable_future, open_store


@contextlib.asynccontextmanager
async def open_engines(directory):
    async with open_store(directory) as store:
        store.write("key", b"committed")
        await create_durable_future(store)
        engines = EngineGroup(create_members(9, 8, 0)[0][0], None, store, Engine)
        engines.transport.send_frames = mock.Mock()
        yield store, engines
        await engines.close()


def read_value(directory):
    with contextlib.closing(Database(directory)) as database:
        return database.read("key")


@pytest.mark.parametrize("error", [StorageError(), MemoryError(), KeyError()])
def test_callback_that_raises_after_a_write_commits_and_sends_nothing(tmp_path, error):
    async def run():
        async with open_engines(tmp_path) as (store, engines):
            host, on_durable = engines._create_host(create_members(9, 8, 0)[1]), mock.Mock()

            def run_half_job():
                store.write("key", b"half")
                host.send_frame(1, b"frame")
                host.call_when_durable(on_durable)
                raise error

            engines.scheduler.run_callback(run_half_job)
            await asyncio.sleep(0.01)
            assert store.is_stopped
        assert not on_durable.called
        assert not engines.transport.send_frames.called

    asyncio.run(run())
    assert read_value(tmp_path) == b"committed"


@pytest.mark.parametrize(
    ("error", "is_step_complete", "is_aborted"),
    [
        (StorageError, False, True),
        (KeyError, False, True),
        (StorageError, True, False),
        (ConflictError, False, False),
    ],
)
def test_request_is_aborted_if_it_fails_in_the_step_that_wrote(tmp_path, error, is_step_complete, is_aborted):
    async def handle_request(store):
        await asyncio.sleep(0)
        store.write("key", b"new")
        if is_step_complete:
            await asyncio.sleep(0)
        raise error

    async def run():
        async with open_engines(tmp_path) as (store, engines):
            run_request = partial(run_guarded, engines.scheduler.guard)
            with pytest.raises(error):
                await run_request(handle_request(store))
            with pytest.raises(UnavailableError) if is_aborted else contextlib.nullcontext():
                assert await run_request(asyncio.sleep(0, "answer")) == "answer"

    asyncio.run(run())
    assert read_value(tmp_path) == (b"committed" if is_aborted else b"new")


def test_automatic_action_that_always_fails_after_a_write_is_suspended_and_others_run(tmp_path):
    history = AbortHistory(lambda: 0.0)

    async def submit_half(store):
        store.write("key", b"half")
        raise KeyError

    async def run_actions():
        async with open_engines(tmp_path) as (store, engines):
            engines.scheduler.guard.history, other_action = history, mock.AsyncMock()
            automation = Automation(
                mock.Mock(standing_submissions=()), engines, *(mock.Mock() for _ in range(5))
            )
            await automation.run_action("failing", submit_half(store))
            await automation.run_action("other", other_action())
            return store.is_stopped, other_action.await_count

    outcomes = [asyncio.run(run_actions()) for _ in range(MAX_ABORT_COUNT + 1)]
    assert outcomes == [(True, 0)] * MAX_ABORT_COUNT + [(False, 1)]
    assert read_value(tmp_path) == b"committed"


def test_background_task_continues_after_a_failed_read(tmp_path, monkeypatch):
    monkeypatch.setattr(guarded_tasks, "RETRY_DELAY_SECONDS", 0)
    create_task = mock.AsyncMock(side_effect=[StorageError, MemoryError, asyncio.CancelledError])

    async def run():
        async with open_engines(tmp_path) as (store, engines):
            with pytest.raises(asyncio.CancelledError):
                await run_with_retries(engines.scheduler.guard, "task", create_task, lambda: True)
            assert not store.is_stopped

    asyncio.run(run())


def test_handler_cannot_turn_a_restart_into_a_final_error():
    guard = mock.Mock(**{"history.is_suspended.return_value": False, "store.is_stopped": False})

    async def handle_request():
        guard.store.is_stopped = True
        try:
            await asyncio.sleep(0)
        except UnavailableError as error:
            raise ConflictError("final") from error

    async def run_request():
        await run_guarded(guard, handle_request())

    with pytest.raises(UnavailableError, match="restarting"):
        asyncio.run(run_request())
