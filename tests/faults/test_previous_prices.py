"""The history checker accepts a substitute price only if the topic's results explain it."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.statistics.spec import decode_spec
from peermean.testing.history import History
from peermean.testing.lane_checks import PublishedLanes
from peermean.testing.previous_prices import find_previous_prices
from tests.faults.test_history import ROSTER

SPEC = decode_spec(
    json.dumps(
        {
            "topic": "prices",
            "period": "4",
            "mode": "exact",
            "statistics": [],
            "lanes": [{"lane": name, "min": 100, "max": 5000} for name in ("A", "B")],
            "objective": {"type": "quadratic", "constraints": [{"terms": {"A": 1, "B": 1}, "max": 3000}]},
        }
    ).encode()
)
ROWS = np.array([[0, 2800 * SPEC.scale, 1]] * 5)
EARLIER_RESULTS = [
    ("first", "prices", None, 1100.0),
    ("second", "prices", "first", 1200.0),
    ("concurrent", "prices", "first", 1300.0),
    ("withheld", "prices", "second", None),
    ("unrelated", "prices", None, 1500.0),
    ("first withheld", "prices", None, None),
    ("foreign", "other topic", None, 1400.0),
]


def list_failed_checks(history_id, substitute, concurrent_ids=()):
    """Check a result in which lane B is withheld, and lane A has the price that `substitute` implies."""
    history = History(ROSTER, {})
    for session_id, topic, earlier_id, price in EARLIER_RESULTS:
        lanes = [{"lane": "B", "price": price}]
        earlier = {"id": session_id, "topic": topic, "history_session": earlier_id, "lanes": lanes}
        history.record_session(session_id, SPEC)
        history.record_result(0, session_id, json.dumps(earlier).encode())
    history.record_session("last", SPEC)
    history.sessions["last"].concurrent_ids = concurrent_ids
    protections = {"substitute_prices": {"B": substitute}} if substitute else {}
    result = {"id": "last", "topic": "prices", "history_session": history_id, "protections": protections}
    price = 3000 - substitute if substitute else 2800
    lanes = [{"lane": "A", "count": 5, "price": price, "price_tolerance": 0}, {"lane": "B", "count": 0}]
    published = PublishedLanes(ROSTER, SPEC, lanes, find_previous_prices(history, SPEC, result))
    return [check for check, _ in published.check_exactness(ROWS)]


@pytest.mark.parametrize(("history_id", "substitute"), [(None, None), ("first", 1100), ("withheld", 1200)])
def test_last_published_price_is_accepted(history_id, substitute):
    assert list_failed_checks(history_id, substitute) == []


@pytest.mark.parametrize(
    ("history_id", "substitute"),
    [("second", None), ("second", 1100), ("second", 1250), ("second", 1400), (None, 1200)],
)
def test_other_substitute_is_reported(history_id, substitute):
    assert list_failed_checks(history_id, substitute) == ["exactness"]


@pytest.mark.parametrize(
    ("history_id", "substitute", "is_accepted"),
    [
        ("second", 1300, True),
        ("second", 1200, True),
        ("second", 1100, False),
        ("second", 1500, False),
        ("first", 1100, False),
        ("first withheld", 1300, True),
        ("first withheld", 1100, False),
        ("first withheld", None, False),
    ],
)
def test_only_the_last_prices_of_merged_histories_are_accepted(history_id, substitute, is_accepted):
    assert list_failed_checks(history_id, substitute, ("concurrent",)) == (
        [] if is_accepted else ["exactness"]
    )


@pytest.mark.parametrize(
    ("first_spec", "later_mode", "substitute", "expected_price"),
    [
        (SPEC, "protected", 2000, 2000),
        (SPEC, "protected", 2500, 1000),
        (SPEC, "protected", 1500, 1000),
        (SPEC, "exact", 2000, 1000),
        (replace(SPEC, objective=replace(SPEC.objective, constraints=())), "exact", 1500, 1500),
    ],
)
def test_substitute_may_follow_the_market_or_undo_other_constraints(
    first_spec, later_mode, substitute, expected_price
):
    history = History(ROSTER, {})
    for session_id, earlier_id, spec, prices in [
        ("first", None, first_spec, {"A": 1000, "B": 1000, "C": 1000}),
        ("later", "first", replace(SPEC, mode=later_mode), {"A": 1900, "C": 2100}),
    ]:
        lanes = [{"lane": name, "price": price} for name, price in prices.items()]
        earlier = {"id": session_id, "topic": "prices", "history_session": earlier_id, "lanes": lanes}
        history.record_session(session_id, spec)
        history.record_result(0, session_id, json.dumps(earlier).encode())
    history.record_session("last", SPEC)
    protections = {"substitute_prices": {"B": substitute}}
    result = {"id": "last", "topic": "prices", "history_session": "later", "protections": protections}
    assert find_previous_prices(history, SPEC, result)[1] == expected_price * SPEC.scale
