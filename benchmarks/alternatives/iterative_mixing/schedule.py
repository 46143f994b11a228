"""The public parameters of one mixing run: momentum, step size, and a scale and trim band per round.

The recurrence (see `recurrence`) is the stationary form of Chebyshev acceleration for the Laplacian's
spectral interval. It is linear, so the variance of each eigenmode follows from the uniform inputs and the
rounding noise alone, whatever the data. The planner propagates those variances on a grid of eigenvalues:

- The scale of a round follows the average over the modes, so that a typical code has `CODE_DEVIATION`.
- The trim band follows the worst mode, up to `MAX_CODE`. A vertex's variance is a convex combination of the
  modes' variances, so honest codes are hardly ever clipped, and later rounds correct it if they are.
- The round count follows the average, with a margin for vertices that converge more slowly.

The planner uses only correctly rounded operations, so that all machines derive the same integers.
"""

import math
from functools import lru_cache

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.alternatives.iterative_mixing.spectrum import SPECTRUM_TOLERANCE, compute_spectrum
from peermean.crypto.field import MODULUS

LIMB_COUNT = 2
"""Limbs per field element. A higher value saves rounds and adds bytes: see journal/mixing.md.

The kernels of `recurrence` are compiled with it, so delete numba's cache after a change.
"""
LIMB_BASE = math.ceil(math.pow(MODULUS, 1 / LIMB_COUNT))
FRACTION_BITS = 26
DAMPING_BITS = 8
INVERSE_STEP_BITS = 10
EIGENVALUE_UNIT = 1 / 64
MAX_ROUND_COUNT = 200
MAX_CODE = 127
CODE_DEVIATION = 6.0
"""Resolution of the codes. A lower value saves bytes and adds rounds: see journal/mixing.md."""
SAFETY_DEVIATIONS = 7.0
SLOW_VERTEX_FACTOR = 1.7
"""The allowance for the error of a vertex with few neighbors, relative to the average error."""
SPECTRUM_PADDING = 1.03
"""The coefficients cover a wider interval, because modes at its very ends amplify the rounding noise."""

_GRID_SIZE = 257


class ScheduleError(ValueError):
    """The dealers' subgraph is disconnected, or needs more than `MAX_ROUND_COUNT` rounds."""


class Schedule(msgspec.Struct, array_like=True, frozen=True):
    """Integer parameters of the recurrence. The bounds and the graph determine the other fields."""

    lower_bound: int
    """At most the second smallest Laplacian eigenvalue, in units of `EIGENVALUE_UNIT`."""
    upper_bound: int
    """At least the largest Laplacian eigenvalue, in units of `EIGENVALUE_UNIT`."""
    damping: int
    """(1 - momentum) / step size, with `DAMPING_BITS` fraction bits."""
    inverse_step: int
    """1 / step size, with `INVERSE_STEP_BITS` fraction bits."""
    scales: tuple[int, ...]
    """Per round: the change of potential that one unit of a code stands for."""
    bands: tuple[int, ...]
    """Per round: the largest magnitude of a code. Round 0 has no codes, and a band of 0."""

    @property
    def round_count(self) -> int:
        return len(self.scales)


def plan_schedule(neighbor_array: NDArray[np.int32], dealer_mask: NDArray[np.bool_]) -> Schedule:
    """Return the schedule for the subgraph of the dealers, or raise ScheduleError."""
    spectrum = compute_spectrum(neighbor_array, dealer_mask)
    return derive_schedule(
        math.floor((spectrum.second_smallest - SPECTRUM_TOLERANCE) / EIGENVALUE_UNIT),
        math.ceil((spectrum.largest + SPECTRUM_TOLERANCE) / EIGENVALUE_UNIT),
        int(np.count_nonzero(dealer_mask)),
    )


def compute_divisor(schedule: Schedule, scale: int) -> int:
    """Return `scale` divided by the step size: the residual that one unit of a code stands for."""
    return (scale * schedule.inverse_step) >> INVERSE_STEP_BITS


