"""The exponential function and the natural logarithm, with the same bits on every machine.

`np.exp` and `np.log` differ in their last bit between processors and libraries. These interpolate linearly in
a table of the powers of 2^(1/1024), which is built from square roots and products. Both are nondecreasing,
within 6e-8 of the true function (relative for the exponential), and inverse to each other up to rounding.
"""

import numpy as np

from peermean.statistics.spec import FloatArray

_LOG_2 = 0.6931471805599453
_STEP_BIT_COUNT = 10
_STEPS_PER_OCTAVE = 2**_STEP_BIT_COUNT


def _build_table() -> FloatArray:
    """Return 2^(index / _STEPS_PER_OCTAVE) for each index from 0 to _STEPS_PER_OCTAVE."""
    table, root = np.ones(1), 2.0
    for _ in range(_STEP_BIT_COUNT):
        root = np.sqrt(root)
        table = np.column_stack([table, table * root]).ravel()
    return np.append(table, 2.0)


_TABLE = _build_table()
_WIDTHS = np.diff(_TABLE)


def compute_exponentials(exponents: FloatArray | float) -> FloatArray:
    """Return e to the power of each of the finite `exponents`."""
    steps = np.multiply(exponents, _STEPS_PER_OCTAVE / _LOG_2)
    whole_steps = np.floor(steps)
    octaves, indexes = np.divmod(whole_steps.astype(np.int32), _STEPS_PER_OCTAVE)
    powers: FloatArray = np.ldexp(_TABLE[indexes] + (steps - whole_steps) * _WIDTHS[indexes], octaves)
    return powers


def compute_logarithms(values: FloatArray | float) -> FloatArray:
    """Return the natural logarithm of each of the positive, finite `values`."""
    if not np.all(np.greater(values, 0) & np.isfinite(values)):
        raise ValueError("values must be positive and finite")
    mantissas, exponents = np.frexp(values)
    indexes = np.searchsorted(_TABLE, 2 * mantissas, side="right") - 1
    fractions = (2 * mantissas - _TABLE[indexes]) / _WIDTHS[indexes]
    steps = (exponents - 1) * _STEPS_PER_OCTAVE + indexes + fractions
    logarithms: FloatArray = steps * (_LOG_2 / _STEPS_PER_OCTAVE)
    return logarithms
