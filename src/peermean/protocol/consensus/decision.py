"""The statements that leaders and voters sign, and the transferable proof of a decision."""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.consensus.messages import Certificate, Phase
from peermean.protocol.core.quorum import QuorumCertificate, verify_quorum
from peermean.protocol.core.step import ProtocolViolationError


class Decision(msgspec.Struct, array_like=True, frozen=True):
    """A value and its commit certificate.

    The prepare certificate and its evidence are not needed: a member signs a commit only after verifying
    them, so one honest member among the Q signers implies that the value is valid.
    """

    value: bytes
    view: int
    certificate: QuorumCertificate


def compute_value_digest(value: bytes) -> bytes:
    return compute_digest("consensus value", value)


def compute_vote_statement(
    session_id: bytes, role: str, view: int, phase: Phase, value_digest: bytes
) -> bytes:
    return compute_digest("consensus vote", session_id, role, view, phase, value_digest)


def compute_proposal_statement(
    session_id: bytes, role: str, view: int, value_digest: bytes, justification: Certificate | None
) -> bytes:
    return compute_digest("consensus proposal", session_id, role, view, value_digest, justification)


def verify_commit(roster: Roster, session_id: bytes, role: str, decision: Decision) -> None:
    """Raise ProtocolViolationError unless a quorum committed `decision.value` in the instance `role`."""
    value_digest = compute_value_digest(decision.value)
    statement = compute_vote_statement(session_id, role, decision.view, Phase.COMMIT, value_digest)
    if not verify_quorum(roster, statement, decision.certificate):
        raise ProtocolViolationError(f"the commit certificate of the {role} is invalid")
