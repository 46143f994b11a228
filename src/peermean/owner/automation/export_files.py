"""Reads the files of standing rules while other programs write them, and recognizes incomplete ones.

A truncated workbook is an invalid ZIP archive, which the reader rejects. Text has no end marker, so any sign
of a cut makes it wait. Nothing here depends on a session.
"""

import os
import re
import signal
import time
from collections.abc import Container
from dataclasses import dataclass, field
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple

from peermean.crypto.hashing import compute_digest
from peermean.errors import UnavailableError
from peermean.files.readers.workbooks import is_workbook
from peermean.owner.automation.file_access import FileAccess

MIN_FILE_AGE_SECONDS = 2.0
"""A file that changed more recently may be incomplete."""
MAX_CLOCK_LAG_SECONDS = 3600.0
"""A file server has its own clock, so only this node's observations show the age of a younger file."""
TRANSFER_BLOCK_BYTES = 4096
"""The buffer sizes of transfer programs and file systems are multiples of this."""
TAIL_LINE_COUNT = 4
"""The number of first and of final lines by which an export is recognized."""
_FIRST_FIELD = re.compile(rb"[^,;\t|]*[,;\t|]?")
_EMPTY_ROW_BYTES = b" \r\n\0,;\t|"
_NETWORK_FILE_SYSTEMS = rb"nfs|cifs|smb"


class TailLine(NamedTuple):
    """One of a file's final lines. `key_count` lines of that file have the same first field."""

    text: bytes
    key_count: int


class ExportOutline(NamedTuple):
    """The first fields of a file's first and final lines. In a table of lanes, every period has the same."""

    first_keys: tuple[bytes, ...] = ()
    final_keys: tuple[bytes, ...] = ()
    line_count: int = 0


@dataclass(frozen=True)
class ExportFile:
    """One version of a file. `is_confirmed` says that its previous version had the same content.

    Two transfers stop at the same byte only on a full volume, which is at the end of a block. A file of that
    size is never confirmed.
    """

    data: bytes = field(repr=False)
    digest: bytes
    modified_at: float
    is_confirmed: bool = False

    @property
    def version(self) -> bytes:
        """It differs for each export, even one with unchanged content."""
        return compute_digest("export version", self.digest, repr(self.modified_at))

    @cached_property
    def outline(self) -> ExportOutline:
        """It is empty unless those first fields are all different, and so identify their lines."""
        final_lines = [line.text for line in self.list_tail_lines()]
        first_lines = self.data.split(b"\n", TAIL_LINE_COUNT + 1)[1 : TAIL_LINE_COUNT + 1]
        keys = tuple(_FIRST_FIELD.findall(line)[0] for line in (*first_lines, *final_lines))
        if len(set(keys)) < 2 * TAIL_LINE_COUNT:
            return ExportOutline()
        return ExportOutline(keys[:TAIL_LINE_COUNT], keys[TAIL_LINE_COUNT:], self.data.count(b"\n"))

    def is_start_of(self, earlier: ExportOutline) -> bool:
        """Return whether the file is an unconfirmed part of a table like `earlier`, whatever its values."""
        return (
            not self.is_confirmed
            and self.outline.first_keys == earlier.first_keys
            and self.outline.line_count < earlier.line_count
            and not any(b"\n" + key in self.data for key in earlier.final_keys)
        )

    def list_tail_lines(self, omitted_row_count: int = 0) -> list[TailLine]:
        """Return the final lines above the last `omitted_row_count` rows, without the file's first."""
        if is_workbook(self.data):
            return []
        data = (
            self.data.rstrip(_EMPTY_ROW_BYTES).rsplit(b"\n", omitted_row_count)[0]
            if omitted_row_count
            else self.data
        )
        lines = data.rstrip().rsplit(b"\n", TAIL_LINE_COUNT)[1:]
        return [TailLine(line.rstrip(), self._count_key(line)) for line in lines if line.strip(b"\r\0")]

    def lacks_line(self, line: TailLine) -> bool:
        """Return whether `line` of an earlier version is deleted, and not just edited."""
        if is_workbook(self.data):
            return False
        return b"\n" + line.text not in self.data and self._count_key(line.text) < line.key_count

    def ends_inside_line(self, lines: list[TailLine]) -> bool:
        """Return whether the file ends with a proper prefix of one of an earlier version's `lines`."""
        last_line, texts = self._get_unterminated_line(), [line.text for line in lines]
        return last_line not in (b"", *texts) and any(text.startswith(last_line) for text in texts)

    @cached_property
    def may_end_inside_row(self) -> bool:
        """Whether a last line without a line break ends at a block, or is shorter than every row above it.

        Shorter means fewer fields, or a number with fewer characters in the last one.
        """
        if self.is_confirmed or not (last_line := self._get_unterminated_line()):
            return False
        if len(self.data) % TRANSFER_BLOCK_BYTES == 0:
            return True
        delimiter, rows = max(b";\t|,", key=self.data.count), self.data.splitlines()[1:-1]
        rows = [row for row in rows if delimiter in row]
        if last_line.count(delimiter) < min((row.count(delimiter) for row in rows), default=0):
            return True
        min_length = min((len(row) - row.rfind(delimiter) for row in rows), default=0)
        is_number = last_line.rstrip(b".")[-1:].isdigit()
        return is_number and len(last_line) - last_line.rfind(delimiter) < min_length

    def _get_unterminated_line(self) -> bytes:
        """In UTF-16, a zero byte follows a line break."""
        if is_workbook(self.data):
            return b""
        return self.data[max(self.data.rfind(b"\n"), self.data.rfind(b"\r")) + 1 :].rstrip(b"\0")

    def _count_key(self, line: bytes) -> int:
        return self.data.count(b"\n" + _FIRST_FIELD.findall(line)[0])


