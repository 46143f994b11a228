"""The file behind a node's store: atomic transactions on keys and values, with the index in memory.

A transaction writes its large values to free pages, appends one record to the log, and synchronizes once.
A checkpoint instead starts a new log with a snapshot of the index, and overwrites the old log, which erases
what has been deleted. `store_format` describes the file.
"""

import fcntl
import os
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

from peermean.documents import create_directory, sync_directory, write_file_atomically
from peermean.errors import ConflictError
from peermean.storage.store_format import (
    CIPHER_KEY_SIZE,
    HEADER_EXTENT,
    MARKER_SIZE,
    MAX_INLINE_SIZE,
    PAGE_SIZE,
    TAG_SIZE,
    Changes,
    CorruptionError,
    Extent,
    Header,
    StorageError,
    ValueLocation,
    encode_empty_file,
    encode_header,
    encode_record,
    encrypt_value,
    list_unconfirmed_extents,
    read_header,
    read_index,
    read_value,
    round_to_pages,
)

DATABASE_FILE_NAME = "store.db"
MIN_FREE_LOG_BYTES = 200_000

_Write = tuple[int, bytes | memoryview]
"""An offset in the file, and the data for it."""

_sync_data = getattr(os, "fdatasync", os.fsync)  # macOS has no fdatasync.


@contextmanager
def translate_os_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StorageError(str(error)) from error


