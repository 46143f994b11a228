"""Which vector a session adds up, given its topic's history, and what follows from the sum."""

from collections.abc import Callable
from dataclasses import replace
from functools import cached_property

import msgspec
import numpy as np

from peermean.statistics.contribution import Limit
from peermean.statistics.layout import ExactLayout
from peermean.statistics.protected.bands import Bands, list_weight_ranges
from peermean.statistics.protected.history import History
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.results import LaneResult, Protections
from peermean.statistics.spec import BooleanArray, SessionSpec
from peermean.statistics.submission import Submission
from peermean.statistics.vector.columns import LaneColumns
from peermean.statistics.vector.component import PassTotals as PassTotals
from peermean.statistics.vector.threshold import NO_LIGHT_MEMBERS, LightPopulation


class Plan:
    """A deterministic function of its arguments.

    `history` is empty, or what `summarize_history` returned for an earlier session of the topic. `prices` is
    always the agreed proposal for the linked lanes, if there is one.
    """

    exact_layout_type = ExactLayout
    protected_layout_type = ProtectedLayout
    history_type = History

    def __init__(
        self,
        spec: SessionSpec,
        member_count: int,
        contributor_threshold: int,
        history: bytes,
        persistent_noise: float,
        light: LightPopulation = NO_LIGHT_MEMBERS,
    ) -> None:
        self.spec = spec
        self._member_count = member_count
        self._contributor_threshold = contributor_threshold
        self.encoded_history = history
        self._persistent_noise = persistent_noise
        self._light = light

    @cached_property
    def layout(self) -> ExactLayout | ProtectedLayout:
        arguments, bands = (
            (self.spec, self._member_count, self._contributor_threshold),
            self._history.read_bands(),
        )
        if self.spec.mode == "exact":
            return self.exact_layout_type(*arguments, bands.prices, self._light)
        return self.protected_layout_type(*arguments, bands, self._persistent_noise, self._light)

    def decode_lanes(self, totals: PassTotals, byzantine_bound: int, prices: bytes = b"") -> list[LaneResult]:
        return self.layout.decode_lanes(totals.total, totals.opened_groups, byzantine_bound, prices)

    def describe_protections(self, totals: PassTotals, prices: bytes = b"") -> Protections:
        is_protected = self.spec.mode == "protected"
        protections = Protections(
            self.spec.mode,
            self.spec.noise,
            has_bands=is_protected,
            has_random_weights=is_protected,
            has_volume_caps=is_protected and bool(list_weight_ranges(self.spec)),
        )
        arguments = totals.total, totals.opened_groups, prices
        if self.layout.needs_price_agreement:
            constraints = self.layout.read_constraints(*arguments)
            protections = msgspec.structs.replace(
                protections,
                unapplied_constraints=constraints.list_unapplied_rows(),
                substitute_prices=constraints.describe_substitutes(),
            )
        if self.spec.objective is None or not self.spec.objective.constraints:
            return protections
        unapplied = set(protections.unapplied_constraints)
        labels = tuple(
            label for label in self.layout.read_binding_constraints(*arguments) if label not in unapplied
        )
        return msgspec.structs.replace(protections, binding_constraints=labels)

    def summarize_history(
        self,
        totals: PassTotals,
        input_count: int,
        prices: bytes = b"",
        on_statistics: Callable[[LaneColumns], None] | None = None,
    ) -> bytes:
        """Return the `history` for the topic's next session. `input_count` members were counted.

        `on_statistics` gets the value of `Layout.decode_statistics`, which shares half of its work with this.
        """
        layout, turnout = self.layout, max(input_count, 1) / self._member_count
        total, opened_groups = totals.total, totals.opened_groups
        if isinstance(layout, ProtectedLayout):
            arguments = layout.open_classes(total, opened_groups), total, opened_groups, prices
            if on_statistics:
                on_statistics(layout.compute_statistics(*arguments))
            return self._history.encode_update(layout.read_next_bands(*arguments, turnout), opened_groups)
        if on_statistics:
            on_statistics(layout.decode_statistics(total, opened_groups, prices))
        return self._history.encode_update(*self._read_exact_bands(layout, totals, prices, turnout))

    def preview_limits(self, submission: Submission) -> list[Limit]:
        return self.layout.list_limits(submission)

    def count_lanes_without_band(self, submission: Submission) -> int:
        """Return on how many submitted lanes only the result shows which values are limited."""
        if not isinstance(layout := self.layout, ProtectedLayout):
            return 0
        # A provisional band has no caps of weights.
        has_limits = layout.bands.has_core if list_weight_ranges(self.spec) else layout.bands.has_band
        return int((submission.present & ~has_limits).sum())

    @cached_property
    def _history(self) -> History:
        return self.history_type(self.spec, self.encoded_history)

    def _read_exact_bands(
        self, layout: ExactLayout, totals: PassTotals, prices: bytes, turnout: float
    ) -> tuple[Bands, BooleanArray]:
        """Return the next bands, and the lanes that the session confirms."""
        total, opened_groups = totals.total, totals.opened_groups
        bands, counts = self._history.read_bands(), layout.read_counts(total)
        centers = layout.read_centers(total, opened_groups)
        if self.spec.objective is not None:
            bands = replace(bands, published_prices=layout.read_prices(total, opened_groups, prices))
        is_published = is_moved = ~np.isnan(centers)
        is_unreliable = layout.find_unreliable_centers(total, opened_groups)
        if not (self.spec.needs_buckets or "mean" in self.spec.statistics):
            centers = layout.read_weighted_centers(total, opened_groups)
            is_published = is_unreliable = ~np.isnan(centers)
            is_moved = is_published & ~bands.has_core
        bands = replace(
            bands,
            centers=np.where(is_moved, np.rint(centers), bands.centers),
            counts=np.where(is_published, counts, bands.counts),
            peak_counts=counts / turnout,
            is_provisional=np.where(is_moved, is_unreliable, bands.is_provisional),
        )
        return bands, is_published
