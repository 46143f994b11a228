"""A consistent copy of the store's file, made without its lock."""

import tempfile
from contextlib import closing
from pathlib import Path

from peermean.documents import sync_directory
from peermean.storage.database import DATABASE_FILE_NAME, Database, translate_os_errors
from peermean.storage.store_format import (
    CorruptionError,
    Entry,
    ValueLocation,
    read_header,
    read_index,
    read_value,
)

MAX_BACKUP_ATTEMPTS = 20


def back_up_database(directory: Path, output_file: Path) -> None:
    """Copy one committed state of the database in `directory`, which a running node may be changing."""
    with (
        translate_os_errors(),
        (directory / DATABASE_FILE_NAME).open("rb") as source,
        tempfile.TemporaryDirectory(dir=output_file.parent) as temporary_directory,
        closing(Database(Path(temporary_directory))) as copy,
    ):
        copied_entries: dict[str, Entry] = {}
        for attempt_count in range(1, MAX_BACKUP_ATTEMPTS + 1):
            try:
                _copy_changes(source.fileno(), copy, copied_entries)
                break
            except CorruptionError:
                # The node may have reused pages since the attempt read the index.
                if attempt_count == MAX_BACKUP_ATTEMPTS:
                    raise
        copy.path.replace(output_file)
        sync_directory(output_file.parent)


def _copy_changes(descriptor: int, copy: Database, copied_entries: dict[str, Entry]) -> None:
    """Make `copy` equal to the database in `descriptor`. It already has the values of `copied_entries`."""
    index = read_index(descriptor, read_header(descriptor))
    # The newest values come first, because they are the most likely to be deleted soon.
    for key, entry in reversed(index.items()):
        if isinstance(entry, ValueLocation) and copied_entries.get(key) != entry:
            copy.stage({key: read_value(descriptor, key, entry)})
            copy.commit()
            copied_entries[key] = entry
    inline_values = {key: entry for key, entry in index.items() if isinstance(entry, bytes)}
    copy.stage(dict.fromkeys(copied_entries.keys() - index.keys()) | inline_values, is_checkpoint=True)
    copy.commit()
