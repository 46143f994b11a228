"""Finds the center and the caps of a lane that has no band, as noisy geometric means.

On a logarithmic scale a liar moves the mean of 17 costs by 5% instead of 13%, which the band then corrects.
A very wide range takes more rounds in narrower windows. A range with negative costs is searched on a
linear scale. The noise is added after clamping, so the sum says little about any member even if all the
others are clamped, or beside the published mean of the same costs.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from peermean.statistics.protected.bands import Bands, WeightName, compute_target_fills, list_weight_ranges
from peermean.statistics.protected.inputs import MemberInputs
from peermean.statistics.protected.packing import Summand
from peermean.statistics.randomness import LaneRandomness
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec

# On the search scale, where 1 is a factor of e, or a quarter of the width of a linear range.
_COST_NOISE_AMPLITUDE, _WEIGHT_NOISE_AMPLITUDE = 0.15, 0.5
# A larger radius lets one liar move the estimate too far for the band to correct.
_MAX_COST_RADIUS = 2.2
# A second window covers the shift by this many liars, plus this spread of the honest values.
_LIAR_COUNT = 2
_COST_SPREAD, _WEIGHT_SPREAD = 0.3, 1.5
# A position u in a narrow window counts as u / sqrt(1 + _BEND * u^2).
_BEND = 1.0
_ROOT_COUNT = 10


@dataclass(frozen=True)
class _Window:
    """The interval on the search scale to which members clamp one quantity."""

    midpoints: FloatArray
    radii: FloatArray
    noise_amplitude: float
    spread: float

    @classmethod
    def from_ends(cls, ends: FloatArray, noise_amplitude: float, spread: float) -> Self:
        return cls((ends[0] + ends[1]) / 2, (ends[1] - ends[0]) / 2, noise_amplitude, spread)

    def compute_fractions(self, values: FloatArray, noise: FloatArray) -> FloatArray:
        """Return the noisy position of `values`, from -1 to 1."""
        offsets = np.clip(values - self.midpoints, -self.radii, self.radii) + self.noise_amplitude * noise
        fractions, bends = offsets / (self.radii + self.noise_amplitude), self._bends
        return np.clip(fractions * np.sqrt((1 + bends) / (1 + bends * np.square(fractions))), -1, 1)

    def narrow(self, mean_fractions: FloatArray, counts: IntegerArray) -> "_Window":
        """Center the window on the mean of the lanes whose `counts` are not 0."""
        fractions = np.clip(mean_fractions, -1, 1)
        fractions /= np.sqrt(1 + self._bends * (1 - np.square(fractions)))
        offsets = np.clip(fractions * (self.radii + self.noise_amplitude), -self.radii, self.radii)
        radii = _LIAR_COUNT * (self.radii + np.abs(offsets)) / np.maximum(counts, 1) + self.spread
        midpoints = np.where(counts > 0, self.midpoints + offsets, self.midpoints)
        return replace(self, midpoints=midpoints, radii=np.minimum(radii, self.radii))

    @property
    def _bends(self) -> FloatArray:
        """Values tend to lie near the middle of a narrow window, so its ends are compressed against liars."""
        return np.where(self.radii <= _MAX_COST_RADIUS, _BEND, 0.0)


@dataclass(frozen=True)
class Search:
    """The windows of all lanes. A member's levels are its positions in them."""

    spec: SessionSpec
    cost_window: _Window
    weight_windows: dict[WeightName, _Window]

    @classmethod
    def from_ranges(cls, spec: SessionSpec) -> Self:
        cost_ends = _scale_costs(spec, spec.bounds.astype(np.float64))
        weight_windows = {
            name: _Window.from_ends(
                _compute_logarithms(np.array(ends, np.float64))[:, np.newaxis] + np.zeros(spec.lane_count),
                _WEIGHT_NOISE_AMPLITUDE,
                _WEIGHT_SPREAD,
            )
            for name, ends in list_weight_ranges(spec).items()
        }
        return cls(spec, _Window.from_ends(cost_ends, _COST_NOISE_AMPLITUDE, _COST_SPREAD), weight_windows)

    def find_unfinished_lanes(self, is_first_round: bool) -> BooleanArray:
        """Return the lanes that need another round. Weighted figures cannot correct a displaced band."""
        return (self.cost_window.radii > _MAX_COST_RADIUS) | (is_first_round and bool(self.weight_windows))

    def compute_levels(
        self, inputs: MemberInputs, summands: Mapping[str, Summand], randomness: LaneRandomness
    ) -> dict[str, IntegerArray]:
        """Return the level of the signed summand `cost`, and of an unsigned summand for each weight."""
        noise = randomness.draw_offsets("search cost")
        fractions = {"cost": self.cost_window.compute_fractions(_scale_costs(self.spec, inputs.costs), noise)}
        for name, window in self.weight_windows.items():
            noise = randomness.draw_offsets(f"search {name}")
            fractions[name] = (
                1 + window.compute_fractions(_compute_logarithms(inputs.weights[name]), noise)
            ) / 2
        return {
            name: randomness.round_values(f"search {name}", values * summands[name].maximum)
            for name, values in fractions.items()
        }

    def narrow(
        self, sums: dict[str, FloatArray], summands: Mapping[str, Summand], counts: IntegerArray
    ) -> "Search":
        """Return the search after a round with `sums` of levels. `counts` is 0 where nothing was opened."""

        def compute_means(name: str) -> FloatArray:
            return sums[name] / (np.maximum(counts, 1) * float(summands[name].maximum))

        weight_windows = {
            name: window.narrow(2 * compute_means(name) - 1, counts)
            for name, window in self.weight_windows.items()
        }
        return Search(self.spec, self.cost_window.narrow(compute_means("cost"), counts), weight_windows)

    def estimate_bands(self, previous: Bands, counts: FloatArray) -> Bands:
        """Return the bands around the windows' midpoints, for lanes with `counts` members."""
        spec, midpoints = self.spec, self.cost_window.midpoints
        centers = np.where(
            spec.minimums < 0, midpoints * _compute_linear_units(spec), _compute_exponentials(midpoints) - 1
        )
        caps = {
            name: _compute_exponentials(window.midpoints) / compute_target_fills(counts)
            for name, window in self.weight_windows.items()
        }
        centers = np.clip(np.rint(centers), spec.minimums, spec.maximums)
        return replace(previous.move_centers(centers, counts), caps=caps)


def _scale_costs(spec: SessionSpec, costs: FloatArray) -> FloatArray:
    is_linear = spec.minimums < 0
    linear = (costs / _compute_linear_units(spec)) if is_linear.any() else 0.0
    return np.where(is_linear, linear, _compute_logarithms(np.maximum(costs, 0) + 1))


def _compute_linear_units(spec: SessionSpec) -> FloatArray:
    units: FloatArray = np.maximum(spec.maximums - spec.minimums, 1) / 4
    return units


def _compute_logarithms(values: FloatArray) -> FloatArray:
    """Approximate the natural logarithm with square roots, which every machine rounds identically."""
    for _ in range(_ROOT_COUNT):
        values = np.sqrt(values)
    return (values - 1) * (1 << _ROOT_COUNT)


def _compute_exponentials(values: FloatArray) -> FloatArray:
    """Invert `_compute_logarithms`. The clip only affects linear lanes, which do not use the result."""
    powers = 1 + np.clip(values, -100, 100) / (1 << _ROOT_COUNT)
    for _ in range(_ROOT_COUNT):
        powers = np.square(powers)
    return powers
