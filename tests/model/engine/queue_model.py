"""A queued request that continues after its caller has left, perhaps from a restored disk.

All later calls are those of another copy of the member, so they do not replace it in its queue.
"""

from enum import Enum, auto

from tests.model.engine.register_model import Attempt, Phase, RegisterModel
from tests.model.engine.state_search import Transition


class QueueRule(Enum):
    UNATTENDED_REQUEST_READS_ITS_REGISTER = auto()
    READ_COUNTS_ONLY_HOLDERS_THAT_HAVE_PROMISED = auto()


class QueueModel(RegisterModel):
    """An unattended attempt may have any version, because failed attempts raise the number."""

    def iterate_writer_steps(self, state):
        yield from super().iterate_writer_steps(state)
        for index, call in enumerate(state.calls):
            phases = {attempt.phase for attempt in self._list_attempts(state, index)}
            if not call.is_live and phases == {Phase.SHARING} and self._may_retry(state):
                for version in self._list_new_versions(state, self._requests[index]):
                    attempts = (*state.attempts, Attempt(index, version, is_background=True))
                    yield Transition(("continue", index, version), state._replace(attempts=attempts), False)

    def iterate_holder_steps(self, state, holder, others):
        """A holder is read right after its promise, when it has the fewest entries to show."""
        for transition in super().iterate_holder_steps(state, holder, others):
            if transition.label[0] == "Receipt" and self.removed_rule is None:
                attempt = next(item for item in state.attempts if item.version == transition.label[1])
                if self._shows_later_request(state, holder, attempt):
                    transition = transition._replace(
                        state=transition.state._replace(receipts=holder.receipts)
                    )
            yield transition

    def _iterate_phase_changes(self, state, index):
        attempt = state.attempts[index]
        if (
            self.removed_rule is QueueRule.READ_COUNTS_ONLY_HOLDERS_THAT_HAVE_PROMISED
            and attempt.phase is Phase.SHARING
        ):
            answer_count = sum(not self._shows_later_request(state, item, attempt) for item in state.holders)
            if answer_count + self.quorums.cheater_count < self.quorums.report_quorum:
                return
        yield from super()._iterate_phase_changes(state, index)

    @staticmethod
    def _shows_later_request(state, holder, attempt):
        later_versions = {item.version for item in state.attempts if item.call_index > attempt.call_index}
        return attempt.is_background and holder.register.entry in later_versions
