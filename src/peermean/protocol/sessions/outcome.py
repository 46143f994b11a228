"""The final outcome of a session with its certificate, as members store, exchange and export it."""

from collections.abc import Callable
from dataclasses import dataclass

import msgspec

import peermean.protocol.version1 as version1
from peermean.decoding import decode_peer_data
from peermean.errors import ConflictError
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.results import SessionOpening, SessionProgress
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.phases.certification.messages import ResultCertificate
from peermean.protocol.sessions import version2
from peermean.protocol.sessions.announcement import Announcement, verify_announcement
from peermean.protocol.sessions.history import (
    HistoryRank,
    HistoryRecord,
    is_usable_history,
)
from peermean.protocol.sessions.omissions import list_proven_omissions
from peermean.statistics.protected.history import append_prices
from peermean.statistics.protected.low_turnout import restrict_summary
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import decode_encoded_spec
from peermean.statistics.vector.columns import LaneColumns
from peermean.statistics.versions import FORMAT_VERSION, LEGACY_FORMAT_VERSION

StatisticsListener = Callable[[SessionPart], Callable[[LaneColumns], None] | None]
"""Returns the `on_statistics` of `Plan.summarize_history` for a finished session."""


class Outcome(msgspec.Struct):
    """Members may hold different certificates, but all valid outcomes of a session have one `progress`.

    Of the other sessions in its batch, the certificate has only digests.
    """

    roster_id: bytes
    announcement: Announcement
    progress: SessionProgress
    certificate: ResultCertificate
    format_version: int = 0
    """Selects the decoder. It defaults to that of `progress`, which the certificate covers."""
    omission_proofs: tuple[bytes, ...] = ()
    """See `omissions`. Verification drops them, so a member stores only its own."""

    def __post_init__(self) -> None:
        self.format_version = self.format_version or self.progress.format_version

    def to_bytes(self) -> bytes:
        """Format version 3 has the bytes that release 0.3.0 gave it."""
        if self.format_version != LEGACY_FORMAT_VERSION:
            return encode(self)
        return encode(msgspec.structs.replace(self, progress=self.progress.legacy_fields))

    def create_part(self, roster: Roster) -> SessionPart:
        return SessionPart(roster, decode_encoded_spec(self.announcement.encoded_spec), self.progress)


class _FormatVersion(msgspec.Struct):
    format_version: int = 1


@dataclass(frozen=True)
class VerifiedOutcome:
    session_id: bytes
    refusal: str | None
    contributors: frozenset[int]
    """The members with an input in an opened sum."""
    encoded: bytes
    decoded: Outcome | version2.Outcome | None
    """None for format version 1."""

    @property
    def outcome(self) -> Outcome | None:
        """None for the format versions 1 and 2."""
        return self.decoded if isinstance(self.decoded, Outcome) else None

    @property
    def history_ids(self) -> tuple[bytes, ...]:
        """The sessions from whose summaries the bands derive."""
        if self.decoded is None or not self.decoded.progress.history_id:
            return ()
        concurrent_ids = self.outcome.progress.concurrent_history_ids if self.outcome else ()
        return (self.decoded.progress.history_id, *concurrent_ids)

    def find_exclusion_reason(self, roster: Roster, member: int) -> str | None:
        """Return why the result does not count `member`, or None if it does. `refusal` must be None."""
        if self.decoded is None:
            return version1.compute_result(roster, self.encoded).excluded.get(roster.members[member].name)
        return dict(_get_opening(self.decoded).exclusions).get(member)

    def find_history_rank(self, roster: Roster) -> HistoryRank | None:
        """Return the rank of the history that the session leaves, if it leaves one."""
        outcome = self.decoded
        if outcome is None or self.refusal:
            return None
        is_legacy = outcome.format_version <= LEGACY_FORMAT_VERSION
        if not is_usable_history(roster, _get_opening(outcome).input_count):
            # Such a session only ages its history and records its prices.
            spec = decode_encoded_spec(outcome.announcement.encoded_spec)
            if is_legacy or not (self.history_ids or spec.objective):
                return None
        fields = outcome.progress.history_generation + 1, outcome.announcement.sequence, self.session_id
        if is_legacy:  # It must equal the rank that others have stored.
            return HistoryRank(*fields)
        return HistoryRank(*fields, roster.version, self.history_ids)

    def compute_summary(
        self, roster: Roster, part: SessionPart | None = None, listener: StatisticsListener | None = None
    ) -> bytes:
        """Return that history's summary. Passing the session's `part` saves building its layout."""
        if isinstance(self.decoded, version2.Outcome):
            return self.decoded.read_session(roster).summarize_history()
        assert self.decoded is not None
        part = part or self.decoded.create_part(roster)
        opening, on_statistics = part.opening, listener(part) if listener else None
        summary = part.plan.summarize_history(part.totals, opening.input_count, opening.prices, on_statistics)
        if is_usable_history(roster, opening.input_count):
            return summary
        return restrict_summary(part.plan.spec, part.progress.history, summary)

    def summarize_history(self, roster: Roster) -> HistoryRecord | None:
        rank = self.find_history_rank(roster)
        return HistoryRecord(rank, self.compute_summary(roster)) if rank else None


