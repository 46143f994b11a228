"""Damage to both copies of the header or of a log record leaves a state that the store has had."""

import os
import random
from contextlib import closing

import pytest

from peermean.storage.database import DATABASE_FILE_NAME, QUARANTINE_DIRECTORY_NAME, Database
from peermean.storage.migrations import open_database
from peermean.storage.store_format import (
    HEADER_EXTENT,
    PAGE_SIZE,
    CorruptionError,
    encode_record,
    read_headers,
)
from peermean.store_keys import OWN_KEY, RESTORED_KEY
from tests.node.test_database import commit_values, write_image

SNAPSHOT = {OWN_KEY: b"record", "lock/period": b"held", "submission/1": os.urandom(9000)} | {
    f"key/{index}": os.urandom(400) for index in range(40)
}
TRANSACTIONS = [{"first": b"a damaged record", "key/0": None}, {"second": b"a later record"}]
MARK = {RESTORED_KEY: b"1"}
EMPTY_RECORD_SIZE = len(encode_record(bytes(16), {"padding": b""}))


def create_store(directory):
    """Return the file's content, the extents of the log's copies, and the state after each transaction."""
    states = [{}]
    with closing(Database(directory)) as database:
        for values in (SNAPSHOT, *TRANSACTIONS):
            commit_values(database, values)
            states.append({key: value for key, value in (states[-1] | values).items() if value is not None})
    with database.path.open("rb") as file:
        return bytearray(file.read()), read_headers(file.fileno())[0].log.split_copies(), states[1:]


def reopen_store(directory, content):
    write_image(directory, content)
    with closing(open_database(directory)) as database:
        values = {key: database.read(key) for key in database.list_keys()}
        commit_values(database, {"next": bytes(9000)})
    with closing(open_database(directory)) as database:
        assert {key: database.read(key) for key in database.list_keys()} == values | {"next": bytes(9000)}
    return values


@pytest.mark.parametrize("copy_count", [1, 2])
def test_damaged_log_record_loses_no_earlier_value(tmp_path, copy_count):
    content, _, states = create_store(tmp_path)
    content = content.replace(b"a damaged record", b"A DAMAGED RECORD", copy_count)
    assert reopen_store(tmp_path, content) == (states[-1] if copy_count == 1 else states[0] | MARK)
    if copy_count == 2:
        assert (tmp_path / QUARANTINE_DIRECTORY_NAME / DATABASE_FILE_NAME).read_bytes() == content


def test_lost_headers_lose_no_value(tmp_path):
    content, _, states = create_store(tmp_path)
    content[: HEADER_EXTENT.size] = bytes(HEADER_EXTENT.size)
    assert reopen_store(tmp_path, content) == states[-1] | MARK


@pytest.mark.parametrize("copy_count", [1, 2])
def test_record_that_starts_a_page_does_not_pass_for_a_damaged_snapshot(tmp_path, copy_count):
    with closing(Database(tmp_path)) as database, database.path.open("rb") as file:
        commit_values(database, SNAPSHOT)
        while (header := read_headers(file.fileno())[0]).durable_log_size % PAGE_SIZE:
            padding_size = -(header.durable_log_size + EMPTY_RECORD_SIZE) % PAGE_SIZE
            commit_values(database, {"padding": bytes(min(padding_size, 200))})
        commit_values(database, {OWN_KEY: b"the latest record"})
    content = bytearray(database.path.read_bytes())
    for offset in 0, PAGE_SIZE, *(extent.offset for extent in header.log.split_copies()[:copy_count]):
        content[offset : offset + PAGE_SIZE] = bytes(PAGE_SIZE)
    with pytest.raises(CorruptionError):
        reopen_store(tmp_path, content)


@pytest.mark.parametrize("pages", [(0, 1), (1, 0), (3, 1), (0, 3)])
def test_different_pages_of_one_record_lose_no_value(tmp_path, pages):
    content, extents, states = create_store(tmp_path)
    for extent, page in zip(extents, pages, strict=True):
        content[extent.offset + page * PAGE_SIZE + 100] ^= 1
    assert reopen_store(tmp_path, content) == states[-1] | MARK


def test_store_without_a_readable_snapshot_stays_unchanged(tmp_path):
    content, extents, _ = create_store(tmp_path)
    for extent in extents:
        content[extent.offset + 100] ^= 1
    with pytest.raises(CorruptionError):
        reopen_store(tmp_path, content)
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [content]


@pytest.mark.parametrize("seed", range(30))
def test_random_damage_never_yields_a_state_that_the_store_has_not_had(tmp_path, seed):
    (content, extents, states), generator = create_store(tmp_path), random.Random(seed)
    end = content.index(b"a later record") - extents[0].offset
    for extent in extents:
        content[extent.offset + end - int(generator.uniform(0, 1) ** 4 * 80)] ^= 1
    if seed % 2:
        content[: HEADER_EXTENT.size] = generator.randbytes(HEADER_EXTENT.size)
    values = reopen_store(tmp_path, content)
    assert values == states[-1] or values in [state | MARK for state in states]
