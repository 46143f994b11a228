"""Weights on a lane without history, where neither the typical weight nor the typical cost is known yet.

A member contributes its weight under several caps, the *tiers*, and the product of each with the cosine and
the sine of its level. These waves bound a liar's part wherever it is on the grid. After the opening, the
tiers are interpolated to the cap with the intended fill. The angle between the weighted and the unweighted
mean wave then gives the *shift* from the unweighted to the weighted figure.
"""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np

from peermean.statistics.protected.bands import compute_target_fills
from peermean.statistics.protected.knots import LaneClass, LaneFormat, add_rows
from peermean.statistics.spec import FloatArray, IntegerArray

WAVE_AMPLITUDE = 7
_COSINES = np.array([7, 6, 4, 0, -4, -6, -7, -6, -4, 0, 4, 6])
# A shorter mean wave shows costs that spread over the whole period, and the shift then fades.
_MIN_WAVE_LENGTH = 0.6
# Over half a period from the mean, a liar can choose any phase. It adds the difference between its weight and
# this one, so this is half of the largest.
_ALIASED_WEIGHT = 0.6
# A member can move the mean into an adjacent step of the grid, which scales the shift by this much more.
_STEP_GROWTH = 0.18
# The summed weight, in caps, of the tier that locates the heaviest members. A higher tier has more noise.
_HEAVY_TIER_WEIGHT = 2


