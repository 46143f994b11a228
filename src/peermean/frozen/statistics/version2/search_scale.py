"""The scale on which searches average: logarithmic, or linear for costs in a range with negative values.

One unit is a factor of e, or a quarter of a linear range. Only arithmetic and square roots are used, which
every machine rounds identically.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from peermean.frozen.statistics.spec import FloatArray, SessionSpec
from peermean.frozen.statistics.version2.bands import (
    Bands,
    WeightName,
    compute_target_fills,
    list_weight_ranges,
)

QuantityName = Literal["cost"] | WeightName

_COST_NOISE_AMPLITUDE, _WEIGHT_NOISE_AMPLITUDE = 0.15, 0.5
_ROOT_COUNT = 10
# Liars that are counted in a search and not in the next pass must not look like a miss, which widens bands.
_LIAR_COUNT = 2


@dataclass(frozen=True)
class Window:
    """The interval on the search scale to which members clamp one quantity, on each lane."""

    midpoints: FloatArray
    radii: FloatArray
    noise_amplitude: float


def create_windows(spec: SessionSpec) -> dict[QuantityName, Window]:
    """Return the window of each quantity's whole range."""

    def create_window(ends: FloatArray, noise_amplitude: float) -> Window:
        return Window((ends[0] + ends[1]) / 2, (ends[1] - ends[0]) / 2, noise_amplitude)

    cost_ends = _scale_costs(spec, spec.bounds.astype(np.float64))
    windows: dict[QuantityName, Window] = {"cost": create_window(cost_ends, _COST_NOISE_AMPLITUDE)}
    for name, ends in list_weight_ranges(spec).items():
        weight_ends = _compute_logarithms(np.array(ends, np.float64))[:, np.newaxis]
        windows[name] = create_window(weight_ends + np.zeros(spec.lane_count), _WEIGHT_NOISE_AMPLITUDE)
    return windows


def estimate_bands(
    spec: SessionSpec, estimates: Mapping[QuantityName, FloatArray], previous: Bands, counts: FloatArray
) -> Bands:
    """Return the bands around `estimates`, which are on the search scale, for lanes with `counts` members."""
    costs = estimates["cost"]
    centers = np.where(
        spec.minimums < 0, costs * _compute_linear_units(spec), _compute_exponentials(costs) - 1
    )
    caps = {
        name: _compute_exponentials(estimates[name]) / compute_target_fills(counts)
        for name in list_weight_ranges(spec)
    }
    centers = np.clip(np.rint(centers), spec.minimums, spec.maximums)
    return replace(previous.move_centers(centers, counts, _LIAR_COUNT), caps=caps)


def _scale_costs(spec: SessionSpec, costs: FloatArray) -> FloatArray:
    is_linear = spec.minimums < 0
    linear = (costs / _compute_linear_units(spec)) if is_linear.any() else 0.0
    return np.where(is_linear, linear, _compute_logarithms(np.maximum(costs, 0) + 1))


def _compute_linear_units(spec: SessionSpec) -> FloatArray:
    units: FloatArray = np.maximum(spec.maximums - spec.minimums, 1) / 4
    return units


def _compute_logarithms(values: FloatArray) -> FloatArray:
    """Approximate the natural logarithm with square roots."""
    for _ in range(_ROOT_COUNT):
        values = np.sqrt(values)
    return (values - 1) * (1 << _ROOT_COUNT)


def _compute_exponentials(values: FloatArray) -> FloatArray:
    """Invert `_compute_logarithms`. The clip only affects linear lanes, which do not use the result."""
    powers = 1 + np.clip(values, -100, 100) / (1 << _ROOT_COUNT)
    for _ in range(_ROOT_COUNT):
        powers = np.square(powers)
    return powers
