"""A commit that blocks or raises anything is reported, and a read-only archive is not damaged."""

import asyncio
import sqlite3
import threading

import pytest

from peermean.storage import database as database_module
from peermean.storage import store as store_module
from peermean.storage.archive_file import translate_sqlite_errors
from peermean.storage.store_format import CorruptionError, StorageError
from tests.node.test_store import create_durable_future, open_store, wait_until


@pytest.mark.parametrize("is_blocked", [True, False], ids=["blocked", "unexpected exception"])
def test_failing_commit_sets_the_error_until_it_succeeds(tmp_path, monkeypatch, caplog, is_blocked):
    monkeypatch.setattr(store_module, "STALL_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(store_module, "RETRY_DELAY_SECONDS", 0.01)
    is_healthy = threading.Event()

    def synchronize_file(descriptor):
        if is_blocked:
            is_healthy.wait()
        elif not is_healthy.is_set():
            raise OverflowError

    async def run_commit():
        async with open_store(tmp_path) as store:
            monkeypatch.setattr(database_module, "_sync_data", synchronize_file)
            store.write("key", b"value")
            future = create_durable_future(store)
            try:
                await wait_until(
                    lambda: ("blocked" if is_blocked else "OverflowError") in (store.error or "")
                )
                assert not future.done()
            finally:
                is_healthy.set()
            await future
            assert store.error is None

    asyncio.run(run_commit())
    assert caplog.messages.count("store cannot write") == 1


def test_read_only_archive_is_an_error_but_no_damage(tmp_path):
    sqlite3.connect(tmp_path / "archive.db").close()
    connection = sqlite3.connect(f"file:{tmp_path}/archive.db?mode=ro", uri=True)
    with pytest.raises(StorageError, match="readonly") as raised, translate_sqlite_errors():
        connection.execute("CREATE TABLE records (key TEXT)")
    connection.close()
    assert not isinstance(raised.value, CorruptionError)
