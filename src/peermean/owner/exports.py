"""Writes the owner's downloads without stalling the node's sessions.

A thread that writes a workbook can keep the event loop from the interpreter lock for seconds, so workbooks
are written in a worker process (journal/reports.md).
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

import msgspec

from peermean.errors import LimitExceededError
from peermean.files.reports.results import export_result

Document = TypeVar("Document")


class Exporter:
    """It holds the document of one workbook and of one other download at a time, which bounds its memory.

    Its worker is not that of uploads, so an export never delays a submission.
    """

    def __init__(self, run_isolated: Callable[[Callable[[], bytes]], Awaitable[bytes]]) -> None:
        self._run_isolated = run_isolated
        self._worker_lock = asyncio.Lock()
        self._thread_lock = asyncio.Lock()

    async def export_document(
        self,
        export: Callable[[Document, str], bytes],
        load_document: Callable[[], Awaitable[Document]],
        file_format: str,
    ) -> bytes:
        if file_format != "xlsx":
            async with self._thread_lock:
                return await asyncio.to_thread(export, await load_document(), file_format)
        async with self._worker_lock:
            document = await load_document()
            try:
                return await self._run_isolated(partial(export, document, file_format))
            except LimitExceededError as error:
                raise LimitExceededError("the workbook is too large to write; use format csv") from error


def encode_json(document: object, file_format: str) -> bytes:
    return msgspec.json.encode(document)


def convert_result(encoded_result: bytes, file_format: str) -> bytes:
    """`encoded_result` is JSON."""
    if file_format == "json":
        return encoded_result
    return export_result(msgspec.json.decode(encoded_result), file_format)
