"""The file behind a node's store: atomic transactions on keys and values, with the index in memory.

A transaction writes its large values to free pages and synchronizes them, and then appends one record to the
log and synchronizes that. So a value that fails its check is damaged, never torn. A checkpoint instead starts
a new log with a snapshot of the index, and overwrites the old log, which erases what has been deleted.

Deleted values leave free pages, which later ones reuse. A compaction is a checkpoint that moves the last
values into such pages, and truncates the file behind what the previous state uses.

Opening checks the whole file, and restores each damaged copy from the other. `store_format` has the format.
"""

import fcntl
import itertools
import logging
import os
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec

from peermean.documents import create_directory, sync_directory, write_file_atomically
from peermean.errors import ConflictError
from peermean.storage.page_allocator import PageAllocator
from peermean.storage.store_format import (
    ARCHIVE_FILE_NAMES,
    CIPHER_KEY_SIZE,
    COPY_COUNT,
    HEADER_EXTENT,
    MARKER_SIZE,
    TAG_SIZE,
    Changes,
    CorruptionError,
    DamagedValueError,
    Entry,
    Extent,
    Header,
    StorageError,
    ValueLocation,
    encode_empty_file,
    encode_header,
    encode_record,
    encode_snapshot,
    encode_value,
    is_dispensable,
    is_inline,
    is_replaceable,
    plan_redundancy,
    read_headers,
    read_large_value,
    read_log,
    round_to_pages,
)

DATABASE_FILE_NAME = "store.db"
QUARANTINE_DIRECTORY_NAME = "corrupt"
MIN_FREE_LOG_BYTES = 200_000
MAX_LOG_SLACK = 3
"""Opening reads the whole log, so a checkpoint replaces one that is this many times too large."""
MAX_WRITE_BUFFER_BYTES = 2**20
"""Adjacent values share a write up to this size. Only one write's ciphertext is in memory."""
MAX_UNUSED_BYTES = 16 * 2**20
"""A file needs a compaction if it exceeds twice its used pages by this much."""
MAX_MOVED_BYTES = 4 * 2**20
"""Per compaction, which reads them while it is staged."""
READ_ATTEMPT_COUNT = 5
MAX_READ_ATTEMPT_COUNT = 20
READ_RETRY_DELAY_SECONDS = 0.1
CONTROL_READ_COUNT = 1024
"""Per failed attempt. Independent errors of any rate pass for a bad sector under once in 1e14 values."""

_LargeValue = tuple[str, bytes, ValueLocation]
_Write = tuple[int, bytes | list[_LargeValue]]
"""An offset in the file, and the data for it, or adjacent values that are encrypted just before the write."""

logger = logging.getLogger(__name__)

_sync_data = getattr(os, "fdatasync", os.fsync)  # macOS has no fdatasync.


class _OsErrorTranslator:
    """A class costs each commit and read less than `contextlib.contextmanager` does."""

    def __enter__(self) -> None:
        pass

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        if error is not None and isinstance(error, OSError | MemoryError):
            raise StorageError(str(error) or "out of memory") from error


translate_os_errors = _OsErrorTranslator


