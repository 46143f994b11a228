"""Gaussian elimination over the protocol's field."""

import numpy as np

from peermean.crypto.field import MODULUS


def reduce_rows(matrix):
    """Return the nonzero rows of the reduced row echelon form of `matrix`, and their pivot columns."""
    rows = np.array(matrix, dtype=np.int64) % MODULUS
    pivots = []
    for column in range(rows.shape[1]):
        rank = len(pivots)
        candidates = rank + np.flatnonzero(rows[rank:, column])
        if not len(candidates):
            continue
        rows[[rank, candidates[0]]] = rows[[candidates[0], rank]]
        rows[rank] = rows[rank] * pow(int(rows[rank, column]), -1, MODULUS) % MODULUS
        others = np.setdiff1d(np.flatnonzero(rows[:, column]), [rank])
        rows[others] = (rows[others] - rows[others, column, np.newaxis] * rows[rank]) % MODULUS
        pivots.append(column)
    return rows[: len(pivots)], pivots
