"""Open bugs in figures, histories and the rules for a session's fields. Each test states the promise."""

import numpy as np
import pytest

from peermean.crypto.field import encode_vector
from peermean.frozen.histories import convert_version2_summary
from peermean.frozen.statistics.protected.history import append_prices
from peermean.frozen.statistics.spec import decode_encoded_spec as decode_frozen_spec
from peermean.frozen.statistics.version2.session import FinishedSession
from peermean.statistics.spec import Constraint, Objective, encode_spec
from peermean.testing.topic import Topic
from tests.statistics import test_distant_corners as corners
from tests.statistics.curve_markets import generate_market
from tests.statistics.support import create_spec, create_submissions
from tests.statistics.test_withheld_constraints import PriceSession, create_budget, create_price_spec

RANGE = (400, 6000)
BUDGET = Objective("quadratic", constraints=(Constraint({"L0": 1, "L1": 1}, max=3000),))


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_inputs(lane_count, served_count=None, cost=180_000):
    """Return 12 submissions that serve the first `served_count` lanes."""
    costs = np.full((12, lane_count), cost) + 1000 * np.arange(12)[:, np.newaxis]
    present = np.tile(np.arange(lane_count) < (served_count or lane_count), (12, 1))
    return create_submissions(costs, np.ones_like(costs), present)


@expect_failure("the limit against liars draws the price toward the median")
def test_price_of_curves_with_slopes_of_ten_to_one_is_near_the_optimum():
    market = generate_market("linear", 10)
    spec = create_spec([RANGE] * 60, mode="protected", objective=Objective("curve", max_slope=50))
    prices = Topic().run_session(spec, market.create_submissions()).get_column("price")
    assert np.median(np.abs(100 * prices / market.compute_prices() - 1)) < 0.03


@expect_failure("the whole table of slopes is opened")
def test_sums_do_not_show_the_lanes_of_the_only_member_with_a_flat_side():
    submissions = corners.create_submissions((corners.FLOOR, corners.SYMMETRIC, 1))[1:]
    submissions[9].present[::2] = False
    session = corners.run_sessions(submissions)[0]
    (opened,) = session.plan.layout.open_classes(session.totals.total, session.totals.opened_groups)
    has_flat_side = opened.table.slopes[0] + opened.table.slopes[-1] < -0.5
    assert np.mean(has_flat_side == submissions[9].present) <= 0.7


@expect_failure("only the topic's last outcome of format 2 supplies prices")
def test_earlier_price_of_release_0_2_is_a_substitute():
    spec, history = create_price_spec(), b""
    for withheld_lanes in ((), (2,)):
        total, opened_groups = PriceSession(spec, withheld_lanes).sums
        passes = [(encode_vector(total), np.packbits(opened_groups).tobytes())]
        released = FinishedSession(decode_frozen_spec(encode_spec(spec)), 1000, 5, history, passes, 0)
        history = released.summarize_history()
    prices = {lane.lane: lane.price for lane in released.decode_lanes(2, b"") if lane.price}
    spec = create_price_spec(constraints=create_budget(6000))
    history = convert_version2_summary(
        append_prices(history, prices), spec.lane_names, spec.bounds, spec.decimals
    )
    session = PriceSession(spec, history=history)
    assert session.protections.substitute_prices == pytest.approx({"L2": 2500})


@expect_failure("the capped weights do not show that both halves are equally steep")
def test_two_distant_halves_of_equal_curves_have_a_price():
    submissions = corners.create_submissions((([0.35], [-1, 1]), corners.SYMMETRIC, 5))
    assert not np.isnan(corners.run_sessions(submissions)[-1].get_column("price")).any()
