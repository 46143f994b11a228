"""Messages of the audit. `view` selects the auditor, who signs what it broadcasts."""

from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.core.step import Message


class Candidate(Message, tag=90, frozen=True):
    """With `is_direct`, the auditor has every value and needs no reports."""

    view: int
    is_direct: bool
    masked_sum: bytes
    signature: bytes


class RowReport(Message, tag=91, frozen=True):
    """The fingerprints of the values of the sender's neighbors, in roster order."""

    candidate_digest: bytes
    rows: bytes


class Table(Message, tag=92, frozen=True):
    view: int
    is_direct: bool
    rows: bytes
    signature: bytes


class DirectSumRequest(Message, tag=93, frozen=True):
    """Asks every vertex for a `ValueReply`."""

    view: int
    signature: bytes


class ValueRequest(Message, tag=94, frozen=True):
    vertex: int
    fetch_number: int


class ValueReply(Message, tag=95, frozen=True):
    vertex: int
    evidence: bytes


class AuditCertificate(Message, tag=96, frozen=True):
    """`evidence` opens the value of each uncovered vertex, in ascending order."""

    view: int
    candidate_digest: bytes
    table_digest: bytes
    quorum: QuorumCertificate
    evidence: tuple[bytes, ...]


class CertifiedSumRequest(Message, tag=97, frozen=True):
    """Sent by a member that has a certificate but not the candidate and table that it names."""


class CertifiedSum(Message, tag=98, frozen=True):
    masked_sum: bytes
    rows: bytes
    certificate: AuditCertificate


MESSAGE_TYPES = (
    Candidate,
    RowReport,
    Table,
    DirectSumRequest,
    ValueRequest,
    ValueReply,
    AuditCertificate,
    CertifiedSumRequest,
    CertifiedSum,
)
