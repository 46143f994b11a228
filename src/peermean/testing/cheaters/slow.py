"""Follows the protocol, but sends each frame just before the timeout that would replace it.

An issuer delays an acknowledgement the most, and a coordinator a result.
Defense: every timeout is bounded, and no quorum needs a cheater.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.chain.agreement import PROPOSAL_TIMEOUT_SHARE
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.consensus.messages import Certificate, Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.views import VOTING_TIMEOUT_SHARE
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS, VIEW_ROUND_TRIPS
from peermean.protocol.entry import frames
from peermean.protocol.entry.issuer_timeouts import ISSUER_ROUND_TRIPS
from peermean.protocol.snapshot.frames import SnapshotOffer, SnapshotReport, SnapshotSignature
from peermean.protocol.summation.frames import SummationPayloads, SummationUpdate
from peermean.testing.cheaters._engine import InterceptingCheater, record_attack
from peermean.testing.cheaters._leadership import (
    CheatingAgreement,
    create_slot_class,
)

DELAY_SHARE = 0.8
"""Of each timeout."""
TIMEOUT_ROUND_TRIPS: dict[type[BaseFrame], float] = {
    frames.MaskOffer: ISSUER_ROUND_TRIPS,
    frames.Receipt: 1,
    frames.Signature: 2 * REQUEST_ROUND_TRIPS,
    frames.RegisterReply: REQUEST_ROUND_TRIPS,
    SnapshotReport: REQUEST_ROUND_TRIPS,
    SnapshotOffer: REQUEST_ROUND_TRIPS,
    SnapshotSignature: REQUEST_ROUND_TRIPS,
    SummationUpdate: 1,
    SummationPayloads: 1,
}


class _Proposer(Proposer[SlotValue]):
    def send_proposal(self, proposal: Proposal) -> None:
        self.context.call_after_round_trips(
            DELAY_SHARE * PROPOSAL_TIMEOUT_SHARE * VIEW_ROUND_TRIPS, partial(super().send_proposal, proposal)
        )

    def send_certificate(self, certificate: Certificate) -> None:
        delay_round_trips = DELAY_SHARE * VOTING_TIMEOUT_SHARE * VIEW_ROUND_TRIPS
        self.context.call_after_round_trips(delay_round_trips, partial(super().send_certificate, certificate))


class _Agreement(CheatingAgreement):
    proposer_class = _Proposer


class CheatingEngine(InterceptingCheater):
    slot_class = create_slot_class(_Agreement)

    def send_frame(self, peer: int, frame: BaseFrame, send: Callable[[Any], None]) -> None:
        is_issuer_evidence = isinstance(frame, frames.Certify) and frame.role is Role.MASK
        if timeout := ISSUER_ROUND_TRIPS if is_issuer_evidence else TIMEOUT_ROUND_TRIPS.get(type(frame)):
            record_attack(self.services)
            delay_seconds = DELAY_SHARE * timeout * self.services.clock.round_trip_seconds
            self.services.host.call_later(delay_seconds, partial(send, frame))
        else:
            send(frame)
