"""The frames between the holders of one shard. Each covers up to 64 sessions with one signature."""

from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.header import LaneMask
from peermean.protocol.register.reports import TaggedReport
from peermean.protocol.register.snapshots import SnapshotProposal


class SnapshotReport(BaseFrame, tag=220, frozen=True):
    """It also asks its recipient to propose."""

    shard_index: int
    tagged: TaggedReport


class SnapshotOffer(BaseFrame, tag=221, frozen=True):
    shard_index: int
    proposal: SnapshotProposal
    lane_mask_digests: dict[bytes, tuple[bytes, ...]]
    """By session ID."""
    lane_masks: tuple[LaneMask, ...]
    """Each one once, since it can serve several sessions."""


class SnapshotSignature(BaseFrame, tag=222, frozen=True):
    shard_index: int
    statement: bytes
    signature: bytes
