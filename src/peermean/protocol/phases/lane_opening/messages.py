"""Wire format of the opening of lane masks. An issuer's values travel as a claim of the audit."""

from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import DealingHeader


class StageMessage(Message, frozen=True):
    stage: int
    issuer: int


class TableRequest(StageMessage, frozen=True, tag=31):
    """From an issuer to its holders: the fingerprint of each block at the stage's positions."""

    challenge_seed: bytes
    table: bytes


class BlockQuery(StageMessage, frozen=True, tag=35):
    """Asks for a `BlockOffer`."""


class BlockOffer(StageMessage, frozen=True, tag=36):
    blocks: tuple[int, ...]


class BlockRequest(StageMessage, frozen=True, tag=37):
    block: int


class BlockShare(StageMessage, frozen=True, tag=38):
    """The stage's groups in one segment of one block."""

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


MESSAGE_TYPES: tuple[type[Message], ...] = (TableRequest, BlockQuery, BlockOffer, BlockRequest, BlockShare)
