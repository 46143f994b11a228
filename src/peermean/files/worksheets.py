"""Streams the rows of xlsx worksheets. Numeric cells become Number, and all others text.

openpyxl's read-only worksheets hide merged ranges, and return the same value for an empty cell and for a
formula without a stored result. So this module drives the parser underneath them, and is the only one that
uses openpyxl's private names.
"""

import io
import re
import warnings
from collections.abc import Iterator, Sequence
from decimal import Decimal
from functools import cached_property, lru_cache
from typing import Any
from xml.etree.ElementTree import Element
from xml.parsers import expat

import openpyxl
from msgspec.structs import replace
from openpyxl.cell.read_only import ReadOnlyCell
from openpyxl.worksheet._reader import FORMULA_TAG, WorkSheetParser
from openpyxl.worksheet.cell_range import CellRange

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.cells import MAX_COLUMN_COUNT, MAX_ROW_COUNT, Cell, Number, NumberFormat, Row, RowReader
from peermean.files.currencies import find_currency_code
from peermean.files.workbooks import check_workbook_limits, translate_workbook_errors

UNCALCULATED_FORMULA = "#UNCALCULATED_FORMULA"

_LOCALE_CURRENCY = re.compile(r"\[\$([^\]-]+)(?:-([^\]]*))?")
_DOLLARS_BY_LOCALE = {
    locale: code
    for code, *locales in map(str.split, ("CAD 1009 c0c en-ca fr-ca", "MXN 80a es-mx", "AUD c09 en-au"))
    for locale in locales
}
_BRACKETS_AND_PADDING = re.compile(r"\[[^\]]*\]|[_*].")
_QUOTED_LITERAL = re.compile(r'"[^"]*"|\\.')
_LITERAL_SEPARATOR = re.compile(r"[0#?][0#?,.]*|[\s()+-]")


def open_worksheets(data: bytes, sheet: str | None) -> dict[str, tuple[RowReader, RowReader]]:
    """Return, by title, the readers of the worksheet `sheet`, or else of each visible worksheet.

    The first reader starts at once but leaves merged ranges unfilled. The second fills them.
    """
    check_workbook_limits(data)
    warnings.filterwarnings("ignore", module="openpyxl")  # It warns about styles that it would not save.
    with translate_workbook_errors():
        workbook = openpyxl.load_workbook(io.BytesIO(data), read_only=True, data_only=True, keep_links=False)
    if sheet is not None and sheet not in workbook.sheetnames:
        raise InvalidInputError(
            f"sheet {sheet!r} does not exist; the workbook has {workbook.sheetnames[:30]}"
        )
    readers = {
        worksheet.title: _WorksheetReader(worksheet)
        for worksheet in workbook.worksheets
        if worksheet.title == sheet or (sheet is None and worksheet.sheet_state == "visible")
    }
    return {title: (reader.read_stored_rows, reader.read_rows) for title, reader in readers.items()}


@lru_cache(maxsize=1024)
def parse_number_format(code: str) -> NumberFormat:
    """Interpret a format code such as `#,##0.00 [$€-407]`, whose sections are positive;negative;zero."""
    sections = _BRACKETS_AND_PADDING.sub("", code).split(";")
    pattern = _QUOTED_LITERAL.sub("", sections[0]).strip()
    literals = _LITERAL_SEPARATOR.split(re.sub(r'["\\]', "", sections[0]))
    marks = [
        _DOLLARS_BY_LOCALE.get(locale.lower(), mark) if mark == "$" else mark
        for mark, locale in _LOCALE_CURRENCY.findall(code)
    ] or list(filter(find_currency_code, literals))
    digits = re.search(r"[0#?][0#?,]*(?:\.([0#?]*))?", pattern)
    return NumberFormat(
        currency=marks[0].strip() if marks else None,
        decimals=len(digits[1] or "") if digits and "E" not in pattern.upper() else None,
        zero_padded_width=len(pattern) if not pattern.strip("0") else 0,
        is_percentage="%" in pattern,
        shows_zero_as_dash=len(sections) > 2 and "-" in sections[2] and "0" not in sections[2],
    )


