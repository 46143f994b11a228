"""The public band of each lane, and the noise and caps that follow from its number of contributors."""

from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from peermean.frozen.statistics.spec import BooleanArray, FloatArray, SessionSpec

# What weighs a member on a lane: its volume, or the steepness of its cost curve.
WeightName = Literal["volume", "steepness"]

# A band's half-width relative to its center. A thin lane needs a wider band to keep enough members inside,
# and a busy one can afford it.
BASE_HALF_WIDTH = 0.29
_THIN_HALF_WIDTH, _MAX_HALF_WIDTH = 0.48, 0.60
_THIN_COUNT, _FIRST_BASE_COUNT, _LAST_BASE_COUNT = 8, 10, 28
# A liar's effect on a mean falls with the count, so those bands widen earlier and clamp less. Its effect on a
# weighted figure does not, and buckets and slopes need a fine grid.
_LAST_BASE_COUNT_FOR_MEANS = 16
# A pass without noise has accuracy to spare. Clamping more there limits liars, who have also displaced the
# center, and leaves less to subtract from later sessions.
_NOISELESS_NARROWING = 0.83
_MIN_HALF_WIDTH_UNITS = 2
# A penalty multiplies a liar's pull, and beside volumes a narrower band makes up for that.
_PENALTY_NARROWING = 0.75
# The share of a lane's members that the public count of a new band is expected to have.
_INSIDE_SHARE = 0.8

# The expected number of members that leave themselves out of a lane's count.
_OMITTED_COUNT = 1.7
MAX_OMISSION_RATE = 0.12
_THIN_OMISSION_RATE = 0.09
_MIN_OMISSION_RATE = 1 / 256

# The variance of a lane's fresh noise, in units of the variance of one member's cost.
_NOISE_VARIANCE = 1.1
_MAX_NOISE_AMPLITUDE = 0.7
PERSISTENT_NOISE_AMPLITUDE = 0.1

# The capped weights of a lane add up to about this many caps.
_CAPS_PER_LANE = 14
_MIN_FILL, _MAX_FILL = 0.3, 0.8


@dataclass(frozen=True)
class Bands:
    """What earlier sums say about each lane. A lane whose `counts` entry is 0 has no band.

    `centers` are integers in fixed-point units. `inside_counts` is the expected public count. `stretches`
    widen the bands of lanes with a large spread. `caps` limit each kind of weight, and are 0 if unknown.
    """

    centers: FloatArray
    counts: FloatArray
    inside_counts: FloatArray
    stretches: FloatArray
    caps: dict[WeightName, FloatArray]

    @property
    def has_band(self) -> BooleanArray:
        return self.counts > 0

    def get_caps(self, name: WeightName) -> FloatArray:
        return self.caps.get(name, np.zeros_like(self.centers))

    def replace_lanes(self, is_replaced: BooleanArray, other: "Bands") -> "Bands":
        """Take the lanes `is_replaced` from `other`, and keep the kinds of caps that it lacks."""
        caps = {name: np.where(is_replaced, caps, self.get_caps(name)) for name, caps in other.caps.items()}
        return Bands(
            np.where(is_replaced, other.centers, self.centers),
            np.where(is_replaced, other.counts, self.counts),
            np.where(is_replaced, other.inside_counts, self.inside_counts),
            np.where(is_replaced, other.stretches, self.stretches),
            self.caps | caps,
        )

    def move_centers(self, centers: FloatArray, counts: FloatArray, liar_count: int = 0) -> "Bands":
        """Return new bands around `centers`. Up to `liar_count` of the members may not be counted again."""
        inside_counts = _INSIDE_SHARE * np.maximum(counts - liar_count, 0)
        return replace(self, centers=centers, counts=counts, inside_counts=inside_counts)

    def remove_lanes(self, is_removed: BooleanArray) -> "Bands":
        return replace(self, counts=np.where(is_removed, 0, self.counts))

    def stretch_lanes(self, is_stretched: BooleanArray, factors: FloatArray | float) -> "Bands":
        return replace(self, stretches=self.stretches * np.where(is_stretched, factors, 1))

    def compute_half_widths(self, spec: SessionSpec, is_noisy: bool) -> FloatArray:
        has_slopes = spec.objective is not None and spec.objective.is_tabulated
        has_only_means = not (spec.needs_volumes or spec.needs_buckets or has_slopes)
        last_base_count = _LAST_BASE_COUNT_FOR_MEANS if has_only_means and is_noisy else _LAST_BASE_COUNT
        fractions = BASE_HALF_WIDTH * np.sqrt(np.maximum(self.counts / last_base_count, 1))
        fractions += self._compute_thinness() * (_THIN_HALF_WIDTH - BASE_HALF_WIDTH)
        fractions = np.minimum(fractions * (1 if is_noisy else _NOISELESS_NARROWING), _MAX_HALF_WIDTH)
        if spec.needs_volumes and spec.objective is not None and spec.objective.below_cost_penalty != 1:
            fractions *= _PENALTY_NARROWING
        half_widths = np.maximum(fractions * compute_magnitudes(spec, self.centers), _MIN_HALF_WIDTH_UNITS)
        return np.ceil(half_widths * self.stretches)

    def compute_omission_rates(self) -> FloatArray:
        max_rates = MAX_OMISSION_RATE - self._compute_thinness() * (MAX_OMISSION_RATE - _THIN_OMISSION_RATE)
        return np.clip(_OMITTED_COUNT / np.maximum(self.counts, 1), _MIN_OMISSION_RATE, max_rates)

    def compute_noise_amplitudes(self) -> FloatArray:
        """Return the largest fraction by which fresh noise changes a deviation from the center."""
        return np.minimum(np.sqrt(3 * _NOISE_VARIANCE / np.maximum(self.counts, 1)), _MAX_NOISE_AMPLITUDE)

    def _compute_thinness(self) -> FloatArray:
        """Return 1 for a lane that a few omissions would withhold, 0 for a safe one, or a value between."""
        return np.clip((_FIRST_BASE_COUNT - self.counts) / (_FIRST_BASE_COUNT - _THIN_COUNT), 0, 1)


def compute_magnitudes(spec: SessionSpec, costs: FloatArray) -> FloatArray:
    """Return what a band around `costs` is relative to. Zero is no natural origin in a negative range."""
    return np.maximum(np.abs(costs), np.where(spec.minimums < 0, (spec.maximums - spec.minimums) / 4, 0))


def compute_target_fills(counts: FloatArray) -> FloatArray:
    """Return the intended ratio of a lane's mean capped weight to its cap."""
    return np.clip(_CAPS_PER_LANE / np.maximum(counts, 1), _MIN_FILL, _MAX_FILL)


def list_weight_ranges(spec: SessionSpec) -> dict[WeightName, tuple[float, float]]:
    """Return the smallest and largest value of each kind of weight that `spec` uses."""
    ranges: dict[WeightName, tuple[float, float]] = {}
    if spec.needs_volumes:
        ranges["volume"] = 1, spec.max_volume or 1
    if spec.objective is not None and spec.objective.max_slope is not None:
        ranges["steepness"] = spec.objective.max_slope / 2**20, spec.objective.max_slope
    return ranges
