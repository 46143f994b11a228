"""Marks a backup, so that the disk check knows of its restore even if the neighbors were restored with it."""

from contextlib import closing
from pathlib import Path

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
from peermean.store_keys import OWN_KEY, RESTORED_KEY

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
    """Return whether the file of format version 1 is provably a backup on which no node has run.

    Release 0.1.0 copied all large values first, and ended with a checkpoint. A restored store keeps that
    order, so it proves nothing by itself. A backup without large values has had only one transaction.
    """
    header = read_headers(descriptor)[0]
    log = read_log(descriptor, header)
    are_large = [isinstance(entry, ValueLocation) for entry in log.index.values()]
    return (
        log.content.count(header.marker) == 1
        and are_large == sorted(are_large, reverse=True)
        and (header.spare_log == _INITIAL_VERSION1_LOG or _is_reordered_since_start(list(log.index)))
    )


def _is_reordered_since_start(keys: list[str]) -> bool:
    """Return whether a session that finished after the node's last start has its outcome before that start.

    `keys` are in the order of their last writes. Each process of release 0.1.0 first rewrote `node/started`,
    and wrote a session's `finished/` record only if it had also written the outcome.
    """
    indexes = {key: index for index, key in enumerate(keys)}
    for key, index in indexes.items():
        prefix, _, session_id = key.partition("/outcome/")
        finish_index = indexes.get(f"{prefix}/finished/{session_id}", -1)
        if index < indexes.get(f"{prefix}/node/started", -1) < finish_index:
            return True
    return False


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
