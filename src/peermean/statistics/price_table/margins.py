"""Estimates the interval around a table's price that contains the optimum of the members' true costs.

Three errors separate the two. The cap and the window cut slopes, which the table of the excess restores. The
limit on the steepness hides weight, which the survey bounds. And each member has noise, which also biases
the optimum of asymmetric costs. The constants were fitted on generated markets; journal/price-table.md has
the coverage on others.
"""

import numpy as np

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.price_table.axis import SIGNS, convert_to_prices
from peermean.statistics.price_table.opened import ROUNDING_VARIANCE, OpenedTable
from peermean.statistics.price_table.survey import QUARTILE_DISTANCE
from peermean.statistics.pricing.hidden_weights import CappedWeights, compute_shift_factors
from peermean.statistics.pricing.piecewise import find_crossings, find_roots, interpolate_values
from peermean.statistics.spec import FloatArray

_DEVIATION_COUNT = 2.3
# The excess is capped too, so the optimum is a little beyond its root. The second factor is added where the
# limit on the steepness has also scaled curves down.
_BIAS_FACTOR, _HIDDEN_BIAS_FACTOR = 1.15, 1.45
# A table without hints weighs a curve by the inverse of its minimizer's magnitude. That moves the price by up
# to this multiple of the minimizers' variance.
_SCALING_BIAS_FACTOR = 0.6
# Omissions change the summed slope by this many caps times the root of the count. In a table without hints,
# the equal weights add to that. Minimizers with less than `_SATURATED_SPREAD` give smaller slopes.
_SLOPE_ERROR, _GRID_SLOPE_ERROR, _SATURATED_SPREAD = 0.9, 1.4, 0.6
# In squared levels, for one member.
_DITHER_VARIANCE = 1 / 6
# The share of the members that decide the optimum of curves with corners.
_CORNER_SHARE = 0.42
# Fewer members decide an optimum that is far from the median, by this factor on its squared standard score.
_TAIL_FACTOR = 0.8
_RISE_DISTANCE = 0.15
# The variance that omissions add, relative to that of the minimizers.
_OMISSION_VARIANCE_SHARE = 0.06
# A larger variance of the minimizers is that between groups, of which only one is near the optimum.
_MAX_VARIANCE = 0.2
# The most that noise, rounding and an omission usually take the extreme minimizer inward.
_EXTREME_SLACK = 0.35
# Where the capped slopes are constant, the excess rises as if they gained this many caps per location.
_PROGRESS_RATE = 1.0
# A weighted median jumps across a gap, and a heavy member may have omitted itself. So the quantile is this
# much farther out, times the hidden share of the weight.
_QUANTILE_SLACK = 0.4
# The share of the hidden weights' worst case that a margin has in addition to the measured shifts.
_MEASURED_SHARE = 0.18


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
    roots, *root_ends = np.clip(_locate_uncapped_roots(table), *extremes)
    factors = compute_shift_factors(
        np.abs(extremes - table.survey.medians), _MEASURED_SHARE + weights.concentration_shares
    )
    # The optimum of corners jumps to the heavy members, so a small measured shift excludes nothing.
    factors = np.maximum(factors, table.survey.corner_shares)
    errors = np.square(factors * _estimate_weight_shifts(table, weights, minimizers)) + np.square(shifts)
    errors += np.square(_DEVIATION_COUNT) * _estimate_variances(table, weights, roots, noise_variances)
    if not table.parameters.format.has_hints:
        errors += np.square(
            _SCALING_BIAS_FACTOR * np.square(table.survey.compute_spreads() / QUARTILE_DISTANCE)
        )
    distances = np.maximum(np.sqrt(errors), SIGNS * (np.array(root_ends) - roots))
    distances += _estimate_noise_biases(table, noise_variances)
    distances = np.where(table.find_flat_lanes(), np.inf, distances + _estimate_biases(table, roots + shifts))
    # The optimum of any convex costs lies between their minimizers.
    distances = np.minimum(distances, np.maximum(SIGNS * (extremes - locations), 0) + _EXTREME_SLACK)
    return convert_to_prices(locations + SIGNS * distances, table.min_magnitudes)


def _estimate_noise_biases(table: OpenedTable, noise_variances: FloatArray) -> FloatArray:
    """Return how far the optimum is below the price, and above it, because noise widens the minimizers.

    The optimum of asymmetric costs is some number of standard deviations from the median.
    """
    variances = np.square(table.survey.compute_spreads() / QUARTILE_DISTANCE) - ROUNDING_VARIANCE
    true_shares = np.sqrt(np.maximum(1 - noise_variances / np.maximum(variances, 1e-9), 0))
    offsets = table.survey.medians - table.locate_prices(table.prices - table.shifts)
    biases: FloatArray = np.maximum(SIGNS * offsets, 0) * (1 - true_shares)
    return biases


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
    """Return the root without cap and window that is nearest to the table's own, or else a range's end.

    Two more rows have the lowest and the highest root under the summed slope's error. They are far apart if
    the summed cost is nearly flat, as between two groups.
    """
    parameters = table.parameters
    points = np.sort(np.vstack([parameters.bounds, parameters.points, parameters.excess_points]), axis=0)
    slopes = restore_slopes(table, points)
    roots = np.clip(table.prices - table.shifts, *find_crossings(points, slopes, 0.0))
    return table.locate_prices(np.vstack([roots, find_roots(points, slopes, _estimate_slope_errors(table))]))


def _estimate_slope_errors(table: OpenedTable) -> FloatArray:
    """Return what omissions, equal weights and rounding can have added to the summed slope, in caps."""
    table_format, survey = table.parameters.format, table.survey
    errors = np.minimum(survey.compute_spreads() / _SATURATED_SPREAD, 1)
    errors *= _SLOPE_ERROR if table_format.has_hints else _GRID_SLOPE_ERROR
    squares = np.square(errors) + _DITHER_VARIANCE * np.square(_DEVIATION_COUNT / table_format.level_count)
    slope_errors: FloatArray = np.sqrt(survey.counts * squares)
    return slope_errors


def _estimate_biases(table: OpenedTable, roots: FloatArray) -> FloatArray:
    """Return how far the sums show the optimum below the price, and above it. `roots` are uncapped."""
    weights, locations = table.weights, table.locate_prices(table.prices)
    root_shifts = (_BIAS_FACTOR + _HIDDEN_BIAS_FACTOR * weights.significances) * (roots - locations)
    tier_shifts = weights.tier_shift_factors * (
        table.locate_prices(table.prices + table.hidden_shifts) - locations
    )
    biases: FloatArray = np.maximum(SIGNS * root_shifts, 0) + np.maximum(SIGNS * tier_shifts, 0)
    return biases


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
