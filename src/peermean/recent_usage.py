"""How much of a shared resource each user has taken lately, so that the lightest ones can go first.

Equal shares would not suffice against thousands of colluding light members. To keep a resource busy they must
use it all the time, so each of them soon has more usage than a member that runs a command now and then.
"""

from collections.abc import Hashable

HALF_LIFE_SECONDS = 600.0
_MAX_HALF_LIFE_COUNT = 20
"""A user that is idle for this many half-lives is deleted."""


class RecentUsage:
    """Exponentially decaying sums. The keys must come from a bounded set, such as a roster's members."""

    def __init__(self) -> None:
        self._entries: dict[Hashable, tuple[float, float]] = {}
        """Each user's amount and the time of its last addition, in the order of those times."""

    def get_amount(self, key: Hashable, now_seconds: float) -> float:
        amount, added_at_seconds = self._entries.get(key, (0.0, now_seconds))
        return amount * float(0.5 ** ((now_seconds - added_at_seconds) / HALF_LIFE_SECONDS))

    def add_amount(self, key: Hashable, amount: float, now_seconds: float) -> None:
        amount += self.get_amount(key, now_seconds)
        self._entries.pop(key, None)
        self._entries[key] = amount, now_seconds
        oldest_key, (_, added_at_seconds) = next(iter(self._entries.items()))
        if now_seconds - added_at_seconds > _MAX_HALF_LIFE_COUNT * HALF_LIFE_SECONDS:
            del self._entries[oldest_key]
