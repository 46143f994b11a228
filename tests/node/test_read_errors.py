"""A failed read proves no damage: the store tries the other copy, loses nothing, and recovers by itself."""

import asyncio
import contextlib
import errno
import itertools
import os
import random
import sqlite3
from pathlib import Path
from unittest import mock

import pytest

from peermean.cli.common import ExitCode
from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.storage import archive_repair, database, store
from peermean.storage.archive_file import ArchivedValue, ArchiveFile
from peermean.storage.backup import back_up_store
from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.migrations import open_database
from peermean.storage.store_format import (
    ARCHIVE_FILE_NAMES,
    PAGE_SIZE,
    CorruptionError,
    DamagedValueError,
    StorageError,
)
from tests.cli.support import run_command
from tests.node.test_archive import (
    MIRROR_NAME,
    PRIMARY_NAME,
    generate_values,
    open_store,
    read_values,
    write_archived_values,
)
from tests.node.test_database_damage import read_index
from tests.node.test_store import write_values


class FailingDisk:
    """Fails the reads for which `should_fail(file_name, offset)` holds. An SQL statement has offset 0."""

    def __init__(self, monkeypatch):
        self.should_fail = lambda name, offset: False
        self.sql_error = sqlite3.DatabaseError("database disk image is malformed")  # SQLite's form of EIO.
        disk, pread, connect = self, os.pread, sqlite3.connect

        def read_pages(descriptor, size, offset):
            """As in Linux, a read that reaches a bad page returns the bytes before it."""
            name = Path(os.readlink(f"/proc/self/fd/{descriptor}")).name
            if self.should_fail(name, offset):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            offsets = (
                range(offset + PAGE_SIZE, offset + size, PAGE_SIZE) if name == DATABASE_FILE_NAME else ()
            )
            end = next((item for item in offsets if self.should_fail(name, item)), offset + size)
            return pread(descriptor, end - offset, offset)

        class Connection(sqlite3.Connection):
            def execute(self, *arguments):
                if disk.should_fail(self.name, 0):
                    raise disk.sql_error
                return super().execute(*arguments)

        def connect_file(path, **options):
            connection = connect(path, factory=Connection, **options)
            connection.name = Path(str(path).partition("?")[0]).name
            return connection

        monkeypatch.setattr(os, "pread", read_pages)
        monkeypatch.setattr(sqlite3, "connect", connect_file)
        monkeypatch.setattr(database, "READ_RETRY_DELAY_SECONDS", 0)

    def fail_files(self, *names):
        self.should_fail = lambda name, _: name in names


@pytest.fixture
def disk(monkeypatch):
    return FailingDisk(monkeypatch)


@contextlib.contextmanager
def expect_retryable_error():
    with pytest.raises(StorageError) as error:
        yield
    assert not isinstance(error.value, CorruptionError)


@pytest.mark.parametrize("is_memory_error", [False, True])
@pytest.mark.parametrize("names", [ARCHIVE_FILE_NAMES, [PRIMARY_NAME]])
def test_archive_that_fails_for_a_while_loses_nothing(tmp_path, disk, names, is_memory_error):
    write_archived_values(tmp_path, values := generate_values())
    disk.sql_error = MemoryError() if is_memory_error else disk.sql_error

    async def run():
        async with open_store(tmp_path) as opened:
            disk.fail_files(*names)
            with contextlib.nullcontext() if MIRROR_NAME not in names else expect_retryable_error():
                assert opened.read("k/submission/0") == values["k/submission/0"]
            with expect_retryable_error():
                opened.read("k/outcome/0")
            for verifies_files in (False, True):
                with expect_retryable_error():
                    await opened.repair_archive(verifies_files)
            disk.fail_files()
            assert opened.read("k/outcome/0") == values["k/outcome/0"]
            await opened.repair_archive(verifies_files=False)
            assert (opened.error, opened.archive.files.repair_count) == (None, 0)

    asyncio.run(run())
    assert read_values(tmp_path) == (values, [])


def test_archive_that_is_unreadable_at_the_start_is_not_corrupt(tmp_path, disk):
    write_archived_values(tmp_path, values := generate_values())
    disk.fail_files(*ARCHIVE_FILE_NAMES)
    with expect_retryable_error():
        read_values(tmp_path)
    disk.fail_files()
    assert read_values(tmp_path) == (values, [])


@pytest.mark.parametrize("seed", range(12))
def test_random_read_errors_during_a_rebuild_lose_no_submission(tmp_path, disk, seed):
    write_archived_values(tmp_path, values := generate_values())
    (tmp_path / MIRROR_NAME).unlink()
    generator = random.Random(seed)
    disk.should_fail = lambda *_: generator.random() < 0.01 * (1 + seed)
    for _ in range(10):
        try:
            read_values(tmp_path)
        except StorageError as error:
            assert not isinstance(error, CorruptionError)  # noqa: PT017
    disk.fail_files()
    assert read_values(tmp_path) == (values, [])


