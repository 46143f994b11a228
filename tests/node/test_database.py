import itertools
import os
import random
from contextlib import closing

import pytest

from peermean.errors import ConflictError
from peermean.storage import backup, store_format
from peermean.storage import database as database_module
from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME, Database, quarantine_database
from peermean.storage.store_format import COPY_COUNT, PAGE_SIZE, CorruptionError

SECTOR_SIZE = 512


def commit_values(database, values, is_checkpoint=False):
    database.stage_transaction(values, is_checkpoint)
    database.commit()


def read_values(directory):
    with closing(Database(directory)) as database:
        return {key: database.read(key) for key in database.list_keys()}


def write_image(directory, content):
    directory.mkdir(exist_ok=True)
    (directory / DATABASE_FILE_NAME).write_bytes(content)
    return directory


def record_synchronized_images(patch, path):
    """Return a list that starts with the content of `path`, and gains it again at each `fdatasync`."""
    images = [path.read_bytes()]
    patch.setattr(database_module, "_sync_data", lambda descriptor: images.append(path.read_bytes()))
    return images


def mix_sectors(generator, old_image, new_image):
    """Return the file after a power loss, where each sector is from `old_image` or `new_image`."""
    old_image, new_probability = old_image.ljust(len(new_image), b"\0"), generator.choice((0.1, 0.5, 0.95))
    return b"".join(
        (new_image if generator.random() < new_probability else old_image)[offset : offset + SECTOR_SIZE]
        for offset in range(0, len(new_image), SECTOR_SIZE)
    )


