"""Honest members and liars that send the same inputs, so that no result can treat them differently.

See docs/protected-sessions.md#limits and docs/security.md#privacy.
"""

import numpy as np

from peermean.testing.topic import Topic
from tests.statistics import test_distant_corners as corners
from tests.statistics.subtraction import attack_lone_carriers
from tests.statistics.support import create_spec, create_submissions


def test_distant_minority_is_limited_like_liars_and_the_margin_covers_that():
    spec, costs = create_spec([(0, 100_000)] * 50, mode="protected"), [10_000] * 7 + [2_000_000] * 2
    session = Topic().run_session(spec, create_submissions(np.outer(costs, np.ones(50))))
    errors = np.abs(session.get_column("mean") - np.mean(costs) / spec.scale)
    assert np.median(errors) > 0.5 * np.mean(costs) / spec.scale
    assert np.mean(errors <= session.get_column("margin")) >= 0.9


def test_minority_of_far_steeper_curves_is_limited_like_liars_and_the_margin_covers_that():
    market = corners.AMBIGUOUS_CURVE, corners.FLOOR, 7
    session = corners.run_sessions(corners.create_submissions(market))[-1]
    prices = session.get_column("price")
    optima, is_published = corners.find_nearest_optima(market, prices), ~np.isnan(prices)
    assert np.any(np.abs(prices / optima - 1) > 0.2)
    assert np.mean((np.abs(prices - optima) <= session.get_column("price_margin"))[is_published]) >= 0.9


def test_persistent_noise_keeps_four_colluders_from_the_exact_cost_of_a_lone_carrier():
    """The median error is in percent."""
    assert np.median(attack_lone_carriers(40, 40)) > 1
