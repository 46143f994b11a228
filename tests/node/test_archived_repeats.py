"""The repeat check finds a summary in either tier of the store, without reading the archived ones."""

import asyncio
import os
from collections import deque
from unittest import mock

import msgspec
import numpy as np
import pytest

from peermean.node.archive.archiver import Archiver
from peermean.node.runtime.host import NodeHost
from peermean.protocol.sessions.repeats import FILTER_PREFIX, SUMMARY_PREFIX, RepeatSearch
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.repeats.differencing import is_repeat, summarize_submission
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.storage import store_format
from peermean.storage.backup import back_up_store
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.store_format import StorageError
from tests.node.test_archive import open_store
from tests.node.test_database_damage import flip_bit, read_index

SPEC = SessionSpec("van", "1", [LaneSpec(f"lane {index}", 0, 99_999) for index in range(200)])
NEW_SESSION_ID = b"\xff" * 32
RECORD_SIZE = 16


@pytest.fixture(autouse=True)
def limit_filter_size(monkeypatch):
    monkeypatch.setattr("peermean.statistics.repeats.repeat_filter.MAX_FILTER_BYTES", 2500)


def generate_summary(seed):
    generator = np.random.default_rng(seed)
    return summarize_submission(
        SPEC, Submission(generator.random(200) < 0.3, generator.integers(10**5, 10**6, 200))
    )


def write_summaries(store, seeds):
    summaries = {f"{SUMMARY_PREFIX}{seed:064x}/1": generate_summary(seed) for seed in seeds}
    for key, summary in summaries.items():
        store.write(key, summary)
    return summaries


def create_search(store):
    return RepeatSearch(NodeHost(mock.Mock(roster_id=b""), store, mock.Mock(), None, None))


async def archive_summaries(store):
    await Archiver(store).archive_sessions([], retained_count=0)


def test_every_repeat_is_found_after_a_restart_and_new_data_reads_no_archived_summary(tmp_path):
    async def run_test():
        summaries = {}
        for start in range(0, 60, 4):
            async with open_store(tmp_path) as store:
                await archive_summaries(store)
                summaries |= write_summaries(store, range(start, start + 4))
        async with open_store(tmp_path) as store:
            assert len(store.list_keys(FILTER_PREFIX)) > 5
            assert len(store.list_recent_keys(FILTER_PREFIX)) <= 2
            search = create_search(store)
            with mock.patch.object(store, "read", wraps=store.read) as read:
                assert search.find_repeat(NEW_SESSION_ID, generate_summary(99)) is None
            assert [call.args[0] for call in read.mock_calls if call.args[0] in summaries] == [*summaries][
                -4:
            ]
            for index, (key, summary) in enumerate(summaries.items()):
                assert search.find_repeat(index.to_bytes(32), summary) is None
                assert search.find_repeat(NEW_SESSION_ID, summary) == key
                single_lane = summary[-RECORD_SIZE:]
                deque(search.prepare_search(NEW_SESSION_ID, single_lane))
                assert is_repeat(single_lane, summaries[search.find_repeat(NEW_SESSION_ID, single_lane)])

    asyncio.run(run_test())


@pytest.mark.parametrize("step_count", range(12))
def test_summary_that_is_archived_between_the_steps_is_found(tmp_path, step_count):
    async def run_test():
        async with open_store(tmp_path) as store:
            write_summaries(store, range(19))
            await archive_summaries(store)
            (key, summary), *_ = write_summaries(store, range(19, 40)).items()
            steps = (search := create_search(store)).prepare_search(NEW_SESSION_ID, summary)
            for _ in range(step_count):
                next(steps)
            await archive_summaries(store)
            deque(steps)
            assert search.find_repeat(NEW_SESSION_ID, summary) == key

    asyncio.run(run_test())


def test_failed_pass_changes_no_filter_and_a_lost_filter_is_not_overwritten(tmp_path):
    async def run_test():
        async with open_store(tmp_path) as store:
            write_summaries(store, range(2))
            with (
                mock.patch.object(store.archive, "commit_changes", side_effect=StorageError),
                pytest.raises(StorageError),
            ):
                await archive_summaries(store)
            assert store.list_keys(FILTER_PREFIX) == []
            await archive_summaries(store)
            lost_keys = store.list_keys(FILTER_PREFIX)
        for copy in read_index(tmp_path)[lost_keys[0]].extent.split_copies():
            flip_bit(tmp_path / DATABASE_FILE_NAME, copy.offset)
        async with open_store(tmp_path) as store:
            write_summaries(store, [2])
            await archive_summaries(store)
            assert store.list_lost_keys(FILTER_PREFIX) == lost_keys != []

    asyncio.run(run_test())


def assert_repeats_are_found(store, summaries):
    assert store.list_lost_keys("") == []
    search = create_search(store)
    assert [search.find_repeat(NEW_SESSION_ID, summary) for summary in summaries.values()] == [*summaries]
    assert search.find_repeat(NEW_SESSION_ID, generate_summary(99)) is None


