"""The store's two tiers behave as one, through crashes, damage, old copies and backups."""

import asyncio
import contextlib
import os
import random
import shutil
from pathlib import Path
from unittest import mock

import pytest

from peermean.node.archive import archiver
from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.storage import migrations, search_blocks
from peermean.storage.archive_file import SERIES_LENGTH, ArchivedValue, ArchiveFile
from peermean.storage.backup import back_up_store
from peermean.storage.compression import Codec
from peermean.storage.database import DATABASE_FILE_NAME, QUARANTINE_DIRECTORY_NAME
from peermean.storage.migrations import open_database
from peermean.storage.store import Store
from peermean.storage.store_format import (
    ARCHIVE_FILE_NAMES,
    CorruptionError,
    DamagedValueError,
    StorageError,
    read_headers,
)
from tests.node.test_store import create_durable_future

PRIMARY_NAME, MIRROR_NAME = ARCHIVE_FILE_NAMES


@contextlib.asynccontextmanager
async def open_store(directory, lost_keys=()):
    store = Store(open_database(directory, lost_keys), on_corruption=lambda _: None)
    try:
        yield store
    finally:
        await store.close()


async def archive_keys(store, keys, series=None):
    await store.archive_values({key: ArchivedValue(store.read(key), series) for key in keys})


def write_archived_values(directory, values, series=None):
    async def write():
        async with open_store(directory) as store:
            for key, value in values.items():
                store.write(key, value)
            await archive_keys(store, values, series)
            assert store.list_recent_keys("k/") == []

    asyncio.run(write())


def read_values(directory, is_verified=False):
    """Return the values and the lost keys, and restart after a lost value as a node does."""

    async def read(lost_keys):
        async with open_store(directory, lost_keys) as store:
            await store.repair_archive(is_verified)
            try:
                return {key: store.read(key) for key in store.list_keys("k/")}, store.list_lost_keys("")
            except StorageError:  # A read may fail only if the diagnosis raises DamagedValueError.
                await store.diagnose_archive_reads()
                raise

    lost_keys = ()
    while True:
        try:
            return asyncio.run(read(lost_keys))
        except DamagedValueError as error:
            lost_keys = error.archived_keys


def generate_values(seed=1, count=8):
    generator = random.Random(seed)
    sizes = {"lock": 3, "submission": 700, "outcome": 900}
    return {
        f"k/{kind}/{index}": generator.randbytes(size)
        for kind, size in sizes.items()
        for index in range(count)
    }


@pytest.mark.parametrize("seed", range(4))
def test_store_equals_a_dictionary_despite_concurrent_moves_failures_and_crashes(tmp_path, monkeypatch, seed):
    generator, expected = random.Random(seed), {}
    keys = [f"k/{group}/{index}" for group in "abc" for index in range(3)]
    commit_changes, failures = ArchiveFile.commit_changes, []

    def commit_or_fail(file, *arguments):
        if failures.pop() if failures else False:
            raise StorageError("injected")
        commit_changes(file, *arguments)

    def change_store(store):
        key = generator.choice(keys)
        if generator.random() < 0.6:
            expected[key] = generator.randbytes(generator.choice([4, 600]))
            store.write(key, expected[key])
        else:
            prefix = key[: generator.choice([4, 5])]
            store.delete_prefix(prefix)
            for deleted_key in [item for item in expected if item.startswith(prefix)]:
                del expected[deleted_key]

    def check_store(store):
        assert store.list_keys("k/") == sorted(expected)
        assert [store.read(key) for key in keys] == [expected.get(key) for key in keys]

    async def run_until_crash(directory, next_directory):
        async with open_store(directory) as store:
            for _ in range(4):
                check_store(store)
                change_store(store)
                failures[:] = [generator.random() < 0.2 for _ in range(2)]
                task = asyncio.create_task(archive_keys(store, store.list_recent_keys("k/")))
                await asyncio.sleep(0)
                change_store(store)
                change_store(store)
                check_store(store)
                await create_durable_future(store)
                with contextlib.suppress(StorageError):
                    await task
            # The log has not committed the end of the last move.
            shutil.copytree(directory, next_directory, ignore=shutil.ignore_patterns("*-shm"))

    monkeypatch.setattr(ArchiveFile, "commit_changes", commit_or_fail)
    for index in range(25):
        asyncio.run(run_until_crash(tmp_path / str(index), tmp_path / str(index + 1)))


