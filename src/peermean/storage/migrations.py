"""Opens a store of any released format version."""

import shutil
from contextlib import ExitStack
from pathlib import Path

from peermean.documents import sync_directory
from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME, Database, lock_directory, translate_os_errors
from peermean.storage.store_format import COPY_COUNT, read_headers

_WORK_DIRECTORY_NAME = "migration"


def open_database(directory: Path) -> Database:
    """Open the database in `directory`. A file of format version 1 is first replaced, atomically."""
    path = directory / DATABASE_FILE_NAME
    with translate_os_errors(), ExitStack() as resources:
        if path.exists():
            lock_directory(directory, resources)
            file = resources.enter_context(path.open("rb"))
            if read_headers(file.fileno())[0].copy_count < COPY_COUNT:
                _replace_with_copy(directory)
            # It remains after a crash during the migration, and may hold shares that must be erased.
            shutil.rmtree(directory / _WORK_DIRECTORY_NAME, ignore_errors=True)
    return Database(directory)


def _replace_with_copy(directory: Path) -> None:
    copy_path = directory / _WORK_DIRECTORY_NAME / DATABASE_FILE_NAME
    shutil.rmtree(copy_path.parent, ignore_errors=True)
    copy_path.parent.mkdir(mode=0o700)
    back_up_database(directory, copy_path)
    copy_path.replace(directory / DATABASE_FILE_NAME)
    sync_directory(directory)