class Database:
    """One process's exclusive handle on the database in `directory`, which is created if it is missing.

    After `stage`, `commit` must succeed before the next `stage`, and before a staged key is read. `commit`
    blocks on the disk, and may run on another thread concurrently with `read`.
    """

    def __init__(self, directory: Path) -> None:
        self.path = directory / DATABASE_FILE_NAME
        self._file_name = str(self.path)
        self.repair_count = 0
        """The number of values, logs and headers whose damaged copy has been restored since opening."""
        self._previous_locations: dict[str, ValueLocation] = {}
        """Of the values that the latest transaction moves. They stay intact until the next one."""
        with translate_os_errors(), ExitStack() as resources:
            create_directory(directory, 0o700)
            lock_directory(directory, resources)
            if not self.path.exists():
                write_file_atomically(self.path, encode_empty_file(), 0o600)
            self._descriptor = os.open(self.path, os.O_RDWR)
            resources.callback(os.close, self._descriptor)
            self._file_status = os.fstat(self._descriptor)
            self._header, self.index = self._recover_log()
            self.lost_keys = [key for key in self.index if self._is_value_lost(key)]
            """The keys without an intact value at opening. They stay in the index until they are changed."""
            _sync_data(self._descriptor)
            sync_directory(directory)
            self._resources = resources.pop_all()
        self._reset_staging(self._file_status.st_size)

    def _reset_staging(self, file_size: int) -> None:
        extents = [entry.extent for entry in self.index.values() if isinstance(entry, ValueLocation)]
        logs = self._header.log, self._header.spare_log
        self._allocator = PageAllocator([HEADER_EXTENT, *logs, *extents])
        self._used_log_size = self._header.log.size // COPY_COUNT
        """The log counts as full, so the first transaction replaces it, with any torn record."""
        self._is_spare_log_zeroed = False
        """Each checkpoint leaves it so. Before the first, it may hold a log that a crash has left."""
        spare_log = self._header.spare_log
        self._unwritten_spare_size = min(
            max(spare_log.offset + spare_log.size - file_size, 0), spare_log.size
        )
        """Its bytes beyond the end of the file, which a full disk has not let a checkpoint write."""
        self._write_groups: list[list[_Write]] = []
        """Each group must be durable before the next is written."""
        self._file_size = file_size
        self._truncated_size: int | None = None
        self._previous_locations = {}

    @property
    def needs_compaction(self) -> bool:
        return self._file_size > 2 * self._allocator.count_used_bytes() + MAX_UNUSED_BYTES

    def read(self, key: str) -> bytes | None:
        """Return the value of `key`, and rewrite a damaged or unreadable copy.

        Raise DamagedValueError if all copies are damaged, and StorageError if an unread one may be intact.
        """
        entry = self._previous_locations.get(key) or self.index.get(key)
        if not isinstance(entry, ValueLocation):
            return entry
        with translate_os_errors():
            value, repairs = read_large_value(self._descriptor, key, entry)
        for offset, data in repairs.items():
            with suppress(OSError):  # The next read tries again.
                _write_data(self._descriptor, offset, data)
            self.repair_count += 1
            logger.warning("restored a damaged copy of a stored value", extra={"key": key})
        return value

    def list_keys(self) -> list[str]:
        return sorted(self.index)

    def stage_transaction(self, values: Mapping[str, Entry | None], is_checkpoint: bool = False) -> None:
        """Prepare a transaction in memory. A value is bytes, LOST_VALUE, or None to delete its key."""
        self._truncated_size, self._previous_locations = None, {}
        changes, writes = self._encode_values(values)
        index, replaced_locations = self.index, []
        for key, entry in changes.items():
            if isinstance(previous_entry := index.pop(key, None), ValueLocation):
                replaced_locations.append(previous_entry)
            if entry is not None:
                index[key] = entry
        record, log = encode_record(self._header.marker, changes), self._header.log
        if is_checkpoint or self._used_log_size + len(record) > log.size // COPY_COUNT:
            self._stage_checkpoint(writes)
        else:
            self._write_groups = [writes] if writes else []
            self._write_groups.append(_list_log_writes(log, self._used_log_size, record))
            self._used_log_size += len(record)
        self._header = msgspec.structs.replace(self._header, durable_log_size=self._used_log_size)
        # Freed last, because the previous state must survive a crash during this transaction.
        for location in replaced_locations:
            self._allocator.free_extent(location.extent)

    def stage_compaction(self) -> bool:
        """Prepare a checkpoint that makes the file smaller. Return whether another one can gain more."""
        allocator = self._allocator
        previous_end, max_offset = allocator.find_used_end(), 2 * allocator.count_used_bytes()
        writes = self._move_last_values(max_offset)
        self._stage_checkpoint(writes, needs_new_extent=self._can_move(self._header.spare_log, max_offset))
        self._header = msgspec.structs.replace(self._header, durable_log_size=self._used_log_size)
        self._truncated_size = max(previous_end, allocator.find_used_end())
        for location in self._previous_locations.values():
            allocator.free_extent(location.extent)
        has_free_end = allocator.find_used_end() < self._truncated_size
        return bool(writes) or has_free_end or self._can_move(self._header.spare_log, max_offset)

    def restage_transaction(self, values: Mapping[str, bytes | None]) -> None:
        """Replace a transaction that has found the disk full. `values` must have all keys of that one.

        If the dispensable values that it deletes make enough room, it overwrites them. A crash during that
        commit can lose them, and nothing else. Raise StorageError if the earlier transaction stays staged.
        """
        with translate_os_errors():
            state, file_size = self._recover_log(), os.fstat(self._descriptor).st_size
            _sync_data(self._descriptor)
        self._header, self.index = state
        self._reset_staging(file_size)
        extents = {
            key: entry.extent
            for key, value in values.items()
            if value is None
            and is_dispensable(key)
            and isinstance(entry := self.index.get(key), ValueLocation)
        }
        required_size = sum(
            _plan_location(key, len(value)).extent.size
            for key, value in values.items()
            if value and not is_inline(key, len(value))
        )
        if sum(extent.size for extent in extents.values()) >= required_size:
            for key, extent in extents.items():
                del self.index[key]
                self._allocator.free_extent(extent)
        self.stage_transaction(values, is_checkpoint=True)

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
            self._file_size = self._read_linked_size()
            if self._truncated_size is not None and self._truncated_size < self._file_size:
                os.ftruncate(self._descriptor, self._truncated_size)
                self._file_size = self._truncated_size

    def close(self) -> None:
        """Discard a staged transaction and release the directory."""
        self._resources.close()

    def _read_linked_size(self) -> int:
        """Return the size of the open file. Raise CorruptionError if `path` no longer names it."""
        with suppress(FileNotFoundError, NotADirectoryError):
            if os.path.samestat(status := os.stat(self._file_name), self._file_status):
                return status.st_size
        raise CorruptionError(f"{self.path} has been removed or replaced")

    def _recover_log(self) -> tuple[Header, dict[str, Entry]]:
        """Read the header and the log, and write the state that was read to both copies of each.

        The write also makes that state durable. After a failed `fdatasync`, Linux keeps the unwritten pages
        readable but marks them as clean, and only another write makes the next `fdatasync` include them.
        """
        headers = read_headers(self._descriptor)
        header = headers[0]
        if header.copy_count != COPY_COUNT:
            raise ConflictError(f"{self.path} has format version 1; open it with `open_database`")
        log = read_log(self._descriptor, header)
        self.repair_count += (len(headers) < COPY_COUNT) + log.has_damaged_copy
        for offset, data in [*_list_log_writes(header.log, 0, log.content), (0, encode_header(header))]:
            _write_data(self._descriptor, offset, data)
        return header, log.index

    def _is_value_lost(self, key: str) -> bool:
        """A bad sector must not prevent every start, so a replaceable value that stays unreadable is lost.

        Each failed attempt multiplies a header copy's score by its number of consecutive successful reads.
        At error rate p that number averages under 1 / p, so an intact value reaches score s with probability
        under 1 / s. Raise StorageError if no score suffices, as on a failing disk.
        """
        scores = dict.fromkeys(HEADER_EXTENT.split_copies(), 1)
        for _ in range(MAX_READ_ATTEMPT_COUNT):
            try:
                self.read(key)
                return False
            except DamagedValueError:
                return True
            except StorageError as error:
                if not is_replaceable(key) or not isinstance(error.__cause__, OSError):
                    raise
            time.sleep(READ_RETRY_DELAY_SECONDS)
            scores = {copy: score * self._count_consecutive_reads(copy) for copy, score in scores.items()}
            if max(scores.values()) >= CONTROL_READ_COUNT**READ_ATTEMPT_COUNT:
                return True
        raise StorageError(f"reads of the value of key {key!r} and of the header fail")

    def _count_consecutive_reads(self, extent: Extent) -> int:
        for read_count in range(CONTROL_READ_COUNT):
            try:
                os.pread(self._descriptor, extent.size, extent.offset)
            except OSError:
                return read_count
        return CONTROL_READ_COUNT

    def _encode_values(self, values: Mapping[str, Entry | None]) -> tuple[Changes, list[_Write]]:
        """Return the entries of `values`, and one write for each run of adjacent large values."""
        changes: Changes = dict(values)
        writes: list[_Write] = []
        run: list[_LargeValue] = []
        run_offset = run_end = 0
        for key, value in values.items():
            if not isinstance(value, bytes) or is_inline(key, len(value)):
                continue
            location = changes[key] = self._allocate_value(key, len(value))
            end = sum(location.extent)
            if location.offset != run_end or end - run_offset > MAX_WRITE_BUFFER_BYTES:
                run, run_offset = [], location.offset
                writes.append((run_offset, run))
            run.append((key, value, location))
            run_end = end
        return changes, writes

    def _allocate_value(self, key: str, value_size: int) -> ValueLocation:
        location = _plan_location(key, value_size)
        offset = self._allocator.allocate_extent(location.extent.size).offset
        return msgspec.structs.replace(location, offset=offset, cipher_key=os.urandom(CIPHER_KEY_SIZE))

    def _can_move(self, extent: Extent, max_offset: int) -> bool:
        return extent.offset > max_offset and self._allocator.find_free_offset(extent.size) < extent.offset

    def _move_last_values(self, max_offset: int) -> list[_Write]:
        """Copy extents as they are, so that damage stays repairable. An unreadable one is not moved."""
        locations = {key: entry for key, entry in self.index.items() if isinstance(entry, ValueLocation)}
        writes: list[_Write] = []
        self._previous_locations, moved_size = {}, 0
        for key, location in sorted(locations.items(), key=lambda item: -item[1].offset):
            offset, size = location.extent
            if moved_size < MAX_MOVED_BYTES and self._can_move(location.extent, max_offset):
                with suppress(OSError):
                    if len(data := os.pread(self._descriptor, size, offset)) == size:
                        new_offset = self._allocator.allocate_extent(size).offset
                        self.index[key] = msgspec.structs.replace(location, offset=new_offset)
                        self._previous_locations[key] = location
                        writes.append((new_offset, data))
                        moved_size += size
        return writes

    def _stage_checkpoint(self, writes: list[_Write], needs_new_extent: bool = False) -> None:
        snapshot = encode_snapshot(self.index)
        required_size = len(snapshot) + max(len(snapshot) // 4, MIN_FREE_LOG_BYTES)
        has_size = required_size <= self._header.spare_log.size // COPY_COUNT <= MAX_LOG_SLACK * required_size
        if not has_size or self._unwritten_spare_size:
            self._replace_spare_log(COPY_COUNT * round_to_pages(required_size + len(snapshot) // 2))
        elif needs_new_extent:
            self._replace_spare_log(self._header.spare_log.size)
        old_log, new_log = self._header.log, self._header.spare_log
        self._header = Header(snapshot[:MARKER_SIZE], new_log, old_log, copy_count=COPY_COUNT)
        padded_size = 0 if self._is_spare_log_zeroed else new_log.size // COPY_COUNT
        self._write_groups += [
            [*writes, *_list_log_writes(new_log, 0, snapshot.ljust(padded_size, b"\0"))],
            [(0, encode_header(self._header))],
            _list_log_writes(old_log, 0, bytes(self._used_log_size)),
        ]
        self._used_log_size, self._is_spare_log_zeroed = len(snapshot), True

    def _replace_spare_log(self, size: int) -> None:
        """Record a new extent in the header before it gets a snapshot, so that a restart can erase it."""
        old_extent, self._is_spare_log_zeroed = self._header.spare_log, False
        self._header = msgspec.structs.replace(self._header, spare_log=self._allocator.allocate_extent(size))
        self._allocator.free_extent(old_extent)
        # A crash may have interrupted the previous checkpoint before it overwrote `old_extent`.
        self._write_groups += [
            [(old_extent.offset, bytes(old_extent.size - self._unwritten_spare_size))],
            [(0, encode_header(self._header))],
        ]
        self._unwritten_spare_size = 0


def _plan_location(key: str, value_size: int) -> ValueLocation:
    """Return a location without an offset and a cipher key."""
    size = value_size + TAG_SIZE
    return ValueLocation(0, size, b"", *plan_redundancy(key, round_to_pages(size)))


def _encrypt_values(run: list[_LargeValue]) -> memoryview:
    """Return the content of the adjacent extents of `run`."""
    start = run[0][2].offset
    buffer = memoryview(bytearray(sum(run[-1][2].extent) - start))
    for key, value, location in run:
        encode_value(key, value, location, buffer[location.offset - start :])
    return buffer


def _write_data(descriptor: int, offset: int, content: bytes | list[_LargeValue]) -> None:
    data = _encrypt_values(content) if isinstance(content, list) else content
    while data:
        written_size = os.pwrite(descriptor, data, offset)
        offset, data = offset + written_size, data[written_size:]


def _list_log_writes(log: Extent, position: int, data: bytes) -> list[_Write]:
    copy_offsets = range(log.offset, log.offset + log.size, log.size // COPY_COUNT)
    return [(offset + position, data) for offset in copy_offsets]


def lock_directory(directory: Path, resources: ExitStack) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    resources.callback(os.close, descriptor)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise ConflictError(f"another process is using state directory {directory}") from None


def quarantine_database(
    directory: Path, names: Sequence[str] = (DATABASE_FILE_NAME, *ARCHIVE_FILE_NAMES)
) -> Path:
    """Move a corrupt database into a subdirectory, and return that. Names that are taken get a number."""
    destination = directory / QUARANTINE_DIRECTORY_NAME
    with translate_os_errors():
        destination.mkdir(mode=0o700, parents=True, exist_ok=True)
        for name in names:
            if (directory / name).exists():
                paths = (
                    destination / (f"{name}.{number}" if number else name) for number in itertools.count()
                )
                (directory / name).replace(next(path for path in paths if not path.exists()))
    return destination
