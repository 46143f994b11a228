"""Opens dealings once the manifest is final, and lane masks once the masked sum is certified."""

from peermean.protocol.opening.assembler import verify_opening_evidence
from peermean.protocol.opening.lane_evidence import apply_lane_evidence, verify_lane_evidence
from peermean.protocol.opening.lane_step import LaneOpening
from peermean.protocol.opening.messages import MESSAGE_TYPES, LaneEvidence
from peermean.protocol.opening.step import Opening

__all__ = [
    "MESSAGE_TYPES",
    "LaneEvidence",
    "LaneOpening",
    "Opening",
    "apply_lane_evidence",
    "verify_lane_evidence",
    "verify_opening_evidence",
]