def decode_outcome(data: bytes) -> Outcome | version2.Outcome | None:
    """Return None for format version 1, which the package `version1` reads."""
    format_version = decode_peer_data(data, msgspec.msgpack.Decoder(_FormatVersion), "outcome").format_version
    if format_version in (LEGACY_FORMAT_VERSION, FORMAT_VERSION):
        outcome = decode_peer_data(data, msgspec.msgpack.Decoder(Outcome), "outcome")
        if outcome.progress.format_version != format_version:
            raise ProtocolViolationError(
                f"the outcome's progress does not have format version {format_version}"
            )
        return outcome
    if format_version == 2:
        return decode_peer_data(data, msgspec.msgpack.Decoder(version2.Outcome), "outcome")
    if format_version != 1:
        raise ProtocolViolationError(f"unsupported outcome format version {format_version}")
    return None


class _AnnouncedSession(msgspec.Struct):
    announcement: Announcement


def read_announcement(data: bytes) -> tuple[int, bytes]:
    """Return the organizer and the encoded specification of a verified outcome of any format version."""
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
    progress = outcome.progress
    if progress.session_id != outcome.announcement.compute_session_id(roster) or not progress.is_final:
        raise ProtocolViolationError("the outcome is not the final one of its announcement")
    if progress.compute_digest() not in outcome.certificate.digests:
        raise ProtocolViolationError("the outcome does not match its certificate")
    outcome.certificate.verify(roster)
    verify_announcement(roster, outcome.announcement)
    return describe_outcome(roster, msgspec.structs.replace(outcome, omission_proofs=()))


def describe_outcome(roster: Roster, outcome: Outcome | version2.Outcome) -> VerifiedOutcome:
    """Return what `verify_outcome` returns, for an outcome that this member has derived itself."""
    progress = outcome.progress
    openings = outcome.progress.passes if isinstance(outcome, version2.Outcome) else [progress.opening]
    contributors = frozenset().union(*(list_counted(roster, opening) for opening in openings if opening))
    encoded = outcome.to_bytes() if isinstance(outcome, Outcome) else encode(outcome)
    return VerifiedOutcome(progress.session_id, progress.refusal, contributors, encoded, outcome)


def list_counted(roster: Roster, opening: SessionOpening) -> list[int]:
    counted: list[int] = decode_bitmap(opening.counted, roster.member_count).nonzero()[0].tolist()
    return counted


def compute_result(roster: Roster, data: bytes) -> SessionResult:
    """Derive the result from a verified outcome."""
    outcome = decode_outcome(data)
    if outcome is None:
        return version1.compute_result(roster, data)
    progress, opening = outcome.progress, _get_opening(outcome)
    if isinstance(outcome, version2.Outcome):
        session, openings = outcome.read_session(roster), outcome.progress.passes
        lanes, protections = (
            session.decode_lanes(roster.byzantine_bound, opening.prices),
            session.describe_protections(),
        )
    else:
        part, openings = outcome.create_part(roster), (opening,)
        totals = part.totals
        lanes = part.plan.decode_lanes(totals, roster.byzantine_bound, opening.prices)
        protections = part.plan.describe_protections(totals, opening.prices)
    spec, names = (
        decode_encoded_spec(outcome.announcement.encoded_spec),
        [member.name for member in roster.members],
    )
    *earlier_counted, counted = (
        [names[member] for member in list_counted(roster, item)] for item in openings
    )
    return SessionResult(
        id=progress.session_id.hex(),
        topic=spec.topic,
        period=spec.period,
        counted=counted,
        excluded={names[member]: reason for member, reason in opening.exclusions},
        lanes=lanes,
        protections=protections,
        history_session=progress.history_id.hex() or None,
        counted_in_earlier_passes=earlier_counted,
    )


def add_version2_prices(roster: Roster, data: bytes, summary: bytes) -> bytes:
    """Return the `summary` of the verified format 2 outcome `data` with its prices, which 0.2.0 omitted."""
    lanes = compute_result(roster, data).lanes
    prices = {lane.lane: lane.price for lane in lanes if isinstance(lane.price, float)}
    return append_prices(summary, prices) if prices else summary


def describe_omissions(roster: Roster, data: bytes) -> dict[str, str]:
    """Return the members whose omission a verified outcome proves, with the reason that the result gives."""
    outcome = decode_outcome(data)
    if outcome is None or outcome.progress.opening is None:
        return {}
    omissions = list_proven_omissions(roster, outcome.progress.opening, outcome.omission_proofs)
    return {roster.members[member].name: reason for member, reason in omissions.items()}


def render_result(roster: Roster, data: bytes) -> bytes:
    """Return the result as JSON, byte for byte the same on every member."""
    return msgspec.json.encode(compute_result(roster, data))


def _get_opening(outcome: Outcome | version2.Outcome) -> SessionOpening:
    if outcome.progress.opening is None:
        raise ConflictError(f"the session was refused: {outcome.progress.refusal}")
    return outcome.progress.opening
