"""A member ends its disk check by the timeout (rule 4 of `rollback_detector`), because a witness stays off.

The other members decide the slots. One of these admits a session, whose close may never come. As rules 3 and
4 assume, the neighbors know every slot that has begun. The answers can prove a loss, but do not bound it.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition

SLOT_COUNT = 4
SECOND_VOTE = "the member votes twice in one slot"
FORGOTTEN_ANSWER = "the holder answers in a session whose registers it has lost"
INTACT_ABSTENTION = "a timeout makes an intact holder abstain from an open session"


class CheckRule(Enum):
    BOUND_INCLUDES_THE_ACTIVE_HEAD = auto()
    HOLDER_COMPARES_THE_ADMISSION_WITH_THE_BOUND = auto()
    UNPROVEN_LOSS_AWAITS_OPEN_SESSIONS = auto()
    PROVEN_LOSS_AWAITS_NO_OPEN_SESSION = auto()


class State(NamedTuple):
    head_number: int = 0
    is_head_active: bool = False
    admission_number: int | None = None
    """That of the open session."""
    head_vote: str = "none"
    """Then "stored", and "lost" with the disk."""
    holder_answer: str = "none"
    disk: str = "intact"
    """Or "exposed", or "hidden" if no answer shows its loss."""
    is_checked: bool = True
    bound: int | None = None
    lost_slot_number: int = -1
    violation: str | None = None


class InconclusiveCheckModel(Model):
    def list_initial_states(self):
        return [State()]

    def find_violation(self, state):
        return state.violation

    def is_goal(self, state):
        return state.is_checked or state.disk != "exposed"

    def iterate_transitions(self, state):
        yield from self._iterate_chain_steps(state)
        restarted = state._replace(is_checked=False, bound=None)
        yield Transition(("restart",), restarted, False)
        head_vote, holder_answer = (
            "none" if item == "none" else "lost" for item in (state.head_vote, state.holder_answer)
        )
        emptied = restarted._replace(head_vote=head_vote, holder_answer=holder_answer, lost_slot_number=-1)
        for disk in ("exposed", "hidden"):
            yield Transition(("lose the disk", disk), emptied._replace(disk=disk), False)
        yield from self._iterate_actions(state) if state.is_checked else self._iterate_check_steps(state)

    def _iterate_chain_steps(self, state):
        if not state.is_head_active:
            if state.head_number < SLOT_COUNT:
                yield Transition(("begin the head",), state._replace(is_head_active=True), False)
            return
        decided = state._replace(head_number=state.head_number + 1, is_head_active=False, head_vote="none")
        yield Transition(("decide the head",), decided)
        if state.admission_number is None:
            yield Transition(("admit",), decided._replace(admission_number=state.head_number), False)
        else:
            yield Transition(("close",), decided._replace(admission_number=None, holder_answer="none"), False)

    def _iterate_actions(self, state):
        if state.is_head_active and state.head_number > state.lost_slot_number:
            violation = SECOND_VOTE if state.head_vote == "lost" else None
            yield Transition(("vote",), state._replace(head_vote="stored", violation=violation))
        if state.admission_number is not None and self.allows(
            CheckRule.HOLDER_COMPARES_THE_ADMISSION_WITH_THE_BOUND,
            state.admission_number > state.lost_slot_number,
        ):
            violation = FORGOTTEN_ANSWER if state.holder_answer == "lost" else None
            yield Transition(("answer",), state._replace(holder_answer="stored", violation=violation))

    def _iterate_check_steps(self, state):
        if state.bound is None:
            includes_head = state.is_head_active and self.enforces(CheckRule.BOUND_INCLUDES_THE_ACTIVE_HEAD)
            yield Transition(
                ("fix the bound",), state._replace(bound=state.head_number - (not includes_head))
            )
            return
        has_open_session = state.admission_number is not None and state.admission_number <= state.bound
        if state.disk == "exposed":
            awaits_sessions = not self.enforces(CheckRule.PROVEN_LOSS_AWAITS_NO_OPEN_SESSION)
        else:
            awaits_sessions = self.enforces(CheckRule.UNPROVEN_LOSS_AWAITS_OPEN_SESSIONS)
        if state.head_number > state.bound and not (has_open_session and awaits_sessions):
            violation = INTACT_ABSTENTION if has_open_session and state.disk == "intact" else None
            checked = state._replace(is_checked=True, lost_slot_number=state.bound, violation=violation)
            yield Transition(("end the check",), checked)
