"""Runs one call that parses a file in a process of its own, under limits on memory and CPU time.

`python -m peermean.files.worker` reads a pickled WorkerRequest from stdin. It writes the call's pickled
result, or the PeermeanError that the call raised, to stdout. Only its node holds these pipes.
"""

import contextlib
import importlib
import os
import pickle
import signal
import sys
from collections.abc import Callable, Sequence
from typing import NamedTuple

import psutil

from peermean.errors import LimitExceededError, PeermeanError

MAX_MEMORY_BYTES = 512 * 2**20
MAX_CPU_SECONDS = 100
LIMIT_HINT = "remove the rows, columns and worksheets that are not needed, or save the file as CSV"
_NICENESS = 10


class WorkerRequest(NamedTuple):
    """`module_names` are imported first, so that their libraries do not count toward `max_memory_bytes`."""

    call: Callable[[], object]
    module_names: Sequence[str]
    max_memory_bytes: int
    max_cpu_seconds: float


def _lower_limit(name: str, value: int) -> None:
    import resource  # A light member imports this module's constants, and Windows lacks `resource`.

    kind = getattr(resource, name)
    current, _ = resource.getrlimit(kind)
    limit = value if current == resource.RLIM_INFINITY else min(value, current)
    resource.setrlimit(kind, (limit, limit))


def main() -> None:
    os.nice(_NICENESS)
    _lower_limit("RLIMIT_CORE", 0)  # A core dump would contain the costs.
    request: WorkerRequest = pickle.load(sys.stdin.buffer)
    signal.setitimer(signal.ITIMER_PROF, request.max_cpu_seconds)  # SIGPROF also ends a native call.
    for name in request.module_names:
        importlib.import_module(name)
    # Built in advance, because the handler of a MemoryError cannot allocate.
    response: object = LimitExceededError(
        f"reading the file takes more than {request.max_memory_bytes // 2**20} MiB of memory; {LIMIT_HINT}"
    )
    _lower_limit("RLIMIT_AS", psutil.Process().memory_info().vms + request.max_memory_bytes)
    try:
        with contextlib.suppress(MemoryError):
            response = request.call()
    except PeermeanError as error:
        response = error
    pickle.dump(response, sys.stdout.buffer)


if __name__ == "__main__":
    main()
