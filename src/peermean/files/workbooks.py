"""Reads the cells of an xlsx workbook. Numeric cells become Decimal, and all others text."""

import io
import warnings
import zipfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from decimal import Decimal
from functools import partial
from itertools import zip_longest
from typing import Any

from peermean.errors import InvalidInputError, LimitExceededError, PeermeanError

MAX_UNCOMPRESSED_BYTES = 256 * 2**20
UNCALCULATED_FORMULA = "#UNCALCULATED_FORMULA"

Cell = str | Decimal
RowReader = Callable[[], Iterator[list[Cell]]]


def is_workbook(data: bytes) -> bool:
    return data.startswith(b"PK\x03\x04")


@contextmanager
def open_worksheets(data: bytes, sheet: str | None) -> Iterator[dict[str, RowReader]]:
    """Yield a row reader, by title, for the worksheet `sheet`, or else for each visible worksheet."""
    import openpyxl

    warnings.filterwarnings("ignore", module="openpyxl")  # It warns about styles that it would not save.
    try:
        _check_uncompressed_size(data)
        values = openpyxl.load_workbook(io.BytesIO(data), read_only=True, data_only=True)
        formulas = openpyxl.load_workbook(io.BytesIO(data), read_only=True)
        titles = _select_titles(values.worksheets, sheet)
        yield {title: partial(_read_rows, values[title], formulas[title]) for title in titles}
    except PeermeanError:
        raise
    except Exception as error:  # A corrupt workbook surfaces as any of openpyxl's, zlib's or expat's errors.
        raise InvalidInputError(f"the file is not a readable xlsx workbook ({error})") from error


def _check_uncompressed_size(data: bytes) -> None:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        size = sum(entry.file_size for entry in archive.infolist())
    if size > MAX_UNCOMPRESSED_BYTES:
        raise LimitExceededError(
            f"the workbook expands to {size:,} bytes; the limit is {MAX_UNCOMPRESSED_BYTES:,}"
        )


def _select_titles(worksheets: list[Any], sheet: str | None) -> list[str]:
    if sheet is None:
        return [worksheet.title for worksheet in worksheets if worksheet.sheet_state == "visible"]
    titles = [worksheet.title for worksheet in worksheets]
    if sheet not in titles:
        raise InvalidInputError(f"sheet {sheet!r} does not exist; the workbook has {titles}")
    return [sheet]


def _read_rows(values: Any, formulas: Any) -> Iterator[list[Cell]]:
    # Some exporters declare dimensions that omit rows.
    values.reset_dimensions()
    formulas.reset_dimensions()
    for cells, formula_row in zip(values.iter_rows(), formulas.iter_rows(values_only=True), strict=True):
        yield [_convert_cell(cell, formula) for cell, formula in zip_longest(cells, formula_row)]


def _convert_cell(cell: Any, formula: object) -> Cell:
    value = cell.value
    if value is None:
        # A formula without a cached result must not read as an empty cell, which means "not served".
        is_empty = formula is None or cell.data_type == "str"
        return "" if is_empty else UNCALCULATED_FORMULA
    if type(value) in (int, float) and abs(value) < 1e100:
        # Spreadsheets keep 15 significant digits; further ones are binary representation error.
        return Decimal(f"{value:.15g}")
    return str(value)
