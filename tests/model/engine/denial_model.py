"""No remaining member has an earlier release's outcome of a session that the denials have refused.

The rules are those of `sessions.outcome_poll`. A cheater has the outcome, shows it to any member at any time,
signs every denial, and may be the collector. One honest member, the departing one, can stop for good and be
expelled. Each other member learns of that at any later time. The departing member may still send frames.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, replace_item

HONEST_COUNT, SOURCE_COUNT = 4, 2
DEPARTING_MEMBER = 0
TWO_ANSWERS = "a remaining member has the outcome of a refused session"


class DenialRule(Enum):
    DENIAL_NEEDS_NO_OUTCOME = auto()
    DENIER_NEEDS_SEVERAL_SOURCES = auto()
    FAILED_CHECK_COUNTS_AS_A_DENIAL = auto()
    ONLY_AN_EXPELLED_MEMBER_IS_OMITTED = auto()
    DENIAL_COVERS_THE_EXPELLED_MEMBERS = auto()
    EXPELLED_MEMBER_IS_NO_SOURCE = auto()
    EXPELLED_MEMBER_IS_NOT_AWAITED = auto()


class Member(NamedTuple):
    has_outcome: bool = False
    needs_several_sources: bool = False
    knows_expulsion: bool = False
    denials: frozenset[bool] = frozenset()
    """The value of `knows_expulsion` at each signature. A signature outlives the disk."""


class State(NamedTuple):
    members: tuple[Member, ...]
    is_expelled: bool = False
    is_refused: bool = False

    @property
    def remaining_members(self):
        return self.members[DEPARTING_MEMBER + 1 :] if self.is_expelled else self.members


class DenialModel(Model):
    def list_initial_states(self):
        members = (Member(),) * HONEST_COUNT
        return [State(members), *(State(replace_item(members, index, Member(True))) for index in (0, 1))]

    def find_violation(self, state):
        has_outcome = any(member.has_outcome for member in state.remaining_members)
        return TWO_ANSWERS if state.is_refused and has_outcome else None

    def is_goal(self, state):
        """An outcome that a cheater shows after the first denials can leave the others delayed."""
        return state.is_refused or any(member.has_outcome for member in state.members[DEPARTING_MEMBER + 1 :])

    def iterate_transitions(self, state):
        for index, member in enumerate(state.members):
            for label, successor, is_honest in self._iterate_steps(state, member):
                members = replace_item(state.members, index, successor)
                is_guaranteed = is_honest and index != DEPARTING_MEMBER
                yield Transition((label, index), state._replace(members=members), is_guaranteed)
        yield Transition(("expel",), state._replace(is_expelled=True))
        if self._has_joint_denial(state):
            yield Transition(("refuse",), state._replace(is_refused=True))

    def _has_joint_denial(self, state):
        rule, others = DenialRule, state.members[DEPARTING_MEMBER + 1 :]
        if all(False in member.denials for member in state.members):
            return True
        if self.allows(rule.ONLY_AN_EXPELLED_MEMBER_IS_OMITTED):
            return all(member.denials for member in others)
        if not (state.is_expelled and self.enforces(rule.EXPELLED_MEMBER_IS_NOT_AWAITED)):
            return False
        return all(
            member.denials and self.allows(rule.DENIAL_COVERS_THE_EXPELLED_MEMBERS, True in member.denials)
            for member in others
        )

    def _iterate_steps(self, state, member):
        rule = DenialRule
        if state.is_expelled:
            yield "learn of the expulsion", member._replace(knows_expulsion=True), True
        if self.allows(rule.DENIAL_NEEDS_NO_OUTCOME, not member.has_outcome):
            successor = member._replace(
                needs_several_sources=self.enforces(rule.DENIER_NEEDS_SEVERAL_SOURCES),
                denials=member.denials | {member.knows_expulsion},
            )
            yield "deny", successor, True
        if member.has_outcome:
            return
        is_departed_ignored = member.knows_expulsion and self.enforces(rule.EXPELLED_MEMBER_IS_NO_SOURCE)
        sources = state.remaining_members if is_departed_ignored else state.members
        required_count = SOURCE_COUNT if member.needs_several_sources else 1
        if 1 + sum(source.has_outcome for source in sources) >= required_count:
            yield "fetch", member._replace(has_outcome=True), False
        successor = member._replace(needs_several_sources=self.enforces(rule.FAILED_CHECK_COUNTS_AS_A_DENIAL))
        yield "lose the state directory", successor, False
