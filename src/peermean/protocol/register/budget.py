"""The limit on what one member can make a holder, a verifier or an issuer store for one session.

It covers the versions from the register's floor upward. Lower ones are deleted; see `floors`.
"""

from collections import defaultdict

from peermean.protocol.register.versions import Version

BUDGET_VERSION_COUNT = 80
MAX_VERSIONS_ABOVE_FLOOR = 16
"""An honest member then proves its floor. The rest of the budget is for a series of attempts that fail
although their quorums answer."""


class ByteBudget:
    """The bytes charged to each member and key generation in one session.

    A stolen key thus cannot use up the budget of its successor. `version_bytes` is the most that one honest
    version can cost. The owner stores each charge with the charged data, and repeats it at recovery.
    """

    def __init__(self, version_bytes: int) -> None:
        self._limit_bytes = BUDGET_VERSION_COUNT * version_bytes
        self._charged_bytes: defaultdict[tuple[int, int], dict[Version, int]] = defaultdict(dict)

    def has_room(self, member: int, version: Version, byte_count: int) -> bool:
        charges = self._charged_bytes.get((member, version.key_generation), {})
        return sum(charges.values()) + byte_count <= self._limit_bytes

    def charge_version(self, member: int, version: Version, byte_count: int) -> None:
        self._charged_bytes[member, version.key_generation][version] = byte_count

    def refund_version(self, member: int, version: Version) -> None:
        self._charged_bytes.get((member, version.key_generation), {}).pop(version, None)
