"""The summands of a pass over bands, and their units.

The public bit says that a member is counted and inside the band, and the summand `outside` that it is counted
and clamped. On a lane without a band, the same summands carry an inline search.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from peermean.frozen.statistics.spec import FloatArray, SessionSpec
from peermean.frozen.statistics.version2.bands import (
    PERSISTENT_NOISE_AMPLITUDE,
    Bands,
    WeightName,
    list_weight_ranges,
)
from peermean.frozen.statistics.version2.inline_search import InlineSearch
from peermean.frozen.statistics.version2.packing import Summand

# A clamped member does not follow the market, so counting it less lets the mean catch up in one period.
OUTSIDE_WEIGHT = 0.5
SLOPE_POINT_COUNT = 7

_COST_BIT_COUNT, _WEIGHT_BIT_COUNT, _SLOPE_BIT_COUNT = 10, 9, 9
# Without noise, rounding is the only error left.
_NOISELESS_SLOPE_BIT_COUNT = 16
# An integer multiplier of at least 2^5 leaves the provable limit within 3% of the band.
_MULTIPLIER_BIT_COUNT = 5
_MAX_PRODUCT_BIT_COUNT = 44
# Grid steps are shorter by this fraction at the center of a band than on average.
_GRID_CONCENTRATION = 0.45


@dataclass(frozen=True)
class Scale:
    """A value of up to `limits` times `multipliers` is a level of `summand`."""

    summand: Summand
    limits: FloatArray
    multipliers: FloatArray

    @property
    def provable_limits(self) -> FloatArray:
        return max(self.summand.maximum, -self.summand.minimum) / self.multipliers


class BandEncoding:
    """The public parameters of a pass over `bands`. Unless it `is_noisy`, integer inputs stay exact."""

    def __init__(self, spec: SessionSpec, bands: Bands, is_noisy: bool) -> None:
        self.spec, self.bands, self.is_noisy = spec, bands, is_noisy
        self.omission_rates = is_noisy * bands.compute_omission_rates()
        self._half_widths = bands.compute_half_widths(spec, is_noisy)
        reaches = np.maximum(spec.maximums - bands.centers, bands.centers - spec.minimums)
        limits: FloatArray = np.minimum(self._half_widths, np.maximum(reaches + spec.noise_amplitudes, 1))
        self.cost_scale = self._create_scale(limits, _COST_BIT_COUNT, is_signed=True, is_exact=not is_noisy)
        self.weight_scales: dict[WeightName, Scale] = {}
        for name, ends in list_weight_ranges(spec).items():
            caps = np.clip(bands.get_caps(name), *ends)
            caps, is_exact = (np.ceil(caps), not is_noisy) if name == "volume" else (caps, False)
            self.weight_scales[name] = self._create_scale(caps, _WEIGHT_BIT_COUNT, False, is_exact)
        self.summands = self._list_summands()

    @cached_property
    def search(self) -> InlineSearch:
        return InlineSearch(self.spec, self.summands)

    @property
    def has_slopes(self) -> bool:
        return self.spec.objective is not None and self.spec.objective.is_tabulated

    @property
    def has_products(self) -> bool:
        return self.spec.needs_volumes and ("weighted_mean" in self.spec.statistics or not self.has_slopes)

    @property
    def product_divisor(self) -> float:
        """The level of `product` is the product of the levels of `cost` and `volume`, divided by this."""
        bit_count = self.cost_scale.summand.bit_count + self.weight_scales["volume"].summand.bit_count
        return float(1 << max(bit_count - _MAX_PRODUCT_BIT_COUNT, 0))

    @cached_property
    def slope_units(self) -> FloatArray:
        """The slope of one level, with a row per grid price."""
        descents, ascents = self._slope_limits
        if self.spec.needs_curves:
            magnitudes = self.weight_scales["steepness"].limits
        else:
            caps = self.weight_scales["volume"].limits if self.spec.needs_volumes else 1
            magnitudes = caps * self.cost_scale.limits
        units: FloatArray = ((descents + ascents) / (2**self._slope_bit_count - 1))[
            :, np.newaxis
        ] * magnitudes
        return units

    def compute_grid(self, point_count: int) -> FloatArray:
        """Return ascending prices (rows) from one end of each lane's band to the other."""
        return (
            self.bands.centers + _compute_grid_fractions(point_count)[:, np.newaxis] * self.cost_scale.limits
        )

    def compute_noise_errors(self) -> FloatArray:
        """Return the largest distance from the contributed to the true cost of a member inside the band."""
        errors = self.spec.noise_amplitudes.astype(np.float64)
        if self.is_noisy:
            smallest_factors = (1 - self.bands.compute_noise_amplitudes()) * (1 - PERSISTENT_NOISE_AMPLITUDE)
            errors += self.cost_scale.limits * (1 / smallest_factors - 1) + 1 / self.cost_scale.multipliers
        return errors

    def _create_scale(self, limits: FloatArray, bit_count: int, is_signed: bool, is_exact: bool) -> Scale:
        if is_exact:
            largest = int(limits.max(initial=1, where=self.bands.has_band))
            bit_count = max(bit_count, largest.bit_length() + _MULTIPLIER_BIT_COUNT + is_signed)
        summand = Summand.create_signed(bit_count) if is_signed else Summand(bit_count)
        multipliers = summand.maximum / limits
        return Scale(
            summand, limits, np.where(is_exact & self.bands.has_band, np.floor(multipliers), multipliers)
        )

    def _list_summands(self) -> dict[str, Summand]:
        summands = {"cost": self.cost_scale.summand, "outside": Summand(1)}
        summands |= {name: scale.summand for name, scale in self.weight_scales.items()}
        if self.has_products:
            bit_count = summands["cost"].bit_count + summands["volume"].bit_count
            summands["product"] = Summand.create_signed(min(bit_count, _MAX_PRODUCT_BIT_COUNT))
        if self.has_slopes:
            level_count = 2**self._slope_bit_count - 1
            for index, (descent, ascent) in enumerate(zip(*self._slope_limits, strict=True)):
                minimum = -round(level_count * descent / (descent + ascent))
                summands[f"slope {index}"] = Summand(self._slope_bit_count, minimum)
        if self.spec.needs_buckets:
            for index in range(self.spec.bucket_count):
                summands[f"edge {index}"] = Summand(1)
        return summands

    @property
    def _slope_bit_count(self) -> int:
        return _SLOPE_BIT_COUNT if self.is_noisy else _NOISELESS_SLOPE_BIT_COUNT

    @property
    def _slope_limits(self) -> tuple[FloatArray, FloatArray]:
        """The steepest descent and ascent at each grid price, in caps (times half-widths, for a penalty)."""
        fractions = _compute_grid_fractions(SLOPE_POINT_COUNT)
        if self.spec.objective is None or self.spec.needs_curves:
            return np.ones_like(fractions), np.ones_like(fractions)
        return self.spec.objective.below_cost_penalty * (1 - fractions), 1 + fractions


def _compute_grid_fractions(point_count: int) -> FloatArray:
    fractions = 2 * np.arange(point_count) / (point_count - 1) - 1
    return fractions * (1 - _GRID_CONCENTRATION + _GRID_CONCENTRATION * np.square(fractions))
