"""The values that the stages of the reader exchange: cells, rows and records."""

import unicodedata
from collections.abc import Callable, Iterable, Iterator, Sequence
from decimal import Decimal

import msgspec

MAX_ROW_COUNT = 1_048_576  # A worksheet's limits.
MAX_COLUMN_COUNT = 16_384
MAX_QUOTED_LENGTH = 80


class NumberFormat(msgspec.Struct, frozen=True, gc=False):
    """What a worksheet's display format says about a number. `decimals` is None for General."""

    currency: str | None = None
    decimals: int | None = None
    zero_padded_width: int = 0
    is_percentage: bool = False
    shows_zero_as_dash: bool = False


class Number(msgspec.Struct, frozen=True, gc=False):
    """A worksheet's numeric cell. `is_merged_copy` marks the cells of a merged range other than the first."""

    value: Decimal
    format: NumberFormat
    is_formula: bool = False
    is_merged_copy: bool = False

    def __str__(self) -> str:
        return f"{self.value:f}".zfill(self.format.zero_padded_width)


Cell = str | Number
Row = tuple[int, Sequence[Cell]]
"""The row number that a spreadsheet program displays, and the row's cells."""
RowReader = Callable[[], Iterator[Row]]


class Record(msgspec.Struct, gc=False):
    """A row's `cost` and its `quantity`, which is the volume or a curve's price.

    `cost_decimals` and `quantity_decimals` are the decimals that a worksheet displays: 0 for a formula, whose
    result may be rounded to any precision, and None for text. `empty_cell_count` and `label` mark totals.
    """

    row_number: int
    cost: Decimal
    quantity: Decimal
    cost_decimals: int | None
    quantity_decimals: int | None
    empty_cell_count: int
    label: str | None


def describe_rows(records: Sequence[Record]) -> str:
    numbers = ", ".join(str(record.row_number) for record in records[:5])
    if len(records) == 1:
        return f"row {numbers}"
    return f"rows {numbers}" + (f" and {len(records) - 5} more" if len(records) > 5 else "")


def normalize_text(text: str) -> str:
    """Remove the differences in case, padding and Unicode form that typing or exporting introduces."""
    return " ".join(unicodedata.normalize("NFKC", text).casefold().split())


def quote_cell(cell: Cell) -> str:
    return repr(str(cell).strip()[:MAX_QUOTED_LENGTH])


def quote_cells(cells: Iterable[Cell]) -> str:
    return ", ".join(map(quote_cell, cells))
