"""Agreement on the manifest, and the consensus machine that it shares with other decisions."""

from peermean.protocol.consensus.decision import Decision, verify_commit
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.phases.agreement.messages import MESSAGE_TYPES
from peermean.protocol.phases.agreement.phase import ManifestAgreement, verify_decision

__all__ = [
    "MESSAGE_TYPES",
    "Consensus",
    "Decision",
    "ManifestAgreement",
    "Subject",
    "verify_commit",
    "verify_decision",
]
