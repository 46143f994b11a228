"""The values that text files and worksheets have in common."""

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


def normalize_text(text: str) -> str:
    """Remove the differences in case, padding and Unicode form that typing or exporting introduces."""
    return " ".join(unicodedata.normalize("NFKC", text).casefold().split())


def quote_cell(cell: Cell) -> str:
    return repr(str(cell).strip()[:MAX_QUOTED_LENGTH])


def quote_cells(cells: Iterable[Cell]) -> str:
    return ", ".join(map(quote_cell, cells))
