"""The sessions inside an instance."""

from collections.abc import Sequence

from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.frozen.histories import convert_version2_summary, is_version2_history
from peermean.frozen.interrupted.slots import InterruptedLayout
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.participant import Participant
from peermean.protocol.instance.results import SessionOpening, SessionProgress
from peermean.statistics.layout import Layout
from peermean.statistics.plan import PassTotals, Plan
from peermean.statistics.spec import SessionSpec, decode_encoded_spec


def create_plan(roster: Roster, spec: SessionSpec, history: bytes) -> Plan:
    if is_version2_history(history):
        history = convert_version2_summary(history, spec.lane_names, spec.bounds, spec.decimals)
    policy = roster.policy
    return Plan(
        spec,
        roster.member_count,
        policy.contributor_threshold,
        history,
        policy.session_policy.persistent_noise,
    )


class SessionPart:
    """A session's plan, and what has been decided about the session."""

    def __init__(self, roster: Roster, spec: SessionSpec, progress: SessionProgress) -> None:
        self.progress = progress
        self.plan = create_plan(roster, spec, progress.history)

    @property
    def layout(self) -> Layout:
        return self.plan.layout

    @property
    def opening_layout(self) -> Layout | InterruptedLayout:
        """The layout with which an instance opens the session's sum."""
        return self.layout

    @property
    def opening(self) -> SessionOpening:
        """Raises ConflictError if the session was refused."""
        if self.progress.opening is None:
            raise ConflictError(f"the session was refused: {self.progress.refusal}")
        return self.progress.opening

    @property
    def totals(self) -> PassTotals:
        return PassTotals.from_bytes(
            self.opening.total, self.opening.opened_groups, self.opening_layout.group_count
        )

    def add_opening(self, opening: SessionOpening) -> None:
        self.progress = replace(self.progress, opening=opening)


class InterruptedPart(SessionPart):
    """A session whose slot an earlier release has locked or decided.

    `layout` and `plan` are those of the current format, so only `plan.spec` applies to it.
    """

    def __init__(self, roster: Roster, encoded_spec: bytes, progress: SessionProgress) -> None:
        super().__init__(roster, decode_encoded_spec(encoded_spec), progress)
        self._layout = InterruptedLayout(roster, encoded_spec, progress.history, progress.format_version)

    @property
    def opening_layout(self) -> InterruptedLayout:
        return self._layout


class Batch:
    """The compiled layout of `parts`, which it consumes. Instances can reuse it until one has opened it."""

    def __init__(self, participants: tuple[Participant, ...], parts: Sequence[SessionPart]) -> None:
        self.parts = parts
        self.participants = participants
        self.layout = BatchLayout(
            [part.opening_layout for part in parts], [item.session_id for item in self.participants]
        )
        _ = self.layout.circuit.constraint_system  # Compiled at once, because that frees most of the layout.
