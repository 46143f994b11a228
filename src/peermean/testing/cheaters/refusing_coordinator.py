"""As a coordinator, refuses each session for too few inputs, whatever its snapshots have.

Defense: every voter derives the refusals from the certified snapshots, and skips the view.
"""

from msgspec.structs import replace

from peermean.protocol.chain.values import SlotValue
from peermean.testing.cheaters._engine import BaseCheater
from peermean.testing.cheaters._leadership import CheatingAgreement, create_slot_class


class _Agreement(CheatingAgreement):
    def forge_value(self, value: SlotValue) -> SlotValue:
        refusals = tuple((session_id, "too few inputs") for session_id in value.agenda.session_ids)
        return replace(value, openings=(), refusals=refusals)


class CheatingEngine(BaseCheater):
    slot_class = create_slot_class(_Agreement)
