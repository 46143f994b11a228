"""What the clients of one host send and get back, as gzip-compressed JSON lines.

Each event is flushed, so a killed client loses none. A client that starts again adds a new file. Submitted
files are recorded by their version, and results by their digest; only a few hosts keep each result's body.
"""

import gzip
import time
import zlib
from collections import defaultdict
from pathlib import Path

import msgspec
from blake3 import blake3

from benchmarks.fault_load.settings import Settings
from peermean.membership.roster import RosterDocument

_GZIP_WINDOW_BITS = 31


class Event(msgspec.Struct, array_like=True, tag=True, kw_only=True):
    seconds: float = 0.0


class Start(Event):
    settings: Settings
    host_index: int
    start_unix_seconds: float


class FinalRead(Event):
    """The host's clients begin to read every answer again."""


class End(Event):
    """The host's nodes have given every answer, or the timeout has passed."""


class Announced(Event):
    session_id: str
    number: int
    period: str
    closes_at: float | None


class Closed(Event):
    session_id: str


class Cancellation(Event):
    """Written before the request, and again after its acknowledgment."""

    session_id: str
    is_acknowledged: bool


class Status(Event):
    """A change in a member's list of sessions. `status` is None if the list lacks the session."""

    member: int
    session_id: str
    status: str | None
    reason: str | None
    has_input: bool
    finished_at: float | None = None
    is_counted: bool | None = None
    exclusion_reason: str | None = None
    phase: str | None = None


class SubmissionRequest(Event):
    member: int
    session_id: str
    version: int


class SubmissionReply(Event):
    """`locking_id` is another session that the error message names. `used_count` is the exposure."""

    member: int
    session_id: str
    http_status: int
    locking_id: str | None
    used_count: int | None = None


class Withdrawal(Event):
    """Written before the request, and again after its acknowledgment."""

    member: int
    session_id: str
    is_acknowledged: bool


class RejectedWithdrawal(Event):
    """The latest `Withdrawal` of the member was answered with 409."""

    member: int
    session_id: str


class Result(Event):
    member: int
    session_id: str
    digest: str


class ResultBody(Event):
    body: str


class Outcome(Event):
    session_id: str
    outcome: bytes


class RosterFile(Event):
    """A version after the first, which an outcome names."""

    document: RosterDocument


class Contribution(Event):
    member: int
    session_id: str
    digest: str


class Certificate(Event):
    """`answer` is the result digest or refusal reason that the member's outcome certifies, or an error."""

    member: int
    session_id: str
    answer: str


class FaultStart(Event):
    member: int
    kind: str


class FaultEnd(Event):
    """The node has been resumed, or its new process exists."""

    member: int


class DiskLoss(Event):
    member: int


class NodeError(Event):
    """An undocumented HTTP status, an exit without a fault, an error in the log, or an incomplete read."""

    member: int
    description: str


_DECODER = msgspec.json.Decoder(
    Start
    | FinalRead
    | End
    | Announced
    | Closed
    | Cancellation
    | Status
    | SubmissionRequest
    | SubmissionReply
    | Withdrawal
    | RejectedWithdrawal
    | Result
    | ResultBody
    | Outcome
    | RosterFile
    | Contribution
    | Certificate
    | FaultStart
    | FaultEnd
    | DiskLoss
    | NodeError
)


class Recorder:
    """Continues the host's record in `directory`, if there is one, and then keeps its start time."""

    def __init__(self, directory: Path, start: Start) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.earlier_events = read_records(directory).get(start.host_index, [])
        if self.earlier_events:
            start = self.earlier_events[0]
        self._start_unix_seconds = start.start_unix_seconds
        self._file = gzip.GzipFile(directory / f"host-{start.host_index}-{time.time_ns()}.jsonl.gz", "xb", 6)
        self.write_event(start)

    def get_seconds(self) -> float:
        return time.time() - self._start_unix_seconds

    def write_event(self, event: Event) -> None:
        event.seconds = round(self.get_seconds(), 1)
        self._file.write(msgspec.json.encode(event) + b"\n")
        self._file.flush()

    def close(self) -> None:
        self._file.close()


def read_records(directory: Path) -> dict[int, list[Event]]:
    """Return the events under `directory` by host index. A file may end within an event."""
    records = defaultdict(list)
    for path in sorted(directory.rglob("host-*.jsonl.gz"), key=lambda path: path.name):
        lines = zlib.decompressobj(_GZIP_WINDOW_BITS).decompress(path.read_bytes())
        if events := _DECODER.decode_lines(lines.rpartition(b"\n")[0]):
            records[events[0].host_index] += events
    return dict(records)


def align_times(records: dict[int, list[Event]]) -> None:
    """Count every event's `seconds` from the earliest `start_unix_seconds` of all hosts."""
    origin_seconds = min(events[0].start_unix_seconds for events in records.values())
    for events in records.values():
        offset_seconds = events[0].start_unix_seconds - origin_seconds
        for event in events:
            event.seconds = round(event.seconds + offset_seconds, 1)
            if isinstance(event, Start):
                event.start_unix_seconds = origin_seconds


def compute_result_digest(body: bytes) -> str:
    return blake3(body).hexdigest(16)
