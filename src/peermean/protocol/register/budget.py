"""The limit on what one member can make a holder, a verifier or an issuer store for one session."""

from collections import Counter

Account = tuple[int, int]
"""A member and its key generation. A stolen key cannot use up the budget of its successor."""

BUDGET_VERSION_COUNT = 80
"""A submission, 50 corrections, and 29 attempts that fail and are dealt again."""


class ByteBudget:
    """The bytes charged to each account in one session, over all versions.

    `version_bytes` is the most that one honest version can cost. The owner stores each charge with the
    charged data, and repeats it at recovery.
    """

    def __init__(self, version_bytes: int) -> None:
        self._limit_bytes = BUDGET_VERSION_COUNT * version_bytes
        self._charged_bytes: Counter[Account] = Counter()

    def has_room(self, account: Account, byte_count: int) -> bool:
        return self._charged_bytes[account] + byte_count <= self._limit_bytes

    def charge_bytes(self, account: Account, byte_count: int) -> None:
        self._charged_bytes[account] += byte_count
