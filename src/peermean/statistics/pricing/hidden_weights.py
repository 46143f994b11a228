"""Estimates how far the weights above a cap can move a lane's optimum.

The sums show the members' minimizers and their weights as two separate histograms, because a joint one would
reveal the largest carrier's cost. So the heaviest members are taken to have the most extreme minimizers.
"""

from dataclasses import dataclass

import numpy as np

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.histogram.thresholds import round_to_knots
from peermean.statistics.pricing.piecewise import interpolate_values
from peermean.statistics.spec import FloatArray, IntegerArray

# A weight is rounded up from a random fraction of its step between these two. Unbiased rounding would often
# hide a heavy member.
_MIN_ROUNDING_FRACTION, _MAX_ROUNDING_FRACTION = 0.1, 0.6
# The share of the worst case that a margin has if an extreme member is at the second of these distances or
# beyond. A heavy member there decides the optimum, and both of its roundings matter.
_DISTANT_SHARE, _NEAR_DISTANCE, _DISTANT_DISTANCE = 1.9, 0.45, 0.7
# A margin with a measured shift has this much more of the worst case if one member has all hidden weight,
# because its rounding then does not average out.
_SINGLE_MEMBER_SHARE = 0.7
# From this hidden share of the weight, `_SINGLE_MEMBER_SHARE` counts in full.
_DOMINANT_SHARE = 0.4
# A heavy member may have omitted itself or rounded down, so the weight above the cap counts this many times.
# That matters only where it is not most of the weight already.
_EXCESS_FACTOR = 5
# From this hidden share of the weight, a measured shift is no longer mostly rounding noise.
_SIGNIFICANT_SHARE = 0.2
# The tier from which a grid's shift is measured still caps the heaviest members.
_TIER_SHIFT_FACTOR = 1.45


def compute_shift_factors(distances: FloatArray, near_shares: FloatArray | float) -> FloatArray:
    """Return the factor on a worst-case shift, given the logarithmic distance to the extreme member.

    It is `near_shares` up to `_NEAR_DISTANCE`.
    """
    fractions = np.clip((distances - _NEAR_DISTANCE) / (_DISTANT_DISTANCE - _NEAR_DISTANCE), 0, 1)
    factors: FloatArray = near_shares + (_DISTANT_SHARE - near_shares) * fractions
    return factors


def round_weights(knots: FloatArray, weights: FloatArray, fractions: FloatArray) -> IntegerArray:
    """Return each weight's knot in the histogram. `fractions` are uniform from 0 up to 1."""
    width = _MAX_ROUNDING_FRACTION - _MIN_ROUNDING_FRACTION
    return round_to_knots(knots, weights, _MIN_ROUNDING_FRACTION + width * fractions)


@dataclass(frozen=True)
class CappedWeights:
    """The locations of `weights` are the members' true weights, which count up to `caps`."""

    weights: Distribution
    caps: FloatArray

    @property
    def counted_means(self) -> FloatArray:
        return self.weights.compute_average(np.minimum(self.weights.locations, self.caps))

    @property
    def ratios(self) -> FloatArray:
        """The true total weight over the counted one."""
        return self.weights.compute_average(self.weights.locations) / self.counted_means

    @property
    def significances(self) -> FloatArray:
        """0 without weight above the caps, and 1 if that is at least `_SIGNIFICANT_SHARE` of the total."""
        return np.minimum((1 - 1 / self.ratios) / _SIGNIFICANT_SHARE, 1)

    @property
    def tier_shift_factors(self) -> FloatArray:
        """The factor with which `TierEstimate.hidden_shifts` enter a margin."""
        return _TIER_SHIFT_FACTOR * self.significances

    @property
    def concentration_shares(self) -> FloatArray:
        """What a margin with a measured shift adds to the `near_shares` of `compute_shift_factors`."""
        excesses = np.maximum(self.weights.locations - self.caps, 0)
        squared_means = np.square(self.weights.compute_average(excesses)) * self.weights.totals
        # The Herfindahl index of the weight above the caps is 1 for one member, and 1/2 for two equal ones.
        indexes = self.weights.compute_average(np.square(excesses)) / np.where(
            squared_means, squared_means, 1
        )
        dominances = np.minimum((1 - 1 / self.ratios) / _DOMINANT_SHARE, 1)
        shares: FloatArray = _SINGLE_MEMBER_SHARE * np.square(indexes) * dominances
        return shares

    @property
    def effective_counts(self) -> FloatArray:
        """The number of equal members whose noise would average out as that of the counted weights does."""
        squares = self.weights.compute_average(np.square(np.minimum(self.weights.locations, self.caps)))
        counts: FloatArray = self.weights.totals * np.square(self.counted_means) / squares
        return counts

    def assign_weights(self, member_counts: FloatArray) -> list[FloatArray]:
        """Return a high estimate of the weight on each knot with `member_counts`, in mean counted weights.

        In the first array the heaviest members are the lowest, and in the second the highest.
        """
        counts = self.weights.counts[::-1]
        excesses = np.maximum(self.weights.locations[::-1] - self.caps, 0) / self.counted_means
        excesses *= _EXCESS_FACTOR
        ranks, totals = (
            np.cumsum(np.vstack([0 * counts[0], rows]), axis=0) for rows in (counts, counts * excesses)
        )
        assignments = []
        for step in (1, -1):
            cumulative_excesses = interpolate_values(ranks, totals, np.cumsum(member_counts[::step], axis=0))
            assignments.append(member_counts + np.diff(cumulative_excesses, axis=0, prepend=0)[::step])
        return assignments
