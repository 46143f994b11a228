"""Opens dealings once the manifest is final."""

from peermean.protocol.phases.opening.assembler import verify_opening_evidence
from peermean.protocol.phases.opening.messages import MESSAGE_TYPES, LaneEvidence
from peermean.protocol.phases.opening.phase import Opening

__all__ = [
    "MESSAGE_TYPES",
    "LaneEvidence",
    "Opening",
    "verify_opening_evidence",
]
