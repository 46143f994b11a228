import numpy as np

from peermean.crypto.field import MODULUS
from peermean.crypto.fingerprint import evaluate_vector


def test_largest_elements_do_not_overflow_the_accumulators():
    vector, powers = np.full(4099, MODULUS - 1, np.uint32), np.full((4, 4100), MODULUS - 1, np.uint32)
    assert evaluate_vector(vector, powers).tolist() == [len(vector)] * 4
