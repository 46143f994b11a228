"""Writes tables as CSV or xlsx so that spreadsheet programs never evaluate their text cells."""

import csv
import io
import re
from collections.abc import Mapping, Sequence
from decimal import Decimal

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


def export_tables(tables: Mapping[str, Table], file_format: str) -> bytes:
    """Write `tables` as the worksheets of a workbook, or the first of them as CSV."""
    if file_format == "csv":
        return _export_csv(next(iter(tables.values())))
    if file_format == "xlsx":
        return _export_workbook(tables)
    raise InvalidInputError(f"format {file_format!r} is not supported; use csv or xlsx")


def _export_csv(table: Table) -> bytes:
    stream = io.StringIO()
    csv.writer(stream).writerows([_escape_formula(value) for value in row] for row in table)
    text = stream.getvalue()
    # Excel reads non-ASCII text correctly only after a byte order mark.
    return text.encode("ascii" if text.isascii() else "utf-8-sig")


def _escape_formula(value: object) -> object:
    return TEXT_PREFIX + value if isinstance(value, str) and value.startswith(_FORMULA_PREFIXES) else value


def _export_workbook(tables: Mapping[str, Table]) -> bytes:
    from openpyxl import Workbook
    from openpyxl.cell.cell import ILLEGAL_CHARACTERS_RE, Cell, WriteOnlyCell

    workbook = Workbook(write_only=True)

    def create_text_cell(text: str) -> Cell:
        text = _ESCAPE_START.sub("_x005F_", text)
        cell = WriteOnlyCell(worksheet, ILLEGAL_CHARACTERS_RE.sub("\ufffd", text))
        cell.data_type = "s"
        cell.number_format = "@"
        return cell

    for title, table in tables.items():
        worksheet = workbook.create_sheet(title)
        worksheet.freeze_panes = "A2"
        worksheet.column_dimensions["A"].width = 24
        for row in table:
            worksheet.append([create_text_cell(value) if isinstance(value, str) else value for value in row])
    stream = io.BytesIO()
    workbook.save(stream)
    return stream.getvalue()
