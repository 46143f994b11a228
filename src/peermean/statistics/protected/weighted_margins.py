"""Estimates the interval around a weighted mean that contains the mean under the true volumes and costs.

Only a grid shows on which side the heaviest members are. A band opens no such sum, because it would show the
largest carrier's cost in every period. It inherits the shift of the lane's last grid from the history. They
may have moved since, so its margin is at least a multiple of the worst case.
"""

import numpy as np

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.price_table.axis import SIGNS, convert_to_locations
from peermean.statistics.pricing.hidden_weights import CappedWeights, compute_shift_factors
from peermean.statistics.protected.figures import compute_statistic_columns
from peermean.statistics.protected.opening import OpenedClass
from peermean.statistics.protected.sums import ClassSums
from peermean.statistics.spec import FloatArray

# The members within a band's core are spread evenly over this many costs, which reach from their mean this
# share of the way to the nearer edge.
_CORE_POINT_COUNT, _CORE_REACH = 7, 0.9
# The share of the worst case that a margin has in addition to the measured shift.
_MEASURED_SHARE = 0.38
# The multiple of the worst case that a band's margin has at least. Rounding can understate that case.
_UNMEASURED_SHARE = 1.4
# A band's worst case is coarser and larger than a grid's, so the inherited shift needs less weight.
_INHERITED_BIAS_SHARE = 0.5
# Times `concentration_shares`, the multiple of the distance to the extreme cost that a band's margin has at
# least. The roundings of a single heavy member's cost and volume do not average out.
_CONCENTRATION_FACTOR = 3
# A limited member can have this many further mean weights, although the histogram shows none above the cap.
_HIDDEN_WEIGHT = 2


def read_volumes(item: OpenedClass) -> CappedWeights:
    sums, knots = item.sums, item.encoding.volume_knots.copy()
    counts = -np.diff(item.read_sums("volume knot"), axis=0, prepend=[sums.counts], append=0)
    caps = item.compute_next_caps("volume") if "volume" in sums.tiers else item.encoding.volume_knots[0]
    if sums.has_weighted_core("volume"):  # The first knot has all volumes up to the cap.
        knots[0] *= np.clip(1 - (sums.counts - sums.total_weights) / np.maximum(counts[0], 1), 0.05, 1)
    return CappedWeights(Distribution(knots, counts), caps)


def estimate_weighted_optimum(item: OpenedClass, persistent_noise: float) -> FloatArray:
    """Return the interval's two ends. Without volumes, it is that of `margin`."""
    sums = item.sums
    distances = compute_statistic_columns(item.encoding, sums, persistent_noise)["margin"]
    if "volume" in sums.weights:
        distances = _add_volume_errors(item, distances)
    ends: FloatArray = sums.weighted_means + SIGNS * distances
    return ends


def _add_volume_errors(item: OpenedClass, margins: FloatArray) -> FloatArray:
    """Return how far the optimum can be below the weighted mean, and above it."""
    sums, volumes = item.sums, read_volumes(item)
    margins = margins + _HIDDEN_WEIGHT * np.maximum(SIGNS * (sums.plain_means - sums.means), 0)
    worst_shifts, extreme_distances = _estimate_worst_shifts(sums, volumes)

    def add_worst_shifts(near_shares: FloatArray | float) -> FloatArray:
        shifts = compute_shift_factors(extreme_distances, near_shares) * worst_shifts
        squares: FloatArray = np.square(margins) + np.square(shifts) + np.square(sums.get_shifts("volume"))
        return np.sqrt(squares)

    heavy_costs = sums.means + item.heavy_shifts * sums.lane_class.compute_magnitudes(sums.means)
    biases: FloatArray = volumes.tier_shift_factors * np.maximum(
        SIGNS * (heavy_costs - sums.weighted_means), 0
    )
    distances = add_worst_shifts(_MEASURED_SHARE + volumes.concentration_shares)
    if "volume" in sums.tiers:
        return distances + biases
    cost_distances = _estimate_extreme_distances(sums)
    min_distances = np.maximum(
        add_worst_shifts(_UNMEASURED_SHARE),
        _CONCENTRATION_FACTOR * volumes.concentration_shares * cost_distances,
    )
    # After volumes have fallen far below the cap, they round to 0, and equal weights replace them.
    added_shares = 1 - sums.get_contributed_weights("volume") / sums.total_weights
    min_distances = np.maximum(min_distances, margins + added_shares * cost_distances)
    largest: FloatArray = np.maximum(distances + _INHERITED_BIAS_SHARE * biases, min_distances)
    return largest


def _estimate_extreme_distances(sums: ClassSums) -> FloatArray:
    """Return how far the lowest cost is below the weighted mean, and the highest above it."""
    costs = _estimate_costs(sums)
    offsets = np.where(costs.counts > 0, costs.locations - sums.weighted_means, 0)
    return np.stack([-offsets.min(axis=0), offsets.max(axis=0)])


def _estimate_worst_shifts(sums: ClassSums, volumes: CappedWeights) -> tuple[FloatArray, FloatArray]:
    """Return how far the volumes above the cap can move the weighted mean down, and up.

    The second array has the logarithmic distances to the lowest cost and to the highest.
    """
    distribution, lane_class = _estimate_costs(sums), sums.lane_class
    # A cost at an outermost knot can be anywhere up to the end of the range.
    costs = np.vstack([lane_class.bounds[0], distribution.locations[1:-1], lane_class.bounds[1]])
    assignments = volumes.assign_weights(distribution.counts)
    means = np.array([Distribution(costs, weights).compute_average(costs) for weights in assignments])
    locations, centers = (convert_to_locations(row, lane_class.min_magnitudes) for row in (costs, sums.means))
    offsets = np.where(distribution.counts > 0, locations - centers, 0)
    return means - distribution.compute_average(costs), np.stack([-offsets.min(axis=0), offsets.max(axis=0)])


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
