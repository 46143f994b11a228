"""The final outcome of a session with its certificate, as members store, exchange and export it."""

from dataclasses import dataclass

import msgspec

import peermean.protocol.version1 as version1
from peermean.decoding import decode_peer_data
from peermean.errors import ConflictError
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.composition import SessionPart
from peermean.protocol.instance.results import PassResult, SessionProgress
from peermean.protocol.phases.certification.messages import ResultCertificate
from peermean.protocol.sessions.announcement import Announcement, verify_announcement
from peermean.protocol.sessions.omissions import list_proven_omissions
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import decode_encoded_spec

OUTCOME_FORMAT_VERSION = 2


class Outcome(msgspec.Struct):
    """Members may hold different certificates, but all valid outcomes of a session have one `progress`.

    Of the other sessions in its batch, the certificate has only digests.
    """

    roster_id: bytes
    announcement: Announcement
    progress: SessionProgress
    certificate: ResultCertificate
    format_version: int = OUTCOME_FORMAT_VERSION
    omission_proofs: tuple[bytes, ...] = ()
    """For the last pass; see `omissions`. Verification drops them, so a member stores only its own."""

    def create_part(self, roster: Roster) -> SessionPart:
        return SessionPart(roster, decode_encoded_spec(self.announcement.encoded_spec), self.progress)


class _FormatVersion(msgspec.Struct):
    format_version: int = 1


@dataclass(frozen=True)
class VerifiedOutcome:
    session_id: bytes
    refusal: str | None
    contributors: frozenset[int]
    """The members with an input in any pass."""
    encoded: bytes
    outcome: Outcome | None
    """None for format version 1."""

    def find_exclusion_reason(self, roster: Roster, member: int) -> str | None:
        """Return why the result does not count `member`, or None if it does. `refusal` must be None."""
        if self.outcome is None:
            return version1.compute_result(roster, self.encoded).excluded.get(roster.members[member].name)
        return dict(self.outcome.progress.passes[-1].exclusions).get(member)


def decode_outcome(data: bytes) -> Outcome | None:
    """Return None for format version 1, which the package `version1` reads."""
    format_version = decode_peer_data(data, msgspec.msgpack.Decoder(_FormatVersion), "outcome").format_version
    if format_version not in (1, OUTCOME_FORMAT_VERSION):
        raise ProtocolViolationError(f"unsupported outcome format version {format_version}")
    return (
        None if format_version == 1 else decode_peer_data(data, msgspec.msgpack.Decoder(Outcome), "outcome")
    )


class _AnnouncedSession(msgspec.Struct):
    announcement: Announcement


def read_announcement(data: bytes) -> tuple[int, bytes]:
    """Return the organizer and the encoded specification of a verified outcome of either format version."""
    announcement = msgspec.msgpack.decode(data, type=_AnnouncedSession).announcement
    return announcement.organizer, announcement.encoded_spec


def verify_outcome(roster: Roster, data: bytes) -> VerifiedOutcome:
    """Check the certificate in `data` against `roster`, or raise ProtocolViolationError."""
    outcome = decode_outcome(data)
    if outcome is None:
        old = version1.verify_outcome(roster, data)
        return VerifiedOutcome(old.session_id, old.refusal, frozenset(old.counted), encode(old.outcome), None)
    if outcome.roster_id != roster.roster_id:
        raise ProtocolViolationError("the outcome belongs to another roster")
    verify_announcement(roster, outcome.announcement)
    progress = outcome.progress
    if progress.session_id != outcome.announcement.compute_session_id(roster) or not progress.is_final:
        raise ProtocolViolationError("the outcome is not the final one of its announcement")
    if progress.compute_digest() not in outcome.certificate.digests:
        raise ProtocolViolationError("the outcome does not match its certificate")
    outcome.certificate.verify(roster)
    return describe_outcome(roster, msgspec.structs.replace(outcome, omission_proofs=()))


def describe_outcome(roster: Roster, outcome: Outcome) -> VerifiedOutcome:
    """Return what `verify_outcome` returns, for an outcome that this member has derived itself."""
    progress = outcome.progress
    contributors = frozenset().union(*(list_counted(roster, result) for result in progress.passes))
    return VerifiedOutcome(progress.session_id, progress.refusal, contributors, encode(outcome), outcome)


def list_counted(roster: Roster, result: PassResult) -> list[int]:
    counted: list[int] = decode_bitmap(result.counted, roster.member_count).nonzero()[0].tolist()
    return counted


def compute_result(roster: Roster, data: bytes) -> SessionResult:
    """Derive the result from an outcome that has been verified."""
    outcome = decode_outcome(data)
    if outcome is None:
        return version1.compute_result(roster, data)
    progress = outcome.progress
    if progress.refusal is not None:
        raise ConflictError(f"the session was refused: {progress.refusal}")
    part, last_pass = outcome.create_part(roster), progress.passes[-1]
    names = [member.name for member in roster.members]
    *earlier_counted, counted = (
        [names[member] for member in list_counted(roster, result)] for result in progress.passes
    )
    return SessionResult(
        id=progress.session_id.hex(),
        topic=part.plan.spec.topic,
        period=part.plan.spec.period,
        counted=counted,
        excluded={names[member]: reason for member, reason in last_pass.exclusions},
        lanes=part.plan.decode_lanes(part.totals, roster.byzantine_bound, last_pass.prices),
        protections=part.plan.describe_protections(part.totals),
        history_session=progress.history_id.hex() or None,
        counted_in_earlier_passes=earlier_counted,
    )


def describe_omissions(roster: Roster, data: bytes) -> dict[str, str]:
    """Return the members whose omission a verified outcome proves, with the reason that the result gives."""
    outcome = decode_outcome(data)
    if outcome is None or not outcome.progress.passes:
        return {}
    omissions = list_proven_omissions(roster, outcome.progress.passes[-1], outcome.omission_proofs)
    return {roster.members[member].name: reason for member, reason in omissions.items()}


def render_result(roster: Roster, data: bytes) -> bytes:
    """Return the result as JSON, byte for byte the same on every member."""
    return msgspec.json.encode(compute_result(roster, data))
