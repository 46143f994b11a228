"""The register and the freeze on holders that lose power, disks or keys, or run twice.

The witnesses are taken as correct, as in `slot_model`: they accept exactly the disks from the last witnessed
write on. They see a holder's first answer in the session and its freeze. Background witnessing of the other
writes may lag without bound, so it is not a transition. An empty disk stands for every detected old one.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.register_model import Holder, Register, RegisterModel, State
from tests.model.engine.state_search import Transition


class StorageRule(Enum):
    ANSWER_WAITS_FOR_THE_SYNC = auto()
    REPEATED_ANSWER_WAITS_FOR_THE_SYNC = auto()
    FIRST_ANSWER_IS_WITNESSED = auto()
    FREEZE_IS_WITNESSED = auto()
    FAILED_DISK_CHECK_ABSTAINS = auto()
    CATCH_UP_DOES_NOT_END_THE_ABSTENTION = auto()
    NEW_KEY_OR_WITNESSES_DO_NOT_END_THE_ABSTENTION = auto()


class Storage(NamedTuple):
    synced: Register = Register()
    backup: Register = Register()
    """A copy of the disk that the witnesses would accept."""
    has_joined: bool = False
    is_abstaining: bool = False
    has_undetected_rollback: bool = False


class StorageModel(RegisterModel):
    """At most `rollback_limit` holders lose an unwitnessed promise or entry. Other faults are unlimited."""

    def __init__(self, quorums, requests, rollback_limit=0, witnesses_every_answer=False, removed_rule=None):
        super().__init__(quorums, requests, len(requests), has_freeze=True, removed_rule=removed_rule)
        self._rollback_limit = rollback_limit
        self._witnesses_every_answer = witnesses_every_answer

    def list_initial_states(self):
        return [State((), (), (Holder(storage=Storage()),) * self.quorums.honest_count)]

    def is_goal(self, state):
        active_count = sum(not holder.storage.is_abstaining for holder in state.holders)
        return active_count < self.quorums.write_quorum or super().is_goal(state)

    def store_before_answer(self, holder, register):
        storage = holder.storage
        is_repeated = register == holder.register
        if self.enforces(
            StorageRule.REPEATED_ANSWER_WAITS_FOR_THE_SYNC
            if is_repeated
            else StorageRule.ANSWER_WAITS_FOR_THE_SYNC
        ):
            storage = storage._replace(synced=register)
        if self.enforces(StorageRule.FIRST_ANSWER_IS_WITNESSED) or register.is_frozen:
            storage = storage._replace(has_joined=True)
        if self._witnesses_every_answer or (
            register.is_frozen and self.enforces(StorageRule.FREEZE_IS_WITNESSED)
        ):
            storage = storage._replace(backup=storage.synced)
        return holder._replace(register=register, storage=storage)

    def iterate_holder_steps(self, state, holder, others):
        if holder.storage.is_abstaining:
            yield from self._iterate_returns(holder, others)
            return
        for transition in super().iterate_holder_steps(state, holder, others):
            yield transition
            unsynced_holder = holder._replace(register=transition.state.register)
            yield Transition(("write without sync or answer", *transition.label), unsynced_holder)
        for label, register, storage in self._iterate_faults(holder.register, holder.storage, others):
            yield Transition((label,), holder._replace(register=register, storage=storage), False)

    def _iterate_faults(self, register, storage, others):
        yield "sync", register, storage._replace(synced=register)
        yield "power loss", storage.synced, storage
        yield "backup", register, storage._replace(backup=storage.synced)
        is_abstaining = storage.has_joined and self.enforces(StorageRule.FAILED_DISK_CHECK_ABSTAINS)
        erased = storage._replace(synced=Register(), backup=Register(), is_abstaining=is_abstaining)
        yield "empty disk", Register(), erased

        # The replaced disk becomes the backup, so repeated restores are the steps of two running copies.
        backup = storage.backup
        restored = storage._replace(synced=backup, backup=storage.synced)
        if (backup.promise, backup.entry) == (storage.synced.promise, storage.synced.entry):
            yield "restore with the same table", backup, restored
        elif sum(other.storage.has_undetected_rollback for other in others) < self._rollback_limit:
            yield "undetected rollback", backup, restored._replace(has_undetected_rollback=True)

    def _iterate_returns(self, holder, others):
        if self.allows(StorageRule.NEW_KEY_OR_WITNESSES_DO_NOT_END_THE_ABSTENTION):
            yield Transition(
                ("pass the check of witnesses without a record",), holder._replace(storage=Storage())
            )
        sources = [other.register for other in others if not other.storage.is_abstaining]
        if self.allows(StorageRule.CATCH_UP_DOES_NOT_END_THE_ABSTENTION) and len(sources) == len(others):
            register = Register(*(max(values) for values in zip(*sources, strict=True)))
            successor = holder._replace(
                register=register, storage=Storage(register, register, has_joined=True)
            )
            yield Transition(("catch up from all other honest holders",), successor)
