"""Derives the prices at which withheld lanes must enter constraints, by replaying the topic's results.

It restates the rule of `statistics.protected.substitutes` without that code, and reads no stored history.
No result shows the optima without constraints or every unstable price, so those come from each outcome.
So does a band's center, unless it is an unweighted figure of an exact session with enough inputs.
"""

import math
import statistics
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Any, NamedTuple, TypeVar

import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.pricing.joint_problem import decode_solution
from peermean.statistics.protected.history import History as BandHistory
from peermean.statistics.spec import FloatArray, Objective, SessionSpec
from peermean.testing.history import History
from peermean.testing.protection_checks import is_usable_history

Result = dict[str, Any]
MIN_CONSTRAINT_EFFECT, RANGE_END_DISTANCE, MIN_MARKET_MOVE = 0.02, 0.05, 0.1
MIN_COMPARED_COUNT, MIN_COMPARED_SHARE, RECENT_AGE = 10, 0.5, 12
FACTOR_TOLERANCE = 1e-5
"""A history stores the market's factor in single precision."""
CENTER_FIELDS = "trimmed_mean", "median", "mean"
"""The first of these that an exact session publishes becomes the lane's center."""


class ObjectiveDescription(NamedTuple):
    mode: str
    type_and_penalty: tuple[str, float]
    needs_volumes: bool


@dataclass(frozen=True)
class LastPrice:
    """The `price` that `session_id` published `age` sessions ago, and the lane's last known `free_price`."""

    session_id: str
    price: float
    free_price: float
    objective: ObjectiveDescription
    is_at_range_end: bool
    market_factor: float = 1.0
    age: int = 0


@dataclass(frozen=True)
class LastCenter:
    """The band's `center` that `session_id` set `age` sessions ago, or NaN if it removed the band."""

    session_id: str
    center: float
    age: int = 0


_Entry = TypeVar("_Entry", LastPrice, LastCenter)
LastPrices = dict[str, list[LastPrice]]
"""By lane name. Concurrent sessions give a lane several, of which the first has precedence."""


def find_previous_prices(history: History, spec: SessionSpec, result: Result) -> FloatArray:
    """Return the substitute of each constrained lane without a price in fixed-point units, or else NaN.

    Concurrent sessions have no order, so of their prices the one counts that the session has used.
    """
    prices = np.full(spec.lane_count, np.nan)
    published_names = {lane["lane"] for lane in result.get("lanes", ()) if lane.get("price") is not None}
    if not (names := _list_constrained_lanes(spec) - published_names):
        return prices
    replay = _TopicReplay(history, result)
    last_prices, used_prices = replay.get_last_prices(result["id"]), {}
    if outcome := (session := history.sessions[result["id"]]).outcome:
        used_prices = _read_used_substitutes(session.roster or history.roster, outcome)
    used_prices = result.get("protections", {}).get("substitute_prices", {}) | used_prices
    for name in names & last_prices.keys():
        candidates = []
        for last in last_prices[name]:
            substitute = _compute_substitute(history, spec, name, last)
            if last.objective.type_and_penalty == _describe_objective(spec).type_and_penalty:
                candidates.append(substitute)
            else:
                fallback = math.nan if _has_default_price(spec, name) else substitute
                centers = replay.list_last_centers(result["id"], spec, name)
                candidates += [fallback if math.isnan(center) else center for center in centers]
        used_price = used_prices.get(name, math.nan)
        is_allowed = np.isclose(candidates, used_price, FACTOR_TOLERANCE, 0, equal_nan=True).any()
        prices[spec.lane_indexes[name]] = (used_price if is_allowed else candidates[0]) * spec.scale
    return prices


