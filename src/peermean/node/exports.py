"""Writes the owner's downloads without stalling the node's sessions.

A thread that writes a workbook can keep the event loop from the interpreter lock for seconds, so workbooks
are written in a worker process (journal/reports.md).
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from peermean.errors import LimitExceededError
from peermean.node.uploads import run_worker

Document = TypeVar("Document")


class Exporter:
    """It runs one worker at a time, apart from that of uploads, so an export never delays a submission."""

    def __init__(self) -> None:
        self._worker_lock = asyncio.Lock()

    async def export_document(
        self, export: Callable[[Document, str], bytes], document: Document, file_format: str
    ) -> bytes:
        if file_format != "xlsx":
            return await asyncio.to_thread(export, document, file_format)
        async with self._worker_lock:
            try:
                return await run_worker(partial(export, document, file_format))
            except LimitExceededError as error:
                raise LimitExceededError("the workbook is too large to write; use format csv") from error
