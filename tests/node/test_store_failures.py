"""A commit that blocks or raises anything is reported, and a read-only archive is not damaged."""

import asyncio
import os
import threading
from contextlib import closing

import pytest

from peermean.storage import database as database_module
from peermean.storage import store as store_module
from peermean.storage.archive_file import ArchivedValue, ArchiveFile
from peermean.storage.compression import Codec
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.store_format import CorruptionError, StorageError
from tests.node.test_database_damage import read_state
from tests.node.test_store import create_durable_future, limit_file_size, open_store, wait_until, write_values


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


@pytest.mark.parametrize(("outcome_size", "has_room"), [(200_000, True), (3_000_000, False)])
def test_full_disk_commits_again_once_the_deleted_shares_make_room(
    tmp_path, monkeypatch, outcome_size, has_room
):
    monkeypatch.setattr(store_module, "RETRY_DELAY_SECONDS", 0.01)
    shares = {f"entry/shares/record/{index}": bytes([index]) * 50_000 for index in range(20)}
    write_values(tmp_path, {"submission/1": bytes(9000)})
    write_values(tmp_path, shares)
    expected = {"submission/1": bytes(9000), "register/1": b"1", "outcome/1": bytes(outcome_size)}

    async def run_commits():
        async with open_store(tmp_path) as store:
            store.write("entry/shares/record/last", bytes(100_000))
            store.write("register/1", b"1")
            futures = [create_durable_future(store)]
            await wait_until(lambda: store.error)
            store.write("outcome/1", expected["outcome/1"])
            store.delete_prefix("entry/")
            futures.append(create_durable_future(store))
            await wait_until(lambda: "outcome/1" in store._committing.values or futures[1].done())
            if has_room:
                await wait_until(futures[1].done)
            assert [future.done() for future in futures] == [has_room, has_room]
            assert (store.error is None) == has_room

    with limit_file_size((tmp_path / DATABASE_FILE_NAME).stat().st_size):
        asyncio.run(run_commits())
    assert read_state(tmp_path) == (expected if has_room else shares | {"submission/1": bytes(9000)}, [], 0)


def test_read_only_archive_is_an_error_but_no_damage(tmp_path, monkeypatch):
    ArchiveFile.create_file(path := tmp_path / "archive.db", is_mirror=False).close()
    monkeypatch.setattr(os, "access", lambda *_: False)  # The file's mode would not restrict root.
    with (
        closing(ArchiveFile(path, is_mirror=False, options="mode=ro")) as file,
        pytest.raises(StorageError, match=r"read-?only") as raised,
    ):
        file.commit_changes({"key": ArchivedValue(b"value")}, 1, Codec(1))
    assert not isinstance(raised.value, CorruptionError)


def test_callbacks_that_await_a_failing_disk_are_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "MAX_WAITING_CALLBACK_COUNT", 100)
    monkeypatch.setattr(store_module, "RETRY_DELAY_SECONDS", 0.01)

    async def queue_callbacks():
        async with open_store(tmp_path) as store:
            await asyncio.gather(*(create_durable_future(store) for _ in range(200)))
            with limit_file_size(0):
                store.write("key", b"value")
                futures = [create_durable_future(store)]
                await wait_until(lambda: store.error)
                futures += [create_durable_future(store) for _ in range(100)]
                assert not store.is_stopped
                futures.append(create_durable_future(store))
                assert store.is_stopped
        assert not any(future.done() for future in futures)

    asyncio.run(queue_callbacks())
