"""A session with the histories of its admission, and its opened sum."""

from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.frozen import version5
from peermean.frozen.histories import convert_version2_summary, is_version2_history
from peermean.frozen.version5.plan import Version5Plan
from peermean.membership.roster import Roster
from peermean.protocol.instance.results import SessionOpening, SessionProgress
from peermean.statistics.layout import Layout
from peermean.statistics.plan import PassTotals, Plan
from peermean.statistics.spec import SessionSpec
from peermean.statistics.vector.threshold import LightPopulation
from peermean.statistics.versions import FORMAT_VERSION

PLAN_TYPES: dict[int, type[Plan]] = {version5.FORMAT_VERSION: Version5Plan, FORMAT_VERSION: Plan}
"""By outcome format. A session keeps the format of its admission."""


def create_plan(
    roster: Roster, spec: SessionSpec, history: bytes, format_version: int = FORMAT_VERSION
) -> Plan:
    if is_version2_history(history):
        history = convert_version2_summary(history, spec.lane_names, spec.bounds, spec.decimals)
    policy, is_version5 = roster.policy, format_version == version5.FORMAT_VERSION
    liar_bound = roster.version5_light_liar_bound if is_version5 else roster.light_liar_bound
    return PLAN_TYPES[format_version](
        spec,
        roster.total_member_count,
        policy.contributor_threshold,
        history,
        policy.session_policy.persistent_noise,
        LightPopulation(len(roster.light_members), liar_bound),
    )


class SessionPart:
    """A session's plan, and what has been decided about the session."""

    def __init__(self, roster: Roster, spec: SessionSpec, progress: SessionProgress) -> None:
        self.progress = progress
        self.plan = create_plan(roster, spec, progress.history, progress.format_version)

    @property
    def layout(self) -> Layout:
        return self.plan.layout

    @property
    def opening(self) -> SessionOpening:
        """Raises ConflictError if the session was refused."""
        if self.progress.opening is None:
            raise ConflictError(f"the session was refused: {self.progress.refusal}")
        return self.progress.opening

    @property
    def totals(self) -> PassTotals:
        return PassTotals.from_bytes(self.opening.total, self.opening.opened_groups, self.layout.group_count)

    def add_opening(self, opening: SessionOpening) -> None:
        self.progress = replace(self.progress, opening=opening)
