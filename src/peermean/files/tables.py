"""Extracts named columns from a delimited text file or an xlsx workbook.

The header is the first row that has every requested column, ignoring case and padding; rows above it are a
title. For text, the delimiter is the one under which such a row exists. Blank rows are dropped. Row numbers
are those that a spreadsheet program displays.
"""

import csv
import io
import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.options import ReadOptions
from peermean.files.workbooks import Cell, is_workbook, open_worksheets

MAX_ROW_COUNT = 1_048_576  # A worksheet's limit.
MAX_HEADER_ROW = 50
DELIMITERS = ",;\t|"

Row = tuple[int, list[Cell]]
"""A row number, and that row's cells in the order of the requested columns."""


@dataclass(frozen=True)
class _Header:
    row_number: int
    names: list[str]
    matched_count: int


def normalize_name(name: str) -> str:
    """Remove the differences in case, padding and Unicode form that typing or exporting introduces."""
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())


def read_columns(data: bytes, columns: Sequence[str], options: ReadOptions) -> list[Row]:
    if is_workbook(data):
        return _read_workbook(data, columns, options.sheet)
    text = _decode_text(data, options.encoding)
    headers = []
    for delimiter in options.delimiter or DELIMITERS:
        header = _find_header(_split_rows(text, delimiter, strict=False), columns)
        if header.matched_count == len(columns):
            return _select_columns(_split_rows(text, delimiter, strict=True), header, columns)
        headers.append(header)
    raise _create_header_error(headers, columns)


def _decode_text(data: bytes, encoding: str) -> str:
    try:
        return data.decode(encoding)
    except LookupError as error:
        raise InvalidInputError(f"encoding {encoding!r} is not a known text encoding") from error
    except ValueError as error:
        raise InvalidInputError(
            f"the file is neither xlsx nor text in encoding {encoding!r} ({error}); save it as xlsx or "
            "'CSV UTF-8', or set encoding, for example to cp1252 or utf-16"
        ) from error


def _split_rows(text: str, delimiter: str, strict: bool) -> Iterator[list[str]]:
    stream = io.StringIO(text, newline="")
    reader = csv.reader(stream, delimiter=delimiter, skipinitialspace=True, strict=strict)
    row_number = 1
    try:
        for cells in reader:
            yield cells
            row_number += 1
    except csv.Error as error:
        raise InvalidInputError(f"row {row_number}: malformed quoting or field ({error})") from error


def _read_workbook(data: bytes, columns: Sequence[str], sheet: str | None) -> list[Row]:
    with open_worksheets(data, sheet) as worksheets:
        headers = {title: _find_header(read_rows(), columns) for title, read_rows in worksheets.items()}
        titles = [title for title, header in headers.items() if header.matched_count == len(columns)]
        if not titles:
            raise _create_header_error(list(headers.values()), columns)
        if len(titles) > 1:
            raise InvalidInputError(f"worksheets {_quote_all(titles)} all have the columns; set sheet")
        header = headers[titles[0]]
        # A worksheet's cells cannot shift between columns, so a row's length carries no information.
        width = len(header.names)
        rows = ([*cells, *[""] * width][:width] for cells in worksheets[titles[0]]())
        return _select_columns(rows, header, columns)


def _find_header(rows: Iterable[Sequence[Cell]], columns: Sequence[str]) -> _Header:
    """Return the first row with all `columns`, or else the closest candidate."""
    expected_names = [normalize_name(column) for column in columns]
    best = _Header(0, [], 0)
    for row_number, cells in enumerate(islice(rows, MAX_HEADER_ROW), start=1):
        names = [normalize_name(str(cell)) for cell in cells]
        candidate = _Header(row_number, names, sum(name in names for name in expected_names))
        best = max(best, candidate, key=_rank_header)
        if best.matched_count == len(columns):
            break
    return best


def _rank_header(header: _Header) -> tuple[int, int]:
    return header.matched_count, sum(map(bool, header.names))


def _create_header_error(headers: Sequence[_Header], columns: Sequence[str]) -> InvalidInputError:
    header = max(headers, key=_rank_header, default=None)
    if header is None or not any(header.names):
        return InvalidInputError(f"the file is empty; expected a header row with {_quote_all(columns)}")
    missing = [column for column in columns if normalize_name(column) not in header.names]
    found = [name[:40] for name in header.names if name][:30]
    return InvalidInputError(
        f"no header row has the column {_quote_all(missing)}; row {header.row_number} has "
        f"{_quote_all(found)}. Rename the column, or set lane_column, cost_column or volume_column"
    )


def _select_columns(rows: Iterable[Sequence[Cell]], header: _Header, columns: Sequence[str]) -> list[Row]:
    indexes = [_get_column_index(header, column) for column in columns]
    width = len(header.names)
    selected = []
    for row_number, cells in enumerate(islice(rows, header.row_number, None), start=header.row_number + 1):
        if row_number > MAX_ROW_COUNT:
            raise LimitExceededError(f"the file has more than {MAX_ROW_COUNT:,} rows")
        if len(cells) != width:
            if not any(str(cell).strip() for cell in cells):
                continue
            _check_row_length(row_number, cells, width, max(indexes))
        values = [cell.strip() if isinstance(cell := cells[index], str) else cell for index in indexes]
        if values.count("") < len(values):
            selected.append((row_number, values))
    return selected


def _get_column_index(header: _Header, column: str) -> int:
    name = normalize_name(column)
    if header.names.count(name) > 1:
        raise InvalidInputError(f"row {header.row_number}: the header has column {column!r} more than once")
    return header.names.index(name)


def _check_row_length(row_number: int, cells: Sequence[Cell], width: int, last_index: int) -> None:
    """Reject a truncated row, and one whose cells an unquoted delimiter has shifted."""
    if len(cells) <= last_index or any(str(cell).strip() for cell in cells[width:]):
        hint = "; quote values that contain the delimiter" if len(cells) > width else ""
        preview = _quote_all([str(cell)[:40] for cell in cells[:10]])
        raise InvalidInputError(
            f"row {row_number}: the header has {width} fields, this row {len(cells)} ({preview}){hint}"
        )


def _quote_all(names: Iterable[str]) -> str:
    return ", ".join(map(repr, names))
