"""Finds the band of a lane within a pass over the other lanes' bands, as a noisy geometric mean.

It has only one summand per quantity, so a liar moves it further than it moves a separate search.
"""

from collections.abc import Mapping

import numpy as np

from peermean.statistics.protected.bands import Bands
from peermean.statistics.protected.inputs import MemberInputs
from peermean.statistics.protected.packing import Summand
from peermean.statistics.protected.search_scale import Window, create_windows, draw_offsets, estimate_bands
from peermean.statistics.randomness import LaneRandomness
from peermean.statistics.spec import FloatArray, IntegerArray, SessionSpec

# Values tend to lie near the middle of a window up to this radius, so its ends are compressed against liars:
# a position u counts as u / sqrt(1 + _BEND * u^2).
_MAX_BENT_RADIUS = 2.2
_BEND = 1.0


class InlineSearch:
    """A member's levels are its positions in the windows. `cost` is a signed summand, and a weight is not."""

    def __init__(self, spec: SessionSpec, summands: Mapping[str, Summand]) -> None:
        self._spec = spec
        self._summands = summands
        self._windows = create_windows(spec)

    def compute_levels(self, inputs: MemberInputs, randomness: LaneRandomness) -> dict[str, IntegerArray]:
        levels: dict[str, IntegerArray] = {}
        for name, offsets in draw_offsets(self._spec, self._windows, inputs, randomness).items():
            window = self._windows[name]
            fractions, bends = offsets / (window.radii + window.noise_amplitude), _compute_bends(window)
            fractions = np.clip(fractions * np.sqrt((1 + bends) / (1 + bends * np.square(fractions))), -1, 1)
            fractions = fractions if name == "cost" else (1 + fractions) / 2
            levels[name] = randomness.round_values(f"search {name}", fractions * self._summands[name].maximum)
        return levels

    def estimate_bands(
        self, sums: dict[str, FloatArray], summed_counts: IntegerArray, previous: Bands, counts: FloatArray
    ) -> Bands:
        """`sums` are the levels of `summed_counts` members. `counts` also includes the omitted ones."""
        estimates = {}
        for name, window in self._windows.items():
            fractions = sums[name] / (np.maximum(summed_counts, 1) * float(self._summands[name].maximum))
            fractions = np.clip(fractions if name == "cost" else 2 * fractions - 1, -1, 1)
            fractions /= np.sqrt(1 + _compute_bends(window) * (1 - np.square(fractions)))
            offsets = fractions * (window.radii + window.noise_amplitude)
            estimates[name] = window.midpoints + np.clip(offsets, -window.radii, window.radii)
        return estimate_bands(self._spec, estimates, previous, counts)


def _compute_bends(window: Window) -> FloatArray:
    return np.where(window.radii <= _MAX_BENT_RADIUS, _BEND, 0.0)
