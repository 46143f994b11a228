"""Rebuilds the layout and the sums of a session of format 2, 3 or 4."""

from peermean.frozen.statistics.plan import PassTotals, Plan
from peermean.frozen.statistics.spec import decode_encoded_spec
from peermean.frozen.statistics.version2.session import FinishedSession
from peermean.frozen.structures import SlotOutcome, Version2Outcome, get_opening
from peermean.membership.roster import Roster


def create_plan(roster: Roster, encoded_spec: bytes, history: bytes, format_version: int) -> Plan:
    return Plan(
        decode_encoded_spec(encoded_spec),
        roster.member_count,
        roster.policy.contributor_threshold,
        history,
        roster.policy.session_policy.persistent_noise,
        format_version,
    )


def read_slot_session(roster: Roster, outcome: SlotOutcome) -> tuple[Plan, PassTotals]:
    """Raise ConflictError for a refusal."""
    opening, history = get_opening(outcome), outcome.progress.history
    plan = create_plan(roster, outcome.announcement.encoded_spec, history, outcome.format_version)
    return plan, PassTotals.from_bytes(opening.total, opening.opened_groups, plan.layout.group_count)


def read_version2_session(roster: Roster, outcome: Version2Outcome) -> FinishedSession:
    """An alliance's first session had no noise, unless its passes counted different members."""
    progress = outcome.progress
    noisy_index = progress.first_noisy_pass_index if progress.is_first_session and not progress.history else 0
    return FinishedSession(
        decode_encoded_spec(outcome.announcement.encoded_spec),
        roster.member_count,
        roster.policy.contributor_threshold,
        progress.history,
        [(item.total, item.opened_groups) for item in progress.passes],
        len(progress.passes) if noisy_index is None else noisy_index,
    )
