"""As a coordinator, drops all inputs but one victim's, so that the opened sum would be that input.

Defense: every voter derives the counted and the dropped members itself, and skips the view.
"""

from msgspec.structs import replace

from peermean.protocol.chain.values import Opening, SlotValue
from peermean.protocol.core.quorum import decode_bitmap, encode_bitmap
from peermean.testing.cheaters._engine import BaseCheater
from peermean.testing.cheaters._leadership import CheatingAgreement, create_slot_class


class _Agreement(CheatingAgreement):
    def forge_value(self, value: SlotValue) -> SlotValue:
        return replace(value, openings=tuple(map(self._isolate_victim, value.openings)))

    def _isolate_victim(self, opening: Opening) -> Opening:
        counted = decode_bitmap(opening.counted, self.context.roster.member_count)
        dropped = counted.copy()
        dropped[counted.argmax()] = False
        return replace(opening, counted=encode_bitmap(counted & ~dropped), dropped=encode_bitmap(dropped))


class CheatingEngine(BaseCheater):
    slot_class = create_slot_class(_Agreement)
