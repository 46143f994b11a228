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

    `shifts` are those at constant multipliers. `jumps` fix their lanes at other prices, so they move only the
    other lanes, through several rows. `compliances` are the prices' changes per change of slope.
    """
    rows, columns, coefficients = constraints.rows, constraints.columns, np.abs(constraints.coefficients)
    slacks, term_compliances = constraints.compute_slacks(prices)[rows], coefficients * compliances[columns]

    def add_other_terms(terms: FloatArray) -> FloatArray:
        return np.maximum(np.bincount(rows, coefficients * terms)[rows] - coefficients * terms, 0)

    responses, jump_responses = (
        term_compliances / np.maximum(coefficients * term_compliances + add_other_terms(others), 1e-200)
        for others in (term_compliances, term_compliances * (jumps == 0)[columns])
    )
    own_jumps, passed_jumps = jumps[columns], np.zeros(len(columns))
    for _ in range(_INTERMEDIATE_ROW_COUNT * bool(jumps.any())):
        received = jump_responses * np.maximum(add_other_terms(own_jumps + passed_jumps) - slacks, 0)
        # A row gets from a lane only what the lane's other rows pass on.
        passed_jumps = np.bincount(columns, received)[columns] - received
    own_shifts = shifts[columns] + passed_jumps
    terms = coefficients * own_shifts
    excesses = np.bincount(rows, terms)[rows] - slacks
    jump_excesses = np.maximum(add_other_terms(own_jumps) + np.minimum(excesses, 0), 0)
    # The lane offsets its share of the others' terms, and of its own.
    term_shifts: FloatArray = own_shifts + responses * (np.maximum(excesses, 0) - 2 * terms)
    return term_shifts + jump_responses * jump_excesses
