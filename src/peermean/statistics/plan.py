"""The passes of a session: which vectors are added up, and what follows from their sums.

A pass is one run of the protocol over one layout. Passes may count different members, so every published
figure comes from the last one. An exact session has one pass, and so has a protected one whose lanes all
have history; `protected.passes` describes the others.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from peermean.crypto.field import FieldVector
from peermean.statistics.contribution import Limit
from peermean.statistics.layout import ExactLayout, Layout, PublishingLayout
from peermean.statistics.protected.band_layout import BandLayout
from peermean.statistics.protected.bands import list_weight_ranges
from peermean.statistics.protected.encoding import BandEncoding
from peermean.statistics.protected.history import History
from peermean.statistics.protected.passes import MAX_PASS_COUNT as MAX_PASS_COUNT
from peermean.statistics.protected.passes import PassState, create_first_state
from peermean.statistics.protected.search_layout import SearchLayout
from peermean.statistics.results import LaneResult, Protections
from peermean.statistics.spec import BooleanArray, SessionSpec
from peermean.statistics.submission import Submission


@dataclass(frozen=True, eq=False)
class PassTotals:
    """The sum of one finished pass, with `opened_groups` unmasked."""

    total: FieldVector
    opened_groups: BooleanArray


class Plan:
    """A deterministic function of its arguments. `passes` are always the finished passes, in order.

    `history` is empty, or what `summarize_history` returned for an earlier session of the topic. A protected
    session has noise unless it `is_first_session` of the alliance, which nothing can be subtracted from.
    Even that one has noise from `first_noisy_pass_index` on.
    """

    def __init__(
        self,
        spec: SessionSpec,
        member_count: int,
        contributor_threshold: int,
        history: bytes,
        is_first_session: bool,
        first_noisy_pass_index: int | None = None,
    ) -> None:
        self.spec = spec
        self._member_count = member_count
        self._contributor_threshold = contributor_threshold
        self._encoded_history = history
        self._first_noisy_pass_index = 0 if history or not is_first_session else first_noisy_pass_index
        self._steps: dict[tuple[bytes, ...], tuple[PassState, SearchLayout | BandLayout] | None] = {}

    def has_noise(self, pass_index: int) -> bool:
        first_index = self._first_noisy_pass_index
        return self.spec.mode == "protected" and first_index is not None and pass_index >= first_index

    def build_next_layout(self, passes: Sequence[PassTotals]) -> Layout | None:
        """Return the layout of the pass after `passes`, or None if the session is finished."""
        if self.spec.mode == "exact":
            return None if passes else self._exact_layout
        step = self._get_step(passes)
        return None if step is None else step[1]

    def get_last_layout(self, passes: Sequence[PassTotals]) -> PublishingLayout:
        """Return the layout from which the result of a finished session follows."""
        layout = self.build_next_layout(passes[:-1])
        if self.build_next_layout(passes) is not None or not isinstance(layout, PublishingLayout):
            raise ValueError(f"the session does not end after {len(passes)} passes")
        return layout

    def decode_lanes(
        self, passes: Sequence[PassTotals], byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        """Return the result of a finished session. `prices` is the proposal agreed in the last pass."""
        layout = self.get_last_layout(passes)
        return layout.decode_lanes(passes[-1].total, passes[-1].opened_groups, byzantine_bound, prices)

    def describe_protections(self, passes: Sequence[PassTotals]) -> Protections:
        is_protected = self.spec.mode == "protected"
        return Protections(
            self.spec.mode,
            self.spec.noise,
            has_bands=is_protected,
            has_random_weights=self.has_noise(len(passes) - 1),
            has_volume_caps=is_protected and bool(list_weight_ranges(self.spec)),
            pass_count=len(passes),
            unapplied_constraints=self.get_last_layout(passes).list_unapplied_constraints(
                passes[-1].total, passes[-1].opened_groups
            ),
        )

    def summarize_history(self, passes: Sequence[PassTotals]) -> bytes:
        """Return the `history` for the topic's next session."""
        layout, total, opened_groups = (
            self.get_last_layout(passes),
            passes[-1].total,
            passes[-1].opened_groups,
        )
        if isinstance(layout, BandLayout):
            return self._history.encode_update(layout.read_next_bands(total, opened_groups), opened_groups)
        centers = self._exact_layout.read_centers(total, opened_groups)
        bands, is_published = self._history.read_bands(), ~np.isnan(centers)
        published = bands.move_centers(np.rint(centers), layout.read_counts(total).astype(np.float64))
        return self._history.encode_update(bands.replace_lanes(is_published, published), is_published)

    def preview_limits(self, submission: Submission) -> list[Limit]:
        """Return the values of `submission` that the session limits, as far as is known before it runs.

        A lane without history gets its band and caps only in the session; see `get_last_layout`.
        """
        if self.spec.mode == "exact":
            return self._exact_layout.list_limits(submission)
        state = self._first_state
        return BandEncoding(self.spec, state.bands, state.is_noisy).list_limits(submission)

    def count_lanes_without_band(self, submission: Submission) -> int:
        """Return how many submitted lanes of a protected session get their limits only when it runs."""
        return int((submission.present & ~self._first_state.bands.has_band).sum())

    @cached_property
    def _exact_layout(self) -> ExactLayout:
        return ExactLayout(self.spec, self._member_count, self._contributor_threshold)

    @cached_property
    def _history(self) -> History:
        return History(self.spec, self._encoded_history)

    @cached_property
    def _first_state(self) -> PassState:
        arguments = self._member_count, self._contributor_threshold, self._history, self.has_noise(0)
        return create_first_state(self.spec, *arguments)

    def _get_step(self, passes: Sequence[PassTotals]) -> tuple[PassState, SearchLayout | BandLayout] | None:
        key = tuple(item.total.tobytes() for item in passes)
        if key not in self._steps:
            state: PassState | None = self._first_state
            if passes:
                if (previous := self._get_step(passes[:-1])) is None:
                    raise ValueError(f"the session ends before pass {len(passes)}")
                state = previous[0].advance(previous[1], passes[-1].total, passes[-1].opened_groups)
                state = state and replace(state, is_noisy=self.has_noise(len(passes)))
            self._steps[key] = None if state is None else (state, state.build_layout())
        return self._steps[key]