class _TopicReplay:
    """Replays the ancestors of `result`, through `history_session` and `concurrent_ids`."""

    def __init__(self, history: History, result: Result) -> None:
        self._history = history
        self._results = {
            session_id: item
            for session_id, session in history.sessions.items()
            if session.spec.topic == result["topic"]
            for item in session.list_results()[:1]
            if item["topic"] == result["topic"]
        } | {result["id"]: result}
        self._last_prices: dict[str, LastPrices] = {}
        self._ancestor_ids = {session_id: self._find_ancestor_ids(session_id) for session_id in self._results}
        for session_id in self._sort_ancestor_ids(result["id"]):
            self._last_prices[session_id] = self._apply_result(session_id, self.get_last_prices(session_id))

    def get_last_prices(self, session_id: str) -> LastPrices:
        return self._merge_parents(session_id, self._last_prices)

    def list_last_centers(self, session_id: str, spec: SessionSpec, name: str) -> list[float]:
        """Return the possible centers of lane `name` under its range in `spec`. NaN stands for no band."""
        tables: dict[str, dict[str, list[LastCenter]]] = {}

        def list_centers(table: dict[str, list[LastCenter]]) -> list[float]:
            return [item.center for item in table.get(name, ()) if item.age <= RECENT_AGE] or [math.nan]

        for ancestor_id in self._sort_ancestor_ids(session_id):
            table = tables[ancestor_id] = self._merge_parents(ancestor_id, tables)
            if _get_range(self._history.sessions[ancestor_id].spec, name) == _get_range(spec, name):
                center = self._find_new_center(ancestor_id, name, list_centers(table))
                if center is not None:
                    table[name] = [LastCenter(ancestor_id, center)]
        return list_centers(self._merge_parents(session_id, tables))

    def _find_new_center(self, session_id: str, name: str, inherited_centers: list[float]) -> float | None:
        """Return None if `session_id` leaves lane `name` at one of `inherited_centers`."""
        session, result = self._history.sessions[session_id], self._results[session_id]
        spec, roster = session.spec, session.roster or self._history.roster
        lane = result["lanes"][spec.lane_indexes[name]]
        is_usable = is_usable_history(roster, result)
        if spec.mode == "exact" and is_usable and (spec.needs_buckets or "mean" in spec.statistics):
            figures = [lane[field] for field in CENTER_FIELDS if lane.get(field) is not None]
            return round(figures[0] * spec.scale) / spec.scale if figures else None
        if session.outcome is None:
            return None
        center = _read_next_centers(roster, session.outcome)[name]
        is_confirmed = is_usable and lane["withheld_reason"] is None
        is_inherited = np.isclose(inherited_centers, center, FACTOR_TOLERANCE, 0, equal_nan=True).any()
        return center if is_confirmed or not is_inherited else None

    def _sort_ancestor_ids(self, session_id: str) -> list[str]:
        """Return the ancestors of `session_id` in topological order."""
        return sorted(self._ancestor_ids[session_id], key=lambda item: len(self._ancestor_ids[item]))

    def _merge_parents(
        self, session_id: str, tables: dict[str, dict[str, list[_Entry]]]
    ) -> dict[str, list[_Entry]]:
        """Merge the `tables` of the parents of `session_id`, without entries that a descendant replaced."""
        merged: dict[str, list[_Entry]] = {}
        for parent_id in self._list_parent_ids(session_id):
            added_age = max(self._count_generations(session_id) - self._count_generations(parent_id), 1)
            for name, items in tables.get(parent_id, {}).items():
                merged.setdefault(name, []).extend(replace(item, age=item.age + added_age) for item in items)
        for name, items in merged.items():
            outdated_ids = set[str]().union(*(self._ancestor_ids[item.session_id] for item in items))
            current = dict.fromkeys(item for item in items if item.session_id not in outdated_ids)
            merged[name] = sorted(current, key=lambda item: item.age)
        return {name: items for name, items in merged.items() if items}

    def _apply_result(self, session_id: str, last_prices: LastPrices) -> LastPrices:
        session = self._history.sessions[session_id]
        spec, lanes = session.spec, self._results[session_id]["lanes"]
        prices = free_prices = {
            lane["lane"]: lane["price"] for lane in lanes if lane.get("price") is not None
        }
        unstable_names = {lane["lane"] for lane in lanes if lane.get("withheld_reason") == "unstable_price"}
        if (prices or unstable_names) and session.outcome and _list_constrained_lanes(spec):
            roster = session.roster or self._history.roster
            free_prices = _read_free_prices(roster, session.outcome)
            solved_prices = _read_solved_prices(roster, session.outcome) if unstable_names else {}
            prices = prices | {name: solved_prices[name] for name in unstable_names & solved_prices.keys()}
        objective, ratios, updates = _describe_objective(spec), [], {}
        for name, price in prices.items():
            minimum, maximum = ends = spec.bounds[:, spec.lane_indexes[name]] / spec.scale
            free_price = min(max(free_prices[name], minimum), maximum)
            is_at_minimum, is_at_maximum = np.abs(free_price - ends) <= RANGE_END_DISTANCE * np.abs(ends)
            updates[name] = LastPrice(
                session_id, price, free_price, objective, is_at_minimum or is_at_maximum
            )
            for last in last_prices.get(name, [])[:1]:
                expected = last.free_price * last.market_factor
                is_at_end = last.is_at_range_end or updates[name].is_at_range_end
                if last.objective == objective and not is_at_end and min(expected, free_price) > 0:
                    ratios.append(free_price / expected)
                if (is_at_minimum and expected < minimum) or (is_at_maximum and expected > maximum):
                    # The range has cut the optimum, so the earlier one stays and follows the market.
                    last_prices[name] = [replace(last, session_id=session_id, price=price, age=0)]
                    del updates[name]
        recent_count = sum(items[0].age <= RECENT_AGE for items in last_prices.values())
        min_count = max(MIN_COMPARED_COUNT, MIN_COMPARED_SHARE * recent_count)
        move = statistics.median(ratios) if spec.mode == "protected" and len(ratios) >= min_count else 1.0
        return {
            name: [replace(item, market_factor=item.market_factor * move) for item in items]
            for name, items in last_prices.items()
        } | {name: [item] for name, item in updates.items()}

    def _list_parent_ids(self, session_id: str) -> list[str]:
        concurrent_ids = self._history.sessions[session_id].concurrent_ids
        parent_ids = self._results[session_id].get("history_session"), *concurrent_ids
        return [item for item in parent_ids if item is not None and item in self._results]

    def _find_ancestor_ids(self, session_id: str) -> set[str]:
        ancestor_ids: set[str] = set()
        pending_ids = {session_id}
        while (
            pending_ids := {item for child in pending_ids for item in self._list_parent_ids(child)}
            - ancestor_ids
        ):
            ancestor_ids |= pending_ids
        return ancestor_ids

    def _count_generations(self, session_id: str) -> int:
        """Return the number of `history_session` links that lead to `session_id`."""
        visited_ids = set()
        while session_id in self._results and session_id not in visited_ids:
            visited_ids.add(session_id)
            session_id = self._results[session_id].get("history_session") or ""
        return len(visited_ids) - 1