def test_archive_file_that_stays_unreadable_is_rebuilt_and_kept(tmp_path, disk, monkeypatch):
    write_archived_values(tmp_path, values := generate_values())
    content, inode = (tmp_path / PRIMARY_NAME).read_bytes(), (tmp_path / PRIMARY_NAME).stat().st_ino
    monkeypatch.setattr(archive_repair, "UNREADABLE_TIMEOUT_SECONDS", 0)
    disk.should_fail = lambda name, _: name == PRIMARY_NAME and (tmp_path / name).stat().st_ino == inode
    outcome_keys = sorted(key for key in values if "outcome" in key)
    assert read_values(tmp_path) == ({key: values[key] for key in values.keys() - outcome_keys}, outcome_keys)
    assert (tmp_path / "archive.damaged").read_bytes() == content


def test_reads_of_a_damaged_archive_do_not_stop_the_store_and_one_repair_lists_all_losses(tmp_path):
    write_archived_values(tmp_path, values := generate_values())
    with (tmp_path / PRIMARY_NAME).open("r+b") as file:
        file.write(bytes(1024))
    outcome_keys = sorted(key for key in values if "outcome" in key)

    async def run():
        async with open_store(tmp_path) as opened:
            for key in outcome_keys[:3]:
                with expect_retryable_error():
                    opened.read(key)
            assert opened.error is None
            with pytest.raises(DamagedValueError) as error:
                await opened.repair_archive(verifies_files=False)
            assert error.value.archived_keys == outcome_keys

    asyncio.run(run())


def test_losses_of_a_rebuild_are_found_again_after_a_crash(tmp_path):
    write_archived_values(tmp_path, values := generate_values())
    (tmp_path / PRIMARY_NAME).unlink()

    async def list_losses():
        async with open_store(tmp_path) as opened:
            try:
                await opened.repair_archive(verifies_files=False)
            except DamagedValueError as error:
                return error.archived_keys

    outcome_keys = sorted(key for key in values if "outcome" in key)
    assert [asyncio.run(list_losses()) for _ in range(2)] == [outcome_keys] * 2
    assert read_values(tmp_path)[1] == outcome_keys
    assert not (tmp_path / "archive.unverified").exists()


@pytest.mark.parametrize("name", ARCHIVE_FILE_NAMES)
@pytest.mark.parametrize(
    "assignment",
    [
        *("status = 'dond'", "status = 'refused'", "topic = 'vam'", "period = '2027-09'", "id = x'07'"),
        *("id = 7", "announced_at = 9", "finished_at = 'x'", "period_key = x'00'", "search_text = ''"),
    ],
)
def test_damaged_session_row_changes_no_answer_and_is_repaired(tmp_path, name, assignment):
    rows = [
        SessionRow(1, float(index), bytes([index] * 32), "van", f"2027-0{index}", "done", float(index), "")
        for index in range(1, 6)
    ]
    prefixes = ("roster/01/finished/", "roster/02/finished/", "archive/session/")
    values = {prefixes[row.id[0] % 3] + row.id.hex(): ArchivedValue(b"1", session=row) for row in rows}

    async def archive_rows():
        async with open_store(tmp_path) as opened:
            await opened.archive_values(values)

    async def check_answers():
        async with open_store(tmp_path) as opened:
            for query in (SessionFilter(), SessionFilter(2), SessionFilter(words=("van",), topic="van")):
                assert opened.archive.select_sessions(query)[::-1] == query.sort_and_limit(rows)
            query = PeriodRange("van", 3)
            assert query.sort_and_limit(opened.archive.select_periods(query)) == rows[2:]
            with contextlib.suppress(StorageError):
                assert opened.archive.count_sessions() == {"done": len(rows), "refused": 0}
            await opened.repair_archive(verifies_files=False)
            assert opened.archive.files.repair_count == 1
            assert opened.archive.count_sessions() == {"done": len(rows), "refused": 0}

    asyncio.run(archive_rows())
    with contextlib.closing(sqlite3.connect(tmp_path / name)) as connection, connection:
        connection.execute(f"UPDATE sessions SET {assignment} WHERE period = '2027-03'")
    asyncio.run(check_answers())


def test_archive_is_read_and_backed_up_when_sqlite_cannot_create_its_index(tmp_path):
    write_archived_values(tmp_path / "state", values := generate_values())
    initialize = ArchiveFile.__init__

    def initialize_on_full_disk(file, path, is_mirror, options="mode=rw"):
        if path.parent.name == "state" and "immutable" not in options:
            raise StorageError("archive: disk I/O error")
        initialize(file, path, is_mirror, options)

    async def run():
        with mock.patch.object(ArchiveFile, "__init__", initialize_on_full_disk):
            back_up_store(tmp_path / "state", tmp_path / DATABASE_FILE_NAME)
            opened = store.Store(open_database(tmp_path / "state"), pytest.fail)
            assert {key: opened.read(key) for key in values} == values
        await opened.archive_values({"k/lock/new": ArchivedValue(b"1")})
        assert opened.read("k/lock/new") == b"1"
        await opened.close()

    asyncio.run(run())
    assert read_values(tmp_path) == (values, [])


