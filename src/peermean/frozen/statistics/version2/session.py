"""A finished session of outcome format 2. Every published figure comes from its last pass."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from peermean.frozen.statistics.layout import ExactLayout
from peermean.frozen.statistics.results import LaneResult, Protections
from peermean.frozen.statistics.spec import SessionSpec
from peermean.frozen.statistics.vector.component import PassTotals
from peermean.frozen.statistics.version2.band_pass import BandPass
from peermean.frozen.statistics.version2.bands import list_weight_ranges
from peermean.frozen.statistics.version2.history import History
from peermean.frozen.statistics.version2.passes import create_first_state


class FinishedSession:
    """`passes` has the encoded total and opened groups of each pass."""

    def __init__(
        self,
        spec: SessionSpec,
        member_count: int,
        contributor_threshold: int,
        history: bytes,
        passes: Sequence[tuple[bytes, bytes]],
        first_noisy_index: int,
    ) -> None:
        self._spec, self._history, self._pass_count = spec, History(spec, history), len(passes)
        self._is_noisy = first_noisy_index < len(passes)
        self._layout: ExactLayout | BandPass
        if spec.mode == "exact":
            self._layout = ExactLayout(spec, member_count, contributor_threshold)
        else:
            state = create_first_state(
                spec, member_count, contributor_threshold, self._history, first_noisy_index == 0
            )
            for encoded in passes[:-1]:
                layout = state.build_layout()
                totals = PassTotals.from_bytes(*encoded, layout.group_count)
                if (next_state := state.advance(layout, totals.total, totals.opened_groups)) is None:
                    raise ValueError(f"the session ends before pass {len(passes)}")
                state = replace(next_state, is_noisy=next_state.index >= first_noisy_index)
            self._layout = state.build_band_layout()
        totals = PassTotals.from_bytes(*passes[-1], self._layout.group_count)
        self._total, self._opened_groups = totals.total, totals.opened_groups

    def decode_lanes(self, byzantine_bound: int, prices: bytes) -> list[LaneResult]:
        return self._layout.decode_legacy_lanes(self._total, self._opened_groups, byzantine_bound, prices)

    def describe_protections(self) -> Protections:
        is_protected = self._spec.mode == "protected"
        return Protections(
            self._spec.mode,
            self._spec.noise,
            has_bands=is_protected,
            has_random_weights=is_protected and self._is_noisy,
            has_volume_caps=is_protected and bool(list_weight_ranges(self._spec)),
            pass_count=self._pass_count,
            unapplied_constraints=self._list_unapplied_constraints(),
        )

    def _list_unapplied_constraints(self) -> tuple[str, ...]:
        if self._layout.spec.objective is None:
            return ()
        return self._layout.read_constraints(self._total, self._opened_groups).list_unapplied_rows()

    def summarize_history(self) -> bytes:
        layout, total, opened_groups = self._layout, self._total, self._opened_groups
        if isinstance(layout, BandPass):
            return self._history.encode_update(layout.read_next_bands(total, opened_groups), opened_groups)
        centers = layout.read_centers(total, opened_groups)
        bands, is_published = self._history.read_bands(), ~np.isnan(centers)
        published = bands.move_centers(np.rint(centers), layout.read_counts(total).astype(np.float64))
        return self._history.encode_update(bands.replace_lanes(is_published, published), is_published)
