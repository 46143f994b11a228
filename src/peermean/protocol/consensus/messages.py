"""The messages of consensus. `role` names the decision that a message belongs to."""

from enum import IntEnum

from peermean.protocol.consensus.views import SkipNotice, ViewNotice
from peermean.protocol.core.quorum import QuorumCertificate, Vote, VoteSum
from peermean.protocol.core.step import Message


class Phase(IntEnum):
    PREPARE = 0
    """The voter validated the value itself."""
    PREPARE_AGAIN = 1
    """The voter verified a prepare certificate of the value from an earlier view."""
    COMMIT = 2
    """The voter verified a prepare certificate of the value in this view, and is locked on it."""


class Certificate(Message, tag=43, frozen=True):
    role: str
    view: int
    phase: Phase
    value_digest: bytes
    quorum: QuorumCertificate
    evidence: bytes = b""
    """Empty, except in a lock that release 0.3.0 or 0.4.0 has stored."""
    is_backup: bool = False
    """Whether the next view's leader has collected it. It only selects the root of the broadcast."""

    @property
    def rank(self) -> tuple[bool, int]:
        """A certificate makes every certificate of a lower or equal rank obsolete."""
        return (True, 0) if self.phase is Phase.COMMIT else (False, self.view)


class Proposal(Message, tag=44, frozen=True):
    role: str
    view: int
    value: bytes
    justification: Certificate | None
    """The leader's lock, if it has one. `value` is then the locked value."""
    signature: bytes


class ValueRequest(Message, tag=45, frozen=True):
    """Asks a neighbor for its best certificate and its value, once that has at least `rank`."""

    role: str
    rank: tuple[bool, int]


class CertifiedValue(Message, tag=46, frozen=True):
    certificate: Certificate
    value: bytes


MESSAGE_TYPES: tuple[type[Message], ...] = (
    Vote,
    VoteSum,
    ViewNotice,
    SkipNotice,
    Certificate,
    Proposal,
    ValueRequest,
    CertifiedValue,
)
