"""Converts between prices and *locations*, whose differences are relative distances.

A location is the logarithm of a price plus a constant. Within `min_magnitudes` of 0 it is linear, so that it
also covers negative prices.
"""

import numpy as np

from peermean.statistics.histogram.geometric import compute_exponentials, compute_logarithms
from peermean.statistics.spec import FloatArray

SIGNS = np.array([[-1.0], [1.0]])
"""The outward direction of an interval's two rows."""


def convert_to_locations(prices: FloatArray, min_magnitudes: FloatArray) -> FloatArray:
    ratios = np.abs(prices) / min_magnitudes
    return np.copysign(np.minimum(ratios, 1) + compute_logarithms(np.maximum(ratios, 1)), prices)


def convert_to_prices(locations: FloatArray, min_magnitudes: FloatArray) -> FloatArray:
    factors = compute_exponentials(np.maximum(np.abs(locations) - 1, 0))
    prices: FloatArray = np.clip(locations, -1, 1) * factors * min_magnitudes
    return prices
