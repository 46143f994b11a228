"""As a coordinator, forges the checkpoint, the admissions, a history or the manifest.

Defense: every voter verifies the snapshots and derives the value from the previous slot's. It waits only for
a bounded time for an announcement or a history.
"""

from msgspec.structs import replace

from peermean.protocol.chain.checkpoint import Checkpoint, SequenceRange
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.core.participant import Participant
from peermean.testing.cheaters._engine import BaseCheater
from peermean.testing.cheaters._leadership import CheatingAgreement, create_slot_class
from peermean.testing.cheaters.false_certificates import clear_inputs

UNKNOWN_ID = bytes(32)


def list_forgeries(value: SlotValue) -> list[SlotValue]:
    agenda = value.agenda
    unknown_histories = (
        Participant(item.session_id, UNKNOWN_ID, (), (UNKNOWN_ID,)) for item in agenda.participants
    )
    agendas = (
        replace(agenda, certificates=agenda.certificates[1:]),
        replace(agenda, certificates=tuple(map(clear_inputs, agenda.certificates))),
        replace(agenda, closed_ids=2 * agenda.closed_ids),
        replace(agenda, participants=(*agenda.participants, Participant(UNKNOWN_ID, b""))),
        replace(agenda, participants=tuple(unknown_histories)),
    )
    forgeries = (
        replace(value, checkpoint=Checkpoint()),
        replace(value, checkpoint=Checkpoint((SequenceRange(0, 0, 1000),))),
        replace(value, admissions=()),
        replace(value, admissions=(*value.admissions, *(item.admission for item in value.openings))),
        *(replace(value, agenda=item) for item in agendas),
    )
    return [item for item in forgeries if item != value]


class _Agreement(CheatingAgreement):
    def forge_value(self, value: SlotValue) -> SlotValue:
        """The slots take turns. A voter cannot refute an unknown ID, so the first slots have none."""
        forgeries = list_forgeries(value)
        return forgeries[(self.rules.slot_number + self.consensus.clock.view) % len(forgeries)]


class CheatingEngine(BaseCheater):
    slot_class = create_slot_class(_Agreement)
