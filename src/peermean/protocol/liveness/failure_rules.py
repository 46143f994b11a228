"""Decides whether a member has failed, for every step and for the relay.

The `FailureDetector` marks a peer as suspected and then down. `PeerMemory` has the members that answer probes
but missed a timeout. A `FailureRule` says which of these count for one kind of decision:
the cheaper a wrong answer is, the more count. A member that is down or late has failed under every rule.
"""

from dataclasses import dataclass

from peermean.protocol.core.step import Context, PeerMemory


@dataclass(frozen=True, slots=True)
class FailureRule:
    counts_suspicion: bool = False

    def is_failed(self, context: Context, member: int) -> bool:
        """Asking starts probing a non-neighbor, unless its failure is remembered."""
        is_silent = context.is_suspected if self.counts_suspicion else context.is_down
        return self.is_remembered(context.memory, member) or is_silent(member)

    def is_remembered(self, memory: PeerMemory, member: int) -> bool:
        return member in memory.late_members


WAITING_RULE = FailureRule()
"""Whom a step does not wait for. A wrong answer can cost a member its masks."""
RELAY_RULE = FailureRule(counts_suspicion=True)
"""Who gets no frames to forward, and is bypassed as a source of broadcasts."""


def is_responsive(context: Context, member: int) -> bool:
    return not WAITING_RULE.is_failed(context, member)
