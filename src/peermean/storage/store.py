"""A key-value store for the event loop, with group commit.

Writes collect in a batch, which reads see at once. A batch is committed as one transaction, on a writer
thread, as soon as someone waits for it and the previous commit has ended. Batches are cut only between event
loop callbacks or in `advance_commits`, so a job's writes are atomic. A checkpoint follows every change within
CHECKPOINT_DELAY_SECONDS. It commits the writes that nobody waits for, and erases deleted values.
A wait that directly follows the write of a deferrable kind of record starts commits only at a bounded rate.
A file that stays mostly unused for COMPACTION_DELAY_SECONDS is compacted, while nobody waits for a commit.

After a failed commit, nothing is acknowledged and `error` is set until a retry of the same writes succeeds.
On a full disk, a retry includes the later writes once they delete shares.
`error` is also set while a commit has been blocked for STALL_TIMEOUT_SECONDS.
A read that fails raises StorageError and changes nothing. Proven damage that has no repair is final for
this object: `on_corruption` is called, and as after `abort`, it commits and acknowledges nothing more. The
next one lists the key in `list_lost_keys`, and reads it as absent.

`archive_values` moves values from the log into the archive, where they need no memory and no checkpoint. All
methods cover both tiers. The log takes precedence, and has a tombstone for each deleted key of the archive.

After `enable_encryption`, private values are encrypted in both tiers.
"""

import asyncio
import contextlib
import errno
import logging
import math
import time
from bisect import bisect_left, insort
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from typing import TypeVar

import msgspec

from peermean.errors import ConflictError
from peermean.membership.record_cipher import RecordCipher
from peermean.storage.archive import Archive
from peermean.storage.archive_file import ArchivedValue
from peermean.storage.compression import TabularValue, compress_value, decompress_value
from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.store_format import (
    GENERATION_KEY,
    LAST_CHARACTER,
    SALVAGED_KEY,
    UNREADABLE_TIMEOUT_SECONDS,
    CorruptionError,
    DamagedValueError,
    StorageError,
    is_dispensable,
    is_replaceable,
)
from peermean.storage.work_directories import remove_abandoned_directories
from peermean.store_keys import get_record_kind, is_private_record

NEW_MEMBER_KEY = "node/new-member"
"""Present from the creation of a member until its first roster. It tells a new disk from a lost one."""
_ENCRYPTION_KEY_PREFIX = "store/encryption-key/"
"""With the ID of each key that has encrypted values."""
_NO_BASE = TabularValue(b"")

RETRY_DELAY_SECONDS = 1.0
CHECKPOINT_DELAY_SECONDS = 30.0
DEFERRABLE_INTERVAL_SECONDS = 0.025
DEFERRABLE_BURST_COUNT = 8
"""After this many commits at once, deferrable records share one per interval (journal/speed-hops.md)."""
COMPACTION_DELAY_SECONDS = 120.0
"""Sessions that follow within this time reuse the pages, which costs less than growing the file again."""
MAX_WAITING_CALLBACK_COUNT = 200_000
"""Peers' requests keep arriving while commits fail. Above this, the node restarts from its last commit."""
STALL_TIMEOUT_SECONDS = 20.0
STALL_CHECK_COUNT = 4
"""A pause of the whole process counts as only one of these checks."""
_FULL_DISK_ERROR_CODES = errno.ENOSPC, errno.EDQUOT, errno.EFBIG
_TOMBSTONE_PREFIX = "store/deleted/"

T = TypeVar("T")

logger = logging.getLogger(__name__)


def initialize_state_directory(directory: Path) -> None:
    """Create the store of a member whose keys are new. It must never be called for keys that were in use."""
    if (directory / DATABASE_FILE_NAME).exists():
        raise ConflictError(f"state directory {directory} already holds a store")
    with contextlib.closing(Database(directory)) as database:
        database.stage_transaction({NEW_MEMBER_KEY: b""})
        database.commit()


