"""A confirmed gap keeps the result of a skipped slot through further restores and gaps.

Of three honest members, two are a quorum. The intact one has the result of session 0, and may start
arbitrarily late. The others are restored any number of times, from backups of any age. The organizer can
reuse the sequence number of session 0 for session 1 at any time, which may be refused before the gap.
A cheater may have a forgotten result. It shows that only after a confirmation; see `reopening_model`.
"""

from enum import Enum, IntEnum, auto
from itertools import product
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, replace_item

HONEST_QUORUM = SOURCE_COUNT = 2
SESSIONS = RECOVERED_SESSION, REUSING_SESSION = range(2)
TWO_ANSWERS = "a session has two answers"


class RecoveryRule(Enum):
    CONFIRMATION_LISTS_THE_SEQUENCE = auto()
    CONFIRMATION_LISTS_FINISHED_FORKS = auto()
    SEQUENCE_COVERS_ALL_FORKS = auto()
    SKIPPED_OUTCOME_RELEASES_ITS_FORKS = auto()
    SKIPPED_OUTCOME_EXPLAINS_NO_CONSUMED_SEQUENCE = auto()
    ONE_PEER_SUPPLIES_A_RECOVERED_OUTCOME = auto()
    CONSUMED_SESSION_NEEDS_MORE_SOURCES = auto()


class Record(IntEnum):
    UNKNOWN = 0
    UNFINISHED = 1
    RESULT = 2
    """Of a skipped slot, like `FORGOTTEN_RESULT`."""
    REFUSAL = 3
    FORGOTTEN_RESULT = 4


class State(NamedTuple):
    members: tuple[tuple[Record, ...], ...]
    """The records of the two restored members, sorted, and then those of the intact one."""
    consumed: tuple[int, ...] = ()
    """The first takes the sequence number, and the second is in `Checkpoint.consumed_forks`."""
    is_confirmed: bool = False
    is_sequence_listed: bool = False
    listed_forks: tuple[int, ...] = ()


class RecoveredModel(Model):
    """The cheater has a forgotten result of `forgotten_session`.

    With `is_fork_known`, the intact member has both announcements before the first confirmation.
    """

    def __init__(self, forgotten_session=None, is_fork_known=False, removed_rule=None):
        super().__init__(removed_rule)
        self._forgotten_session = forgotten_session
        self._fork_record = Record.UNFINISHED if is_fork_known else Record.UNKNOWN

    def list_initial_states(self):
        empty = (Record.UNKNOWN, Record.UNKNOWN)
        return [
            State((empty, empty, (Record.RESULT, self._fork_record))),
            State((empty, empty, (Record.RESULT, Record.REFUSAL)), (REUSING_SESSION,)),
        ]

    def find_violation(self, state):
        for session in SESSIONS:
            answers = {member[session] for member in state.members} - {Record.UNKNOWN, Record.UNFINISHED}
            if len(answers) > 1 or state.consumed.count(session) > 1:
                return TWO_ANSWERS
        return None

    def is_goal(self, state):
        return len(set(state.members)) == 1 and Record.UNFINISHED not in state.members[-1]

    def iterate_transitions(self, state):
        for index, member in enumerate(state.members):
            for label, successor, is_honest in self._iterate_steps(state, member, index == 2):
                *restored, intact = replace_item(state.members, index, successor)
                yield Transition(
                    (label, index), state._replace(members=(*sorted(restored), intact)), is_honest
                )
        if state.is_confirmed:
            yield Transition(("gap",), state._replace(is_confirmed=False), False)
            yield from self._iterate_refusals(state)
        elif len({tuple(min(item, Record.RESULT) for item in member) for member in state.members}) == 1:
            yield Transition(("confirm",), self._confirm_gap(state))

    def _confirm_gap(self, state):
        records = state.members[-1]
        is_forked = Record.UNKNOWN not in records
        lists_forks = is_forked and self.enforces(RecoveryRule.CONFIRMATION_LISTS_FINISHED_FORKS)
        return state._replace(
            is_confirmed=True,
            is_sequence_listed=self.enforces(RecoveryRule.CONFIRMATION_LISTS_THE_SEQUENCE)
            and not (state.consumed or Record.UNFINISHED in records),
            listed_forks=tuple(item for item in SESSIONS if lists_forks and records[item] >= Record.RESULT),
        )

    def _iterate_refusals(self, state):
        """The intact member stores the refusal, so no restore removes it from every disk."""
        *restored, intact = state.members
        for session in SESSIONS:
            if sum(self._is_pending(state, item, session) for item in state.members) >= HONEST_QUORUM:
                members = (*restored, replace_item(intact, session, Record.REFUSAL))
                if intact[session] is Record.RESULT:
                    members = (replace_item(restored[0], session, Record.REFUSAL), restored[1], intact)
                successor = state._replace(members=members, consumed=(*state.consumed, session))
                yield Transition(("refuse", session), successor)

    def _iterate_steps(self, state, member, is_intact):
        for session, record in enumerate(member):
            sources = [item[session] for item in state.members]
            if record is Record.UNKNOWN:
                yield "announce", replace_item(member, session, Record.UNFINISHED), any(sources)
            elif record is Record.UNFINISHED:
                has_one_source = self._accepts_one_source(state, member, session)
                for outcome in (Record.RESULT, Record.REFUSAL):
                    is_enough = has_one_source or outcome is Record.REFUSAL or not state.is_confirmed
                    if sources.count(outcome) >= (1 if is_enough else SOURCE_COUNT):
                        yield "fetch", replace_item(member, session, outcome), True
                if session == self._forgotten_session and has_one_source and state.is_confirmed:
                    yield "cheat", replace_item(member, session, Record.FORGOTTEN_RESULT), False
        if not is_intact:
            for backup in product(*({Record.UNKNOWN, min(item, Record.UNFINISHED), item} for item in member)):
                yield "restore", backup, False

    def _is_pending(self, state, member, session):
        return member[session] is Record.UNFINISHED and not (
            self._is_recovered(state, member, session) or self._may_be_consumed(state, member, session)
        )

    def _accepts_one_source(self, state, member, session):
        may_be_consumed = self._may_be_consumed(state, member, session)
        return (
            self.enforces(RecoveryRule.ONE_PEER_SUPPLIES_A_RECOVERED_OUTCOME)
            and self._is_recovered(state, member, session)
            and self.allows(RecoveryRule.CONSUMED_SESSION_NEEDS_MORE_SOURCES, not may_be_consumed)
        )

    def _is_recovered(self, state, member, session):
        other = member[1 - session]
        if session in state.listed_forks:
            return True
        if not state.is_sequence_listed or other is Record.UNKNOWN:
            return state.is_sequence_listed
        is_skipped = other in (Record.RESULT, Record.FORGOTTEN_RESULT)
        return self.enforces(RecoveryRule.SEQUENCE_COVERS_ALL_FORKS) and self.allows(
            RecoveryRule.SKIPPED_OUTCOME_RELEASES_ITS_FORKS, not is_skipped
        )

    def _may_be_consumed(self, state, member, session):
        other, forks = member[1 - session], state.consumed[1:]
        rule = RecoveryRule.SKIPPED_OUTCOME_EXPLAINS_NO_CONSUMED_SEQUENCE
        is_explained = other >= Record.RESULT and self.allows(rule, other is Record.REFUSAL)
        return bool(state.consumed) and (session in forks or 1 - session in forks or not is_explained)
