import asyncio
import contextlib
import errno
import os
import random
import resource
import signal

import pytest

from peermean.errors import ConflictError
from peermean.storage import database as database_module
from peermean.storage import store as store_module
from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.store import NEW_MEMBER_KEY, Store, initialize_state_directory
from peermean.storage.store_format import CorruptionError, encode_empty_file, read_headers, read_log


@contextlib.asynccontextmanager
async def open_store(directory, on_corruption=pytest.fail):
    store = Store(Database(directory), on_corruption)
    try:
        yield store
    finally:
        await store.close()


def create_durable_future(store):
    future = asyncio.get_running_loop().create_future()
    store.call_when_durable(lambda: future.set_result(None))
    return future


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.005)


@contextlib.contextmanager
def limit_file_size(size):
    """Make the kernel fail writes past `size`, as on a full disk."""
    previous_handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    previous_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, previous_limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, previous_limits)
        signal.signal(signal.SIGXFSZ, previous_handler)


def write_values(directory, values):
    with contextlib.closing(Database(directory)) as database:
        database.stage_transaction(values)
        database.commit()


def read_all_files(directory):
    return b"".join(path.read_bytes() for path in directory.iterdir())


@pytest.mark.parametrize("seed", range(4))
def test_store_matches_a_dictionary_during_commits_and_after_reopening(tmp_path, seed):
    generator = random.Random(seed)
    model = {}

    def draw_key():
        return "".join(generator.choices("ab/é", k=generator.randint(1, 3)))

    async def run_operations():
        async with open_store(tmp_path) as store:
            for _ in range(300):
                key, choice = draw_key(), generator.random()
                if choice < 0.5:
                    model[key] = generator.randbytes(generator.choice((0, 10, 20_000)))
                    store.write(key, model[key])
                elif choice < 0.65:
                    store.delete_prefix(key)
                    for deleted_key in [name for name in model if name.startswith(key)]:
                        del model[deleted_key]
                elif choice < 0.85:
                    store.call_when_durable(lambda: None)
                    await asyncio.sleep(0)
                elif choice < 0.9:
                    await create_durable_future(store)
                probe = draw_key()
                assert store.read(probe) == model.get(probe)
                assert store.list_keys(probe[:-1]) == sorted(k for k in model if k.startswith(probe[:-1]))

    asyncio.run(run_operations())
    asyncio.run(run_operations())
    with contextlib.closing(Database(tmp_path)) as database:
        assert {key: database.read(key) for key in database.list_keys()} == model


def test_writes_share_one_commit_and_callbacks_run_in_order_after_it(tmp_path):
    async def run():
        async with open_store(tmp_path) as store:
            observed = []
            for index in range(50):
                store.write(f"key/{index}", b"value")
                store.call_when_durable(lambda index=index: observed.append((index, store.commit_count)))
            assert observed == []
            await create_durable_future(store)
            assert observed == [(index, 1) for index in range(50)]

    asyncio.run(run())


def test_callback_without_writes_waits_for_the_commit_in_progress(tmp_path):
    async def run():
        async with open_store(tmp_path) as store:
            store.write("key", b"value")
            store.call_when_durable(lambda: None)
            await asyncio.sleep(0)
            await create_durable_future(store)
            assert store.commit_count == 1

    asyncio.run(run())


def test_failing_callback_stops_neither_other_callbacks_nor_later_commits(tmp_path, caplog):
    async def run():
        async with open_store(tmp_path) as store:
            for value in (b"first", b"second"):
                store.write("key", value)
                store.call_when_durable(lambda: 1 / 0)
                await create_durable_future(store)
            assert store.commit_count == 2

    asyncio.run(run())
    assert caplog.messages == ["durability callback failed"] * 2


def test_unawaited_write_is_committed(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "CHECKPOINT_DELAY_SECONDS", 0.01)

    async def run():
        async with open_store(tmp_path) as store:
            store.write("key", b"value")
            await wait_until(lambda: store.commit_count == 1)

    asyncio.run(run())


def test_full_disk_stops_acknowledgements_until_a_retry_succeeds(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "RETRY_DELAY_SECONDS", 0.01)

    async def run():
        async with open_store(tmp_path) as store:
            with limit_file_size(1_000_000):
                store.write("large", bytes(2_000_000))
                first = create_durable_future(store)
                await wait_until(lambda: store.error is not None)
                store.write("small", b"value")
                second = create_durable_future(store)
                await asyncio.sleep(0.05)
                assert not first.done()
                assert not second.done()
                assert store.read("large") == bytes(2_000_000)
            await asyncio.gather(first, second)
            assert store.error is None

    asyncio.run(run())
    with contextlib.closing(Database(tmp_path)) as database:
        assert (database.read("large"), database.read("small")) == (bytes(2_000_000), b"value")


