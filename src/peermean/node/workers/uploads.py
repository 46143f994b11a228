"""Parses the owner's files without stalling the node's sessions or exhausting its memory.

| File | Parsed |
|---|---|
| Plain CSV below MAX_INLINE_BYTES | On the event loop |
| Plain CSV below MAX_PLAIN_THREAD_BYTES, other text below MAX_THREAD_BYTES | On a thread, one at a time |
| Larger text, and every workbook, because its size bounds nothing | In a worker process, one at a time |
"""

import asyncio
import contextlib
import os
import pickle
import signal
import sys
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar, cast

from peermean.errors import LimitExceededError, PeermeanError, UnavailableError
from peermean.files.costs.file_records import SavedOptionStore
from peermean.files.costs.submissions import (
    ParsedFile,
    parse_file,
    parse_file_for_encoded_spec,
    parse_plain_file,
)
from peermean.files.layouts import LayoutPreview
from peermean.files.options import ReadOptions
from peermean.files.readers.workbooks import is_workbook
from peermean.files.review.preview import preview_layout, preview_layout_for_encoded_spec
from peermean.files.worker import LIMIT_HINT, MAX_CPU_SECONDS, MAX_MEMORY_BYTES, WorkerRequest
from peermean.membership.policy import SessionPolicy
from peermean.statistics.spec import FloatArray, SessionSpec, encode_spec
from peermean.storage.store import Store

MAX_INLINE_BYTES = 100_000
MAX_THREAD_BYTES = 256 * 1024
MAX_PLAIN_THREAD_BYTES = 2 * 2**20
WORKER_TIMEOUT_SECONDS = 140
"""In wall time. It is below the client's default timeout, so that the client gets the error."""
_TIMEOUT_STEP_COUNT = 20
"""A pause of the node, however long, takes one such step of a worker's time."""

T = TypeVar("T")


class WorkerInterruptedError(UnavailableError):
    """A worker did not start, was killed, or got too little CPU time. Its call may succeed in another."""


class UploadParser(SavedOptionStore):
    """It also keeps each topic's saved read options in `store`."""

    def __init__(self, store: Store, get_policy: Callable[[], SessionPolicy]) -> None:
        super().__init__(store)
        self._get_policy = get_policy
        self._thread_lock = asyncio.Lock()
        self._worker_lock = asyncio.Lock()

    async def parse_upload(
        self, data: bytes, spec: SessionSpec, options: ReadOptions, ranges: FloatArray | None
    ) -> ParsedFile:
        """See `parse_file` and `ParsedFile.check_age`."""
        parsed = await self._run_parser(data, spec, options, ranges)
        parsed.check_age(spec.period, self._get_policy().min_data_age_days)
        return parsed

    async def _run_parser(
        self, data: bytes, spec: SessionSpec, options: ReadOptions, ranges: FloatArray | None
    ) -> ParsedFile:
        arguments = options, self.read_saved_options(spec.topic), ranges
        if len(data) < MAX_INLINE_BYTES and (parsed := parse_plain_file(data, spec, *arguments)):
            return parsed
        if len(data) < MAX_PLAIN_THREAD_BYTES and not is_workbook(data):
            async with self._thread_lock:
                if len(data) < MAX_THREAD_BYTES:
                    return await asyncio.to_thread(parse_file, data, spec, *arguments)
                if parsed := await asyncio.to_thread(parse_plain_file, data, spec, *arguments):
                    return parsed
        call = partial(parse_file_for_encoded_spec, data, encode_spec(spec), *arguments)
        return await self.run_in_worker(call, ["peermean.statistics.curves"] if spec.needs_curves else [])

    async def preview_layout(self, data: bytes, spec: SessionSpec, options: ReadOptions) -> LayoutPreview:
        """See `review.preview.preview_layout`."""
        arguments = options, self.read_saved_options(spec.topic)
        if len(data) < MAX_THREAD_BYTES and not is_workbook(data):
            async with self._thread_lock:
                return await asyncio.to_thread(preview_layout, data, spec, *arguments)
        call = partial(preview_layout_for_encoded_spec, data, encode_spec(spec), *arguments)
        return await self.run_in_worker(call, ["peermean.statistics.curves"] if spec.needs_curves else [])

    async def run_in_worker(self, call: Callable[[], T], module_names: Sequence[str] = ()) -> T:
        """Wait for the node's one worker, and `run_worker`."""
        async with self._worker_lock:
            return await run_worker(call, module_names)


async def run_worker(
    call: Callable[[], T],
    module_names: Sequence[str] = (),
    max_memory_bytes: int = MAX_MEMORY_BYTES,
    max_cpu_seconds: float = MAX_CPU_SECONDS,
    timeout_seconds: float = WORKER_TIMEOUT_SECONDS,
) -> T:
    """Run the picklable `call` in a new process, and return its result or raise its PeermeanError."""
    request = pickle.dumps(WorkerRequest(call, module_names, max_memory_bytes, max_cpu_seconds))
    try:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", "peermean.files.worker"),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.DEVNULL,  # A traceback can quote a cost, so it stays out of the log.
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )
    except OSError as error:
        raise WorkerInterruptedError(f"the node cannot start a process to read the file: {error}") from error
    task = asyncio.create_task(process.communicate(request))
    try:
        for _ in range(_TIMEOUT_STEP_COUNT):
            await asyncio.wait([task], timeout=timeout_seconds / _TIMEOUT_STEP_COUNT)
            if task.done():
                break
        else:
            raise WorkerInterruptedError(
                f"the process that reads the file has not finished in {timeout_seconds:g} s, "
                "because the node's host is overloaded; retry"
            )
        output, _ = task.result()
    finally:
        task.cancel()
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
    if process.returncode == -signal.SIGPROF:
        raise LimitExceededError(
            f"reading the file takes more than {max_cpu_seconds:g} s of CPU time; {LIMIT_HINT}"
        )
    if process.returncode != 0:
        is_killed = process.returncode in (-signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT, -signal.SIGHUP)
        error_class = WorkerInterruptedError if is_killed else UnavailableError
        raise error_class(f"the process that read the file ended with status {process.returncode}")
    response = pickle.loads(output)
    if isinstance(response, PeermeanError):
        raise response
    return cast(T, response)
