"""Checks the certificates of a version 1 outcome, and derives its result."""

from dataclasses import dataclass

import msgspec
import numpy as np

from peermean.crypto.field import MODULUS, FieldVector, add_vectors, decode_vector, encode_vector
from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import ConflictError
from peermean.frozen.certificates import find_uncovered_vertices, verify_quorum, verify_receipts
from peermean.frozen.statistics.layout import ExactLayout, Layout, build_layout
from peermean.frozen.statistics.results import SessionResult
from peermean.frozen.statistics.spec import BooleanArray, decode_encoded_spec
from peermean.frozen.version1.manifest import Manifest
from peermean.frozen.version1.shares import ShareOpener, require_condition
from peermean.frozen.version1.structures import CertifiedSum, Decision, GroupOpening, Outcome, VertexShares
from peermean.membership.roster import Roster

_COMMIT_PHASE = 2


@dataclass(frozen=True)
class VerifiedOutcome:
    session_id: bytes
    outcome: Outcome
    refusal: str | None
    counted: list[int]


class _Version(msgspec.Struct):
    format_version: int = 1


def is_version1(data: bytes) -> bool:
    """Return whether `data` claims to be a version 1 outcome."""
    try:
        return msgspec.msgpack.decode(data, type=_Version).format_version == 1
    except (ValueError, RecursionError):
        return False


def verify_outcome(roster: Roster, data: bytes) -> VerifiedOutcome:
    """Check every certificate in `data` against `roster`, or raise ProtocolViolationError."""
    try:
        return _verify_certificates(roster, msgspec.msgpack.decode(data, type=Outcome))
    except (ValueError, LookupError, RecursionError) as error:
        raise ProtocolViolationError(f"invalid outcome: {error}") from error


def compute_result(roster: Roster, data: bytes) -> SessionResult:
    """Derive the result from an outcome that has been verified. Raise ConflictError for a refusal."""
    outcome = msgspec.msgpack.decode(data, type=Outcome)
    manifest = Manifest(roster, outcome.decision.value)
    if outcome.certified_sum is None or outcome.lane_evidence is None:
        raise ConflictError(f"the session was refused: {manifest.describe_refusal()}")
    layout = _build_layout(roster, outcome)
    total, opened_groups, _ = _remove_lane_masks(layout, outcome.certified_sum, outcome.lane_evidence.stages)
    prices = outcome.prices.value if outcome.prices else b""
    return SessionResult(
        id=outcome.announcement.compute_session_id(roster).hex(),
        topic=layout.spec.topic,
        period=layout.spec.period,
        counted=[roster.members[member].name for member in manifest.counted],
        excluded=manifest.describe_exclusions(),
        lanes=layout.decode_legacy_lanes(total, opened_groups, roster.byzantine_bound, prices),
    )


def _build_layout(roster: Roster, outcome: Outcome) -> ExactLayout:
    spec = decode_encoded_spec(outcome.announcement.encoded_spec)
    return build_layout(spec, roster.member_count, roster.policy.contributor_threshold)


def _verify_certificates(roster: Roster, outcome: Outcome) -> VerifiedOutcome:
    require_condition(outcome.format_version == 1, f"unsupported format version {outcome.format_version}")
    require_condition(outcome.roster_id == roster.roster_id, "it belongs to another roster")
    session_id, announcement = outcome.announcement.compute_session_id(roster), outcome.announcement
    is_signed = announcement.organizer in roster.organizers and verify_signature(
        roster.members[announcement.organizer].signing_key, session_id, announcement.signature
    )
    require_condition(is_signed, "the announcement is not signed by an organizer of this roster")
    # The commit comes first, because it vouches for the specification and the manifest.
    _verify_commit(roster, session_id, "manifest", outcome.decision)
    manifest = Manifest(roster, outcome.decision.value)
    verified = VerifiedOutcome(session_id, outcome, manifest.describe_refusal(), manifest.counted)
    if verified.refusal is not None:
        parts = outcome.certified_sum, outcome.lane_evidence, outcome.prices
        require_condition(not any(parts), "the session was refused, but has a sum")
        return verified
    if outcome.certified_sum is None or outcome.lane_evidence is None:
        raise ValueError("it has no certified sum")
    layout = _build_layout(roster, outcome)
    _verify_sum(session_id, layout, manifest, outcome.certified_sum)
    _, _, stage_groups = _remove_lane_masks(layout, outcome.certified_sum, outcome.lane_evidence.stages)
    for groups, openings in zip(stage_groups, outcome.lane_evidence.stages, strict=True):
        for issuer, opening in zip(manifest.columns.lane_mask_issuers, openings, strict=True):
            _verify_opening(session_id, layout, manifest, issuer, groups, opening)
    require_condition(layout.needs_price_agreement == bool(outcome.prices), "prices do not fit the objective")
    if outcome.prices is not None:
        _verify_commit(roster, session_id, "prices", outcome.prices)
    return verified


