"""Runs a client's concurrent requests on a thread that ends with the wait for it."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


def run_on_thread(function: Callable[[Future[None]], T], timeout_seconds: float | None = None) -> T:
    """Return `function(stop)`, which may start an event loop although the caller has a running one.

    At a KeyboardInterrupt or a TimeoutError, `stop` is cancelled. `function` must then return soon, and send
    nothing further.
    """
    stop: Future[None] = Future()
    with ThreadPoolExecutor(1) as executor:
        try:
            return executor.submit(function, stop).result(timeout_seconds)
        finally:
            stop.cancel()
