"""The workbook of a member's position: its own lanes against the market, in a few plain columns."""

from collections.abc import Mapping, Sequence
from operator import attrgetter
from typing import Any, NamedTuple, cast

from peermean.files.reports.comparisons import ComparedLane, Comparison, list_notes
from peermean.files.reports.export import ColumnStyle, Table, export_workbook
from peermean.statistics.results import WITHHELD_DESCRIPTIONS, WithheldReason

BOUND_DESCRIPTIONS = {
    "margin": "Without liars, the figure of the contributors' own true costs is this close in about 95% of "
    "cases. It is not the distance to the rate of the whole market, which is often further away, because a "
    "few carriers are a small sample.",
    "tolerance": "The largest numerical error.",
    "influence": "The most that one member can have moved the figure.",
    "liar_bound": "The most that two liars and any lying light members can have moved the figure.",
    "honest_lower": "With two liars and any lying light members, the honest members' true mean is at least "
    "this.",
    "honest_upper": "With two liars and any lying light members, the honest members' true mean is at most "
    "this.",
    "lower": "The honest members' figure is at least this: a worst case, with the most liars tolerated.",
    "upper": "The honest members' figure is at most this: a worst case, with the most liars tolerated.",
}
"""By the field of a result's lane, without the prefix of its statistic."""

MAX_HISTORY_ROW_COUNT = 30_000
"""A worksheet takes about 0.2 s per 1,000 rows, so a member with many lanes gets fewer periods."""

_PERCENT_FORMAT = "+0.0;-0.0;0.0"
_TEXT_WIDTHS = {"Lane": 30, "Note": 44}
_MIN_WIDTH = 12


class Position(NamedTuple):
    """`history` has the own lanes, or is None if it is omitted. `result_lanes` is empty without bounds."""

    comparison: Comparison
    history: Comparison | None
    decimals: int
    cost_includes: str | None
    result_lanes: Sequence[Mapping[str, Any]] = ()


class _Column(NamedTuple):
    title: str
    values: Sequence[Any]
    number_format: str | None = None


def count_history_periods(comparison: Comparison, max_period_count: int) -> int:
    own_lane_count = sum(lane.own_cost is not None for lane in comparison.lanes)
    return min(max_period_count, MAX_HISTORY_ROW_COUNT // max(own_lane_count, 1))


def export_position(position: Position, file_format: str = "xlsx") -> bytes:
    """Only `xlsx` holds the several worksheets; `file_format` completes the signature of an export."""
    comparison = position.comparison
    own_lanes = [lane for lane in comparison.lanes if lane.own_cost is not None]
    other_lanes = [lane for lane in comparison.lanes if lane.own_cost is None]
    sheets = {
        title: _list_columns(comparison, lanes, position.decimals) + _list_bound_columns(position, lanes)
        for title, lanes in (
            ("Your lanes", own_lanes),
            ("Other lanes" if own_lanes else "Lanes", other_lanes),
        )
        if lanes
    }
    if (history := position.history) and history.lanes:
        lanes = sorted(history.lanes, key=attrgetter("lane"))
        lane_column, *columns = _list_columns(history, lanes, position.decimals)
        sheets["History"] = [lane_column, _Column("Period", [lane.period for lane in lanes]), *columns]
    tables: dict[str, Table] = {
        title: [[column.title for column in columns], *zip(*(item.values for item in columns), strict=True)]
        for title, columns in sheets.items()
    }
    tables["Notes"] = [["Note"], *([note] for note in _list_position_notes(position))]
    styles = {title: list(map(_get_style, columns)) for title, columns in sheets.items()}
    return export_workbook(tables, styles | {"Notes": [ColumnStyle(140)]})


def _list_columns(comparison: Comparison, lanes: Sequence[ComparedLane], decimals: int) -> list[_Column]:
    """Return the columns that have a value in `lanes`, and always the market."""

    def create_column(title: str, field: str, number_format: str | None) -> _Column:
        return _Column(title, list(map(attrgetter(field), lanes)), number_format)

    cost_format, rate_format = _get_number_format(decimals), _get_number_format(max(2, decimals))
    unit = (comparison.per or "").removesuffix("s")
    currencies = {period.period: period.currency for period in comparison.periods}
    columns = [
        create_column("Lane", "lane", None),
        create_column("Your cost", "own_cost", cost_format),
        create_column("Market", "benchmark", cost_format),
        create_column("Difference", "difference", cost_format),
        create_column("Difference (%)", "difference_percent", _PERCENT_FORMAT),
        create_column(f"Your cost per {unit}", "own_cost_per_unit", rate_format),
        create_column(f"Market per {unit}", "benchmark_per_unit", rate_format),
        create_column("Market change (%)", "change_percent", _PERCENT_FORMAT),
        create_column("Members", "count", "0"),
        _Column("Currency", [currencies[lane.period] for lane in lanes]),
        _Column("Note", list(map(_describe_withholding, lanes))),
    ]
    return [column for column in columns if column.title == "Market" or _has_value(column)]


def _list_bound_columns(position: Position, lanes: Sequence[ComparedLane]) -> list[_Column]:
    figures = {lane["lane"]: lane for lane in position.result_lanes}
    columns = (
        _Column(
            _format_bound_title(name),
            [figures[lane.lane].get(field) for lane in lanes],
            _get_number_format(position.decimals),
        )
        for name, field in _find_bound_fields(position).items()
    )
    return list(filter(_has_value, columns))


def _find_bound_fields(position: Position) -> dict[str, str]:
    """Return the result's field for each key of `BOUND_DESCRIPTIONS` that the statistic has."""
    statistic = position.comparison.statistic
    prefix = "" if statistic == "mean" else f"{statistic}_"
    fields = position.result_lanes[0] if position.result_lanes else {}
    return {name: prefix + name for name in BOUND_DESCRIPTIONS if prefix + name in fields}


def _list_position_notes(position: Position) -> list[str]:
    comparison = position.comparison
    (period,) = comparison.periods
    notes = [
        f"Market is the {comparison.statistic.replace('_', ' ')} of the members that contributed to a lane "
        f"in {comparison.topic}, {period.period}. Other carriers' costs can differ from it.",
        position.cost_includes and f"Costs include: {position.cost_includes}",
        comparison.has_own_costs and "Difference is your cost minus the market.",
        period.previous_period and f"Market change is since {period.previous_period}.",
        *list_notes(comparison)[1:],
        *(
            f"{_format_bound_title(name)}: {BOUND_DESCRIPTIONS[name]}"
            for name in _find_bound_fields(position)
        ),
    ]
    return [note for note in notes if isinstance(note, str) and note]


def _describe_withholding(lane: ComparedLane) -> str | None:
    if lane.benchmark is not None:
        return None
    description = WITHHELD_DESCRIPTIONS.get(cast(WithheldReason, lane.withheld_reason))
    return f"Withheld: {description}" if description else "Withheld"


def _format_bound_title(name: str) -> str:
    return name.replace("_", " ").capitalize()


def _has_value(column: _Column) -> bool:
    return any(value is not None for value in column.values)


def _get_number_format(decimals: int) -> str:
    return f"#,##0.{'0' * decimals}".rstrip(".")


def _get_style(column: _Column) -> ColumnStyle:
    width = _TEXT_WIDTHS.get(column.title, max(_MIN_WIDTH, len(column.title) + 4))
    return ColumnStyle(width, column.number_format)
