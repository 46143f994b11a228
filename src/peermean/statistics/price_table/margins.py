"""Estimates the interval around a table's price that contains the optimum of the members' true costs.

Three errors separate the two. The cap and the window cut slopes, which the table of the excess restores. The
limit on the steepness hides weight, which the survey bounds. And each member has noise. The constants were
fitted on generated markets; journal/price-table.md has the coverage on others.
"""

import numpy as np

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.price_table.axis import SIGNS, convert_to_prices
from peermean.statistics.price_table.opened import OpenedTable
from peermean.statistics.price_table.survey import QUARTILE_DISTANCE
from peermean.statistics.pricing.hidden_weights import CappedWeights, compute_shift_factors
from peermean.statistics.pricing.piecewise import find_crossings, interpolate_values
from peermean.statistics.spec import FloatArray

_DEVIATION_COUNT = 2.1
# The excess is capped too, so the optimum is a little beyond its root.
_BIAS_FACTOR = 1.15
# The share of the members that decide the optimum of curves with corners.
_CORNER_SHARE = 0.3
# Fewer members decide an optimum that is far from the median, by this factor on its squared standard score.
_TAIL_FACTOR = 0.8
_RISE_DISTANCE = 0.15
# The variance that omissions add, relative to that of the minimizers.
_OMISSION_VARIANCE_SHARE = 0.06
# A larger variance of the minimizers is that between groups, of which only one is near the optimum.
_MAX_VARIANCE = 0.2
# The most that noise and rounding usually take an extreme minimizer inward.
_EXTREME_SLACK = 0.25
# Where the capped slopes are constant, the excess rises as if they gained this many caps per location.
_PROGRESS_RATE = 1.0
# A weighted median jumps across a gap, and a heavy member may have omitted itself. So the quantile is this
# much farther out, times the hidden share of the weight.
_QUANTILE_SLACK = 0.4


def restore_slopes(table: OpenedTable, prices: FloatArray) -> FloatArray:
    """Return the summed slopes at `prices` with their excess over the cap, in caps.

    Between its coarse points, the excess is taken to rise where the capped slopes do.
    """
    points, excess_points = table.parameters.points, table.parameters.excess_points

    def measure_progress(arguments: FloatArray) -> FloatArray:
        return interpolate_values(points, table.slopes, arguments) + _PROGRESS_RATE * table.locate_prices(
            arguments
        )

    excesses = interpolate_values(measure_progress(excess_points), table.excesses, measure_progress(prices))
    return interpolate_values(points, table.slopes, prices) + excesses


def estimate_optimum(table: OpenedTable, noise_variances: FloatArray) -> FloatArray:
    """Return the interval's two ends. `noise_variances` are those of one member's location."""
    weights, locations = table.weights, table.locate_prices(table.prices)
    minimizers, extremes = _extend_minimizers(table)
    shifts = locations - table.locate_prices(table.prices - table.shifts)
    roots = np.clip(_locate_uncapped_roots(table), *extremes)
    biases = _BIAS_FACTOR * np.maximum(SIGNS * (roots + shifts - locations), 0)
    factors = compute_shift_factors(np.abs(extremes - table.survey.medians))
    errors = np.square(factors * _estimate_weight_shifts(table, weights, minimizers)) + np.square(shifts)
    errors += np.square(_DEVIATION_COUNT) * _estimate_variances(table, weights, roots, noise_variances)
    distances = np.where(table.find_flat_lanes(), np.inf, biases + np.sqrt(errors))
    # The optimum of any convex costs lies between their minimizers.
    distances = np.minimum(distances, np.maximum(SIGNS * (extremes - locations), 0) + _EXTREME_SLACK)
    return convert_to_prices(locations + SIGNS * distances, table.min_magnitudes)


def _extend_minimizers(table: OpenedTable) -> tuple[Distribution, FloatArray]:
    """Return the minimizers and their extremes, with those on an outermost knot at the end of the range."""
    minimizers, ends = table.survey.minimizers, table.locate_prices(table.parameters.bounds)
    outermost, extremes = minimizers.locations[[0, -1]], table.survey.locate_extremes(0)
    ends = SIGNS * np.maximum(SIGNS * ends, SIGNS * outermost)
    locations = np.vstack([ends[0], minimizers.locations, ends[1]])
    zeros = np.zeros_like(ends[0])
    counts = np.vstack([minimizers.counts[0], zeros, minimizers.counts[1:-1], zeros, minimizers.counts[-1]])
    return Distribution(locations, counts), np.where(extremes == outermost, ends, extremes)


def _locate_uncapped_roots(table: OpenedTable) -> FloatArray:
    """Return the root without cap and window that is nearest to the table's own, or else a range's end."""
    parameters = table.parameters
    points = np.sort(np.vstack([parameters.bounds, parameters.points, parameters.excess_points]), axis=0)
    roots = find_crossings(points, restore_slopes(table, points), 0.0)
    return table.locate_prices(np.clip(table.prices - table.shifts, *roots))


def _estimate_weight_shifts(
    table: OpenedTable, weights: CappedWeights, minimizers: Distribution
) -> FloatArray:
    """Return how far the hidden weights can lower the optimum, and raise it.

    The optimum of parabolas is a weighted mean, and that of corners a weighted median.
    """
    prices = convert_to_prices(minimizers.locations, table.min_magnitudes)
    magnitudes, corner_shares = np.maximum(np.abs(prices), table.min_magnitudes), table.survey.corner_shares

    def locate_optimum(knot_weights: FloatArray, shares: FloatArray | float) -> FloatArray:
        means = table.locate_prices(Distribution(prices, knot_weights / magnitudes).compute_average(prices))
        medians = Distribution(minimizers.locations, knot_weights).compute_quantile(shares)
        return means + corner_shares * (medians - means)

    shares = 0.5 + SIGNS * _QUANTILE_SLACK * (1 - 1 / weights.ratios)
    ends = np.stack(list(map(locate_optimum, weights.assign_weights(minimizers.counts), shares)))
    shifts: FloatArray = np.abs(ends - locate_optimum(minimizers.counts, 0.5))
    return shifts


def _estimate_variances(
    table: OpenedTable, weights: CappedWeights, roots: FloatArray, noise_variances: FloatArray
) -> FloatArray:
    """Return the variance that the members' factors and omissions give the price's location."""
    survey, variances = (
        table.survey,
        np.minimum(np.square(table.survey.compute_spreads() / QUARTILE_DISTANCE), _MAX_VARIANCE),
    )
    shares = 1 - (1 - _CORNER_SHARE) * survey.corner_shares
    tail_factors = 1 + _TAIL_FACTOR * np.square(roots - survey.medians) / np.maximum(variances, 1e-9)
    # Where the caps hide most of the slope's rise, the few members that reach theirs decide.
    ends = convert_to_prices(roots + SIGNS * _RISE_DISTANCE, table.min_magnitudes)
    (rises,) = np.diff(interpolate_values(table.parameters.points, table.slopes, ends), axis=0)
    shares /= np.maximum(tail_factors, np.diff(restore_slopes(table, ends), axis=0)[0] / np.maximum(rises, 1))
    counts = np.maximum(shares * weights.effective_counts, 1)
    price_variances: FloatArray = (noise_variances + _OMISSION_VARIANCE_SHARE * variances) / counts
    return price_variances
