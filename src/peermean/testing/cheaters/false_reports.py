"""Tries to have honest members excluded, replaced or named as cheaters.

It refuses receipts to every honest neighbor, signs complaints about it and reports it as down. It reports
every adjacent coordinator as faulty, announces a far later view, and sends invalid votes.
As a coordinator, it omits a victim and attaches an accusation with forged complaints.

Defense: each of these claims needs F + 1 neighbors, and every signature is verified.
"""

from msgspec.structs import replace

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.consensus.views import MAX_VIEW, VIEW_WINDOW, ViewNotice
from peermean.protocol.core.certificates import Receipt, compute_complaint_statement
from peermean.protocol.core.quorum import Vote
from peermean.protocol.core.step import Context, Message
from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.model import Accusation, Manifest
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.protocol.phases.contribution.messages import Dealing
from peermean.testing.cheaters._collusion import (
    ColludingContribution,
    ColludingHolder,
    ColludingInstance,
    CollusionContext,
    get_accomplices,
)
from peermean.testing.cheaters._leadership import choose_victim, create_slot_class, omit_entries


def _sign_complaint(context: Context, accused: int) -> bytes:
    return context.identity.sign(compute_complaint_statement(context.instance_id, accused))


class _Context(CollusionContext):
    def send_to_collector(self, collector: int, message: Message) -> None:
        if isinstance(message, Vote):
            message = replace(message, signature=self.identity.sign_vote(message.digest[::-1]))
        super().send_to_collector(collector, message)


class _Holder(ColludingHolder):
    def _handle_dealing(self, sender: int, message: Dealing) -> None:
        if sender not in get_accomplices(self.context):
            self.complaints[sender] = Receipt(self.context.own_index, _sign_complaint(self.context, sender))
        super()._handle_dealing(sender, message)


class _Contribution(ColludingContribution):
    holder_class = _Holder


class _Agreement(SlotAgreement):
    def attach_agreement(self, agreement: ManifestAgreement) -> None:
        super().attach_agreement(agreement)
        context, clock = self.context, self.consensus.clock
        for neighbor in context.neighbors:
            context.send(neighbor, ViewNotice(self.role, MAX_VIEW - 1, is_ready=True))
        for view in range(VIEW_WINDOW):
            if clock.get_leader(view) != context.own_index:
                clock.request_skip(view)

    def encode_proposal(self, manifest: Manifest) -> bytes:
        if not manifest.is_retry:
            context = self.context
            victim = choose_victim(context, manifest)
            signers = context.roster.neighbors[victim][: FAULT_BOUND + 1]
            complaints = tuple(Receipt(signer, _sign_complaint(context, victim)) for signer in signers)
            manifest = omit_entries(context, manifest, [victim], [Accusation(victim, complaints)])
        return super().encode_proposal(manifest)


class _Instance(ColludingInstance):
    context_class = _Context
    contribution_class = _Contribution


class CheatingEngine(Engine):
    slot_class = create_slot_class(_Agreement)
    instance_class = _Instance
