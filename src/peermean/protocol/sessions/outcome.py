"""The final outcome of a session with its certificate, as members store, exchange and export it.

The package `frozen` verifies the outcomes of the formats 1 to 4, and derives everything from their sums.
Formats 5 and 6 differ only in their `Plan`.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from peermean.decoding import decode_peer_data
from peermean.errors import ConflictError
from peermean.frozen import IMPLICIT_FORMAT_VERSION, LAST_FROZEN_VERSION, version1
from peermean.frozen import histories as frozen_histories
from peermean.frozen import omissions as frozen_omissions
from peermean.frozen import results as frozen_results
from peermean.frozen import structures as frozen_structures
from peermean.frozen import verification as frozen_verification
from peermean.frozen.structures import Version2Outcome, read_format_version
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import decode_bitmap, encode_bitmap
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.certificate import ResultCertificate
from peermean.protocol.instance.results import NO_INPUT_REASON, SessionOpening, SessionProgress
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.sessions.announcement import Announcement, verify_organizer_signature
from peermean.protocol.sessions.history import (
    HistoryRank,
    HistoryRecord,
    is_usable_history,
)
from peermean.statistics.protected.low_turnout import restrict_summary
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import decode_encoded_spec
from peermean.statistics.vector.columns import LaneColumns
from peermean.statistics.versions import FORMAT_VERSION

_Opening = SessionOpening | frozen_structures.SessionOpening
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
    """Only formats 2 to 4 have any; see `frozen.omissions`. Verification drops them."""

    def __post_init__(self) -> None:
        self.format_version = self.format_version or self.progress.format_version

    def to_bytes(self) -> bytes:
        if self.format_version <= LAST_FROZEN_VERSION:
            return frozen_structures.encode_outcome(frozen_structures.decode_outcome(encode(self)))
        return encode(self)

    def create_part(self, roster: Roster) -> SessionPart:
        if self.format_version <= LAST_FROZEN_VERSION:
            raise ValueError(f"only the package frozen reads the sums of format {self.format_version}")
        return SessionPart(roster, decode_encoded_spec(self.announcement.encoded_spec), self.progress)


@dataclass(frozen=True)
class VerifiedOutcome:
    session_id: bytes
    refusal: str | None
    counted: bytes
    """A bitmap of the members with an input in an opened sum."""
    decoded: Outcome | Version2Outcome | None
    """None for format version 1."""
    version1_encoded: bytes = b""

    @property
    def encoded(self) -> bytes:
        if self.decoded is None:
            return self.version1_encoded
        return self.decoded.to_bytes() if isinstance(self.decoded, Outcome) else encode(self.decoded)

    @property
    def contributors(self) -> frozenset[int]:
        return frozenset(np.flatnonzero(np.unpackbits(np.frombuffer(self.counted, np.uint8))).tolist())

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

    def is_counted(self, member: int) -> bool:
        return bool(self.counted[member // 8] & 0x80 >> member % 8)

    def find_exclusion_reason(self, roster: Roster, member: int) -> str | None:
        """Return why the result does not count `member`, or None if it does. `refusal` must be None."""
        if self.decoded is None:
            return version1.compute_result(roster, self.encoded).excluded.get(roster.members[member].name)
        is_implied = self.decoded.format_version > LAST_FROZEN_VERSION and not self.is_counted(member)
        return dict(_get_opening(self.decoded).exclusions).get(
            member, NO_INPUT_REASON if is_implied else None
        )

    def find_history_rank(self, roster: Roster) -> HistoryRank | None:
        """Return the rank of the history that the session leaves, if it leaves one."""
        outcome = self.decoded
        if outcome is None or self.refusal:
            return None
        has_ancestry = outcome.format_version > IMPLICIT_FORMAT_VERSION
        if not is_usable_history(roster, _count_full_inputs(roster, _get_opening(outcome))):
            # Such a session only ages its history and records its prices.
            spec = decode_encoded_spec(outcome.announcement.encoded_spec)
            if not has_ancestry or not (self.history_ids or spec.objective):
                return None
        fields = outcome.progress.history_generation + 1, outcome.announcement.sequence, self.session_id
        if not has_ancestry:  # It must equal the rank that others have stored.
            return HistoryRank(*fields)
        return HistoryRank(*fields, roster.version, self.history_ids)

    def compute_summary(
        self, roster: Roster, part: SessionPart | None = None, listener: StatisticsListener | None = None
    ) -> bytes:
        """Return that history's summary. Passing the session's `part` saves building its layout."""
        if self.outcome is None or self.outcome.format_version <= LAST_FROZEN_VERSION:
            return frozen_histories.compute_summary(roster, encode(self.decoded))
        part = part or self.outcome.create_part(roster)
        opening, on_statistics = part.opening, listener(part) if listener else None
        summary = part.plan.summarize_history(part.totals, opening.input_count, opening.prices, on_statistics)
        if is_usable_history(roster, _count_full_inputs(roster, opening)):
            return summary
        return restrict_summary(part.plan.spec, part.plan.encoded_history, summary)

    def summarize_history(self, roster: Roster) -> HistoryRecord | None:
        rank = self.find_history_rank(roster)
        return HistoryRecord(rank, self.compute_summary(roster)) if rank else None


def is_frozen_outcome(data: bytes) -> bool:
    return read_format_version(data) <= LAST_FROZEN_VERSION


def decode_outcome(data: bytes) -> Outcome | Version2Outcome | None:
    """Return None for format version 1. `Outcome` has the fields of every format from 3 on."""
    format_version = read_format_version(data)
    if format_version == 1:
        return None
    if format_version == 2:
        return decode_peer_data(data, msgspec.msgpack.Decoder(Version2Outcome), "outcome")
    if not 3 <= format_version <= FORMAT_VERSION:
        raise ProtocolViolationError(f"unsupported outcome format version {format_version}")
    outcome = decode_peer_data(data, msgspec.msgpack.Decoder(Outcome), "outcome")
    if outcome.progress.format_version != format_version:
        raise ProtocolViolationError(f"the outcome's progress does not have format version {format_version}")
    return outcome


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
        counted = encode_bitmap(np.isin(range(roster.total_member_count), list(old.counted)))
        return VerifiedOutcome(old.session_id, old.refusal, counted, None, encode(old.outcome))
    if isinstance(outcome, Version2Outcome) or outcome.format_version <= LAST_FROZEN_VERSION:
        frozen_verification.verify_outcome(roster, data)
    else:
        _verify_certificate(roster, outcome)
    return describe_outcome(roster, msgspec.structs.replace(outcome, omission_proofs=()))


def _verify_certificate(roster: Roster, outcome: Outcome) -> None:
    """The quorum vouches for the specification, so a later release's stricter limits do not apply to it."""
    if outcome.roster_id != roster.roster_id:
        raise ProtocolViolationError("the outcome belongs to another roster")
    progress = outcome.progress
    if progress.session_id != outcome.announcement.compute_session_id(roster) or not progress.is_final:
        raise ProtocolViolationError("the outcome is not the final one of its announcement")
    if progress.compute_digest() not in outcome.certificate.digests:
        raise ProtocolViolationError("the outcome does not match its certificate")
    outcome.certificate.verify(roster)
    verify_organizer_signature(roster, outcome.announcement)


