"""An organizer that sends closes to three neighbors only, and equivocates when it is a coordinator.

It thus tries to freeze some holders while others still acknowledge inputs.
Defense: members flood closes, and a holder acknowledges only what its report will have.
"""

from peermean.protocol.core.frames import BaseFrame, Close
from peermean.testing.cheaters._engine import InterceptingCheater
from peermean.testing.cheaters._leadership import create_slot_class
from peermean.testing.cheaters.equivocating_coordinator import EquivocatingAgreement


class CheatingEngine(InterceptingCheater):
    slot_class = create_slot_class(EquivocatingAgreement)

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame | None:
        return None if isinstance(frame, Close) and peer not in self.services.neighbors[:3] else frame
