"""As a coordinator, sends half of the members one valid manifest, and the others one that omits a victim.

Two results whose counted sets differ by one member would reveal that member's input.

Defense: a member votes once per view, and any two quorums share an honest member. A neighbor that sees both
proposals reports the coordinator.
"""

from msgspec.structs import replace

from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.encoding import encode_manifest
from peermean.protocol.manifest.model import Manifest
from peermean.testing.cheaters._leadership import choose_victim, create_agreement_class, omit_entries


class _Proposer(Proposer[Manifest]):
    def send_proposal(self, proposal: Proposal) -> None:
        context = self.context
        manifest = self.subject.decode_value(proposal.value)
        super().send_proposal(proposal)
        if manifest.refusal is None:
            other = omit_entries(context, manifest, [choose_victim(context, manifest)])
            columns = replace(other.columns, instance_id=context.instance_id)
            other_value = encode_manifest(Manifest(context.roster, columns))
            proposals = (proposal, self.sign_proposal(proposal.view, other_value, None))
            for member in range(context.roster.member_count):
                if member != context.own_index:
                    context.send(member, proposals[member % 2])


class _Instance(Instance):
    agreement_class = create_agreement_class(_Proposer)


class CheatingEngine(Engine):
    instance_class = _Instance
