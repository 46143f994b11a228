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

from peermean.errors import ConflictError
from peermean.node.database import DATABASE_FILE_NAME, CorruptionError, Database, StorageError

NEW_MEMBER_KEY = "node/new-member"
"""Present from the creation of a member until its first roster. It tells a new disk from a lost one."""

UNAWAITED_COMMIT_DELAY_SECONDS = 1.0
RETRY_DELAY_SECONDS = 1.0
LOG_TRUNCATION_DELAY_SECONDS = 30.0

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
        self._wakeup = asyncio.Event()
        self._commit_timer: asyncio.TimerHandle | None = None
        self._truncation_timer: asyncio.TimerHandle | None = None
        self._is_truncation_due = False
        self._is_closing = False
        self._is_corrupt = False
        self._task = self._loop.create_task(self._run_commits())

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
        self._wakeup.set()

    async def close(self) -> None:
        """Commit what is queued, if the disk allows it, and close the database."""
        self._is_closing = True
        self._wakeup.set()
        await self._task
        for timer in (self._commit_timer, self._truncation_timer):
            if timer is not None:
                timer.cancel()
        self._writer_thread.shutdown()
        self._database.close()

    def _start_commit_timer(self) -> None:
        if self._commit_timer is None:
            self._commit_timer = self._loop.call_later(UNAWAITED_COMMIT_DELAY_SECONDS, self._wakeup.set)

    def _request_truncation(self) -> None:
        self._truncation_timer = None
        self._is_truncation_due = True
        self._wakeup.set()

    async def _run_commits(self) -> None:
        is_last_commit = False
        while not is_last_commit:
            await self._wakeup.wait()
            self._wakeup.clear()
            if self._is_corrupt:
                return
            is_last_commit = self._is_closing
            try:
                await self._commit_queued()
            except CorruptionError as error:
                self._report_corruption(error)
            except StorageError as error:
                if self.error is None:
                    logger.error("store cannot write", extra={"error": str(error)})
                self.error = str(error)
                if not self._is_closing:
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
                self._wakeup.set()

    async def _commit_queued(self) -> None:
        """Commit the queued batch, together with the batch of a failed commit."""
        if self._commit_timer is not None:
            self._commit_timer.cancel()
            self._commit_timer = None
        self._committing.extend(self._queued)
        self._queued = _Batch()
        if self._committing.has_changes:
            await self._commit_batch(self._committing)
        for callback in self._committing.callbacks:
            self._loop.call_soon(callback)
        self._committing = _Batch()
        if self._is_truncation_due:
            await self._loop.run_in_executor(self._writer_thread, self._database.truncate_log)
            self._is_truncation_due = False
        if self.error is not None:
            logger.info("store writes again")
            self.error = None

    async def _commit_batch(self, batch: _Batch) -> None:
        # The statements run on this thread: on the writer thread, each would wait for the interpreter lock.
        erased_count = self._database.stage(batch.deleted_prefixes, batch.values)
        await self._loop.run_in_executor(self._writer_thread, self._database.commit)
        self.commit_count += 1
        self.bytes_written += sum(map(len, batch.values.values()))
        if erased_count and self._truncation_timer is None:
            delay_seconds = LOG_TRUNCATION_DELAY_SECONDS
            self._truncation_timer = self._loop.call_later(delay_seconds, self._request_truncation)

    def _report_read_failure(self, error: StorageError) -> None:
        if isinstance(error, CorruptionError):
            self._report_corruption(error)

    def _report_corruption(self, error: CorruptionError) -> None:
        self.error = f"the store is corrupt: {error}"
        if not self._is_corrupt:
            self._is_corrupt = True
            self._on_corruption(error)
