"""The vector of a protected session. One stage opens the lanes with a sufficient public count."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from operator import attrgetter

import numpy as np

from peermean.crypto.circuit import BLINDING_LENGTH, Circuit, Witness
from peermean.crypto.field import FieldVector
from peermean.crypto.hashing import compute_digest
from peermean.statistics.contribution import Contribution, Limit
from peermean.statistics.layout import BLINDING_GROUP, Layout
from peermean.statistics.price_table.cost import ClassTable, PriceShifts, TableCost
from peermean.statistics.pricing.prices import ProtectedTotals, SummedCost
from peermean.statistics.protected.bands import (
    MIN_MAGNITUDE,
    Bands,
    WeightName,
    compute_min_magnitudes,
    get_unit_name,
    has_price_table,
    list_weight_ranges,
)
from peermean.statistics.protected.encoding import ClassEncoding
from peermean.statistics.protected.figures import (
    compute_columns,
    compute_counted_costs,
    compute_statistic_columns,
    count_limited_members,
)
from peermean.statistics.protected.inputs import MemberInputs
from peermean.statistics.protected.knots import LaneClass, classify_lanes
from peermean.statistics.protected.opening import OpenedClass, compute_next_bands, merge_columns
from peermean.statistics.protected.packing import ClassVector, Levels
from peermean.statistics.protected.quadratic_cost import WinsorizedCost
from peermean.statistics.results import LaneResult
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.submission import Submission, limit_submission, list_changes
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT, Columns, LaneColumns, build_lane_results
from peermean.statistics.vector.randomness import LaneRandomness
from peermean.statistics.vector.threshold import NO_LIGHT_MEMBERS, ContributorThreshold, LightPopulation

# Until a grid has shown the scale of a range with negative costs, steepness is measured at this ratio of it.
_UNKNOWN_MAGNITUDE_RATIO = 0.25
# If that magnitude changes by a larger factor, a further grid measures the unit of the slopes again.
_MAX_MAGNITUDE_CHANGE = 3


class ProtectedLayout(Layout):
    """`persistent_noise` is the standard deviation of each member's persistent factor."""

    def __init__(
        self,
        spec: SessionSpec,
        member_count: int,
        contributor_threshold: int,
        bands: Bands,
        persistent_noise: float,
        light: LightPopulation = NO_LIGHT_MEMBERS,
    ) -> None:
        self._weight_ranges = list_weight_ranges(spec)
        # Only a grid finds a cap or a unit, and shows how wide a band near 0 must be.
        cap_names = [get_unit_name(spec)] if has_price_table(spec) else list(self._weight_ranges)
        for name in cap_names:
            bands = bands.mark_provisional(bands.get_caps(name) == 0)
        min_magnitudes, has_magnitude = compute_min_magnitudes(spec), bands.get_caps("magnitude") > 0
        is_near_zero = np.maximum(np.abs(bands.centers), MIN_MAGNITUDE) < min_magnitudes
        bands = bands.mark_provisional(is_near_zero & ~has_magnitude)
        self._curve_magnitudes = _compute_curve_magnitudes(spec, bands)
        self.bands, self.persistent_noise = bands, persistent_noise
        self._member_count = member_count
        self.encodings: list[ClassEncoding] = []
        self._vectors: list[ClassVector] = []
        self._price_shifts: dict[bytes, list[PriceShifts | None]] = {}
        self._unstable_lanes: dict[bytes, BooleanArray] = {}
        offset = 0
        for lane_class in self._classify_lanes(spec):
            self.encodings.append(ClassEncoding(spec, lane_class, bands, contributor_threshold))
            self._vectors.append(ClassVector(lane_class, member_count, offset))
            offset = self._vectors[-1].end
        circuit = Circuit([block for vector in self._vectors for block in vector.build_blocks()], offset)
        groups = [vector.list_position_groups() for vector in self._vectors]
        position_groups = np.concatenate([*groups, np.full(BLINDING_LENGTH, BLINDING_GROUP)], dtype=np.int32)
        threshold = ContributorThreshold(contributor_threshold, spec.lane_count, member_count, light)
        super().__init__(spec, circuit, position_groups, spec.lane_count, bands.prices, threshold)

    def _classify_lanes(self, spec: SessionSpec) -> list[LaneClass]:
        return classify_lanes(spec, self._member_count, self.bands)

    def compute_contribution(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> Contribution:
        return self.describe_levels(
            self._compute_levels(submission, random_seed, member_secret), submission.present
        )

    def create_levels(self, costs: FloatArray | float, weight_share: float = 1) -> list[Levels]:
        """Return the levels of a liar that claims `costs`, and `weight_share` of the largest weight."""
        costs = np.broadcast_to(costs, self.spec.lane_count)
        return [item.create_levels(costs[item.lane_class.lanes], weight_share) for item in self.encodings]

    def encode_levels(self, levels: Sequence[Levels]) -> Witness:
        witness, counter_bits = Witness(()), np.empty(self.spec.lane_count, bool)
        for encoding, vector, class_levels in zip(self.encodings, self._vectors, levels, strict=True):
            witness.blocks += vector.build_witness_blocks(class_levels)
            counter_bits[encoding.lane_class.lanes] = vector.compute_counter_bits(class_levels)
        witness.blocks += self.threshold.build_witness_blocks(counter_bits)
        return witness

    def describe_levels(self, levels: Sequence[Levels], is_present: BooleanArray) -> Contribution:
        counts, costs, volumes, cost_levels, minimizers = np.ones((5, self.spec.lane_count))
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
            if (table := encoding.table) is not None:
                minimizers[lanes] = table.minimizer_knots[item.table["minimizer"], np.arange(len(lanes))]
                rows = table.caps * (item.table["slope"] / table.format.level_count - 1)
                slopes |= dict(zip(lanes.tolist(), rows.T, strict=True))
                prices |= dict(zip(lanes.tolist(), table.points.T, strict=True))
        caps = self.get_caps("volume") if self.spec.needs_volumes else None
        return Contribution(
            is_present, counts, costs, volumes, slopes or None, prices or None, caps, cost_levels, minimizers
        )

    def create_extreme_witness(self) -> Witness:
        return self.encode_levels(self.create_levels(np.inf))

    def create_extreme_contribution(self) -> Contribution:
        return self.describe_levels(self.create_levels(np.inf), np.ones(self.spec.lane_count, bool))

    def get_band_ends(self, classes: Sequence[OpenedClass] = ()) -> FloatArray:
        """Return the ends of each band. A lane without one has its range, or what `classes` applied."""
        ends = self.spec.bounds.astype(np.float64)
        for lane_class in (encoding.lane_class for encoding in self.encodings if encoding.has_band):
            prices = lane_class.prices[[lane_class.format.core.start, lane_class.format.core.stop]]
            ends[:, lane_class.lanes] = np.clip(prices, *lane_class.bounds)
        for encoding in (item for item in self.encodings if item.has_history and not item.has_band):
            lanes = encoding.lane_class.lanes
            ends[:, lanes] = encoding.lane_class.compute_band_ends(encoding.centers, self.bands.counts[lanes])
        for item in (item for item in classes if not item.encoding.has_band):
            ends[:, item.lanes[item.is_published]] = self._compute_applied_ends(item)[:, item.is_published]
        return ends

    def _compute_applied_ends(self, item: OpenedClass) -> FloatArray:
        """Return as which costs the ends of a grid's range count."""
        return np.array([compute_counted_costs(item.sums, costs) for costs in item.sums.lane_class.bounds])

    def _compute_counted_costs(self, item: OpenedClass, costs: FloatArray) -> FloatArray:
        return compute_counted_costs(item.sums, costs)

    def get_caps(self, name: WeightName, classes: Sequence[OpenedClass] = ()) -> FloatArray:
        """Return NaN on a lane without a band or with a provisional one, unless `classes` publish it.

        A band with a price table has no cap on weights either, because the table caps the slopes.
        """
        caps = np.clip(self.bands.get_caps(name), *self._weight_ranges[name])
        caps = np.where(self.bands.has_core & (not has_price_table(self.spec)), caps, np.nan)
        for item in (item for item in classes if name in item.sums.tiers):
            # The result mixes two tiers, so all weights from the higher one's cap count alike.
            tier_caps = item.encoding.compute_tier_caps(name, np.ceil(item.sums.tiers[name].tiers))
            caps[item.lanes[item.is_published]] = tier_caps[item.is_published]
        return caps

    def list_limits(self, submission: Submission, classes: Sequence[OpenedClass] = ()) -> list[Limit]:
        """Without the result's `classes`, this is a forecast. A curve is listed with its steepness."""
        spec, slopes = self.spec, submission.slopes
        costs = np.clip(submission.costs, *np.rint(self.get_band_ends()).astype(np.int64))
        for item in classes:
            counted_costs = self._compute_counted_costs(item, submission.costs[item.lanes].astype(np.float64))
            costs[item.lanes[item.is_published]] = np.rint(counted_costs[item.is_published])
        volumes = limit_submission(spec, submission).volumes
        if volumes is not None and spec.needs_volumes:
            volumes = np.fmin(volumes, np.ceil(self.get_caps("volume", classes))).astype(np.int64)
        if has_price_table(spec):
            steepness, caps = self._measure_steepness(submission), self._get_slope_caps(classes)
            if spec.needs_curves:
                submission = replace(submission, slopes=steepness[:, np.newaxis])
                slopes = np.fmin(steepness, caps)[:, np.newaxis]
            elif volumes is not None and spec.needs_volumes:
                factors = np.where(self.bands.has_core, np.minimum(caps / steepness, 1), 1)
                volumes = np.ceil(volumes * factors).astype(np.int64)
        return list_changes(spec, submission, Submission(submission.present, costs, volumes, slopes))

    def _measure_steepness(self, submission: Submission) -> FloatArray:
        curves = MemberInputs.from_submission(self.spec, submission, b"", 0, self._curve_magnitudes).curves
        return np.ones(self.spec.lane_count) if curves is None else curves.steepness

    def _get_slope_caps(self, classes: Sequence[OpenedClass]) -> FloatArray:
        """Return the cap of each table with hints, or else that of a curve's weight."""
        caps = (
            self.get_caps("steepness", classes)
            if self.spec.needs_curves
            else np.full(self.spec.lane_count, np.nan)
        )
        for encoding in self.encodings:
            if encoding.table is not None and encoding.table.format.has_hints:
                caps[encoding.lane_class.lanes] = encoding.table.caps
        return caps

    def read_counts(self, partial_sum: FieldVector) -> IntegerArray:
        counts = np.empty(self.spec.lane_count, np.int64)
        for encoding, vector in zip(self.encodings, self._vectors, strict=True):
            counts[encoding.lane_class.lanes] = vector.read_public_counts(partial_sum)
        return counts

    def select_groups(self, partial_sum: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        return (
            self.threshold.find_sufficient_lanes(partial_sum, self.read_counts(partial_sum)) & ~opened_groups
        )

    def open_classes(self, total: FieldVector, opened_groups: BooleanArray) -> list[OpenedClass]:
        """A result opens its sums several times, and finding the unstable prices takes most of the time."""
        key = (
            compute_digest("sums", total.tobytes(), opened_groups.tobytes())
            if has_price_table(self.spec)
            else b""
        )
        all_shifts = self._price_shifts.get(key) or [None] * len(self.encodings)
        classes = [
            OpenedClass(encoding, vector, self.bands, total, opened_groups, shifts)
            for encoding, vector, shifts in zip(self.encodings, self._vectors, all_shifts, strict=True)
        ]
        self._price_shifts = {key: [item.price_shifts for item in classes]}
        return classes

    def decode_lanes(
        self, total: FieldVector, opened_groups: BooleanArray, byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        classes = self.open_classes(total, opened_groups)
        liar_counts = self.threshold.count_light_liars(total, merge_columns(classes, attrgetter("counts")))
        columns = self._compute_price_columns(total, opened_groups, LIAR_BOUND_COUNT + liar_counts, prices)
        arguments = self.persistent_noise, self._member_count, byzantine_bound
        columns |= self._merge_figures(
            classes,
            lambda item: compute_columns(item.encoding, item.sums, *arguments, liar_counts[item.lanes]),
        )
        outside_counts = merge_columns(classes, lambda item: count_limited_members(item.sums).astype(int))
        return build_lane_results(
            self.spec.lane_names, *self._build_columns(classes, columns, prices, outside_count=outside_counts)
        )

    def decode_statistics(
        self, total: FieldVector, opened_groups: BooleanArray, prices: bytes = b""
    ) -> LaneColumns:
        return self.compute_statistics(self.open_classes(total, opened_groups), total, opened_groups, prices)

    def compute_statistics(
        self, classes: list[OpenedClass], total: FieldVector, opened_groups: BooleanArray, prices: bytes
    ) -> LaneColumns:
        figures = self._compute_price_columns(total, opened_groups, 0, prices) | self._merge_figures(
            classes, lambda item: compute_statistic_columns(item.encoding, item.sums, self.persistent_noise)
        )
        return self._build_columns(classes, figures, prices)

    def _merge_figures(
        self, classes: list[OpenedClass], compute: Callable[[OpenedClass], Columns]
    ) -> Columns:
        columns: Columns = {}
        for item in classes:
            for name, column in compute(item).items():
                columns.setdefault(name, np.empty(self.spec.lane_count))[item.lanes] = column
        return columns

    def _build_columns(
        self, classes: list[OpenedClass], figures: Columns, prices: bytes, **columns: FloatArray
    ) -> LaneColumns:
        """`figures` are in fixed-point units."""
        columns |= {name: column / self.spec.scale for name, column in figures.items()}
        reasons = self._list_solver_failures(prices)
        if "price" in figures:
            reasons[np.isnan(figures["price"]) & (reasons != "solver_failed")] = "unstable_price"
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
        cost = self._build_cost(total, opened_groups, classes)
        if has_price_table(self.spec):
            bands = self._remove_outdated_units(bands)
        return replace(bands, published_prices=self._describe_prices(cost, prices))

    def _remove_outdated_units(self, bands: Bands) -> Bands:
        """Near 0, a first session measures steepness at a guessed magnitude, and the unit depends on it."""
        magnitudes = np.stack([self._curve_magnitudes, _compute_curve_magnitudes(self.spec, bands)])
        magnitudes, name = np.maximum(np.abs(bands.centers), magnitudes), get_unit_name(self.spec)
        is_current = magnitudes.max(axis=0) <= _MAX_MAGNITUDE_CHANGE * magnitudes.min(axis=0)
        return replace(bands, caps=bands.caps | {name: bands.get_caps(name) * is_current})

    def _compute_levels(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> list[Levels]:
        if not member_secret:
            raise ValueError("a protected session needs a non-empty member_secret")
        inputs = MemberInputs.from_submission(
            self.spec, submission, member_secret, self.persistent_noise, self._curve_magnitudes
        )
        randomness = LaneRandomness(random_seed, self.spec)
        return [encoding.compute_levels(inputs, randomness) for encoding in self.encodings]

    def _encode_submission(self, submission: Submission, random_seed: bytes, member_secret: bytes) -> Witness:
        return self.encode_levels(self._compute_levels(submission, random_seed, member_secret))

    def _read_cost(self, total: FieldVector, opened_groups: BooleanArray) -> SummedCost:
        return self._build_cost(total, opened_groups, self.open_classes(total, opened_groups))

    def _build_cost(
        self, total: FieldVector, opened_groups: BooleanArray, classes: list[OpenedClass]
    ) -> SummedCost:
        counts, has_cost, has_price = (
            merge_columns(classes, attrgetter(name)) for name in ("counts", "has_cost", "has_price")
        )
        threshold, public_counts = self.threshold, self.read_counts(total)
        missing_counts = threshold.minimum - public_counts + threshold.count_light_liars(total, public_counts)
        totals = ProtectedTotals(
            total,
            opened_groups[np.newaxis],
            has_cost,
            np.where(has_cost, counts, 1),
            has_price,
            missing_counts,
            np.where(has_cost, merge_columns(classes, attrgetter("has_many_cancelled")), opened_groups),
        )
        arguments = self.spec, self._constraints, totals
        tables = [
            ClassTable(
                item.lanes,
                item.table,
                item.encoding.compute_factor_variances(self.persistent_noise),
                item.sums.remove_members(1, are_highest=True).magnitude_bounds,
                item.price_shifts,
            )
            for item in classes
            if item.table is not None and item.price_shifts is not None
        ]
        return (
            TableCost(*arguments, tables, self._unstable_lanes)
            if tables
            else WinsorizedCost(*arguments, classes, self.persistent_noise)
        )


def _compute_curve_magnitudes(spec: SessionSpec, bands: Bands) -> FloatArray:
    ratios = np.where(bands.get_caps("magnitude") > 0, 1, _UNKNOWN_MAGNITUDE_RATIO)
    return bands.scale_min_magnitudes(compute_min_magnitudes(spec) * ratios)
