"""What a member infers from the duration of its own entries, and how it slows down (journal/overload.md).

A lone entry costs the alliance about nine times a batched one. So in a series of sessions, owners that deal
as soon as they can use all processor time, and every close waits in the same queues.

| While entries are slow                                       | At most until                            |
|--------------------------------------------------------------|------------------------------------------|
| Entries and lane masks of new sessions wait for further ones | The session is `MAX_PACING_SECONDS` old  |
| A closed session waits for its entries                       | `OUTAGE_SECONDS` after the close         |
| An organizer's node refuses announcements                    | Its own calls fit `MAX_DRAIN_SECONDS`    |

Members report nothing. Each one's sample of the load is its own entries, and those whose shares it holds.
All times are monotonic, because this member's stalls show the load too.
"""

import math
from collections import deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS, INPUT_CALL_SECONDS, MIN_ROUND_TRIP_SECONDS
from peermean.protocol.services import Services

PAUSE_FACTOR = 8
"""The pause after an entry, as a multiple of the time that it spent in queues."""
MAX_PACING_SECONDS = 11 * IDLE_ROUND_SECONDS
PACING_SPREAD = 0.4
"""Members end their pacing up to this share earlier. Otherwise they would fill the queues at once."""
MIN_BATCH_SIZE = 4
EFFICIENT_BATCH_SIZE = 8
"""With this many sessions, the fixed cost is about half of an entry's."""
MAX_DRAIN_SECONDS = INPUT_CALL_SECONDS / 2
MIN_OVERLOAD_CALL_COUNT = 7
ENTRY_ROUND_TRIPS = 5
"""The 7 hops to a certificate, and the wait for late receipts."""
LATE_ENTRY_FACTOR = 1.5
PEER_SAMPLE_COUNT = 5
MIN_PEER_SHARE = 0.125
"""Of this member's queueing time. If the others' entries take less, the cause is local."""
MAX_TIMED_SHARE_COUNT = 1024
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


@dataclass
class _SessionTimes:
    paced_until_seconds: float
    shared_at_seconds: float = -math.inf
    """When this holder last stored a share of an input or its mask."""


