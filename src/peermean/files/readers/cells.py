"""The values that the stages of the reader exchange: cells, rows and records."""

from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from dataclasses import dataclass
from decimal import Decimal

import msgspec

from peermean.files.texts import normalize_column_name as normalize_column_name
from peermean.files.texts import normalize_text as normalize_text

MAX_ROW_COUNT = 1_048_576  # A worksheet's limits.
MAX_COLUMN_COUNT = 16_384
MAX_QUOTED_LENGTH = 80
UNCALCULATED_FORMULA = "#UNCALCULATED_FORMULA"


class NumberFormat(msgspec.Struct, frozen=True, gc=False):
    """What a worksheet's display format says about a number. `decimals` is None for General."""

    currency: str | None = None
    decimals: int | None = None
    zero_padded_width: int = 0
    is_percentage: bool = False
    shows_zero_as_dash: bool = False
    suffix: str = ""
    """The normalized text after the digits, such as `km` or `/mi`."""
    has_strikethrough: bool = False


class Number(msgspec.Struct, frozen=True, gc=False):
    """A worksheet's numeric cell. `is_merged_copy` marks the cells of a merged range other than the first."""

    value: Decimal
    format: NumberFormat
    is_formula: bool = False
    is_merged_copy: bool = False

    def __str__(self) -> str:
        return f"{self.value:f}".zfill(self.format.zero_padded_width)


class DateText(str):
    """A worksheet's date cell in ISO 8601 form, with its display format."""

    __slots__ = ("format_code",)
    format_code: str


class MergedText(str):
    """The text of a merged range, in a row other than its first."""

    __slots__ = ()


class StruckText(str):
    """A worksheet's text with strikethrough, on all or some of its characters."""

    __slots__ = ()


class StruckMergedText(StruckText, MergedText):
    __slots__ = ()


Cell = str | Number
Row = tuple[int, Sequence[Cell]]
"""The row number that a spreadsheet program displays, and the row's cells."""
RowReader = Callable[[], Iterator[Row]]


@dataclass(frozen=True)
class HiddenCells:
    row_numbers: Container[int] = ()
    column_indexes: Container[int] = ()


@dataclass(frozen=True)
class Grid:
    """A worksheet, which has a `title`, or text split at one `delimiter`.

    `scan_rows` serves the search for a header: it starts at once, tolerates malformed quoting and leaves
    merged ranges unfilled.
    """

    scan_rows: RowReader
    read_rows: RowReader
    find_hidden_cells: Callable[[], HiddenCells] = HiddenCells
    title: str | None = None
    delimiter: str | None = None


class Label(msgspec.Struct, eq=False, gc=False):
    """A value in a column other than the lane and the amounts. The rows of a table share one instance.

    `role` and `kind` come from `vocabulary`, but a meaning that the member has declared replaces `kind`.
    """

    column: str
    role: str
    text: str
    kind: str | None


class ChargeMarks(msgspec.Struct, frozen=True, eq=False, gc=False):
    """What a row's `labels`, and the names of the cost columns, state about its amount.

    `unit` is a key of `UNIT_PATTERNS`, or `conflicting`. `has_unit_cell` is set if the row itself
    states it. `surcharge_words` has the cells such as `fuel`, and `kinds` the kinds of all labels.
    """

    labels: tuple[Label, ...]
    unit: str | None
    has_unit_cell: bool
    surcharge_words: frozenset[str]
    kinds: frozenset[str]


class Record(msgspec.Struct, gc=False):
    """A row's `cost` and its `quantity`, which is the volume or a curve's price.

    `cost_decimals` and `quantity_decimals` are the decimals that a worksheet displays: 0 for a formula, whose
    result may be rounded to any precision, and None for text. `empty_cell_count` and `label` mark totals.
    `sheet` is set if several worksheets are read. `cost_parts` has the terms of a sum of columns.
    """

    row_number: int
    cost: Decimal
    quantity: Decimal
    cost_decimals: int | None
    quantity_decimals: int | None = None
    empty_cell_count: int = 0
    label: str | None = None
    sheet: str | None = None
    marks: ChargeMarks = ChargeMarks((), None, False, frozenset(), frozenset())
    load_id: str = ""
    distance: Decimal | None = None
    """The distance, or the quantity of a declared rate."""
    is_hidden: bool = False
    reference: str = ""
    """Without a load column, a code in another column that may be a load number."""
    cost_parts: tuple[Decimal, ...] = ()
    part_units: tuple[str | None, ...] = ()
    """For each of `cost_parts`, its unit or None. Empty unless a format displays a unit."""
    is_merged_copy: bool = False
    may_be_item: bool = False
    """The row has no number, and may be a further item or stop of the load above, with that load's total."""
    minimum: Decimal | None = None
    """The least amount for the first cost column."""
    is_converted: bool = False
    """The meanings of the cost columns have turned their rates into amounts."""

    @property
    def number(self) -> str:
        return self.load_id or self.reference


def is_merged_copy(cell: Cell) -> bool:
    return cell.is_merged_copy if isinstance(cell, Number) else isinstance(cell, MergedText)


def has_strikethrough(cell: Cell) -> bool:
    return cell.format.has_strikethrough if isinstance(cell, Number) else isinstance(cell, StruckText)


def get_format_suffix(cell: Cell) -> str:
    return cell.format.suffix if isinstance(cell, Number) else ""


def format_row_number(row_number: int, sheet: str | None) -> str:
    return f"{row_number} of sheet {sheet!r}" if sheet else str(row_number)


def describe_rows(records: Sequence[Record]) -> str:
    numbers = ", ".join(format_row_number(record.row_number, record.sheet) for record in records[:5])
    if len(records) == 1:
        return f"row {numbers}"
    return f"rows {numbers}" + (f" and {len(records) - 5} more" if len(records) > 5 else "")


def quote_cell(cell: Cell) -> str:
    return repr(str(cell).strip()[:MAX_QUOTED_LENGTH])


def quote_cells(cells: Iterable[Cell]) -> str:
    return ", ".join(map(quote_cell, cells))
