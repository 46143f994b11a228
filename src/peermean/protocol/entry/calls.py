"""An owner's request to one session while it is being written, and the attempt that serves a batch."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from peermean.crypto.circuit import Witness
from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.sharing.parameters import ROW_COUNT, SHARE_COUNT
from peermean.protocol.delivery.receipts import Recipients
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.input_dealing import InputDealing
from peermean.protocol.entry.replacement_check import ReplacementCheck
from peermean.protocol.register.attempts import Attempt, WriteResult
from peermean.protocol.register.versions import Rank

MIN_BURST_CALLS_PER_ROUND_TRIP = 3
"""Slower manual requests wait for each other for about one round trip, even if their stream has no gap."""
MIN_UPLOAD_BYTES_PER_SECOND = 125_000
"""Receipts arrive only near the end of an upload, so a holder's silence shows nothing above this rate."""

RequestKey = tuple[bytes | None, Rank, bool]


@dataclass(eq=False)
class Call:
    session_id: bytes
    build_witness: Callable[[], Witness] | None
    """It is called once per attempt. None for a withdrawal."""
    rank: Rank
    allows_repeat: bool
    on_result: Callable[[WriteResult], None]
    input_digest: bytes | None = None
    """Equal for the repeats of one input or withdrawal. Without it, the call continues no earlier attempt."""
    attempt: Attempt | None = None
    added_at_round_trips: float = 0.0
    was_held: bool = False
    """Whether it has waited for a burst. Its attempt is then not ended for a later one."""
    partition_number: int = 0
    """Positive once holders have refused an attempt of it. It then shares a version only in its partition."""
    preemption_count: int = 0
    preempts_at_round_trips: float = 0.0
    """From when it may end another refused dealing. Each of its own attempts uses up some of its budget."""

    @property
    def batch_key(self) -> tuple[bool, Rank, bool, int]:
        """Calls with equal keys can share a version."""
        return self.build_witness is None, self.rank, self.allows_repeat, self.partition_number

    @property
    def request_key(self) -> RequestKey:
        """Equal for the repeats of one request to a session."""
        return self.input_digest, self.rank, self.allows_repeat


@dataclass(eq=False)
class Operation:
    """What a submitter keeps in memory about one attempt."""

    attempt: Attempt
    backoff: Backoff
    """It restarts with each stage."""
    started_at_seconds: float
    """Monotonic."""
    advanced_at_seconds: float = field(init=False)
    """On the clock: its start, or the latest answer that brought it forward."""
    dealing: InputDealing | None = None
    """None for a withdrawal, and once the certificate is stored."""
    replacement_check: ReplacementCheck | None = None
    is_durable: bool = False
    """Whether the writes of the current stage are durable, so that its requests may leave."""
    accepting_holders: set[int] = field(default_factory=set)
    """In the current phase of the register."""
    refusing_holders: set[int] = field(default_factory=set)
    """Those whose latest answer was a refusal."""
    rejecting_holders: set[int] = field(default_factory=set)
    """Those among them that would reject the share again."""
    recipients: Recipients = field(init=False)
    """Of the current stage's request, if there is no dealing."""
    load_seconds: float = 0.0
    """The time that the receipts took. A `Register` waits in the same queues."""

    @property
    def max_upload_seconds(self) -> float:
        length = sum(self.dealing.scope.aligned_lengths) if self.dealing else 0
        return SHARE_COUNT * ELEMENT_SIZE * length / ROW_COUNT / MIN_UPLOAD_BYTES_PER_SECOND

    @property
    def certificate(self) -> bytes | None:
        """The group's certificate, until the writer stores it."""
        certification = self.dealing.certification if self.dealing else None
        return certification.collector.certificate if certification else None


def is_burst(calls: list[Call], now_round_trips: float) -> bool:
    """Return whether the ready `calls` are to wait for further ones. Nobody awaits an automatic call."""
    max_age_round_trips = 1 + len(calls) / MIN_BURST_CALLS_PER_ROUND_TRIP
    return all(
        call.rank is not Rank.MANUAL or now_round_trips - call.added_at_round_trips < max_age_round_trips
        for call in calls
    )


def count_unrefused_calls(calls: Iterable[Call]) -> int:
    return sum(call.partition_number <= 0 for call in calls)
