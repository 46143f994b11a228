"""As a coordinator, proposes just after its timeout in odd slots, and just before or at it in even ones.

Defense: the next view has another coordinator, and a member votes only in its current view.
"""

from functools import partial
from typing import cast

from peermean.protocol.chain.agreement import MANIFEST_ROUND_TRIPS, PROPOSAL_TIMEOUT_SHARE
from peermean.protocol.chain.pool import PROPOSAL_ROUND_TRIPS
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.timeouts import VIEW_ROUND_TRIPS
from peermean.protocol.instance.context import InstanceContext
from peermean.testing.cheaters._engine import BaseCheater
from peermean.testing.cheaters._leadership import (
    CheatingAgreement,
    create_generator,
    create_slot_class,
    record_slot_attack,
)


class _Proposer(Proposer[SlotValue]):
    def send_proposal(self, proposal: Proposal) -> None:
        record_slot_attack(self.context)
        timeout_round_trips = PROPOSAL_TIMEOUT_SHARE * VIEW_ROUND_TRIPS
        if self.subject.decode_value(proposal.value).agenda.closed_ids:
            timeout_round_trips = PROPOSAL_ROUND_TRIPS + MANIFEST_ROUND_TRIPS
        shares = (1.05, 1.1) if cast(InstanceContext, self.context).slot_number % 2 else (0.9, 1.05)
        delay_round_trips = timeout_round_trips * create_generator(self.context).uniform(*shares)
        self.context.call_after_round_trips(delay_round_trips, partial(super().send_proposal, proposal))


class _Agreement(CheatingAgreement):
    proposer_class = _Proposer


class CheatingEngine(BaseCheater):
    slot_class = create_slot_class(_Agreement)
