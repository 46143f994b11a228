"""The bounded, expiring set of members whose mixing states are recomputed instead of accepted.

Distrust costs traffic and never accuracy, so it needs no proof and may include honest members.
"""

from collections.abc import Iterable

from peermean.protocol.core.step import Context

LIAR_SESSION_COUNT = 10_000
"""Long, because every session that is running when it expires needs the direct sum."""
STALLER_SESSION_COUNT = 50
SILENT_SESSION_COUNT = 50
"""Short, because an honest member under overload can be silent too."""


def get_distrust_limit(context: Context) -> int:
    """Return the size limit of the set: every Byzantine member, and one honest disputant for each."""
    return 2 * context.roster.byzantine_bound


def add_distrusted_members(context: Context, members: Iterable[int], session_count: int) -> None:
    """Distrust `members` for `session_count` sessions. Past the limit, the entries that expire first go."""
    distrusted = context.memory.distrusted_members
    for member in members:
        if member != context.own_index:
            distrusted[member] = max(distrusted.pop(member, 0), session_count)
    excess_count = max(0, len(distrusted) - get_distrust_limit(context))
    for member in sorted(distrusted, key=distrusted.__getitem__)[:excess_count]:
        del distrusted[member]


def remove_distrusted_member(context: Context, member: int, max_session_count: int) -> None:
    """Trust `member` again, unless its entry lasts longer than `max_session_count` sessions."""
    distrusted = context.memory.distrusted_members
    if member in distrusted and distrusted[member] <= max_session_count:
        del distrusted[member]


def age_distrusted_members(context: Context) -> None:
    """Count one session against every entry, and remove those that expire."""
    distrusted = context.memory.distrusted_members
    for member in list(distrusted):
        distrusted[member] -= 1
        if distrusted[member] <= 0:
            del distrusted[member]
