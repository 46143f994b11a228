"""The messages of agreement. `role` names the consensus instance that a message belongs to."""

from enum import IntEnum

from peermean.protocol.certificates import DealingCertificate, EntryCertificate, Receipt
from peermean.protocol.quorum import QuorumCertificate, Vote
from peermean.protocol.step import Message
from peermean.protocol.views import SkipNotice, ViewNotice


class Phase(IntEnum):
    PREPARE = 0
    """The voter validated the value itself. The certificate needs coverage or evidence."""
    PREPARE_AGAIN = 1
    """The voter verified a prepare certificate of the value from an earlier view."""
    COMMIT = 2
    """The voter verified a prepare certificate of the value in this view, and is locked on it."""


class Certificate(Message, tag=43, frozen=True):
    role: str
    view: int
    phase: Phase
    value_digest: bytes
    quorum: QuorumCertificate
    evidence: bytes = b""

    @property
    def rank(self) -> tuple[bool, int]:
        """A certificate makes every certificate of a lower or equal rank obsolete."""
        return (True, 0) if self.phase is Phase.COMMIT else (False, self.view)


class Proposal(Message, tag=44, frozen=True):
    role: str
    view: int
    value: bytes
    justification: Certificate | None
    """The leader's lock, if it has one. `value` is then the locked value."""
    signature: bytes


class ValueRequest(Message, tag=45, frozen=True):
    """Asks a neighbor for its best certificate and its value, once that has at least `rank`."""

    role: str
    rank: tuple[bool, int]


class CertifiedValue(Message, tag=46, frozen=True):
    certificate: Certificate
    value: bytes


class Evidence(Message, tag=47, frozen=True):
    """Certificates of entries and dealings. They authenticate themselves."""

    entries: tuple[EntryCertificate, ...] = ()
    dealings: tuple[DealingCertificate, ...] = ()


class EvidenceRequest(Message, tag=48, frozen=True):
    """Asks for the entry certificates of `vertex`, and the certificates of the listed dealings of it."""

    vertex: int
    dealing_digests: tuple[bytes, ...]


class Report(Message, tag=49, frozen=True):
    """What a member tells the coordinator once its entry is certified or it has given up."""

    certificate: EntryCertificate | None
    """That of the member's own entry."""
    attestations: tuple[bytes, ...]
    """Per neighbor, in roster order: the digest of its entry certificate if verified, or `b""`."""
    evidence: Evidence
    """What the member has of the certificates of `suspects`."""
    suspects: tuple[int, ...]
    """The neighbors that it has seen as down, late or cheating."""
    complaints: tuple[tuple[int, Receipt], ...]
    """Its signed complaints, each with the accused neighbor."""


class ProgressQuery(Message, tag=50, frozen=True):
    """Asks a member why its report is overdue."""


class ProgressReply(Message, tag=51, frozen=True):
    """Says that the sender is still waiting for its neighbors, and will report."""


MESSAGE_TYPES: tuple[type[Message], ...] = (
    Vote,
    ViewNotice,
    SkipNotice,
    Certificate,
    Proposal,
    ValueRequest,
    CertifiedValue,
    Evidence,
    EvidenceRequest,
    Report,
    ProgressQuery,
    ProgressReply,
)