def _verify_commit(roster: Roster, session_id: bytes, role: str, decision: Decision) -> None:
    value_digest = compute_digest("consensus value", decision.value)
    statement = compute_digest("consensus vote", session_id, role, decision.view, _COMMIT_PHASE, value_digest)
    require_condition(verify_quorum(roster, statement, decision.certificate), f"no quorum for the {role}")


def _verify_sum(session_id: bytes, layout: Layout, manifest: Manifest, certified: CertifiedSum) -> None:
    """A voter vouches for the rows of its neighbors. A row with too few such votes is opened from shares."""
    roster, certificate = manifest.roster, certified.certificate
    candidate_digest = compute_digest("audit candidate", session_id, manifest.digest, certified.masked_sum)
    digests = candidate_digest, compute_digest("audit table", certified.rows)
    is_certified = digests == (certificate.candidate_digest, certificate.table_digest)
    is_certified &= verify_quorum(roster, compute_digest("audit vote", *digests), certificate.quorum)
    require_condition(is_certified, "no quorum for the sum")
    compute_row = layout.circuit.create_challenge(candidate_digest).compute_fingerprint
    expected_total = compute_row(decode_vector(certified.masked_sum, layout.length))
    rows = decode_vector(certified.rows, roster.member_count * len(expected_total))
    rows = rows.reshape(roster.member_count, -1)
    is_dealer = np.isin(np.arange(roster.member_count), list(manifest.dealing_digests))
    total = rows[is_dealer].sum(axis=0, dtype=np.uint64) % MODULUS
    require_condition(np.array_equal(total, expected_total), "the audit table does not add up to the sum")
    vertices = find_uncovered_vertices(roster, certificate.quorum, is_dealer)
    require_condition(len(vertices) == len(certificate.evidence), "an uncovered vertex lacks evidence")
    opener = ShareOpener(session_id, layout, manifest)
    for vertex, evidence in zip(vertices, certificate.evidence, strict=True):
        value = opener.open_vertex(
            vertex, decode_peer_data(evidence, msgspec.msgpack.Decoder(VertexShares), "shares")
        )
        require_condition(np.array_equal(compute_row(value), rows[vertex]), f"audit row {vertex} is wrong")


def _verify_opening(
    session_id: bytes,
    layout: Layout,
    manifest: Manifest,
    issuer: int,
    groups: BooleanArray,
    opening: GroupOpening,
) -> None:
    if opening.proof is None:
        parts = session_id, manifest.digest, issuer, np.packbits(groups).tobytes(), opening.values
        is_valid = verify_receipts(
            manifest.roster, issuer, compute_digest("lane opening", *parts), opening.receipts
        )
    else:
        mask = ShareOpener(session_id, layout, manifest).open_groups(issuer, opening.proof, groups)
        is_valid = encode_vector(mask[_select_positions(layout, groups)]) == opening.values
    require_condition(is_valid, f"the lane opening of member {issuer} is wrong")


def _remove_lane_masks(
    layout: Layout, certified: CertifiedSum, stages: list[list[GroupOpening]]
) -> tuple[FieldVector, BooleanArray, list[BooleanArray]]:
    """Return the total, the opened groups, and the groups of each stage."""
    total = decode_vector(certified.masked_sum, layout.length).copy()
    opened_groups = np.zeros(layout.group_count, np.bool_)
    stage_groups: list[BooleanArray] = []
    while (groups := layout.select_groups(total, opened_groups) & ~opened_groups).any():
        positions = _select_positions(layout, groups)
        for opening in stages[len(stage_groups)]:
            total[positions] = add_vectors(
                total[positions], decode_vector(opening.values, int(positions.sum()))
            )
        opened_groups = opened_groups | groups
        stage_groups.append(groups)
    return total, opened_groups, stage_groups


def _select_positions(layout: Layout, groups: BooleanArray) -> BooleanArray:
    return np.isin(layout.position_groups, np.flatnonzero(groups))
