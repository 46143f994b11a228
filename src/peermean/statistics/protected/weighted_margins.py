"""Estimates the interval around a weighted mean that contains the mean under the true volumes and costs."""

import numpy as np

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.price_table.axis import convert_to_locations
from peermean.statistics.pricing.hidden_weights import CappedWeights, compute_shift_factors
from peermean.statistics.protected.figures import compute_statistic_columns
from peermean.statistics.protected.opening import OpenedClass
from peermean.statistics.protected.sums import ClassSums
from peermean.statistics.spec import FloatArray

# The members within a band's core are spread evenly over this many costs, which reach from their mean this
# share of the way to the nearer edge.
_CORE_POINT_COUNT, _CORE_REACH = 7, 0.9


def read_volumes(item: OpenedClass) -> CappedWeights:
    sums, knots = item.sums, item.encoding.volume_knots.copy()
    counts = -np.diff(item.read_sums("volume knot"), axis=0, prepend=[sums.counts], append=0)
    caps = item.compute_next_caps("volume") if "volume" in sums.tiers else item.encoding.volume_knots[0]
    if sums.has_weighted_core("volume"):  # The first knot has all volumes up to the cap.
        knots[0] *= np.clip(1 - (sums.counts - sums.total_weights) / np.maximum(counts[0], 1), 0.05, 1)
    return CappedWeights(Distribution(knots, counts), caps)


def estimate_weighted_optimum(item: OpenedClass, persistent_noise: float) -> FloatArray:
    """Return the interval's two ends. Without volumes, it is that of `margin`."""
    sums, signs = item.sums, np.array([[-1.0], [1.0]])
    distances = compute_statistic_columns(item.encoding, sums, persistent_noise)["margin"]
    if "volume" in sums.weights:
        shifts = _estimate_volume_shifts(item)
        distances = np.sqrt(np.square(distances) + np.square(shifts) + np.square(sums.get_shifts("volume")))
    if "volume" in sums.tiers:
        tier_shifts = read_volumes(item).tier_shift_factors * sums.tiers["volume"].hidden_shifts
        distances = distances + np.maximum(signs * tier_shifts, 0)
    ends: FloatArray = sums.weighted_means + signs * distances
    return ends


def _estimate_volume_shifts(item: OpenedClass) -> FloatArray:
    """Return how far the volumes above the cap can lower the weighted mean, and raise it."""
    distribution, lane_class = _estimate_costs(item.sums), item.sums.lane_class
    # A cost at an outermost knot can be anywhere up to the end of the range.
    costs = np.vstack([lane_class.bounds[0], distribution.locations[1:-1], lane_class.bounds[1]])
    assignments = read_volumes(item).assign_weights(distribution.counts)
    means = np.array([Distribution(costs, volumes).compute_average(costs) for volumes in assignments])
    locations, centers = (
        convert_to_locations(row, lane_class.min_magnitudes) for row in (costs, item.sums.means)
    )
    offsets = np.where(distribution.counts > 0, locations - centers, 0)
    factors = compute_shift_factors(
        np.stack([-offsets.min(axis=0), offsets.max(axis=0)]), has_measured_shift="volume" in item.sums.tiers
    )
    shifts: FloatArray = factors * (means - distribution.compute_average(costs))
    return shifts


def _estimate_costs(sums: ClassSums) -> Distribution:
    """Return the contributors' costs. Of those within a core of one segment, the sums show only the mean."""
    knots, core, above = sums.lane_class.knots, sums.lane_class.format.core, sums.segments
    if len(core) != 1:
        return Distribution(knots, np.maximum(-np.diff(above, axis=0, prepend=[sums.counts], append=0), 0))
    row = core.start
    counts = np.maximum(-np.diff(np.delete(above, row, 0), axis=0, prepend=[sums.counts], append=0), 0)
    shares = np.clip((above[row] - above[row + 1]) / np.maximum(counts[row], 1), 0, 1)
    offsets = 2 * np.arange(_CORE_POINT_COUNT)[:, np.newaxis] / (_CORE_POINT_COUNT - 1) - 1
    shares = shares + _CORE_REACH * offsets * np.minimum(shares, 1 - shares)
    core_counts = np.tile(counts[row] / _CORE_POINT_COUNT, (_CORE_POINT_COUNT, 1))
    return Distribution(
        np.vstack([knots[:row], knots[row] + shares * sums.lane_class.widths[row], knots[row + 2 :]]),
        np.vstack([counts[:row], core_counts, counts[row + 1 :]]),
    )
