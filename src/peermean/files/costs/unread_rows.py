"""Accounts for the rows of a member's file that are outside its tables: above a header, or on another sheet.

A row with a catalog lane and an amount is an error, unless the file shows that the amount is no further cost.
"""

import re
from collections.abc import Container, Mapping, Sequence
from decimal import Decimal

from peermean.errors import InvalidInputError
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.lanes import LaneMatcher
from peermean.files.costs.matrices import COST_WORD, OTHER_QUANTITY
from peermean.files.costs.totals import Run, is_mean, is_sum
from peermean.files.readers.cells import (
    UNCALCULATED_FORMULA,
    Cell,
    Grid,
    Number,
    Record,
    normalize_column_name,
    quote_cells,
)
from peermean.files.readers.numbers import is_number

PIVOT_COLUMN = re.compile(r"(?:sum|average|count|min|max) of ")


def check_rows_above_header(source: CostTable, findings: Findings) -> None:
    for row_number, cells in source.table.read_title_rows():
        lane_indexes = source.lanes.find_lanes(cells)
        if _list_amount_indexes(cells, lane_indexes, source.lanes):
            findings.add_error(
                f"row {row_number} ({quote_cells(cells[:10])}) has a lane and an amount, but is above the "
                f"header in row {source.table.header.row_number}; move it below the header, or remove it"
            )
        elif any(map(is_number, cells)):
            findings.skip_row(row_number, cells, "above the header, and without a catalog lane")


def check_unread_worksheet(
    grid: Grid,
    source: CostTable,
    named_lanes: Container[int],
    records: Mapping[int, Sequence[Record]],
    findings: Findings,
) -> None:
    """Report `grid` as skipped, or raise InvalidInputError if it may have costs that `source` lacks."""
    header: Sequence[Cell] = []
    names: list[str] = []
    summarized_lanes: set[int] = set()
    reason, first_row = "a worksheet without amounts for catalog lanes", None
    for row_number, cells in grid.read_rows():
        first_row = first_row or ((row_number, cells) if cells else None)
        if not any(map(is_amount, cells)):
            if sum(map(bool, cells)) > 1 and not (header and source.lanes.find_lanes(cells)):
                header, names = cells, [normalize_column_name(str(cell)) for cell in cells]
            continue
        # A matrix has one end of a lane in its header, and a sheet per origin in its title.
        lane_indexes = source.lanes.find_lanes(cells) or source.lanes.find_lanes(
            [*cells, *header, grid.title or ""]
        )
        indexes = _list_amount_indexes(cells, lane_indexes, source.lanes)
        if not indexes:
            continue
        amounts = [(names[index] if index < len(names) else "", cells[index]) for index in indexes]
        summarized = {
            index
            for index in lane_indexes - summarized_lanes
            if index in named_lanes and _is_summary(amounts, records.get(index, ()))
        }
        if summarized:
            summarized_lanes.add(min(summarized))
            reason = "a worksheet that summarizes the costs"
        elif all(is_other_quantity(name, grid.title or "") for name, _ in amounts):
            reason = "a worksheet with other quantities than costs"
        else:
            raise InvalidInputError(
                f"sheet {grid.title!r} has a lane and an amount in row {row_number}, but not the header "
                f"of sheet {source.table.grid.title!r}; set sheet, once for each one to read"
            )
    if first_row:
        findings.skip_row(*first_row, reason, grid.title)


def is_amount(cell: Cell) -> bool:
    return is_number(cell) or cell == UNCALCULATED_FORMULA


def _list_amount_indexes(cells: Sequence[Cell], lane_indexes: set[int], lanes: LaneMatcher) -> list[int]:
    """A number that is a part of a lane's name, such as a ZIP code, is no amount."""
    return [
        index
        for index, cell in enumerate(cells if lane_indexes else ())
        if is_amount(cell) and not any(lanes.is_name_part(cell, lane_index) for lane_index in lane_indexes)
    ]


def is_other_quantity(column_name: str, sheet_title: str) -> bool:
    is_named = OTHER_QUANTITY.search(column_name) or OTHER_QUANTITY.fullmatch(sheet_title)
    return bool(is_named) and not re.search(f"{COST_WORD.pattern}|rpm|cwt|per |/", column_name)


def _is_summary(amounts: Sequence[tuple[str, Cell]], records: Sequence[Record]) -> bool:
    """Whether a column is a pivot table's, or a named one has the sum or mean of the costs of `records`."""
    runs = [Run(sum((record.cost for record in records), Decimal(0)), len(records))]
    return any(
        PIVOT_COLUMN.match(name)
        or (name and isinstance(cell, Number) and (is_sum(cell.value, runs) or is_mean(cell.value, runs)))
        for name, cell in amounts
    )
