"""A set of verified entry and dealing certificates of one instance."""

from collections.abc import Iterable

from peermean.membership.roster import Roster
from peermean.protocol.core.certificates import (
    DealingCertificate,
    Entry,
    EntryCertificate,
    verify_dealing_certificate,
    verify_entry_certificate,
)
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import QuorumCertificate, find_uncovered_vertices
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.messages import CertificateSet


class KnownCertificates:
    """Its size is bounded by validity: a certificate needs the receipts of F + 1 honest neighbors."""

    def __init__(self, roster: Roster, instance_id: bytes) -> None:
        self._roster = roster
        self._instance_id = instance_id
        self.entries: dict[int, list[EntryCertificate]] = {}
        """The received entry certificates per member. Only a Byzantine member has more than one."""
        self._dealings: dict[tuple[int, bytes], DealingCertificate] = {}

    def list_entry_certificates(self, member: int) -> list[EntryCertificate]:
        return self.entries.get(member, [])

    def get_dealing_certificate(self, dealer: int, digest: bytes) -> DealingCertificate | None:
        return self._dealings.get((dealer, digest))

    def is_dealing_certified(self, dealer: int, digest: bytes) -> bool:
        """Return whether the dealing has a certificate, or a certified entry that implies one."""
        certificates = self.list_entry_certificates(dealer)
        has_entry = any(certificate.entry.dealing_digest == digest for certificate in certificates)
        return has_entry or self.get_dealing_certificate(dealer, digest) is not None

    def list_uncertified_dealers(self, manifest: Manifest, vertices: Iterable[int]) -> list[int]:
        """Return those of `vertices`, and of their guests, for which a listed certificate is missing."""
        dealers = (dealer for vertex in vertices for dealer in manifest.list_dealers(vertex))
        return [dealer for dealer in dealers if not self._is_certified(manifest, dealer)]

    def build_evidence(self, manifest: Manifest, certificate: QuorumCertificate) -> bytes:
        """Return the certificates of the vertices that the signers of `certificate` leave uncovered."""
        vertices = find_uncovered_vertices(self._roster, certificate, manifest.vertex_mask)
        dealers = (dealer for vertex in vertices for dealer in manifest.list_dealers(vertex))
        return encode(
            self.gather_certificates((dealer, manifest.get_dealing_digests(dealer)) for dealer in dealers)
        )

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
        roster, instance_id = self._roster, self._instance_id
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
