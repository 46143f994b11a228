"""The MessagePack structures of a version 1 outcome."""

import msgspec

from peermean.frozen.certificates import QuorumCertificate, Receipt
from peermean.frozen.structures import Announcement


class _Array(msgspec.Struct, array_like=True):
    pass


class Decision(_Array):
    value: bytes
    view: int
    certificate: QuorumCertificate


class ManifestColumns(_Array):
    coordinator: int
    refusal: tuple[int, int, int] | None
    """The cause, the number of entries and the number of inputs."""
    dealers: bytes
    entries: bytes
    empty_entries: bytes
    pruned_members: bytes
    dealing_digests: bytes
    """The first dealing of each dealer, which is that of its entry."""
    extra_dealings: list[tuple[int, bytes]]
    used_masks: bytes
    """One byte per entry and neighbor: 0 if the mask is unused, or k for the neighbor's k-th dealing."""
    lane_mask_issuers: list[int]
    schedule: msgspec.Raw
    accusations: list[tuple[int, list[Receipt]]]
    absences: list[tuple[int, int]]


class Commitment(_Array):
    share_hashes: list[bytes]
    """Per item: the concatenated hashes of the payloads at the points 0 to degree."""
    lane_roots: list[bytes]
    proof_commitment: bytes
    is_empty: bool
    received_masks: list[tuple[bytes, bytes] | None]
    """Per neighbor: its issuer commitment and the hash of the mask's seed."""


class DealingHeader(_Array):
    commitment: Commitment
    fingerprints: bytes
    lane_table_digest: bytes
    binding_seeds: bytes
    binding_fingerprints: bytes


class VertexShares(_Array, tag=25):
    vertex: int
    dealings: list[tuple[bytes, DealingHeader, list[tuple[int, int, bytes]]]]
    """Digest, header, and shares as (item, point, payload)."""
    disclosed_seeds: list[bytes]


class AuditCertificate(_Array, tag=96):
    view: int
    candidate_digest: bytes
    table_digest: bytes
    quorum: QuorumCertificate
    evidence: list[bytes]
    """An encoded `VertexShares` for each dealer with fewer than 2F + 1 neighbors in `quorum`."""


class CertifiedSum(_Array, tag=98):
    masked_sum: bytes
    rows: bytes
    """Per member: the fingerprint of its value."""
    certificate: AuditCertificate


class GroupProof(_Array):
    header: DealingHeader
    lane_table: bytes
    shares: list[tuple[int, bytes, bytes, bytes]]
    """Point, the elements and the salts of the opened groups, and the hashes of the other groups."""


class GroupOpening(_Array):
    values: bytes
    receipts: tuple[Receipt, ...]
    proof: GroupProof | None


class LaneEvidence(_Array):
    stages: list[list[GroupOpening]]
    """Per stage and lane-mask issuer."""


class Outcome(msgspec.Struct):
    roster_id: bytes
    announcement: Announcement
    decision: Decision
    certified_sum: CertifiedSum | None = None
    lane_evidence: LaneEvidence | None = None
    prices: Decision | None = None
    format_version: int = 1
