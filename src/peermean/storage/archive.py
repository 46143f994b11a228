"""The store's second tier, for records that rarely change: two SQLite files (journal/archive.md).

Damage to one SQLite file can hide records without an error, so a key is absent only if both files lack it,
and each query of the session table runs on both. The mirror has every key, and every value that peers cannot
resupply.

SQLite reports an I/O error like damage, so a read never concludes that anything is damaged. It tries the
other file, raises StorageError if neither answers, and leaves the diagnosis to `archive_repair`.

Each commit has a generation number, which the log store records when it drops the committed values. A file
with a lower number is an old copy, and counts as damaged.
"""

import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import TypeVar

from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.storage.archive_file import ArchivedValue, ArchiveFile, translate_sqlite_errors
from peermean.storage.archive_repair import PRIMARY_NAME, ArchiveFiles
from peermean.storage.compression import Codec
from peermean.storage.store_format import ARCHIVE_FILE_NAMES, LAST_CHARACTER, StorageError

_GROUP_PATTERN = re.compile("archive/[^/]*/|(?:[^/]*/){3}")
"""The keys of one kind share their first three segments, or two for fetched results. Few are archived."""

T = TypeVar("T")


class Archive:
    """One worker thread may run `commit_changes`, or a repair of `files`, during the reads.

    The first commit creates the files.
    """

    def __init__(self, directory: Path, generation: int) -> None:
        self.files = ArchiveFiles(directory, generation)
        self._directory = directory
        self._is_committing = False
        """From the start of a commit until one succeeds, the two files may legitimately differ."""
        # One request reads a session's record several times.
        self._read_cached_value = lru_cache(maxsize=4)(self._read_value)
        self._is_cached_prefix_unused = lru_cache(maxsize=256)(self._is_prefix_unused)

    @property
    def generation(self) -> int:
        return self.files.generation

    def has_later_commit(self) -> bool:
        """Return whether each readable file has a later commit than the log's `generation`."""
        with self.files.reader_lock:
            generations = [number for _, number in self._query_readers(ArchiveFile.read_generation)]
        return min(generations, default=0) > self.generation

    def read_value(self, key: str) -> bytes | None:
        """Raise StorageError if the key exists, or may exist, and no file returns its value."""
        group = _GROUP_PATTERN.match(key)
        if group and self._is_cached_prefix_unused(group[0], self.generation):
            return None
        return self._read_cached_value(key, self.generation)

    def list_keys(self, prefix: str) -> set[str]:
        group = _GROUP_PATTERN.match(prefix)
        if self._is_cached_prefix_unused(group[0] if group else prefix, self.generation):
            return set()
        query = partial(ArchiveFile.list_keys, first_key=prefix, stop_key=prefix + LAST_CHARACTER)
        with self.files.reader_lock:
            return set().union(*(keys for _, keys in self._query_readers(query)))

    def select_sessions(self, query: SessionFilter) -> list[SessionRow]:
        return query.sort_and_limit(self._select_rows(lambda file: file.select_sessions(query)))[::-1]

    def select_periods(self, query: PeriodRange) -> list[SessionRow]:
        return self._select_rows(lambda file: file.select_periods(query))

    def count_sessions(self) -> dict[str, int]:
        with self.files.reader_lock:
            counts = [answer for _, answer in self._query_readers(ArchiveFile.count_sessions)]
        if counts[:1] != counts[-1:] and not self.files.damaged_names and self._request_verification():
            raise StorageError("the archive files differ in their session counts, and are being verified")
        return counts[0] if counts else {}

    def measure_size(self) -> int:
        """Return the bytes of both files."""
        paths = [self._directory / name for name in ARCHIVE_FILE_NAMES]
        with translate_sqlite_errors():
            return sum(path.stat().st_size for path in paths if path.exists())

    def commit_changes(self, changes: Mapping[str, ArchivedValue | None]) -> None:
        """Make `changes` durable in both files. After a failure, either file may have them."""
        self._is_committing, generation, codec = True, self.generation + 1, Codec()
        self.files.update_files(lambda file: file.commit_changes(changes, generation, codec))
        self.files.generation, self._is_committing = generation, False

    def _is_prefix_unused(self, prefix: str, _generation: int) -> bool:
        """Return True only if both files are undamaged and answer that no key starts with `prefix`."""
        stop_key = prefix + LAST_CHARACTER
        with self.files.reader_lock, suppress(StorageError):
            answers = [file.list_keys(prefix, stop_key, limit=1) for file in self.files.readers.values()]
            return answers == [[]] * len(ARCHIVE_FILE_NAMES) and not self.files.damaged_names
        return False

    def _read_value(self, key: str, _generation: int) -> bytes | None:
        has_key = False
        with self.files.reader_lock, suppress(StorageError):
            for _, item in self._query_readers(lambda file: file.read_value(key)):
                if item is not None and item.value is not None:
                    return item.value
                has_key |= item is not None
            if not has_key:
                return None
        self.files.unreadable_keys.add(key)
        raise StorageError(f"no archive file returns the value of key {key!r}")

    def _select_rows(self, query: Callable[[ArchiveFile], list[SessionRow]]) -> list[SessionRow]:
        """Return the rows that both files return, or that equal their checksummed record."""
        with self.files.reader_lock:
            answers = {name: set(rows) for name, rows in self._query_readers(query)}
            rows = set.intersection(*answers.values()) if len(answers) > 1 else set()
            if unconfirmed_rows := set().union(*answers.values()) - rows:
                self._request_verification()
                filter_rows = partial(ArchiveFile.filter_recorded_rows, rows=unconfirmed_rows)
                rows.update(*(recorded for _, recorded in self._query_readers(filter_rows)))
            return sorted(rows)

    def _request_verification(self) -> bool:
        """Return False, and request nothing, if a difference between the files is no sign of damage."""
        is_suspicious = not self._is_committing and self.files.verified_generation != self.generation
        self.files.needs_verification |= is_suspicious
        return is_suspicious

    def _query_readers(self, query: Callable[[ArchiveFile], T]) -> Iterator[tuple[str, T]]:
        """Yield the name and answer of each file that answers, beginning with the undamaged files."""
        files, failure_count = self.files, 0
        for name in sorted(
            files.readers, key=lambda name: (name in files.damaged_names, name != PRIMARY_NAME)
        ):
            try:
                yield name, query(files.readers[name])
            except StorageError as error:
                files.failed_queries[name] = query
                if (failure_count := failure_count + 1) == len(files.readers):
                    raise StorageError(str(error)) from error
        if self.generation and not files.readers:
            raise StorageError("no archive file is open")