def describe_outcome(roster: Roster, outcome: Outcome | Version2Outcome) -> VerifiedOutcome:
    """Return what `verify_outcome` returns, for an outcome that this member has derived itself."""
    progress = outcome.progress
    openings: Sequence[_Opening | None] = (
        outcome.progress.passes if isinstance(outcome, Version2Outcome) else [progress.opening]
    )
    is_counted = np.zeros(roster.total_member_count, np.bool_)
    for opening in filter(None, openings):
        is_counted |= decode_bitmap(opening.counted, roster.total_member_count)
    return VerifiedOutcome(progress.session_id, progress.refusal, encode_bitmap(is_counted), outcome)


def read_contributors(roster: Roster, stored_outcome: bytes) -> frozenset[int]:
    """Return the members that an outcome of any format counts, which this member has verified before."""
    outcome = decode_outcome(stored_outcome)
    verified = describe_outcome(roster, outcome) if outcome else verify_outcome(roster, stored_outcome)
    return verified.contributors


def list_counted(roster: Roster, opening: _Opening) -> list[int]:
    counted: list[int] = decode_bitmap(opening.counted, roster.total_member_count).nonzero()[0].tolist()
    return counted


def _count_full_inputs(roster: Roster, opening: _Opening) -> int:
    """`describe_outcome` has checked the bitmap, in which the full members come first."""
    return (int.from_bytes(opening.counted) >> 8 * len(opening.counted) - roster.member_count).bit_count()


def compute_result(roster: Roster, data: bytes) -> SessionResult:
    """Derive the result from a verified outcome. A field that its format lacks is UNSET."""
    if is_frozen_outcome(data):
        return msgspec.convert(
            msgspec.to_builtins(frozen_results.compute_result(roster, data)), SessionResult
        )
    part = msgspec.msgpack.decode(data, type=Outcome).create_part(roster)
    plan, opening, totals = part.plan, part.opening, part.totals
    reasons = dict(opening.exclusions)
    excluded: list[int] = (~decode_bitmap(opening.counted, roster.total_member_count)).nonzero()[0].tolist()
    return SessionResult(
        id=part.progress.session_id.hex(),
        topic=plan.spec.topic,
        period=plan.spec.period,
        counted=[roster.all_members[member].name for member in list_counted(roster, opening)],
        excluded={
            roster.all_members[member].name: reasons.get(member, NO_INPUT_REASON) for member in excluded
        },
        lanes=plan.decode_lanes(totals, roster.byzantine_bound, opening.prices),
        protections=plan.describe_protections(totals, opening.prices),
        history_session=part.progress.history_id.hex() or None,
        counted_in_earlier_passes=[],
    )


def describe_omissions(roster: Roster, data: bytes) -> dict[str, str]:
    """Return the members whose omission a verified outcome proves, with the reason that the result gives."""
    return frozen_omissions.describe_omissions(roster, data) if is_frozen_outcome(data) else {}


def render_result(roster: Roster, data: bytes) -> bytes:
    """Return the result as JSON, byte for byte the same on every member."""
    derive_result = frozen_results.compute_result if is_frozen_outcome(data) else compute_result
    return msgspec.json.encode(derive_result(roster, data))


def _get_opening(outcome: Outcome | Version2Outcome) -> _Opening:
    if outcome.progress.opening is None:
        raise ConflictError(f"the session was refused: {outcome.progress.refusal}")
    return outcome.progress.opening
