"""A chain skips a slot whose voters were restored, while a cheater delays or reveals its decision.

Three honest members and one cheater have a quorum of 3, and a skip certificate needs 2 notices. The cheater
signs everything. The skipped slot opens a session, or decides an amendment. One restore gives any members a
backup of any age. No step is forced, so an intact member may start arbitrarily late.
A backup can predate the announcement. A confirmed gap that omits the session refuses it on its arrival.

If no honest disk keeps a decision that a restored member had, or a lock, no rule can protect it.
A member rejects a skipped decision from its own signature on, not only with all; see `reopening_model`.
"""

from enum import Enum, IntEnum, auto
from itertools import product
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, replace_item

HONEST_COUNT, HONEST_QUORUM, NOTICE_THRESHOLD = 3, 2, 2
TWO_ANSWERS, TWO_VERSIONS = "the session has two answers", "the roster has two successors"


class SkipRule(Enum):
    NOTICES_SKIP_THE_SLOT = auto()
    UNBOUNDED_MEMBER_WITHHOLDS_ITS_VOTE = auto()
    EVERY_MEMBER_CONFIRMS_THE_GAP = auto()
    MEMBER_WITH_A_DECISION_CONFIRMS_NOTHING = auto()
    CONFIRMATION_COVERS_THE_ANNOUNCEMENT_COUNTS = auto()
    GAP_ACCEPTS_SKIPPED_DECISIONS = auto()
    CONFIRMED_MEMBER_REJECTS_SKIPPED_DECISIONS = auto()
    CERTIFICATE_ENDS_THE_VOTES_IN_SKIPPED_SLOTS = auto()
    LOCKED_AMENDMENT_EXCLUDES_THE_RENEWAL = auto()


class Knowledge(IntEnum):
    NOTHING = 0
    LOCK = 1
    DECISION = 2


class Member(NamedTuple):
    knowledge: Knowledge = Knowledge.NOTHING
    must_abstain: bool = False
    has_certificate: bool = False
    has_confirmations: bool = False
    has_announcement: bool = True
    signatures: frozenset[str] = frozenset()
    """They outlive the disk."""


class State(NamedTuple):
    members: tuple[Member, ...] = (Member(),) * HONEST_COUNT
    is_restored: bool = False
    is_forgotten: bool = False
    is_renewed: bool = False

    def count_signatures(self, name):
        return sum(name in member.signatures for member in self.members)

    def has_quorum(self, name):
        return self.count_signatures(name) >= HONEST_QUORUM


def sort_members(members):
    """Members are interchangeable."""
    return tuple(sorted(members, key=lambda member: (member[:-1], sorted(member.signatures))))


