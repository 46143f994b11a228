import numpy as np
import pytest

from peermean.statistics.protected import opening


@pytest.fixture
def publish_unstable_prices(monkeypatch):
    """Also test the prices that `unstable_price` withholds. `test_steering.py` covers that rule."""
    monkeypatch.setattr(opening, "find_unstable_lanes", lambda table: np.zeros_like(table.prices, bool))
