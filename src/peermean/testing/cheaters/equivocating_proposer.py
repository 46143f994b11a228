"""As a proposer, shows a second composition to one or to half of the members, at once or during the vote.

Defense: members flood both. One that holds two prepares only a retry, unless it is locked, and one that has
dealt on another composition than the decided one adopts that.
"""

from functools import partial

from msgspec.structs import replace

from peermean.protocol.consensus.messages import Certificate, Proposal
from peermean.protocol.core.step import Handlers, Message
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.phases.composition.phase import CompositionExchange
from peermean.testing.cheaters._leadership import create_generator, create_proposing_slot_class


class _Exchange(CompositionExchange):
    _trigger_type: type[Message] | None = None

    def get_handlers(self) -> Handlers:
        return {**super().get_handlers(), Proposal: self._handle_trigger, Certificate: self._handle_trigger}

    def propose_composition(self, view: int, composition: Composition) -> None:
        context, generator = self.context, create_generator(self.context)
        others = [member for member in range(context.roster.member_count) if member != context.own_index]
        victims = generator.sample(others, generator.choice((1, len(others) // 2)))
        second_proposal = self.sign_proposal(
            view, replace(composition, participants=composition.participants[1:])
        )
        self._send_second_proposal = partial(context.multicast, victims, second_proposal)
        self._trigger_type = generator.choice((None, None, Proposal, Certificate))
        if self._trigger_type is None:
            self._send_second_proposal()
        super().propose_composition(view, composition)

    def _handle_trigger(self, sender: int, message: Message) -> None:
        if type(message) is self._trigger_type:
            self._trigger_type = None
            self._send_second_proposal()


class CheatingEngine(Engine):
    slot_class = create_proposing_slot_class(_Exchange)
