"""Slows an organizer down before the members miss a close (journal/overload.md).

Its node refuses announcements while it sees an overload. The refused ones would then all come at once, and
their load shows only seconds later. So until the refusals end, it accepts them at little more than their
recent rate. That rate falls with each refusal for an overload, and grows otherwise.

Another organizer can cause an overload on purpose. So one announcement per `HISTORY_SECONDS` always passes.
"""

import math
from collections import deque

from peermean.errors import OverloadError
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS

HISTORY_SECONDS = 1.5 * INPUT_CALL_SECONDS
MAX_INTERVAL_SECONDS = INPUT_CALL_SECONDS / 5
GROWTH_FACTOR = 1.4


class AnnouncementThrottle:
    def __init__(self) -> None:
        self._refused_at_seconds = -math.inf
        self._accepted_times: deque[float] = deque()
        """Those within `HISTORY_SECONDS`."""

    def admit_announcement(self, now_seconds: float, is_overloaded: bool) -> None:
        """Count an announcement at the monotonic time `now_seconds`, or raise OverloadError."""
        times = self._accepted_times
        while times and times[0] < now_seconds - HISTORY_SECONDS:
            times.popleft()
        interval_seconds = min(HISTORY_SECONDS / GROWTH_FACTOR / max(len(times), 1), MAX_INTERVAL_SECONDS)
        is_early = bool(times) and now_seconds < times[-1] + interval_seconds
        is_throttled = now_seconds < self._refused_at_seconds + HISTORY_SECONDS
        if times and (is_overloaded or (is_throttled and is_early)):
            self._refused_at_seconds = now_seconds
            raise OverloadError(
                "the members are overloaded with earlier sessions, so this one was not announced; retry"
            )
        times.append(now_seconds)
