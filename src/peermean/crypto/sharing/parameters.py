"""The sizes and quorums of a shard. Quorums count share indexes; a group's threshold counts members."""

GROUP_SIZE = 8
"""The members of a verifier group. A group is one neighborhood, so at most 2 of them cheat."""

GROUP_THRESHOLD = 6
"""The signatures of distinct members in a group's certificate."""

GROUPS_PER_SHARD = 8

SHARE_COUNT = GROUP_SIZE * GROUPS_PER_SHARD
"""64 share indexes, numbered from 0."""

PRIVACY_THRESHOLD = (GROUP_SIZE - GROUP_THRESHOLD) * GROUPS_PER_SHARD
"""16: the most share indexes that cheat. That many shares reveal nothing."""

ROW_COUNT = 4
"""The elements that one packed polynomial carries, so a share is a quarter of a vector."""

READ_QUORUM = 2 * PRIVACY_THRESHOLD + ROW_COUNT
"""36 shares on one polynomial include 20 honest ones, which determine it."""

WRITE_QUORUM = SHARE_COUNT - READ_QUORUM + PRIVACY_THRESHOLD + 1
"""45 indexes have 17 in common with every read quorum, so at least one honest index."""
