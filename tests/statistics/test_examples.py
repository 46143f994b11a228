"""Runs each example on its own local cluster."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
# The figure after each label, and its relative tolerance. Only the first session's mean has no noise.
EXPECTED_FIGURES = {
    "means": {
        "2027-01 mean": (1875, 0),
        "2027-01 weighted_mean": (1937.72, 0.02),
        "2027-02 mean": (1875, 0.05),
    },
    "robust_statistics": {
        "published mean": (1853.64, 0.05),
        "trimmed_mean": (1876.67, 0.03),
        "median": (1870, 0.04),
    },
    "quadratic_prices": {
        "CHI-ATL: mean": (1875, 0.01),  # A penalty narrows the band, which then may clamp a cost.
        r"CHI-ATL: mean [\d.]+, price": (1956.25, 0.01),
        "CHI-ATL: coupled price": (2341.25, 0.05),
        "premium: coupled price": (682.5, 0.2),
    },
    "curve_prices": {"price": (1883, 0.01), "pooled minimum": (1883, 0)},
}


@pytest.mark.parametrize("name", EXPECTED_FIGURES)
def test_example_prints_its_statistics(name):
    output = subprocess.check_output([sys.executable, EXAMPLE_DIRECTORY / f"{name}.py"], text=True)
    for label, (expected, tolerance) in EXPECTED_FIGURES[name].items():
        assert float(re.search(rf"{label} ([\d.]+)", output)[1]) == pytest.approx(expected, rel=tolerance)
