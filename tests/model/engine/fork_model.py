"""After a gap, an open session has the sequence number of a forgotten one, whose result one member has.

Two restored members and the intact one are honest, and a cheater signs everything, so the restored members
suffice for a quorum. The announcement counts are equal throughout. The intact member may have kept the
forgotten session's decision. Announcements, that decision and the result spread in any order.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, replace_item

HONEST_QUORUM = 2
FORGOTTEN, REUSING = "forgotten", "reusing"
REFUSED_RESULT = "a session with a result is refused"


class ForkRule(Enum):
    CONFIRMATION_COVERS_THE_FORKS = auto()
    SKIPPED_DECISION_PRECEDES_THE_CHECKPOINT = auto()


class Member(NamedTuple):
    announcements: frozenset[str]
    has_decision: bool = False
    has_result: bool = False
    statements: frozenset[tuple] = frozenset()
    """Those that it has signed."""


class State(NamedTuple):
    members: tuple[Member, ...]
    refused_sessions: frozenset[str] = frozenset()

    @property
    def is_gap_confirmed(self):
        return bool(frozenset.intersection(*(member.statements for member in self.members)))


class ForkModel(Model):
    def list_initial_states(self):
        restored = Member(frozenset([REUSING]))
        return [
            State((restored, restored, Member(frozenset([FORGOTTEN]), has_decision, has_result=True)))
            for has_decision in (False, True)
        ]

    def find_violation(self, state):
        return REFUSED_RESULT if FORGOTTEN in state.refused_sessions else None

    def is_goal(self, state):
        return REUSING in state.refused_sessions and all(member.has_result for member in state.members)

    def iterate_transitions(self, state):
        for index, member in enumerate(state.members):
            for label, successor in self._iterate_steps(state, member):
                yield Transition(
                    (label, index), state._replace(members=replace_item(state.members, index, successor))
                )
        for session in (FORGOTTEN, REUSING) if state.is_gap_confirmed else ():
            if sum(session in self._list_pending(state, item) for item in state.members) >= HONEST_QUORUM:
                refused_sessions = state.refused_sessions | {session}
                yield Transition(("refuse", session), state._replace(refused_sessions=refused_sessions))

    def _iterate_steps(self, state, member):
        yield "fetch the fork", member._replace(announcements=frozenset([FORGOTTEN, REUSING]))
        if FORGOTTEN in member.announcements:
            yield "fetch the result", member._replace(has_result=True)
        if not state.is_gap_confirmed:
            if any(item.has_decision for item in state.members):
                yield "adopt the decision", member._replace(has_decision=True)
            has_fork = self.enforces(ForkRule.CONFIRMATION_COVERS_THE_FORKS) and len(member.announcements) > 1
            if pending := self._list_pending(state, member):
                yield "confirm", member._replace(statements=member.statements | {(pending, has_fork)})

    def _list_pending(self, state, member):
        """A refused fork puts the sequence number into the checkpoint, where it stands for that fork."""
        is_consumed = member.has_decision and (
            self.enforces(ForkRule.SKIPPED_DECISION_PRECEDES_THE_CHECKPOINT) or not state.refused_sessions
        )
        ended_sessions = {FORGOTTEN} if is_consumed or member.has_result else set()
        return member.announcements - state.refused_sessions - ended_sessions