class _Batch(msgspec.Struct):
    """The net effect of consecutive operations. A value of None is a deletion."""

    values: dict[str, bytes | None] = {}
    callbacks: list[Callable[[], None]] = []
    is_checkpoint: bool = False
    is_compaction: bool = False
    due_at_seconds: float = math.inf
    """The monotonic time from which it may commit."""
    deferral_timer: asyncio.TimerHandle | None = None
    stall_check_count: int = 0


class Store:
    """The storage methods of `protocol.host.Host`, over `database`. Create it inside the event loop."""

    def __init__(self, database: Database, on_corruption: Callable[[CorruptionError], None]) -> None:
        self._cipher = RecordCipher()
        self.error: str | None = None
        self.write_count = 0
        """The number of calls that have changed a key."""
        self.is_stopped = False
        self.stop_event = asyncio.Event()
        """Both are set once nothing may commit: after `abort`, corruption, or a failed commit in `close`."""
        self.commit_count = 0
        self.bytes_written = 0
        self._database = database
        self._on_corruption = on_corruption
        self._loop = asyncio.get_running_loop()
        self._keys = database.list_keys()
        """Sorted, with the changes of both batches and with `_lost_keys`."""
        self._lost_keys = set(database.lost_keys)
        self._unreadable_since_seconds: dict[str, float] = {}
        try:
            self.archive = Archive(database.path.parent, int(database.read(GENERATION_KEY) or 0))
        except StorageError:
            database.close()
            raise
        self._archive_worker = ThreadPoolExecutor(1, "archive")
        self._moving_keys: set[str] = set()
        """The keys that the worker may be adding to the archive."""
        self._unchanged_keys: set[str] = set()
        """Those of `_moving_keys` that have been neither written nor deleted since the worker began."""
        self._queued = _Batch()
        self._committing = _Batch()
        self._is_committing = False
        """From the staging of `_committing` until its callbacks run, or until it has failed for good."""
        self._has_commit_ended = False
        """The writer thread sets it."""
        self._is_advance_scheduled = False
        self._idle_event = asyncio.Event()
        """Set when a closing store has nothing to commit."""
        self._last_written_key = ""
        """Since the last `call_when_durable`."""
        self._deferrable_refill_time = 0.0
        self._checkpoint_timer: asyncio.TimerHandle | None = None
        self._stall_timer: asyncio.TimerHandle | None = None
        self._compaction_timer: asyncio.TimerHandle | None = None
        self._is_closing = self._is_corrupt = self._is_compacting = False
        self._commit_requests: SimpleQueue[bool] = SimpleQueue()
        """False ends the writer thread."""
        Thread(target=self._run_writer, name="store", daemon=True).start()
        if self.has_recent_key(SALVAGED_KEY):
            self._recover_archived_values()

    def load_secrets(self, secrets: Sequence[bytes]) -> None:
        """Call it before the first read of a private value. `secrets` are those of `RecordCipher`.

        Raise StorageError if a value needs another one, because it could be deleted or overwritten as lost.
        """
        self._cipher = RecordCipher(secrets, lambda data: decompress_value(data, _NO_BASE).data)
        used_ids = {
            key.removeprefix(_ENCRYPTION_KEY_PREFIX) for key in self.list_recent_keys(_ENCRYPTION_KEY_PREFIX)
        }
        if used_ids.difference(map(bytes.hex, self._cipher.key_ids)) and any(
            self.read(key) is None for key in self.list_keys("") if is_private_record(key)
        ):
            raise StorageError(
                "it is encrypted under a key that key_file lacks. Restore the earlier key_file, and put a "
                "replacement beside it with the suffix .next. If it is lost, start with an empty directory"
            )
        if used_ids:
            self.enable_encryption()

    def enable_encryption(self) -> None:
        """Encrypt the private values of later writes."""
        self._cipher.is_enabled = True
        if not self.has_recent_key(key := _ENCRYPTION_KEY_PREFIX + self._cipher.key_ids[0].hex()):
            self.write(key, b"")

    def _recover_archived_values(self) -> None:
        """A salvaged log still lists values that a later pass has archived, and whose pages are reused.

        They return to the log, which lacks what that pass has written with them, such as a summary's filter.
        In any other log a lost value is damaged, and the archive may have an earlier one.
        """
        with contextlib.suppress(StorageError):  # The remaining keys stay lost until the next start.
            for key in sorted(self._lost_keys) if self.archive.has_later_commit() else ():
                if (value := self.archive.read_value(key)) is not None:
                    self.write(key, value)
            self._delete_recent_key(SALVAGED_KEY)

    def abort(self) -> None:
        """Discard the queued batch, which holds all writes of the running callback, and every later one."""
        if not self.is_stopped:
            self.error = "the node restarts from its last commit"
            self._stop()

    def write(self, key: str, value: bytes) -> None:
        self.write_count += 1
        self._lost_keys.discard(key)
        self._unchanged_keys.discard(key)
        if not self.has_recent_key(key):
            insort(self._keys, key)
            self._delete_recent_key(_TOMBSTONE_PREFIX + key)
        self._queued.values[key], self._last_written_key = self._cipher.encrypt_value(key, value), key
        self._start_checkpoint_timer()

    def delete_prefix(self, prefix: str) -> None:
        archived_keys = self._list_archived_keys(prefix)
        key_range = self._find_key_range(prefix)
        keys = self._keys[key_range]
        self.write_count += bool(keys)
        self._queued.values.update(dict.fromkeys(keys))
        self._lost_keys.difference_update(keys)
        self._unchanged_keys.difference_update(keys)
        del self._keys[key_range]
        for key in sorted(archived_keys | self._moving_keys.intersection(keys)):
            self.write(_TOMBSTONE_PREFIX + key, b"")
        self._start_checkpoint_timer()

    def read(self, key: str) -> bytes | None:
        return self._cipher.decrypt_value(key, self._read_stored_value(key))

    def _read_stored_value(self, key: str) -> bytes | None:
        if key in self._lost_keys:
            return None
        for batch in (self._queued, self._committing):
            if key in batch.values:
                if (value := batch.values[key]) is not None:
                    return value
                break
        else:
            if (entry := self._database.index.get(key)) is not None:
                return entry if isinstance(entry, bytes) else self._read_large_value(key)
        is_archived = self.archive.generation and not self.has_recent_key(_TOMBSTONE_PREFIX + key)
        return self.archive.read_value(key) if is_archived else None

    def list_keys(self, prefix: str) -> list[str]:
        if not (archived_keys := self._list_archived_keys(prefix)):
            return self.list_recent_keys(prefix)
        tombstones = self.list_recent_keys(_TOMBSTONE_PREFIX + prefix)
        keys = archived_keys.union(self.list_recent_keys(prefix))
        keys.difference_update(self._lost_keys, (key.removeprefix(_TOMBSTONE_PREFIX) for key in tombstones))
        return sorted(keys)

    def list_recent_keys(self, prefix: str) -> list[str]:
        """Like `list_keys`, without the archive."""
        keys = self._keys[self._find_key_range(prefix)]
        return [key for key in keys if key not in self._lost_keys] if self._lost_keys else keys

    def has_recent_key(self, key: str) -> bool:
        values = self._queued.values if key in self._queued.values else self._committing.values
        return values[key] is not None if key in values else key in self._database.index

    def list_lost_keys(self, prefix: str) -> list[str]:
        return sorted(key for key in self._lost_keys if key.startswith(prefix))

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        batch, key, self._last_written_key = self._queued, self._last_written_key, ""
        batch.callbacks.append(callback)
        if self.error is not None and len(batch.callbacks) > MAX_WAITING_CALLBACK_COUNT:
            self.abort()
        if not batch.due_at_seconds:
            return
        if not (key and get_record_kind(key).is_commit_deferrable):
            self._release_batch()
        elif batch.deferral_timer is None:
            self._defer_batch()

    def advance_commits(self) -> None:
        """Report an ended commit and start the next now, without the loop. Never call it within a job."""
        if self._has_commit_ended:
            self._finish_commit()
        if self._is_committing:
            return
        if not self.is_stopped and self._queued.due_at_seconds <= time.monotonic():
            self._start_commit(self._take_queued_batch())
        elif self._is_closing:
            self._idle_event.set()
        elif self._is_compacting and not self.is_stopped:
            self._start_commit(_Batch(is_compaction=True))

    async def archive_values(self, values: Mapping[str, ArchivedValue]) -> None:
        """Move `values`, which are the current ones of their keys, and apply the tombstones.

        The log drops a value only once both archive files have it, so a crash leaves it in one tier or both.
        The caller's writes before its next `await` commit atomically with that drop. Calls must not overlap.
        """
        tombstones = self.list_recent_keys(_TOMBSTONE_PREFIX)
        changes: dict[str, ArchivedValue | None] = {
            **dict.fromkeys(key.removeprefix(_TOMBSTONE_PREFIX) for key in tombstones),
            **values,
        }
        if not changes:
            return
        self._moving_keys.update(changes)
        self._unchanged_keys = set(changes)
        is_durable = asyncio.Event()
        self.call_when_durable(is_durable.set)
        await is_durable.wait()
        await self._run_on_worker(lambda: self.archive.commit_changes(self._encrypt_changes(changes)))
        for key in self._unchanged_keys:
            self._delete_recent_key(key if key in values else _TOMBSTONE_PREFIX + key)
        self._moving_keys.difference_update(changes)
        self._unchanged_keys.clear()
        self.write(GENERATION_KEY, b"%d" % self.archive.generation)

    def _encrypt_changes(
        self, changes: Mapping[str, ArchivedValue | None]
    ) -> dict[str, ArchivedValue | None]:
        """Compress each private value first, because the archive cannot do so afterwards."""
        encrypted_changes = dict(changes)
        for key, item in changes.items():
            if item and item.value and self._cipher.encrypts_record(key):
                compressed = compress_value(TabularValue(item.value, item.tables), _NO_BASE)
                value = self._cipher.encrypt_value(key, compressed, is_compressed=True)
                encrypted_changes[key] = ArchivedValue(value, session=item.session)
        return encrypted_changes

    async def repair_archive(self, verifies_files: bool) -> None:
        """Diagnose the failed reads, and rebuild damaged files. Lost values are reported as by `read`."""
        files = self.archive.files
        if not self.archive.generation:
            return
        if is_verified := verifies_files or files.needs_verification:
            await self._run_on_worker(files.verify_files)
        await self._run_on_worker(files.diagnose_failures)
        await self._run_on_worker(files.rebuild_files)
        await self.diagnose_archive_reads()
        if is_verified:
            files.remove_unverified_marker()

    async def diagnose_archive_reads(self) -> None:
        """Report proven damage as `read` does. Raise StorageError if the archive is still unreadable."""
        files = self.archive.files
        if files.failed_queries or files.unreadable_keys:
            await self._run_on_worker(files.diagnose_failures)
            keys = set(files.unreadable_keys)
            visible_keys = list(filter(self._is_archive_visible, keys))
            lost_keys = await self._run_on_worker(lambda: files.find_lost_keys(visible_keys))
            files.unreadable_keys.difference_update(keys)
            if lost_keys:
                with self._report_errors():
                    raise DamagedValueError(f"{len(lost_keys)} archived values are damaged", lost_keys)

    async def close(self) -> None:
        """Commit what is queued, if the disk allows it, and close the database."""
        self._is_closing = True
        worker_exit = asyncio.create_task(asyncio.to_thread(self._archive_worker.shutdown))
        while not worker_exit.done():
            self.archive.files.interrupt_worker()
            await asyncio.wait([worker_exit], timeout=0.05)
        self._idle_event.clear()
        self._request_checkpoint()
        await self._idle_event.wait()
        self._cancel_checkpoint_timer()
        self._cancel_compaction_timer()
        self._commit_requests.put(False)
        self.archive.files.close()
        self._database.close()

    def _stop(self) -> None:
        self.is_stopped = True
        self.stop_event.set()

    async def _run_on_worker(self, function: Callable[[], T]) -> T:
        with self._report_errors():
            return await self._loop.run_in_executor(self._archive_worker, function)

    def _read_large_value(self, key: str) -> bytes | None:
        """The next opening decides whether a replaceable value that stays unreadable is lost."""
        try:
            value = self._database.read(key)
        except StorageError as error:
            now_seconds = time.monotonic()
            elapsed_seconds = now_seconds - self._unreadable_since_seconds.setdefault(key, now_seconds)
            with self._report_errors():
                if is_replaceable(key) and elapsed_seconds > UNREADABLE_TIMEOUT_SECONDS:
                    raise DamagedValueError(f"the value of key {key!r} stays unreadable: {error}") from error
                raise
        self._unreadable_since_seconds.pop(key, None)
        return value

    @contextlib.contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except CorruptionError as error:
            if not self._is_closing:
                self._report_corruption(error)
            raise

    def _is_archive_visible(self, key: str) -> bool:
        return not self.has_recent_key(key) and not self.has_recent_key(_TOMBSTONE_PREFIX + key)

    def _list_archived_keys(self, prefix: str) -> set[str]:
        return self.archive.list_keys(prefix) if self.archive.generation else set()

    def _delete_recent_key(self, key: str) -> None:
        if self.has_recent_key(key):
            del self._keys[bisect_left(self._keys, key)]
            self._queued.values[key] = None

    def _find_key_range(self, prefix: str) -> slice:
        return slice(bisect_left(self._keys, prefix), bisect_left(self._keys, prefix + LAST_CHARACTER))

    def _start_checkpoint_timer(self) -> None:
        if self._checkpoint_timer is None:
            self._checkpoint_timer = self._loop.call_later(CHECKPOINT_DELAY_SECONDS, self._request_checkpoint)

    def _cancel_checkpoint_timer(self) -> None:
        if self._checkpoint_timer is not None:
            self._checkpoint_timer.cancel()
            self._checkpoint_timer = None

    def _request_checkpoint(self) -> None:
        self._cancel_checkpoint_timer()
        self._queued.is_checkpoint = True
        remove_abandoned_directories(self._database.path.parent)  # A killed backup has deleted values too.
        self._release_batch()

    def _cancel_compaction_timer(self) -> None:
        if self._compaction_timer is not None:
            self._compaction_timer.cancel()
            self._compaction_timer = None

    def _update_compaction_timer(self) -> None:
        if not self._database.needs_compaction:
            self._cancel_compaction_timer()
        elif self._compaction_timer is None:
            self._compaction_timer = self._loop.call_later(COMPACTION_DELAY_SECONDS, self._request_compaction)

    def _request_compaction(self) -> None:
        self._compaction_timer, self._is_compacting = None, self._database.needs_compaction
        self._schedule_advance()

    def _defer_batch(self) -> None:
        now_seconds = time.monotonic()
        refill_time = max(self._deferrable_refill_time, now_seconds) + DEFERRABLE_INTERVAL_SECONDS
        self._deferrable_refill_time = refill_time
        due_at_seconds = refill_time - DEFERRABLE_BURST_COUNT * DEFERRABLE_INTERVAL_SECONDS
        if due_at_seconds <= now_seconds:
            self._release_batch()
        else:
            self._queued.due_at_seconds = due_at_seconds
            self._queued.deferral_timer = self._loop.call_later(
                due_at_seconds - now_seconds, self._release_batch
            )

    def _release_batch(self) -> None:
        """Commit the queued batch as soon as the previous commit has ended."""
        self._queued.due_at_seconds = 0.0
        self._schedule_advance()

    def _schedule_advance(self) -> None:
        if not (self._is_committing or self._is_advance_scheduled):
            self._is_advance_scheduled = True
            self._loop.call_soon(self._run_scheduled_advance)

    def _run_scheduled_advance(self) -> None:
        self._is_advance_scheduled = False
        self.advance_commits()

    def _take_queued_batch(self) -> _Batch:
        batch, self._queued = self._queued, _Batch()
        if batch.deferral_timer is not None:
            batch.deferral_timer.cancel()
        return batch

    def _start_commit(self, batch: _Batch) -> None:
        self._committing = batch
        if not (batch.values or batch.is_checkpoint or batch.is_compaction):
            self._finish_commit()
            if self._is_closing or self._is_compacting:
                self._schedule_advance()
            return
        try:
            if batch.is_compaction:
                self._is_compacting = self._database.stage_compaction()
            else:
                self._database.stage_transaction(batch.values, batch.is_checkpoint)
        except Exception:
            self.abort()
            self._idle_event.set()
            raise
        self._is_committing = True
        self._commit_requests.put(True)
        if self._stall_timer is None:
            self._start_stall_timer()

    def _start_stall_timer(self) -> None:
        self._stall_timer = self._loop.call_later(
            STALL_TIMEOUT_SECONDS / STALL_CHECK_COUNT, self._check_stall
        )

    def _check_stall(self) -> None:
        self._stall_timer = None
        if self._is_committing and self.error is None:
            self._committing.stall_check_count += 1
            if self._committing.stall_check_count <= STALL_CHECK_COUNT:
                self._start_stall_timer()
            else:
                self._set_write_error(f"a commit has been blocked for {STALL_TIMEOUT_SECONDS:.0f} s")

    def _set_write_error(self, message: str) -> None:
        if self.error is None:
            logger.error("store cannot write", extra={"error": message})
        self.error = message

    def _run_writer(self) -> None:
        """Run on the writer thread. An awaited future would take three more loop iterations to report."""
        while self._commit_requests.get():
            try:
                self._database.commit()
            except StorageError as error:
                self._loop.call_soon_threadsafe(self._handle_write_failure, error)
            except Exception as error:
                failure = StorageError(f"a commit has raised {type(error).__name__}")
                self._loop.call_soon_threadsafe(self._handle_write_failure, failure)
            else:
                self._has_commit_ended = True
                self._loop.call_soon_threadsafe(self.advance_commits)

    def _finish_commit(self) -> None:
        batch, self._committing = self._committing, _Batch()
        self.commit_count += self._is_committing
        self._is_committing = self._has_commit_ended = False
        self.bytes_written += sum(map(len, filter(None, batch.values.values())))
        if self.error is not None and not self.is_stopped:
            logger.info("store writes again")
            self.error = None
        if batch.is_checkpoint:
            self._update_compaction_timer()
        for callback in batch.callbacks:
            if self.is_stopped:
                return  # The store has stopped, so the node restarts as after a crash.
            try:
                callback()
            except Exception:
                logger.exception("durability callback failed")

    def _handle_write_failure(self, error: StorageError) -> None:
        if isinstance(error, CorruptionError):
            self._report_corruption(error)
        elif not self.is_stopped:
            self._set_write_error(str(error))
        if self._is_closing or self.is_stopped:
            self._stop()
            self._is_committing = False
            self._idle_event.set()
        else:
            is_disk_full = getattr(error.__cause__, "errno", None) in _FULL_DISK_ERROR_CODES
            self._loop.call_later(RETRY_DELAY_SECONDS, self._retry_commit, is_disk_full)

    def _retry_commit(self, is_disk_full: bool) -> None:
        failed, queued = self._committing, self._queued
        deleted_keys = (key for key, value in queued.values.items() if value is None)
        if is_disk_full and not self.is_stopped and any(map(is_dispensable, deleted_keys)):
            batch = _Batch(failed.values | queued.values, failed.callbacks + queued.callbacks, True)
            with contextlib.suppress(StorageError):
                self._database.restage_transaction(batch.values)
                self._take_queued_batch()
                self._committing = batch
        self._commit_requests.put(True)

    def _report_corruption(self, error: CorruptionError) -> None:
        self.error = f"the store is corrupt: {error}"
        self._stop()
        if not self._is_corrupt:
            self._is_corrupt = True
            self._on_corruption(error)
