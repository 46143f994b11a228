"""A share takes an eighth more than its size, and survives the loss of any one page."""

import os
import random
from contextlib import closing

import pytest

from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.store_format import PAGE_SIZE, TAG_SIZE, CorruptionError, StorageError
from tests.node.test_database_damage import flip_bit, read_index, read_state
from tests.node.test_read_errors import FailingDisk
from tests.node.test_store import write_values

KEY = "roster/0011223344556677/entry/shares/record/1"
SIZES = [600, PAGE_SIZE - TAG_SIZE + 1, 8 * PAGE_SIZE - TAG_SIZE, 9 * PAGE_SIZE, 100_001]


def write_share(directory, size):
    write_values(directory, values := {KEY: random.Random(size).randbytes(size)})
    location = read_index(directory)[KEY]
    return values, range(location.offset, sum(location.extent), PAGE_SIZE)


def test_share_takes_an_eighth_more_than_its_size(tmp_path):
    _, page_offsets = write_share(tmp_path, 800 * PAGE_SIZE - TAG_SIZE)
    assert len(page_offsets) == 900


@pytest.mark.parametrize("size", SIZES)
def test_each_destroyed_page_is_repaired_before_the_next_is_destroyed(tmp_path, size):
    values, page_offsets = write_share(tmp_path, size)
    for offset in page_offsets:
        with (tmp_path / DATABASE_FILE_NAME).open("r+b") as file:
            os.pwrite(file.fileno(), os.urandom(PAGE_SIZE), offset)
        assert read_state(tmp_path)[:2] == (values, [])
    assert read_state(tmp_path) == (values, [], 0)


@pytest.mark.parametrize("size", SIZES)
def test_any_unreadable_page_loses_nothing(tmp_path, monkeypatch, size):
    (values, page_offsets), disk = write_share(tmp_path, size), FailingDisk(monkeypatch)
    for page_offset in page_offsets:
        disk.should_fail = lambda _, offset, page=page_offset: page <= offset < page + PAGE_SIZE
        assert read_state(tmp_path)[:2] == (values, [])


def test_two_unreadable_stripes_prove_no_damage(tmp_path, monkeypatch):
    (values, page_offsets), disk = write_share(tmp_path, 5 * PAGE_SIZE), FailingDisk(monkeypatch)
    with closing(Database(tmp_path)) as database:
        disk.should_fail = lambda _, offset: offset in page_offsets[1:3]
        with pytest.raises(StorageError) as error:
            database.read(KEY)
        assert not isinstance(error.value, CorruptionError)
        disk.fail_files()
        assert database.read(KEY) == values[KEY]


def test_two_damaged_stripes_are_reported_as_a_lost_key(tmp_path):
    _, page_offsets = write_share(tmp_path, 5 * PAGE_SIZE)
    for offset in page_offsets[:2]:
        flip_bit(tmp_path / DATABASE_FILE_NAME, offset)
    assert read_state(tmp_path) == ({}, [KEY], 0)
