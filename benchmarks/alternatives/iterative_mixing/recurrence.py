"""The integer recurrence of Laplacian consensus with momentum, on quantized states.

Each vertex holds an `estimate` of the average and a `potential`. In every round it changes its potential by
`scale * code`, sends the code, and subtracts from its estimate the sum over its neighbors of its own
potential minus theirs. What one end of an edge subtracts the other adds, so the estimates keep their exact
sum under any rounding. The code is `step * (estimate - damping * potential) / scale`, rounded and clipped to
the trim band; later rounds correct the rounding error. In round 0 the code is the value itself.

The number of rounds grows with the width of the values, so each field element is split into `LIMB_COUNT`
limbs, which are mixed side by side. A state has one code per limb, and those of one position are adjacent.

Only the differences of potentials matter, so a vertex accumulates them in one `flow` vector and keeps no
state per neighbor.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from benchmarks.alternatives.iterative_mixing.schedule import (
    DAMPING_BITS,
    FRACTION_BITS,
    LIMB_BASE,
    LIMB_COUNT,
    Schedule,
    compute_divisor,
)
from peermean.crypto.field import MODULUS, FieldVector
from peermean.crypto.modular import INPUT_VECTOR, VECTOR, compile_kernel

Codes = NDArray[np.signedinteger[Any]]
"""16-bit integers in round 0, and 8-bit integers afterwards."""

_LIMB_OFFSET = LIMB_BASE // 2
_DIVISOR_BITS = 22
_RECIPROCAL_BITS = 44
_STATE = types.int64[:, ::1]


def split_value(value: FieldVector) -> Codes:
    """Return the codes of round 0: the limbs of `value`, centered on zero."""
    codes = np.empty(LIMB_COUNT * len(value), np.int16)
    _split_limbs(value, codes)
    return codes


class Recurrence:
    """The state of one vertex. `codes` is what it sends in round `round_index`."""

    def __init__(self, schedule: Schedule, value: FieldVector) -> None:
        self._schedule = schedule
        self.round_index = 0
        self.is_finished = False
        self.codes = split_value(value)
        self._state = np.outer((1 << FRACTION_BITS, schedule.scales[0], 0), self.codes)
        """The rows are the estimate, the potential and the flow."""

    def advance_round(self, neighbor_codes: Sequence[Codes]) -> None:
        """Finish the current round with the codes of every neighbor that is a dealer."""
        schedule, codes = self._schedule, self.codes
        scale = schedule.scales[self.round_index]
        self.round_index += 1
        self.is_finished = self.round_index == len(schedule.scales)
        next_round = -1 if self.is_finished else self.round_index
        next_scale = schedule.scales[next_round]
        self.codes = np.empty(len(codes), np.int8)
        _advance_state(
            self._state,
            np.concatenate((codes, *neighbor_codes)),
            self.codes,
            scale,
            schedule.damping,
            next_scale,
            compute_divisor(schedule, next_scale),
            schedule.bands[next_round],
        )

    def compute_sum(self, vertex_count: int) -> FieldVector:
        """Round `vertex_count` times the estimate to the sum of the values in the field."""
        total = np.empty(len(self.codes) // LIMB_COUNT, np.uint32)
        _join_limbs(self._state, vertex_count, total)
        return total


@compile_kernel(INPUT_VECTOR, types.int16[::1])
def _split_limbs(value: FieldVector, codes: Codes) -> None:
    for position in range(len(value)):
        remainder = value[position]
        for limb in range(LIMB_COUNT):
            quotient = np.uint32(remainder // np.uint32(LIMB_BASE))
            codes[LIMB_COUNT * position + limb] = remainder - quotient * LIMB_BASE - _LIMB_OFFSET
            remainder = quotient


@compile_kernel(_STATE, types.int64, VECTOR)
def _join_limbs(state: NDArray[np.int64], vertex_count: int, total: FieldVector) -> None:
    for position in range(len(total)):
        element = 0
        for limb in range(LIMB_COUNT - 1, -1, -1):
            scaled_sum = vertex_count * state[0, LIMB_COUNT * position + limb]
            limb_sum = (scaled_sum + (1 << (FRACTION_BITS - 1))) >> FRACTION_BITS
            element = element * LIMB_BASE + limb_sum + vertex_count * _LIMB_OFFSET
        total[position] = element % MODULUS


@njit(  # type: ignore[untyped-decorator]
    [
        (_STATE, code_type[::1], types.int8[::1], *[types.int64] * 5)
        for code_type in (types.int8, types.int16)
    ],
    cache=True,
)
def _advance_state(
    state: NDArray[np.int64],
    codes: Codes,
    next_codes: Codes,
    scale: int,
    damping: int,
    next_scale: int,
    divisor: int,
    band: int,
) -> None:
    """Run one round. `codes` is the concatenation of the vertex's own codes and those of each neighbor."""
    estimate, potential, flow = state[0], state[1], state[2]
    length = len(next_codes)
    neighbor_count = len(codes) // length - 1
    imbalance = np.empty(length, np.int32)
    for index in range(length):
        imbalance[index] = neighbor_count * codes[index]
    for start in range(length, len(codes), length):
        neighbor_codes = codes[start : start + length]
        for index in range(length):
            imbalance[index] -= neighbor_codes[index]
    # Division by `divisor` is a multiplication by the reciprocal of its leading bits, which vectorizes.
    shift = 0
    while divisor >> (shift + _DIVISOR_BITS):
        shift += 1
    reciprocal = (1 << _RECIPROCAL_BITS) // (divisor >> shift)
    limit = band * divisor
    for index in range(length):
        flow[index] += scale * imbalance[index]
        estimate[index] -= flow[index]
        residual = estimate[index] - ((damping * potential[index]) >> DAMPING_BITS)
        quotient = (min(limit, max(-limit, residual)) >> shift) * reciprocal
        code = (quotient + (1 << (_RECIPROCAL_BITS - 1))) >> _RECIPROCAL_BITS
        potential[index] += next_scale * code
        next_codes[index] = code
