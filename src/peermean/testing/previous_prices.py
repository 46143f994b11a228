"""Derives the prices at which withheld lanes must enter constraints from the topic's recorded results."""

from typing import Any

import numpy as np

from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.testing.history import History

Result = dict[str, Any]


def find_previous_prices(history: History, spec: SessionSpec, result: Result) -> FloatArray:
    """Return each lane's last published price in fixed-point units, or NaN.

    The `history_session` links skip a session that closed together with a linked one. The price of such a
    session counts if `result` lists it as a substitute.
    """
    results = {
        item["id"]: item
        for session in history.sessions.values()
        for item in session.list_results()
        if item["topic"] == result["topic"] and item["id"] != result["id"]
    }
    prices: dict[str, float] = {}
    history_id = result.get("history_session")
    while earlier := results.pop(history_id, None):
        prices, history_id = _read_prices(earlier) | prices, earlier.get("history_session")
    substitutes = result.get("protections", {}).get("substitute_prices", {})
    for item in results.values() if result.get("history_session") else ():
        for name, price in _read_prices(item).items():
            if name in substitutes:
                minimum, maximum = spec.bounds[:, spec.lane_indexes[name]] / spec.scale
                if np.isclose(np.clip(price, minimum, maximum), substitutes[name], rtol=1e-12, atol=0):
                    prices[name] = price
    return np.array([prices.get(name, np.nan) * spec.scale for name in spec.lane_names], np.float64)


def _read_prices(result: Result) -> dict[str, float]:
    return {lane["lane"]: lane["price"] for lane in result["lanes"] if lane.get("price") is not None}
