"""Honest members agree on a session after a gap, although a cheater has its forgotten result.

The cheater has signed every confirmation, and shows the result to any member at any time. One of the three
honest members may be intact. The chain orders the gap's rounds and its confirmation, which refuses the
session. Signatures of earlier rounds are dropped from the state, so the number of rounds is unbounded.

A member can lose its disk, or return on an unmarked copy from before the gap, which only its check exposes.
It gets the result as an outcome, or by its own run of the skipped slot, with a replayed certificate.
"""

from enum import Enum, IntEnum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, insert_sorted, iterate_distinct

SOURCE_COUNT = 2
TWO_ANSWERS = "an honest member has the result of a refused session"


class ReopeningRule(Enum):
    SIGNATURE_ENDS_THE_ACCEPTANCE = auto()
    RESTART_ENDS_THE_ACCEPTANCE = auto()
    REPLACED_DISK_CATCHES_UP_FIRST = auto()
    UNCHECKED_DISK_NEEDS_MORE_SOURCES = auto()
    UNCHECKED_DECISION_ENDS_NO_SESSION = auto()
    ONLY_AN_INTACT_DISK_KEEPS_ITS_DECISION = auto()
    CATCH_UP_STARTS_NO_ACCEPTANCE = auto()
    CONFIRMATION_COVERS_THE_ROUND = auto()
    CHAIN_REOPENS_THE_GAP = auto()


class Position(IntEnum):
    BEFORE_GAP = 0
    EARLIER_ROUND = 1
    CURRENT_ROUND = 2


class Disk(IntEnum):
    CHECKED = 0
    UNCHECKED = 1
    UNCHECKED_COPY = 2


class Member(NamedTuple):
    position: Position = Position.BEFORE_GAP
    is_accepting: bool = False
    is_catching_up: bool = False
    has_result: bool = False
    has_signed: bool = False
    """In the current round. It outlives the disk."""
    disk: Disk = Disk.CHECKED
    has_unchecked_decision: bool = False


class State(NamedTuple):
    members: tuple[Member, ...]
    is_confirmed: bool = False


class ReopeningModel(Model):
    """With `has_few_neighbors`, a disk that is not known to be replaced takes an outcome before its check."""

    def __init__(self, has_few_neighbors=False, removed_rule=None):
        super().__init__(removed_rule)
        self._has_few_neighbors = has_few_neighbors

    def list_initial_states(self):
        others = (Member(disk=Disk.UNCHECKED), Member())
        return [State((*others, Member(has_result=is_intact))) for is_intact in (False, True)]

    def find_violation(self, state):
        return TWO_ANSWERS if state.is_confirmed and any(item.has_result for item in state.members) else None

    def is_goal(self, state):
        return state.is_confirmed or all(member.has_result for member in state.members)

    def iterate_transitions(self, state):
        for member, others in iterate_distinct(state.members):
            for label, successor, is_honest in self._iterate_steps(state, member):
                members = insert_sorted(others, successor)
                yield Transition((label, member), state._replace(members=members), is_honest)
        if state.is_confirmed:
            return
        if all(member.has_signed for member in state.members):
            yield Transition(("confirm",), state._replace(is_confirmed=True))
        if self.enforces(ReopeningRule.CHAIN_REOPENS_THE_GAP):
            yield Transition(("reopen",), State(tuple(sorted(map(self._end_round, state.members)))))

    def _end_round(self, member):
        return member._replace(
            position=min(member.position, Position.EARLIER_ROUND),
            has_signed=member.has_signed and self.allows(ReopeningRule.CONFIRMATION_COVERS_THE_ROUND),
        )

    def _iterate_steps(self, state, member):
        rule = ReopeningRule
        is_trusted = not member.is_catching_up and (self._has_few_neighbors or member.disk is Disk.CHECKED)
        yield from self._iterate_run_steps(member, is_trusted)
        if member.position is not Position.CURRENT_ROUND:
            is_accepting = self.allows(rule.CATCH_UP_STARTS_NO_ACCEPTANCE, is_trusted)
            successor = member._replace(position=Position.CURRENT_ROUND, is_catching_up=False)
            yield "learn", successor._replace(is_accepting=is_accepting and not state.is_confirmed), True
        elif not (member.has_result or member.has_unchecked_decision):
            is_accepting = member.is_accepting and self.allows(rule.SIGNATURE_ENDS_THE_ACCEPTANCE)
            yield "sign", member._replace(has_signed=True, is_accepting=is_accepting), True
        if member.position is Position.BEFORE_GAP:
            accepts_one_source = self.allows(
                rule.REPLACED_DISK_CATCHES_UP_FIRST
                if member.is_catching_up
                else rule.UNCHECKED_DISK_NEEDS_MORE_SOURCES,
                is_trusted,
            )
        else:
            accepts_one_source = member.is_accepting
        required_count = 1 if accepts_one_source else SOURCE_COUNT
        honest_count = sum(item.has_result for item in state.members)
        if member.is_accepting:  # It also adopts a decision, and then gets the result by its own run.
            honest_count += sum(item.has_unchecked_decision for item in state.members)
        if honest_count + 1 >= required_count:
            yield "fetch", member._replace(has_result=True), honest_count >= required_count
        if member.position is not Position.BEFORE_GAP:
            is_accepting = self.allows(rule.RESTART_ENDS_THE_ACCEPTANCE)
            yield "restart", member._replace(is_accepting=is_accepting), False
        if not member.has_result:  # Otherwise the result would be forgotten once more.
            yield "lose disk", Member(is_catching_up=True, has_signed=member.has_signed), False
            yield "restore copy", Member(disk=Disk.UNCHECKED_COPY, has_signed=member.has_signed), False

    def _iterate_run_steps(self, member, is_trusted):
        """A member with an unchecked decision does not confirm the session, and offers that decision."""
        rule = ReopeningRule
        if member.position is Position.BEFORE_GAP and not member.has_result:
            if self.allows(rule.UNCHECKED_DECISION_ENDS_NO_SESSION, is_trusted):
                yield "run", member._replace(has_result=True), False
            else:
                yield "replay decision", member._replace(has_unchecked_decision=True), False
        if member.disk is not Disk.CHECKED:
            is_intact = member.disk is Disk.UNCHECKED
            is_final = self.allows(rule.ONLY_AN_INTACT_DISK_KEEPS_ITS_DECISION, is_intact)
            is_catching_up = not is_intact and member.position is Position.BEFORE_GAP
            has_result = member.has_result or (is_final and member.has_unchecked_decision)
            successor = member._replace(disk=Disk.CHECKED, is_catching_up=is_catching_up)
            yield "check", successor._replace(has_result=has_result), True
