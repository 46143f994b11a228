"""A member's last request under release 0.4.0 holds in the successor session, until the member replaces it.

The register is atomic and ordered by rank, which `register_model` justifies. The member may upgrade at any
time, or never. If the barrier's timeout precedes its migration, only a later manual request must hold. The
session may be closed from the start. A failed disk check discards the stored input and pauses standing
submissions, as in 0.4.0. A manual request that commits before the migration comes from another copy.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.register_model import LOST_REQUEST
from tests.model.engine.state_search import Model, Transition

NO_INPUT, STORED_INPUT, LOST_INPUT = "no input", "stored input", "correction on a lost disk"
STANDING_RANK, MIGRATED_RANK, MANUAL_RANK = range(3)


class MigrationRule(Enum):
    MIGRATION_NEEDS_THE_DISK_CHECK = auto()
    FREEZE_AWAITS_THE_MIGRATION = auto()
    FREEZE_AWAITS_AN_ABSENT_MEMBER = auto()
    BARRIER_HAS_A_TIMEOUT = auto()
    MANUAL_REQUEST_AWAITS_THE_MIGRATION = auto()
    MIGRATED_RANK_IS_BELOW_MANUAL = auto()
    MIGRATED_RANK_IS_ABOVE_STANDING = auto()
    STORED_WITHDRAWAL_IS_MIGRATED = auto()
    WITHDRAWAL_IS_NEVER_A_LOCAL_NO_OP = auto()


class State(NamedTuple):
    expected_value: str
    disk_value: str
    is_disk_current: bool
    register_value: str = NO_INPUT
    promised_rank: int = STANDING_RANK
    migrating_value: str | None = None
    is_upgraded: bool = False
    is_migrated: bool = False
    is_overdue: bool = False
    is_frozen: bool = False


class MigrationModel(Model):
    def list_initial_states(self):
        current_disks = [State(value, value, True) for value in (STORED_INPUT, NO_INPUT)]
        return current_disks + [State(value, STORED_INPUT, False) for value in (NO_INPUT, LOST_INPUT)]

    def iterate_transitions(self, state):
        if state.is_frozen:
            return
        rule = MigrationRule.FREEZE_AWAITS_AN_ABSENT_MEMBER
        if state.is_upgraded:
            rule = MigrationRule.FREEZE_AWAITS_THE_MIGRATION
        if self.allows(rule, state.is_migrated or state.is_overdue):
            yield Transition(("freeze",), state._replace(is_frozen=True))
        if self.enforces(MigrationRule.BARRIER_HAS_A_TIMEOUT):
            yield Transition(("timeout",), state._replace(is_overdue=True))
        if not state.is_upgraded:
            yield Transition(("upgrade",), state._replace(is_upgraded=True), False)
            return
        if state.is_migrated:
            yield Transition(
                ("empty disk",), state._replace(disk_value=NO_INPUT, is_disk_current=False), False
            )
        else:
            yield self._advance_migration(state)
        if state.is_disk_current:
            yield Transition(
                ("standing submission",), self._write_value(state, "standing input", STANDING_RANK), False
            )
        if self.allows(MigrationRule.MANUAL_REQUEST_AWAITS_THE_MIGRATION, state.is_migrated):
            successor = state._replace(promised_rank=MANUAL_RANK)
            yield Transition(("abandon a manual request after its promises",), successor, False)
        for value in ("new input", NO_INPUT):
            successor = state._replace(expected_value=value, disk_value=value)
            is_no_op = value == state.disk_value == NO_INPUT
            if not is_no_op or self.enforces(MigrationRule.WITHDRAWAL_IS_NEVER_A_LOCAL_NO_OP):
                successor = self._write_value(successor, value, MANUAL_RANK)
            yield Transition(("manual request", value), successor, False)

    def find_violation(self, state):
        if state.is_overdue and not state.is_migrated and state.promised_rank < MANUAL_RANK:
            return None
        expected_value = NO_INPUT if state.expected_value == LOST_INPUT else state.expected_value
        return LOST_REQUEST if state.is_frozen and state.register_value != expected_value else None

    def is_goal(self, state):
        return state.is_frozen

    def _advance_migration(self, state):
        if state.migrating_value:
            rank = MIGRATED_RANK
            if self.allows(MigrationRule.MIGRATED_RANK_IS_BELOW_MANUAL):
                rank = MANUAL_RANK
            if self.allows(MigrationRule.MIGRATED_RANK_IS_ABOVE_STANDING):
                rank = STANDING_RANK
            successor = self._write_value(state, state.migrating_value, rank)
            return Transition(("commit the migrated value",), successor._replace(is_migrated=True))
        has_request = state.disk_value != NO_INPUT or self.enforces(
            MigrationRule.STORED_WITHDRAWAL_IS_MIGRATED
        )
        if has_request and self.allows(MigrationRule.MIGRATION_NEEDS_THE_DISK_CHECK, state.is_disk_current):
            return Transition(("read the stored request",), state._replace(migrating_value=state.disk_value))
        return Transition(("migrate nothing",), state._replace(is_migrated=True))

    @staticmethod
    def _write_value(state, value, rank):
        return (
            state._replace(register_value=value, promised_rank=rank) if rank >= state.promised_rank else state
        )
