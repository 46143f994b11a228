"""Shamir secret sharing of field vectors, by Lagrange interpolation.

A sharing is a vector of polynomials, given by its values at as many points as it has coefficients. The caller
chooses those points, so both the secret and the shares that are derived from seeds can lie anywhere.
"""

from collections.abc import Mapping
from functools import lru_cache
from math import prod

import numpy as np

from peermean.crypto.field import MODULUS, FieldMatrix, FieldVector, combine_vectors, multiply_matrices


@lru_cache(maxsize=4096)
def compute_lagrange_weights(points: tuple[int, ...], target: int) -> tuple[int, ...]:
    """Return the weights that map a polynomial's values at the distinct `points` to its value at `target`."""
    return tuple(
        prod((target - other) * pow(point - other, -1, MODULUS) for other in points if other != point)
        % MODULUS
        for point in points
    )


def interpolate_share(shares: Mapping[int, FieldVector], target: int) -> FieldVector:
    """Evaluate at `target` the polynomial of degree `len(shares) - 1` that has the value `shares[point]`."""
    if target in shares:
        return shares[target]
    return combine_vectors(compute_lagrange_weights(tuple(shares), target), list(shares.values()))


def interpolate_shares(shares: Mapping[int, FieldVector], targets: range) -> dict[int, FieldVector]:
    """Return `interpolate_share` for each of `targets`, from one matrix product."""
    missing_points = tuple(target for target in targets if target not in shares)
    weights = _compute_weight_matrix(tuple(shares), missing_points)
    rows = multiply_matrices(weights, np.array(list(shares.values())))
    vectors = {**shares, **dict(zip(missing_points, rows, strict=True))}
    return {target: vectors[target] for target in targets}


@lru_cache(maxsize=256)
def _compute_weight_matrix(points: tuple[int, ...], targets: tuple[int, ...]) -> FieldMatrix:
    weights = [compute_lagrange_weights(points, target) for target in targets]
    return np.array(weights, np.uint32).reshape(len(targets), len(points))
