"""Slows an organizer down before the members miss a close (journal/overload.md).

Its node refuses announcements while it sees an overload. The refused ones would then all come at once, and
their load shows only seconds later. So until the refusals end, it accepts one only while few of the recent
ones still wait for their admission, their lane masks or its own entry. That follows the alliance's rate.

Another organizer can cause an overload on purpose. So one announcement per `HISTORY_SECONDS` always passes.
"""

import math

from peermean.errors import OverloadError
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS

HISTORY_SECONDS = 1.5 * INPUT_CALL_SECONDS
WINDOW_SESSION_COUNT = 6


class AnnouncementThrottle:
    def __init__(self) -> None:
        self._refused_at_seconds = self._accepted_at_seconds = -math.inf

    def admit_announcement(self, now_seconds: float, is_overloaded: bool, waiting_count: int) -> None:
        """Count an announcement at the monotonic time `now_seconds`, or raise OverloadError.

        `waiting_count` is the number of this organizer's recent sessions that still wait.
        """
        is_throttled = now_seconds < self._refused_at_seconds + HISTORY_SECONDS
        is_refused = is_overloaded or (is_throttled and waiting_count >= WINDOW_SESSION_COUNT)
        if is_refused and now_seconds <= self._accepted_at_seconds + HISTORY_SECONDS:
            self._refused_at_seconds = now_seconds
            raise OverloadError(
                "the members are overloaded with earlier sessions, so this one was not announced; retry"
            )
        self._accepted_at_seconds = now_seconds
