"""A session that 0.5.0 has admitted keeps its solver, but no longer accepts a forged certificate."""

import itertools

import pytest

from peermean.frozen.version5 import plan
from peermean.testing import topic
from tests.statistics.test_price_check import (
    EQUAL_PRICES,
    SCALE,
    LinkedSession,
    create_spec,
    forge_equal_prices,
)


@pytest.mark.parametrize("mode", ["exact", "protected"])
def test_multipliers_of_dependent_rows_do_not_hide_a_gap(mode, monkeypatch):
    monkeypatch.setattr(topic, "Plan", plan.Version5Plan)
    session = LinkedSession(create_spec(5, EQUAL_PRICES, maximum=2800, mode=mode), 0, min_center=2000)
    assert session.is_accepted(session.solution)
    for price, exponent in itertools.product((500.0, 2750.0), range(0, 31, 2)):
        assert not session.is_accepted(forge_equal_prices(session, SCALE * price, 10.0**exponent))
    assert session.problem.is_optimal(forge_equal_prices(session, SCALE * 2750.0, 1e25))
