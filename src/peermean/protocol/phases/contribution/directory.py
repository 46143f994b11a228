"""The verified certificates of a member and its neighbors."""

from peermean.protocol.core.certificates import (
    DealingCertificate,
    EntryCertificate,
    verify_dealing_certificate,
    verify_entry_certificate,
)
from peermean.protocol.core.step import Context, ProtocolViolationError


class CertificateDirectory:
    """Its size is bounded, because an honest neighbor signs one dealing and one entry per member."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self.dealing_certificates: dict[tuple[int, bytes], DealingCertificate] = {}
        self.entry_certificates: dict[int, EntryCertificate] = {}

    def add_dealing_certificate(self, dealer: int, certificate: DealingCertificate) -> None:
        key = (dealer, certificate.dealing_digest)
        if self.dealing_certificates.get(key) == certificate:
            return
        if certificate.dealer != dealer or not verify_dealing_certificate(
            self._context.roster, self._context.instance_id, certificate
        ):
            raise ProtocolViolationError(f"the dealing certificate of member {dealer} is invalid")
        self.dealing_certificates[key] = certificate

    def add_entry_certificate(self, member: int, certificate: EntryCertificate) -> None:
        if member in self.entry_certificates:
            return
        if certificate.entry.member != member or not verify_entry_certificate(
            self._context.roster, self._context.instance_id, certificate
        ):
            raise ProtocolViolationError(f"the entry certificate of member {member} is invalid")
        self.entry_certificates[member] = certificate
