"""The limit on what one member can make a holder, a verifier or an issuer store for one session.

It covers the versions from the register's floor upward. Lower ones are deleted; see `floors`.
Each key generation has its own budget, so a stolen key cannot use up that of its successor.
"""

BUDGET_VERSION_COUNT = 80
MAX_VERSIONS_ABOVE_FLOOR = 16
"""An honest member then proves its floor. The rest of the budget is for a series of attempts that fail
although their quorums answer."""
