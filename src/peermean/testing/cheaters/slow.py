"""Follows the protocol, but sends each message just before the timeout that waits for it.

Defense: every timeout is bounded, and later rounds wait longer than earlier ones, so an honest member that
waited for the cheater is still in time.
"""

from collections.abc import Iterable
from functools import cached_property, partial

from peermean.protocol.consensus.messages import Certificate, Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.views import VOTING_TIMEOUT_SHARE
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.quorum import Vote
from peermean.protocol.core.step import Message
from peermean.protocol.core.timeouts import (
    ANSWER_ROUND_TRIPS,
    REPORT_ROUND_TRIPS,
    STALL_ROUND_TRIPS,
    VICTIM_DELAY_HEDGES,
    VIEW_ROUND_TRIPS,
)
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.messages import Report
from peermean.protocol.phases.audit.messages import Attestation, ClaimCertificate
from peermean.protocol.phases.contribution import messages
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.cheaters._leadership import create_agreement_class, create_slot_class

DELAY_HEDGES: dict[type[Message], float] = {
    messages.MaskOffer: 0.8,
    messages.MaskChallenge: 0.8,
    messages.DealingReceipt: 0.8,
    messages.DealingCertified: 0.8,
    messages.EntryReceipt: 0.8,
    messages.EntryCertified: VICTIM_DELAY_HEDGES,
}
MARGIN_ROUND_TRIPS = 2
"""A timer fires at the end of a round of the clock, up to one round trip late."""
TIMEOUT_ROUND_TRIPS: dict[type[Message], float] = {
    Report: REPORT_ROUND_TRIPS / 2,
    Vote: STALL_ROUND_TRIPS,
}


class SlowContext(InstanceContext):
    @cached_property
    def _timer(self) -> HedgeTimer:
        return HedgeTimer(self)

    def get_delay_round_trips(self, message: Message) -> float:
        return TIMEOUT_ROUND_TRIPS.get(type(message), 0) - MARGIN_ROUND_TRIPS

    def multicast(self, peers: Iterable[int], message: Message) -> None:
        for peer in peers:
            if hedge_count := DELAY_HEDGES.get(type(message)):
                self._timer.call_after_hedges(hedge_count, partial(super().multicast, [peer], message))
            elif peer != self.own_index and (delay_round_trips := self.get_delay_round_trips(message)) > 0:
                self.call_after_round_trips(delay_round_trips, partial(super().multicast, [peer], message))
            elif isinstance(message, Attestation | ClaimCertificate | MixingState):
                delay_seconds = (ANSWER_ROUND_TRIPS - 1) * self.get_round_trip_seconds()
                self.call_later(delay_seconds, partial(super().multicast, [peer], message))
            else:
                super().multicast([peer], message)

    def send_to_collector(self, collector: int, message: Message) -> None:
        self.send(collector, message)


class _Proposer(Proposer[Manifest]):
    def send_proposal(self, proposal: Proposal) -> None:
        delay_round_trips = VIEW_ROUND_TRIPS - REPORT_ROUND_TRIPS - MARGIN_ROUND_TRIPS
        self.context.call_after_round_trips(delay_round_trips, partial(super().send_proposal, proposal))

    def send_certificate(self, certificate: Certificate) -> None:
        delay_round_trips = VOTING_TIMEOUT_SHARE * VIEW_ROUND_TRIPS - STALL_ROUND_TRIPS - MARGIN_ROUND_TRIPS
        self.context.call_after_round_trips(delay_round_trips, partial(super().send_certificate, certificate))


class _Instance(Instance):
    context_class = SlowContext


class CheatingEngine(Engine):
    slot_class = create_slot_class(create_agreement_class(_Proposer))
    instance_class = _Instance
