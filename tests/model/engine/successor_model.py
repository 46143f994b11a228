"""A session of release 0.4.0 is opened once: by that release, or as one successor by the new engine.

For `tests.model.search`. As in `chain_model`, a slot's consensus is one witnessed vote, and an empty disk
covers every old one. Members upgrade one by one, and may return to 0.4.0 with a backup. A decided manifest of
0.4.0 counts as an opening, even if no honest member knows it.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model

OLD_OPENING, NEW_OPENING = "0.4.0 opens", "the new engine opens"


class SuccessorRule(Enum):
    VOTES_SURVIVE_THE_UPGRADE = auto()
    SUCCESSOR_NEEDS_AN_UNCONSUMED_SESSION = auto()
    SUCCESSOR_CONSUMES_THE_SESSION = auto()
    SESSION_IS_CONSUMED_IN_ITS_OWN_CHAIN = auto()


class Checkpoint(NamedTuple):
    head_number: int = 0
    is_consumed: bool = False
    successor_count: int = 0
    """The successors that are admitted and not yet opened."""


class Decision(NamedTuple):
    action: str
    checkpoint: Checkpoint | None
    """None for a decision in the chain of another roster version."""


class Member(NamedTuple):
    checkpoint: Checkpoint = Checkpoint()
    joined_slot_number: int = -1
    is_upgraded: bool = False
    has_new_vote: bool = False


class SuccessorModel(Model):
    initial_member = Member()

    def __init__(self, slot_count, removed_rule=None):
        super().__init__(removed_rule)
        self._slot_count = slot_count

    def is_safe(self, certificates):
        return sum(decision.action in (OLD_OPENING, NEW_OPENING) for decision in certificates) <= 1

    def is_goal(self, certificates):
        return any(decision.action == NEW_OPENING for decision in certificates)

    def iterate_steps(self, member, certificates):
        yield member._replace(checkpoint=Checkpoint(), is_upgraded=False), None
        yield member._replace(is_upgraded=True), None
        if not member.has_new_vote and self.allows(SuccessorRule.VOTES_SURVIVE_THE_UPGRADE):
            yield from self._iterate_votes(member._replace(is_upgraded=True, joined_slot_number=-1))
        for decision in certificates:
            if decision.checkpoint:
                yield member._replace(checkpoint=decision.checkpoint), None
        yield from self._iterate_votes(member)
        seems_open = member.is_upgraded and not member.checkpoint.is_consumed
        if seems_open and self.allows(SuccessorRule.SESSION_IS_CONSUMED_IN_ITS_OWN_CHAIN):
            yield member, Decision(NEW_OPENING, None)

    def _iterate_votes(self, member):
        head_number, is_consumed, successor_count = member.checkpoint
        if not member.joined_slot_number < head_number < self._slot_count:
            return
        voter = member._replace(
            joined_slot_number=head_number, has_new_vote=member.has_new_vote or member.is_upgraded
        )
        checkpoint = member.checkpoint._replace(head_number=head_number + 1)
        yield voter, Decision("retry", checkpoint)
        if not member.is_upgraded:
            if not is_consumed:
                yield voter, Decision(OLD_OPENING, checkpoint._replace(is_consumed=True))
            return
        if self.allows(SuccessorRule.SUCCESSOR_NEEDS_AN_UNCONSUMED_SESSION, not is_consumed):
            consumes_session = self.enforces(SuccessorRule.SUCCESSOR_CONSUMES_THE_SESSION)
            yield (
                voter,
                Decision(
                    "admit a successor", Checkpoint(head_number + 1, consumes_session, successor_count + 1)
                ),
            )
        if successor_count:
            yield voter, Decision(NEW_OPENING, checkpoint._replace(successor_count=successor_count - 1))
