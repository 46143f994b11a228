"""Wire format of the opening of lane masks. Stage 0 opens the counts, and the later stages follow the sum."""

from peermean.protocol.core.certificates import Receipt
from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import DealingHeader, Record
from peermean.protocol.delivery.gossip import Pipelined


class RoleReceipt(Record, frozen=True):
    signer: int
    role: int
    signature: bytes


class TableCertificate(Record, frozen=True):
    """Per block of one lane mask: the fingerprint of the stage's positions, with its holders' receipts."""

    table: bytes
    receipts: tuple[RoleReceipt, ...]


class StageMessage(Message, frozen=True):
    stage: int


class LaneValues(StageMessage, frozen=True, tag=30):
    """An issuer's mask at the stage's positions, to the other issuers."""

    values: bytes


class IssuerNotice(StageMessage, frozen=True, tag=60):
    """Tells the holders that their issuer has begun the stage, since its table may wait for a partner."""


class TableRequest(StageMessage, frozen=True, tag=31):
    """From an issuer to its holders."""

    challenge_seed: bytes
    table: bytes


class TableReceipt(StageMessage, frozen=True, tag=32):
    challenge_seed: bytes
    role: int
    signature: bytes


class TableCertified(StageMessage, frozen=True, tag=33):
    """From an issuer to the other issuers of the same release."""

    certificate: TableCertificate


class LaneRelease(StageMessage, frozen=True, tag=34):
    """The sum of the masks of `issuers` at the stage's positions, flooded from `origin` in stripes."""

    origin: int
    issuers: tuple[int, ...]
    stripe_digests: tuple[bytes, ...]
    certificates: tuple[TableCertificate, ...]
    """One per issuer, or empty if the holders of a single issuer signed `receipts`."""
    receipts: tuple[Receipt, ...]
    first_stripe: bytes


class LaneStripe(StageMessage, Pipelined, frozen=True, tag=35):
    origin: int
    values: bytes


class HolderRole(StageMessage, frozen=True, tag=36):
    """Among the holders of `issuer`, once one of them starts a recovery. None if the sender has no seeds."""

    issuer: int
    role: int | None


class BlockRequest(StageMessage, frozen=True, tag=37):
    issuer: int
    block: int


class BlockShare(StageMessage, frozen=True, tag=38):
    """The stage's groups in one segment of one block. It is flooded from `origin`, unless that is None."""

    issuer: int
    origin: int | None
    header: DealingHeader
    block: int
    segment_digests: tuple[bytes, ...]
    segment: int
    elements: bytes
    salt_keys: bytes
    """The keys whose groups are all selected."""
    salts: bytes
    """Of the remaining selected groups."""
    other_leaves: bytes


class ValuesReceipt(StageMessage, frozen=True, tag=39):
    """From a holder that has verified every block to the other holders."""

    issuer: int
    signature: bytes


MESSAGE_TYPES: tuple[type[Message], ...] = (
    LaneValues,
    IssuerNotice,
    TableRequest,
    TableReceipt,
    TableCertified,
    LaneRelease,
    LaneStripe,
    HolderRole,
    BlockRequest,
    BlockShare,
    ValuesReceipt,
)