def test_series_stores_what_its_values_share_only_once(tmp_path):
    generator, values = random.Random(1), {}
    catalog = bytearray(generator.randbytes(30_000))
    for index in range(SERIES_LENGTH + 6):
        for offset in generator.sample(range(len(catalog)), 20):
            catalog[offset : offset + 10] = generator.randbytes(generator.randrange(8, 13))
        values[f"k/outcome/{index}"] = bytes(catalog)
    write_archived_values(tmp_path, values, series=7)
    assert read_values(tmp_path) == (values, [])
    assert (tmp_path / PRIMARY_NAME).stat().st_size < 0.15 * sum(map(len, values.values()))
    assert (tmp_path / MIRROR_NAME).stat().st_size < 70_000


@pytest.mark.parametrize("name", ARCHIVE_FILE_NAMES)
@pytest.mark.parametrize("is_verified", [False, True])
def test_one_damaged_bit_or_page_loses_only_replaceable_values_and_names_them(tmp_path, name, is_verified):
    values, generator = generate_values(), random.Random(2)
    write_archived_values(tmp_path / "intact", values)
    content, lost_count = (tmp_path / "intact" / name).read_bytes(), 0
    offsets = generator.sample([offset for offset, byte in enumerate(content) if byte], 60)
    page_header_offsets = [page + offset for page in (1024, 2048) for offset in range(12)]
    damages = [
        (offset, bytes([content[offset] ^ 1 << generator.randrange(8)]))
        for offset in (*range(14, 64), *page_header_offsets, *offsets)
    ]
    for offset, data in damages + [(offset, bytes(4096)) for offset in range(0, len(content), 4096)]:
        directory = shutil.copytree(tmp_path / "intact", tmp_path / "damaged")
        (directory / name).write_bytes(content[:offset] + data + content[offset + len(data) :])
        found, lost_keys = read_values(directory, is_verified)
        assert found == {key: value for key, value in values.items() if key not in lost_keys}, offset
        assert all("outcome" in key and name == PRIMARY_NAME for key in lost_keys), offset
        if is_verified:
            write_archived_values(directory, {"k/lock/new": b"1"})
        lost_count += len(lost_keys)
        shutil.rmtree(directory)
    assert (lost_count > 0) == (name == PRIMARY_NAME)


@pytest.mark.parametrize("is_missing", [False, True])
def test_old_or_missing_file_is_rebuilt_and_two_are_corruption(tmp_path, is_missing):
    def roll_back_file(name):
        (directory / name).unlink()
        if not is_missing:
            shutil.copy(tmp_path / "old" / name, directory)

    directory, values = tmp_path / "state", {"k/lock/1": b"new", "k/submission/2": bytes(900)}
    write_archived_values(directory, {"k/lock/1": b"old"})
    shutil.copytree(directory, tmp_path / "old")
    write_archived_values(directory, values)
    for name in ARCHIVE_FILE_NAMES:
        roll_back_file(name)
        assert read_values(directory) == (values, [])
    for name in ARCHIVE_FILE_NAMES:
        roll_back_file(name)
    with pytest.raises(CorruptionError, match="missing, damaged or old copies"):
        read_values(directory)


def test_interrupted_rebuild_keeps_the_damaged_file(tmp_path, monkeypatch):
    async def rebuild_primary():
        async with open_store(tmp_path) as store:
            store.archive.files.damaged_names.add(PRIMARY_NAME)
            await store.repair_archive(verifies_files=False)

    write_archived_values(tmp_path, values := generate_values())
    with monkeypatch.context() as patch:
        patch.setattr(Path, "replace", mock.Mock(side_effect=OSError("injected")))
        with pytest.raises(StorageError, match="injected"):
            asyncio.run(rebuild_primary())
    assert read_values(tmp_path) == (values, [])


def test_archive_without_its_log_is_moved_aside(tmp_path):
    write_archived_values(tmp_path, generate_values())
    (tmp_path / DATABASE_FILE_NAME).unlink()
    assert read_values(tmp_path) == ({}, [])
    assert {path.name for path in (tmp_path / QUARANTINE_DIRECTORY_NAME).iterdir()} == {*ARCHIVE_FILE_NAMES}


