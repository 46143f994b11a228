"""The integer recurrence of Laplacian consensus with momentum, on quantized states.

Each vertex holds an `estimate` of the average and a `potential`. In every round it changes its potential by
`scale * code`, sends the code, and subtracts from its estimate the sum over its neighbors of its own
potential minus theirs. What one end of an edge subtracts the other adds, so the estimates keep their exact
sum under any rounding. The code is `step * (estimate - damping * potential) / scale`, rounded and clipped to
the trim band; later rounds correct the rounding error. In round 0 the code is the value itself.

Only the differences of potentials matter, so a vertex accumulates them in one `flow` vector and keeps no
state per neighbor. Positions are independent of each other, which lets `replay_columns` repeat a few of them
for the whole graph.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from peermean.crypto.field import MODULUS, FieldVector
from peermean.protocol.mixing_schedule import DAMPING_BITS, FRACTION_BITS, Schedule, compute_divisor

Codes = NDArray[np.signedinteger[Any]]

_VALUE_OFFSET = MODULUS // 2
_DIVISOR_BITS = 22
_RECIPROCAL_BITS = 44


def center_value(value: FieldVector) -> Codes:
    """Return the codes of round 0 for `value`."""
    return value.astype(np.int64) - _VALUE_OFFSET


class Recurrence:
    """The state of one vertex. `codes` is what it sends in round `round_index`."""

    def __init__(self, schedule: Schedule, value: FieldVector) -> None:
        self._schedule = schedule
        self.round_index = 0
        self.codes = center_value(value)
        self._estimate = self.codes << FRACTION_BITS
        self._potential = self.codes * schedule.scales[0]
        self._flow = np.zeros_like(self._estimate)

    @property
    def is_finished(self) -> bool:
        return self.round_index == self._schedule.round_count

    def advance_round(self, neighbor_codes: Sequence[Codes]) -> None:
        """Finish the current round with the codes of every neighbor that is a dealer."""
        imbalance: Codes = self.codes.astype(np.int64 if self.round_index == 0 else np.int32)
        _subtract_neighbors(imbalance, np.concatenate(neighbor_codes or [self.codes]))
        self.apply_imbalance(imbalance)

    def apply_imbalance(self, imbalance: Codes) -> None:
        """Finish the current round, given the sum over the neighbors of the own code minus theirs."""
        schedule = self._schedule
        scale = schedule.scales[self.round_index]
        self.round_index += 1
        next_round = min(self.round_index, schedule.round_count - 1)
        next_scale = schedule.scales[next_round]
        self.codes = np.empty(len(imbalance), np.int16)
        _advance_state(
            self._estimate,
            self._potential,
            self._flow,
            imbalance,
            self.codes,
            scale,
            schedule.damping,
            next_scale,
            compute_divisor(schedule, next_scale),
            schedule.bands[next_round],
        )

    def compute_sum(self, vertex_count: int) -> FieldVector:
        """Round `vertex_count` times the estimate to the sum of the values in the field."""
        whole, fraction = np.divmod(self._estimate, 1 << FRACTION_BITS)
        rounded_fraction = (vertex_count * fraction + (1 << (FRACTION_BITS - 1))) >> FRACTION_BITS
        total = (vertex_count * (whole + _VALUE_OFFSET) + rounded_fraction) % MODULUS
        return np.asarray(total, np.uint32)


def replay_columns(
    schedule: Schedule,
    neighbor_array: NDArray[np.int32],
    dealer_mask: NDArray[np.bool_],
    columns: FieldVector,
) -> list[Codes]:
    """Return per round the correct codes of every member, given `columns` with one row per member.

    The rows of members outside `dealer_mask` are ignored and their codes are meaningless.
    """
    is_edge = dealer_mask[:, None] & dealer_mask[neighbor_array]
    # A missing edge becomes a self-loop, which carries no flow.
    targets = np.where(is_edge, neighbor_array, np.arange(len(dealer_mask))[:, None]).T
    recurrence = Recurrence(schedule, columns.ravel())
    history = []
    while not recurrence.is_finished:
        codes = recurrence.codes.reshape(columns.shape).astype(np.int64)
        history.append(codes)
        recurrence.apply_imbalance((len(targets) * codes - codes.take(targets, axis=0).sum(axis=0)).ravel())
    return history


@njit(  # type: ignore[untyped-decorator]
    [types.int64(types.Array(code_type, 1, "C", readonly=True)) for code_type in (types.int8, types.int16)],
    cache=True,
)
def find_peak(codes: Codes) -> int:
    """Return the largest magnitude in `codes`."""
    smallest = largest = codes[0]
    for position in range(len(codes)):
        smallest = min(smallest, codes[position])
        largest = max(largest, codes[position])
    # In numba, `int` keeps the width, in which the most negative value has no magnitude.
    return max(np.int64(largest), -np.int64(smallest))  # type: ignore[return-value]


@njit(  # type: ignore[untyped-decorator]
    ["void(int32[::1], int8[::1])", "void(int32[::1], int16[::1])", "void(int64[::1], int64[::1])"],
    cache=True,
)
def _subtract_neighbors(codes: Codes, concatenated_codes: Codes) -> None:
    """Replace `codes` by the sum of its differences from each vector in `concatenated_codes`."""
    length = len(codes)
    codes *= len(concatenated_codes) // length
    for start in range(0, len(concatenated_codes), length):
        neighbor_codes = concatenated_codes[start : start + length]
        for position in range(length):
            codes[position] -= neighbor_codes[position]


@njit(  # type: ignore[untyped-decorator]
    [
        f"void(int64[::1], int64[::1], int64[::1], {imbalance_type}[::1], int16[::1], {'int64, ' * 5})"
        for imbalance_type in ("int32", "int64")
    ],
    cache=True,
)
def _advance_state(
    estimate: NDArray[np.int64],
    potential: NDArray[np.int64],
    flow: NDArray[np.int64],
    imbalance: Codes,
    next_codes: NDArray[np.int16],
    scale: int,
    damping: int,
    next_scale: int,
    divisor: int,
    band: int,
) -> None:
    # Division by `divisor` is a multiplication by the reciprocal of its leading bits, which vectorizes.
    shift = 0
    while divisor >> (shift + _DIVISOR_BITS):
        shift += 1
    reciprocal = (1 << _RECIPROCAL_BITS) // (divisor >> shift)
    limit = band * divisor
    for position in range(len(estimate)):
        flow[position] += scale * imbalance[position]
        estimate[position] -= flow[position]
        residual = estimate[position] - ((damping * potential[position]) >> DAMPING_BITS)
        quotient = (min(limit, max(-limit, residual)) >> shift) * reciprocal
        code = (quotient + (1 << (_RECIPROCAL_BITS - 1))) >> _RECIPROCAL_BITS
        potential[position] += next_scale * code
        next_codes[position] = code
