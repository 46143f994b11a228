"""Decides whether a member has failed, for every step and for the relay.

The `FailureDetector` marks a peer as suspected and then down. `PeerMemory` has the members that answer probes
but missed a timeout or sent wrong states. A `FailureRule` says which of these count for one kind of decision:
the cheaper a wrong answer is, the more count. A member that is down or late has failed under every rule.

The set of distrusted members is bounded and expires. Distrust costs traffic and never accuracy, so it needs
no proof and may include honest members.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from peermean.protocol.core.step import Context, PeerMemory

LIAR_SESSION_COUNT = 10_000
"""Long, because every session that is running when it expires needs the direct sum."""
STALLED_SESSION_COUNT = 50
SILENT_SESSION_COUNT = 50
"""Short, because an honest member under overload can be silent too."""
MAX_TIMEOUT_SESSION_COUNT = max(SILENT_SESSION_COUNT, STALLED_SESSION_COUNT)


@dataclass(frozen=True, slots=True)
class FailureRule:
    counts_suspicion: bool = False
    counts_late_opening: bool = False
    counts_distrust: bool = False

    def is_failed(self, context: Context, member: int) -> bool:
        """Asking starts probing a non-neighbor, unless its failure is remembered."""
        is_silent = context.is_suspected if self.counts_suspicion else context.is_down
        return self.is_remembered(context.memory, member) or is_silent(member)

    def is_remembered(self, memory: PeerMemory, member: int) -> bool:
        return (
            member in memory.late_members
            or (self.counts_late_opening and member in memory.late_openers)
            or (self.counts_distrust and member in memory.distrusted_members)
        )


WAITING_RULE = FailureRule()
"""Whom a step does not wait for. A wrong answer can cost a member its masks."""
COVERAGE_RULE = FailureRule(counts_distrust=True)
"""Whose vote is unlikely to come."""
ISSUER_RULE = FailureRule(counts_suspicion=True)
"""Whose lane mask its holders open."""
RELAY_RULE = FailureRule(counts_suspicion=True, counts_distrust=True)
"""Who gets no frames to forward."""
SOURCE_REPLACEMENT_RULE = FailureRule(counts_suspicion=True, counts_late_opening=True)
"""Which chosen source of mixing states is replaced. A distrusted one was chosen for lack of others."""
SOURCE_RULE = FailureRule(counts_suspicion=True, counts_late_opening=True, counts_distrust=True)
"""Who is bypassed as a source of openings, mixing states and broadcasts."""


def is_responsive(context: Context, member: int) -> bool:
    return not WAITING_RULE.is_failed(context, member)


def get_distrust_limit(context: Context) -> int:
    """Return how many can be distrusted: every Byzantine member, and one honest disputant for each."""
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


def list_stalled_members(memory: PeerMemory) -> tuple[int, ...]:
    """Return the members that are distrusted for a timeout, which unlike a lie is not public."""
    distrusted = memory.distrusted_members
    return tuple(member for member in distrusted if distrusted[member] <= MAX_TIMEOUT_SESSION_COUNT)
