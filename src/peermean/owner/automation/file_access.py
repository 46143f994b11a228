"""Runs the automation's reads off the event loop, because a lease or a stalled mount can block them."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import TypeVar

from peermean.errors import UnavailableError

READ_TIMEOUT_SECONDS = 2.0

T = TypeVar("T")


class FileAccess:
    """Each path has at most one read. It has a daemon thread, because an executor's would block the exit."""

    def __init__(self) -> None:
        self._busy_paths: set[Path] = set()

    async def run_read(self, path: Path, read: Callable[[], T]) -> T:
        """Raise UnavailableError if `read` exceeds READ_TIMEOUT_SECONDS, or an earlier one still runs."""
        if path not in self._busy_paths:
            self._busy_paths.add(path)
            future: Future[T] = Future()
            future.set_running_or_notify_cancel()
            threading.Thread(target=self._complete_read, args=(path, read, future), daemon=True).start()
            waiter = asyncio.wrap_future(future)
            await asyncio.wait([waiter], timeout=READ_TIMEOUT_SECONDS)
            if not waiter.cancel():
                return waiter.result()
        raise UnavailableError(f"reading {path} takes over {READ_TIMEOUT_SECONDS:g} s; check its file system")

    def _complete_read(self, path: Path, read: Callable[[], T], future: Future[T]) -> None:
        try:
            try:
                result = read()
            finally:
                self._busy_paths.remove(path)
        except Exception as error:
            future.set_exception(error)
        else:
            future.set_result(result)
