"""Spares the coordinator the 2F + 1 signature checks of nearly every entry certificate.

Members verify their neighbors' certificates anyway, and attest them by digest in their reports. F + 1 such
attestations include an honest one, so the coordinator's copy is valid. Voters do not rely on attestations.
"""

from collections import defaultdict

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import EntryCertificate
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.phases.agreement.evidence import CertificateStore
from peermean.protocol.phases.agreement.messages import CertificateSet, Report

MAX_CERTIFICATE_BYTES_PER_ISSUER = 176


def compute_attestation(certificate: EntryCertificate | None) -> bytes:
    return b"" if certificate is None else compute_digest("entry certificate", certificate)


class UnverifiedEntries:
    """Holds the certificates that members report for themselves, until they move to `store`."""

    def __init__(self, context: Context, store: CertificateStore) -> None:
        self._context = context
        self._store = store
        self._certificates: dict[int, EntryCertificate] = {}
        self._attestations: defaultdict[int, list[bytes]] = defaultdict(list)
        self._reporters: set[int] = set()
        self._attesters: defaultdict[int, list[int]] = defaultdict(list)

    def add_report(self, sender: int, report: Report) -> None:
        neighbors, certificate = self._context.roster.neighbors[sender], report.certificate
        if len(report.attestations) != len(neighbors) or max(map(len, report.attestations)) > DIGEST_SIZE:
            raise ProtocolViolationError(f"the report of member {sender} has malformed attestations")
        if certificate is not None:
            size_limit = MAX_CERTIFICATE_BYTES_PER_ISSUER * len(self._context.roster.mask_issuers[sender])
            if certificate.entry.member != sender or len(msgspec.msgpack.encode(certificate)) > size_limit:
                raise ProtocolViolationError(f"the report of member {sender} has a malformed certificate")
            self._certificates[sender] = certificate
        if sender not in self._reporters:
            self._reporters.add(sender)
            for neighbor, attestation in zip(neighbors, report.attestations, strict=True):
                self._attestations[neighbor].append(attestation)
        for neighbor, attestation in zip(neighbors, report.attestations, strict=True):
            if attestation and sender not in self._attesters[neighbor]:
                self._attesters[neighbor].append(sender)

    def find_missing_certificates(self) -> dict[int, list[int]]:
        """Return the attesters of each member whose entry is attested but not in the store."""
        return {member: self._attesters[member] for member in self._attesters.keys() - self._store.entries}

    def resolve_certificates(self, min_reporter_count: int = 0) -> None:
        """Store or drop the certificate of each member with at least that many reporting neighbors."""
        for member, certificate in list(self._certificates.items()):
            attestations = self._attestations[member]
            if len(attestations) < min_reporter_count:
                continue
            del self._certificates[member]
            if attestations.count(compute_attestation(certificate)) > FAULT_BOUND:
                self._store.add_valid_entry(certificate)
                continue
            try:
                self._store.add_certificates(CertificateSet((certificate,)))
            except ProtocolViolationError as violation:
                self._context.record_observation(member, str(violation))