async def run_archiver_once(store):
    """Run it until it waits for its first pass."""
    with (
        mock.patch("peermean.node.archive.archiver.INTERVAL_SECONDS", 0),
        pytest.raises(InterruptedError),
    ):
        await Archiver(store).run(list, mock.Mock(side_effect=InterruptedError))


@pytest.mark.parametrize("lost_indexes", [[0], [-1], [0, 1, -1]])
def test_lost_filters_are_rebuilt_from_the_archived_summaries(tmp_path, lost_indexes):
    async def run_test():
        async with open_store(tmp_path) as store:
            summaries = write_summaries(store, range(40))
            await archive_summaries(store)
            filter_keys = store.list_keys(FILTER_PREFIX)
        index = read_index(tmp_path)
        for lost_index in lost_indexes:
            for copy in index[filter_keys[lost_index]].extent.split_copies():
                flip_bit(tmp_path / DATABASE_FILE_NAME, copy.offset)
        async with open_store(tmp_path) as store:
            assert len(store.list_lost_keys(FILTER_PREFIX)) == len(lost_indexes)
            await run_archiver_once(store)
            assert_repeats_are_found(store, summaries)
            summaries |= write_summaries(store, range(40, 50))
            await archive_summaries(store)
            assert_repeats_are_found(store, summaries)

    asyncio.run(run_test())


async def commit_writes(store):
    store.call_when_durable((is_durable := asyncio.Event()).set)
    await is_durable.wait()


async def damage_log_after_pass(directory, is_first_pass, later_count=20):
    """Return the stored summaries. The log is readable only up to the start of the pass."""
    async with open_store(directory) as store:
        summaries = write_summaries(store, range(2))
        if not is_first_pass:
            await archive_summaries(store)
        summaries |= write_summaries(store, range(2, 4))
    async with open_store(directory) as store:
        store.write("snapshot", b"")  # The first commit starts a new log.
        await commit_writes(store)
        await archive_summaries(store)
        for index in range(later_count):  # These values reuse the pages that the pass has freed.
            await commit_writes(store)
            store.write(f"later/{index}", bytes(1000))
        store.abort()
    with (directory / DATABASE_FILE_NAME).open("r+b") as file:
        header = store_format.read_headers(file.fileno())[0]
        offset = store_format.read_log(file.fileno(), header).content.index(header.marker, 1)
        for extent in header.log.split_copies():
            os.pwrite(file.fileno(), bytes(30), extent.offset + offset)
    return summaries


def test_log_that_is_salvaged_after_a_pass_loses_no_archived_value(tmp_path):
    async def run_test():
        summaries = await damage_log_after_pass(directory := tmp_path / "state", is_first_pass=False)
        async with open_store(directory) as store:
            assert {key.split("/")[1] for key in store._database.lost_keys} == {"summary", "repeat-filter"}
            await run_archiver_once(store)
            assert_repeats_are_found(store, summaries)
        assert back_up_store(directory, tmp_path / "backup") == []

    asyncio.run(run_test())


def damage_value(directory, key):
    """The log may have a damaged record, before which it must list `key`."""
    with (directory / DATABASE_FILE_NAME).open("rb") as file:
        header = store_format.read_headers(file.fileno())[0]
        log = store_format.read_log(file.fileno(), msgspec.structs.replace(header, durable_log_size=0))
    for copy in log.index[key].extent.split_copies():
        flip_bit(directory / DATABASE_FILE_NAME, copy.offset)


def test_salvage_that_loses_a_summary_but_no_filter_misses_no_repeat(tmp_path):
    async def run_test():
        summaries = await damage_log_after_pass(tmp_path, is_first_pass=False, later_count=1)
        damage_value(tmp_path, max(summaries))
        async with open_store(tmp_path) as store:
            assert store._database.lost_keys == [max(summaries)]
            await run_archiver_once(store)
            assert_repeats_are_found(store, summaries)
            await archive_summaries(store)
            assert_repeats_are_found(store, summaries)
            assert store.read(store_format.SALVAGED_KEY) is None

    asyncio.run(run_test())


def test_kill_after_a_pass_does_not_replace_a_lost_value_with_its_archived_predecessor(tmp_path):
    key = "lock/exposure/set/0"

    async def run_test():
        async with open_store(tmp_path) as store:
            store.write(key, b"old" * 1000)
            await archive_summaries(store)
            store.write(key, b"new" * 1000)
        damage_value(tmp_path, key)
        async with open_store(tmp_path) as store:
            write_summaries(store, range(2))
            await archive_summaries(store)
            store.abort()
        async with open_store(tmp_path) as store:
            assert store.archive.has_later_commit()
            assert (store.list_lost_keys(""), store.read(key)) == ([key], None)

    asyncio.run(run_test())