def test_backup_during_moves_has_every_value(tmp_path):
    values = generate_values(count=20)

    async def back_up():
        async with open_store(tmp_path / "state") as store:
            for key, value in values.items():
                store.write(key, value)
            await archive_keys(store, ["k/outcome/0"])
            task = asyncio.create_task(asyncio.to_thread(back_up_store, tmp_path / "state", path))
            for key in values:
                await archive_keys(store, [key])
            await task

    path = tmp_path / "restored" / DATABASE_FILE_NAME
    path.parent.mkdir()
    asyncio.run(back_up())
    truncated_directory = shutil.copytree(path.parent, tmp_path / "truncated")
    assert read_values(path.parent, is_verified=True) == (values, [])
    assert {item.stat().st_mode & 0o777 for item in tmp_path.rglob("*.db")} == {0o600}
    os.truncate(truncated_directory / DATABASE_FILE_NAME, 20_000)
    with pytest.raises(StorageError, match="incomplete backup"):
        read_values(truncated_directory)


def test_log_and_file_shrink_after_their_keys_are_archived(tmp_path, monkeypatch):
    values = {f"k/submission/{index:0200}": bytes(600) for index in range(4000)}
    write_archived_values(tmp_path, values)
    path = tmp_path / DATABASE_FILE_NAME
    with path.open("rb") as file:
        assert read_headers(file.fileno())[0].log.size < 500_000
    monkeypatch.setattr(migrations, "MAX_FREE_BYTES", 1_000_000)
    assert path.stat().st_size > 30_000_000
    assert read_values(tmp_path) == (values, [])
    assert path.stat().st_size < 2_000_000


def test_sql_selects_what_the_filter_matches(tmp_path, monkeypatch):
    monkeypatch.setattr(search_blocks, "BLOCK_SIZE", 4)
    generator = random.Random(3)
    choose = generator.choice
    rows = [
        SessionRow(
            *(choose([1, 2]), float(choose(range(20))), generator.randbytes(32), choose(["Van", "50% 'É'"])),
            *(choose(["Q1", "Q2"]), choose(["done", "refused"]), generator.random(), choose("ab")),
        )
        for _ in range(80)
    ]
    options = {
        "limit": [1, 7],
        "before": [row.position for row in rows],
        "id_prefix": ["a", "A", "1g", rows[0].id.hex()[:5], rows[1].id.hex()],
        "topic": ["Van", "van"],
        "period": ["Q1"],
        "normalized_name": ["a"],
        "words": [("%",), ("é'", "q2"), ("refu",), ("_",), ("q",), ("van", "50"), ("van", "q1", "done")],
        "finished_since": [0.0, 0.5],
        "roster_versions": [(), (2,), (1, 2)],
    }
    with contextlib.closing(ArchiveFile.create_file(tmp_path / PRIMARY_NAME, is_mirror=False)) as file:
        file.commit_changes({row.id.hex(): ArchivedValue(b"", session=row) for row in rows}, 1, Codec())
        file.commit_changes({rows.pop().id.hex(): None}, 2, Codec())
        assert file.count_sessions()["done"] == sum(row.status == "done" for row in rows)
        for _ in range(2000):
            query = SessionFilter(
                **{name: choose(options[name]) for name in generator.sample([*options], choose([2, 3]))}
            )
            expected = query.sort_and_limit(list(filter(query.is_match, rows)))
            assert file.select_sessions(query)[::-1] == expected, query


@pytest.mark.parametrize("other_periods", [[], ["2027"], ["Jan"], ["Q1 2027"]])
def test_period_range_equals_a_slice_of_the_whole_topic(tmp_path, other_periods):
    generator = random.Random(4)
    periods = [f"{year}-{month}" for year in (2026, 2027) for month in range(1, 13)] * 2
    names = [
        (generator.choice(["van", "van", "reefer"]), period, generator.choice(["done", "done", "refused"]))
        for period in periods
    ]
    names += [("van", "undated", "refused"), *(("van", period, "done") for period in other_periods)]
    rows = [
        SessionRow(
            generator.choice([1, 2]), float(generator.randrange(9)), generator.randbytes(32), *name, 1.0, ""
        )
        for name in names
    ]
    history = PeriodRange("van", len(rows)).sort_and_limit(rows)
    assert (history == sorted(history)) == bool(other_periods)
    recent_rows, archived_rows = rows[:6], rows[3:]
    with contextlib.closing(ArchiveFile.create_file(tmp_path / PRIMARY_NAME, is_mirror=False)) as file:
        file.commit_changes(
            {row.id.hex(): ArchivedValue(b"", session=row) for row in archived_rows}, 1, Codec()
        )
        for stop, last in enumerate([*history, None], 1):
            query = PeriodRange("van", 3, last)
            assert query.sort_and_limit(file.select_periods(query) + recent_rows) == history[:stop][-3:]