def compute_waves(lane_format: LaneFormat) -> IntegerArray:
    """Return the cosine and the sine of each level, as integers from 0 to twice `WAVE_AMPLITUDE`."""
    levels = np.rint(lane_format.grid_positions).astype(np.int64)
    waves: IntegerArray = WAVE_AMPLITUDE + _COSINES.take([levels, levels - len(_COSINES) // 4], mode="wrap")
    return waves


@dataclass(frozen=True)
class TierEstimate:
    """Each lane's fractional tier, its mean weight in caps, its shift, and about one member's part."""

    tiers: FloatArray
    fills: FloatArray
    shifts: FloatArray
    influences: FloatArray
    hidden_shifts: FloatArray
    """What a far higher cap would add to `shifts`. One liar decides it, so only margins may use it."""
    adjacent_fills: FloatArray
    """The mean weights in caps of the whole tier below `tiers`, and of the one above."""

    @classmethod
    def from_sums(
        cls,
        lane_class: LaneClass,
        counts: FloatArray,
        segments: FloatArray,
        means: FloatArray,
        tier_sums: FloatArray,
    ) -> Self:
        """`tier_sums` has, for each tier from 1, the summed weights and their products with the two waves."""
        waves = compute_waves(lane_class.format)
        positions = lane_class.format.grid_positions
        middles = np.floor(positions[_find_rows(lane_class, means)]) + 0.5
        periods = np.abs(positions[:, np.newaxis] - middles) / len(_COSINES)
        histograms = -np.diff(segments, axis=0, prepend=[counts], append=0)
        # One member can move the mean of a split lane so far that a whole group becomes aliased.
        distant_shares = np.maximum(add_rows(histograms * (periods > 1 / 4)) - 1, 0) / counts
        histograms[periods > 1 / 2] *= _ALIASED_WEIGHT
        unweighted = [
            WAVE_AMPLITUDE * counts + add_rows((wave - WAVE_AMPLITUDE)[:, np.newaxis] * histograms)
            for wave in waves
        ]
        tier_sums = np.concatenate([[[counts, *unweighted]], tier_sums])
        fills = np.minimum.accumulate(tier_sums[:, 0] / counts)
        costs_per_radian = _compute_costs_per_radian(lane_class, means)
        lowest, highest = (
            lane_class.integrate_shares(rule(segments / counts)) for rule in (np.floor, np.ceil)
        )

        def compute_shifts(selected: FloatArray) -> FloatArray:
            angles = _compute_angles(tier_sums[0], selected)
            return np.clip(angles * costs_per_radian, lowest - means, highest - means)

        tiers, selected = _select_tiers(tier_sums, fills, compute_target_fills(counts))
        shifts = compute_shifts(selected)
        influences = (costs_per_radian + np.abs(shifts)) / selected[0] + _STEP_GROWTH * np.abs(shifts)
        quartiles = (lane_class.estimate_quantiles(segments / counts, share) for share in (0.25, 0.75))
        scales = np.maximum(*(_compute_costs_per_radian(lane_class, costs) for costs in quartiles))
        influences += 2 * (1 - _ALIASED_WEIGHT) * distant_shares * scales
        # A member without weight, or with the largest, also changes which tier has the intended fill.
        other_counts, changes = np.maximum(counts - 1, 1), []
        for weight in (0, 1):
            other_fills = (fills * counts - weight) / other_counts
            _, other = _select_tiers(tier_sums, other_fills, compute_target_fills(other_counts))
            changes.append(np.abs(compute_shifts(other) - shifts))
        influences += np.maximum(*changes)
        _, heavy = _select_tiers(tier_sums, fills, _HEAVY_TIER_WEIGHT / counts)
        heavy_shifts = _compute_chords(tier_sums[0], heavy) * costs_per_radian
        hidden_shifts = np.clip(heavy_shifts, lowest - means, highest - means) - shifts
        adjacent_fills = np.take_along_axis(fills, np.stack([np.floor(tiers), np.ceil(tiers)]).astype(int), 0)
        return cls(tiers, selected[0] / counts, shifts, influences, hidden_shifts, adjacent_fills)


def _select_tiers(
    tier_sums: FloatArray, fills: FloatArray, target_fills: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the fractional tiers with `target_fills`, and the sums at those."""
    excesses = fills[:-1] - target_fills
    tiers = add_rows(np.clip(excesses / np.maximum(fills[:-1] - fills[1:], 1e-9), 0, 1))
    shares = np.maximum(1 - np.abs(tiers - np.arange(len(fills))[:, np.newaxis]), 0)
    return tiers, add_rows(shares[:, np.newaxis] * tier_sums)


def _compute_angles(unweighted: FloatArray, weighted: FloatArray) -> FloatArray:
    (cosines, sines), (weighted_cosines, weighted_sines) = (
        sums[1:] / (sums[0] * WAVE_AMPLITUDE) - 1 for sums in (unweighted, weighted)
    )
    lengths = np.maximum(np.sqrt(np.square(cosines) + np.square(sines)), _MIN_WAVE_LENGTH)
    angles: FloatArray = (cosines * weighted_sines - sines * weighted_cosines) / lengths
    return angles


def _compute_chords(unweighted: FloatArray, weighted: FloatArray) -> FloatArray:
    """Return the signed chord between the mean waves. Unlike the sine, it grows up to 180 degrees."""
    first, second = (sums[1:] - sums[0] * WAVE_AMPLITUDE for sums in (unweighted, weighted))
    sines, cosines = first[0] * second[1] - first[1] * second[0], add_rows(first * second)
    lengths = np.sqrt(np.square(sines) + np.square(cosines))
    squares = 2 * np.maximum(lengths - cosines, 0) / np.maximum(lengths, 1e-9)
    chords: FloatArray = np.copysign(np.sqrt(squares), sines)
    return chords


def _find_rows(lane_class: LaneClass, costs: FloatArray) -> IntegerArray:
    rows: IntegerArray = (lane_class.prices[1:-1] <= costs).sum(axis=0)
    return rows


def _compute_costs_per_radian(lane_class: LaneClass, costs: FloatArray) -> FloatArray:
    rows = _find_rows(lane_class, costs)
    steps: FloatArray = np.diff(lane_class.prices, axis=0)[rows, np.arange(len(costs))]
    steps /= np.diff(lane_class.format.grid_positions)[rows]
    return steps * (len(_COSINES) / (2 * math.pi))
