"""The public prices at which a lane's range is divided into buckets or its curves are tabulated."""

import numpy as np

from peermean.frozen.statistics.spec import FloatArray, SessionSpec

# Steps are shorter by this fraction in the middle of a range, where most costs are; journal/joint-prices.md.
_CONCENTRATION = 0.4
# Above any `grid_size`, so that the shape of a stored table tells its grid.
MIN_RELATIVE_GRID_SIZE = 65
RELATIVE_GRID_SIZES = range(MIN_RELATIVE_GRID_SIZE, 256, 2)
_OUTER_RATIO = 1.5


def compute_grid(spec: SessionSpec, point_count: int) -> FloatArray:
    """Return `point_count` ascending prices (rows) for each lane (columns), in fixed-point units.

    The grid runs from the lane's minimum to its maximum. Errors matter relative to the price, so a
    non-negative range is divided on the scale of the fourth root of the price. That is close to geometric
    spacing, and square roots, unlike logarithms, are rounded identically on every machine.
    """
    widths = (spec.maximums - spec.minimums).astype(np.float64)
    centered = (2 * np.arange(point_count) / (point_count - 1) - 1)[:, np.newaxis]
    fractions = (1 + centered * (1 - _CONCENTRATION + _CONCENTRATION * np.square(centered))) / 2
    starts = np.clip(spec.minimums / np.maximum(widths, 1), 1 / 64, 16)
    first_roots, last_roots = np.sqrt(np.sqrt(starts)), np.sqrt(np.sqrt(starts + 1))
    graded = np.square(np.square(first_roots + fractions * (last_roots - first_roots))) - starts
    grid: FloatArray = spec.minimums + widths * np.where(spec.minimums < 0, fractions, graded)
    grid[0], grid[-1] = spec.minimums, spec.maximums
    return grid


def compute_relative_grid(minimizers: FloatArray, size: int) -> FloatArray:
    """Return the `size` prices (rows) around each of `minimizers` at which a protected curve is tabulated.

    Each is a fixed multiple of the minimizer. If the spacing also depended on anything that an organizer
    chooses, the slopes would locate the minimizer without its noise.
    """
    fractions = np.linspace(-1, 1, MIN_RELATIVE_GRID_SIZE)
    inner_offsets = fractions * (0.5 + 2.5 * np.abs(fractions) ** 3)
    outer_offsets = inner_offsets[-1] * np.full((size - len(fractions)) // 2, _OUTER_RATIO).cumprod()
    offsets = np.concatenate([-outer_offsets[::-1], inner_offsets, outer_offsets])
    grid: FloatArray = minimizers + offsets[:, np.newaxis] * np.maximum(np.abs(minimizers), 1)
    return grid
