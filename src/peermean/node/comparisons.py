"""Builds the owner's comparisons from certified results and its stored submissions."""

import asyncio
import contextlib
import math
import operator
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from peermean.api.documents import ComparisonQuery
from peermean.errors import InvalidInputError, LimitExceededError, NotFoundError
from peermean.files.comparisons import ComparedLane, ComparedPeriod, Comparison
from peermean.files.periods import sort_period_indexes
from peermean.files.results import describe_protections, label_protections
from peermean.node.sessions import SessionService
from peermean.statistics.catalog import DISTANCE_ATTRIBUTES
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import FloatArray, IntegerArray, SessionSpec
from peermean.storage.session_table import SessionFilter, SessionRow

MAX_ROW_COUNT = 250_000
MAX_CACHED_RESULTS = 32

_ORDER_OPERATORS = {">=": operator.ge, "<=": operator.le}

Attributes = Mapping[str, str | float]


@dataclass(frozen=True)
class _Benchmarks:
    """The part of a result that comparisons use, by column. A withheld figure is NaN."""

    counts: IntegerArray
    figures: dict[str, FloatArray]
    margins: FloatArray
    withheld_reasons: list[str | None]
    protections: str
    notes: list[str]


@dataclass(frozen=True)
class _Period:
    session: SessionRow
    spec: SessionSpec
    benchmarks: _Benchmarks
    own_costs: FloatArray

    def get_figures(self, lane: str, statistic: str) -> tuple[float, float]:
        """Return the lane's benchmark and the own cost, each NaN if it is missing."""
        index = self.spec.lane_indexes.get(lane)
        if index is None:
            return math.nan, math.nan
        figures = self.benchmarks.figures.get(statistic)
        return math.nan if figures is None else figures.item(index), self.own_costs.item(index)


class ComparisonService:
    """Results never change, so their figures are cached: a history reads many results for one lane."""

    def __init__(self, sessions: SessionService) -> None:
        self._sessions = sessions
        self._cached_benchmarks: dict[str, _Benchmarks] = {}

    async def compare_session(self, session_id: str, query: ComparisonQuery) -> Comparison:
        """Compare one done session with the period before it."""
        await self._load_benchmarks(session_id)  # Raises the error of a session without a result.
        session = self._sessions.get_session(session_id)
        history = self._list_history(session.topic)
        end = [item.id for item in history].index(bytes.fromhex(session.id)) + 1
        return await self._compare_periods(history[:end], 1, query)

    async def compare_topic(self, topic: str, period_count: int, query: ComparisonQuery) -> Comparison:
        """Compare the latest `period_count` done sessions of `topic`."""
        history = self._list_history(topic)
        if not history:
            raise NotFoundError(f"topic {topic!r} has no result on this node")
        return await self._compare_periods(history, period_count, query)

    def _list_history(self, topic: str) -> list[SessionRow]:
        sessions = [
            row for row in self._sessions.find_rows(SessionFilter(topic=topic)) if row.status == "done"
        ]
        return [sessions[index] for index in sort_period_indexes([session.period for session in sessions])]

    async def _compare_periods(
        self, history: Sequence[SessionRow], period_count: int, query: ComparisonQuery
    ) -> Comparison:
        periods = [await self._load_period(item, query.own_costs) for item in history[-period_count - 1 :]]
        return await asyncio.to_thread(_build_comparison, periods, period_count, query)

    async def _load_period(self, session: SessionRow, has_own_costs: bool) -> _Period:
        spec = self._sessions.get_spec(session.id.hex())
        own_costs = np.full(spec.lane_count, np.nan)
        if has_own_costs:
            with contextlib.suppress(NotFoundError):
                submission = self._sessions.get_submission(session.id.hex())
                own_costs = np.where(submission.present, submission.costs / spec.scale, np.nan)
        return _Period(session, spec, await self._load_benchmarks(session.id.hex()), own_costs)

    async def _load_benchmarks(self, session_id: str) -> _Benchmarks:
        benchmarks = self._cached_benchmarks.pop(session_id, None)
        if benchmarks is None:
            result = await self._sessions.compute_result(session_id)
            statistics = _list_statistics(self._sessions.get_spec(session_id))
            benchmarks = await asyncio.to_thread(_extract_benchmarks, result, statistics)
        self._cached_benchmarks[session_id] = benchmarks
        if len(self._cached_benchmarks) > MAX_CACHED_RESULTS:
            del self._cached_benchmarks[next(iter(self._cached_benchmarks))]
        return benchmarks


def _list_statistics(spec: SessionSpec) -> list[str]:
    """Return the result's fields that hold a statistic of `spec`, the default one first."""
    fields = ["price"] if spec.objective is not None else []
    for name in spec.statistics:
        fields += ["first_quartile", "third_quartile"] if name == "quartiles" else [name]
    return fields


def _extract_benchmarks(result: SessionResult, statistics: Sequence[str]) -> _Benchmarks:
    def list_values(name: str) -> list[Any]:
        values = map(operator.attrgetter(name), result.lanes)
        return [None if value is msgspec.UNSET else value for value in values]

    document = msgspec.to_builtins(msgspec.structs.replace(result, lanes=result.lanes[:1]))
    return _Benchmarks(
        np.array(list_values("count")),
        {name: np.array(list_values(name), np.float64) for name in statistics},
        np.array(list_values("margin"), np.float64),
        list_values("withheld_reason"),
        label_protections(document),
        describe_protections(document),
    )