@pytest.mark.parametrize("seed", range(4))
def test_power_loss_leaves_the_state_before_or_after_the_transaction(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(database_module, "MIN_FREE_LOG_BYTES", 3000)
    generator, state = random.Random(seed), {}
    with closing(Database(tmp_path)) as database:
        for _ in range(60):
            values = {
                key: generator.choice((None, generator.randbytes(generator.choice((0, 400, 4080, 9000)))))
                for key in generator.sample("abcdefghijkl", generator.randint(1, 5))
            }
            new_state = {key: value for key, value in (state | values).items() if value is not None}
            with monkeypatch.context() as patch:
                images = record_synchronized_images(patch, database.path)
                commit_values(database, values, is_checkpoint=generator.random() < 0.1)
            for old_image, new_image in 2 * list(itertools.pairwise(images)):
                size = generator.choice((len(old_image), len(new_image)))
                image = mix_sectors(generator, old_image, new_image)[:size]
                assert read_values(write_image(tmp_path / "crashed", image)) in (state, new_state)
            assert read_values(write_image(tmp_path / "crashed", images[-1])) == new_state
            state = new_state


@pytest.mark.parametrize("added_count", [0, 1000], ids=["reused log", "larger log"])
def test_first_transaction_completes_an_interrupted_erasure(tmp_path, monkeypatch, added_count):
    with closing(Database(tmp_path)) as database, monkeypatch.context() as patch:
        commit_values(database, {"seed": b"secret"})
        images = record_synchronized_images(patch, database.path)
        commit_values(database, {"seed": None}, is_checkpoint=True)
    assert b"secret" in images[-2]
    with closing(Database(write_image(tmp_path, images[-2]))) as database:
        commit_values(database, {str(index): bytes(100) for index in range(added_count)})
        assert b"secret" not in database.path.read_bytes()


def test_snapshot_of_an_interrupted_checkpoint_into_a_larger_log_is_erased(tmp_path, monkeypatch):
    with closing(Database(tmp_path)) as database, monkeypatch.context() as patch:
        commit_values(database, {"seed": b"secret"})
        commit_values(database, {}, is_checkpoint=True)
        images = record_synchronized_images(patch, database.path)
        commit_values(database, {str(index): bytes(100) for index in range(1000)}, is_checkpoint=True)
    for image in images:
        with closing(Database(write_image(tmp_path, image))) as database:
            commit_values(database, {"seed": None}, is_checkpoint=True)
            assert b"secret" not in database.path.read_bytes()


def test_logs_are_zero_beyond_the_snapshot_after_every_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(database_module, "MIN_FREE_LOG_BYTES", 3000)
    generator = random.Random(1)
    with closing(Database(tmp_path)) as database:
        for _ in range(40):
            size = generator.choice((1, 500, 5000))
            commit_values(database, {str(index): generator.randbytes(size) for index in range(50)})
            commit_values(database, {}, is_checkpoint=True)
            content, header = database.path.read_bytes(), database._header
            for log, used_size in ((header.log, header.durable_log_size), (header.spare_log, 0)):
                for offset, copy_size in log.split_copies():
                    assert not any(content[offset + used_size : offset + copy_size])


def test_pages_of_deleted_values_are_reused(tmp_path):
    with closing(Database(tmp_path)) as database:
        for index in range(100):
            values = {f"shares/{index}": bytes(100_000), f"shares/{index - 3}": None}
            commit_values(database, values | {f"outcome/{index}": bytes(8000)})
            commit_values(database, {f"submission/{index}": bytes(4000)})
        assert database.path.stat().st_size < 2 * (100 * 12_000 + 3 * 100_000)


@pytest.mark.parametrize(
    "damaged_text", [b"peermean store", b"in the snapshot", b"in a record", b"in the last record"]
)
def test_damage_to_both_copies_is_found_on_opening_and_can_be_quarantined(tmp_path, damaged_text):
    with closing(Database(tmp_path)) as database:
        for value in (b"in the snapshot", b"in a record", b"in the last record"):
            commit_values(database, {"key": value})
    write_image(tmp_path, database.path.read_bytes().replace(damaged_text, damaged_text.upper()))
    with pytest.raises(CorruptionError):
        Database(tmp_path)
    assert (quarantine_database(tmp_path) / DATABASE_FILE_NAME).exists()
    assert read_values(tmp_path) == {}


def test_zeroed_page_of_confirmed_records_is_not_taken_for_the_end_of_the_log(tmp_path):
    with closing(Database(tmp_path)) as database:
        for index in range(15):
            commit_values(database, {"key": b"revision %d" % index + bytes(400)})
    content = bytearray(database.path.read_bytes())
    for _ in range(COPY_COUNT):
        assert read_values(write_image(tmp_path, content))["key"].startswith(b"revision 14")
        offset = content.index(b"revision 14") // PAGE_SIZE * PAGE_SIZE
        content[offset : offset + PAGE_SIZE] = bytes(PAGE_SIZE)
    with pytest.raises(CorruptionError):
        Database(write_image(tmp_path, content))


def test_damaged_value_of_the_last_commit_does_not_restore_the_replaced_value(tmp_path):
    with closing(Database(tmp_path)) as database:
        commit_values(database, {"submission": b"replaced"})
        commit_values(database, {"submission": bytes(3000)})
    content = bytearray(database.path.read_bytes())
    content[-PAGE_SIZE] ^= 1
    content[-2 * PAGE_SIZE] ^= 1
    with pytest.raises(CorruptionError):
        read_values(write_image(tmp_path, content))


@pytest.mark.parametrize("size", [0, 5000, 20_000])
def test_truncated_file_is_found_on_opening(tmp_path, size):
    with closing(Database(tmp_path)) as database:
        commit_values(database, {"key": b"value"})
    os.truncate(database.path, size)
    with pytest.raises(CorruptionError):
        Database(tmp_path)


def test_newer_format_version_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(store_format, "FORMAT_VERSION", 99)
        Database(tmp_path).close()
    with pytest.raises(ConflictError, match="format version 99"):
        Database(tmp_path)


def test_backup_is_one_committed_state_although_pages_are_reused_during_it(tmp_path, monkeypatch):
    initial = {key: os.urandom(5000) for key in "abc"} | {"counter": b"1"}
    pending = [{"a": None, "b": None, "c": None}, {"b": os.urandom(20_000), "c": b"small", "counter": b"2"}]
    expected = pending[-1]

    def read_value_and_commit(*arguments):
        value = store_format.read_value(*arguments)
        while pending:
            commit_values(database, pending.pop(0))
        return value

    with closing(Database(tmp_path / "state")) as database, monkeypatch.context() as patch:
        commit_values(database, initial | {"deleted after its copy": os.urandom(5000)})
        pending[0]["deleted after its copy"] = None
        patch.setattr(backup, "read_value", read_value_and_commit)
        back_up_database(tmp_path / "state", tmp_path / DATABASE_FILE_NAME)
    assert read_values(tmp_path) == expected
    assert (tmp_path / DATABASE_FILE_NAME).stat().st_mode & 0o077 == 0


def test_backup_includes_every_commit_that_preceded_it(tmp_path, monkeypatch):
    pending = [{"shares": None}, {"other shares": bytes(5000)}]
    read_data = os.pread

    def read_data_and_commit(*arguments):
        data = read_data(*arguments)
        while pending and b"corrected" in data:
            commit_values(database, pending.pop(0))
        return data

    with closing(Database(tmp_path / "state")) as database, monkeypatch.context() as patch:
        commit_values(database, {"submission": b"replaced"})
        commit_values(database, {"submission": b"corrected", "shares": bytes(5000)})
        patch.setattr(os, "pread", read_data_and_commit)
        back_up_database(tmp_path / "state", tmp_path / DATABASE_FILE_NAME)
    assert not pending
    assert read_values(tmp_path)["submission"] == b"corrected"


def test_backup_of_a_damaged_store_fails_without_output(tmp_path):
    with pytest.raises(CorruptionError):
        back_up_database(write_image(tmp_path / "state", b"\xff" * 20_000), tmp_path / "backup.db")
    assert [path.name for path in tmp_path.iterdir()] == ["state"]


def test_session_records_need_one_synchronization_and_no_read(tmp_path, monkeypatch):
    values = {
        f"k/{state}/{index}": bytes(1800) for state in ("finished", "unfinished") for index in range(20)
    }
    with closing(Database(tmp_path)) as database, monkeypatch.context() as patch:
        commit_values(database, {})
        images = record_synchronized_images(patch, database.path)
        commit_values(database, values)
        patch.delattr(os, "pread")
        assert {key: database.read(key) for key in values} == values
    assert len(images) == 2