class _PageAllocator:
    """First-fit allocation. Reused pages are already cached, and need no update of file system metadata."""

    def __init__(self, extents: list[Extent | ValueLocation]) -> None:
        end = max(extent.offset + extent.size for extent in extents)
        self._is_used = bytearray(round_to_pages(end) // PAGE_SIZE)
        for extent in extents:
            self._mark_pages(extent, b"\1")

    def allocate_extent(self, size: int) -> Extent:
        size = round_to_pages(size)
        first_page = self._is_used.find(bytes(size // PAGE_SIZE))
        if first_page < 0:
            first_page = self._is_used.rfind(1) + 1
        extent = Extent(first_page * PAGE_SIZE, size)
        self._mark_pages(extent, b"\1")
        return extent

    def free_extent(self, extent: Extent | ValueLocation) -> None:
        self._mark_pages(extent, b"\0")

    def _mark_pages(self, extent: Extent | ValueLocation, flag: bytes) -> None:
        first_page, page_count = extent.offset // PAGE_SIZE, round_to_pages(extent.size) // PAGE_SIZE
        self._is_used[first_page : first_page + page_count] = flag * page_count


class Database:
    """One process's exclusive handle on the database in `directory`, which is created if it is missing.

    After `stage`, `commit` must succeed before the next `stage`, and before a staged key is read. `commit`
    blocks on the disk, and may run on another thread concurrently with `read`.
    """

    def __init__(self, directory: Path) -> None:
        self.path = directory / DATABASE_FILE_NAME
        with translate_os_errors(), ExitStack() as resources:
            create_directory(directory, 0o700)
            _lock_directory(directory, resources)
            if not self.path.exists():
                write_file_atomically(self.path, encode_empty_file(), 0o600)
            self._descriptor = os.open(self.path, os.O_RDWR)
            resources.callback(os.close, self._descriptor)
            self._file_status = os.fstat(self._descriptor)
            _persist_cached_writes(self._descriptor)
            sync_directory(directory)
            self._header = read_header(self._descriptor)
            self._index = read_index(self._descriptor, self._header)
            self._resources = resources.pop_all()
        locations = [entry for entry in self._index.values() if isinstance(entry, ValueLocation)]
        logs = self._header.log, self._header.spare_log
        self._allocator = _PageAllocator([HEADER_EXTENT, *logs, *locations])
        self._used_log_size = self._header.log.size
        """The log counts as full, so the first transaction replaces it, with any torn record."""
        self._write_groups: list[list[_Write]] = []
        """Each group must be durable before the next is written."""

    def read(self, key: str) -> bytes | None:
        entry = self._index.get(key)
        if not isinstance(entry, ValueLocation):
            return entry
        with translate_os_errors():
            return read_value(self._descriptor, key, entry)

    def list_keys(self) -> list[str]:
        return sorted(self._index)

    def stage(self, values: Mapping[str, bytes | None], is_checkpoint: bool = False) -> None:
        """Prepare a transaction in memory. A value of None deletes its key."""
        changes, writes = self._encode_values(values)
        replaced_entries = [self._index.pop(key, None) for key in changes]
        self._index.update({key: entry for key, entry in changes.items() if entry is not None})
        record, log = encode_record(self._header.marker, changes), self._header.log
        if is_checkpoint or self._used_log_size + len(record) > log.size:
            self._stage_checkpoint(writes)
        else:
            self._write_groups = [[*writes, (log.offset + self._used_log_size, record)]]
            self._used_log_size += len(record)
        self._header = msgspec.structs.replace(self._header, durable_log_size=self._used_log_size)
        # Freed last, because the previous state must survive a crash during this transaction.
        for entry in replaced_entries:
            if isinstance(entry, ValueLocation):
                self._allocator.free_extent(entry)

    def commit(self) -> None:
        """Put the staged transaction on stable storage.

        A call after a failure repeats the writes, because a failed `fdatasync` may have discarded them.
        """
        with translate_os_errors():
            while self._write_groups:
                for offset, data in self._write_groups[0]:
                    _write_data(self._descriptor, offset, data)
                _sync_data(self._descriptor)
                del self._write_groups[0]
            # The next commit synchronizes this write. Until then, the previous `durable_log_size` is valid.
            _write_data(self._descriptor, 0, encode_header(self._header))
            if not self._is_file_linked():
                raise CorruptionError(f"{self.path} has been removed or replaced")

    def close(self) -> None:
        """Discard a staged transaction and release the directory."""
        self._resources.close()

    def _is_file_linked(self) -> bool:
        """Return whether `path` still names the open file."""
        try:
            return os.path.samestat(self.path.stat(), self._file_status)
        except (FileNotFoundError, NotADirectoryError):
            return False

    def _encode_values(self, values: Mapping[str, bytes | None]) -> tuple[Changes, list[_Write]]:
        """Return the entries of `values`, and one write for each run of adjacent large values."""
        changes: Changes = dict(values)
        large_values = {key: value for key, value in values.items() if value and len(value) > MAX_INLINE_SIZE}
        if not large_values:
            return changes, []
        extents = [self._allocator.allocate_extent(len(value) + TAG_SIZE) for value in large_values.values()]
        cipher_keys = os.urandom(CIPHER_KEY_SIZE * len(extents))
        buffer, start = memoryview(bytearray(sum(extent.size for extent in extents))), 0
        writes: list[_Write] = []
        run_offset = run_start = 0
        for index, (key, value) in enumerate(large_values.items()):
            offset, size = extents[index]
            cipher_key = cipher_keys[CIPHER_KEY_SIZE * index : CIPHER_KEY_SIZE * (index + 1)]
            location = changes[key] = ValueLocation(offset, len(value) + TAG_SIZE, cipher_key)
            encrypt_value(key, value, cipher_key, buffer[start : start + location.size])
            if offset - run_offset == start - run_start:
                writes.pop()
            else:
                run_offset, run_start = offset, start
            start += size
            writes.append((run_offset, buffer[run_start:start]))
        return changes, writes

    def _stage_checkpoint(self, writes: list[_Write]) -> None:
        marker = os.urandom(MARKER_SIZE)
        snapshot = encode_record(marker, self._index)
        required_size = len(snapshot) + max(len(snapshot) // 4, MIN_FREE_LOG_BYTES)
        if self._header.spare_log.size < required_size:
            self._replace_spare_log(required_size + len(snapshot) // 2)
        old_log, new_log = self._header.log, self._header.spare_log
        self._header = Header(marker, new_log, old_log)
        self._write_groups += [
            [*writes, (new_log.offset, snapshot.ljust(new_log.size, b"\0"))],
            [(0, encode_header(self._header))],
            [(old_log.offset, bytes(self._used_log_size))],
        ]
        self._used_log_size = len(snapshot)

    def _replace_spare_log(self, size: int) -> None:
        """Record a new extent in the header before it gets a snapshot, so that a restart can erase it."""
        old_extent = self._header.spare_log
        self._header = msgspec.structs.replace(self._header, spare_log=self._allocator.allocate_extent(size))
        self._allocator.free_extent(old_extent)
        # A crash may have interrupted the previous checkpoint before it overwrote `old_extent`.
        self._write_groups += [
            [(old_extent.offset, bytes(old_extent.size))],
            [(0, encode_header(self._header))],
        ]


def _write_data(descriptor: int, offset: int, data: bytes | memoryview) -> None:
    while data:
        written_size = os.pwrite(descriptor, data, offset)
        offset, data = offset + written_size, data[written_size:]


def _persist_cached_writes(descriptor: int) -> None:
    """Make durable what an earlier process or a restore has left in the page cache.

    After a failed `fdatasync`, Linux keeps the unwritten pages readable but marks them as clean. Only
    another write makes the next `fdatasync` include them.
    """
    for extent in list_unconfirmed_extents(descriptor, read_header(descriptor)):
        _write_data(descriptor, extent.offset, os.pread(descriptor, extent.size, extent.offset))
    _sync_data(descriptor)


def _lock_directory(directory: Path, resources: ExitStack) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    resources.callback(os.close, descriptor)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise ConflictError(f"another process is using state directory {directory}") from None


def quarantine_database(directory: Path) -> Path:
    """Move a corrupt database into a subdirectory, replacing an earlier one, and return that subdirectory."""
    destination = directory / "corrupt"
    with translate_os_errors():
        destination.mkdir(mode=0o700, parents=True, exist_ok=True)
        if (directory / DATABASE_FILE_NAME).exists():
            (directory / DATABASE_FILE_NAME).replace(destination / DATABASE_FILE_NAME)
    return destination
