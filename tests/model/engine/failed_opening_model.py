"""A session whose shares are gone is refused, while a cheater may withhold the certificate of its result.

Three honest members and one cheater have a quorum of 3, and F + 1 senders include one honest member. The
cheater signs everything. The notices are complete from the start, and may be false: the totals can arrive at
any time. A restart forgets the totals and the vote for them, but neither a denial nor an outcome.

Progress is demanded unless the first member with the result has reported before.
The fallback without prices differs only in what a member ignores: a decision of prices instead of the totals.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, insert_sorted, iterate_distinct

HONEST_COUNT, HONEST_QUORUM = 3, 2
TWO_ANSWERS = "the session has two answers"


class OpeningRule(Enum):
    EVERY_MEMBER_DENIES = auto()
    MEMBER_WITH_THE_RESULT_DENIES_NOTHING = auto()
    DENIAL_IS_STORED = auto()
    DENIER_IGNORES_THE_TOTALS = auto()
    DENIER_NEEDS_AN_HONEST_SENDER = auto()
    REPORTS_PRECEDE_THE_DENIALS = auto()


class Member(NamedTuple):
    has_totals: bool = False
    has_voted: bool = False
    has_reported: bool = False
    has_denied: bool = False
    remembers_denial: bool = False
    outcome: str = ""


class State(NamedTuple):
    members: tuple[Member, ...] = (Member(),) * HONEST_COUNT
    is_result_late: bool = False


class FailedOpeningModel(Model):
    def list_initial_states(self):
        return [State()]

    def find_violation(self, state):
        return TWO_ANSWERS if {member.outcome for member in state.members} >= {"done", "refused"} else None

    def is_goal(self, state):
        return state.is_result_late or all(member.outcome for member in state.members)

    def iterate_transitions(self, state):
        has_result = any(member.outcome == "done" for member in state.members)
        for member, others in iterate_distinct(state.members):
            for label, successor, is_honest in () if member.outcome else self._iterate_steps(state, member):
                is_late = not has_result and member.has_reported and successor.outcome == "done"
                successor_state = State(insert_sorted(others, successor), state.is_result_late or is_late)
                yield Transition((label, member), successor_state, is_honest)
            if member.outcome and not self.enforces(OpeningRule.MEMBER_WITH_THE_RESULT_DENIES_NOTHING):
                members = insert_sorted(others, member._replace(has_reported=True, has_denied=True))
                yield Transition(("deny", member), state._replace(members=members))

    def _iterate_steps(self, state, member):
        members, is_free = state.members, not member.remembers_denial
        if self.allows(OpeningRule.DENIER_IGNORES_THE_TOTALS, is_free):
            yield "sum", member._replace(has_totals=True, has_voted=True), False
        remembers_denial = member.remembers_denial and self.enforces(OpeningRule.DENIAL_IS_STORED)
        yield "restart", member._replace(has_totals=False, remembers_denial=remembers_denial), True
        if sum(item.has_voted for item in members) >= HONEST_QUORUM and (
            member.has_totals or self.allows(OpeningRule.DENIER_NEEDS_AN_HONEST_SENDER, is_free)
        ):
            yield "take the cheater's certificate", member._replace(outcome="done"), False
        sender_count = sum(item.outcome == "done" for item in members)
        if sender_count >= (1 if is_free else 2):  # The cheater need not be a sender.
            yield "fetch the result", member._replace(outcome="done"), True
        if not member.has_totals:
            yield "report", member._replace(has_reported=True), True
            if self.allows(
                OpeningRule.REPORTS_PRECEDE_THE_DENIALS, all(item.has_reported for item in members)
            ):
                yield "deny", member._replace(has_denied=True, remembers_denial=True), True
        required_count = HONEST_COUNT - self.allows(OpeningRule.EVERY_MEMBER_DENIES)
        if sum(item.has_denied for item in members) >= required_count:
            yield "refuse", member._replace(outcome="refused"), True
