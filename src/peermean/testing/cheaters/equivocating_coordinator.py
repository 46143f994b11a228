"""As a coordinator, sends half of the members one valid manifest, and the others one that omits a victim.

Two results whose counted sets differ by one member would reveal that member's input.

Defense: a member votes once per view, and any two quorums share an honest member. A neighbor that sees both
proposals reports the coordinator.
"""

from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.testing.cheaters._leadership import (
    choose_victim,
    create_agreement_class,
    create_slot_class,
    omit_entries,
)


class _Proposer(Proposer[Manifest]):
    def send_proposal(self, proposal: Proposal) -> None:
        context = self.context
        manifest = self.subject.decode_value(proposal.value)
        super().send_proposal(proposal)
        if not manifest.is_retry:
            other = omit_entries(context, manifest, [choose_victim(context, manifest)])
            assert isinstance(self.subject, SlotAgreement)
            other_value = self.subject.encode_proposal(other)
            proposals = (proposal, self.sign_proposal(proposal.view, other_value, None))
            for member in range(context.roster.member_count):
                if member != context.own_index:
                    context.send(member, proposals[member % 2])


class CheatingEngine(Engine):
    slot_class = create_slot_class(create_agreement_class(_Proposer))