@lru_cache(maxsize=16)
def derive_schedule(lower_bound: int, upper_bound: int, vertex_count: int) -> Schedule:
    """Return the schedule for `vertex_count` vertices and a spectral interval, or raise ScheduleError."""
    if not 0 < lower_bound <= upper_bound:
        raise ScheduleError(f"the subgraph of {vertex_count} dealers is disconnected or nearly so")
    lower, upper = lower_bound * EIGENVALUE_UNIT, upper_bound * EIGENVALUE_UNIT
    damping, inverse_step = _choose_coefficients(lower / SPECTRUM_PADDING, upper * SPECTRUM_PADDING)
    scales, bands = [round(2**FRACTION_BITS * 2 / (lower + upper))], [0]
    model = _VarianceModel(lower, upper, damping, inverse_step, scales[0])
    while SAFETY_DEVIATIONS * model.get_slow_vertex_error() > 2**FRACTION_BITS / (2 * vertex_count):
        if len(scales) == MAX_ROUND_COUNT:
            raise ScheduleError(f"spectrum [{lower}, {upper}] needs more than {MAX_ROUND_COUNT} rounds")
        typical_change, worst_change = model.get_change_deviations()
        scale = math.ceil(typical_change / CODE_DEVIATION)
        scales.append(scale)
        bands.append(min(MAX_CODE, math.ceil(SAFETY_DEVIATIONS * worst_change / scale)))
        model.advance_round(scale)
    return Schedule(lower_bound, upper_bound, damping, inverse_step, tuple(scales), tuple(bands))


def _choose_coefficients(lower: float, upper: float) -> tuple[int, int]:
    """Return the optimal damping and inverse step for the spectral interval [lower, upper]."""
    geometric_mean = math.sqrt(lower * upper)
    inverse_step = (lower + upper + 2 * geometric_mean) / 4
    return round(geometric_mean * 2**DAMPING_BITS), math.ceil(inverse_step * 2**INVERSE_STEP_BITS)


class _VarianceModel:
    """Per eigenmode, the covariance of a vertex's estimate and its potential, after each round."""

    def __init__(self, lower: float, upper: float, damping: int, inverse_step: int, first_scale: int) -> None:
        grid = np.arange(_GRID_SIZE) * (2 / (_GRID_SIZE - 1)) - 1
        semicircle = np.sqrt(1 - grid * grid)
        self._weights = semicircle / math.fsum(semicircle)
        self._eigenvalues = (lower + upper) / 2 + grid * ((upper - lower) / 2)
        self._step = 2**INVERSE_STEP_BITS / inverse_step
        self._decay = self._step * damping / 2**DAMPING_BITS
        value_variance = LIMB_BASE * LIMB_BASE / 12
        estimate_gain = 2**FRACTION_BITS - self._eigenvalues * first_scale
        self._estimate = estimate_gain * estimate_gain * value_variance
        self._cross = estimate_gain * (first_scale * value_variance)
        self._potential = np.full(_GRID_SIZE, first_scale * first_scale * value_variance)

    def get_slow_vertex_error(self) -> float:
        typical_error, worst_error = self._summarize_deviations(self._estimate)
        return min(SLOW_VERTEX_FACTOR * typical_error, worst_error)

    def get_change_deviations(self) -> tuple[float, float]:
        """Return the typical and the worst standard deviation of the next change of potential."""
        return self._summarize_deviations(self._combine_variances(self._step, -self._decay))

    def advance_round(self, scale: int) -> None:
        momentum = 1 - self._decay
        potential = self._combine_variances(self._step, momentum) + scale * scale / 12
        cross = self._step * self._estimate + momentum * self._cross
        self._estimate = self._estimate + self._eigenvalues * (self._eigenvalues * potential - 2 * cross)
        self._cross = cross - self._eigenvalues * potential
        self._potential = potential

    def _summarize_deviations(self, variances: NDArray[np.float64]) -> tuple[float, float]:
        return math.sqrt(math.fsum(variances * self._weights)), math.sqrt(variances.max())

    def _combine_variances(self, estimate_weight: float, potential_weight: float) -> NDArray[np.float64]:
        variance: NDArray[np.float64] = (
            estimate_weight * estimate_weight * self._estimate
            + 2 * estimate_weight * potential_weight * self._cross
            + potential_weight * potential_weight * self._potential
        )
        return variance
