"""Why a slot ends a session without a result: a cancellation, lost disks, or too few inputs."""

import math

import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.core.frames import Close
from peermean.protocol.core.quorum import MemberMask
from peermean.statistics.spec import SessionSpec

CANCELLATION_REASON = "cancelled by its organizer"
HALF_OPENED_REASON = "an upgrade interrupted it, and its sums may have been opened; announce another period"
LOST_SESSION_REASON = (
    "too many holders have lost or restored their disks, so its inputs must be submitted to a new session; "
    "if it was still open, its organizer's node announces one"
)
MIN_HISTORY_INPUT_RATIO = 0.5
"""A protected session needs this fraction of the inputs that any history has had."""


def describe_cancellation(cancellation: Close) -> str:
    return HALF_OPENED_REASON if cancellation.denial else CANCELLATION_REASON


def compute_min_input_count(roster: Roster, spec: SessionSpec) -> int:
    """A protected session needs more, because the counts of an early close reveal its members' lanes.

    Each input to a later pass counts on all lanes, so one below `contributor_threshold` would open none.
    """
    history_count = roster.policy.session_policy.min_history_share * roster.member_count
    is_protected = spec.mode == "protected"
    return max(
        roster.policy.minimum_inputs,
        math.ceil(MIN_HISTORY_INPUT_RATIO * history_count * is_protected),
        max(spec.later_pass.min_input_count, roster.policy.contributor_threshold) if spec.later_pass else 0,
    )


def find_eligible_members(roster: Roster, spec: SessionSpec) -> MemberMask | None:
    """Return the members that may count in a later pass, or None if `spec` is no such pass.

    No other honest member answers, so other inputs would only fill the turnout with noise that is not secret.
    """
    if spec.later_pass is None:
        return None
    is_eligible = np.zeros(roster.total_member_count, bool)
    names = set(spec.later_pass.members)
    members = roster.all_members if roster.protocol.has_light_passes else roster.members
    is_eligible[: len(members)] = [member.name in names for member in members]
    return is_eligible
