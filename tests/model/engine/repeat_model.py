"""A call that repeats an earlier one's request, and continues that one's attempt in either phase."""

from enum import Enum, auto

from tests.model.engine.register_model import Call, Phase, RegisterModel, State
from tests.model.engine.state_search import Transition, replace_item


class RepeatRule(Enum):
    REPEAT_COUNTS_ONLY_NEW_ACKNOWLEDGEMENTS = auto()


class RepeatModel(RegisterModel):
    """Other calls may lie between the two. They are those of another copy of the member."""

    def _iterate_new_calls(self, state):
        yield from super()._iterate_new_calls(state)
        index = len(state.calls)
        for position, attempt in enumerate(state.attempts):
            if self._requests[attempt.call_index] != self._requests[index]:
                continue
            calls = self._end_call(state, attempt.call_index).calls
            earlier_calls = tuple(number for number, call in enumerate(calls) if not call.is_live)
            repeated = attempt._replace(call_index=index, phase=min(attempt.phase, Phase.CERTIFIED))
            holders = state.holders
            if self.enforces(RepeatRule.REPEAT_COUNTS_ONLY_NEW_ACKNOWLEDGEMENTS):
                holders = tuple(self._drop_acknowledgement(holder, attempt.version) for holder in holders)
            attempts = replace_item(state.attempts, position, repeated)
            successor = State((*calls, Call(True, earlier_calls)), attempts, holders)
            yield Transition(("repeat", index, attempt.version), successor, False)

    @staticmethod
    def _drop_acknowledgement(holder, version):
        return holder._replace(
            acknowledgements=tuple(item for item in holder.acknowledgements if item != version)
        )
