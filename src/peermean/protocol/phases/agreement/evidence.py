"""The verified entry and dealing certificates that a member knows, and their exchange on request."""

from collections import Counter
from typing import Protocol

from peermean.protocol.core.certificates import (
    DealingCertificate,
    EntryCertificate,
    Receipt,
)
from peermean.protocol.core.step import Callback, Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.phases.agreement.known_certificates import KnownCertificates
from peermean.protocol.phases.agreement.messages import CertificateRequest, CertificateSet
from peermean.protocol.phases.contribution.messages import EntryCertified

MAX_REQUESTS_PER_PEER = 256


class ContributionView(Protocol):
    """What agreement needs of the contribution step. All certificates in it are verified."""

    @property
    def own_entry_certificate(self) -> EntryCertificate | None: ...

    @property
    def is_in_progress(self) -> bool: ...

    @property
    def complaints(self) -> dict[int, Receipt]: ...

    def get_entry_certificate(self, member: int) -> EntryCertificate | None: ...

    def set_suspended(self, is_suspended: bool) -> None: ...

    def reject_entry(self, dealer_id: int) -> None: ...

    def list_guest_certificates(self) -> list[EntryCertificate]: ...

    def get_dealing_certificate(self, dealer: int, digest: bytes, /) -> DealingCertificate | None: ...


class CertificateStore(Step, KnownCertificates):
    def __init__(self, context: Context, contribution: ContributionView, on_evidence: Callback) -> None:
        Step.__init__(self, context)
        KnownCertificates.__init__(self, context.roster, context.instance_id)
        self._contribution = contribution
        self._on_evidence = on_evidence
        self._request_counts: Counter[int] = Counter()
        self._waiting_requesters: dict[int, set[int]] = {}
        """Per neighbor without an entry certificate, the members that have asked for it."""

    def get_handlers(self) -> Handlers:
        return {
            CertificateSet: self._handle_evidence,
            CertificateRequest: self._handle_request,
            EntryCertified: self._handle_entry_certificate,
        }

    def list_entry_certificates(self, member: int) -> list[EntryCertificate]:
        received = super().list_entry_certificates(member)
        local = self._contribution.get_entry_certificate(member)
        return received if local is None or local in received else [*received, local]

    def get_dealing_certificate(self, dealer: int, digest: bytes) -> DealingCertificate | None:
        certificate = super().get_dealing_certificate(dealer, digest)
        return certificate or self._contribution.get_dealing_certificate(dealer, digest)

    def _handle_evidence(self, sender: int, evidence: CertificateSet) -> None:
        check_certificate_count(self.context, evidence)
        self.add_certificates(evidence)
        self._on_evidence()

    def _handle_request(self, sender: int, request: CertificateRequest) -> None:
        self._request_counts[sender] += 1
        if self._request_counts[sender] > MAX_REQUESTS_PER_PEER:
            raise ProtocolViolationError(f"more than {MAX_REQUESTS_PER_PEER} evidence requests")
        if len(request.dealing_digests) > len(self.context.neighbors) + 1:
            raise ProtocolViolationError("an evidence request lists more dealings than a vertex can have")
        evidence = self.gather_certificates([(request.vertex, request.dealing_digests)])
        if evidence.entries or evidence.dealings:
            self.context.send(sender, evidence)
        elif request.vertex in self.context.neighbors:
            self._waiting_requesters.setdefault(request.vertex, set()).add(sender)

    def _handle_entry_certificate(self, sender: int, _message: EntryCertified) -> None:
        if sender in self._waiting_requesters and (certificates := self.list_entry_certificates(sender)):
            requesters = sorted(self._waiting_requesters.pop(sender))
            self.context.multicast(requesters, CertificateSet(tuple(certificates)))


def check_certificate_count(context: Context, evidence: CertificateSet) -> None:
    """Raise ProtocolViolationError if `evidence` is larger than an honest report or reply can be."""
    limit = (len(context.neighbors) + 1) ** 2
    if len(evidence.entries) + len(evidence.dealings) > limit:
        raise ProtocolViolationError(f"a message has more than {limit} certificates")
