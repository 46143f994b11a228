"""The numbers in a table's first rows, and the arithmetic that holds between their columns."""

import math
from collections.abc import Sequence
from functools import cached_property
from itertools import combinations, islice

from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.label_columns import split_column_name
from peermean.files.readers.cells import Cell
from peermean.files.readers.numbers import parse_possible_values
from peermean.files.readers.tables import SAMPLE_ROW_COUNT

Values = dict[int, float]
"""The numbers of one row, by column index."""

_MAX_COLUMN_COUNT, _MAX_TERM_COUNT, MAX_FACTOR_COUNT = 16, 4, 64
"""Bounds of the search for a sum or a product among the columns."""


class ColumnSample:
    """`names` has the split names of the value columns and of the unread ones, by index."""

    def __init__(self, source: CostTable, number_index: int | None) -> None:
        table = source.table
        self.names = {
            index: split_column_name(table, index)
            for index in range(len(table.names))
            if index in source.value_indexes or index not in (*table.indexes, number_index)
        }
        self.cell_rows: list[Sequence[Cell]] = []

    def add_row(self, cells: Sequence[Cell]) -> None:
        if len(self.cell_rows) < SAMPLE_ROW_COUNT:
            self.cell_rows.append(cells)

    @cached_property
    def rows(self) -> list[Values]:
        """Read it only after the last `add_row`."""
        return [{index: parse_value(cells[index]) for index in self.names} for cells in self.cell_rows]

    def list_numeric_indexes(self, rows: list[Values], max_count: int = _MAX_COLUMN_COUNT) -> list[int]:
        return list(islice((index for index in self.names if any(row[index] for row in rows)), max_count))

    def is_sum(self, rows: list[Values], total: int, terms: list[int], min_count: int = 1) -> bool:
        """Whether column `total` is in all `rows` the sum of `terms` and `min_count` or more others."""
        others = [index for index in self.list_numeric_indexes(rows) if index != total and index not in terms]
        return bool(rows) and any(
            all(abs(sum(row[index] for index in (*terms, *more)) - row[total]) < 0.05 for row in rows)
            for count in range(min_count if terms else 2, _MAX_TERM_COUNT + 1)
            for more in combinations(others, count)
        )


def is_product(rows: list[Values], product: int, first: int, second: int, tolerance: float = 0.001) -> bool:
    """Whether column `product` is in most `rows` the product of the columns `first` and `second`."""
    matches = (math.isclose(row[first] * row[second], row[product], rel_tol=tolerance) for row in rows)
    return 2 * sum(matches) > len(rows)


def count_multiples(rows: list[Values], total: int, mean: int) -> list[int]:
    """Return the quotient of the columns `total` and `mean` in each row, if all are whole numbers."""
    pairs = [(row[total], row[mean]) for row in rows if row[total]]
    counts = [round(amount / value) if value else 0 for amount, value in pairs]
    are_whole = all(
        abs(amount - count * value) <= count * (0.5 if value.is_integer() else 0.005) + 0.005
        for (amount, value), count in zip(pairs, counts, strict=True)
    )
    return counts if are_whole and max(counts, default=0) > 1 else []


def parse_value(cell: Cell) -> float:
    """Return 0 for a cell without a number. Of two readings, that with a thousands separator applies."""
    return float(max(parse_possible_values(cell), key=abs, default=0))