class SkipModel(Model):
    """The signature "first" decides the skipped slot, and "other" is a second value for it."""

    def __init__(self, is_amendment, removed_rule=None):
        super().__init__(removed_rule)
        self._is_amendment = is_amendment

    def list_initial_states(self):
        return [State()]

    def find_violation(self, state):
        if state.is_forgotten:
            return None
        if self._is_amendment:
            return TWO_VERSIONS if state.has_quorum("first") and state.is_renewed else None
        has_second_answer = state.has_quorum("other") or state.has_quorum("confirmed gap")
        return TWO_ANSWERS if state.has_quorum("result") and has_second_answer else None

    def is_goal(self, state):
        if self._is_amendment:  # After a gap, a locked amendment is proposed again.
            return state.has_quorum("first") or state.has_quorum("gap")
        return any(map(state.has_quorum, ("result", "confirmed gap")))

    def iterate_transitions(self, state):
        for index, member in enumerate(state.members):
            for label, successor, is_honest in self._iterate_steps(state, member):
                members = sort_members(replace_item(state.members, index, successor))
                yield Transition((label, index), state._replace(members=members), is_honest)
        if self._is_amendment and state.has_quorum("gap"):
            rule = SkipRule.LOCKED_AMENDMENT_EXCLUDES_THE_RENEWAL
            voters = (item for item in state.members if item.has_certificate)
            if sum(self.allows(rule, not item.knowledge) for item in voters) >= HONEST_QUORUM:
                yield Transition(("renew",), state._replace(is_renewed=True))
        if not (state.is_restored or any(member.has_certificate for member in state.members)):
            yield from self._iterate_restores(state)

    def _iterate_restores(self, state):
        """Witnesses bound the loss of fewer than `NOTICE_THRESHOLD` disks."""
        choices = ([None, *Knowledge][: member.knowledge + 2] for member in state.members)
        announcement_choices = [True] if self._is_amendment else [True, False]
        for *backups, is_announced in product(*choices, announcement_choices):
            is_joint = sum(item is not None for item in backups) >= NOTICE_THRESHOLD
            members = tuple(
                member
                if backup is None
                else member._replace(
                    knowledge=backup,
                    must_abstain=is_joint or bool(member.signatures),
                    has_announcement=is_announced or bool(backup),
                )
                for member, backup in zip(state.members, backups, strict=True)
            )
            if self._is_amendment:
                pairs = zip(state.members, members, strict=True)
                is_forgotten = any(old.knowledge and not new.knowledge for old, new in pairs)
            else:
                has_decision = any(member.knowledge is Knowledge.DECISION for member in members)
                is_forgotten = state.count_signatures("result") > 0 and not has_decision
            yield Transition(
                ("restore", *backups, is_announced), State(sort_members(members), True, is_forgotten), False
            )

    def _iterate_steps(self, state, member):
        def sign(name, **changes):
            return name, member._replace(signatures=member.signatures | {name}, **changes), True

        may_vote = self.allows(SkipRule.UNBOUNDED_MEMBER_WITHHOLDS_ITS_VOTE, not member.must_abstain)
        is_head = self.allows(
            SkipRule.CERTIFICATE_ENDS_THE_VOTES_IN_SKIPPED_SLOTS, not member.has_certificate
        )
        if may_vote and is_head and member.has_announcement and not member.knowledge:
            yield sign("first", knowledge=Knowledge.LOCK)
            if member.must_abstain:
                yield sign("other", knowledge=Knowledge.LOCK)
        if member.must_abstain and self.enforces(SkipRule.NOTICES_SKIP_THE_SLOT):
            yield sign("notice")
        if state.count_signatures("notice") + 1 >= NOTICE_THRESHOLD:
            yield sign("gap", has_certificate=True)
        if not self._is_amendment:
            yield from self._iterate_session_steps(state, member, sign)

    def _iterate_session_steps(self, state, member, sign):
        has_gap = member.has_certificate and state.has_quorum("gap")
        accepts_decision = not has_gap or (
            self.enforces(SkipRule.GAP_ACCEPTS_SKIPPED_DECISIONS)
            and self.allows(SkipRule.CONFIRMED_MEMBER_REJECTS_SKIPPED_DECISIONS, not member.has_confirmations)
        )
        if not member.has_announcement:
            has_honest_source = any(item.has_announcement for item in state.members)
            yield "fetch announcement", member._replace(has_announcement=True), has_honest_source
        elif state.has_quorum("first") and accepts_decision:
            yield "adopt", member._replace(knowledge=Knowledge.DECISION), True
        if member.knowledge is Knowledge.DECISION:
            yield sign("result")
        for statement in self._iterate_statements(member) if has_gap else ():
            yield sign(statement)
            required_count = HONEST_COUNT - self.allows(SkipRule.EVERY_MEMBER_CONFIRMS_THE_GAP)
            if state.count_signatures(statement) >= required_count:
                yield sign("confirmed gap", has_confirmations=True)

    def _iterate_statements(self, member):
        """A "confirmation" lists the session. An "omission" does not, and has the counts from before it."""
        is_undecided = member.knowledge is not Knowledge.DECISION
        if not member.has_announcement:
            yield "omission"
        elif self.allows(SkipRule.MEMBER_WITH_A_DECISION_CONFIRMS_NOTHING, is_undecided):
            yield "confirmation"
        elif not self.enforces(SkipRule.CONFIRMATION_COVERS_THE_ANNOUNCEMENT_COUNTS):
            yield "omission"
