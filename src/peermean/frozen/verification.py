"""Checks the certificate of an outcome of format 2, 3 or 4. The package `version1` checks format 1."""

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError
from peermean.frozen.certificates import verify_quorum
from peermean.frozen.structures import decode_outcome
from peermean.membership.roster import Roster


def verify_outcome(roster: Roster, data: bytes) -> None:
    """Raise ProtocolViolationError unless a quorum of `roster` has certified `data`.

    The quorum vouches for the specification, so a later release's stricter limits do not apply to it.
    """
    outcome = decode_outcome(data)
    announcement, progress, certificate = outcome.announcement, outcome.progress, outcome.certificate
    if outcome.roster_id != roster.roster_id:
        raise ProtocolViolationError("the outcome belongs to another roster")
    if progress.session_id != announcement.compute_session_id(roster) or not progress.is_final:
        raise ProtocolViolationError("the outcome is not the final one of its announcement")
    if progress.compute_digest() not in certificate.digests:
        raise ProtocolViolationError("the outcome does not match its certificate")
    statement = compute_digest(
        "instance result", roster.roster_id, certificate.consensus_id, certificate.digests
    )
    if not verify_quorum(roster, statement, certificate.quorum):
        raise ProtocolViolationError("the result certificate has no valid quorum")
    if announcement.organizer not in roster.organizers or not verify_signature(
        roster.members[announcement.organizer].signing_key, progress.session_id, announcement.signature
    ):
        raise ProtocolViolationError("the announcement is not signed by an organizer of this roster")
