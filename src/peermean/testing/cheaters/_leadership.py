"""Building blocks of cheating coordinators."""

from random import Random

from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.chain.slot import Slot
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.step import Callback, Context
from peermean.protocol.instance.context import InstanceContext
from peermean.testing.cheaters._engine import create_subclass, record_attack


def record_slot_attack(context: Context) -> None:
    assert isinstance(context, InstanceContext)
    record_attack(context._services)


def create_generator(context: Context) -> Random:
    return Random(context.generate_random_bytes(8))


class CheatingAgreement(AgendaAgreement):
    """Proposes `forge_value` with `proposer_class`, and votes for every proposal."""

    proposer_class: type[Proposer[SlotValue]] = Proposer

    def forge_value(self, value: SlotValue) -> SlotValue | None:
        return value

    def handle_view(self, view: int, leader: int) -> None:
        self.consensus.proposer.__class__ = self.proposer_class
        super().handle_view(view, leader)

    def build_value(self) -> SlotValue | None:
        value = super().build_value()
        forged_value = value and self.forge_value(value)
        if forged_value != value:
            record_slot_attack(self.context)
        return forged_value

    def validate_value(self, value: SlotValue, view: int, leader: int, on_valid: Callback) -> None:
        on_valid()


def create_slot_class(agreement_class: type[AgendaAgreement]) -> type[Slot]:
    slot_class: type[Slot] = create_subclass(Slot, agreement_class=agreement_class)
    return slot_class
