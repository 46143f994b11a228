"""A register's floor, below which holders delete shares: no snapshot may name a lower version.

Each index signs its entry. Entries only rise, so the current ones give the highest floor that any
earlier signatures can prove. Cheating indexes sign any version.
"""

from enum import Enum, auto

from tests.model.engine.register_model import NO_VERSION, RegisterModel

DELETED_VERSION = "a snapshot names a version below the floor"


class FloorRule(Enum):
    FLOOR_HAS_A_WRITE_QUORUM = auto()
    FLOOR_IGNORES_PROMISES = auto()


class FloorModel(RegisterModel):
    def find_violation(self, state):
        signer_count = self.quorums.write_quorum - self.allows(FloorRule.FLOOR_HAS_A_WRITE_QUORUM)
        field = "entry" if self.enforces(FloorRule.FLOOR_IGNORES_PROMISES) else "promise"
        versions = sorted((getattr(holder.register, field) for holder in state.holders), reverse=True)
        floor = versions[signer_count - self.quorums.cheater_count - 1]
        for call_index in self.list_countable_calls(state):
            attempts = filter(self._has_certificate, self._list_attempts(state, call_index))
            if max((attempt.version for attempt in attempts), default=NO_VERSION) < floor:
                return DELETED_VERSION
        return super().find_violation(state)
