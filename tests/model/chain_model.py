"""The rules of `protocol.chain`. A slot must have one decision, and a session one opening and one result.

A slot's consensus is reduced to one witnessed vote; `slot_model` checks the real one. Every session counts as
closed, and proposers may show each member any composition, which covers all choices of organizers. A refusal
consumes a session as an opening does. A member stores all of its state, so a plain restart changes nothing.
An empty disk covers every old one, because the member can then fetch any decisions and outcomes.
"""

import itertools
from enum import Enum, auto
from typing import NamedTuple


class ChainRule(Enum):
    ONE_VOTE_PER_SLOT = auto()
    OLD_DISK_ABSTAINS_FROM_THE_LAST_JOINED_SLOT = auto()
    OLD_DISK_ABSTAINS_FROM_EARLIER_SLOTS = auto()
    HEAD_ADVANCES_ONLY_WITH_A_DECISION = auto()
    HEAD_NEVER_MOVES_BACK = auto()
    CHECKPOINT_IS_RECOMPUTED = auto()
    CONSUMED_SEQUENCE_BLOCKS_ITS_SESSIONS = auto()
    CONSUMED_FORK_IS_BLOCKED = auto()
    OUTCOME_OF_A_CONSUMED_FORK_UNBLOCKS_NOTHING = auto()
    RESULT_NEEDS_A_DECISION = auto()


class Session(NamedTuple):
    """Two sessions with one `sequence` are forks."""

    session_id: bytes
    sequence: int


SESSION, FORK, SECOND_FORK = Session(b"a", 0), Session(b"b", 0), Session(b"c", 0)
OTHER_SESSION = Session(b"d", 1)


class Checkpoint(NamedTuple):
    sequences: frozenset = frozenset()
    forks: frozenset = frozenset()

    def consume_sessions(self, sessions):
        sequences, forks = self
        for session in sessions:
            if session.sequence in sequences:
                forks |= {session}
            sequences |= {session.sequence}
        return Checkpoint(sequences, forks)


class Decision(NamedTuple):
    slot_number: int
    sessions: tuple
    checkpoint: Checkpoint


class Outcome(NamedTuple):
    slot_number: int
    session: Session


class Result(NamedTuple):
    outcomes: tuple

    @classmethod
    def from_decision(cls, decision):
        return cls(tuple(Outcome(decision.slot_number, session) for session in decision.sessions))


class Member(NamedTuple):
    head_number: int = 0
    checkpoint: Checkpoint = Checkpoint()
    has_voted: bool = False
    outcomes: frozenset = frozenset()
    joined_slot_number: int = -1
    """The witnesses keep it, so it survives the loss of the disk."""
    lost_slot_number: int = -1


class ChainModel:
    initial_member = Member()

    def __init__(self, sessions, slot_count, removed_rule=None):
        self._sessions = sessions
        self._slot_count = slot_count
        self._removed_rule = removed_rule

    def is_safe(self, certificates):
        decisions = [item for item in certificates if isinstance(item, Decision)]
        results = [item for item in certificates if isinstance(item, Result)]
        unique_lists = (
            [decision.slot_number for decision in decisions],
            [session for decision in decisions for session in decision.sessions],
            [outcome.session for result in results for outcome in result.outcomes],
        )
        return all(len(items) == len(set(items)) for items in unique_lists)

    def iterate_steps(self, member, certificates):
        yield (
            Member(joined_slot_number=member.joined_slot_number, lost_slot_number=member.joined_slot_number),
            None,
        )
        for certificate in certificates:
            if isinstance(certificate, Decision):
                yield from self._apply_decision(member, certificate)
            else:
                for outcome in certificate.outcomes:
                    yield member._replace(outcomes=member.outcomes | {outcome}), None
        if member.head_number < self._slot_count:
            if self._allows(ChainRule.HEAD_ADVANCES_ONLY_WITH_A_DECISION):
                yield member._replace(head_number=member.head_number + 1, has_voted=False), None
            if self._may_vote(member):
                yield from self._iterate_votes(member)

    def is_pending(self, member, session):
        """The opposite of `Eligibility.may_be_consumed`."""
        sequences, forks = member.checkpoint
        if self._allows(ChainRule.CONSUMED_SEQUENCE_BLOCKS_ITS_SESSIONS, session.sequence not in sequences):
            return True
        return self._allows(ChainRule.CONSUMED_FORK_IS_BLOCKED, session not in forks) and any(
            self._allows(ChainRule.OUTCOME_OF_A_CONSUMED_FORK_UNBLOCKS_NOTHING, other not in forks)
            for slot_number, other in member.outcomes
            if other != session and other.sequence == session.sequence and slot_number < member.head_number
        )

    def _allows(self, rule, condition=False):
        return condition or rule is self._removed_rule

    def _apply_decision(self, member, decision):
        if self._allows(ChainRule.HEAD_NEVER_MOVES_BACK, decision.slot_number >= member.head_number):
            head_number = decision.slot_number + 1
            yield (
                member._replace(head_number=head_number, checkpoint=decision.checkpoint, has_voted=False),
                None,
            )
        if decision.sessions:
            yield member, Result.from_decision(decision)

    def _may_vote(self, member):
        head_number, lost_number = member.head_number, member.lost_slot_number
        return (
            self._allows(ChainRule.ONE_VOTE_PER_SLOT, not member.has_voted)
            and self._allows(
                ChainRule.OLD_DISK_ABSTAINS_FROM_THE_LAST_JOINED_SLOT, head_number != lost_number
            )
            and self._allows(ChainRule.OLD_DISK_ABSTAINS_FROM_EARLIER_SLOTS, head_number >= lost_number)
        )

    def _iterate_votes(self, member):
        finished_sessions = {outcome.session for outcome in member.outcomes}
        pending = [
            item for item in self._sessions if item not in finished_sessions and self.is_pending(member, item)
        ]
        voter = member._replace(
            has_voted=True, joined_slot_number=max(member.joined_slot_number, member.head_number)
        )
        for count in range(len(pending) + 1):
            for sessions in itertools.combinations(pending, count):
                decision = Decision(
                    member.head_number, sessions, member.checkpoint.consume_sessions(sessions)
                )
                yield voter, decision
                if self._allows(ChainRule.CHECKPOINT_IS_RECOMPUTED):
                    yield voter, decision._replace(checkpoint=member.checkpoint)
                if sessions and self._allows(ChainRule.RESULT_NEEDS_A_DECISION):
                    yield member, Result.from_decision(decision)