def test_any_unreadable_page_of_the_log_store_loses_at_most_its_replaceable_value(tmp_path, disk):
    values = {"submission/1": bytes(9000), "lock/1": b"1", "outcome/1": bytes(600)}
    write_values(tmp_path, values)
    outcome_offset = read_index(tmp_path)["outcome/1"].offset
    for page_offset in range(0, (tmp_path / DATABASE_FILE_NAME).stat().st_size, PAGE_SIZE):
        disk.should_fail = lambda _, offset, page=page_offset: page <= offset < page + PAGE_SIZE
        with contextlib.closing(open_database(tmp_path)) as opened:
            assert opened.lost_keys == ["outcome/1"] * (page_offset == outcome_offset)
            assert all(opened.read(key) == values[key] for key in values.keys() - opened.lost_keys)


def test_unreadable_copies_of_a_submission_are_not_lost(tmp_path, disk):
    write_values(tmp_path, {"submission/1": bytes(9000)})
    copies = read_index(tmp_path)["submission/1"].extent.split_copies()
    with contextlib.closing(Database(tmp_path)) as opened:
        disk.should_fail = lambda _, offset: offset in (copy.offset + PAGE_SIZE for copy in copies)
        with expect_retryable_error():
            opened.read("submission/1")
    with expect_retryable_error():
        Database(tmp_path)
    disk.fail_files()
    with contextlib.closing(Database(tmp_path)) as opened:
        assert opened.read("submission/1") == bytes(9000)


def test_sporadic_read_errors_do_not_mark_an_intact_archive_as_damaged(tmp_path, disk, monkeypatch):
    """One read in 100 fails. A verification has hundreds of reads, so it always fails."""
    write_archived_values(tmp_path, generate_values())
    read_numbers = itertools.count(1)

    async def run():
        async with open_store(tmp_path) as opened:
            monkeypatch.setattr(ArchiveFile, "verify_content", mock.Mock(side_effect=CorruptionError("EIO")))
            disk.should_fail = lambda name, _: name in ARCHIVE_FILE_NAMES and next(read_numbers) % 100 == 0
            with contextlib.suppress(StorageError):
                await opened.repair_archive(verifies_files=True)
            assert (opened.archive.files.damaged_names, opened.archive.files.repair_count) == (set(), 0)

    asyncio.run(run())


def test_archive_that_sqlite_fails_to_read_is_backed_up_as_intact(tmp_path, disk, monkeypatch, caplog):
    write_archived_values(tmp_path / "state", values := generate_values())
    monkeypatch.setattr(ArchiveFile, "copy_to", mock.Mock(side_effect=CorruptionError("EIO")))
    back_up_store(tmp_path / "state", tmp_path / DATABASE_FILE_NAME)
    assert "damaged" not in caplog.text
    assert read_values(tmp_path) == (values, [])


def test_backup_command_fails_if_its_copy_lacks_a_value(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_command("init", "member", "--directory", ".", "--address", "member.example:7400")
    write_values(tmp_path / "state", {"submission/1": bytes(9000), "submission/2": bytes(9000)})
    offsets = [copy.offset for copy in read_index(tmp_path / "state")["submission/1"].extent.split_copies()]
    pread = os.pread

    def read_zeros(descriptor, size, offset):
        is_source = Path(os.readlink(f"/proc/self/fd/{descriptor}")).parent.name == "state"
        return bytes(size) if is_source and offset in offsets else pread(descriptor, size, offset)

    monkeypatch.setattr(os, "pread", read_zeros)
    output = run_command("node", "backup", DATABASE_FILE_NAME, expected_code=ExitCode.UNAVAILABLE)
    assert "submission/1" in output
    with contextlib.closing(open_database(tmp_path)) as opened:
        assert (opened.lost_keys, opened.read("submission/2")) == (["submission/1"], bytes(9000))


@pytest.mark.parametrize("failure_rate", [0.2, 0.3, 0.5])
def test_random_read_errors_at_the_start_lose_no_single_copy(tmp_path, disk, failure_rate):
    with contextlib.closing(Database(tmp_path)) as opened:
        opened.stage_transaction({f"k/outcome/{index}": bytes(3000) for index in range(300)})
        opened.commit()
        generator = random.Random(1)
        disk.should_fail = lambda *_: generator.random() < failure_rate
        verdicts = []
        for key in 50 * opened.list_keys():
            with contextlib.suppress(StorageError):
                verdicts.append(opened._is_value_lost(key))
    assert set(verdicts) == {False}


@pytest.mark.parametrize("failure_rate", [0.005, 0.01])
def test_bad_sector_prevents_no_start_if_other_reads_rarely_fail(tmp_path, disk, failure_rate):
    with contextlib.closing(Database(tmp_path)) as opened:
        opened.stage_transaction({f"k/outcome/{index}": bytes(3000) for index in range(300)})
        opened.commit()
    bad_offset, generator = read_index(tmp_path)["k/outcome/7"].offset, random.Random(1)
    disk.should_fail = lambda _, offset: offset == bad_offset or generator.random() < failure_rate
    with contextlib.closing(Database(tmp_path)) as opened:
        assert opened.lost_keys == ["k/outcome/7"]
