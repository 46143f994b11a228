"""What prices from curves or with a penalty promise against liars and subtraction."""

from dataclasses import replace

import numpy as np
import pytest

from tests.statistics.liars import MAX_INPUT, compute_worst_shifts, run_periods
from tests.statistics.markets import compute_errors, generate_table
from tests.statistics.subtraction import attack_member

KINDS = ["penalty price", "curve price"]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("lane_count", [600, 800])  # About 400 and 540 of them have 10 to 30 carriers.
def test_a_liar_barely_moves_a_price(kind, lane_count):
    assert (len(generate_table(lane_count=lane_count).ranges) > 500) == (lane_count == 800)
    for shifts in compute_worst_shifts(kind, 1, lane_count=lane_count):
        assert 1 < np.median(shifts) <= 3.5


@pytest.mark.parametrize(("kind", "min_error"), [("penalty price", 50), ("curve price", 25)])
def test_a_liar_steers_an_exact_price(kind, min_error):
    table = generate_table(lane_count=600)
    (values,) = run_periods(table, kind, MAX_INPUT, 1, period_count=1, mode="exact")
    assert np.median(compute_errors(values, table.compute_statistic(kind))) > min_error


@pytest.mark.parametrize(("kind", "max_errors"), [("penalty price", (2, 1)), ("curve price", (1.3, 1))])
def test_weights_within_the_cap_count_in_full_in_a_price(kind, max_errors):
    table = generate_table(100, 1000)
    is_cheap = table.costs < np.nanmedian(np.where(table.present, table.costs, np.nan), axis=0)
    unweighted = replace(table, volumes=np.ones_like(table.volumes)).compute_statistic(kind)
    table = replace(table, volumes=np.where(is_cheap, 300, 100))
    expected = table.compute_statistic(kind)
    assert np.median(compute_errors(unweighted, expected)) > 4
    for values, max_error in zip(run_periods(table, kind, period_count=3), max_errors, strict=True):
        assert np.median(compute_errors(values, expected)) < max_error


@pytest.mark.parametrize("kind", KINDS)
def test_subtraction_gains_no_more_from_a_price_than_is_promised(kind):
    score = attack_member(generate_table(lane_count=8000), [1, 1, 1, 0], kind, skipped_count=2)
    assert score.rms_error >= 0.85
    assert score.lane_accuracy <= 0.63
