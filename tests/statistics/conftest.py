import numpy as np
import pytest

from peermean.statistics.price_table import cost
from peermean.statistics.protected import opening, quadratic_cost


@pytest.fixture
def publish_unstable_prices(monkeypatch):
    """Also test the prices that `unstable_price` withholds. `test_steering.py` covers that rule."""
    monkeypatch.setattr(
        opening, "estimate_price_shifts", lambda table: cost.PriceShifts(*np.zeros((2, 2, len(table.prices))))
    )
    monkeypatch.setattr(cost, "find_unstable_solutions", lambda tables, *_: np.zeros_like(tables.caps, bool))
    monkeypatch.setattr(quadratic_cost, "find_unstable_means", lambda *_: False)