def _build_comparison(periods: Sequence[_Period], period_count: int, query: ComparisonQuery) -> Comparison:
    """Compare the last `period_count` of `periods`, each with its predecessor."""
    if query.own_lanes and not query.own_costs:
        raise InvalidInputError("a report without own costs is for sharing, so it cannot select your lanes")
    pairs = list(zip([None, *periods], periods, strict=False))[-period_count:]
    latest = periods[-1]
    statistics = list(dict.fromkeys(name for _, item in pairs[::-1] for name in item.benchmarks.figures))
    statistic = query.statistic or statistics[0]
    if statistic not in statistics:
        raise InvalidInputError(f"statistic {statistic!r} was not published; use {', '.join(statistics)}")
    names = list(dict.fromkeys(name for _, item in pairs[::-1] for name in item.spec.catalog.attributes))
    per = _find_attribute(query.per, names) if query.per else _find_distance_attribute(names)
    is_selected = _parse_filters(query.filter, names)
    lanes: list[ComparedLane] = []
    for previous, period in pairs:
        for index, name in enumerate(period.spec.lane_names):
            if query.lane in (None, name):
                attributes = period.spec.catalog.get_attributes(index)
                is_served = not math.isnan(period.own_costs.item(index))
                if is_selected(attributes) and (is_served or not query.own_lanes):
                    lanes.append(_compare_lane(period, previous, index, attributes, statistic, per))
        if len(lanes) > MAX_ROW_COUNT:
            raise LimitExceededError(
                f"the history exceeds {MAX_ROW_COUNT:,} rows; choose fewer periods, or filter the lanes"
            )
    descriptions = [
        ComparedPeriod(
            period.session.id.hex(),
            period.session.period,
            previous.session.period if previous else None,
            period.benchmarks.protections,
            period.benchmarks.notes,
        )
        for previous, period in pairs
    ]
    return Comparison(latest.session.topic, statistic, per, query.own_costs, descriptions, lanes)


def _compare_lane(
    period: _Period,
    previous: _Period | None,
    index: int,
    attributes: dict[str, str | float],
    statistic: str,
    per: str | None,
) -> ComparedLane:
    name = period.spec.lane_names[index]
    benchmark, own_cost = period.get_figures(name, statistic)
    previous_benchmark, previous_cost = previous.get_figures(name, statistic) if previous else [math.nan] * 2
    quantity = attributes.get(per or "")
    unit_count = quantity if isinstance(quantity, float) and quantity > 0 else math.nan
    decimals = period.spec.decimals + 2
    return ComparedLane(
        period=period.session.period,
        lane=name,
        count=period.benchmarks.counts.item(index),
        attributes=attributes,
        benchmark=_round_figure(benchmark, decimals),
        margin=_round_figure(period.benchmarks.margins.item(index), decimals)
        if statistic == "mean"
        else None,
        benchmark_per_unit=_round_figure(benchmark / unit_count, decimals + 2),
        previous_benchmark=_round_figure(previous_benchmark, decimals),
        change_percent=_compute_percent(benchmark, previous_benchmark),
        own_cost=_round_figure(own_cost, decimals),
        own_cost_per_unit=_round_figure(own_cost / unit_count, decimals + 2),
        difference=_round_figure(own_cost - benchmark, decimals),
        difference_percent=_compute_percent(own_cost, benchmark),
        own_change_percent=_compute_percent(own_cost, previous_cost),
        withheld_reason=period.benchmarks.withheld_reasons[index],
    )


def _round_figure(value: float, decimals: int) -> float | None:
    return round(value, decimals) + 0.0 if math.isfinite(value) else None  # The sum turns -0.0 into 0.0.


def _compute_percent(value: float, reference: float) -> float | None:
    return _round_figure(100 * (value - reference) / abs(reference), 2) if reference else None


def _find_distance_attribute(names: Sequence[str]) -> str | None:
    return next((name for name in names if name.casefold() in DISTANCE_ATTRIBUTES), None)


def _find_attribute(text: str, names: Sequence[str]) -> str:
    for name in names:
        if name.casefold() == text.strip().casefold():
            return name
    raise InvalidInputError(f"the lanes have no attribute {text!r}; they have {', '.join(names) or 'none'}")


def _parse_filters(filters: Sequence[str], names: Sequence[str]) -> Callable[[Attributes], bool]:
    """Several `NAME=VALUE` filters on one attribute are alternatives. All other filters must hold."""
    accepted_values: dict[str, set[str | float]] = {}
    limits = []
    for text in filters:
        match = re.fullmatch(r"(.+?)(>=|<=|=)(.+)", text)
        if match is None:
            raise InvalidInputError(f"filter {text!r} is not NAME=VALUE, NAME>=NUMBER or NAME<=NUMBER")
        name, number = _find_attribute(match[1], names), math.nan
        with contextlib.suppress(ValueError):
            number = float(match[3])
        if match[2] == "=":
            accepted_values.setdefault(name, set()).update((match[3].strip().casefold(), number))
        elif math.isnan(number):
            raise InvalidInputError(f"filter {text!r} needs a number after {match[2]}")
        else:
            limits.append((name, _ORDER_OPERATORS[match[2]], number))

    def is_selected(attributes: Attributes) -> bool:
        for name, values in accepted_values.items():
            value = attributes.get(name)
            if (value.casefold() if isinstance(value, str) else value) not in values:
                return False
        return all(
            isinstance(value := attributes.get(name), float) and compare(value, limit)
            for name, compare, limit in limits
        )

    return is_selected
