"""The passes of a session: which vectors are added up, and what follows from their sums.

A pass is one run of the protocol over one layout. Passes may count different members, so every published
figure comes from the last one.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from peermean.crypto.field import FieldVector
from peermean.statistics.contribution import Limit
from peermean.statistics.layout import Layout, build_layout
from peermean.statistics.results import LaneResult, Protections
from peermean.statistics.spec import BooleanArray, SessionSpec
from peermean.statistics.submission import Submission

MAX_PASS_COUNT = 4


@dataclass(frozen=True, eq=False)
class PassTotals:
    """The sum of one finished pass, with `opened_groups` unmasked."""

    total: FieldVector
    opened_groups: BooleanArray


class Plan:
    """A deterministic function of its arguments. `passes` are always the finished passes, in order.

    `history` is empty, or what `summarize_history` returned for an earlier session of the topic.
    """

    def __init__(
        self,
        spec: SessionSpec,
        member_count: int,
        contributor_threshold: int,
        history: bytes,
        is_first_session: bool,
    ) -> None:
        self.spec = spec
        self._history = history
        self._layout = build_layout(spec, member_count, contributor_threshold)

    def build_next_layout(self, passes: Sequence[PassTotals]) -> Layout | None:
        """Return the layout of the pass after `passes`, or None if the session is finished."""
        return None if passes else self._layout

    def decode_lanes(
        self, passes: Sequence[PassTotals], byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        """Return the result of a finished session. `prices` is the proposal agreed in the last pass."""
        return self._layout.decode_lanes(passes[-1].total, passes[-1].opened_groups, byzantine_bound, prices)

    def describe_protections(self, passes: Sequence[PassTotals]) -> Protections:
        return Protections(self.spec.mode, self.spec.noise, pass_count=len(passes))

    def summarize_history(self, passes: Sequence[PassTotals]) -> bytes:
        """Return the `history` for the topic's next session."""
        return self._history

    def preview_limits(self, submission: Submission) -> list[Limit]:
        """Return the values of `submission` that the session is known to limit."""
        return []
