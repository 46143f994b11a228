"""How a member turns its submission into levels, given the bands.

On a lane with a band, a member multiplies its cost's deviation from the center by a fresh and a persistent
random factor, and clamps the product to the band. The factors are never summed, so nothing cancels them.
With a small probability it also omits itself from all counts, and from every statistic but the mean. The
public bit says that it is counted and inside the band, and the summand `outside` that it is counted and
clamped. On a lane without a band, the same summands carry an inline search.

The proof bounds each summand separately. A liar gains little from values that contradict each other.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from peermean.statistics.contribution import Contribution, Limit
from peermean.statistics.protected.bands import (
    PERSISTENT_NOISE_AMPLITUDE,
    Bands,
    WeightName,
    list_weight_ranges,
)
from peermean.statistics.protected.inline_search import InlineSearch
from peermean.statistics.protected.inputs import MemberInputs
from peermean.statistics.protected.packing import Levels, Summand
from peermean.statistics.randomness import LaneRandomness, derive_persistent_offsets
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.submission import Submission, limit_submission, list_changes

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
# Without noise, a member moves each inner grid price of a penalty by up to this fraction of a half-width.
_PENALTY_JITTER = 1 / 16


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

    def compute_levels(self, submission: Submission, random_seed: bytes, member_secret: bytes) -> Levels:
        if not member_secret:
            raise ValueError("a protected session needs a non-empty member_secret")
        spec, has_band = self.spec, self.bands.has_band
        randomness = LaneRandomness(random_seed, spec)
        inputs = MemberInputs.from_submission(spec, submission)
        is_counted = inputs.present & (randomness.draw_fractions("omission") >= self.omission_rates)
        deviations = (inputs.costs + randomness.draw_cost_noise() - self.bands.centers) * inputs.present
        deviations *= self._draw_factors(randomness, "cost")
        if self.is_noisy:
            deviations *= 1 + PERSISTENT_NOISE_AMPLITUDE * derive_persistent_offsets(
                member_secret, spec, inputs.present
            )
        is_outside = has_band & ~(inputs.is_in_range & (np.abs(deviations) <= self._half_widths))
        values = {
            "cost": _quantize(randomness, "cost", self.cost_scale, deviations),
            "outside": (is_counted & is_outside).astype(np.int64),
        }
        for name, scale in self.weight_scales.items():
            weights = is_counted * inputs.weights[name] * self._draw_factors(randomness, name)
            values[name] = _quantize(randomness, name, scale, weights)
        costs = self.bands.centers + values["cost"] / self.cost_scale.multipliers
        if self.has_products:
            products = values["cost"] / self.product_divisor * values["volume"]
            values["product"] = np.trunc(products).astype(np.int64)
        if spec.needs_buckets:
            is_above = is_counted & (costs >= self.compute_grid(spec.bucket_count + 1)[:-1])
            is_above[0] = is_counted
            values |= {f"edge {index}": row.astype(np.int64) for index, row in enumerate(is_above)}
        if self.has_slopes:
            slopes = is_counted * self._compute_slopes(inputs, costs, values, randomness) / self.slope_units
            for index, row in enumerate(slopes):
                summand = self.summands[label := f"slope {index}"]
                values[label] = randomness.round_values(label, np.clip(row, summand.minimum, summand.maximum))
        if (inputs.present & ~has_band).any():
            searched = self.search.compute_levels(inputs, randomness)
            values = {
                name: np.where(has_band, row, is_counted * searched.get(name, 0))
                for name, row in values.items()
            }
        return Levels(is_counted & ~is_outside, values)

    def create_extreme_levels(self) -> Levels:
        """Return the largest cost and weights, and the steepest descent at every grid price."""
        levels = {
            name: item.minimum if "slope" in name else item.maximum for name, item in self.summands.items()
        }
        levels["outside"] = 0
        values = {name: np.full(self.spec.lane_count, level) for name, level in levels.items()}
        if self.has_products:
            values["product"] = (values["cost"] / self.product_divisor * values["volume"]).astype(np.int64)
        return Levels(np.ones(self.spec.lane_count, bool), values)

    def describe_levels(self, levels: Levels, is_present: BooleanArray) -> Contribution:
        values, rates = levels.values, 1 - self.omission_rates
        counts = (levels.flags + values["outside"]) / rates
        volumes = np.sign(counts)
        if "volume" in values:
            volumes = values["volume"] / self.weight_scales["volume"].multipliers
        slopes = None
        if self.has_slopes:
            slopes = (self.slope_units * [values[f"slope {index}"] for index in range(SLOPE_POINT_COUNT)]).T
        return Contribution(
            present=is_present & self.bands.has_band,
            counts=counts,
            weights=(levels.flags + OUTSIDE_WEIGHT * values["outside"]) / rates,
            centers=self.bands.centers,
            costs=self.bands.centers + values["cost"] / self.cost_scale.multipliers,
            volumes=volumes,
            slopes=slopes,
            slope_prices=self.compute_grid(SLOPE_POINT_COUNT).T if self.has_slopes else None,
            volume_caps=self.weight_scales["volume"].limits if "volume" in values else None,
        )

    def list_limits(self, submission: Submission) -> list[Limit]:
        """Return what the bands and caps change in `submission`, and the range where there is no band."""
        limited, has_band = limit_submission(self.spec, submission), self.bands.has_band
        centers, distances = self.bands.centers, np.where(has_band, self.cost_scale.limits, np.inf)
        costs = np.clip(limited.costs, centers - distances, centers + distances).astype(np.int64)
        volumes, slopes = limited.volumes, submission.slopes
        if volumes is not None and "volume" in self.weight_scales:
            caps = self.weight_scales["volume"].limits.astype(np.int64)
            volumes = np.where(has_band, np.minimum(volumes, caps), volumes)
        if slopes is not None and "steepness" in self.weight_scales:
            steepness = MemberInputs.from_submission(self.spec, submission).weights["steepness"]
            factors = np.where(has_band, np.minimum(self.weight_scales["steepness"].limits / steepness, 1), 1)
            slopes = slopes * factors[:, np.newaxis]
        return list_changes(self.spec, submission, Submission(submission.present, costs, volumes, slopes))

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
                summands[f"edge {index}"] = Summand(1, parent=f"edge {index - 1}" if index else None)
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

    def _draw_factors(self, randomness: LaneRandomness, label: str) -> FloatArray:
        return 1 + self.is_noisy * self.bands.compute_noise_amplitudes() * randomness.draw_offsets(label)

    def _compute_slopes(
        self,
        inputs: MemberInputs,
        costs: FloatArray,
        values: dict[str, IntegerArray],
        randomness: LaneRandomness,
    ) -> FloatArray:
        """Return the slopes of the member's cost, moved to the contributed `costs` and scaled to its cap."""
        margins = self.compute_grid(SLOPE_POINT_COUNT) - costs
        weights = {name: values[name] / scale.multipliers for name, scale in self.weight_scales.items()}
        if inputs.curves is not None:
            factors = weights["steepness"] / inputs.weights["steepness"]
            return factors * inputs.curves.evaluate_slopes(inputs.costs + margins)
        if not self.is_noisy:
            # The summed slope bends at each cost, so an exact table reveals a cost that is alone in its cell.
            offsets = [randomness.draw_offsets(f"jitter {row}") for row in range(1, SLOPE_POINT_COUNT - 1)]
            margins[1:-1] += _PENALTY_JITTER * self.cost_scale.limits * offsets
        penalty = self.spec.objective.below_cost_penalty if self.spec.objective else 1
        slopes: FloatArray = weights.get("volume", 1) * margins * np.where(margins < 0, penalty, 1)
        return slopes


def _quantize(randomness: LaneRandomness, label: str, scale: Scale, values: FloatArray) -> IntegerArray:
    levels = randomness.round_values(label, np.clip(values, -scale.limits, scale.limits) * scale.multipliers)
    return np.clip(levels, -scale.summand.maximum, scale.summand.maximum)


def _compute_grid_fractions(point_count: int) -> FloatArray:
    fractions = 2 * np.arange(point_count) / (point_count - 1) - 1
    return fractions * (1 - _GRID_CONCENTRATION + _GRID_CONCENTRATION * np.square(fractions))
