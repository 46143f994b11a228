"""Sends each frame just before the timeout that would replace it.

An issuer delays an acknowledgement the most, and a coordinator a result: it proposes only one session of a
burst, so that the others need a second slot. It also sends each snapshot certificate to its neighbors,
and its invalid votes make each collector bisect the aggregate.
Defense: every timeout is bounded, and no quorum needs a cheater.
"""

from collections.abc import Callable
from copy import copy
from functools import partial
from typing import Any

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.chain.agreement import MANIFEST_ROUND_TRIPS, PROPOSAL_TIMEOUT_SHARE
from peermean.protocol.chain.pool import PROPOSAL_ROUND_TRIPS, CertificateDelivery
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.consensus.messages import Certificate, Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.views import VOTING_TIMEOUT_SHARE
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS, VIEW_ROUND_TRIPS
from peermean.protocol.entry import frames
from peermean.protocol.entry.issuer_timeouts import ISSUER_ROUND_TRIPS
from peermean.protocol.snapshot.certificates import SnapshotCertificate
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
    CertificateDelivery: REQUEST_ROUND_TRIPS,
    SummationUpdate: 1,
    SummationPayloads: 1,
}


class _Proposer(Proposer[SlotValue]):
    def send_proposal(self, proposal: Proposal) -> None:
        timeout = PROPOSAL_TIMEOUT_SHARE * VIEW_ROUND_TRIPS
        if self.subject.decode_value(proposal.value).agenda.closed_ids:
            timeout = PROPOSAL_ROUND_TRIPS + MANIFEST_ROUND_TRIPS
        delay_seconds = DELAY_SHARE * timeout * self.context.get_round_trip_seconds()
        self.context.call_later(delay_seconds, partial(super().send_proposal, proposal))

    def send_certificate(self, certificate: Certificate) -> None:
        delay_round_trips = DELAY_SHARE * VOTING_TIMEOUT_SHARE * VIEW_ROUND_TRIPS
        self.context.call_after_round_trips(delay_round_trips, partial(super().send_certificate, certificate))


def _sign_other_digest(sign_vote: Callable[[bytes], bytes], digest: bytes) -> bytes:
    return sign_vote(digest[::-1])


class SlowAgreement(CheatingAgreement):
    proposer_class = _Proposer

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        identity = self.context.identity = copy(self.context.identity)
        vars(identity)["sign_vote"] = partial(_sign_other_digest, identity.sign_vote)

    def forge_value(self, value: SlotValue) -> SlotValue | None:
        if len(value.agenda.closed_ids) < 2:
            return value
        return self.rules.derive_value(
            value.coordinator, self.rules.build_agenda(value.agenda.closed_ids[:1])
        )


class CheatingEngine(InterceptingCheater):
    slot_class = create_slot_class(SlowAgreement)

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        pool = self.chain.pool
        on_certificate = pool._on_certificate

        def forward_certificate(certificate: SnapshotCertificate) -> None:
            self.services.multicast_frame(self.services.neighbors, CertificateDelivery(certificate))
            on_certificate(certificate)

        pool._on_certificate = forward_certificate

    def send_frame(self, peer: int, frame: BaseFrame, send: Callable[[Any], None]) -> None:
        is_issuer_evidence = isinstance(frame, frames.Certify) and frame.role is Role.MASK
        if timeout := ISSUER_ROUND_TRIPS if is_issuer_evidence else TIMEOUT_ROUND_TRIPS.get(type(frame)):
            record_attack(self.services)
            delay_seconds = DELAY_SHARE * timeout * self.services.clock.round_trip_seconds
            self.services.host.call_later(delay_seconds, partial(send, frame))
        else:
            send(frame)
