"""Writes tables as CSV or xlsx so that spreadsheet programs never evaluate their text cells."""

import csv
import io
import re
from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import NamedTuple

from peermean.errors import InvalidInputError

MEDIA_TYPES = {
    "csv": "text/csv",
    "json": "application/json",
    "xlsx": "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
}
TEXT_PREFIX = "'"
_FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r")
_ESCAPE_START = re.compile("_(?=x[0-9A-Fa-f]{4}_)")
"""A workbook's `_x0041_` stands for `A` (ECMA-376, ST_Xstring), unless its first underscore is escaped."""

Table = Sequence[Sequence[str | int | float | Decimal | None]]
"""A header row followed by data rows."""


class ColumnStyle(NamedTuple):
    """`width` is in characters. `number_format` is an Excel format for the column's numbers."""

    width: int
    number_format: str | None = None


def export_tables(tables: Mapping[str, Table], file_format: str) -> bytes:
    """Write `tables` as the worksheets of a workbook, or the first of them as CSV."""
    if file_format == "csv":
        return _export_csv(next(iter(tables.values())))
    if file_format == "xlsx":
        return export_workbook(tables, {})
    raise InvalidInputError(f"format {file_format!r} is not supported; use csv or xlsx")


def _export_csv(table: Table) -> bytes:
    stream = io.StringIO()
    csv.writer(stream).writerows([_escape_formula(value) for value in row] for row in table)
    text = stream.getvalue()
    # Excel reads non-ASCII text correctly only after a byte order mark.
    return text.encode("ascii" if text.isascii() else "utf-8-sig")


def _escape_formula(value: object) -> object:
    return TEXT_PREFIX + value if isinstance(value, str) and value.startswith(_FORMULA_PREFIXES) else value


def export_workbook(tables: Mapping[str, Table], styles: Mapping[str, Sequence[ColumnStyle]]) -> bytes:
    """A worksheet with an entry in `styles` also gets a bold header with filters."""
    from openpyxl import Workbook
    from openpyxl.cell.cell import ILLEGAL_CHARACTERS_RE, Cell, WriteOnlyCell
    from openpyxl.styles import Font
    from openpyxl.utils import get_column_letter

    workbook, header_font = Workbook(write_only=True), Font(bold=True)

    def create_text_cell(text: str) -> Cell:
        text = _ESCAPE_START.sub("_x005F_", text)
        cell = WriteOnlyCell(worksheet, ILLEGAL_CHARACTERS_RE.sub("\ufffd", text))
        cell.data_type = "s"
        cell.number_format = "@"
        return cell

    def create_cell(value: str | int | float | Decimal | None, number_format: str | None) -> object:
        if isinstance(value, str):
            return create_text_cell(value)
        if value is None or number_format is None:
            return value
        cell = WriteOnlyCell(worksheet, float(value))
        cell.number_format = number_format
        return cell

    for title, (header, *rows) in tables.items():
        worksheet = workbook.create_sheet(title)
        worksheet.freeze_panes = "A2"
        column_styles = styles.get(title, [ColumnStyle(24)])
        for number, style in enumerate(column_styles, 1):
            worksheet.column_dimensions[get_column_letter(number)].width = style.width
        header_cells = [create_text_cell(str(value)) for value in header]
        if title in styles:
            worksheet.auto_filter.ref = f"A1:{get_column_letter(len(header))}{len(rows) + 1}"
            for cell in header_cells:
                cell.font = header_font
        worksheet.append(header_cells)
        number_formats = dict(enumerate(style.number_format for style in column_styles))
        for row in rows:
            worksheet.append(
                [create_cell(value, number_formats.get(index)) for index, value in enumerate(row)]
            )
    stream = io.BytesIO()
    workbook.save(stream)
    return stream.getvalue()
