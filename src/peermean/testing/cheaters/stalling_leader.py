"""Stalls wherever others depend on it alone, and keeps answering probes.

As a coordinator, it lets the members lock on its manifest and withholds the commit certificate. As a head
or lane-mask issuer, it withholds the certificate of its claim, and as a replica it sends digests but no
states. It drops every vote and report that it should relay.

Defense: the next coordinator proposes the locked manifest, receivers fetch from other sources, and collectors
poll the missing members directly.
"""

from collections.abc import Iterable

from peermean.protocol.consensus.messages import Certificate, Phase
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.frames import Relayed, decode_frame
from peermean.protocol.core.step import Message
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.messages import ClaimCertificate
from peermean.protocol.phases.lane_opening.messages import BlockShare
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.cheaters._frames import InterceptingEngine
from peermean.testing.cheaters._leadership import create_agreement_class, create_slot_class


class _Proposer(Proposer[Manifest]):
    def send_certificate(self, certificate: Certificate) -> None:
        if certificate.phase is not Phase.COMMIT:
            super().send_certificate(certificate)


class _Context(InstanceContext):
    def multicast(self, peers: Iterable[int], message: Message) -> None:
        if not isinstance(message, ClaimCertificate | BlockShare | MixingState):
            super().multicast(peers, message)


class _Instance(Instance):
    context_class = _Context


class CheatingEngine(InterceptingEngine):
    slot_class = create_slot_class(create_agreement_class(_Proposer))
    instance_class = _Instance

    def send_frame(self, peer: int, frame: bytes) -> None:
        decoded = decode_frame(frame)
        if not isinstance(decoded, Relayed) or decoded.source == self.services.own_index:
            super().send_frame(peer, frame)
