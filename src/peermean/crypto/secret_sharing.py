"""Shamir secret sharing of field vectors, by Lagrange interpolation.

A sharing is a vector of polynomials, given by its values at as many points as it has coefficients. The caller
chooses those points, so both the secret and the shares that are derived from seeds can lie anywhere.
"""

from collections.abc import Mapping
from functools import lru_cache
from math import prod

from peermean.crypto.field import MODULUS, FieldVector, combine_vectors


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
