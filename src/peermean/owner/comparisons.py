"""Builds the owner's comparisons from certified results and its stored submissions."""

import asyncio
import contextlib
import math
import operator
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import repeat
from typing import Any, cast

import numpy as np

from peermean.api.documents import ComparisonQuery
from peermean.errors import InvalidInputError, LimitExceededError, NotFoundError
from peermean.files.reports.comparisons import ComparedLane, ComparedPeriod, Comparison
from peermean.owner.result_figures import EXTRA_DECIMALS, FigureCache, ResultFigures, round_figures
from peermean.owner.sessions import MemberSessions
from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.statistics.catalog import DISTANCE_ATTRIBUTES
from peermean.statistics.spec import FloatArray, IntegerArray, SessionSpec

MAX_ROW_COUNT = 250_000
PROFIT_NOTE = (
    "The benchmark and own_cost are preferred prices of a profit session's first pass, and not costs. "
    "`peermean session prices` has its final prices."
)

_ORDER_OPERATORS = {">=": operator.ge, "<=": operator.le}

Attributes = Mapping[str, str | float]


@dataclass(frozen=True)
class _Period:
    session: SessionRow
    spec: SessionSpec
    figures: ResultFigures
    own_costs: FloatArray

    def select_costs(self, indexes: IntegerArray, statistic: str) -> FloatArray:
        """Return a row of benchmarks and one of own costs, with NaN for a missing one and at index -1."""
        costs = np.full((2, len(indexes)), np.nan)
        if statistic in self.figures.statistics:
            costs[0] = self.figures.read_column(statistic)[indexes]
        costs[1] = self.own_costs[indexes]
        return np.where(indexes < 0, np.nan, costs)

    def find_lanes(self, names: Sequence[str]) -> IntegerArray:
        """Return -1 for an unknown name. For one name, a scan is faster than building the catalog's index."""
        lane_names = self.spec.lane_names
        if len(names) == 1:
            return np.array([lane_names.index(names[0]) if names[0] in lane_names else -1])
        return np.fromiter(map(self.spec.lane_indexes.get, names, repeat(-1)), np.int64)


class ComparisonService:
    def __init__(self, sessions: MemberSessions, figures: FigureCache) -> None:
        self._sessions = sessions
        self._figures = figures

    async def compare_session(self, session_id: str, query: ComparisonQuery) -> Comparison:
        """Compare one done session with the period before it."""
        row = await self._find_result_row(session_id)
        await self._sessions.load_topic(row.topic)
        return await self._compare_periods(
            self._list_period_results(PeriodRange(row.topic, 2, row)), 1, query
        )

    async def compare_topic(
        self, topic: str, period_count: int, query: ComparisonQuery, last_session_id: str | None = None
    ) -> Comparison:
        """Compare `period_count` periods of `topic`: the latest, or those up to `last_session_id`."""
        last = None if last_session_id is None else await self._find_result_row(last_session_id)
        if last is not None and last.topic != topic:
            raise InvalidInputError(f"last_session has the topic {last.topic!r}, not {topic!r}")
        await self._sessions.load_topic(topic)
        history = self._list_period_results(PeriodRange(topic, period_count + 1, last))
        if not history:
            raise NotFoundError(f"topic {topic!r} has no result on this node")
        return await self._compare_periods(history, period_count, query)

    async def _find_result_row(self, session_id: str) -> SessionRow:
        await self._sessions.load_session(session_id)
        session = self._sessions.get_session(session_id)
        if session.status != "done":
            await self._sessions.compute_result(session.id)  # Raises the reason why it has none.
        (row,) = self._sessions.find_rows(SessionFilter(id_prefix=session.id))
        return row

    def _has_result(self, row: SessionRow) -> bool:
        """The archive keeps the rows of a version whose key or roster file this node no longer has."""
        try:
            return row.status == "done" and self._sessions.get_session(row.id.hex()) is not None
        except NotFoundError:
            return False

    def _list_period_results(self, query: PeriodRange) -> list[SessionRow]:
        """Return one result per period: `query.last`, or the latest. A period sorts by its first result."""

        @cache
        def list_results(normalized_name: str) -> list[SessionRow]:
            rows = self._sessions.find_rows(SessionFilter(normalized_name=normalized_name))
            return [row for row in rows if row.topic == query.topic and self._has_result(row)]

        window = query._replace(last=query.last and list_results(query.last.normalized_name)[0])
        while True:
            rows = self._sessions.find_periods(window)
            first_ids = {first.id for row in rows for first in list_results(row.normalized_name)[:1]}
            first_rows = [row for row in rows if row.id in first_ids]
            if len(first_rows) >= query.result_count or len(rows) < window.result_count:
                break
            window = window._replace(result_count=2 * window.result_count)
        results = [list_results(row.normalized_name)[-1] for row in first_rows[-query.result_count :]]
        return results if query.last is None else [*results[:-1], query.last]

    async def _compare_periods(
        self, history: Sequence[SessionRow], period_count: int, query: ComparisonQuery
    ) -> Comparison:
        periods = []
        for session in history:
            await self._sessions.load_session(session.id.hex())
            figures = await self._figures.load_figures(session.topic, session.id.hex())
            periods.append(self._load_period(session, figures, query.own_costs))
            await asyncio.sleep(0)
        return await asyncio.to_thread(_build_comparison, periods, period_count, query)

    def _load_period(self, session: SessionRow, figures: ResultFigures, has_own_costs: bool) -> _Period:
        spec = self._sessions.get_spec(session.id.hex())
        own_costs = np.full(spec.lane_count, np.nan)
        if has_own_costs:
            with contextlib.suppress(NotFoundError):
                submission = self._sessions.get_submission(session.id.hex())
                own_costs = np.where(submission.present, submission.costs / spec.scale, np.nan)
        return _Period(session, spec, figures, own_costs)


