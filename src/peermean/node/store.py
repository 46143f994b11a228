"""A key-value store for the event loop, with group commit.

Writes collect in a batch, which reads see at once. A batch is committed as one transaction, on a writer
thread, as soon as someone waits for it and the previous commit has ended. Batches are cut only between
event loop callbacks, so the writes of one callback are atomic.

After a failed commit, nothing is acknowledged and `error` is set until a retry of the same writes succeeds.
Corruption is final: `on_corruption` is called and the store commits nothing more.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from peermean.errors import ConflictError
from peermean.node.database import DATABASE_FILE_NAME, CorruptionError, Database, StorageError

NEW_MEMBER_KEY = "node/new-member"
"""Present from the creation of a member until its first roster. It tells a new disk from a lost one."""

UNAWAITED_COMMIT_DELAY_SECONDS = 1.0
RETRY_DELAY_SECONDS = 1.0
LOG_TRUNCATION_DELAY_SECONDS = 30.0

T = TypeVar("T")

logger = logging.getLogger(__name__)


def initialize_state_directory(directory: Path) -> None:
    """Create the store of a member whose keys are new. It must never be called for keys that were in use."""
    if (directory / DATABASE_FILE_NAME).exists():
        raise ConflictError(f"state directory {directory} already holds a store")
    with contextlib.closing(Database(directory)) as database:
        database.stage((), {NEW_MEMBER_KEY: b""})
        database.commit()


@dataclass
class _Batch:
    """The net effect of consecutive operations: deletions first, then writes."""

    deleted_prefixes: tuple[str, ...] = ()
    values: dict[str, bytes] = field(default_factory=dict)
    callbacks: list[Callable[[], None]] = field(default_factory=list)

    @property
    def has_changes(self) -> bool:
        return bool(self.values or self.deleted_prefixes)

    def delete_prefix(self, prefix: str) -> None:
        self.values = {key: value for key, value in self.values.items() if not key.startswith(prefix)}
        if not prefix.startswith(self.deleted_prefixes):
            self.deleted_prefixes += (prefix,)

    def extend(self, later: "_Batch") -> None:
        for prefix in later.deleted_prefixes:
            self.delete_prefix(prefix)
        self.values.update(later.values)
        self.callbacks += later.callbacks


class Store:
    """The storage methods of `protocol.host.Host`, over `database`. Create it inside the event loop."""

    def __init__(self, database: Database, on_corruption: Callable[[CorruptionError], None]) -> None:
        self.error: str | None = None
        self.commit_count = 0
        self.bytes_written = 0
        self._database = database
        self._on_corruption = on_corruption
        self._loop = asyncio.get_running_loop()
        self._writer_thread = ThreadPoolExecutor(1, "store")
        self._queued = _Batch()
        self._committing = _Batch()
        self._idle_event = asyncio.Event()
        """Clear from a commit request until no write, retry or further request remains."""
        self._idle_event.set()
        self._is_commit_due = False
        self._commit_timer: asyncio.TimerHandle | None = None
        self._truncation_timer: asyncio.TimerHandle | None = None
        self._is_truncation_due = False
        self._is_closing = False
        self._is_corrupt = False

    def write(self, key: str, value: bytes) -> None:
        self._queued.values[key] = value
        self._start_commit_timer()

    def delete_prefix(self, prefix: str) -> None:
        self._queued.delete_prefix(prefix)
        self._start_commit_timer()

    def read(self, key: str) -> bytes | None:
        for batch in (self._queued, self._committing):
            if key in batch.values:
                return batch.values[key]
            if key.startswith(batch.deleted_prefixes):
                return None
        try:
            return self._database.read(key)
        except StorageError as error:
            self._report_read_failure(error)
            raise

    def list_keys(self, prefix: str) -> list[str]:
        try:
            keys = set(self._database.list_keys(prefix))
        except StorageError as error:
            self._report_read_failure(error)
            raise
        for batch in (self._committing, self._queued):
            keys = {key for key in keys if not key.startswith(batch.deleted_prefixes)}
            keys.update(key for key in batch.values if key.startswith(prefix))
        return sorted(keys)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        self._queued.callbacks.append(callback)
        self._request_commit()

    async def close(self) -> None:
        """Commit what is queued, if the disk allows it, and close the database."""
        self._is_closing = True
        self._request_commit()
        await self._idle_event.wait()
        for timer in (self._commit_timer, self._truncation_timer):
            if timer is not None:
                timer.cancel()
        self._writer_thread.shutdown()
        self._database.close()

    def _start_commit_timer(self) -> None:
        if self._commit_timer is None:
            self._commit_timer = self._loop.call_later(UNAWAITED_COMMIT_DELAY_SECONDS, self._request_commit)

    def _start_truncation_timer(self) -> None:
        if self._truncation_timer is None:
            delay_seconds = LOG_TRUNCATION_DELAY_SECONDS
            self._truncation_timer = self._loop.call_later(delay_seconds, self._request_truncation)

    def _request_truncation(self) -> None:
        self._truncation_timer = None
        self._is_truncation_due = True
        self._request_commit()

    def _request_commit(self) -> None:
        self._is_commit_due = True
        if self._idle_event.is_set():
            self._idle_event.clear()
            self._loop.call_soon(self._start_commit)

    def _start_commit(self) -> None:
        """Commit the queued batch, together with the batch of a failed commit, or become idle."""
        if self._is_corrupt or not self._is_commit_due:
            self._idle_event.set()
            return
        self._is_commit_due = False
        if self._commit_timer is not None:
            self._commit_timer.cancel()
            self._commit_timer = None
        batch = self._committing
        batch.extend(self._queued)
        self._queued = _Batch()
        if not batch.has_changes:
            self._finish_commit(erased_count=0)
            return
        try:
            # On the writer thread, each statement would wait for the interpreter lock.
            erased_count = self._database.stage(batch.deleted_prefixes, batch.values)
        except StorageError as error:
            self._handle_write_failure(error)
            return
        self._writer_thread.submit(
            self._run_disk_operation, self._database.commit, lambda _: self._finish_commit(erased_count)
        )

    def _run_disk_operation(self, operation: Callable[[], T], on_success: Callable[[T], None]) -> None:
        """Run on the writer thread. An awaited future would take three more loop iterations to report."""
        try:
            result = operation()
        except StorageError as error:
            self._loop.call_soon_threadsafe(self._handle_write_failure, error)
        else:
            self._loop.call_soon_threadsafe(on_success, result)

    def _finish_commit(self, erased_count: int) -> None:
        batch, self._committing = self._committing, _Batch()
        self.commit_count += batch.has_changes
        self.bytes_written += sum(map(len, batch.values.values()))
        if erased_count:
            self._start_truncation_timer()
        if self._is_truncation_due:
            self._writer_thread.submit(
                self._run_disk_operation, self._database.truncate_log, self._finish_truncation
            )
        else:
            self._finish_writing()
        for callback in batch.callbacks:
            try:
                callback()
            except Exception:
                logger.exception("durability callback failed")

    def _finish_truncation(self, is_truncated: bool) -> None:
        self._is_truncation_due = False
        if not is_truncated:
            self._start_truncation_timer()
        self._finish_writing()

    def _finish_writing(self) -> None:
        if self.error is not None and not self._is_corrupt:
            logger.info("store writes again")
            self.error = None
        self._loop.call_soon(self._start_commit)

    def _handle_write_failure(self, error: StorageError) -> None:
        if isinstance(error, CorruptionError):
            self._report_corruption(error)
        elif not self._is_corrupt:
            if self.error is None:
                logger.error("store cannot write", extra={"error": str(error)})
            self.error = str(error)
        if self._is_closing or self._is_corrupt:
            self._loop.call_soon(self._start_commit)
        else:
            self._is_commit_due = True
            self._loop.call_later(RETRY_DELAY_SECONDS, self._start_commit)

    def _report_read_failure(self, error: StorageError) -> None:
        if isinstance(error, CorruptionError):
            self._report_corruption(error)

    def _report_corruption(self, error: CorruptionError) -> None:
        self.error = f"the store is corrupt: {error}"
        if not self._is_corrupt:
            self._is_corrupt = True
            self._on_corruption(error)
