"""A consistent copy of the store in the current format, made without its lock."""

import logging
import os
import shutil
import tarfile
from contextlib import closing
from pathlib import Path

from peermean.documents import sync_directory
from peermean.storage.archive_file import ArchiveFile, has_write_ahead_log, remove_file
from peermean.storage.archive_repair import ArchiveFiles
from peermean.storage.database import DATABASE_FILE_NAME, Database, translate_os_errors
from peermean.storage.restore_marks import mark_as_backup
from peermean.storage.store_format import (
    ARCHIVE_FILE_NAMES,
    GENERATION_KEY,
    LOST_VALUE,
    Changes,
    CorruptionError,
    DamagedValueError,
    Entry,
    StorageError,
    ValueLocation,
    read_headers,
    read_log,
    read_value,
)
from peermean.storage.work_directories import create_work_directory
from peermean.store_keys import get_record_kind

MAX_BACKUP_ATTEMPTS = 20
MAX_TRANSACTION_BYTES = 4_000_000

logger = logging.getLogger(__name__)


def back_up_store(directory: Path, output_file: Path) -> list[str]:
    """Write a tar file with the log and the archive. `open_database` unpacks one that is named like the log.

    The log is copied first, so a value that moves meanwhile is in the copy of the archive. Return the keys
    whose values the copy lacks.
    """
    with translate_os_errors(), create_work_directory(output_file.parent) as work_directory:
        member_path, tar_path = work_directory / DATABASE_FILE_NAME, work_directory / "backup"
        tar_path.touch(0o600)
        with tar_path.open("wb") as output:
            with tarfile.open(fileobj=output, mode="w") as backup:
                lost_keys = back_up_database(directory, member_path)
                mark_as_backup(member_path.parent)
                backup.add(member_path, DATABASE_FILE_NAME)
                for name in ARCHIVE_FILE_NAMES:
                    if (directory / name).exists():
                        _copy_archive_file(directory / name, member_path.with_name(name))
                        backup.add(member_path.with_name(name), name)
                lost_keys += _find_lost_archived_keys(member_path.parent)
            output.flush()
            os.fsync(output.fileno())
        tar_path.replace(output_file)
        sync_directory(output_file.parent)
    return lost_keys


def _copy_archive_file(path: Path, output_file: Path) -> None:
    """A damaged file is still copied, and a restore repairs it from the other."""
    try:
        with closing(ArchiveFile(path, is_mirror=False)) as file:
            file.copy_to(output_file)
    except StorageError:  # SQLite also fails on a full disk, where it cannot create its index.
        modified_at = path.stat().st_mtime_ns
        remove_file(output_file)
        shutil.copy(path, output_file)
        if has_write_ahead_log(path) or path.stat().st_mtime_ns != modified_at:
            raise


def _find_lost_archived_keys(copy_directory: Path) -> list[str]:
    """Verify and repair the archive in `copy_directory` as a restore would, and return the lost keys."""
    with closing(Database(copy_directory)) as database:
        generation, log_keys = int(database.read(GENERATION_KEY) or 0), database.list_keys()
    if not generation:
        return []
    try:
        with closing(ArchiveFiles(copy_directory, generation)) as files:
            files.verify_files()
            for name in sorted(files.damaged_names):
                logger.warning("%s may be damaged; restart the node to repair it, and check the disk", name)
            files.rebuild_files()
            return files.find_lost_keys(files.unreadable_keys.difference(log_keys))
    except CorruptionError as error:
        raise StorageError(f"{error}, so the backup could not be restored") from error


def back_up_database(directory: Path, output_file: Path, keeps_all_keys: bool = False) -> list[str]:
    """Copy one committed state of the database in `directory`, which a running node may be changing.

    The key of a damaged value is copied as lost. Return those keys. `keeps_all_keys` includes the
    prekeys, and is only for a copy that replaces the database.
    """
    with (
        translate_os_errors(),
        (directory / DATABASE_FILE_NAME).open("rb") as source,
        create_work_directory(output_file.parent) as work_directory,
        closing(Database(work_directory)) as copy,
    ):
        copier = _Copier(source.fileno(), copy, keeps_all_keys)
        for attempt_count in range(1, MAX_BACKUP_ATTEMPTS + 1):
            try:
                copier.copy_changes()
                break
            except CorruptionError:
                if attempt_count == MAX_BACKUP_ATTEMPTS:
                    raise
        copy.path.replace(output_file)
        sync_directory(output_file.parent)
    return copier.list_lost_keys()


class _Copier:
    def __init__(self, descriptor: int, copy: Database, keeps_all_keys: bool) -> None:
        self._descriptor = descriptor
        self._copy = copy
        self._keeps_all_keys = keeps_all_keys
        self._copied_entries: dict[str, Entry] = {}
        self._failed_entries: set[ValueLocation] = set()

    def list_lost_keys(self) -> list[str]:
        return sorted(key for key, entry in self._copied_entries.items() if entry in self._failed_entries)

    def copy_changes(self) -> None:
        """Make the copy equal to the source. Raise CorruptionError if the index must be read again."""
        index = read_log(self._descriptor, read_headers(self._descriptor)[0]).index
        if not self._keeps_all_keys:
            index = {key: entry for key, entry in index.items() if get_record_kind(key).is_backed_up}
        values: Changes = {}
        size, failure = 0, None
        # The newest values come first, because they are the most likely to be deleted soon.
        for key, entry in reversed(index.items()):
            if self._copied_entries.get(key) == entry:
                continue
            try:
                value = values[key] = self._read_value(key, entry)
            except DamagedValueError as error:
                failure = error
                continue
            self._copied_entries[key] = entry
            size += len(value) if isinstance(value, bytes) else 0
            if size > MAX_TRANSACTION_BYTES:
                self._copy.stage_transaction(values)
                self._copy.commit()
                values, size = {}, 0
        deleted_keys = self._copied_entries.keys() - index.keys()
        self._copy.stage_transaction(values | dict.fromkeys(deleted_keys), is_checkpoint=True)
        self._copy.commit()
        for key in deleted_keys:
            del self._copied_entries[key]
        if failure is not None:
            raise failure

    def _read_value(self, key: str, entry: Entry) -> Entry:
        """A value that fails its check may be on reused pages. It is lost if the next index still has it."""
        if entry in self._failed_entries:
            return LOST_VALUE
        try:
            return read_value(self._descriptor, key, entry)
        except DamagedValueError:
            assert isinstance(entry, ValueLocation)
            self._failed_entries.add(entry)
            raise
