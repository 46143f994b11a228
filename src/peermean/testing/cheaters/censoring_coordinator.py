"""As a coordinator, omits at least half of the waiting sessions. If that leaves none, it proposes nothing.

Defense: the omitted sessions keep waiting, and the next view or slot has another coordinator.
"""

from peermean.protocol.chain.values import SlotValue
from peermean.testing.cheaters._engine import BaseCheater
from peermean.testing.cheaters._leadership import CheatingAgreement, create_slot_class


class _Agreement(CheatingAgreement):
    def forge_value(self, value: SlotValue) -> SlotValue | None:
        if session_ids := value.agenda.session_ids[1::2]:
            return self.rules.derive_value(value.coordinator, self.rules.build_agenda(session_ids))
        return None


class CheatingEngine(BaseCheater):
    slot_class = create_slot_class(_Agreement)
