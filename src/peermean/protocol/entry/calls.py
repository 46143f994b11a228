"""The owner's live calls. Those of one session run one after the other, in the order of their arrival."""

from collections.abc import Callable
from dataclasses import dataclass

from peermean.crypto.circuit import Witness
from peermean.errors import LimitExceededError
from peermean.protocol.register.attempts import Attempt, WriteResult
from peermean.protocol.register.versions import Rank

MAX_CALLS_PER_SESSION = 64
MIN_BURST_CALLS_PER_ROUND_TRIP = 3
"""Slower manual requests wait for each other for about one round trip, even if their stream has no gap."""
MAX_INTERRUPTION_COUNT = 1
"""One interruption is usually a correction or a single close, and does not split the batch."""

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
    interruption_count: int = 0
    """Its attempts that were lost because another call of the batch ended, or its session closed."""
    partition_number: int = 0
    """Nonzero once an attempt of the call has stalled. It then shares a version only within its partition."""
    preemption_count: int = 0
    preempts_at_round_trips: float = 0.0
    """From when it may end another stalled dealing. Each of its own attempts uses up some of its budget."""

    @property
    def batch_key(self) -> tuple[bool, Rank, bool, int]:
        """Calls with equal keys can share a version."""
        return self.build_witness is None, self.rank, self.allows_repeat, self.partition_number

    @property
    def request_key(self) -> RequestKey:
        """Equal for the repeats of one request to a session."""
        return self.input_digest, self.rank, self.allows_repeat


def is_burst(calls: list[Call], now_round_trips: float) -> bool:
    """Return whether the ready `calls` are to wait for further ones. Nobody awaits an automatic call."""
    max_age_round_trips = 1 + len(calls) / MIN_BURST_CALLS_PER_ROUND_TRIP
    return all(
        call.rank is not Rank.MANUAL or now_round_trips - call.added_at_round_trips < max_age_round_trips
        for call in calls
    )


def shed_oldest_calls(calls: list[Call]) -> list[Call]:
    """Return the ready `calls` for the next attempt: after repeated interruptions, only the newer half.

    The oldest call of a backlog is the next to time out or to miss its close, which ends the whole attempt.
    In a series of requests that would repeat forever.
    """
    if all(call.interruption_count <= MAX_INTERRUPTION_COUNT for call in calls):
        return calls
    for call in calls:
        call.interruption_count = min(call.interruption_count, MAX_INTERRUPTION_COUNT)
    return calls[len(calls) // 2 :]


class CallQueue:
    def __init__(self) -> None:
        self._queues: dict[bytes, list[Call]] = {}

    @property
    def has_calls(self) -> bool:
        return bool(self._queues)

    def add_call(self, call: Call) -> None:
        if len(self.list_calls(call.session_id)) == MAX_CALLS_PER_SESSION:
            raise LimitExceededError(f"{MAX_CALLS_PER_SESSION} requests for this session are still pending")
        self._queues.setdefault(call.session_id, []).append(call)

    def remove_call(self, call: Call) -> bool:
        """Return whether `call` was live."""
        queue = self._queues.get(call.session_id, [])
        if call not in queue:
            return False
        queue.remove(call)
        if not queue:
            del self._queues[call.session_id]
        return True

    def count_unstalled_sessions(self) -> int:
        return sum(not queue[0].partition_number for queue in self._queues.values())

    def has_other_sessions(self, session_id: bytes) -> bool:
        return len(self._queues) > (session_id in self._queues)

    def list_calls(self, session_id: bytes) -> list[Call]:
        return list(self._queues.get(session_id, ()))

    def list_first_calls(self, attempt: Attempt | None) -> list[Call]:
        """Return the calls that `attempt` serves, or for None those that are ready for an attempt."""
        return [queue[0] for queue in self._queues.values() if queue[0].attempt is attempt]
