"""Agreement on the manifest, and the consensus machine that it shares with other decisions."""

from peermean.protocol.agreement.consensus import Consensus
from peermean.protocol.agreement.decision import Decision, verify_commit
from peermean.protocol.agreement.manifest_agreement import ManifestAgreement, verify_decision
from peermean.protocol.agreement.messages import MESSAGE_TYPES
from peermean.protocol.agreement.subject import Subject

__all__ = [
    "MESSAGE_TYPES",
    "Consensus",
    "Decision",
    "ManifestAgreement",
    "Subject",
    "verify_commit",
    "verify_decision",
]
