"""Runs each example on its own local cluster."""

import subprocess
import sys
from pathlib import Path

import pytest

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
EXPECTED_OUTPUT = {
    "means": [
        "mean 1875.00;",
        "weighted_mean 1937.72;",
        "proposed range 937.00 to 3750.00",
        "mean with noise",
    ],
    "robust_statistics": ["mean 2199.17", "trimmed_mean 1878.67", "median 1883.96"],
    "quadratic_prices": ["price 1958.08", "CHI-ATL: coupled price 2341.25", "premium: coupled price 682.50"],
    "curve_prices": ["price 1879.16", "pooled minimum 1883"],
}


@pytest.mark.parametrize("name", EXPECTED_OUTPUT)
def test_example_prints_its_statistics(name):
    output = subprocess.check_output([sys.executable, EXAMPLE_DIRECTORY / f"{name}.py"], text=True)
    for expected in EXPECTED_OUTPUT[name]:
        assert expected in output
