"""Runs each example on its own local cluster."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
# The figure after each label, and its relative tolerance: four standard deviations of the noise.
EXPECTED_FIGURES = {
    "means": {
        "2027-01 mean": (1875, 0.1),
        "2027-01 weighted_mean": (1937.72, 0.12),
        "2027-02 mean": (1875, 0.07),
    },
    "robust_statistics": {
        "published mean": (1853.64, 0.12),
        "trimmed_mean": (1876.67, 0.12),
        "median": (1870, 0.12),
    },
    "quadratic_prices": {
        "CHI-ATL: mean": (1875, 0.1),
        r"CHI-ATL: mean [\d.]+, price": (1926.47, 0.1),
        "CHI-ATL: coupled price": (2341.25, 0.05),
        "premium: coupled price": (682.5, 0.25),
    },
    "linked_costs": {"CHI-ATL: price": (2480, 0.08), "ATL-CHI: price": (1800, 0.1)},
    "curve_prices": {"price": (1883, 0.08), "pooled minimum": (1883, 0)},
}


@pytest.mark.parametrize("name", EXPECTED_FIGURES)
def test_example_prints_its_statistics(name):
    output = subprocess.check_output([sys.executable, EXAMPLE_DIRECTORY / f"{name}.py"], text=True)
    for label, (expected, tolerance) in EXPECTED_FIGURES[name].items():
        assert float(re.search(rf"{label} ([\d.]+)", output)[1]) == pytest.approx(expected, rel=tolerance)
