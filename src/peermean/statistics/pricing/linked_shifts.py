"""Estimates how a row passes the shifts of its lanes on to each other. Arrays cover the linked lanes."""

import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.spec import FloatArray

MAX_SHIFT_FACTOR = 2
"""One member may move a figure by this multiple of the honest range over the count."""
PROPAGATED_SHARE = 0.75
"""`propagate_shifts` adds the worst case of every lane. Searched shifts rarely exceed this share of it."""


def propagate_shifts(
    constraints: PriceConstraints, prices: FloatArray, shifts: FloatArray, compliances: FloatArray
) -> FloatArray:
    """Return the shift of each term's lane. A row passes on what exceeds its slack at `prices`.

    `shifts` are those at constant multipliers. `compliances` are the prices' changes per change of slope.
    """
    rows, columns, coefficients = constraints.rows, constraints.columns, np.abs(constraints.coefficients)
    row_compliances = np.maximum(np.bincount(rows, np.square(coefficients) * compliances[columns]), 1e-200)
    responses = coefficients * compliances[columns] / row_compliances[rows]
    terms = coefficients * shifts[columns]
    excesses = np.maximum(np.bincount(rows, terms) - constraints.compute_slacks(prices), 0)
    # The lane offsets its share of the others' terms, and of its own.
    term_shifts: FloatArray = shifts[columns] + responses * (excesses[rows] - 2 * terms)
    return term_shifts
