"""Finds the center and the caps of a lane that has no band, as noisy circular means.

A member maps its position in a window to an angle, and sends the cosine and the sine. The angle of the sum
is the estimate. A liar adds one more vector of about unit length, so it moves the estimate by a fifth of the
period over the count, wherever the values lie. In a linear mean it would be up to the whole window.

For costs, a second pair has a shorter period that divides the first. The first pair only selects the cycle.
A very wide range takes another round in a narrower window.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from peermean.frozen.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.frozen.statistics.version2.bands import Bands
from peermean.frozen.statistics.version2.packing import Summand
from peermean.frozen.statistics.version2.search_scale import (
    QuantityName,
    Window,
    create_windows,
    estimate_bands,
)

# A cosine and a sine share one field element for up to 1,400 members.
COORDINATE = Summand.create_signed(5)

# A period exceeds its window by this share plus this many noise amplitudes, so that the ends stay distinct.
_GAP_SHARE, _GAP_AMPLITUDE_COUNT = 0.05, 4
# A shorter period would spread ordinary costs around the whole circle. A longer one takes another round.
_MIN_FINE_PERIOD, _MAX_FINE_PERIOD = 1.6, 4.0
# Two liars beside five members cannot turn the first pair by half a cycle of this harmonic.
_MAX_HARMONIC = 4
# A shorter mean vector shows costs that are too widely spread for the second pair, or in separate groups.
_MIN_COARSE_LENGTH, _MIN_FINE_LENGTH = 0.55, 0.35
_BISECTION_COUNT = 8


@dataclass(frozen=True)
class Search:
    """The windows of all lanes."""

    spec: SessionSpec
    windows: dict[QuantityName, Window]

    @classmethod
    def from_ranges(cls, spec: SessionSpec) -> Self:
        return cls(spec, create_windows(spec))

    def list_pairs(self) -> dict[str, tuple[QuantityName, FloatArray]]:
        """Return the quantity and the periods of each pair: the summands `NAME cosine` and `NAME sine`."""
        pairs: dict[str, tuple[QuantityName, FloatArray]] = {}
        for name, window in self.windows.items():
            periods = 2 * (1 + _GAP_SHARE) * window.radii + _GAP_AMPLITUDE_COUNT * window.noise_amplitude
            pairs[name] = name, np.maximum(periods, 2 * _MIN_FINE_PERIOD)
        periods = pairs["cost"][1]
        pairs["fine cost"] = "cost", periods / np.minimum(np.floor(periods / _MIN_FINE_PERIOD), _MAX_HARMONIC)
        return pairs

    def list_summands(self) -> dict[str, Summand]:
        return {f"{pair} {axis}": COORDINATE for pair in self.list_pairs() for axis in ("cosine", "sine")}

    def find_unfinished_lanes(self) -> BooleanArray:
        """Return the lanes that need another round after this one."""
        return self.list_pairs()["fine cost"][1] > _MAX_FINE_PERIOD

    def narrow(self, sums: Mapping[str, FloatArray], counts: IntegerArray) -> "Search":
        """Return the search after a round with `sums` of levels. `counts` is 0 where nothing was opened."""
        pairs = self.list_pairs()
        offsets = {
            pair: periods * _compute_turns(sums[f"{pair} cosine"], sums[f"{pair} sine"])
            for pair, (_, periods) in pairs.items()
        }
        fine_periods = pairs["fine cost"][1]
        is_refined = np.ones(len(counts), bool)
        for pair, min_length in (("cost", _MIN_COARSE_LENGTH), ("fine cost", _MIN_FINE_LENGTH)):
            lengths = np.sqrt(np.square(sums[f"{pair} cosine"]) + np.square(sums[f"{pair} sine"]))
            is_refined &= lengths >= min_length * COORDINATE.maximum * counts
        corrections = is_refined * _wrap_offsets(offsets["fine cost"] - offsets["cost"], fine_periods)
        offsets["cost"] = _wrap_offsets(offsets["cost"] + corrections, pairs["cost"][1])
        windows = {}
        for name, window in self.windows.items():
            midpoints = window.midpoints + (counts > 0) * np.clip(offsets[name], -window.radii, window.radii)
            radii = np.minimum(window.radii, fine_periods / 3) if name == "cost" else window.radii
            windows[name] = replace(window, midpoints=midpoints, radii=radii)
        return Search(self.spec, windows)

    def estimate_bands(self, previous: Bands, counts: FloatArray) -> Bands:
        """Return the bands around the windows' midpoints, for lanes with `counts` members."""
        midpoints = {name: window.midpoints for name, window in self.windows.items()}
        return estimate_bands(self.spec, midpoints, previous, counts)


def _wrap_offsets(offsets: FloatArray, periods: FloatArray) -> FloatArray:
    wrapped: FloatArray = offsets - periods * np.rint(offsets / periods)
    return wrapped


def _compute_turns(cosines: FloatArray, sines: FloatArray) -> FloatArray:
    """Return the angles of integer vectors, from -1/2 to 1/2 turn. `np.arctan2` differs between machines."""
    abscissas, ordinates = np.maximum(np.abs(cosines), sines == 0), sines
    for _ in range(_BISECTION_COUNT):
        abscissas = abscissas + np.sqrt(np.square(abscissas) + np.square(ordinates))
    turns: FloatArray = ordinates / abscissas * (2**_BISECTION_COUNT / (2 * np.pi))
    return np.where(cosines < 0, np.where(sines < 0, -0.5, 0.5) - turns, turns)
