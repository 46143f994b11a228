"""Keeps the connections to the archive's two files, tells damage from failed reads, and rebuilds a file.

A query proves damage only if it fails ATTEMPT_COUNT times on new connections, while plain reads of the whole
file succeed in between. A file whose plain reads keep failing is rebuilt too, if the other one is readable.
That may lose only values that peers resupply. A file that is replaced with any loss is kept as `*.damaged`.
"""

import logging
import os
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from functools import partial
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
from peermean.storage.retained_descriptors import RetainedDescriptors
from peermean.storage.store_format import (
    ARCHIVE_FILE_NAMES,
    LAST_CHARACTER,
    UNREADABLE_TIMEOUT_SECONDS,
    CorruptionError,
    StorageError,
    is_replaceable,
)

PRIMARY_NAME, MIRROR_NAME = ARCHIVE_FILE_NAMES
UNVERIFIED_MARKER_NAME = "archive.unverified"
"""It exists from a rebuild that loses values until a verification finds all of them recorded as lost."""
ATTEMPT_COUNT = 3
LOSS_ATTEMPT_COUNT = 10
"""Before anything counts as lost in both files."""
REBUILD_BATCH_SIZE = 500
_MAX_READ_SIZE = 2**20
_MIN_READ_COUNT = 4096
"""Of a plain read of a file. A few large reads would miss the sporadic errors that fail a long query."""

T = TypeVar("T")
Query = Callable[[ArchiveFile], object]

logger = logging.getLogger(__name__)


