"""Finds the band of a lane within a pass over the other lanes' bands, as a noisy geometric mean.

It has only one summand per quantity, so a liar moves it further than it moves a separate search.
"""

from collections.abc import Mapping

import numpy as np

from peermean.frozen.statistics.spec import FloatArray, IntegerArray, SessionSpec
from peermean.frozen.statistics.version2.bands import Bands
from peermean.frozen.statistics.version2.packing import Summand
from peermean.frozen.statistics.version2.search_scale import Window, create_windows, estimate_bands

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