class EntryLoad:
    def __init__(self, services: Services, calls: Collection[bytes]) -> None:
        self._calls = calls
        self._services = services
        self._get_seconds = services.host.get_monotonic_seconds
        self._sessions: dict[bytes, _SessionTimes] = {}
        self._admitted_at_seconds = -math.inf
        self._started_at_seconds = self._ended_at_seconds = -math.inf
        """Of this member's latest entry, up to its certificate."""
        self._registered_at_seconds = -math.inf
        """Of another member's latest entry."""
        self._session_count = 0
        self._was_slow = False
        """Whether the entry before that one was recent, and had waited in queues."""
        self._has_overlap = self._had_overlap = False
        """Whether a session was admitted while a call was live: since that entry, and before its end."""
        self._share_times: dict[bytes, float] = {}
        """By version digest, oldest first, until its registration."""
        self._peer_durations: deque[float] = deque([0.0], PEER_SAMPLE_COUNT)
        """From the share to the registration of other members' latest entries."""

    @property
    def queue_seconds(self) -> float:
        """The part of a recent entry's duration that distance does not explain, or 0 without one."""
        if self._get_seconds() > self._ended_at_seconds + INPUT_CALL_SECONDS:
            return 0.0
        round_trip_seconds = self._services.clock.estimate_idle_round_trip_seconds()
        idle_seconds = ENTRY_ROUND_TRIPS * round_trip_seconds + 2 * MIN_ROUND_TRIP_SECONDS
        return max(self._ended_at_seconds - self._started_at_seconds - idle_seconds, 0.0)

    @property
    def seconds_since_entry(self) -> float:
        """The time since the latest entry of this member, or of one whose share it holds, has ended."""
        return self._get_seconds() - max(self._ended_at_seconds, self._registered_at_seconds)

    @property
    def is_pausing(self) -> bool:
        """Whether the latest two entries were slow, as were the others', and further requests are likely.

        If only this member is slow, no holder would delay a close for it.
        An organizer that awaits the acknowledgements before its next session gives nothing to wait for.
        """
        is_series = self._was_slow and (self._has_overlap or self._had_overlap)
        if not is_series or self._admitted_at_seconds <= self._started_at_seconds:
            return False
        median_seconds = sorted(self._peer_durations)[len(self._peer_durations) // 2]
        if median_seconds < MIN_PEER_SHARE * self.queue_seconds:
            return False
        pause_seconds = min(PAUSE_FACTOR * self.queue_seconds, MAX_PACING_SECONDS)
        return self._get_seconds() < self._ended_at_seconds + pause_seconds

    def open_session(self, session_id: bytes, age_seconds: float, open_seconds: float) -> None:
        """Both count from the announcement: until now, and until `closes_at`, which may be infinite."""
        now_seconds = self._admitted_at_seconds = self._get_seconds()
        self._has_overlap |= bool(self._calls)
        phase = (session_id[0] / 256 + self._services.own_index * _GOLDEN_RATIO) % 1
        pacing_seconds = min(MAX_PACING_SECONDS, open_seconds / 2) * (1 - PACING_SPREAD * phase)
        self._sessions[session_id] = _SessionTimes(now_seconds - age_seconds + pacing_seconds)

    def end_pacing(self, session_id: bytes) -> None:
        if times := self._sessions.get(session_id):
            times.paced_until_seconds = -math.inf

    def finish_session(self, session_id: bytes) -> None:
        self._sessions.pop(session_id, None)

    def record_entry(self, started_at_seconds: float, session_count: int) -> None:
        self._was_slow = self.queue_seconds > 0
        self._started_at_seconds, self._ended_at_seconds = started_at_seconds, self._get_seconds()
        self._session_count = session_count
        self._has_overlap, self._had_overlap = False, self._has_overlap

    def record_share(self, session_ids: Iterable[bytes]) -> None:
        now_seconds = self._get_seconds()
        for times in filter(None, map(self._sessions.get, session_ids)):
            times.shared_at_seconds = now_seconds

    def record_input_share(self, version_digest: bytes) -> None:
        self._share_times.setdefault(version_digest, self._get_seconds())
        if len(self._share_times) > MAX_TIMED_SHARE_COUNT:
            del self._share_times[next(iter(self._share_times))]

    def record_peer_registration(self, version_digest: bytes) -> None:
        if (shared_at_seconds := self._share_times.pop(version_digest, None)) is not None:
            self._registered_at_seconds = self._get_seconds()
            self._peer_durations.append(self._registered_at_seconds - shared_at_seconds)

    def may_wait(self, session_ids: Collection[bytes]) -> bool:
        """Return whether a sharing for `session_ids` would gain from further sessions, and has the time."""
        max_count = max(self._estimate_rate() * MAX_PACING_SECONDS / 2, MIN_BATCH_SIZE)
        now_seconds = self._get_seconds()
        return 0 < len(session_ids) < min(max_count, EFFICIENT_BATCH_SIZE) and all(
            times is not None and now_seconds < times.paced_until_seconds
            for times in map(self._sessions.get, session_ids)
        )

    def exceeds_capacity(self, call_count: int, dealing_count: int, dealing_seconds: float) -> bool:
        """Return whether `call_count` calls would take over `MAX_DRAIN_SECONDS`.

        A running dealing of `dealing_count` sessions bounds the rate once it is slower than the latest one.
        """
        rate = self._estimate_rate()
        if dealing_seconds > max(self.queue_seconds, IDLE_ROUND_SECONDS):
            rate = min(rate, dealing_count / dealing_seconds)
        return call_count >= max(rate * MAX_DRAIN_SECONDS, MIN_OVERLOAD_CALL_COUNT)

    def has_recent_share(self, session_id: bytes) -> bool:
        """Return whether another member's entry to the session may still follow, if it is about as slow."""
        if (times := self._sessions.get(session_id)) is None:
            return False
        return self._get_seconds() < times.shared_at_seconds + LATE_ENTRY_FACTOR * self.queue_seconds

    def _estimate_rate(self) -> float:
        """Return the sessions per second of the recent entry."""
        return self._session_count / seconds if (seconds := self.queue_seconds) else math.inf