def _build_comparison(periods: Sequence[_Period], period_count: int, query: ComparisonQuery) -> Comparison:
    """Compare the last `period_count` of `periods`, each with its predecessor."""
    if query.own_lanes and not query.own_costs:
        raise InvalidInputError("a report without own costs is for sharing, so it cannot select your lanes")
    pairs = list(zip([None, *periods], periods, strict=False))[-period_count:]
    latest = periods[-1]
    statistics = list(dict.fromkeys(name for _, item in pairs[::-1] for name in item.figures.statistics))
    statistic = query.statistic or statistics[0]
    if statistic not in statistics:
        raise InvalidInputError(f"statistic {statistic!r} was not published; use {', '.join(statistics)}")
    names = list(dict.fromkeys(name for _, item in pairs[::-1] for name in item.spec.catalog.attributes))
    per = _find_attribute(query.per, names) if query.per else _find_distance_attribute(names)
    is_selected = _parse_filters(query.filter, names)
    lanes: list[ComparedLane] = []
    for previous, period in pairs:
        indexes = np.arange(period.spec.lane_count) if query.lane is None else period.find_lanes([query.lane])
        indexes = indexes[indexes >= 0]
        if query.own_lanes:
            indexes = indexes[~np.isnan(period.own_costs[indexes])]
        if query.filter:
            attributes = map(period.spec.catalog.get_attributes, indexes.tolist())
            indexes = indexes[np.fromiter(map(is_selected, attributes), bool)]
        lanes += _compare_lanes(period, previous, indexes, statistic, per)
        if len(lanes) > MAX_ROW_COUNT:
            raise LimitExceededError(
                f"the history exceeds {MAX_ROW_COUNT:,} rows; choose fewer periods, or filter the lanes"
            )
    descriptions = [
        ComparedPeriod(
            period.session.id.hex(),
            period.session.period,
            previous.session.period if previous else None,
            period.figures.protections,
            period.figures.notes + [PROFIT_NOTE] * period.spec.needs_fleet,
            period.spec.currency,
        )
        for previous, period in pairs
    ]
    return Comparison(latest.session.topic, statistic, per, query.own_costs, descriptions, lanes)


def _compare_lanes(
    period: _Period, previous: _Period | None, indexes: IntegerArray, statistic: str, per: str | None
) -> Iterator[ComparedLane]:
    spec, figures = period.spec, period.figures
    names = list(map(spec.lane_names.__getitem__, indexes.tolist()))
    catalog, unit_counts = spec.catalog, np.full(len(names), np.nan)
    attributes = map(catalog.get_attributes, indexes.tolist()) if catalog.attributes else repeat({})
    if column := catalog.attributes.get(per or ""):
        quantities = map(column.__getitem__, indexes.tolist())
        unit_counts[:] = [item if isinstance(item, float) and item > 0 else math.nan for item in quantities]
    benchmarks, own_costs = costs = period.select_costs(indexes, statistic)
    previous_benchmarks, previous_costs = (
        previous.select_costs(previous.find_lanes(names), statistic) if previous else costs * math.nan
    )
    margins = figures.read_margins(statistic)[indexes]
    decimals = spec.decimals + EXTRA_DECIMALS
    with np.errstate(all="ignore"):
        columns: dict[str, Iterable[Any]] = {
            "period": repeat(period.session.period),
            "lane": names,
            "count": figures.list_counts(indexes),
            "attributes": attributes,
            "benchmark": _list_figures(benchmarks, decimals),
            "margin": _list_figures(margins, decimals),
            "benchmark_per_unit": _list_figures(benchmarks / unit_counts, decimals + 2),
            "previous_benchmark": _list_figures(previous_benchmarks, decimals),
            "change_percent": _list_percentages(benchmarks, previous_benchmarks),
            "own_cost": _list_figures(own_costs, decimals),
            "own_cost_per_unit": _list_figures(own_costs / unit_counts, decimals + 2),
            "difference": _list_figures(own_costs - benchmarks, decimals),
            "difference_percent": _list_percentages(own_costs, benchmarks),
            "own_change_percent": _list_percentages(own_costs, previous_costs),
            "withheld_reason": [
                reason if math.isnan(benchmark) else None
                for reason, benchmark in zip(figures.list_withheld_reasons(indexes), benchmarks, strict=True)
            ],
        }
    return map(ComparedLane, *(columns[name] for name in ComparedLane.__struct_fields__))


def _list_figures(values: FloatArray, decimals: int) -> list[float | None]:
    figures, indexes = np.empty(len(values), object), np.flatnonzero(np.isfinite(values))
    if len(indexes):
        figures[indexes] = round_figures(values[indexes], decimals)
    return cast(list[float | None], figures.tolist())


def _list_percentages(values: FloatArray, references: FloatArray) -> list[float | None]:
    return _list_figures(100 * (values - references) / np.abs(references), 2)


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
