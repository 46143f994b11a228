"""The certificate of a result run. It is part of the outcome format."""

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import QuorumCertificate, verify_quorum
from peermean.protocol.core.step import Message, ProtocolViolationError


class ResultCertificate(Message, tag=100, frozen=True):
    consensus_id: bytes
    digests: tuple[bytes, ...]
    quorum: QuorumCertificate

    def verify(self, roster: Roster) -> None:
        statement = compute_result_statement(roster, self.consensus_id, self.digests)
        if not verify_quorum(roster, statement, self.quorum):
            raise ProtocolViolationError("the result certificate has no valid quorum")


class ResultAnnouncement(Message, tag=101, frozen=True):
    """Flooded from member `collector` to everyone."""

    collector: int
    certificate: ResultCertificate


def compute_result_statement(roster: Roster, consensus_id: bytes, digests: tuple[bytes, ...]) -> bytes:
    return compute_digest("instance result", roster.roster_id, consensus_id, digests)
