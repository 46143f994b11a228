"""The store's second tier, for records that rarely change: two SQLite files (journal/archive.md).

Damage to one SQLite file can hide records without an error, so a key is absent only if both files lack it.
The mirror has every key, and every value that peers cannot resupply. A damaged file is rebuilt from both.

Each commit has a generation number, which the log store records when it drops the committed values. A file
with a lower number is an old copy, and counts as damaged.
"""

import logging
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, suppress
from functools import lru_cache
from pathlib import Path
from threading import Lock
from typing import TypeVar

from peermean.documents import sync_directory
from peermean.storage.archive_file import (
    ArchivedValue,
    ArchiveFile,
    remove_file,
    remove_journals,
    translate_sqlite_errors,
)
from peermean.storage.compression import Codec
from peermean.storage.session_table import PeriodRange, SessionFilter, SessionRow
from peermean.storage.store_format import (
    ARCHIVE_FILE_NAMES,
    LAST_CHARACTER,
    CorruptionError,
    DamagedValueError,
    StorageError,
)

REBUILD_BATCH_SIZE = 500

T = TypeVar("T")
_Files = dict[str, ArchiveFile]

logger = logging.getLogger(__name__)


class Archive:
    """One worker thread may run `commit_changes`, `verify_files` and `rebuild_files` during the reads.

    The first commit creates the files.
    """

    def __init__(self, directory: Path, generation: int) -> None:
        self.generation = generation
        self.repair_count = 0
        self.damaged_names: set[str] = set()
        self._directory = directory
        self._is_interrupted = False
        self._reader_lock = Lock()
        """Keeps a read from using a file that a rebuild is replacing."""
        self._readers: _Files = {}
        self._writers: _Files = {}
        # One request reads a session's record several times.
        self._read_cached_value = lru_cache(maxsize=4)(self._read_value)
        for name in ARCHIVE_FILE_NAMES if generation else ():
            try:
                self._open_file(name)
            except CorruptionError as error:
                self._mark_damaged(name, error)
        if generation and not self._readers:
            raise CorruptionError(f"{' and '.join(ARCHIVE_FILE_NAMES)} are missing, damaged or old copies")

    def read_value(self, key: str) -> bytes | None:
        """Raise DamagedValueError if the key exists, or may exist, and has no intact value."""
        return self._read_cached_value(key, self.generation)

    def list_keys(self, prefix: str) -> set[str]:
        with self._reader_lock:
            stop_key = prefix + LAST_CHARACTER
            return set().union(*self._query_files(self._readers, lambda f: f.list_keys(prefix, stop_key)))

    def select_sessions(self, query: SessionFilter) -> list[SessionRow]:
        with self._reader_lock:
            return next(self._query_files(self._readers, lambda file: file.select_sessions(query)), [])

    def select_periods(self, query: PeriodRange) -> list[SessionRow]:
        with self._reader_lock:
            return next(self._query_files(self._readers, lambda file: file.select_periods(query)), [])

    def count_sessions(self) -> dict[str, int]:
        with self._reader_lock:
            return next(self._query_files(self._readers, ArchiveFile.count_sessions), {})

    def measure_size(self) -> int:
        """Return the bytes of both files."""
        paths = [self._directory / name for name in ARCHIVE_FILE_NAMES]
        with translate_sqlite_errors():
            return sum(path.stat().st_size for path in paths if path.exists())

    def commit_changes(self, changes: Mapping[str, ArchivedValue | None]) -> None:
        """Make `changes` durable in both files. After a failure, either file may have them."""
        for name in ARCHIVE_FILE_NAMES:
            if not self.generation and name not in self._writers:
                self._rebuild_file(name)
        self.rebuild_files()
        codec = Codec()
        for name in ARCHIVE_FILE_NAMES:
            try:
                self._writers[name].commit_changes(changes, self.generation + 1, codec)
            except CorruptionError as error:
                self._mark_damaged(name, error)
                self.rebuild_files()
                self._writers[name].commit_changes(changes, self.generation + 1, codec)
        self.generation += 1

    def verify_files(self) -> None:
        """Read both files whole, and add those with damage to `damaged_names`."""
        list(self._query_files(self._writers, ArchiveFile.verify_content))

    def rebuild_files(self) -> list[str]:
        """Replace the damaged files, and return the keys that have no intact value."""
        lost_keys: set[str] = set()
        for name in sorted(self.damaged_names):
            lost_keys.update(self._rebuild_file(name))
            self.repair_count += 1
        return sorted(lost_keys)

    def interrupt_worker(self) -> None:
        """Make a long call on the worker thread raise StorageError soon."""
        self._is_interrupted = True
        for file in list(self._writers.values()):
            file.interrupt_query()

    def close(self) -> None:
        for name in ARCHIVE_FILE_NAMES:
            self._close_file(name)

    def _read_value(self, key: str, _generation: int) -> bytes | None:
        with self._reader_lock:
            item = self._read_from(self._readers, key)
        if item is not None and item.value is None:
            raise DamagedValueError(f"the archived value of key {key!r} is damaged", [key])
        return item.value if item else None

    def _open_file(self, name: str) -> None:
        path = self._directory / name
        if not path.exists():
            raise CorruptionError("the file is missing")
        with closing(ArchiveFile(path, _is_mirror(name))) as file:
            if file.read_generation() < self.generation:
                raise CorruptionError("the file is an old copy")
        for files in (self._readers, self._writers):
            files[name] = ArchiveFile(path, _is_mirror(name))

    def _close_file(self, name: str) -> None:
        for files in (self._readers, self._writers):
            if name in files:
                files[name].close()

    def _mark_damaged(self, name: str, error: CorruptionError) -> None:
        if name not in self.damaged_names:
            self.damaged_names.add(name)
            logger.error("archive file is damaged", extra={"file": name, "error": str(error)})

    def _query_files(self, files: _Files, query: Callable[[ArchiveFile], T]) -> Iterator[T]:
        """Yield the answer of each file that gives one, beginning with the undamaged files."""
        failure_count = 0
        for name in sorted(files, key=lambda name: (name in self.damaged_names, _is_mirror(name))):
            if self._is_interrupted and files is self._writers:
                raise StorageError("the archive is closing")
            try:
                yield query(files[name])
            except CorruptionError as error:
                self._mark_damaged(name, error)
                failure_count += 1
                if failure_count == len(files):
                    raise

    def _read_from(self, files: _Files, key: str) -> ArchivedValue | None:
        """Return an item without a value if the key is lost."""
        items = []
        with suppress(CorruptionError):
            for item in self._query_files(files, lambda file: file.read_value(key)):
                if item is not None and item.value is not None:
                    return item
                items.append(item)
        return next(filter(None, items), None) if items or not files else ArchivedValue(None)

    def _rebuild_file(self, name: str) -> list[str]:
        path, lost_keys = self._directory / name, []
        temporary_path = path.with_suffix(".new")
        with translate_sqlite_errors():
            try:
                with closing(ArchiveFile.create_file(temporary_path, _is_mirror(name))) as file:
                    file.commit_changes({}, self.generation, Codec())
                    for keys in self._list_key_batches():
                        items = {key: self._read_from(self._writers, key) for key in keys}
                        lost_keys += [key for key, item in items.items() if item and item.value is None]
                        file.commit_changes(items, self.generation, Codec())
                with self._reader_lock:
                    self._close_file(name)
                    remove_journals(path)
                    temporary_path.replace(path)
                    self._open_file(name)
                    self.damaged_names.discard(name)
            finally:
                remove_file(temporary_path)
            sync_directory(self._directory)
        return lost_keys

    def _list_key_batches(self) -> Iterator[list[str]]:
        first_key = ""

        def list_batch(file: ArchiveFile) -> list[str]:
            return file.list_keys(first_key, LAST_CHARACTER, REBUILD_BATCH_SIZE)

        while keys := sorted(set().union(*self._query_files(self._writers, list_batch))):
            yield keys[:REBUILD_BATCH_SIZE]
            first_key = keys[:REBUILD_BATCH_SIZE][-1] + "\x01"


def _is_mirror(name: str) -> bool:
    return name != ARCHIVE_FILE_NAMES[0]
