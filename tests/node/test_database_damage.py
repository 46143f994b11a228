"""Damage anywhere in the file loses at most the replaceable value that it hits, and that loss is reported."""

import os
import random
from contextlib import closing

import pytest

from peermean.storage import database as database_module
from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.store_format import PAGE_SIZE, read_headers, read_log
from tests.node.test_database import commit_values, record_synchronized_images, write_image

REPLACEABLE_KEYS = ("roster/outcome/1", "lock/history/2/3/record")


@pytest.fixture(autouse=True)
def use_small_logs_without_synchronization(monkeypatch):
    monkeypatch.setattr(database_module, "MIN_FREE_LOG_BYTES", 3000)
    monkeypatch.setattr(database_module, "_sync_data", lambda descriptor: None)
    monkeypatch.setattr(database_module, "sync_directory", lambda directory: None)


def create_images(directory, monkeypatch):
    """Return the values, and the file after a kill and after a power loss that follow the last commit."""
    generator = random.Random(1)
    transactions = [
        {"lock/1": 20, "lock/summary/1": 600, "roster/submission/2": 600, REPLACEABLE_KEYS[0]: 600},
        {"roster/witness/own": 30, REPLACEABLE_KEYS[1]: 600},
        {"roster/submission/2": 700, "roster/unfinished/2": 100},
    ]
    expected = {}
    with closing(Database(directory)) as database, monkeypatch.context() as patch:
        images = record_synchronized_images(patch, database.path)
        for sizes in transactions:
            values = {key: generator.randbytes(size) for key, size in sizes.items()}
            commit_values(database, values)
            expected |= values
    return expected, {"kill": database.path.read_bytes(), "power loss": images[-1]}


def read_state(directory):
    with closing(Database(directory)) as database:
        values = {key: database.read(key) for key in database.list_keys() if key not in database.lost_keys}
        return values, database.lost_keys, database.repair_count


def read_index(directory):
    with (directory / DATABASE_FILE_NAME).open("rb") as file:
        return read_log(file.fileno(), read_headers(file.fileno())[0]).index


def flip_bit(path, offset, bit=0):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << bit]), offset)


@pytest.mark.parametrize("crash", ["kill", "power loss"])
def test_bit_flip_in_any_byte_loses_only_a_replaceable_value_that_it_hits(tmp_path, monkeypatch, crash):
    expected, images = create_images(tmp_path, monkeypatch)
    image, index = images[crash], read_index(tmp_path)
    ranges = {key: range(index[key].offset, index[key].offset + index[key].size) for key in REPLACEABLE_KEYS}
    offsets = [offset for offset in range(len(image)) if any(image[offset : offset + 8]) or offset % 97 == 0]
    repair_count = 0
    for offset in offsets:
        with (tmp_path / DATABASE_FILE_NAME).open("r+b") as file:
            file.write(image)
        flip_bit(tmp_path / DATABASE_FILE_NAME, offset, offset % 8)
        expected_lost_keys = [key for key in REPLACEABLE_KEYS if offset in ranges[key]]
        values, lost_keys, count = read_state(tmp_path)
        assert lost_keys == expected_lost_keys, offset
        assert values == {key: value for key, value in expected.items() if key not in lost_keys}, offset
        repair_count += count
    assert repair_count > 2 * (600 + 700)


@pytest.mark.parametrize("crash", ["kill", "power loss"])
def test_each_destroyed_page_is_repaired_before_the_next_is_destroyed(tmp_path, monkeypatch, crash):
    expected, images = create_images(tmp_path, monkeypatch)
    path = write_image(tmp_path, images[crash]) / DATABASE_FILE_NAME
    for offset in range(0, len(images[crash]), PAGE_SIZE):
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"\xff" * PAGE_SIZE, offset)
        values, lost_keys, _ = read_state(tmp_path)
    assert lost_keys == list(REPLACEABLE_KEYS)
    assert values == {key: value for key, value in expected.items() if key not in REPLACEABLE_KEYS}


def test_power_loss_and_damage_to_both_copies_of_the_last_submission_is_reported(tmp_path, monkeypatch):
    expected, images = create_images(tmp_path, monkeypatch)
    path = write_image(tmp_path, images["power loss"]) / DATABASE_FILE_NAME
    for offset, _ in read_index(tmp_path)["roster/submission/2"].extent.split_copies():
        flip_bit(path, offset)
    del expected["roster/submission/2"]
    assert read_state(tmp_path) == (expected, ["roster/submission/2"], 0)


@pytest.mark.parametrize("copy_index", range(2))
def test_read_repairs_a_copy_that_was_damaged_after_opening(tmp_path, monkeypatch, copy_index):
    expected, _ = create_images(tmp_path, monkeypatch)
    with closing(Database(tmp_path)) as database:
        flip_bit(
            database.path, read_index(tmp_path)["lock/summary/1"].extent.split_copies()[copy_index].offset
        )
        assert (database.read("lock/summary/1"), database.repair_count) == (expected["lock/summary/1"], 1)
    assert read_state(tmp_path) == (expected, [], 0)


def test_lost_key_survives_a_checkpoint_and_a_backup(tmp_path, monkeypatch):
    directory = tmp_path / "state"
    expected, _ = create_images(directory, monkeypatch)
    flip_bit(directory / DATABASE_FILE_NAME, read_index(directory)[REPLACEABLE_KEYS[0]].offset)
    with closing(Database(directory)) as database:
        commit_values(database, {}, is_checkpoint=True)
    back_up_database(directory, tmp_path / DATABASE_FILE_NAME)
    del expected[REPLACEABLE_KEYS[0]]
    assert read_state(tmp_path) == read_state(directory) == (expected, [REPLACEABLE_KEYS[0]], 0)


@pytest.mark.parametrize(
    "name", ["entry/shares/record/1", "entry/offsets/record/1", "scratch/1/manifest/value"]
)
def test_share_or_vote_survives_a_damaged_copy(tmp_path, name):
    """Otherwise the same damage on many nodes would lose an acknowledged input."""
    values = {f"roster/0011223344556677/{name}": bytes(600)}
    with closing(Database(tmp_path)) as database:
        commit_values(database, values)
    (location,) = read_index(tmp_path).values()
    flip_bit(tmp_path / DATABASE_FILE_NAME, location.offset)
    assert read_state(tmp_path) == (values, [], 1)
