"""The verified entry and dealing certificates that a member knows, and their exchange on request."""

from collections import Counter
from collections.abc import Iterable
from typing import Protocol

from peermean.protocol.core.certificates import (
    DealingCertificate,
    Entry,
    EntryCertificate,
    Receipt,
    verify_dealing_certificate,
    verify_entry_certificate,
)
from peermean.protocol.core.step import Callback, Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.messages import CertificateRequest, CertificateSet
from peermean.protocol.phases.contribution.messages import EntryCertified

MAX_REQUESTS_PER_PEER = 256


class ContributionView(Protocol):
    """What agreement reads from the contribution step. All certificates in it are verified."""

    @property
    def own_entry_certificate(self) -> EntryCertificate | None: ...

    @property
    def is_in_progress(self) -> bool: ...

    @property
    def complaints(self) -> dict[int, Receipt]: ...

    def get_entry_certificate(self, member: int) -> EntryCertificate | None: ...

    def list_guest_certificates(self) -> list[EntryCertificate]: ...

    def get_dealing_certificate(self, dealer: int, digest: bytes, /) -> DealingCertificate | None: ...


class CertificateStore(Step):
    """Its size is bounded by validity: a certificate needs the receipts of F + 1 honest neighbors."""

    def __init__(self, context: Context, contribution: ContributionView, on_evidence: Callback) -> None:
        super().__init__(context)
        self._contribution = contribution
        self._on_evidence = on_evidence
        self.entries: dict[int, list[EntryCertificate]] = {}
        """The received entry certificates per member. Only a Byzantine member has more than one."""
        self._dealings: dict[tuple[int, bytes], DealingCertificate] = {}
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
        received = self.entries.get(member, [])
        local = self._contribution.get_entry_certificate(member)
        return received if local is None or local in received else [*received, local]

    def get_dealing_certificate(self, dealer: int, digest: bytes) -> DealingCertificate | None:
        certificate = self._dealings.get((dealer, digest))
        return certificate or self._contribution.get_dealing_certificate(dealer, digest)

    def is_dealing_certified(self, dealer: int, digest: bytes) -> bool:
        """Return whether the dealing has a certificate, or a certified entry that implies one."""
        certificates = self.list_entry_certificates(dealer)
        has_entry = any(certificate.entry.dealing_digest == digest for certificate in certificates)
        return has_entry or self.get_dealing_certificate(dealer, digest) is not None

    def list_uncertified_dealers(self, manifest: Manifest, vertex: int) -> list[int]:
        return [
            dealer for dealer in manifest.list_dealers(vertex) if not self._is_certified(manifest, dealer)
        ]

    def _is_certified(self, manifest: Manifest, vertex: int) -> bool:
        """Return whether the entry and every dealing that `manifest` lists for `vertex` are certified."""
        entry = manifest.get_entry(vertex)
        certificates = self.list_entry_certificates(vertex)
        if entry is not None and all(certificate.entry != entry for certificate in certificates):
            return False
        return all(
            self.is_dealing_certified(vertex, digest) for digest in manifest.get_dealing_digests(vertex)
        )

    def gather_certificates(self, dealings: Iterable[tuple[int, Iterable[bytes]]]) -> CertificateSet:
        """For each (vertex, digests), return its entry certificates and those of the dealings beyond them."""
        entries: list[EntryCertificate] = []
        dealing_certificates: list[DealingCertificate | None] = []
        for vertex, digests in dealings:
            certificates = self.list_entry_certificates(vertex)
            implied_digests = {certificate.entry.dealing_digest for certificate in certificates}
            entries += certificates
            dealing_certificates += (
                self.get_dealing_certificate(vertex, digest)
                for digest in digests
                if digest not in implied_digests
            )
        return CertificateSet(tuple(entries), tuple(filter(None, dealing_certificates)))

    def add_certificates(self, evidence: CertificateSet) -> None:
        """Verify and keep the certificates that are new. Raise ProtocolViolationError at an invalid one."""
        roster, instance_id = self.context.roster, self.context.instance_id
        for certificate in evidence.entries:
            entry = certificate.entry
            if not self._is_entry_known(entry) and not verify_entry_certificate(
                roster, instance_id, certificate
            ):
                raise ProtocolViolationError(f"the entry certificate of member {entry.member} is invalid")
            self.add_valid_entry(certificate)
        for dealing in evidence.dealings:
            key = (dealing.dealer, dealing.dealing_digest)
            if key not in self._dealings:
                if not verify_dealing_certificate(roster, instance_id, dealing):
                    raise ProtocolViolationError(
                        f"the dealing certificate of member {dealing.dealer} is invalid"
                    )
                self._dealings[key] = dealing

    def add_valid_entry(self, certificate: EntryCertificate) -> None:
        if not self._is_entry_known(certificate.entry):
            self.entries.setdefault(certificate.entry.member, []).append(certificate)

    def _is_entry_known(self, entry: Entry) -> bool:
        return entry.member in self.entries and any(
            known.entry == entry for known in self.entries[entry.member]
        )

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