@dataclass
class _Observation:
    signature: tuple[int, ...] = ()
    first_seen_seconds: float = 0.0
    is_read: bool = False
    export: ExportFile | None = None
    """The last version that was read. It has `signature` if `is_read`."""


class ExportWatcher:
    """Reads each version of a file once, and keeps the latest in memory."""

    def __init__(self) -> None:
        self._observations: dict[Path, _Observation] = {}
        self._access, self._status_access = FileAccess(), FileAccess()

    async def read_export(self, file: Path) -> ExportFile | None:
        """Return None if `file` may have changed in the last MIN_FILE_AGE_SECONDS.

        Raise OSError if it is unreadable, and UnavailableError if its transfer or its read has stalled.
        """
        observation = self._observations.setdefault(file, _Observation())
        return await self._access.run_read(file, partial(_observe_file, file, observation))

    async def read_current_version(self, file: Path) -> bytes | None:
        """Return the version that `read_export` returned last, or None if `file` may have changed since."""
        try:
            status = await self._status_access.run_read(file, file.stat)
        except (OSError, UnavailableError):
            return None
        observation = self._observations.get(file, _Observation())
        is_current = observation.is_read and observation.signature == _get_signature(status)
        return observation.export.version if is_current and observation.export else None

    def forget_other_files(self, files: Container[Path]) -> None:
        self._observations = {file: item for file, item in self._observations.items() if file in files}


def _observe_file(file: Path, observation: _Observation) -> ExportFile | None:
    status = file.stat()
    if observation.signature != _get_signature(status):
        observation.signature, observation.is_read = _get_signature(status), False
        observation.first_seen_seconds = time.monotonic()
    if observation.is_read:
        return observation.export
    is_recent = time.time() - status.st_mtime < MAX_CLOCK_LAG_SECONDS
    if is_recent and time.monotonic() - observation.first_seen_seconds < MIN_FILE_AGE_SECONDS:
        return None
    has_writer, data = _has_local_writer(file), file.read_bytes()
    if _get_signature(file.stat()) != observation.signature:
        return None
    if has_writer and not is_workbook(data):
        raise UnavailableError("a program still has the file open for writing, so it may be incomplete")
    digest, previous = compute_digest("export", data), observation.export
    is_confirmed = (
        previous is not None
        and previous.digest == digest
        and len(data) % TRANSFER_BLOCK_BYTES != 0
        and (previous.is_confirmed or previous.modified_at != status.st_mtime)
    )
    observation.export = ExportFile(data, digest, status.st_mtime, is_confirmed)
    observation.is_read = True
    return observation.export


def _get_signature(status: os.stat_result) -> tuple[int, ...]:
    """`st_ctime_ns` also changes if the writer preserves the modification time."""
    return status.st_mtime_ns, status.st_ctime_ns, status.st_size


def _has_local_writer(file: Path) -> bool:
    """Linux refuses a read lease on a file that is open for writing. Return False if leases are unavailable.

    They are unavailable for another user's file. A network file system also refuses them without a writer.
    """
    try:
        from fcntl import F_RDLCK, F_SETLEASE, F_SETSIG, fcntl
    except ImportError:  # Only Linux has leases.
        return False
    with file.open("rb") as stream:
        try:
            # A writer that opens the file during the lease raises this signal. SIGIO would end the process.
            fcntl(stream, F_SETSIG, signal.SIGURG)
            fcntl(stream, F_SETLEASE, F_RDLCK)
        except BlockingIOError:
            return not _is_network_device(os.fstat(stream.fileno()).st_dev)
        except OSError:
            return False
    return False


def _is_network_device(device: int) -> bool:
    pattern = rb" %d:%d .* - (%b)" % (os.major(device), os.minor(device), _NETWORK_FILE_SYSTEMS)
    return re.search(pattern, Path("/proc/self/mountinfo").read_bytes()) is not None
