"""No full member has an earlier release's outcome of a session that the denials have refused.

The rules are those of `sessions.outcome_poll` and `lineage.signers`. A cheater has the outcome, shows it to
any member at any time, signs every denial, and may be the collector. Later roster versions change the record
of one honest member, the subject. Each member learns of a version at any later time. A node that has left the
roster or lost its key may still send frames.
"""

from enum import Enum, IntEnum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, insert_sorted, iterate_distinct

OTHER_COUNT, SOURCE_COUNT = 3, 2
TWO_ANSWERS = "a full member has the outcome of a refused session"


class DenialRule(Enum):
    DENIAL_NEEDS_NO_OUTCOME = auto()
    DENIER_NEEDS_SEVERAL_SOURCES = auto()
    FAILED_CHECK_COUNTS_AS_A_DENIAL = auto()
    ONLY_AN_EXPELLED_MEMBER_IS_OMITTED = auto()
    DENIAL_COVERS_THE_EXPELLED_MEMBERS = auto()
    EXPELLED_MEMBER_IS_NO_SOURCE = auto()
    EXPELLED_MEMBER_IS_NOT_AWAITED = auto()
    LIGHT_MEMBER_IS_NOT_AWAITED = auto()
    PROMOTED_MEMBER_IS_AWAITED = auto()
    PROMOTED_MEMBER_IS_NO_SOURCE = auto()
    MEMBER_WITH_A_LATER_KEY_IS_AWAITED = auto()
    LATER_KEY_MAY_DENY = auto()
    DENIAL_COVERS_THE_KEYS = auto()
    REPLACED_KEY_IS_NO_SOURCE = auto()
    NEW_KEY_NEEDS_SEVERAL_SOURCES = auto()


class Change(IntEnum):
    NONE = 0
    EXPULSION = auto()
    DEMOTION = auto()
    PROMOTION = auto()
    ROTATION = auto()
    REPLACEMENT = auto()


DEPARTURES = Change.EXPULSION, Change.DEMOTION


class Member(NamedTuple):
    has_outcome: bool = False
    needs_several_sources: bool = False
    known_version: int = 0
    denials: tuple[int, ...] = ()
    """The value of `known_version` at each signature. A signature outlives the disk."""


class State(NamedTuple):
    subject: Member
    others: tuple[Member, ...]
    version: int = 0
    refused_version: int | None = None
    has_replaced_node_outcome: bool = False


class DenialModel(Model):
    """Each item of `changes` is one later roster version."""

    def __init__(self, changes, removed_rule=None):
        super().__init__(removed_rule)
        self._changes = Change.NONE, *changes

    def list_initial_states(self):
        others = (Member(),) * OTHER_COUNT
        holder = Member(has_outcome=True)
        return [State(Member(), others), State(holder, others), State(Member(), (*others[1:], holder))]

    def find_violation(self, state):
        if state.refused_version is None:
            return None
        members = state.others + (state.subject,) * (self._changes[state.refused_version] not in DEPARTURES)
        return TWO_ANSWERS if any(member.has_outcome for member in members) else None

    def is_goal(self, state):
        """An outcome that a cheater shows after the first denials can leave the others delayed."""
        members = state.others + (state.subject,) * (self._changes[-1] not in DEPARTURES)
        return state.refused_version is not None or any(member.has_outcome for member in members)

    def iterate_transitions(self, state):
        for member, others in iterate_distinct(state.others):
            for label, successor, is_honest in self._iterate_steps(state, member):
                successor_state = state._replace(others=insert_sorted(others, successor))
                yield Transition((label, member), successor_state, is_honest)
        is_running = state.version == len(self._changes) - 1 and self._changes[-1] not in DEPARTURES
        is_writer = self._changes[state.version] is Change.REPLACEMENT
        for label, successor, is_honest in self._iterate_steps(state, state.subject, is_writer):
            yield Transition((label, "subject"), state._replace(subject=successor), is_honest and is_running)
        if state.version + 1 < len(self._changes):
            yield Transition(("amend",), self._apply_change(state))
        for version in range(state.version + 1) if state.refused_version is None else ():
            if self._has_joint_denial(state, version):
                yield Transition(("refuse", version), state._replace(refused_version=version))

    def _apply_change(self, state):
        version = state.version + 1
        if self._changes[version] is Change.REPLACEMENT:
            needs_several_sources = self.enforces(DenialRule.NEW_KEY_NEEDS_SEVERAL_SOURCES)
            subject = Member(False, needs_several_sources, version, state.subject.denials)
            state = state._replace(subject=subject, has_replaced_node_outcome=state.subject.has_outcome)
        return state._replace(version=version)

    def _has_joint_denial(self, state, version):
        rule, change = DenialRule, self._changes[version]
        is_subject_omitted = {
            Change.NONE: self.allows(rule.ONLY_AN_EXPELLED_MEMBER_IS_OMITTED),
            Change.EXPULSION: self.enforces(rule.EXPELLED_MEMBER_IS_NOT_AWAITED),
            Change.DEMOTION: self.enforces(rule.LIGHT_MEMBER_IS_NOT_AWAITED),
            Change.PROMOTION: self.allows(rule.PROMOTED_MEMBER_IS_AWAITED),
        }.get(change, self.allows(rule.MEMBER_WITH_A_LATER_KEY_IS_AWAITED))
        coverage_rule = (
            rule.DENIAL_COVERS_THE_EXPELLED_MEMBERS if change in DEPARTURES else rule.DENIAL_COVERS_THE_KEYS
        )
        return all(
            member.denials and self.allows(coverage_rule, version in member.denials)
            for member in state.others + (state.subject,) * (not is_subject_omitted)
        )

    def _count_sources(self, state, member):
        rule, known_changes = DenialRule, self._changes[: member.known_version + 1]
        if Change.PROMOTION in known_changes:
            is_subject_source = self.allows(rule.PROMOTED_MEMBER_IS_NO_SOURCE)
        else:
            is_subject_source = self.allows(
                rule.EXPELLED_MEMBER_IS_NO_SOURCE, known_changes[-1] not in DEPARTURES
            )
        has_subject_offered = state.subject.has_outcome or (
            state.has_replaced_node_outcome
            and self.allows(rule.REPLACED_KEY_IS_NO_SOURCE, Change.REPLACEMENT not in known_changes)
        )
        return (
            1 + sum(item.has_outcome for item in state.others) + (is_subject_source and has_subject_offered)
        )

    def _iterate_steps(self, state, member, is_writer=False):
        rule = DenialRule
        if member.known_version < state.version:
            yield "learn a version", member._replace(known_version=member.known_version + 1), True
        may_sign = not is_writer or self.enforces(rule.LATER_KEY_MAY_DENY)
        if may_sign and self.allows(rule.DENIAL_NEEDS_NO_OUTCOME, not member.has_outcome):
            successor = member._replace(denials=tuple(sorted({*member.denials, member.known_version})))
            if not is_writer:  # No witness records a writer's denial.
                is_enforced = self.enforces(rule.DENIER_NEEDS_SEVERAL_SOURCES)
                successor = successor._replace(needs_several_sources=is_enforced)
            yield "deny", successor, True
        if member.has_outcome:
            return
        if self._count_sources(state, member) >= (SOURCE_COUNT if member.needs_several_sources else 1):
            yield "fetch", member._replace(has_outcome=True), False
        if not is_writer:
            is_enforced = self.enforces(rule.FAILED_CHECK_COUNTS_AS_A_DENIAL)
            yield "lose the state directory", member._replace(needs_several_sources=is_enforced), False
