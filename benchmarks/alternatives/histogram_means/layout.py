"""The layout and the plan of a session whose lanes are histograms. One stage opens the lanes."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from benchmarks.alternatives.histogram_means.estimator import (
    Estimate,
    Knots,
    compute_band_locations,
    compute_grid_locations,
)
from benchmarks.alternatives.histogram_means.vector import HistogramVector
from peermean.crypto.circuit import BLINDING_LENGTH, Circuit, Witness
from peermean.statistics.contribution import Contribution
from peermean.statistics.histogram.geometric import compute_exponentials
from peermean.statistics.histogram.thresholds import round_to_knots
from peermean.statistics.layout import BLINDING_GROUP, Layout
from peermean.statistics.plan import Plan
from peermean.statistics.protected.inputs import MAX_PERSISTENT_DEVIATIONS, MemberInputs
from peermean.statistics.spec import IntegerArray
from peermean.statistics.submission import list_limits
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT, LaneColumns, build_lane_results
from peermean.statistics.vector.randomness import LaneRandomness
from peermean.statistics.vector.threshold import ContributorThreshold

_QUARTILE_SHARES = {"first_quartile": 0.25, "median": 0.5, "third_quartile": 0.75}
# The history's ratio for negative ranges, which this layout does not support, stores the stretch.
_STRETCH = "magnitude"


@dataclass(frozen=True)
class Variant:
    """`offsets` place a band's knots. `capacities` maps a class's largest hinted count to its capacity."""

    offsets: tuple[float, ...]
    capacities: dict[int, int]


VARIANTS = {
    "histogram": Variant((0.42, 0.85, 1.35, 2.1, 3.4), {48: 71, 140: 210}),
    "compact": Variant((0.65, 1.5, 3.2), {24: 34, 254: 1261}),
}


@dataclass(frozen=True)
class HistogramClass:
    lanes: IntegerArray
    knots: Knots
    capacity: int
    has_band: bool
    vector: HistogramVector


class HistogramLayout(Layout):
    """`bands` is the hint. A lane with a provisional band needs a grid."""

    def __init__(self, spec, member_count, contributor_threshold, bands, persistent_noise, variant):
        if spec.objective or spec.minimums.min() < 0 or not {"mean", "quartiles"} >= set(spec.statistics):
            raise ValueError("a histogram supports only mean and quartiles on ranges without negative costs")
        self.bands, self._bounds = bands, spec.bounds.astype(np.float64)
        self._contributor_threshold, self._persistent_noise = contributor_threshold, persistent_noise
        self.classes = list(self._create_classes(member_count, variant))
        vectors = [item.vector for item in self.classes]
        circuit = Circuit([block for vector in vectors for block in vector.build_blocks()], vectors[-1].end)
        groups = [vector.list_position_groups() for vector in vectors]
        position_groups = np.concatenate([*groups, np.full(BLINDING_LENGTH, BLINDING_GROUP)], dtype=np.int32)
        threshold = ContributorThreshold(contributor_threshold, spec.lane_count, member_count)
        super().__init__(spec, circuit, position_groups, spec.lane_count, None, threshold)

    def encode_costs(self, costs):
        """Return the witness of a liar that claims `costs` on every lane."""
        costs, knot_indexes = np.broadcast_to(costs, self.spec.lane_count), np.empty(self.spec.lane_count)
        for item in self.classes:
            prices = compute_exponentials(item.knots.locations)
            knot_indexes[item.lanes] = round_to_knots(prices, costs[item.lanes], 0.5)
        return self._encode_knots(np.ones(len(costs), bool), knot_indexes)

    def compute_contribution(self, submission, random_seed, member_secret):
        inputs = MemberInputs.from_submission(self.spec, submission, member_secret, self._persistent_noise)
        randomness = LaneRandomness(random_seed, self.spec)
        counts, costs, volumes, knot_indexes = np.ones((4, self.spec.lane_count))
        for item, prices in zip(self.classes, self._prices, strict=True):
            lanes, knots = item.lanes, item.knots
            indexes = round_to_knots(prices, inputs.costs[lanes], randomness.draw_fractions("cost")[lanes])
            rates = knots.omission_rates * (indexes == knots.center_indexes)
            counts[lanes] = inputs.present[lanes] & (randomness.draw_fractions("omission")[lanes] >= rates)
            costs[lanes], knot_indexes[lanes] = prices[indexes, np.arange(len(lanes))], indexes
        return Contribution(inputs.present, counts, costs, volumes, levels=knot_indexes)

    def create_extreme_witness(self):
        return self.encode_costs(np.inf)

    def create_extreme_contribution(self):
        ones, costs = np.ones((2, self.spec.lane_count))
        for item, prices in zip(self.classes, self._prices, strict=True):
            costs[item.lanes] = prices[-1]
        return Contribution(ones > 0, ones, costs, ones)

    def list_limits(self, submission):
        return list_limits(self.spec, submission)

    def read_counts(self, partial_sum):
        counts = np.empty(self.spec.lane_count, np.int64)
        for item in self.classes:
            counts[item.lanes] = item.vector.read_counts(partial_sum)
        return counts

    def select_groups(self, partial_sum, opened_groups):
        counts = self.read_counts(partial_sum)
        is_selected = (counts >= self._contributor_threshold) & ~opened_groups
        for item in self.classes:
            is_selected[item.lanes] &= counts[item.lanes] <= item.capacity
        return is_selected

    def estimate_classes(self, total, opened_groups) -> Iterator[tuple[HistogramClass, Estimate]]:
        """A closed lane gets one member on each knot, which keeps the formulas defined."""
        for item in self.classes:
            (counts,) = item.vector.read_histograms(total)
            yield item, Estimate(item.knots, np.where(opened_groups[item.lanes], counts, 1))

    def compute_figures(self, total, opened_groups):
        """Return the figures in fixed-point units, and the parts of the next hint."""
        merged, amplitude = {}, MAX_PERSISTENT_DEVIATIONS * self._persistent_noise
        for item, estimate in self.estimate_classes(total, opened_groups):
            counts, bounds = estimate.opened_counts, self._bounds[:, item.lanes]
            is_missed = item.has_band & (2 * counts[[0, -1]].max(axis=0) > counts.sum(axis=0))
            lower, upper = estimate.bound_honest_means(bounds, amplitude, LIAR_BOUND_COUNT)
            figures = {
                "mean": estimate.means,
                "plain_mean": estimate.plain_means,
                "honest_lower": lower,
                "honest_upper": upper,
                "is_published": opened_groups[item.lanes] & ~is_missed,
                "is_wide": estimate.find_wide_lanes(),
                "stretch": estimate.stretches,
                "estimated_count": estimate.estimated_counts,
            }
            if "quartiles" in self.spec.statistics:
                figures |= {
                    name: estimate.compute_quantile(share) for name, share in _QUARTILE_SHARES.items()
                }
            for name, values in figures.items():
                merged.setdefault(name, np.empty(self.spec.lane_count, values.dtype))[item.lanes] = values
        return merged

    def build_columns(self, total, opened_groups, figures):
        counts, is_published = self.read_counts(total), figures["is_published"]
        names = figures.keys() - {"is_published", "is_wide", "stretch", "estimated_count"}
        reasons = np.select(
            [is_published, opened_groups, counts >= self._contributor_threshold],
            [None, "outside_band", "too_many_contributors"],
            "too_few_contributors",
        )
        columns = {name: figures[name] / self.spec.scale for name in names}
        return LaneColumns(counts, is_published, columns, reasons.tolist())

    def decode_statistics(self, total, opened_groups, prices=b""):
        return self.build_columns(total, opened_groups, self.compute_figures(total, opened_groups))

    def decode_lanes(self, total, opened_groups, byzantine_bound, prices=b""):
        return build_lane_results(self.spec.lane_names, *self.decode_statistics(total, opened_groups))

    @cached_property
    def _prices(self):
        return [compute_exponentials(item.knots.locations) for item in self.classes]

    def _create_classes(self, member_count, variant) -> Iterator[HistogramClass]:
        bands, offset = self.bands, 0
        capacities = np.minimum([*variant.capacities.values(), member_count], member_count)
        band_capacities = capacities[np.searchsorted(list(variant.capacities), bands.peak_counts)]
        band_capacities *= bands.has_core  # 0 stands for a grid.
        for band_capacity in np.unique(band_capacities).tolist():
            lanes = np.flatnonzero(band_capacities == band_capacity)
            bounds, centers = self._bounds[:, lanes], bands.centers[lanes]
            if band_capacity:
                stretches = bands.get_caps(_STRETCH)[lanes]
                locations = compute_band_locations(bounds, centers, stretches, variant.offsets)
            else:
                locations = compute_grid_locations(bounds)
            capacity = band_capacity or member_count
            vector = HistogramVector(lanes, [len(locations)], capacity, member_count, offset)
            knots, offset = Knots.create(locations, centers, bands.counts[lanes]), vector.end
            yield HistogramClass(lanes, knots, capacity, band_capacity > 0, vector)

    def _encode_knots(self, is_counted, knot_indexes):
        witness = Witness(())
        for item in self.classes:
            witness.blocks += item.vector.build_witness_blocks(
                is_counted[item.lanes], [knot_indexes[item.lanes]]
            )
        return witness

    def _encode_submission(self, submission, random_seed, member_secret):
        contribution = self.compute_contribution(submission, random_seed, member_secret)
        return self._encode_knots(contribution.counts > 0, contribution.levels)

    def _read_cost(self, total, opened_groups):
        raise ValueError("a histogram has no objective")


class HistogramPlan(Plan):
    def __init__(self, variant, *arguments):
        super().__init__(*arguments)
        self._variant = variant

    @cached_property
    def layout(self):
        arguments = self.spec, self._member_count, self._contributor_threshold, self._history.read_bands()
        return HistogramLayout(*arguments, self._persistent_noise, self._variant)

    def summarize_history(self, totals, input_count, prices=b"", on_statistics=None):
        layout, bands = self.layout, self.layout.bands
        figures = layout.compute_figures(totals.total, totals.opened_groups)
        if on_statistics:
            on_statistics(layout.build_columns(totals.total, totals.opened_groups, figures))
        counts = figures["is_published"] * figures["estimated_count"]
        next_bands = replace(
            bands,
            centers=np.rint(figures["mean"]),
            counts=counts,
            peak_counts=counts * self._member_count / max(input_count, 1),
            caps={_STRETCH: figures["stretch"]},
            is_provisional=figures["is_wide"],
        )
        return self._history.encode_update(next_bands, totals.opened_groups)
