"""Keeps a job that raises from committing a part of its writes, and a lasting defect from recurring.

| The job that raises                      | Consequence                                                     |
|------------------------------------------|-----------------------------------------------------------------|
| Has written                              | The run is aborted: no queued write commits and no frame leaves |
| Has not, and the disk or memory failed   | Likewise, unless a sender repeats the job                       |
| Has not, and any other error             | The caller continues                                            |

After an abort the member restarts from its last commit, so its memory is never ahead of its disk. A job names
the scopes that could be at fault. A scope that has caused several aborts is suspended: its jobs are skipped
before they start, which the protocol tolerates like lost frames. Jobs may be nested.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Protocol

from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import FAULT_BOUND

Scope = tuple[str, object]
"""A kind, such as `session`, and an identifier that is unique across roster versions."""

SLOT_KIND = "slot"
MAX_ABORT_COUNT = 2
MAX_SLOT_ABORT_COUNT = FAULT_BOUND * MAX_ABORT_COUNT + 1
"""The frames of F cheaters are skipped before they can suspend a slot."""
FIRST_SUSPENSION_SECONDS = 600.0
"""It doubles with each further abort. A slot stays suspended, because nothing repeats its skipped jobs."""


class AbortableStore(Protocol):
    write_count: int

    @property
    def is_stopped(self) -> bool: ...

    def abort(self) -> None:
        """Commit no queued write, send no queued frame, and restart the member."""


class AbortHistory:
    """The aborts per scope, and the number of failed jobs. It outlives the restarts that they cause."""

    def __init__(self, get_monotonic_seconds: Callable[[], float]) -> None:
        self._get_monotonic_seconds = get_monotonic_seconds
        self._abort_counts: Counter[Scope] = Counter()
        self.resume_times: dict[Scope, float] = {}
        self.failure_count = 0

    def record_abort(self, scope: Scope) -> None:
        self._abort_counts[scope] += 1
        abort_count = self._abort_counts[scope]
        if scope[0] == SLOT_KIND:
            if abort_count >= MAX_SLOT_ABORT_COUNT:
                self.resume_times[scope] = math.inf
        elif abort_count >= MAX_ABORT_COUNT:
            duration_seconds = FIRST_SUSPENSION_SECONDS * 2.0 ** (abort_count - MAX_ABORT_COUNT)
            self.resume_times[scope] = self._get_monotonic_seconds() + duration_seconds

    def is_suspended(self, scopes: Sequence[Scope]) -> bool:
        return any(
            self.resume_times.get(scope, -math.inf) > self._get_monotonic_seconds() for scope in scopes
        )


class JobGuard:
    """`on_failure` gets each exception. A `disk_error` is no scope's fault, so it suspends none."""

    def __init__(
        self,
        store: AbortableStore,
        history: AbortHistory,
        disk_error: type[Exception],
        on_failure: Callable[[Exception], None],
    ) -> None:
        self.store = store
        self.history = history
        self._disk_error = disk_error
        self._on_failure = on_failure

    def run_job(
        self,
        job: Callable[[], object],
        *scopes: Scope,
        is_repeated: bool = False,
        expected_errors: tuple[type[Exception], ...] = (ProtocolViolationError,),
    ) -> None:
        """Run `job` unless a scope is suspended. Only `expected_errors` propagate, and they abort nothing."""
        if self.store.is_stopped or (self.history.resume_times and self.history.is_suspended(scopes)):
            return
        write_count = self.store.write_count
        try:
            job()
        except expected_errors:
            raise
        except Exception as error:
            self.handle_failure(error, write_count, scopes, is_repeated)

    def handle_failure(
        self, error: Exception, write_count: int, scopes: Sequence[Scope], is_repeated: bool
    ) -> None:
        self.history.failure_count += 1
        self._on_failure(error)
        self.abort_if_incomplete(error, write_count, scopes, is_repeated)

    def abort_if_incomplete(
        self, error: Exception, write_count: int, scopes: Sequence[Scope], is_repeated: bool
    ) -> None:
        """`write_count` is the store's at the start of the job that raised `error`."""
        is_transient = isinstance(error, self._disk_error | MemoryError)
        has_written = self.store.write_count != write_count
        if not self.store.is_stopped and (has_written or (is_transient and not is_repeated)):
            for scope in () if isinstance(error, self._disk_error) else scopes:
                self.history.record_abort(scope)
            self.store.abort()
