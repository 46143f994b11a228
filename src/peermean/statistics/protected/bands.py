"""What earlier sessions say about each lane, and the widths and caps that follow from a lane's count."""

from dataclasses import dataclass, replace
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.modular import INPUT_FLOATS, INPUT_INDEXES, compile_kernel
from peermean.statistics.pricing.prices import PublishedPrices
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec

# What weighs a member on a lane: its volume, or the steepness of its cost curve.
WeightName = Literal["volume", "steepness"]
# What a history stores for each lane: the cap of a weight, a ratio that the lane's last grid showed, or a
# hint for the price table. Only the histories of release 0.4.0 and earlier have `steepness`.
CapName = Literal["volume", "steepness", "magnitude", "heavy_shift", "curve_unit", "penalty_unit", "stretch"]

# A band's upper half-width relative to its center. A thin lane's center is uncertain, and a busy lane can
# afford a wider band.
BASE_HALF_WIDTH = 0.30
_THIN_HALF_WIDTH, _MAX_HALF_WIDTH = 0.41, 0.70
_THIN_COUNT, _FIRST_BASE_COUNT, _LAST_BASE_COUNT = 8, 10, 20
# In fixed-point units. Relative steps would be finer than one unit below this magnitude.
MIN_MAGNITUDE = 8.0

# The capped weights of a lane add up to about this many caps.
_CAPS_PER_LANE = 14
_MIN_FILL, _MAX_FILL = 0.3, 0.8
_EXPONENT_BIT_COUNT = 20


@dataclass(frozen=True)
class Bands:
    """A lane whose entry in `counts` is 0 has no band.

    `centers` and the substitute `prices` (or NaN) are in fixed-point units. `peak_counts` estimate the
    contributors if every member takes part. `caps` limit each kind of weight, and are 0 if unknown.
    They also have `magnitude`, a ratio from the lane's last grid that scales the range's minimum magnitude,
    and `heavy_shift`, the relative distance from that grid's mean to the cost of its heaviest members.
    """

    centers: FloatArray
    counts: FloatArray
    peak_counts: FloatArray
    caps: dict[CapName, FloatArray]
    prices: FloatArray
    published_prices: PublishedPrices | None = None
    """Only after a price session."""
    is_provisional: BooleanArray | bool = False
    """Liars may have displaced such a band, or a cap is unknown. It is a finer part of the lane's grid."""

    @property
    def has_band(self) -> BooleanArray:
        return self.counts > 0

    @property
    def has_core(self) -> BooleanArray:
        return self.has_band & np.logical_not(self.is_provisional)

    def get_caps(self, name: CapName) -> FloatArray:
        return self.caps.get(name, np.zeros_like(self.centers))

    def scale_min_magnitudes(self, min_magnitudes: FloatArray) -> FloatArray:
        ratios = self.get_caps("magnitude")
        return np.maximum(np.where(ratios > 0, ratios, 1) * min_magnitudes, MIN_MAGNITUDE)

    def remove_lanes(self, is_removed: BooleanArray) -> "Bands":
        return replace(self, counts=np.where(is_removed, 0, self.counts))

    def mark_provisional(self, is_marked: BooleanArray) -> "Bands":
        return replace(self, is_provisional=is_marked | self.is_provisional)


def compute_half_widths(counts: FloatArray) -> FloatArray:
    thinness = np.clip((_FIRST_BASE_COUNT - counts) / (_FIRST_BASE_COUNT - _THIN_COUNT), 0, 1)
    widths = np.minimum(BASE_HALF_WIDTH * np.sqrt(np.maximum(counts / _LAST_BASE_COUNT, 1)), _MAX_HALF_WIDTH)
    half_widths: FloatArray = widths + thinness * (_THIN_HALF_WIDTH - BASE_HALF_WIDTH)
    return half_widths


def compute_min_magnitudes(spec: SessionSpec) -> FloatArray:
    """Widths are relative to at least these. Zero is no natural origin in a range with negative costs."""
    return np.maximum(np.minimum((spec.maximums - spec.minimums) / 4, -4 * spec.minimums), MIN_MAGNITUDE)


def compute_target_fills(counts: FloatArray) -> FloatArray:
    """Return the intended ratio of a lane's mean capped weight to its cap."""
    return np.clip(_CAPS_PER_LANE / np.maximum(counts, 1), _MIN_FILL, _MAX_FILL)


def compute_powers(bases: FloatArray, exponents: FloatArray | float) -> FloatArray:
    """Approximate powers with `exponents` from 0 to 1 from below. `np.power` differs between machines."""
    bits = np.minimum(np.multiply(exponents, 2**_EXPONENT_BIT_COUNT), 2**_EXPONENT_BIT_COUNT - 1)
    return _multiply_roots(bases.flatten(), np.full(bases.shape, bits, np.intp).ravel()).reshape(bases.shape)


@compile_kernel(INPUT_FLOATS.copy(readonly=False), INPUT_INDEXES)
def _multiply_roots(roots: FloatArray, exponent_bits: NDArray[np.intp]) -> FloatArray:
    """Multiply the repeated square roots of `roots` that `exponent_bits` select. It overwrites `roots`."""
    powers = np.ones(len(roots))
    for bit in range(_EXPONENT_BIT_COUNT - 1, -1, -1):
        for index in range(len(roots)):
            roots[index] = np.sqrt(roots[index])
            powers[index] *= roots[index] if exponent_bits[index] >> bit & 1 else 1.0
    return powers


def count_tiers(weight_range: tuple[float, float], is_folded: bool) -> int:
    """Return how many caps span `weight_range` on a grid, at a ratio of about 5, or 10 on a folded one."""
    return -(-int(weight_range[1] / weight_range[0]).bit_length() * 5 // (18 if is_folded else 12))


def list_weight_ranges(spec: SessionSpec) -> dict[WeightName, tuple[float, float]]:
    """Return the smallest and largest value of each kind of weight that `spec` uses."""
    ranges: dict[WeightName, tuple[float, float]] = {}
    if spec.needs_volumes:
        ranges["volume"] = 1, spec.max_volume or 1
    if spec.objective is not None and spec.objective.max_slope is not None:
        ranges["steepness"] = spec.objective.max_slope / 2**35, spec.objective.max_slope
    return ranges


def has_price_table(spec: SessionSpec) -> bool:
    return spec.objective is not None and spec.objective.is_tabulated


def get_unit_name(spec: SessionSpec) -> CapName:
    """Curves and penalties have unrelated units of slope, and one topic can have sessions of both."""
    return "curve_unit" if spec.needs_curves else "penalty_unit"
