"""Derives the prices at which withheld lanes must enter constraints from the topic's recorded results."""

from typing import Any

import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.testing.history import History

Result = dict[str, Any]
MIN_MARKET_MOVE = 0.1


def find_previous_prices(history: History, spec: SessionSpec, result: Result) -> FloatArray:
    """Return each lane's substitute in fixed-point units, or NaN if no ancestor of `result` has its price.

    It is the last published price. Where the record allows several values, it is the nearest to the one that
    `result` lists: concurrent sessions have no order, and no result has its optima without constraints.

    | Since the price was published                     | The substitute can also be                    |
    |---------------------------------------------------|-----------------------------------------------|
    | The constraints or the linked ranges have changed | Any price, because the earlier ones moved it  |
    | Later protected sessions have other prices        | Scaled by 10% or more, as some other lane was |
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
        listed_price, candidates = substitutes.get(name), []
        for session_id in (item for item in session_ids if item not in outdated_ids):
            candidates.append(published[session_id][name])
            later_prices = [
                published[item]
                for item in ancestors
                if session_id in earlier_ids[item] and history.sessions[item].spec.mode == "protected"
            ]
            if listed_price is not None and (
                _describe_conditions(history.sessions[session_id].spec) != _describe_conditions(spec)
                or _follows_market(listed_price, candidates[-1], published[session_id], later_prices)
            ):
                candidates.append(listed_price)
        if candidates:
            scaled = np.array(candidates) * spec.scale
            limited = np.clip(scaled, constraints.min_prices[index], constraints.max_prices[index])
            prices[index] = scaled[np.abs(limited - (listed_price or 0) * spec.scale).argmin()]
    return prices


def _describe_conditions(spec: SessionSpec) -> object:
    lanes, objective = PriceConstraints(spec).lanes.tolist(), spec.objective
    ranges = {spec.lane_names[lane]: tuple(spec.bounds[:, lane] / spec.scale) for lane in lanes}
    return objective and (objective.constraints, objective.couplings, ranges)


def _follows_market(
    substitute: float, price: float, prices: dict[str, float], later_prices: list[dict[str, float]]
) -> bool:
    """`price` is one of `prices`, which `later_prices` have followed."""
    ratios = [item[name] / prices[name] for item in later_prices for name in item if prices.get(name)]
    if not (price and ratios):
        return False
    return abs(substitute / price - 1) >= MIN_MARKET_MOVE and min(ratios) <= substitute / price <= max(ratios)


def _find_ancestor_ids(parent_ids: dict[str, set[str]], session_id: str) -> set[str]:
    ancestor_ids: set[str] = set()
    pending_ids = {session_id}
    while pending_ids := {item for child in pending_ids for item in parent_ids[child]} - ancestor_ids:
        ancestor_ids |= pending_ids
    return ancestor_ids


def _read_prices(result: Result) -> dict[str, float]:
    return {lane["lane"]: lane["price"] for lane in result["lanes"] if lane.get("price") is not None}
