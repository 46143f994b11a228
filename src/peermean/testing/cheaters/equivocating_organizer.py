"""An organizer that sends closes to three neighbors only, and equivocates when it is a proposer.

As a proposer, it sends half of the members the true composition, and the others one without any history.

Defense: members flood closes and compositions. One that holds two compositions prepares only a retry, and
nobody prepares a manifest with an outdated history.
"""

from msgspec.structs import replace

from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.frames import Close, decode_frame
from peermean.protocol.core.participant import Participant
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.phases.composition.phase import CompositionExchange
from peermean.testing.cheaters._frames import InterceptingEngine


class _Exchange(CompositionExchange):
    def propose_composition(self, view: int, composition: Composition) -> None:
        context = self.context
        participants = tuple(Participant(session_id, b"") for session_id in composition.session_ids)
        compositions = (
            composition,
            replace(composition, participants=participants, is_retry=not composition.is_retry),
        )
        for member in range(context.roster.member_count):
            if member != context.own_index:
                context.send(member, self.sign_proposal(view, compositions[member % 2]))
        super().propose_composition(view, composition)


class _Slot(Slot):
    exchange_class = _Exchange


class CheatingEngine(InterceptingEngine):
    slot_class = _Slot

    def send_frame(self, peer: int, frame: bytes) -> None:
        if peer in self._neighbors[:3] or not isinstance(decode_frame(frame), Close):
            super().send_frame(peer, frame)
