import itertools
import random

import numpy as np
import pytest

from peermean.crypto.field import MODULUS
from peermean.frozen.version1.secret_sharing import interpolate_share


@pytest.mark.parametrize("seed", range(3))
def test_any_three_points_give_every_value_of_the_polynomial(seed):
    generator = random.Random(seed)
    polynomials = [[generator.randrange(MODULUS) for _ in range(3)] for _ in range(5)] + [[MODULUS - 1] * 3]
    values = [[(a + b * point + c * point**2) % MODULUS for a, b, c in polynomials] for point in range(9)]
    for points in itertools.combinations(range(9), 3):
        shares = {point: np.array(values[point], dtype=np.uint32) for point in points}
        assert [interpolate_share(shares, target).tolist() for target in range(9)] == values