def test_failed_fsync_is_not_acknowledged_and_its_discarded_writes_are_repeated(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "RETRY_DELAY_SECONDS", 0.01)
    path, failure_count = tmp_path / DATABASE_FILE_NAME, 0

    async def run():
        async with open_store(tmp_path) as store:
            store.write("key", b"old")
            await create_durable_future(store)
            durable_content = path.read_bytes()

            def discard_writes(descriptor):
                nonlocal failure_count
                failure_count += 1
                path.write_bytes(durable_content)
                raise OSError(errno.EIO, os.strerror(errno.EIO))

            with monkeypatch.context() as patch:
                patch.setattr(database_module, "_sync_data", discard_writes)
                store.write("key", bytes(10_000))
                future = create_durable_future(store)
                await wait_until(lambda: failure_count >= 3)
                assert "Input/output error" in store.error
                assert not future.done()
            await future
            assert store.error is None
            return path.read_bytes()

    path.write_bytes(asyncio.run(run()))
    with contextlib.closing(Database(tmp_path)) as database:
        assert database.read("key") == bytes(10_000)


def test_close_returns_on_a_full_disk_without_acknowledging(tmp_path):
    write_values(tmp_path, {"key": b"old"})

    async def run():
        with limit_file_size(1_000_000):
            async with open_store(tmp_path) as store:
                store.write("key", bytes(2_000_000))
                future = create_durable_future(store)
        assert not future.done()

    asyncio.run(run())
    with contextlib.closing(Database(tmp_path)) as database:
        assert database.read("key") == b"old"


def test_deletion_erases_the_cipher_keys_and_inline_values_from_every_file(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "CHECKPOINT_DELAY_SECONDS", 0.01)
    shares = {f"scratch/{index}": b"secret share " * 500 for index in range(600)}
    write_values(tmp_path, shares | {"scratch/seed": b"secret seed", "result": b"kept"})
    with (tmp_path / DATABASE_FILE_NAME).open("rb") as file:
        index = read_log(file.fileno(), read_headers(file.fileno())[0]).index
    secrets = [b"secret seed", *(index[key].cipher_key for key in shares)]
    assert b"secret share" not in read_all_files(tmp_path)

    def count_secrets():
        return sum(map(read_all_files(tmp_path).__contains__, secrets))

    async def run():
        async with open_store(tmp_path) as store:
            for prefix in ("scratch/1", "scratch/"):
                store.delete_prefix(prefix)
                await create_durable_future(store)
            await wait_until(lambda: count_secrets() == 0)
            assert store.read("result") == b"kept"

    assert count_secrets() == 601
    asyncio.run(run())


def test_new_state_directory_is_synchronized_into_its_parents(tmp_path, monkeypatch):
    synchronized_inodes = []
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synchronized_inodes.append(os.fstat(descriptor).st_ino)
    )
    Database(tmp_path / "member" / "state").close()
    paths = ("", "member", f"member/state/{DATABASE_FILE_NAME}", "member/state")
    assert synchronized_inodes[:4] == [(tmp_path / path).stat().st_ino for path in paths]


def test_damaged_value_is_reported_and_stops_commits(tmp_path):
    write_values(tmp_path, {"outcome/key": bytes(100_000)})
    reported = []

    async def run():
        async with open_store(tmp_path, reported.append) as store:
            content = bytearray((tmp_path / DATABASE_FILE_NAME).read_bytes())
            content[20_000] ^= 1
            (tmp_path / DATABASE_FILE_NAME).write_bytes(content)
            store.write("committing", b"value")
            committing_future = create_durable_future(store)
            await asyncio.sleep(0)
            with pytest.raises(CorruptionError, match="'outcome/key' fails its integrity check"):
                store.read("outcome/key")
            store.write("other", b"value")
            future = create_durable_future(store)
        assert not committing_future.done()
        assert not future.done()

    async def reopen_store():
        async with open_store(tmp_path) as store:
            assert store.list_lost_keys("") == ["outcome/key"]
            assert (store.read("outcome/key"), store.list_keys("outcome/")) == (None, [])
            store.delete_prefix("outcome/")
            assert store.list_lost_keys("") == []

    asyncio.run(run())
    assert len(reported) == 1
    asyncio.run(reopen_store())
    with contextlib.closing(Database(tmp_path)) as database:
        assert database.lost_keys == []


@pytest.mark.parametrize("is_replaced", [False, True])
def test_removed_database_is_not_acknowledged(tmp_path, is_replaced):
    reported = []

    async def run():
        async with open_store(tmp_path, reported.append) as store:
            (tmp_path / DATABASE_FILE_NAME).unlink()
            if is_replaced:
                (tmp_path / DATABASE_FILE_NAME).write_bytes(encode_empty_file())
            store.write("key", b"value")
            future = create_durable_future(store)
            await wait_until(lambda: reported)
        assert not future.done()

    asyncio.run(run())


def test_state_directory_is_exclusive_private_and_initialized_once(tmp_path):
    directory = tmp_path / "state"
    initialize_state_directory(directory)
    with pytest.raises(ConflictError, match="already holds a store"):
        initialize_state_directory(directory)
    with contextlib.closing(Database(directory)) as database:
        assert database.list_keys() == [NEW_MEMBER_KEY]
        assert {path.stat().st_mode & 0o077 for path in (directory, *directory.iterdir())} == {0}
        with pytest.raises(ConflictError, match="another process"):
            Database(directory)
