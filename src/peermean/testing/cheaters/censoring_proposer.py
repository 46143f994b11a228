"""As a proposer, omits at least half of the waiting sessions, which may leave none.

Defense: the omitted sessions keep waiting, and the next slot has another proposer.
"""

from msgspec.structs import replace

from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.phases.composition.phase import CompositionExchange
from peermean.testing.cheaters._leadership import create_proposing_slot_class


class _Exchange(CompositionExchange):
    def propose_composition(self, view: int, composition: Composition) -> None:
        super().propose_composition(view, replace(composition, participants=composition.participants[1::2]))


class CheatingEngine(Engine):
    slot_class = create_proposing_slot_class(_Exchange)
