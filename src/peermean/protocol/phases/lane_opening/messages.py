"""Wire format of the opening of lane masks."""

from peermean.protocol.core.certificates import Receipt
from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import DealingHeader, Record


class GroupShare(Record, frozen=True):
    """The value of a lane mask's polynomial at one point, restricted to the groups of one stage."""

    point: int
    elements: bytes
    salts: bytes
    other_leaves: bytes


class GroupProof(Record, frozen=True):
    """Evidence for the opened part of a lane mask that needs no attestation."""

    header: DealingHeader
    lane_table: bytes
    shares: tuple[GroupShare, ...]


class GroupOpening(Record, frozen=True):
    """One lane mask on the groups of one stage, with 2F + 1 attestations or with a proof."""

    values: bytes
    receipts: tuple[Receipt, ...]
    proof: GroupProof | None


class LaneEvidence(Record, frozen=True):
    """Per stage, and per lane-mask issuer in the manifest's order: its opening."""

    stages: tuple[tuple[GroupOpening, ...], ...]


class LaneShare(Message, frozen=True, tag=30):
    """From `issuer` (point 0) or one of its holders, to the holders."""

    issuer: int
    stage: int
    share: GroupShare


class LaneAttestation(Message, frozen=True, tag=31):
    """A holder's signature on the opened values, to `issuer` or to the other holders."""

    issuer: int
    stage: int
    signature: bytes


class LaneRelease(Message, frozen=True, tag=32):
    """Flooded from member `origin` to everyone."""

    issuer: int
    stage: int
    origin: int
    opening: GroupOpening


MESSAGE_TYPES: tuple[type[Message], ...] = (LaneShare, LaneAttestation, LaneRelease)
