"""Opens a delimited text file or an xlsx workbook as grids of cells."""

import csv
import re
from collections.abc import Iterator
from functools import partial

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import MAX_COLUMN_COUNT, MAX_ROW_COUNT, Grid, Row
from peermean.files.readers.workbooks import is_workbook

MAX_LINE_LENGTH = 1_000_000
DELIMITERS = ",;\t|"

_ENCODINGS = ["utf_8", "utf_16", "cp1252"]  # Those that Excel writes.
_LINE = re.compile(r"[^\r\n]*+(?:\r\n?|\n)|[^\r\n]++")
_TEXT_FORMULA = re.compile(r'^="([^"]*)"$')  # Exports write it so that Excel keeps leading zeros.
_MARKUP = re.compile(
    r"\s*(?:<(?:\?xml|!doctype|!--|html|head|meta|style|body|div|table|workbook)|mime-version:)", re.I
)


class TableNotFoundError(InvalidInputError):
    """No row has all the requested columns, in the requested encoding."""


def open_grids(data: bytes, options: ReadOptions) -> list[Grid]:
    """Return the selected or else the visible worksheets, or the text under each candidate delimiter."""
    if is_workbook(data):
        from peermean.files.readers.worksheets import open_worksheets  # Loads openpyxl.

        return open_worksheets(data, options.sheets)
    text = _decode_text(data, options.encoding or None)
    if _MARKUP.match(text):
        raise InvalidInputError(
            "the file is HTML or XML, which some programs export with the extension .xls; open it in a "
            "spreadsheet program, and save it as xlsx or CSV"
        )
    return [
        Grid(
            partial(_split_rows, text, delimiter, strict=False),
            partial(_split_rows, text, delimiter, strict=True),
            delimiter=delimiter,
        )
        for delimiter in options.delimiter or DELIMITERS
    ]


def list_sheet_titles(data: bytes) -> list[str]:
    """Return the titles of the visible worksheets, of which text has none."""
    return [str(grid.title) for grid in open_grids(data, ReadOptions())] if is_workbook(data) else []


def _decode_text(data: bytes, encoding: str | None) -> str:
    if encoding is None:
        from charset_normalizer import from_bytes

        # These parameters turn off the scoring of prose, which takes UTF-8 amounts for Windows-1252.
        match = from_bytes(data, cp_isolation=_ENCODINGS, steps=1, chunk_size=1, threshold=1e9).best()
        if match is None:
            raise InvalidInputError(
                "the file is neither xlsx nor text in UTF-8, UTF-16 or Windows-1252; save it as xlsx or "
                "'CSV UTF-8', or set encoding"
            )
        return str(match).replace("\ufeff", "")  # Concatenated files have several byte order marks.
    try:
        return data.decode(encoding).replace("\ufeff", "")
    except LookupError as error:
        raise InvalidInputError(f"encoding {encoding!r} is not a known text encoding") from error
    except ValueError as error:
        raise TableNotFoundError(f"the file is not text in encoding {encoding!r} ({error})") from error


def _split_lines(text: str, delimiter: str) -> Iterator[str]:
    for match in _LINE.finditer(text):
        line = match[0]
        if len(line) > MAX_COLUMN_COUNT and (
            len(line) > MAX_LINE_LENGTH or line.count(delimiter) > MAX_COLUMN_COUNT
        ):
            raise LimitExceededError(
                f"the file has a line of more than {MAX_LINE_LENGTH:,} characters "
                f"or {MAX_COLUMN_COUNT:,} fields"
            )
        yield line


def _split_rows(text: str, delimiter: str, strict: bool) -> Iterator[Row]:
    reader = csv.reader(
        _split_lines(text, delimiter), delimiter=delimiter, skipinitialspace=True, strict=strict
    )
    if max(text.count("\n"), text.count("\r")) > MAX_ROW_COUNT:
        raise LimitExceededError(f"the file has more than {MAX_ROW_COUNT:,} rows")
    row_number, has_formulas = 0, '="' in text
    try:
        for row_number, cells in enumerate(reader, start=1):
            yield row_number, [_TEXT_FORMULA.sub(r"\1", cell) for cell in cells] if has_formulas else cells
    except csv.Error as error:
        raise InvalidInputError(f"row {row_number + 1}: malformed quoting or field ({error})") from error
