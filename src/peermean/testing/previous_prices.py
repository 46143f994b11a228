"""Derives the prices at which withheld lanes must enter constraints from the topic's recorded results."""

from typing import Any

import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.testing.history import History

Result = dict[str, Any]


def find_previous_prices(history: History, spec: SessionSpec, result: Result) -> FloatArray:
    """Return each lane's last published price among the ancestors of `result` in fixed-point units, or NaN.

    Concurrent sessions have no order. Of their prices, the one counts that `result` lists as a substitute.
    This is the substitute only while the topic's constraints and ranges stay the same and its market is calm.
    """
    prices, constraints = np.full(spec.lane_count, np.nan), PriceConstraints(spec)
    results = {
        item["id"]: item
        for session in history.sessions.values()
        for item in session.list_results()
        if item["topic"] == result["topic"]
    } | {result["id"]: result}
    parent_ids = {
        session_id: results.keys()
        & {item.get("history_session"), *history.sessions[session_id].concurrent_ids}
        for session_id, item in results.items()
    }
    ancestors = sorted(_find_ancestor_ids(parent_ids, result["id"]))
    published = {session_id: _read_prices(results[session_id]) for session_id in ancestors}
    earlier_ids = {session_id: _find_ancestor_ids(parent_ids, session_id) for session_id in ancestors}
    substitutes = result.get("protections", {}).get("substitute_prices", {})
    for index in constraints.lanes.tolist():
        name = spec.lane_names[index]
        session_ids = [session_id for session_id in ancestors if name in published[session_id]]
        outdated_ids = {item for session_id in session_ids for item in earlier_ids[session_id]}
        if latest := [published[item][name] * spec.scale for item in session_ids if item not in outdated_ids]:
            limited = np.clip(latest, constraints.min_prices[index], constraints.max_prices[index])
            prices[index] = latest[np.abs(limited - substitutes.get(name, 0) * spec.scale).argmin()]
    return prices


def _find_ancestor_ids(parent_ids: dict[str, set[str]], session_id: str) -> set[str]:
    ancestor_ids: set[str] = set()
    pending_ids = {session_id}
    while pending_ids := {item for child in pending_ids for item in parent_ids[child]} - ancestor_ids:
        ancestor_ids |= pending_ids
    return ancestor_ids


def _read_prices(result: Result) -> dict[str, float]:
    return {lane["lane"]: lane["price"] for lane in result["lanes"] if lane.get("price") is not None}
