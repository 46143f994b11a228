"""Applies the `JobGuard` to coroutines. Each step between two suspensions is one job."""

import asyncio
import logging
import types
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar

from peermean.errors import PeermeanError, UnavailableError
from peermean.protocol.core.job_guard import JobGuard, Scope
from peermean.storage.store_format import CorruptionError

RETRY_DELAY_SECONDS = 2.0
RESTART_MESSAGE = "the node is restarting after an error of its disk or of a job; retry"

T = TypeVar("T")

logger = logging.getLogger(__name__)


@types.coroutine
def run_guarded(guard: JobGuard, coroutine: Coroutine[Any, Any, T], *scopes: Scope) -> Generator[Any, Any, T]:
    """Await `coroutine`. Raise UnavailableError after an abort, because it may see half of a job's writes."""
    pending_error: BaseException | None = None
    if guard.history.is_suspended(scopes):
        pending_error = UnavailableError("this operation is suspended, because it has failed; see the log")
    while True:
        write_count = guard.store.write_count
        if guard.store.is_stopped and pending_error is None:
            pending_error = UnavailableError(RESTART_MESSAGE)
        try:
            future = coroutine.send(None) if pending_error is None else coroutine.throw(pending_error)
        except StopIteration as stop:
            if guard.store.is_stopped:
                raise UnavailableError(RESTART_MESSAGE) from None
            result: T = stop.value
            return result
        except Exception as error:
            if not isinstance(error, PeermeanError):
                was_stopped = guard.store.is_stopped
                guard.abort_if_incomplete(error, write_count, scopes, is_repeated=True)
                guard.history.failure_count += guard.store.is_stopped != was_stopped
            elif guard.store.is_stopped and not isinstance(error, UnavailableError):
                raise UnavailableError(RESTART_MESSAGE) from error
            raise
        try:
            pending_error = None
            yield future
        except BaseException as error:
            pending_error = error


async def run_with_retries(
    guard: JobGuard,
    name: str,
    create_task: Callable[[], Coroutine[Any, Any, None]],
    can_retry: Callable[[], bool],
) -> None:
    """Run an endless task, and start it again after an exception, until the store stops.

    It has no scope, because the node cannot run without it. It must name one for the work of each session.
    """
    while not guard.store.is_stopped:
        try:
            await run_guarded(guard, create_task())
        except CorruptionError:
            raise
        except Exception as error:
            if not can_retry():
                raise
            if not isinstance(error, UnavailableError):
                guard.history.failure_count += not guard.store.is_stopped  # An abort has been counted.
                logger.exception("background task failed", extra={"task": name})
        await asyncio.sleep(RETRY_DELAY_SECONDS)
