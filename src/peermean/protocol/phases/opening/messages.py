"""Wire format of the opening of dealings."""

from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import DealingHeader, Record


class Share(Record, frozen=True):
    """The value of one item's polynomial at one point, as a seed or as an encoded vector."""

    item: int
    point: int
    payload: bytes


class DealingShares(Record, frozen=True):
    """Shares of one dealing. `header` is None where the receiver is expected to have stored it."""

    dealing_digest: bytes
    header: DealingHeader | None
    shares: tuple[Share, ...]


class VertexShares(Message, frozen=True, tag=25):
    """What the sender knows of the items that make up the value of `vertex`."""

    vertex: int
    dealings: tuple[DealingShares, ...]
    disclosed_seeds: tuple[bytes, ...]


class ShareRequest(Message, frozen=True, tag=26):
    """Asks `vertex` or one of its neighbors for a `VertexShares` with headers."""

    vertex: int


MESSAGE_TYPES: tuple[type[Message], ...] = (VertexShares, ShareRequest)
