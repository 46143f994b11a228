"""The order in which an issuer deals its masks: the oldest request first, and few at a time.

An owner uploads its input only after the offer. So the turns also limit the work of gateways and holders.
A request waits only for older ones, and each of those counts with at most its own length. Short requests
therefore pass long ones, and nobody starves.

| A turn waits for              | At most                                                  |
|-------------------------------|----------------------------------------------------------|
| The owner's challenge         | `CHALLENGE_ROUND_TRIPS`. A later one resumes the turn    |
| Half of the holders' answers  | `MAX_UPLOAD_FACTOR` times the sharing's estimated upload |
| The owner's own sharing       | As long again as those answers took                      |

An owner can prolong only the first and the last step, so it holds a turn at most twice as long as an honest
one (journal/uplinks.md).
"""

import math
from dataclasses import dataclass
from itertools import accumulate

from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import MIN_ROUND_TRIP_SECONDS, STALL_ROUND_TRIPS
from peermean.protocol.entry.context import MAX_BATCH_LENGTH, EntryContext
from peermean.protocol.entry.distribution import Distribution

WINDOW_LENGTH = MAX_BATCH_LENGTH
"""A request waits while the older ones have this many elements together."""
MIN_TURN_COUNT, MAX_TURN_COUNT = 2, 16
"""For the longest requests, and for the shortest. One turn would leave the uplink idle between two masks."""
CHALLENGE_ROUND_TRIPS = STALL_ROUND_TRIPS
MAX_UPLOAD_FACTOR = 10

RequestKey = tuple[int, bytes]
"""The owner and its request ID."""


def count_concurrent_turns(length: int) -> int:
    """Return how many sharings of `length` elements an issuer deals at a time."""
    return math.ceil(WINDOW_LENGTH / _clamp_length(length))


def _clamp_length(length: int) -> int:
    return min(max(length, WINDOW_LENGTH // MAX_TURN_COUNT), WINDOW_LENGTH // MIN_TURN_COUNT)


@dataclass
class _Turn:
    length: int
    issue_mask: Callback | None
    """None once the turn has begun."""
    ends_at_seconds: float = math.inf
    distribution: Distribution | None = None
    """From the challenge until half of the holders have answered."""
    is_owner_done: bool = False


class IssuerTurns:
    def __init__(self, context: EntryContext) -> None:
        self._context = context
        self._clock = context.services.clock
        self._turns: dict[RequestKey, _Turn] = {}
        """The oldest first. An ended one stays until its mask is deleted."""
        self._is_timer_set = False

    def add_request(self, key: RequestKey, length: int, issue_mask: Callback) -> None:
        """Call `issue_mask` in the turn of a sharing of `length` elements, if possible synchronously."""
        self._turns[key] = _Turn(_clamp_length(length), issue_mask)
        self._begin_turns()

    def remove_request(self, key: RequestKey) -> None:
        self._turns.pop(key, None)

    def is_waiting(self, key: RequestKey) -> bool:
        return self._turns[key].issue_mask is not None

    def is_contended(self, key: RequestKey) -> bool:
        """Return whether the request of another owner waits or has a turn."""
        return any(other[0] != key[0] and self._is_unfinished(turn) for other, turn in self._turns.items())

    def record_upload(self, key: RequestKey, distribution: Distribution) -> None:
        length = sum(distribution.header.scope.aligned_lengths)
        upload_round_trips = MAX_UPLOAD_FACTOR * self._context.estimate_upload_round_trips(length)
        self._turns[key].distribution = distribution
        self._set_timeout(self._turns[key], STALL_ROUND_TRIPS + upload_round_trips)

    def record_owner_sharing(self, key: RequestKey) -> None:
        self._turns[key].is_owner_done = True

    def _is_unfinished(self, turn: _Turn) -> bool:
        if distribution := turn.distribution:
            if (answered_at_seconds := distribution.find_answer_time(SHARE_COUNT // 2)) is not None:
                turn.distribution = None
                turn.ends_at_seconds = 2 * answered_at_seconds - distribution.started_at_seconds
        elif turn.is_owner_done:
            return False
        return self._clock.get_seconds() < turn.ends_at_seconds

    def _begin_turns(self) -> None:
        older_lengths: list[int] = []
        for turn in list(filter(self._is_unfinished, self._turns.values())):
            if issue_mask := turn.issue_mask:
                totals = accumulate(min(length, turn.length) for length in older_lengths)
                if any(total >= WINDOW_LENGTH for total in totals):
                    self._set_timer()
                else:
                    turn.issue_mask = None
                    self._set_timeout(turn, CHALLENGE_ROUND_TRIPS)
                    issue_mask()
            older_lengths.append(turn.length)

    def _set_timeout(self, turn: _Turn, round_trip_count: float) -> None:
        turn.ends_at_seconds = self._clock.get_seconds() + round_trip_count * self._clock.round_trip_seconds

    def _set_timer(self) -> None:
        def handle_timer() -> None:
            self._is_timer_set = False
            self._begin_turns()

        if not self._is_timer_set:
            self._is_timer_set = True
            self._clock.call_later(MIN_ROUND_TRIP_SECONDS, handle_timer)
