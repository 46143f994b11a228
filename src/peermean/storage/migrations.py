"""Opens a store of any released format version, or a restored backup."""

import io
import logging
import os
import shutil
import tarfile
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from peermean.documents import sync_directory
from peermean.storage.archive_file import remove_file
from peermean.storage.backup import back_up_database
from peermean.storage.database import (
    DATABASE_FILE_NAME,
    Database,
    lock_directory,
    quarantine_database,
    translate_os_errors,
)
from peermean.storage.restore_marks import is_version1_backup, is_version2_backup, mark_as_backup
from peermean.storage.salvage import truncate_damaged_log
from peermean.storage.store_format import (
    ARCHIVE_FILE_NAMES,
    COPY_COUNT,
    GENERATION_KEY,
    LOST_VALUE,
    SALVAGED_KEY,
    CorruptionError,
    Header,
    StorageError,
    ValueLocation,
    read_headers,
    read_log,
)
from peermean.storage.work_directories import remove_abandoned_directories, remove_released_directories

MAX_FREE_BYTES = 2**30
"""A file with more unused space is compacted, as after the archiving of an earlier release's sessions."""
_WORK_DIRECTORY_NAME = "migration"
_TAR_MAGIC = b"ustar"
_TAR_MAGIC_OFFSETS = (257, 2 * tarfile.BLOCKSIZE + 257)
"""In the first member's extended and main header. A store has zeros there."""

logger = logging.getLogger(__name__)


def open_database(directory: Path, lost_keys: Sequence[str] = ()) -> Database:
    """Open the database in `directory`, and mark `lost_keys` as lost.

    A backup, a file of format version 1, a mostly unused file and one with a damaged log are first replaced.
    """
    try:
        database = _open_current_format(directory)
    except CorruptionError:
        if not _replace_with_salvaged_copy(directory):
            raise
        database = Database(directory)
    if lost_keys := sorted(set(lost_keys).difference(database.list_keys())):
        with ExitStack() as resources:
            resources.callback(database.close)
            database.stage_transaction(dict.fromkeys(lost_keys, LOST_VALUE))
            database.commit()
            resources.pop_all()
        database.lost_keys += lost_keys
    return database


def _open_current_format(directory: Path) -> Database:
    path, needs_mark = directory / DATABASE_FILE_NAME, False
    with translate_os_errors(), ExitStack() as resources:
        if path.exists():
            lock_directory(directory, resources)
            descriptor = resources.enter_context(path.open("rb")).fileno()
            if _is_backup(descriptor):
                _unpack_backup(directory)
            elif (header := read_headers(descriptor)[0]).copy_count < COPY_COUNT:
                _replace_with_copy(directory, is_backup=is_version1_backup(descriptor))
            elif _is_mostly_unused(descriptor, header):
                with suppress(StorageError):  # The disk may have no space for the copy.
                    _replace_with_copy(directory)
            else:
                needs_mark = is_version2_backup(descriptor)
            # It remains after a crash during the migration, and may hold shares that must be erased.
            shutil.rmtree(directory / _WORK_DIRECTORY_NAME, ignore_errors=True)
            remove_abandoned_directories(directory)
            remove_released_directories(directory)
        elif any((directory / name).exists() for name in ARCHIVE_FILE_NAMES):
            lock_directory(directory, resources)
            quarantine_database(directory)  # A new store would overwrite this archive.
    if needs_mark:
        mark_as_backup(directory)
    return Database(directory)


def _replace_with_salvaged_copy(directory: Path) -> bool:
    """Return whether the log has a readable state. The archive stays, and may be later, as in a backup."""
    path = directory / DATABASE_FILE_NAME
    with translate_os_errors(), ExitStack() as resources:
        lock_directory(directory, resources)
        if _is_backup(resources.enter_context(path.open("rb")).fileno()):
            return False
        work_directory = _create_work_directory(directory)
        resources.callback(shutil.rmtree, work_directory, ignore_errors=True)
        copy_path = work_directory / DATABASE_FILE_NAME
        try:
            shutil.copy(path, copy_path)
        except OSError:  # A bad sector or a full disk must not prevent every start.
            return False
        if not truncate_damaged_log(copy_path):
            return False
        mark_as_backup(work_directory)
        with closing(Database(work_directory)) as copy:
            if copy.lost_keys:
                copy.stage_transaction({SALVAGED_KEY: b""})
                copy.commit()
        quarantine_database(directory, [DATABASE_FILE_NAME])
        copy_path.replace(path)
        sync_directory(directory)
    logger.error("store is damaged; continuing from its last readable state")
    return True


def _is_backup(descriptor: int) -> bool:
    try:
        return any(os.pread(descriptor, len(_TAR_MAGIC), item) == _TAR_MAGIC for item in _TAR_MAGIC_OFFSETS)
    except OSError:
        read_headers(descriptor)  # Only a store has a header in its second page.
        return False


def _is_mostly_unused(descriptor: int, header: Header) -> bool:
    if (file_size := os.fstat(descriptor).st_size) <= MAX_FREE_BYTES:
        return False
    entries = read_log(descriptor, header).index.values()
    used_size = sum(entry.extent.size for entry in entries if isinstance(entry, ValueLocation))
    return file_size > MAX_FREE_BYTES + 2 * (used_size + header.log.size + header.spare_log.size)


def _create_work_directory(directory: Path) -> Path:
    path = directory / _WORK_DIRECTORY_NAME
    shutil.rmtree(path, ignore_errors=True)
    path.mkdir(mode=0o700)
    return path


def _unpack_backup(directory: Path) -> None:
    """The log replaces the backup last, so the next start repeats an interrupted call."""
    work_directory = _create_work_directory(directory)
    try:
        # Without `ignore_zeros`, a damaged header would silently hide the members behind it.
        with tarfile.open(directory / DATABASE_FILE_NAME, "r:", ignore_zeros=True) as backup:
            names = [name for name in ARCHIVE_FILE_NAMES if name in backup.getnames()]
            for name in (*names, DATABASE_FILE_NAME):
                (work_directory / name).touch(0o600)
                with (work_directory / name).open("wb") as output:
                    shutil.copyfileobj(backup.extractfile(name) or io.BytesIO(), output)
                    output.flush()
                    os.fsync(output.fileno())
    except (tarfile.TarError, KeyError) as error:
        raise StorageError(f"{DATABASE_FILE_NAME} is an incomplete backup: {error}") from error
    with (work_directory / DATABASE_FILE_NAME).open("rb") as log:
        if not names and GENERATION_KEY in read_log(log.fileno(), read_headers(log.fileno())[0]).index:
            raise StorageError(f"{DATABASE_FILE_NAME} is an incomplete backup: it lacks the archive files")
    for name in names:
        remove_file(directory / name)
        (work_directory / name).replace(directory / name)
    sync_directory(directory)
    (work_directory / DATABASE_FILE_NAME).replace(directory / DATABASE_FILE_NAME)
    sync_directory(directory)


def _replace_with_copy(directory: Path, is_backup: bool = False) -> None:
    copy_path = _create_work_directory(directory) / DATABASE_FILE_NAME
    back_up_database(directory, copy_path, keeps_all_keys=True)
    if is_backup:
        mark_as_backup(copy_path.parent)
    copy_path.replace(directory / DATABASE_FILE_NAME)
    sync_directory(directory)