class ArchiveFiles:
    """`readers` belong to the event loop. Methods that may block for long run on one worker thread."""

    def __init__(self, directory: Path, generation: int) -> None:
        self.generation = generation
        self.verified_generation = 0
        self.repair_count = 0
        self.damaged_names: set[str] = set()
        self.failed_queries: dict[str, Query] = {}
        """Per file, the latest query whose failure has no diagnosis yet."""
        self.unreadable_keys: set[str] = set()
        """The keys that `find_lost_keys` has yet to check."""
        self.needs_verification = (directory / UNVERIFIED_MARKER_NAME).exists()
        self.readers: dict[str, ArchiveFile] = {}
        self.reader_lock = Lock()
        """Keeps a read from using a file that the worker is replacing."""
        self._directory = directory
        self._writers: dict[str, ArchiveFile] = {}
        self._descriptors = {name: RetainedDescriptors(directory / name) for name in ARCHIVE_FILE_NAMES}
        self._unreadable_since_seconds: dict[str, float] = {}
        self._is_interrupted = False
        for name in ARCHIVE_FILE_NAMES if generation else ():
            try:
                self._open_file(name)
            except StorageError:
                self.failed_queries[name] = ArchiveFile.read_generation
                with suppress(StorageError):
                    self._open_reader(name, ArchiveFile.open_immutable)
        if generation and not self.readers:
            self.diagnose_failures()

    @property
    def needs_repair(self) -> bool:
        return self.needs_verification or any((self.failed_queries, self.unreadable_keys, self.damaged_names))

    def diagnose_failures(self) -> None:
        """Repeat the failed queries. Raise CorruptionError if damage has destroyed a part of both files."""
        for name, query in dict(self.failed_queries).items():
            try:
                if name not in self.damaged_names:
                    self._run_query(name, query, needs_new_connection=True)
            except StorageError:  # A damaged length can look like a lack of memory.
                self.needs_verification |= self.verified_generation != self.generation
                raise
            if self.failed_queries[name] is query:
                del self.failed_queries[name]
        if len(self.damaged_names) == len(ARCHIVE_FILE_NAMES):
            for _ in self._list_key_batches():
                pass

    def verify_files(self) -> None:
        """Read both files whole, and extend `damaged_names` and `unreadable_keys`."""

        def verify_file(file: ArchiveFile) -> None:
            self.unreadable_keys.update(file.verify_content())

        for name in sorted(set(ARCHIVE_FILE_NAMES) - self.damaged_names):
            self._run_query(name, verify_file, needs_new_connection=True)
        self.verified_generation, self.needs_verification = self.generation, False

    def rebuild_files(self) -> None:
        """Replace the damaged files, and extend `unreadable_keys`."""
        for name in sorted(self.damaged_names):
            self._run_query(name, ArchiveFile.read_generation)  # If it opens, its intact values are copied.
            self._rebuild_file(name)
            self.repair_count += 1

    def find_lost_keys(self, keys: Iterable[str]) -> list[str]:
        """Return those of `keys` that have no value. Raise StorageError if failed reads may be the cause."""
        lost_keys = sorted(keys)
        for _ in range(LOSS_ATTEMPT_COUNT):
            if lost_keys := [
                key for key in lost_keys if (item := self._read_item(key)) and item.value is None
            ]:
                self._require_readable_files(PRIMARY_NAME if all(map(is_replaceable, lost_keys)) else None)
        return lost_keys

    def remove_unverified_marker(self) -> None:
        with translate_sqlite_errors():
            (self._directory / UNVERIFIED_MARKER_NAME).unlink(missing_ok=True)

    def update_files(self, update: Query) -> None:
        """Run the idempotent `update` on both files, after any repair that it needs."""
        self.diagnose_failures()
        self.rebuild_files()
        for name in ARCHIVE_FILE_NAMES:
            if not self.generation and name not in self._writers:
                self._rebuild_file(name)
        for name in ARCHIVE_FILE_NAMES:
            if not self._run_query(name, update):
                self.rebuild_files()
                if not self._run_query(name, update):
                    raise StorageError(f"the rebuilt {name} is damaged")

    def interrupt_worker(self) -> None:
        """Make a long call on the worker thread raise StorageError soon."""
        self._is_interrupted = True
        for file in list(self._writers.values()):
            file.interrupt_query()

    def close(self) -> None:
        for name in ARCHIVE_FILE_NAMES:
            self._close_file(name)

    def _connect_file(self, name: str, connect: Callable[[Path, bool], ArchiveFile]) -> ArchiveFile:
        path = self._directory / name
        with translate_sqlite_errors():
            if not path.exists():
                raise CorruptionError("the file is missing")
        with closing(connect(path, name == MIRROR_NAME)) as file:
            if file.read_generation() < self.generation:
                raise CorruptionError("the file is an old copy")
        return connect(path, name == MIRROR_NAME)

    def _open_reader(self, name: str, connect: Callable[[Path, bool], ArchiveFile]) -> None:
        _replace_connection(self.readers, name, self._connect_file(name, connect))

    def _open_file(self, name: str) -> None:
        self._open_reader(name, ArchiveFile)
        _replace_connection(self._writers, name, self._connect_file(name, ArchiveFile))

    def _close_file(self, name: str) -> None:
        for files in (self.readers, self._writers):
            if name in files:
                files.pop(name).close()
        self._descriptors[name].close()

    def _run_query(self, name: str, query: Query, needs_new_connection: bool = False) -> bool:
        """Return whether `query` succeeds, and otherwise mark the file as damaged or raise StorageError."""
        for attempt_index in range(ATTEMPT_COUNT):
            self._check_interruption()
            try:
                if attempt_index or needs_new_connection or name not in self._writers:
                    with self.reader_lock:
                        self._open_file(name)
                query(self._writers[name])
                return True
            except CorruptionError as error:
                message = str(error)
            if not self._is_readable(name):
                self._require_readable_files(optional_name=name)
                break
        if name not in self.damaged_names:
            self.damaged_names.add(name)
            logger.error("archive file is damaged", extra={"file": name, "error": message})
        return False

    def _check_interruption(self) -> None:
        if self._is_interrupted:
            raise StorageError("the archive is closing")

    def _is_readable(self, name: str) -> bool:
        """Return whether plain reads of the whole file succeed. A missing file counts as empty."""
        try:
            with suppress(FileNotFoundError):
                descriptor = self._descriptors[name].get_descriptor()
                offset, file_size = 0, os.fstat(descriptor).st_size
                read_size = min(file_size // _MIN_READ_COUNT + 1, _MAX_READ_SIZE)
                while size := len(os.pread(descriptor, read_size, offset)):
                    self._check_interruption()
                    offset += size
        except OSError:
            self._unreadable_since_seconds.setdefault(name, time.monotonic())
            return False
        self._unreadable_since_seconds.pop(name, None)
        return True

    def _require_readable_files(self, optional_name: str | None = None) -> None:
        """Raise StorageError if a file is unreadable, unless only `optional_name` has long been so."""
        names = [name for name in ARCHIVE_FILE_NAMES if not self._is_readable(name)]
        if len(names) > 1:
            self._unreadable_since_seconds.clear()
        elif not names or (
            names[0] == optional_name
            and time.monotonic() - self._unreadable_since_seconds[names[0]] >= UNREADABLE_TIMEOUT_SECONDS
        ):
            return
        raise StorageError(f"cannot read {' and '.join(names)}")

    def _read_item(self, key: str) -> ArchivedValue | None:
        """Return an item without a value if the key exists, or may exist, and no file returns its value."""
        items, failure = [], None
        for name in sorted(self._writers, key=self.damaged_names.__contains__):
            self._check_interruption()
            try:
                item = self._writers[name].read_value(key)
            except CorruptionError:
                continue
            except StorageError as error:
                failure = failure if name in self.damaged_names and is_replaceable(key) else error
                continue
            if item is not None and item.value is not None:
                return item
            items.append(item)
        if failure is not None:
            raise failure
        return next(filter(None, items), None) if items else ArchivedValue(None)

    def _rebuild_file(self, name: str) -> None:
        path, lost_keys = self._directory / name, list[str]()
        temporary_path = path.with_suffix(".new")
        with translate_sqlite_errors():
            try:
                with closing(_run_on_new_file(partial(self._create_file, temporary_path, name))) as file:
                    for keys in self._list_key_batches():
                        items = {key: self._read_item(key) for key in keys}
                        lost_keys += [key for key, item in items.items() if item and item.value is None]
                        _run_on_new_file(partial(file.commit_changes, items, self.generation, Codec()))
                if self.find_lost_keys(lost_keys) != lost_keys:
                    raise StorageError(f"a read failed during the rebuild of {name}")
                self.unreadable_keys.update(lost_keys)
                self._install_file(name, temporary_path, has_loss=bool(lost_keys))
            finally:
                remove_file(temporary_path)
            sync_directory(self._directory)

    def _create_file(self, path: Path, name: str) -> ArchiveFile:
        file = ArchiveFile.create_file(path, name == MIRROR_NAME)
        file.commit_changes({}, self.generation, Codec())
        return file

    def _install_file(self, name: str, temporary_path: Path, has_loss: bool) -> None:
        path = self._directory / name
        if has_loss:
            (self._directory / UNVERIFIED_MARKER_NAME).touch(0o600)
            sync_directory(self._directory)
        with self.reader_lock:
            self._close_file(name)
            self.failed_queries[name] = ArchiveFile.read_generation  # It reopens the file after a failure.
            remove_journals(path)
            if has_loss and path.exists():
                path.replace(path.with_suffix(".damaged"))
            temporary_path.replace(path)
            self.damaged_names.discard(name)
            _run_on_new_file(partial(self._open_file, name))
            del self.failed_queries[name]

    def _list_key_batches(self) -> Iterator[list[str]]:
        first_key = ""
        while keys := self._list_key_batch(first_key):
            yield keys
            first_key = keys[-1] + "\x01"

    def _list_key_batch(self, first_key: str) -> list[str]:
        batches: list[list[str]] = []

        def list_batch(file: ArchiveFile) -> None:
            batches.append(file.list_keys(first_key, LAST_CHARACTER, REBUILD_BATCH_SIZE))

        for name in list(self._writers):
            self._run_query(name, list_batch)
        attempt_count = 0
        while self.generation and not batches:
            if (attempt_count := attempt_count + 1) > LOSS_ATTEMPT_COUNT:
                raise CorruptionError(
                    f"{' and '.join(ARCHIVE_FILE_NAMES)} are missing, damaged or old copies"
                )
            self._require_readable_files()
            for name in ARCHIVE_FILE_NAMES:
                self._run_query(name, list_batch)
        return sorted(set().union(*batches))[:REBUILD_BATCH_SIZE]


def _replace_connection(files: dict[str, ArchiveFile], name: str, file: ArchiveFile) -> None:
    previous_file, files[name] = files.get(name), file
    if previous_file is not None:
        previous_file.close()


def _run_on_new_file(operation: Callable[[], T]) -> T:
    """An error on a file that has just been written says nothing about the archive's content."""
    try:
        return operation()
    except CorruptionError as error:
        raise StorageError(str(error)) from error
