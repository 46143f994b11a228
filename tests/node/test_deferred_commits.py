"""A holder's shares and registers share their commits when many members submit. Nothing else waits."""

import asyncio
from unittest import mock

import pytest

from peermean.storage import store as store_module
from peermean.storage.store import DEFERRABLE_BURST_COUNT
from tests.node.test_database import read_values
from tests.node.test_store import create_durable_future, open_store

HOLDER_PREFIXES = ("roster/01/entry/shares/record/", "roster/01/register/02/version/")
INTERVAL_SECONDS = 1000


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(store_module, "DEFERRABLE_INTERVAL_SECONDS", INTERVAL_SECONDS)
    monkeypatch.setattr(store_module, "time", clock := mock.Mock(**{"monotonic.return_value": 1}))
    return clock


def write_value(store, key):
    store.write(key, b"value")
    return create_durable_future(store)


async def defer_writes(store, prefix):
    """Use up the burst, and return the futures of 100 further writes."""
    for index in range(DEFERRABLE_BURST_COUNT):
        await write_value(store, f"{prefix}early-{index}")
    futures = []
    for index in range(100):
        futures.append(write_value(store, f"{prefix}{index}"))
        await asyncio.sleep(0.0005)
    assert store.commit_count == DEFERRABLE_BURST_COUNT
    assert not any(future.done() for future in futures)
    return futures


@pytest.mark.parametrize("prefix", HOLDER_PREFIXES)
@pytest.mark.parametrize("trigger", ["vote", "wait without a write", "interval in a busy loop", "close"])
def test_deferred_writes_share_one_commit(tmp_path, clock, prefix, trigger):
    async def run_writes():
        async with open_store(tmp_path) as store:
            futures = await defer_writes(store, prefix)
            if trigger == "vote":
                await write_value(store, "roster/01/scratch/vote")
            elif trigger == "wait without a write":
                await create_durable_future(store)
            elif trigger == "interval in a busy loop":
                clock.monotonic.return_value += INTERVAL_SECONDS
                store.advance_commits()
                await futures[-1]
            assert store.commit_count == DEFERRABLE_BURST_COUNT + (trigger != "close")
        assert all(future.done() for future in futures)

    asyncio.run(run_writes())
    assert len(read_values(tmp_path)) == DEFERRABLE_BURST_COUNT + 100 + (trigger == "vote")


def test_deferred_write_commits_without_any_other_event(tmp_path):
    async def run_writes():
        async with open_store(tmp_path) as store:
            for index in range(2 * DEFERRABLE_BURST_COUNT):
                await write_value(store, f"{HOLDER_PREFIXES[0]}{index}")
            assert store.commit_count == 2 * DEFERRABLE_BURST_COUNT

    with mock.patch.object(store_module, "CHECKPOINT_DELAY_SECONDS", 3600):
        asyncio.run(run_writes())
