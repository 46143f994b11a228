"""Estimates how a row passes the shifts of its lanes on to each other. Arrays cover the linked lanes."""

import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.spec import FloatArray

MAX_SHIFT_FACTOR = 2
"""One member may move a figure by this multiple of the honest range over the count."""
PROPAGATED_SHARE = 0.75
"""`propagate_shifts` adds the worst case of every lane. Searched shifts rarely exceed this share of it."""
# A jump is followed through this many rows before the last.
_INTERMEDIATE_ROW_COUNT = 3


def propagate_shifts(
    constraints: PriceConstraints,
    prices: FloatArray,
    shifts: FloatArray,
    jumps: FloatArray,
    compliances: FloatArray,
) -> FloatArray:
    """Return the shift of each term's lane. A row passes on what exceeds its slack at `prices`.

    `shifts` are those at constant multipliers. `jumps` add to them, and are large enough to pass through
    several rows. `compliances` are the prices' changes per change of slope.
    """
    rows, columns, coefficients = constraints.rows, constraints.columns, np.abs(constraints.coefficients)
    row_compliances = np.maximum(np.bincount(rows, np.square(coefficients) * compliances[columns]), 1e-200)
    responses = coefficients * compliances[columns] / row_compliances[rows]
    slacks, term_jumps = constraints.compute_slacks(prices)[rows], jumps[columns]
    for _ in range(_INTERMEDIATE_ROW_COUNT * bool(jumps.any())):
        terms = coefficients * term_jumps
        received = responses * np.maximum(np.bincount(rows, terms)[rows] - terms - slacks, 0)
        # A row gets from a lane only what the lane's other rows pass on.
        term_jumps = (jumps + np.bincount(columns, received))[columns] - received
    own_shifts = shifts[columns] + term_jumps
    terms = coefficients * own_shifts
    excesses = np.maximum(np.bincount(rows, terms)[rows] - slacks, 0)
    # The lane offsets its share of the others' terms, and of its own.
    term_shifts: FloatArray = own_shifts + responses * (excesses - 2 * terms)
    return term_shifts
