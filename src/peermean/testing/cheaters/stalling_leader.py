"""Stalls wherever others depend on it alone, and keeps answering probes.

As a coordinator, it lets the members lock on its manifest and withholds the commit certificate. As an
auditor, it withholds the certificate, and as a lane-mask issuer, the opening. It drops every vote and report
that it should relay.

Defense: the next coordinator proposes the locked manifest, the next auditor takes over, the holders open the
lane mask, and collectors poll the missing members directly.
"""

from peermean.protocol.consensus.messages import Certificate, Phase
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.frames import Relayed, decode_frame
from peermean.protocol.core.step import Message
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.auditor import Auditor
from peermean.protocol.phases.audit.messages import AuditCertificate
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.lane_opening.issuer import Issuer
from peermean.protocol.phases.lane_opening.phase import LaneOpening
from peermean.protocol.phases.lane_opening.stage_runner import StageRunner
from peermean.testing.cheaters._frames import InterceptingEngine
from peermean.testing.cheaters._leadership import create_agreement_class, create_slot_class


class _Proposer(Proposer[Manifest]):
    def send_certificate(self, certificate: Certificate) -> None:
        if certificate.phase is not Phase.COMMIT:
            super().send_certificate(certificate)


class _Auditor(Auditor):
    def publish_message(self, message: Message) -> None:
        if not isinstance(message, AuditCertificate):
            super().publish_message(message)


class _Issuer(Issuer):
    def start(self) -> None:
        pass

    def check_progress(self) -> None:
        pass


class _StageRunner(StageRunner):
    issuer_class = _Issuer


class _LaneOpening(LaneOpening):
    runner_class = _StageRunner


class _Audit(Audit):
    auditor_class = _Auditor


class _Instance(Instance):
    audit_class = _Audit
    lane_opening_class = _LaneOpening


class CheatingEngine(InterceptingEngine):
    slot_class = create_slot_class(create_agreement_class(_Proposer))
    instance_class = _Instance

    def send_frame(self, peer: int, frame: bytes) -> None:
        decoded = decode_frame(frame)
        if not isinstance(decoded, Relayed) or decoded.source == self.services.own_index:
            super().send_frame(peer, frame)
