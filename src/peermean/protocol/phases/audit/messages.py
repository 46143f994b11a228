"""Messages of the audit. `view` selects the auditor, who signs what it broadcasts."""

from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.core.step import Message
from peermean.protocol.phases.opening.value_fetcher import ValueReply, ValueRequest

MIXING_ATTEMPT = 0
DIRECT_ATTEMPT = 4
"""The auditor has every value and needs no reports. The attempts before it audit totals of group sums."""
MAX_TRACED_POSITIONS = 4


class Candidate(Message, tag=90, frozen=True):
    view: int
    attempt: int
    masked_sum: bytes
    positions: tuple[int, ...]
    """Positions where the auditor's mixing result differs. Reports include the values there, for blame."""
    signature: bytes


class CandidateDigest(Message, tag=87, frozen=True):
    """Precedes a long `Candidate`, so that members report their rows while it spreads."""

    view: int
    attempt: int
    digest: bytes
    positions: tuple[int, ...]
    signature: bytes


class RowReport(Message, tag=91, frozen=True):
    """The fingerprints of the values of the sender's neighbors, in roster order."""

    candidate_digest: bytes
    rows: bytes
    """Each fingerprint is followed by the value's elements at the candidate's `positions`."""


class Table(Message, tag=92, frozen=True):
    view: int
    attempt: int
    rows: bytes
    signature: bytes


class DirectSumRequest(Message, tag=93, frozen=True):
    """Asks every vertex for a `ValueReply`."""

    view: int
    signature: bytes


class GroupSumRequest(Message, tag=88, frozen=True):
    """`responsive_members` is a bitmap of the sources to ask first."""

    vertices: tuple[int, ...]
    responsive_members: bytes


class GroupSum(Message, tag=89, frozen=True):
    total: bytes


class AuditCertificate(Message, tag=96, frozen=True):
    """`evidence` opens the value of each uncovered vertex, in ascending order."""

    view: int
    candidate_digest: bytes
    table_digest: bytes
    quorum: QuorumCertificate
    evidence: tuple[bytes, ...]


class EvidencePart(Message, tag=86, frozen=True):
    """The evidence for one uncovered vertex of `certificate`, which has none itself."""

    certificate: AuditCertificate
    vertex: int
    evidence: bytes


class CertifiedSumRequest(Message, tag=97, frozen=True):
    """Sent by a member that has a certificate but not the candidate and table that it names."""


class CertifiedSum(Message, tag=98, frozen=True):
    masked_sum: bytes
    rows: bytes
    certificate: AuditCertificate


MESSAGE_TYPES = (
    Candidate,
    CandidateDigest,
    RowReport,
    Table,
    DirectSumRequest,
    GroupSumRequest,
    GroupSum,
    ValueRequest,
    ValueReply,
    AuditCertificate,
    EvidencePart,
    CertifiedSumRequest,
    CertifiedSum,
)
