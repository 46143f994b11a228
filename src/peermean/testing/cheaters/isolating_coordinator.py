"""As a coordinator, omits all but F neighbors of a victim. If those collude, they learn the victim's input.

Defense: the committees check the privacy rule and do not vote, and then every member checks it.
"""

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.testing.cheaters._leadership import create_slot_class, omit_entries


class _Agreement(SlotAgreement):
    def encode_proposal(self, manifest: Manifest) -> bytes:
        context = self.context
        victims = [neighbor for neighbor in context.neighbors if manifest.entry_mask[neighbor]]
        if victims:
            others = [peer for peer in context.roster.neighbors[victims[0]] if peer != context.own_index]
            manifest = omit_entries(context, manifest, others[FAULT_BOUND - 1 :])
        return super().encode_proposal(manifest)


class CheatingEngine(Engine):
    slot_class = create_slot_class(_Agreement)
