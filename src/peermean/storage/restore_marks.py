"""Marks a backup, so that the disk check knows of its restore even if the neighbors were restored with it."""

from contextlib import closing
from pathlib import Path

from peermean.protocol.liveness.rollback_detector import OWN_KEY, RESTORED_KEY
from peermean.storage.database import Database
from peermean.storage.store_format import (
    COPY_COUNT,
    HEADER_EXTENT,
    PAGE_SIZE,
    Extent,
    ValueLocation,
    encode_record,
    read_headers,
    read_log,
)

_INITIAL_LOG = Extent(HEADER_EXTENT.size, COPY_COUNT * PAGE_SIZE)
_INITIAL_VERSION1_LOG = Extent(PAGE_SIZE, PAGE_SIZE)
_VERSION2_KEY_SUFFIX = "/locks-normalized"
"""Release 0.1.0 lacks this key. The conversion of its store has the layout of a backup."""


def mark_as_backup(directory: Path) -> None:
    """Add the mark to each roster version of the database in `directory`."""
    with closing(Database(directory)) as database:
        prefixes = [key.removesuffix(OWN_KEY) for key in database.list_keys() if key.endswith(OWN_KEY)]
        database.stage_transaction({prefix + RESTORED_KEY: b"1" for prefix in prefixes})
        database.commit()


def is_version1_backup(descriptor: int) -> bool:
    """Return whether the file of format version 1 is one checkpoint with all large values first.

    Release 0.1.0 copied them in that order, whereas a node starts its store with small values. A backup
    without large values has had only one transaction.
    """
    header = read_headers(descriptor)[0]
    log = read_log(descriptor, header)
    are_large = [isinstance(entry, ValueLocation) for entry in log.index.values()]
    return (
        log.content.count(header.marker) == 1
        and are_large == sorted(are_large, reverse=True)
        and (any(are_large) or header.spare_log == _INITIAL_VERSION1_LOG)
    )


def is_version2_backup(descriptor: int) -> bool:
    """Return whether the file has had only one transaction, which no store of a running node has.

    Release 0.2.0 copied up to 4 MB of values in one transaction. Its larger backups look like any store.
    """
    header = read_headers(descriptor)[0]
    if header.spare_log != _INITIAL_LOG:
        return False
    log = read_log(descriptor, header)
    is_single_record = log.content == encode_record(header.marker, log.index)
    return is_single_record and any(key.endswith(_VERSION2_KEY_SUFFIX) for key in log.index)