class _CellParser(WorkSheetParser):
    def parse_cell(self, element: Element) -> Any:
        cell: dict[str, Any] = dict(super().parse_cell(element))
        cell["is_formula"] = element.find(FORMULA_TAG) is not None
        return cell


class _WorksheetReader:
    def __init__(self, worksheet: Any) -> None:
        self._worksheet = worksheet
        self._formats: dict[int, NumberFormat] = {}

    def read_stored_rows(self) -> Iterator[tuple[int, list[Cell]]]:
        """Yield the rows that the file stores, each up to its last cell with a value."""
        workbook = self._worksheet.parent
        with translate_workbook_errors(), self._worksheet._get_source() as source:
            parser: Any = _CellParser(
                source, self._worksheet._shared_strings, True, workbook.epoch, workbook._date_formats
            )
            for row_number, stored_cells in parser.parse():
                parser.row_dimensions.clear()
                cells: list[Cell] = []
                for stored in stored_cells:
                    if (cell := self._convert_cell(stored)) != "":
                        _set_cell(cells, stored["column"], cell)
                if row_number > MAX_ROW_COUNT:
                    raise LimitExceededError(f"the worksheet has more than {MAX_ROW_COUNT:,} rows")
                yield row_number, cells

    def read_rows(self) -> Iterator[Row]:
        """Repeat a merged range's value down its first column, and a number also across its columns."""
        active_ranges: list[tuple[CellRange, Cell]] = []
        for row_number, cells in self.read_stored_rows():
            active_ranges = [item for item in active_ranges if item[0].max_row >= row_number]
            for merged in self._merged_ranges.get(row_number, ()):
                if merged.min_col <= len(cells) and cells[merged.min_col - 1] != "":
                    active_ranges.append((merged, cells[merged.min_col - 1]))
            for merged, value in active_ranges if cells else ():
                _fill_merged_cells(row_number, cells, merged, value)
            yield row_number, cells

    @cached_property
    def _merged_ranges(self) -> dict[int, Sequence[CellRange]]:
        """By first row. The file lists them after the rows, so they take a pass of their own."""
        ranges: dict[int, list[CellRange]] = {}

        def handle_element(name: str, attributes: dict[str, str]) -> None:
            if name.endswith("mergeCell"):
                merged = CellRange(attributes["ref"])
                ranges.setdefault(merged.min_row, []).append(merged)

        parser = expat.ParserCreate()
        parser.StartElementHandler = handle_element
        with translate_workbook_errors(), self._worksheet._get_source() as source:
            parser.ParseFile(source)
        return dict(ranges)

    def _convert_cell(self, stored: dict[str, Any]) -> Cell:
        value = stored["value"]
        if value is None:
            # A formula without a stored result must not read as an empty cell, which means "not served".
            return UNCALCULATED_FORMULA if stored["is_formula"] and stored["data_type"] != "str" else ""
        if type(value) in (int, float) and abs(value) < 1e100:
            # Spreadsheets keep 15 significant digits; further ones are binary representation error.
            return Number(
                Decimal(f"{value:.15g}"), self._get_format(stored["style_id"]), stored["is_formula"]
            )
        return str(value)

    def _get_format(self, style_id: int) -> NumberFormat:
        if style_id not in self._formats:
            code = ReadOnlyCell(self._worksheet, 1, 1, None, style_id=style_id or 0).number_format
            self._formats[style_id] = parse_number_format(code or "General")
        return self._formats[style_id]


def _fill_merged_cells(row_number: int, cells: list[Cell], merged: CellRange, value: Cell) -> None:
    if isinstance(value, str):
        _set_cell(cells, merged.min_col, value)
        return
    copy = replace(value, is_merged_copy=True)
    for column in range(merged.min_col + (row_number == merged.min_row), merged.max_col + 1):
        _set_cell(cells, column, copy)


def _set_cell(cells: list[Cell], column: int, cell: Cell) -> None:
    if column > MAX_COLUMN_COUNT:
        raise LimitExceededError(f"the worksheet has more than {MAX_COLUMN_COUNT:,} columns")
    cells.extend([""] * (column - len(cells)))
    cells[column - 1] = cell
