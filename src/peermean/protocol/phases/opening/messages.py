"""Wire format of the opening of dealings."""

from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import DealingHeader, Record


class Share(Record, frozen=True):
    """The seed of one block of one item."""

    item: int
    block: int
    seed: bytes


class DealingShares(Record, frozen=True):
    """Shares of one dealing. A field is None where the receiver should have it, or does not need it."""

    dealing_digest: bytes
    header: DealingHeader | None
    difference: bytes | None
    shares: tuple[Share, ...]


class ValueShares(Message, frozen=True, tag=25):
    """What the sender knows of the items that make up the value of `dealer`."""

    dealer: int
    dealings: tuple[DealingShares, ...]
    disclosed_seeds: tuple[bytes, ...]
    has_difference: bool = False
    """Whether the sender could supply the difference."""


class ShareRequest(Message, frozen=True, tag=26):
    """Asks `dealer` or one of its holders for a `ValueShares` with headers."""

    dealer: int
    needs_difference: bool


MESSAGE_TYPES: tuple[type[Message], ...] = (ValueShares, ShareRequest)