def _compute_substitute(history: History, spec: SessionSpec, name: str, last: LastPrice) -> float:
    """Return NaN if the lane's `default_price` takes precedence."""
    is_same = _describe_constraints(history.sessions[last.session_id].spec) == _describe_constraints(spec)
    if last.is_at_range_end and not is_same and _has_default_price(spec, name):
        return math.nan
    factor = last.market_factor if abs(last.market_factor - 1) >= MIN_MARKET_MOVE else 1.0
    if abs(last.price - last.free_price) <= MIN_CONSTRAINT_EFFECT * abs(last.free_price):
        return last.price * factor
    return last.price if is_same else last.free_price * factor


def _has_default_price(spec: SessionSpec, name: str) -> bool:
    return not np.isnan(spec.catalog.default_prices[spec.lane_indexes[name]])


def _get_range(spec: SessionSpec, name: str) -> tuple[float, ...] | None:
    index = spec.lane_indexes.get(name)
    return None if index is None else tuple(spec.bounds[:, index] / spec.scale)


def _list_constrained_lanes(spec: SessionSpec) -> set[str]:
    objective = spec.objective or Objective("quadratic")
    names = {name for item in objective.constraints for name in item.terms}
    return names | {name for item in objective.couplings for name in (item.lane, *item.terms)}


def _describe_constraints(spec: SessionSpec) -> object:
    objective = spec.objective or Objective("quadratic")
    ranges = {name: _get_range(spec, name) for name in _list_constrained_lanes(spec)}
    return objective.constraints, objective.couplings, ranges


def _describe_objective(spec: SessionSpec) -> ObjectiveDescription:
    objective = spec.objective or Objective("quadratic")
    return ObjectiveDescription(spec.mode, (objective.type, objective.below_cost_penalty), spec.needs_volumes)


@lru_cache(maxsize=64)
def _read_next_centers(roster: Roster, outcome: bytes) -> dict[str, float]:
    """Return the centers that `outcome` leaves for the topic's next session, with NaN for no band."""
    spec = OpenedSession(roster, outcome).spec
    bands = BandHistory(spec, verify_outcome(roster, outcome).compute_summary(roster)).read_bands()
    centers = np.where(bands.has_band, bands.centers / spec.scale, np.nan)
    return dict(zip(spec.lane_names, centers.tolist(), strict=True))


@lru_cache(maxsize=64)
def _read_free_prices(roster: Roster, outcome: bytes) -> dict[str, float]:
    opened = OpenedSession(roster, outcome)
    totals, spec = opened.part.totals, opened.spec
    prices = opened.layout.read_prices(totals.total, totals.opened_groups, b"").free_prices
    return dict(zip(spec.lane_names, (prices / spec.scale).tolist(), strict=True))


@lru_cache(maxsize=64)
def _read_solved_prices(roster: Roster, outcome: bytes) -> dict[str, float]:
    """Return the agreed prices of the linked lanes, including the withheld ones."""
    opened = OpenedSession(roster, outcome)
    if not (encoded_prices := opened.part.opening.prices):
        return {}
    spec, constraints = opened.spec, PriceConstraints(opened.spec)
    prices = decode_solution(constraints, encoded_prices).prices / spec.scale
    return dict(zip((spec.lane_names[lane] for lane in constraints.lanes), prices.tolist(), strict=True))


def _read_used_substitutes(roster: Roster, outcome: bytes) -> dict[str, float]:
    """A result lists only the substitutes of its applied constraints, and its outcome has all."""
    opened = OpenedSession(roster, outcome)
    if (prices := opened.layout.previous_prices) is None:
        return {}
    return dict(zip(opened.spec.lane_names, (prices / opened.spec.scale).tolist(), strict=True))
