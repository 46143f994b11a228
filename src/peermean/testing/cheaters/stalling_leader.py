"""Stalls wherever others depend on it alone, and keeps answering probes.

As a coordinator, it lets the members lock on its value and withholds the commit certificate. As an issuer it
withholds its evidence, as a snapshot's proposer its offer, and as a replica its payloads. It relays nothing.
Defense: a backup collects the votes too, and every other role has a timeout and a successor.
"""

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.consensus.messages import Certificate, Phase
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.frames import BaseFrame, Relayed
from peermean.protocol.entry.frames import Certify
from peermean.protocol.snapshot.frames import SnapshotOffer
from peermean.protocol.summation.frames import SummationPayloads
from peermean.testing.cheaters._engine import InterceptingCheater
from peermean.testing.cheaters._leadership import (
    CheatingAgreement,
    create_slot_class,
    record_slot_attack,
)


class _Proposer(Proposer[SlotValue]):
    def send_certificate(self, certificate: Certificate) -> None:
        if certificate.phase is Phase.COMMIT:
            record_slot_attack(self.context)
        else:
            super().send_certificate(certificate)


class _Agreement(CheatingAgreement):
    proposer_class = _Proposer


class CheatingEngine(InterceptingCheater):
    slot_class = create_slot_class(_Agreement)

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame | None:
        is_withheld = (
            isinstance(frame, SnapshotOffer | SummationPayloads)
            or (isinstance(frame, Certify) and frame.role is Role.MASK)
            or (isinstance(frame, Relayed) and frame.source != self.services.own_index)
        )
        return None if is_withheld else frame
