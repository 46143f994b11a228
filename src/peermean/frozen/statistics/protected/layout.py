"""The vector of a protected session. One stage opens the lanes with a sufficient public count."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from operator import attrgetter

import numpy as np

from peermean.crypto.circuit import BLINDING_LENGTH, Circuit
from peermean.crypto.field import FieldVector
from peermean.frozen.statistics.contribution import Contribution, Limit
from peermean.frozen.statistics.layout import BLINDING_GROUP, Layout
from peermean.frozen.statistics.pricing.prices import SummedCost
from peermean.frozen.statistics.protected.bands import (
    MIN_MAGNITUDE,
    Bands,
    WeightName,
    compute_min_magnitudes,
    list_weight_ranges,
)
from peermean.frozen.statistics.protected.costs import build_cost
from peermean.frozen.statistics.protected.encoding import ClassEncoding
from peermean.frozen.statistics.protected.figures import (
    compute_columns,
    count_limited_members,
)
from peermean.frozen.statistics.protected.inputs import MemberInputs
from peermean.frozen.statistics.protected.knots import classify_lanes
from peermean.frozen.statistics.protected.opening import OpenedClass, compute_next_bands, merge_columns
from peermean.frozen.statistics.protected.packing import ClassVector, Levels
from peermean.frozen.statistics.protected.shapes import SHAPE_OFFSETS, SHAPE_SLOPES
from peermean.frozen.statistics.results import LaneResult
from peermean.frozen.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.frozen.statistics.submission import Submission, limit_submission, list_changes
from peermean.frozen.statistics.vector.columns import Columns, LaneColumns, build_lane_results
from peermean.frozen.statistics.vector.component import Totals
from peermean.frozen.statistics.vector.randomness import LaneRandomness
from peermean.frozen.statistics.versions import LEGACY_FORMAT_VERSION


class ProtectedLayout(Layout):
    """`persistent_noise` is the standard deviation of each member's persistent factor."""

    def __init__(
        self,
        spec: SessionSpec,
        member_count: int,
        contributor_threshold: int,
        bands: Bands,
        persistent_noise: float,
        format_version: int,
    ) -> None:
        self._is_legacy = format_version == LEGACY_FORMAT_VERSION
        self._weight_ranges = list_weight_ranges(spec, self._is_legacy)
        for name in self._weight_ranges:  # Only a grid finds a cap.
            is_unknown = bands.get_caps(name) == 0
            bands = bands.remove_lanes(is_unknown) if self._is_legacy else bands.mark_provisional(is_unknown)
        if not self._is_legacy:  # Only a grid shows how wide a band near 0 must be.
            is_near_zero = np.maximum(np.abs(bands.centers), MIN_MAGNITUDE) < compute_min_magnitudes(spec)
            bands = bands.mark_provisional(is_near_zero & (bands.get_caps("magnitude") == 0))
        self.bands, self.persistent_noise = bands, persistent_noise
        self._member_count = member_count
        self._contributor_threshold = max(contributor_threshold, 1)
        self.encodings: list[ClassEncoding] = []
        self._vectors: list[ClassVector] = []
        offset = 0
        for lane_class in classify_lanes(spec, member_count, bands, self._is_legacy):
            self.encodings.append(ClassEncoding(spec, lane_class, bands, contributor_threshold))
            self._vectors.append(ClassVector(lane_class, member_count, offset))
            offset = self._vectors[-1].end
        circuit = Circuit([block for vector in self._vectors for block in vector.build_blocks()], offset)
        groups = [vector.list_position_groups() for vector in self._vectors]
        position_groups = np.concatenate([*groups, np.full(BLINDING_LENGTH, BLINDING_GROUP)], dtype=np.int32)
        super().__init__(spec, circuit, position_groups, spec.lane_count, bands.prices, self._is_legacy)

    def compute_contribution(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> Contribution:
        return self.describe_levels(
            self._compute_levels(submission, random_seed, member_secret), submission.present
        )

    def describe_levels(self, levels: Sequence[Levels], is_present: BooleanArray) -> Contribution:
        counts, costs, volumes, cost_levels, steepness = np.ones((5, self.spec.lane_count))
        shapes = np.ones((len(SHAPE_OFFSETS), self.spec.lane_count))
        slopes: dict[int, FloatArray] = {}
        prices: dict[int, FloatArray] = {}
        for encoding, item in zip(self.encodings, levels, strict=True):
            lane_class, lanes = encoding.lane_class, encoding.lane_class.lanes
            counts[lanes], cost_levels[lanes] = item.is_counted, item.costs
            costs[lanes] = lane_class.integrate_shares(lane_class.compute_shares(item.costs))
            if encoding.has_band and "volume" in item.weights:
                volumes[lanes] = (
                    encoding.caps["volume"] * item.weights["volume"] / lane_class.format.weight_steps
                )
            if lane_class.format.has_shapes:
                shapes[:, lanes] = SHAPE_SLOPES[item.slopes]
                steepness[lanes] = item.weights["steepness"][0] / lane_class.format.weight_steps
            if lane_class.format.has_slopes:
                rows = encoding.describe_slopes(item, costs[lanes])
                slopes |= dict(zip(lanes.tolist(), rows.T, strict=True))
                prices |= dict(zip(lanes.tolist(), lane_class.prices.T, strict=True))
        caps = self.get_caps("volume") if self.spec.needs_volumes else None
        return Contribution(
            is_present,
            counts,
            costs,
            volumes,
            slopes or None,
            prices or None,
            caps,
            cost_levels,
            shapes,
            steepness,
        )

    def get_band_ends(self, classes: Sequence[OpenedClass] = ()) -> FloatArray:
        """Return the ends of each band. A lane without one has its range, or a band around its mean."""
        ends = self.spec.bounds.astype(np.float64)
        for lane_class in (encoding.lane_class for encoding in self.encodings if encoding.has_band):
            prices = lane_class.prices[[lane_class.format.core.start, lane_class.format.core.stop]]
            ends[:, lane_class.lanes] = np.clip(prices, *lane_class.bounds)
        for encoding in (item for item in self.encodings if item.has_history and not item.has_band):
            lanes = encoding.lane_class.lanes
            ends[:, lanes] = encoding.lane_class.compute_band_ends(encoding.centers, self.bands.counts[lanes])
        for item in (item for item in classes if not item.encoding.has_band):
            applied_ends = item.sums.lane_class.compute_band_ends(item.sums.means, item.sums.counts)
            ends[:, item.lanes[item.is_published]] = applied_ends[:, item.is_published]
        return ends

    def get_caps(self, name: WeightName, classes: Sequence[OpenedClass] = ()) -> FloatArray:
        """Return NaN on a lane without a band or with a provisional one, unless `classes` publish it."""
        caps = np.clip(self.bands.get_caps(name), *self._weight_ranges[name])
        caps = np.where(self.bands.has_core, caps, np.nan)
        for item in (item for item in classes if name in item.sums.tiers and not self._is_legacy):
            # The result mixes two tiers, so all weights from the higher one's cap count alike.
            tier_caps = item.encoding.compute_tier_caps(name, np.ceil(item.sums.tiers[name].tiers))
            caps[item.lanes[item.is_published]] = tier_caps[item.is_published]
        return caps

    def list_limits(self, submission: Submission, classes: Sequence[OpenedClass] = ()) -> list[Limit]:
        """Without the result's `classes`, this is a forecast. A curve is listed with its steepness.

        The report of an outcome of format 3 stays as its release gave it.
        """
        spec, slopes = self.spec, submission.slopes
        costs = np.clip(submission.costs, *np.rint(self.get_band_ends(classes)).astype(np.int64))
        for item in (item for item in classes if item.encoding.has_band and not self._is_legacy):
            counted_costs = _compute_counted_costs(item, submission.costs[item.lanes].astype(np.float64))
            costs[item.lanes[item.is_published]] = np.rint(counted_costs[item.is_published])
        volumes = limit_submission(spec, submission).volumes
        if volumes is not None and spec.needs_volumes:
            volumes = np.fmin(volumes, np.ceil(self.get_caps("volume", classes))).astype(np.int64)
        if slopes is not None and spec.needs_curves:
            weights = MemberInputs.from_submission(spec, submission, b"", 0, self._is_legacy).weights
            if not self._is_legacy:
                slopes = weights["steepness"][:, np.newaxis]
                submission = replace(submission, slopes=slopes)
            factors = np.fmin(self.get_caps("steepness", classes) / weights["steepness"], 1)
            slopes = slopes * factors[:, np.newaxis]
        return list_changes(spec, submission, Submission(submission.present, costs, volumes, slopes))

    def read_counts(self, partial_sum: FieldVector) -> IntegerArray:
        counts = np.empty(self.spec.lane_count, np.int64)
        for encoding, vector in zip(self.encodings, self._vectors, strict=True):
            counts[encoding.lane_class.lanes] = vector.read_public_counts(partial_sum)
        return counts

    def select_groups(self, partial_sum: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        return (self.read_counts(partial_sum) >= self._contributor_threshold) & ~opened_groups

    def open_classes(self, total: FieldVector, opened_groups: BooleanArray) -> list[OpenedClass]:
        pairs = zip(self.encodings, self._vectors, strict=True)
        return [OpenedClass(*pair, self.bands, total, opened_groups) for pair in pairs]

    def decode_lanes(
        self, total: FieldVector, opened_groups: BooleanArray, byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        classes = self.open_classes(total, opened_groups)
        columns: Columns = self._compute_price_columns(total, opened_groups, 0, prices)
        if columns:
            is_unsolved = np.isnan(columns["price"])
            columns["price_lower"] = np.where(is_unsolved, np.nan, self.constraints.min_prices)
            columns["price_upper"] = np.where(is_unsolved, np.nan, self.constraints.max_prices)
        arguments = self.persistent_noise, self._member_count, byzantine_bound
        columns |= self._merge_figures(
            classes, lambda item: compute_columns(item.encoding, item.sums, *arguments)
        )
        outside_counts = merge_columns(classes, lambda item: count_limited_members(item.sums).astype(int))
        return build_lane_results(
            self.spec.lane_names, *self._build_columns(classes, columns, outside_count=outside_counts)
        )

    def _merge_figures(
        self, classes: list[OpenedClass], compute: Callable[[OpenedClass], Columns]
    ) -> Columns:
        columns: Columns = {}
        for item in classes:
            for name, column in compute(item).items():
                columns.setdefault(name, np.empty(self.spec.lane_count))[item.lanes] = column
        return columns

    def _build_columns(
        self, classes: list[OpenedClass], figures: Columns, **columns: FloatArray
    ) -> LaneColumns:
        """`figures` are in fixed-point units."""
        columns |= {name: column / self.spec.scale for name, column in figures.items()}
        reasons = np.full(self.spec.lane_count, None)
        for item in classes:
            for reason, is_withheld in reversed(item.withheld.items()):
                reasons[item.lanes[is_withheld]] = reason
        counts, is_published = (
            merge_columns(classes, attrgetter(name)) for name in ("counts", "is_published")
        )
        return LaneColumns(counts, is_published, columns, reasons.tolist())

    def read_next_bands(
        self,
        classes: list[OpenedClass],
        total: FieldVector,
        opened_groups: BooleanArray,
        prices: bytes,
        turnout: float,
    ) -> Bands:
        """Return the bands for the topic's next session. `turnout` is the share of members with an input."""
        bands = compute_next_bands(self.bands, classes, turnout)
        if self.spec.objective is None:
            return bands
        cost = self._build_cost(total, opened_groups, classes, has_bounds=False)
        return replace(bands, published_prices=self._compute_prices(cost, prices))

    def _compute_levels(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> list[Levels]:
        if not member_secret:
            raise ValueError("a protected session needs a non-empty member_secret")
        inputs = MemberInputs.from_submission(
            self.spec, submission, member_secret, self.persistent_noise, self._is_legacy
        )
        randomness = LaneRandomness(random_seed, self.spec)
        return [encoding.compute_levels(inputs, randomness) for encoding in self.encodings]

    def read_cost(self, total: FieldVector, opened_groups: BooleanArray) -> SummedCost:
        return self._build_cost(total, opened_groups, self.open_classes(total, opened_groups))

    def _build_cost(
        self,
        total: FieldVector,
        opened_groups: BooleanArray,
        classes: list[OpenedClass],
        has_bounds: bool = True,
    ) -> SummedCost:
        counts, has_price = (merge_columns(classes, attrgetter(name)) for name in ("counts", "has_price"))
        totals = Totals(total, opened_groups[np.newaxis], has_price, np.where(has_price, counts, 1))
        return build_cost(self.spec, self.constraints, totals, classes, has_bounds)


def _compute_counted_costs(item: OpenedClass, costs: FloatArray) -> FloatArray:
    """Add to `costs` their shares of what winsorizing changed in each segment of a band."""
    sums, lane_class = item.sums, item.sums.lane_class
    knots, core, changes = lane_class.knots, lane_class.format.core, sums.winsorized - sums.segments
    lowered_shares = np.maximum(-changes, 0) / np.maximum(sums.segments, 1e-9)
    raised_shares = np.maximum(changes, 0) / np.maximum(sums.counts - sums.segments, 1e-9)
    # No contributor reached these outer segments, so a cost there was omitted or rounded inward.
    lowered_shares[core.stop :][sums.segments[core.stop :] == 0] = 1
    raised_shares[: core.start][sums.segments[: core.start] == sums.counts] = 1
    positions = np.clip(costs, knots[:-1], knots[1:])
    shifts = (knots[1:] - positions) * raised_shares - (positions - knots[:-1]) * lowered_shares
    counted_costs: FloatArray = np.clip(costs, knots[0], knots[-1]) + shifts.sum(axis=0)
    return counted_costs
