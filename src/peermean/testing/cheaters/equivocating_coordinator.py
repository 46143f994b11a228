"""As a coordinator, sends half of the members one value, and the others one with another agenda.

The second agenda omits a session or reorders the manifest. Both values are valid, unless the slot only admits
one session. The openings of two manifests could reveal an input.
Defense: a member votes once per view, and any two quorums share an honest member. A member that sees both
proposals reports the coordinator.
"""

from contextlib import suppress

from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.frames import encode
from peermean.testing.cheaters._engine import BaseCheater
from peermean.testing.cheaters._leadership import (
    CheatingAgreement,
    create_slot_class,
    record_slot_attack,
)


class _Proposer(Proposer[SlotValue]):
    subject: CheatingAgreement

    def send_proposal(self, proposal: Proposal) -> None:
        context = self.context
        record_slot_attack(context)
        other_value = encode(self._build_other_value(self.subject.decode_value(proposal.value)))
        proposals = proposal, self.sign_proposal(proposal.view, other_value, None)
        for member in range(context.roster.member_count):
            if member != context.own_index:
                context.send(member, proposals[member % 2])
        super().send_proposal(proposal)

    def _build_other_value(self, value: SlotValue) -> SlotValue:
        agenda = value.agenda
        other = replace(agenda, participants=agenda.participants[1:], certificates=agenda.certificates[::-1])
        with suppress(ProtocolViolationError):
            if derived := self.subject.rules.derive_value(self.context.own_index, other):
                return derived
        return replace(value, agenda=other)


class EquivocatingAgreement(CheatingAgreement):
    proposer_class = _Proposer


class CheatingEngine(BaseCheater):
    slot_class = create_slot_class(EquivocatingAgreement)
