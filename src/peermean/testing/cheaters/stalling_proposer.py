"""As a proposer, waits until its view is about to expire or has just expired, and then names one session.

Defense: the next view has another proposer. If both proposals spread, the slot decides a retry.
"""

from functools import partial

from msgspec.structs import replace

from peermean.protocol.core.timeouts import PROPOSAL_ROUND_TRIPS
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.phases.composition.phase import CompositionExchange
from peermean.testing.cheaters._leadership import create_generator, create_proposing_slot_class


class _Exchange(CompositionExchange):
    _stalled_view = -1

    def propose_composition(self, view: int, composition: Composition) -> None:
        if view > self._stalled_view:
            self._stalled_view = view
            delay_round_trips = PROPOSAL_ROUND_TRIPS * create_generator(self.context).uniform(0.9, 1.1)
            first_session = replace(composition, participants=composition.participants[:1])
            self.context.call_after_round_trips(
                delay_round_trips, partial(super().propose_composition, view, first_session)
            )


class CheatingEngine(Engine):
    slot_class = create_proposing_slot_class(_Exchange)
