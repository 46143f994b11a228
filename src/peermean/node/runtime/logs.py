"""Structured logs: one JSON object per line on stderr, with the fields passed as `extra`.

A log never contains a submission. Tracebacks therefore list frames and the exception's class, but not its
message, which could quote a value.
"""

import json
import logging
import os
import select
import sys
import traceback
from contextlib import suppress
from datetime import UTC, datetime

MAX_BACKLOG_BYTES = 2**20
_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}
_encoder = json.JSONEncoder(default=str)


class JsonFormatter(logging.Formatter):
    """Formats a record as one line of JSON."""

    def format(self, record: logging.LogRecord) -> str:
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "event": record.getMessage(),
        }
        fields.update(
            (name, value) for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES
        )
        if record.exc_info and record.exc_info[0] is not None:
            frames = traceback.extract_tb(record.exc_info[2])
            fields["exception"] = record.exc_info[0].__name__
            fields["traceback"] = [f"{frame.filename}:{frame.lineno} in {frame.name}" for frame in frames]
        return _encoder.encode(fields)


class NonBlockingHandler(logging.Handler):
    """Writes only while `descriptor` is writable, so a stalled log collector cannot stop the node.

    Other processes share the descriptor's mode, so it stays blocking. The backlog is written with later
    records. Those that exceed MAX_BACKLOG_BYTES are dropped, and counted in a warning.
    """

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLOUT)
        self._backlog = bytearray()
        self._dropped_count = 0

    def emit(self, record: logging.LogRecord) -> None:
        self._write_backlog()
        if len(self._backlog) >= MAX_BACKLOG_BYTES:
            self._dropped_count += 1
            return
        if self._dropped_count:
            fields = {"name": __name__, "levelname": "WARNING", "msg": "log records were dropped"}
            self._append_record(logging.makeLogRecord({**fields, "dropped_count": self._dropped_count}))
            self._dropped_count = 0
        self._append_record(record)
        self._write_backlog()

    def _append_record(self, record: logging.LogRecord) -> None:
        try:
            self._backlog += f"{self.format(record)}\n".encode()
        except Exception:  # As in the standard handlers, a failed log call never fails its caller.
            self._dropped_count += 1

    def _write_backlog(self) -> None:
        with suppress(OSError):
            while self._backlog and self._poller.poll(0):
                # A writable pipe or socket accepts PIPE_BUF bytes without blocking.
                del self._backlog[: os.write(self._descriptor, self._backlog[: select.PIPE_BUF])]


def configure_logging(level: str) -> None:
    """Send every log record of at least `level` to stderr."""
    handler = NonBlockingHandler(sys.stderr.fileno())
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging._srcfile = None  # The documented way to skip the search for the caller, which no line shows.
    logging.logThreads = logging.logProcesses = logging.logMultiprocessing = False
    logging.captureWarnings(True)
    logging.getLogger("aiohttp.server").addFilter(_is_server_fault)


def _is_server_fault(record: logging.LogRecord) -> bool:
    """aiohttp logs an error if a client that sent `Expect: 100-continue` has left before the answer."""
    return not (record.exc_info and isinstance(record.exc_info[1], ConnectionError))
