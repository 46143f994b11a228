"""The messages with which a coordinator gathers the certificates for a manifest."""

from peermean.protocol.consensus import messages as consensus_messages
from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate, Receipt
from peermean.protocol.core.step import Message


class CertificateSet(Message, tag=47, frozen=True):
    """Certificates of entries and dealings. They authenticate themselves."""

    entries: tuple[EntryCertificate, ...] = ()
    dealings: tuple[DealingCertificate, ...] = ()


class CertificateRequest(Message, tag=48, frozen=True):
    """Asks for the entry certificates of `vertex`, and the certificates of the listed dealings of it."""

    vertex: int
    dealing_digests: tuple[bytes, ...]


class Report(Message, tag=49, frozen=True):
    """What a member tells the coordinator once its entry is certified or it has given up."""

    certificate: EntryCertificate | None
    """That of the member's own entry."""
    attestations: tuple[bytes, ...]
    """Per neighbor, in roster order: the digest of its entry certificate if verified, or `b""`."""
    evidence: CertificateSet
    """What the member has of the certificates of `suspects`, and of neighbors without an entry."""
    suspects: tuple[int, ...]
    """The neighbors that are down at the time of the report, or have cheated."""
    complaints: tuple[tuple[int, Receipt], ...]
    """Its signed complaints, each with the accused neighbor."""
    downtimes: tuple[int, ...] = ()
    """Per suspect, the seconds for which it has been down."""
    is_dealing: bool = False
    """Whether it may yet get an entry, although it lacks answers of its neighbors."""
    busy_suspects: tuple[int, ...] = ()
    """Those that may be live; see `Context.list_busy_neighbors`."""


class EntryRejection(Message, tag=118, frozen=True):
    """From a coordinator to a member whose entry under the ID `dealer` fails the privacy rule."""

    dealer: int


MESSAGE_TYPES: tuple[type[Message], ...] = (
    *consensus_messages.MESSAGE_TYPES,
    CertificateSet,
    CertificateRequest,
    Report,
    EntryRejection,
)
