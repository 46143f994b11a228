"""A pass over bands: it opens its sums in one stage, unless the public counts show that the bands missed."""

import numpy as np

from peermean.crypto.field import FieldVector
from peermean.frozen.statistics.pricing.constraints import PriceConstraints
from peermean.frozen.statistics.pricing.joint_problem import decode_solution
from peermean.frozen.statistics.results import LaneResult
from peermean.frozen.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.frozen.statistics.vector.columns import build_lane_results
from peermean.frozen.statistics.vector.component import Totals
from peermean.frozen.statistics.version2.bands import Bands, compute_target_fills
from peermean.frozen.statistics.version2.encoding import BandEncoding
from peermean.frozen.statistics.version2.figures import COUNT_MARGIN, BandSums
from peermean.frozen.statistics.version2.misses import find_lanes_to_retry
from peermean.frozen.statistics.version2.packing import PackedVector

# A band widens or narrows by this factor per session if the share of clamped members is beyond these limits.
_STRETCH_FACTOR = 1.5
_MIN_OUTSIDE_SHARE, _MAX_OUTSIDE_SHARE = 0.1, 0.3
# This many claims to be clamped are ignored, because a wider band would serve a liar.
_IGNORED_CLAIM_COUNT = 2
_MAX_CAP_CHANGE = 4
# The weight of the previous count in the next one, so that a few omissions do not give a lane a thin lane's
# band. The lag is limited, because a count that is too high means too little noise.
_COUNT_MEMORY, _MAX_COUNT_LAG = 0.7, 2
# After a center moves by more than this fraction of a half-width, fewer members are expected inside.
# Otherwise liars that outnumber a lane's members would force more passes by dragging its band away.
_ORDINARY_STEP = 0.1


class BandPass:
    """Only the lanes `is_retriable` can cause another pass."""

    def __init__(
        self,
        spec: SessionSpec,
        member_count: int,
        contributor_threshold: int,
        bands: Bands,
        is_noisy: bool,
        is_retriable: BooleanArray,
    ) -> None:
        self.encoding = BandEncoding(spec, bands, is_noisy)
        self.vector = PackedVector(spec.lane_count, member_count, self.encoding.summands)
        self._bands = bands
        self._member_count = member_count
        self._contributor_threshold = contributor_threshold
        self._is_retriable = is_retriable
        self.spec, self.group_count = spec, spec.lane_count
        self._constraints = PriceConstraints(spec)

    def read_counts(self, partial_sum: FieldVector) -> IntegerArray:
        return self.vector.read_counts(partial_sum)

    def find_missed_lanes(self, partial_sum: FieldVector) -> BooleanArray:
        """Return the lanes that need new bands in another pass. If there is any, this pass opens nothing."""
        counts, threshold = self.read_counts(partial_sum), self._contributor_threshold
        return find_lanes_to_retry(self._bands, counts, threshold, self.encoding.is_noisy, self._is_retriable)

    def read_constraints(self, total: FieldVector, opened_groups: BooleanArray) -> PriceConstraints:
        return self._constraints.resolve_withheld_lanes(self._read_totals(total, opened_groups).is_published)

    def decode_legacy_lanes(
        self, total: FieldVector, opened_groups: BooleanArray, byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        sums = self._read_sums(total, opened_groups)
        columns = {}
        if self.spec.objective is not None:
            solution = decode_solution(self._constraints, prices) if prices else None
            columns = sums.read_cost(self._constraints).compute_columns(solution, 0)
            is_unsolved = np.isnan(columns["price"])
            columns["price_lower"] = np.where(is_unsolved, np.nan, self._constraints.min_prices)
            columns["price_upper"] = np.where(is_unsolved, np.nan, self._constraints.max_prices)
        columns = {name: column / self.spec.scale for name, column in columns.items()}
        columns |= sums.compute_columns(byzantine_bound)
        counts = self._estimate_counts(total, sums).astype(np.int64)
        return build_lane_results(self.spec.lane_names, counts, sums.totals.is_published, columns)

    def read_next_bands(self, total: FieldVector, opened_groups: BooleanArray) -> Bands:
        """Return the bands for the topic's next session."""
        bands, encoding = self._bands, self.encoding
        sums, inside_counts = self._read_sums(total, opened_groups), self.read_counts(total)
        counts = self._estimate_counts(total, sums)
        member_counts = sums.totals.counts + sums.sums["outside"]
        outside_shares = (sums.sums["outside"] - _IGNORED_CLAIM_COUNT) / member_counts
        stretches = bands.stretches * np.where(outside_shares > _MAX_OUTSIDE_SHARE, _STRETCH_FACTOR, 1)
        stretches /= np.where(outside_shares < _MIN_OUTSIDE_SHARE, _STRETCH_FACTOR, 1)
        caps = {}
        for name, scale in encoding.weight_scales.items():
            mean_weights = sums.sums[name] / (scale.multipliers * member_counts)
            caps[name] = np.maximum(
                mean_weights / compute_target_fills(counts), scale.limits / _MAX_CAP_CHANGE
            )
        centers = np.rint(sums.mean.compute_values())
        steps = np.abs(centers - bands.centers) / encoding.cost_scale.limits
        expected_counts = inside_counts.astype(np.float64) * np.clip(1 + _ORDINARY_STEP - steps, 0, 1)
        lags = np.clip(_COUNT_MEMORY * (bands.counts - counts), -_MAX_COUNT_LAG, _MAX_COUNT_LAG)
        smoothed_counts = counts + encoding.is_noisy * lags
        updated = Bands(centers, smoothed_counts, expected_counts, np.maximum(stretches, 1), caps)
        is_lost = bands.has_band & ~opened_groups & (2 * inside_counts <= bands.inside_counts)
        bands = bands.replace_lanes(sums.totals.is_published, updated)
        bands = bands.remove_lanes(is_lost).stretch_lanes(is_lost & (inside_counts > 0), _STRETCH_FACTOR)
        is_found = opened_groups & ~self._bands.has_band
        if is_found.any():
            found = encoding.search.estimate_bands(sums.sums, inside_counts, bands, counts)
            bands = bands.replace_lanes(is_found, found)
        return bands

    def _estimate_counts(self, total: FieldVector, sums: BandSums) -> FloatArray:
        counts = (self.read_counts(total) + sums.sums["outside"]) / (1 - self.encoding.omission_rates)
        return np.minimum(np.floor(counts + COUNT_MARGIN), self._member_count)

    def _read_totals(self, vector: FieldVector, opened_groups: BooleanArray) -> Totals:
        is_published = opened_groups & self._bands.has_band
        counts = np.where(is_published, self.read_counts(vector), 1)
        return Totals(vector, opened_groups[np.newaxis], is_published, counts)

    def _read_sums(self, total: FieldVector, opened_groups: BooleanArray) -> BandSums:
        totals, sums = self._read_totals(total, opened_groups), self.vector.read_sums(total, opened_groups)
        return BandSums(self.encoding, self._member_count, totals, sums)
