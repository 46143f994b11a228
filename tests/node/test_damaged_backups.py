"""A damaged backup restores whole or stays in place, and no repair overwrites what is set aside."""

import io
import shutil
import tarfile
from unittest import mock

import pytest

from peermean.storage import migrations
from peermean.storage.backup import back_up_store
from peermean.storage.database import DATABASE_FILE_NAME, quarantine_database
from peermean.storage.store_format import ARCHIVE_FILE_NAMES, CorruptionError, StorageError
from tests.node.test_archive import generate_values, read_values, write_archived_values
from tests.node.test_database_damage import flip_bit

VALUES = {key: value for key, value in generate_values().items() if "outcome" not in key}


@pytest.fixture
def state_directory(tmp_path):
    write_archived_values(tmp_path / "state", VALUES)
    return tmp_path / "state"


def is_restored(directory, content):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    (directory / DATABASE_FILE_NAME).write_bytes(content)
    try:
        assert read_values(directory) == (VALUES, [])
    except CorruptionError:
        raise
    except StorageError:
        assert (directory / DATABASE_FILE_NAME).read_bytes() == content
        return False
    return True


def test_backup_with_a_damaged_header_or_a_cut_restores_whole_or_is_kept(tmp_path, state_directory):
    back_up_store(state_directory, tmp_path / "backup")
    content, directory = (tmp_path / "backup").read_bytes(), tmp_path / "restored"
    with tarfile.open(fileobj=io.BytesIO(content)) as backup:
        members = backup.getmembers()
    for member in members:
        for block_offset in range(member.offset, member.offset_data, tarfile.BLOCKSIZE):
            is_restored(directory, content[: block_offset or member.offset_data])
            for offset in (block_offset + field_offset for field_offset in (0, 1, 130, 150, 156, 257)):
                damaged = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
                assert is_restored(directory, damaged) or block_offset != member.offset, offset


@pytest.mark.parametrize("names", [ARCHIVE_FILE_NAMES[:1], ARCHIVE_FILE_NAMES[1:], ARCHIVE_FILE_NAMES])
def test_backup_needs_only_one_intact_archive_file(tmp_path, state_directory, names):
    for name in names:
        with (state_directory / name).open("r+b") as file:
            file.write(bytes(512))
    if names == ARCHIVE_FILE_NAMES:
        with pytest.raises(StorageError, match="could not be restored"):
            back_up_store(state_directory, tmp_path / "backup")
    else:
        back_up_store(state_directory, tmp_path / "backup")
        assert is_restored(tmp_path / "restored", (tmp_path / "backup").read_bytes())


def test_store_opens_without_space_for_its_compaction(state_directory, monkeypatch):
    monkeypatch.setattr(migrations, "_is_mostly_unused", lambda *_: True)
    monkeypatch.setattr(migrations, "back_up_database", mock.Mock(side_effect=StorageError("no space")))
    assert read_values(state_directory) == (VALUES, [])


def test_second_quarantine_keeps_the_first(tmp_path):
    for content in (b"first", b"second"):
        (tmp_path / DATABASE_FILE_NAME).write_bytes(content)
        destination = quarantine_database(tmp_path)
    assert {path.read_bytes() for path in destination.iterdir()} == {b"first", b"second"}


@pytest.mark.parametrize("names", [ARCHIVE_FILE_NAMES[:1], ARCHIVE_FILE_NAMES[1:], ARCHIVE_FILE_NAMES])
def test_backup_reports_what_missing_archive_files_held(tmp_path, names):
    write_archived_values(directory := tmp_path / "state", values := generate_values())
    for name in names:
        (directory / name).unlink()
    if names == ARCHIVE_FILE_NAMES:
        with pytest.raises(StorageError, match="could not be restored"):
            back_up_store(directory, tmp_path / "backup")
    else:
        expected = sorted(values.keys() - VALUES.keys()) if names == ARCHIVE_FILE_NAMES[:1] else []
        assert back_up_store(directory, tmp_path / "backup") == expected


@pytest.mark.parametrize(
    ("key", "file_count", "is_lost"),
    [("k/outcome/3", 1, True), ("k/submission/3", 1, False), ("k/submission/3", 2, True)],
)
def test_backup_reports_a_damaged_archived_value(tmp_path, key, file_count, is_lost):
    write_archived_values(directory := tmp_path / "state", values := generate_values())
    for name in ARCHIVE_FILE_NAMES[:file_count]:
        flip_bit(directory / name, (directory / name).read_bytes().index(values[key][:16]))
    assert back_up_store(directory, tmp_path / DATABASE_FILE_NAME) == [key] * is_lost
    assert read_values(tmp_path, is_verified=True)[1] == [key] * is_lost
