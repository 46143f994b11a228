"""A call that repeats an earlier one's request, and continues that one's attempt with its receipts."""

from enum import Enum, auto

from tests.model.engine.register_model import Call, Phase, RegisterModel, State
from tests.model.engine.state_search import Transition, replace_item


class RepeatRule(Enum):
    REPEAT_CONTINUES_ONLY_THE_FIRST_PHASE = auto()


class RepeatModel(RegisterModel):
    """Other calls may lie between the two. They are those of another copy of the member."""

    def _iterate_new_calls(self, state):
        yield from super()._iterate_new_calls(state)
        index = len(state.calls)
        for position, attempt in enumerate(state.attempts):
            if (
                self._requests[attempt.call_index] == self._requests[index]
                and attempt.phase is not Phase.COMMITTED
                and self.allows(
                    RepeatRule.REPEAT_CONTINUES_ONLY_THE_FIRST_PHASE, attempt.phase is Phase.SHARING
                )
            ):
                calls = self._end_call(state, attempt.call_index).calls
                earlier_calls = tuple(number for number, call in enumerate(calls) if not call.is_live)
                attempts = replace_item(state.attempts, position, attempt._replace(call_index=index))
                successor = State((*calls, Call(True, earlier_calls)), attempts, state.holders)
                yield Transition(("repeat", index, attempt.version), successor, False)
