"""Estimates how a row passes the shifts of its lanes on to each other. Arrays cover the linked lanes."""

import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.spec import FloatArray, IntegerArray

MAX_SHIFT_FACTOR = 2
"""One member may move a figure by this multiple of the honest range over the count."""
PROPAGATED_SHARE = 0.75
"""`propagate_shifts` adds the worst case of every lane. Searched shifts rarely exceed this share of it."""
# A jump is followed through this many rows. What still arrives then may reach any lane of the cluster.
_FOLLOWED_ROW_COUNT = 6


def propagate_shifts(
    constraints: PriceConstraints,
    prices: FloatArray,
    shifts: FloatArray,
    jumps: FloatArray,
    compliances: FloatArray,
) -> FloatArray:
    """Return the shift of each term's lane. A row passes on what exceeds its slack at `prices`.

    `shifts` are those at constant multipliers, and `compliances` the prices' changes per change of slope.
    `jumps` fix their lanes at other prices, so they move only the other lanes.
    """
    rows, columns, coefficients = constraints.rows, constraints.columns, np.abs(constraints.coefficients)
    terms, term_compliances = coefficients * shifts[columns], coefficients * compliances[columns]
    excesses = (np.bincount(rows, terms) - constraints.compute_slacks(prices))[rows]
    responses = _compute_responses(constraints, term_compliances, 1)
    # The lane offsets its share of the others' terms, and of its own.
    term_shifts: FloatArray = shifts[columns] + responses * (np.maximum(excesses, 0) - 2 * terms)
    if jumps.any():
        term_shifts += _propagate_jumps(constraints, jumps, term_compliances, np.maximum(-excesses, 0))[
            columns
        ]
    return term_shifts


def _propagate_jumps(
    constraints: PriceConstraints, jumps: FloatArray, term_compliances: FloatArray, slacks: FloatArray
) -> FloatArray:
    """Return what each lane receives. `term_compliances` and `slacks` have an element per term.

    Beyond its first row, a jump follows only the strongest path. A sum would grow with every cycle of rows.
    """
    rows, columns, coefficients = constraints.rows, constraints.columns, np.abs(constraints.coefficients)
    changes, is_free = _add_other_terms(constraints, jumps[columns]), jumps[columns] == 0
    received, held_shares = np.zeros((2, len(columns)))
    for _ in range(_FOLLOWED_ROW_COUNT):
        previous_totals = np.bincount(columns, received)
        # A lane gives way to a row only as far as its other rows do not hold it.
        free_shares = is_free * np.maximum(1 - _find_largest_others(columns, held_shares), 0)
        responses = _compute_responses(constraints, term_compliances, free_shares)
        passed_changes = _find_largest_others(rows, coefficients * _find_largest_others(columns, received))
        received = responses * np.maximum(changes + passed_changes - slacks, 0)
        held_shares = coefficients * responses * (received > 0)
    totals, remainders = np.bincount(columns, received), np.zeros(len(jumps))
    clusters = constraints.clusters[0]
    np.maximum.at(remainders, clusters, totals - previous_totals)
    return np.maximum(totals, remainders[clusters])


def _find_largest_others(groups: IntegerArray, values: FloatArray) -> FloatArray:
    """Return for each of the non-negative `values` the largest other one in its group."""
    largest, second_largest = np.zeros((2, len(values)))
    np.maximum.at(largest, groups, values)
    is_largest = values == largest[groups]
    is_largest &= np.bincount(groups, is_largest)[groups] == 1
    np.maximum.at(second_largest, groups, values * ~is_largest)
    return np.where(is_largest, second_largest[groups], largest[groups])


def _compute_responses(
    constraints: PriceConstraints, term_compliances: FloatArray, free_shares: FloatArray | float
) -> FloatArray:
    """Return each lane's shift per change of its row, if the other terms keep `free_shares` of compliance."""
    own_compliances = np.abs(constraints.coefficients) * term_compliances
    row_compliances = own_compliances + _add_other_terms(constraints, term_compliances * free_shares)
    responses: FloatArray = term_compliances / np.maximum(row_compliances, 1e-200)
    return responses


def _add_other_terms(constraints: PriceConstraints, values: FloatArray) -> FloatArray:
    terms = np.abs(constraints.coefficients) * values
    sums: FloatArray = np.maximum(np.bincount(constraints.rows, terms)[constraints.rows] - terms, 0)
    return sums
