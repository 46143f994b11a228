"""Wire format of the audit. A claim is identified by `stage` and by its source, the sender or receiver."""

from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import Record
from peermean.protocol.phases.opening.messages import ValueShares

CLUSTER_STAGE = -1
"""The `stage` of a cluster sum. That of a lane mask is the stage of the lane opening."""


class RoleReceipt(Record, frozen=True):
    signer: int
    role: int | None
    """Set if the signer has checked only the blocks of that role."""
    signature: bytes


class AttestedTable(Record, frozen=True):
    """The fingerprints of one dealer's parts of a claim."""

    table: bytes
    receipts: tuple[RoleReceipt, ...]


class ValueChallenge(Message, tag=90, frozen=True):
    """From a head to a dealer and its holders."""

    challenge_seed: bytes
    shares: ValueShares


class Attestation(Message, tag=91, frozen=True):
    stage: int
    dealer: int
    role: int | None
    signature: bytes


class ClaimRequest(Message, tag=92, frozen=True):
    """From a member that is not a replica of the source's vertex."""

    stage: int


class ClaimMessage(Message, frozen=True):
    stage: int


class ClaimNotice(ClaimMessage, tag=93, frozen=True):
    """Precedes the work on a claim, so that a silent source is bypassed while others still send."""


class ClaimVector(ClaimMessage, tag=94, frozen=True):
    vector: bytes


class ClaimCertificate(ClaimMessage, tag=95, frozen=True):
    tables: tuple[AttestedTable, ...]
    """One for each dealer of the claim."""


MESSAGE_TYPES: tuple[type[Message], ...] = (
    ValueChallenge,
    Attestation,
    ClaimRequest,
    ClaimNotice,
    ClaimVector,
    ClaimCertificate,
)