@pytest.mark.parametrize(
    "statement", ["UPDATE search_blocks SET topics = 'vam'", "UPDATE sessions SET period_key = x'01'"]
)
def test_verification_finds_damage_to_a_derived_column(tmp_path, statement):
    row = SessionRow(1, 0.0, bytes(32), "van", "2027-01", "done", 1.0, "")
    with contextlib.closing(ArchiveFile.create_file(tmp_path / PRIMARY_NAME, is_mirror=False)) as file:
        file.commit_changes({"k": ArchivedValue(b"", session=row)}, 1, Codec())
        file.verify_content()
        file._connection.execute(statement)
        with pytest.raises(CorruptionError, match="lacks the row"):
            file.verify_content()


def test_large_archive_is_verified_weekly_and_not_after_each_start(tmp_path, monkeypatch):
    async def count_verifications(day, uptimes_seconds, lost_keys=()):
        clock = mock.Mock(
            monotonic=mock.Mock(side_effect=[0, *uptimes_seconds]), time=lambda: 1e9 + day * 86_400
        )
        monkeypatch.setattr(archiver, "time", clock)
        async with open_store(tmp_path, lost_keys) as store:
            store.archive.files.verify_files, node_archiver = mock.Mock(), archiver.Archiver(store)
            for _ in uptimes_seconds:
                await node_archiver._repair_archive()
            return store.archive.files.verify_files.call_count

    write_archived_values(tmp_path, generate_values())
    assert asyncio.run(count_verifications(0, [5, 10])) == 1
    monkeypatch.setattr(archiver, "SMALL_ARCHIVE_BYTES", 1000)
    runs = [(0, [5, 500]), (0, [5, 700, 800]), (6, [5, 700]), (8, [5]), (8, [700])]
    assert [asyncio.run(count_verifications(*run)) for run in runs] == [0, 1, 0, 0, 1]
    assert asyncio.run(count_verifications(9, [5, 10], lost_keys=["k/outcome/0"])) == 1


@pytest.mark.parametrize("excess_count", [0, 1])
def test_busy_node_archives_only_a_large_backlog(monkeypatch, excess_count):
    monkeypatch.setattr(archiver, "INTERVAL_SECONDS", 0)
    backlog_count = archiver.MAX_BUSY_SESSION_COUNT + excess_count
    monkeypatch.setattr(archiver, "count_recent_results", lambda *_: backlog_count)
    node_archiver = archiver.Archiver(mock.Mock(list_lost_keys=lambda prefix: []))
    node_archiver._repair_archive, node_archiver.archive_sessions = mock.AsyncMock(), mock.AsyncMock()
    is_busy = mock.Mock(side_effect=[True, InterruptedError])
    with pytest.raises(InterruptedError):
        asyncio.run(node_archiver.run(list, is_busy))
    expected_calls = [mock.call([], archiver.MAX_RETAINED_SESSION_COUNT)] * excess_count
    assert node_archiver.archive_sessions.call_args_list == expected_calls


def test_kind_of_key_without_archived_values_needs_no_query_until_one_is_archived(tmp_path):
    write_archived_values(tmp_path, {"k/1/outcome/a": b"outcome"})

    async def run():
        async with open_store(tmp_path) as store:
            assert store.read("k/1/entry/a") is None
            with mock.patch.object(ArchiveFile, "list_keys") as list_keys:
                with mock.patch.object(ArchiveFile, "read_value") as read_value:
                    store.delete_prefix("k/1/entry/b")
                    assert (store.read("k/1/entry/c"), store.list_keys("k/1/entry/")) == (None, [])
                assert list_keys.call_count == read_value.call_count == 0
            assert store.read("k/1/outcome/a") == b"outcome"
            store.write("k/1/entry/c", b"entry")
            await archive_keys(store, ["k/1/entry/c"])
            assert (store.read("k/1/entry/c"), store.list_keys("k/1/entry/")) == (b"entry", ["k/1/entry/c"])
            store.delete_prefix("k/1/entry/c")
            assert store.read("k/1/entry/c") is None

    asyncio.run(run())
