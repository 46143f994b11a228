"""The keys of a bundle's values, and the frames in which all bundles exchange them.

Each `session_id` is the ID of a bundle, which for a single session is that session's.
"""

from enum import IntEnum
from typing import NamedTuple

import msgspec

from peermean.protocol.core.frames import BackgroundMixin, BaseFrame


class Kind(IntEnum):
    SUM_SHARE = 0
    STATE = 1
    MASK_SHARE = 2
    MASKS = 3
    TOTALS = 4
    UNMASKED = 5


class Key(NamedTuple):
    kind: Kind
    step: int = 0
    """The round of a `STATE`, or the stage of a `MASK_SHARE`, of `MASKS` or of `UNMASKED`."""
    block: int = 0
    """The shard of a `SUM_SHARE`, or the block of shards that has a `STATE`."""


TOTALS_KEY = Key(Kind.TOTALS)
SHARE_KINDS = (Kind.SUM_SHARE, Kind.MASK_SHARE)


class Subscription(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Asks for the digest of a value as soon as the receiver has it."""

    session_id: bytes
    key: Key
    needs_payload: bool


class ValueDigest(msgspec.Struct, array_like=True, frozen=True, gc=False):
    session_id: bytes
    key: Key
    digest: bytes
    """For shares, the digests of all of the sender's share indexes, in ascending order."""


class Payload(msgspec.Struct, array_like=True, frozen=True, gc=False):
    session_id: bytes
    key: Key
    share_index: int
    """It is 0 unless the value is a share."""
    data: bytes


class SummationUpdate(BaseFrame, tag=240, frozen=True):
    slot_number: int
    """The latest slot whose manifest the sender has started to sum."""
    needs_reply: bool
    """Whether the receiver must send an update at once, even an empty one."""
    subscriptions: list[Subscription]
    digests: list[ValueDigest]
    payload_count: int = 0
    """The payloads that follow this update. Any reply waits behind them."""


class SummationPayloads(BackgroundMixin, BaseFrame, tag=241, frozen=True):
    """It follows the update, and later updates can overtake it, so that no digest waits for an upload."""

    slot_number: int
    payloads: list[Payload]


class BundleStall(BaseFrame, tag=242, frozen=True):
    """The sender has split the bundle, or else it has the shares of only some of its sessions."""

    bundle_id: bytes
    is_split: bool
