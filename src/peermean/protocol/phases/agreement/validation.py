"""Who checks which rule of a proposed manifest, and what a prepare certificate needs in order to prove them.

| Rule                                      | Checked by                 | If fewer than 2F + 1 signed |
|-------------------------------------------|----------------------------|-----------------------------|
| Structure, coordinator, lane-mask issuers | every voter                |                             |
| The certificates of a vertex              | its neighbors              | they are attached           |
| Privacy rule and signed complaints        | one of a few neighborhoods | every verifier checks it    |
"""

import msgspec
import numpy as np

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.decoding import decode_peer_data
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.certificates import compute_complaint_statement, verify_receipts
from peermean.protocol.core.quorum import (
    MemberMask,
    QuorumCertificate,
    compute_coverage,
    decode_bitmap,
    get_leader,
)
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.manifest.model import Manifest, get_lane_mask_candidates
from peermean.protocol.manifest.privacy_rule import satisfies_privacy_rule
from peermean.protocol.phases.agreement.known_certificates import KnownCertificates
from peermean.protocol.phases.agreement.messages import CertificateSet

COMMITTEE_COUNT = 3
GLOBAL_CHECK_VERTEX_SHARE = 0.06
"""Checking the privacy rule costs as much as the evidence for this share of the vertices."""

_evidence_decoder = msgspec.msgpack.Decoder(CertificateSet)


def check_lane_mask_candidates(roster: Roster, rotation_seed: bytes, manifest: Manifest) -> None:
    if not get_lane_mask_candidates(roster, rotation_seed).issuperset(manifest.lane_mask_issuers):
        raise ProtocolViolationError("a lane-mask issuer of the manifest is not a candidate")


def verify_accusations(instance_id: bytes, manifest: Manifest) -> bool:
    return all(
        verify_receipts(
            manifest.roster,
            accusation.accused,
            compute_complaint_statement(instance_id, accusation.accused),
            accusation.complaints,
            FAULT_BOUND + 1,
        )
        for accusation in manifest.columns.accusations
    )


class ManifestValidator:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._committee_centers = [
            get_leader(context.roster, context.rotation_seed, "committee", index)
            for index in range(COMMITTEE_COUNT)
        ]
        self._global_verdict: tuple[bytes, bool] | None = None

    def check_proposal(self, manifest: Manifest) -> None:
        """Raise ProtocolViolationError if `manifest` breaks a rule that needs no evidence."""
        context = self._context
        check_lane_mask_candidates(context.roster, context.rotation_seed, manifest)
        is_in_committee = any(center in context.neighbors for center in self._committee_centers)
        if is_in_committee and not self._verify_global_rules(manifest):
            raise ProtocolViolationError("the manifest breaks the privacy rule, or has a wrong accusation")

    def count_awaited_vertices(self, manifest: Manifest, signers: MemberMask) -> int:
        """Count what `signers` leave uncovered, unless the members with an entry cannot cover it."""
        roster = self._context.roster
        coverage = compute_coverage(roster, signers)
        is_awaited = (
            manifest.vertex_mask & ~coverage & compute_coverage(roster, signers | manifest.entry_mask)
        )
        needs_global_check = not manifest.is_retry and not coverage[self._committee_centers].any()
        return int(is_awaited.sum() + needs_global_check * GLOBAL_CHECK_VERTEX_SHARE * roster.member_count)

    def verify_evidence(self, manifest: Manifest, certificate: QuorumCertificate, data: bytes) -> bool:
        """Use no certificate from elsewhere, so that every member reaches the same verdict."""
        roster = self._context.roster
        certificates = KnownCertificates(roster, manifest.columns.instance_id)
        try:
            certificates.add_certificates(decode_peer_data(data, _evidence_decoder, "certificates"))
        except ProtocolViolationError:
            return False
        # Later proposals must fit into a frame with the lock. An honest leader may list an entry twice.
        if len(data) > 2 * len(certificates.build_evidence(manifest, certificate)):
            return False
        coverage = compute_coverage(roster, decode_bitmap(certificate.signers, roster.member_count))
        uncovered_vertices = np.flatnonzero(manifest.vertex_mask & ~coverage).tolist()
        if certificates.list_uncertified_dealers(manifest, uncovered_vertices):
            return False
        return bool(coverage[self._committee_centers].any()) or self._verify_global_rules(manifest)

    def _verify_global_rules(self, manifest: Manifest) -> bool:
        if self._global_verdict is None or self._global_verdict[0] != manifest.digest:
            is_valid = verify_accusations(manifest.columns.instance_id, manifest) and satisfies_privacy_rule(
                manifest, self._context.generate_random_bytes(DIGEST_SIZE)
            )
            self._global_verdict = (manifest.digest, is_valid)
        return self._global_verdict[1]
