"""An offline amendment starts a new chain, although the old one may still have a quorum.

For `tests.model.search`. As in `chain_model`, a slot's consensus is one witnessed vote, and an empty disk
covers every old one. All sessions have one topic and period, and count the same member unless the counted
record has it. The amendment names a *base*: a decided checkpoint of the old chain.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model


class HandoverRule(Enum):
    APPROVER_LEAVES_THE_OLD_CHAIN = auto()
    APPROVAL_IS_WITNESSED = auto()
    ONE_APPROVAL_PER_VERSION = auto()
    BASE_REACHES_THE_LAST_JOINED_SLOT = auto()
    ADMISSION_PRECEDES_THE_SLOT_OF_THE_MANIFEST = auto()
    UNFINISHED_SESSION_LOCKS_ITS_PERIOD = auto()
    NEW_CHAIN_INHERITS_THE_COUNTED_RECORD = auto()
    NEW_CHAIN_OPENS_NO_OLD_SESSION = auto()


class Stage(Enum):
    UNKNOWN = auto()
    ADMITTED = auto()
    OPENED = auto()


class Checkpoint(NamedTuple):
    head_number: int = 0
    stage: Stage = Stage.UNKNOWN


class OldDecision(NamedTuple):
    checkpoint: Checkpoint
    opens_session: bool


class Amendment(NamedTuple):
    base: Checkpoint


class NewOpening(NamedTuple):
    amendment: Amendment
    session_name: str


class Member(NamedTuple):
    checkpoint: Checkpoint = Checkpoint()
    joined_slot_number: int = -1
    approval: Amendment | None = None


class HandoverModel(Model):
    initial_member = Member()

    def __init__(self, slot_count, removed_rule=None):
        super().__init__(removed_rule)
        self._slot_count = slot_count

    def is_safe(self, certificates):
        old_count = sum(isinstance(item, OldDecision) and item.opens_session for item in certificates)
        return old_count + sum(isinstance(item, NewOpening) for item in certificates) <= 1

    def is_goal(self, certificates):
        return {OldDecision, NewOpening} <= set(map(type, certificates))

    def iterate_steps(self, member, certificates):
        approval = member.approval if self.enforces(HandoverRule.APPROVAL_IS_WITNESSED) else None
        yield Member(joined_slot_number=member.joined_slot_number, approval=approval), None
        for certificate in certificates:
            if isinstance(certificate, OldDecision):
                yield member._replace(checkpoint=certificate.checkpoint), None
            elif isinstance(certificate, Amendment):
                for session_name in self._iterate_openable_sessions(certificate.base.stage):
                    yield member, NewOpening(certificate, session_name)
        if self.allows(HandoverRule.APPROVER_LEAVES_THE_OLD_CHAIN, member.approval is None):
            yield from self._iterate_old_votes(member)
        is_current = member.checkpoint.head_number >= member.joined_slot_number
        if self.allows(HandoverRule.BASE_REACHES_THE_LAST_JOINED_SLOT, is_current) and self.allows(
            HandoverRule.ONE_APPROVAL_PER_VERSION, member.approval is None
        ):
            amendment = Amendment(member.checkpoint)
            yield member._replace(approval=amendment), amendment

    def _iterate_old_votes(self, member):
        head_number, stage = member.checkpoint
        if not member.joined_slot_number < head_number < self._slot_count:
            return
        voter = member._replace(joined_slot_number=head_number)
        yield voter, OldDecision(Checkpoint(head_number + 1, stage), False)
        if stage is Stage.UNKNOWN:
            yield voter, OldDecision(Checkpoint(head_number + 1, Stage.ADMITTED), False)
        if stage is not Stage.OPENED and self.allows(
            HandoverRule.ADMISSION_PRECEDES_THE_SLOT_OF_THE_MANIFEST, stage is Stage.ADMITTED
        ):
            yield voter, OldDecision(Checkpoint(head_number + 1, Stage.OPENED), True)

    def _iterate_openable_sessions(self, base_stage):
        if self.allows(
            HandoverRule.UNFINISHED_SESSION_LOCKS_ITS_PERIOD, base_stage is not Stage.ADMITTED
        ) and self.allows(HandoverRule.NEW_CHAIN_INHERITS_THE_COUNTED_RECORD, base_stage is not Stage.OPENED):
            yield "new session"
        if base_stage is Stage.ADMITTED and self.allows(HandoverRule.NEW_CHAIN_OPENS_NO_OLD_SESSION):
            yield "old session"
