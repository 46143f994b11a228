"""Opens a store of any released format version."""

from contextlib import ExitStack
from pathlib import Path

from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME, Database, lock_directory, translate_os_errors
from peermean.storage.store_format import COPY_COUNT, read_headers


def open_database(directory: Path) -> Database:
    """Open the database in `directory`. A file of format version 1 is first replaced, atomically."""
    path = directory / DATABASE_FILE_NAME
    with translate_os_errors(), ExitStack() as resources:
        if path.exists():
            lock_directory(directory, resources)
            file = resources.enter_context(path.open("rb"))
            if read_headers(file.fileno())[0].copy_count < COPY_COUNT:
                back_up_database(directory, path)
    return Database(directory)
