"""Reads a member's file for a profit session: one row per lane, and further rows for its linked costs."""

import re

import msgspec

from peermean.errors import InvalidInputError
from peermean.files.costs.captions import CaptionChecker
from peermean.files.costs.currency_columns import CurrencyColumns
from peermean.files.costs.lane_tables import (
    check_hidden_cells,
    check_unread_rows,
    parse_number_cell,
    read_table_rows,
)
from peermean.files.costs.lanes import LaneMatcher
from peermean.files.costs.totals import find_total_label
from peermean.files.options import ReadOptions
from peermean.files.previews import ReadReport
from peermean.files.readers.cells import quote_cells
from peermean.files.readers.grids import open_grids
from peermean.files.readers.numbers import NumberParser, is_placeholder
from peermean.files.readers.tables import TableNotFoundError, find_tables
from peermean.statistics.names import normalize_name
from peermean.statistics.profit.fleet import Fleet, FleetLane, validate_fleet_lane
from peermean.statistics.spec import SessionSpec

_AMOUNT_COLUMNS = ("cost", "volume", "price", "elasticity")
_OPTIONAL_COLUMNS = ("miles", "origin", "destination")
_MONEY_COLUMNS, _KEYWORDS = ("cost", "price"), ("capacity", "balance")
_SUPPORTED_OPTIONS = {
    *("sheet", "delimiter", "encoding", "decimal_separator"),
    *("lane_separator", "unknown_lanes", "rounding", "saved_options"),
}
_MAX_CAPACITY_RATIO = 10
"""A capacity that is farther from today's use has another unit."""
_MAX_PRICE_RATIO = 20
"""A positive cost that is farther below its price has another unit."""


def read_fleet(
    data: bytes, spec: SessionSpec, options: ReadOptions, checks_ranges: bool = True
) -> tuple[Fleet, ReadReport]:
    """Raise InvalidInputError at the first unacceptable row."""
    for name in sorted(options.explicit_values.keys() - options.cleared_names - _SUPPORTED_OPTIONS)[:1]:
        raise InvalidInputError(f"{name} does not apply to the file of a profit session")
    rows = _read_rows(data, spec, options)
    builder = _FleetBuilder(spec, options, checks_ranges)
    filled_rows = {number: row for number, row in rows.items() if not _is_empty_row(*row)}
    for row_number, (texts, amounts) in filled_rows.items():
        try:
            builder.add_row(texts, amounts)
        except InvalidInputError as error:
            raise InvalidInputError(f"row {row_number}: {error}") from None
    return builder.build_fleet(), ReadReport(
        row_count=len(rows),
        empty_row_count=len(rows) - len(filled_rows),
        pass_count=spec.objective.pass_count if spec.objective else 1,
    )


def _is_empty_row(texts: dict[str, str], amounts: dict[str, float]) -> bool:
    """A lane without loads is not served. Its row may still have miles, and with volume 0 any amount."""
    if _split_keyword(texts["lane"])[0] in _KEYWORDS:
        return not amounts
    return amounts.keys() <= {"miles"} or amounts.get("volume") == 0


def _split_keyword(text: str) -> tuple[str, str]:
    """Return the first word of `text`, and the market after it."""
    keyword, _, market = normalize_name(re.sub("[:()]", " ", text)).partition(" ")
    return keyword, market


def _read_rows(
    data: bytes, spec: SessionSpec, options: ReadOptions
) -> dict[int, tuple[dict[str, str], dict[str, float]]]:
    """Return the texts and the non-empty numbers of each row, by column."""
    grids, columns = open_grids(data, options), ("lane", *_AMOUNT_COLUMNS)
    try:
        table, *other_tables = find_tables(grids, [columns], options)
    except TableNotFoundError:
        raise InvalidInputError(
            f"this session maximizes profit, and no header row has the columns {quote_cells(columns)}"
        ) from None
    if other_tables:
        raise InvalidInputError("the file of a profit session must be on one sheet")
    check_unread_rows(table, grids)
    rows, indexes = read_table_rows(table), dict(zip(columns, table.indexes, strict=True))
    for name in _OPTIONAL_COLUMNS:
        if len(candidates := table.header.find_column(name)) > 1:
            raise InvalidInputError(f"the header has column {name!r} more than once")
        indexes |= dict(zip([name], candidates, strict=False))
    check_hidden_cells(table, list(indexes.values()), rows)
    numbers = {name: indexes.pop(name) for name in (*_AMOUNT_COLUMNS, "miles") if name in indexes}
    all_cells = (cells[index] for cells in rows.values() for index in numbers.values())
    parser = NumberParser(all_cells, options.decimal_separator or None, spec.currency)
    money_indexes = [numbers[name] for name in _MONEY_COLUMNS]
    CaptionChecker(table, money_indexes, spec.currency, options).check_titles()
    currencies = CurrencyColumns(table, money_indexes)

    def parse_amount(row_number: int, name: str) -> float:
        cells, index = rows[row_number], numbers[name]
        currency = currencies.get_currency(cells, index) if name in _MONEY_COLUMNS else ""
        return parse_number_cell(parser, row_number, name, cells[index], currency)

    return {
        row_number: (
            {name: str(cells[index]) for name, index in indexes.items()},
            {
                name: parse_amount(row_number, name)
                for name, index in numbers.items()
                if cells[index] != "" and not is_placeholder(cells[index])
            },
        )
        for row_number, cells in rows.items()
    }


