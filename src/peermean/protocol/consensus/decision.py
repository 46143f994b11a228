"""The statements that leaders and voters sign, and a decision."""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.consensus.messages import Certificate, Phase
from peermean.protocol.core.quorum import QuorumCertificate, verify_quorum


class Decision(msgspec.Struct, array_like=True, frozen=True):
    """A value and its commit certificate.

    The prepare certificate and its evidence are not needed: a member signs a commit only after verifying
    them, so one honest member among the Q signers implies that the value is valid.
    """

    value: bytes
    view: int
    certificate: QuorumCertificate

    def verify(self, roster: Roster, consensus_id: bytes, role: str) -> bool:
        digest = compute_value_digest(self.value)
        statement = compute_vote_statement(consensus_id, role, self.view, Phase.COMMIT, digest)
        return verify_quorum(roster, statement, self.certificate)


def compute_value_digest(value: bytes) -> bytes:
    return compute_digest("consensus value", value)


def compute_vote_statement(
    consensus_id: bytes, role: str, view: int, phase: Phase, value_digest: bytes
) -> bytes:
    return compute_digest("consensus vote", consensus_id, role, view, phase, value_digest)


def compute_proposal_statement(
    consensus_id: bytes, role: str, view: int, value_digest: bytes, justification: Certificate | None
) -> bytes:
    return compute_digest("consensus proposal", consensus_id, role, view, value_digest, justification)
