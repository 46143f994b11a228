"""The final outcome of a session with its certificates, as members store, exchange and export it."""

from dataclasses import dataclass

import msgspec

from peermean.crypto.field import decode_vector
from peermean.errors import ConflictError
from peermean.membership.roster import Roster
from peermean.protocol.consensus.decision import Decision, verify_commit
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.phase import verify_decision
from peermean.protocol.phases.audit.checks import verify_certified_sum
from peermean.protocol.phases.audit.messages import CertifiedSum
from peermean.protocol.phases.lane_opening.evidence import apply_lane_evidence, verify_lane_evidence
from peermean.protocol.phases.lane_opening.messages import LaneEvidence
from peermean.protocol.phases.prices.phase import PRICES_ROLE
from peermean.protocol.sessions.announcement import Announcement, verify_announcement
from peermean.statistics.layout import build_layout
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import decode_encoded_spec

OUTCOME_FORMAT_VERSION = 1


class Outcome(msgspec.Struct):
    """Members may hold different certificates, but all valid outcomes of a session give one result."""

    roster_id: bytes
    announcement: Announcement
    decision: Decision
    certified_sum: CertifiedSum | None = None
    lane_evidence: LaneEvidence | None = None
    prices: Decision | None = None
    format_version: int = OUTCOME_FORMAT_VERSION


@dataclass(frozen=True)
class VerifiedOutcome:
    session_id: bytes
    outcome: Outcome
    manifest: Manifest


def decode_outcome(data: bytes) -> Outcome:
    try:
        outcome = msgspec.msgpack.decode(data, type=Outcome)
    except (ValueError, RecursionError) as error:
        raise ProtocolViolationError(f"malformed outcome: {error}") from error
    if outcome.format_version != OUTCOME_FORMAT_VERSION:
        raise ProtocolViolationError(f"unsupported outcome format version {outcome.format_version}")
    return outcome


def verify_outcome(roster: Roster, data: bytes) -> VerifiedOutcome:
    """Check every certificate in `data` against `roster`, or raise ProtocolViolationError."""
    outcome = decode_outcome(data)
    if outcome.roster_id != roster.roster_id:
        raise ProtocolViolationError("the outcome belongs to another roster")
    announcement = outcome.announcement
    spec = verify_announcement(roster, announcement)
    session_id = announcement.compute_session_id(roster)
    manifest = verify_decision(
        roster, session_id, announcement.compute_rotation_seed(roster), outcome.decision
    )
    if manifest.refusal is None:
        if outcome.certified_sum is None or outcome.lane_evidence is None:
            raise ProtocolViolationError("the outcome has no certified sum")
        layout = build_layout(spec, roster.member_count, roster.policy.contributor_threshold)
        masked_sum = verify_certified_sum(roster, session_id, layout, manifest, outcome.certified_sum)
        verify_lane_evidence(roster, session_id, layout, manifest, masked_sum, outcome.lane_evidence)
        if layout.needs_price_agreement != (outcome.prices is not None):
            raise ProtocolViolationError("the outcome's prices do not match the session's objective")
        if outcome.prices is not None:
            verify_commit(roster, session_id, PRICES_ROLE, outcome.prices)
    elif outcome.certified_sum is not None or outcome.lane_evidence is not None:
        raise ProtocolViolationError("the outcome of a refused session has a sum")
    return VerifiedOutcome(session_id, outcome, manifest)


def compute_result(roster: Roster, data: bytes) -> SessionResult:
    """Derive the result from an outcome that has been verified."""
    outcome = decode_outcome(data)
    manifest = decode_manifest(roster, outcome.decision.value)
    if outcome.certified_sum is None or outcome.lane_evidence is None:
        raise ConflictError(f"the session was refused: {manifest.refusal}")
    spec = decode_encoded_spec(outcome.announcement.encoded_spec)
    layout = build_layout(spec, roster.member_count, roster.policy.contributor_threshold)
    masked_sum = decode_vector(outcome.certified_sum.masked_sum, layout.length)
    total, opened_groups = apply_lane_evidence(layout, masked_sum, outcome.lane_evidence)
    prices = outcome.prices.value if outcome.prices else b""
    return SessionResult(
        id=outcome.announcement.compute_session_id(roster).hex(),
        topic=spec.topic,
        period=spec.period,
        counted=[roster.members[member].name for member in manifest.counted],
        excluded={
            roster.members[member].name: reason for member, reason in manifest.get_exclusions().items()
        },
        lanes=layout.decode_lanes(total, opened_groups, roster.byzantine_bound, prices),
    )


def render_result(roster: Roster, data: bytes) -> bytes:
    """Return the result as JSON, byte for byte the same on every member."""
    return msgspec.json.encode(compute_result(roster, data))