class _FleetBuilder:
    def __init__(self, spec: SessionSpec, options: ReadOptions, checks_ranges: bool) -> None:
        self._spec, self._options, self._checks_ranges = spec, options, checks_ranges
        self._matcher = LaneMatcher(spec, [1], options.lane_separator)
        self._lanes: dict[str, FleetLane] = {}
        self._capacity_rows: list[dict[str, float]] = []
        self._balance_costs: dict[str, float] = {}
        """The cost of all other markets is under the empty name."""
        self._lanes_without_miles: list[str] = []
        self._end_sources: dict[bool, str] = {}
        """A lane whose markets are in columns, under True, and one whose markets are in its name."""

    def add_row(self, texts: dict[str, str], amounts: dict[str, float]) -> None:
        """A row with a price is a lane, so no name in the catalog can change what a row means."""
        keyword, market = _split_keyword(texts["lane"])
        if amounts.get("price") or keyword not in _KEYWORDS:
            self._add_lane(texts, amounts)
            return
        amounts = {name: value for name, value in amounts.items() if value or name == "cost"}
        if keyword == "capacity":
            if market or self._capacity_rows or amounts.keys() != {"cost", "volume"}:
                raise InvalidInputError("expected one row 'capacity', with only a cost and a volume")
            self._capacity_rows.append(amounts)
        elif market in self._balance_costs or amounts.keys() != {"cost"}:
            raise InvalidInputError(f"expected one row {texts['lane'][:80]!r}, with only a cost")
        elif texts.get("origin") or texts.get("destination"):
            raise InvalidInputError("a row for one market has it in the lane column, as in 'balance ATL'")
        else:
            self._balance_costs[market] = amounts["cost"]

    def build_fleet(self) -> Fleet:
        lanes, balance_costs = list(self._lanes.values()), dict(self._balance_costs)
        if not any(lane.lane in self._spec.lane_indexes for lane in lanes):
            raise InvalidInputError("the file has no lane of the session")
        if balance_costs and len(self._end_sources) > 1:  # The two may spell one market differently.
            raise InvalidInputError(f"lane {self._end_sources[False]!r}: origin and destination are empty")
        if (cost := balance_costs.pop("", None)) is not None:
            markets = (market for lane in lanes for market in (lane.origin, lane.destination))
            balance_costs = dict.fromkeys(markets, cost) | balance_costs
        fleet = Fleet(lanes, balance_costs=balance_costs)
        for amounts in self._capacity_rows:
            self._check_capacity(amounts["volume"])
            fleet = msgspec.structs.replace(fleet, capacity=amounts["volume"], capacity_cost=amounts["cost"])
        return fleet

    def _add_lane(self, texts: dict[str, str], amounts: dict[str, float]) -> None:
        text, index = texts["lane"], self._matcher.find_lane([texts["lane"]])
        if index is None and "price" not in amounts:
            raise InvalidInputError(
                f"lane {text[:80]!r} is not in the catalog, and has no price; a row for a linked cost is "
                "named 'capacity', 'balance' or 'balance MARKET'"
            )
        if index is None and (self._options.unknown_lanes == "error" or not text or find_total_label([text])):
            raise InvalidInputError(
                f"lane {text[:80]!r} is not in the catalog; correct or remove it, or set unknown_lanes to "
                "skip so that it counts only toward capacity and balance"
            )
        name = text if index is None else self._spec.lane_names[index]
        if name in self._lanes:
            raise InvalidInputError(f"lane {name!r} has an earlier row; a profit session takes one per lane")
        for column in (column for column in _AMOUNT_COLUMNS if column not in amounts):
            raise InvalidInputError(f"lane {name!r}: {column} is empty")
        if index is not None and self._checks_ranges:
            minimum, maximum = self._spec.catalog.bounds[:, index]
            if not minimum <= amounts["price"] <= maximum or amounts["cost"] > maximum:
                raise InvalidInputError(
                    f"lane {name!r}: price {amounts['price']:g} or cost {amounts['cost']:g} is outside the "
                    f"range {minimum:g} to {maximum:g}"
                )
        if 0 < amounts["cost"] < amounts["price"] / _MAX_PRICE_RATIO:
            raise InvalidInputError(
                f"lane {name!r}: cost {amounts['cost']:g} is under 1/{_MAX_PRICE_RATIO} of price "
                f"{amounts['price']:g}; both are per load, not per mile"
            )
        ends = [texts.get("origin", ""), texts.get("destination", "")]
        self._end_sources[any(ends)] = name
        if not any(ends) and len(parts := text.split(self._options.lane_separator)) == 2:
            ends = parts
        values = amounts | {"elasticity": abs(amounts["elasticity"])}  # Economists write it with a minus.
        origin, destination = map(normalize_name, ends)
        self._lanes[name] = FleetLane(name, origin=origin, destination=destination, **values)
        validate_fleet_lane(self._lanes[name])
        if "miles" not in amounts:
            self._lanes_without_miles.append(name)

    def _check_capacity(self, capacity: float) -> None:
        if 0 < len(self._lanes_without_miles) < len(self._lanes):
            raise InvalidInputError(f"lane {self._lanes_without_miles[0]!r}: miles is empty")
        used = sum(lane.volume * lane.miles for lane in self._lanes.values())
        if not used / _MAX_CAPACITY_RATIO <= capacity <= used * _MAX_CAPACITY_RATIO:
            unit = "loads, because no column is named miles" if self._lanes_without_miles else "miles"
            raise InvalidInputError(
                f"the capacity is {capacity:,g}, and the lanes add up to {used:,g} {unit}; use one unit"
            )
