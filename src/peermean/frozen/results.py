"""The result of an outcome of format 1 to 4."""

from peermean.frozen import version1
from peermean.frozen.sessions import read_slot_session, read_version2_session
from peermean.frozen.statistics.results import SessionResult
from peermean.frozen.statistics.spec import decode_encoded_spec
from peermean.frozen.structures import Version2Outcome, decode_outcome, get_opening, read_format_version
from peermean.membership.roster import Roster


def compute_result(roster: Roster, data: bytes) -> SessionResult:
    """Derive the result from the verified outcome `data`. Raise ConflictError for a refusal."""
    if read_format_version(data) == 1:
        return version1.compute_result(roster, data)
    outcome = decode_outcome(data)
    opening = get_opening(outcome)
    if isinstance(outcome, Version2Outcome):
        session, earlier_openings = read_version2_session(roster, outcome), outcome.progress.passes[:-1]
        lanes = session.decode_lanes(roster.byzantine_bound, opening.prices)
        protections = session.describe_protections()
    else:
        (plan, totals), earlier_openings = read_slot_session(roster, outcome), ()
        lanes = plan.decode_lanes(totals, roster.byzantine_bound, opening.prices)
        protections = plan.describe_protections(totals, opening.prices)
    spec = decode_encoded_spec(outcome.announcement.encoded_spec)
    return SessionResult(
        id=outcome.progress.session_id.hex(),
        topic=spec.topic,
        period=spec.period,
        counted=opening.list_counted_names(roster),
        excluded={roster.members[member].name: reason for member, reason in opening.exclusions},
        lanes=lanes,
        protections=protections,
        history_session=outcome.progress.history_id.hex() or None,
        counted_in_earlier_passes=[item.list_counted_names(roster) for item in earlier_openings],
    )
