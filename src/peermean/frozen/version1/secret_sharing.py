"""Lagrange interpolation of the Shamir shares in version 1 outcomes.

A sharing is a vector of polynomials, given by its values at as many points as it has coefficients. The caller
chooses those points, so both the secret and the shares that are derived from seeds can lie anywhere.
"""

from collections.abc import Mapping
from functools import lru_cache
from math import prod

import numpy as np

from peermean.crypto.field import MODULUS, FieldMatrix, FieldVector, multiply_matrices


def compute_lagrange_weights(points: tuple[int, ...], target: int) -> tuple[int, ...]:
    """Return the weights that map a polynomial's values at the distinct `points` to its value at `target`."""
    return tuple(
        prod((target - other) * pow(point - other, -1, MODULUS) for other in points if other != point)
        % MODULUS
        for point in points
    )


@lru_cache(maxsize=1024)
def compute_weight_matrix(points: tuple[int, ...], targets: tuple[int, ...]) -> FieldMatrix:
    """Return one row of `compute_lagrange_weights` for each of `targets`."""
    return np.array([compute_lagrange_weights(points, target) for target in targets], np.uint32)


def interpolate_share(shares: Mapping[int, FieldVector], target: int) -> FieldVector:
    """Evaluate at `target` the polynomial of degree `len(shares) - 1` that has the value `shares[point]`."""
    if target in shares:
        return shares[target]
    values = np.array(list(shares.values()))
    weights = compute_weight_matrix(tuple(shares), (target,))
    return multiply_matrices(weights, values.reshape(len(shares), -1)).reshape(values.shape[1:])
