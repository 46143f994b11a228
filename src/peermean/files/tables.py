"""Finds the table in a delimited text file or an xlsx workbook, and streams its rows.

The header is the first row that has every requested column; rows above it are a title. For text, the
delimiter is the one under which such a row exists.
"""

import csv
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import dropwhile, takewhile

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.cells import MAX_COLUMN_COUNT, MAX_ROW_COUNT, Row, RowReader, normalize_text, quote_cells
from peermean.files.currencies import find_currency_code
from peermean.files.options import ReadOptions
from peermean.files.workbooks import is_workbook

MAX_HEADER_ROW = 50
MAX_LINE_LENGTH = 1_000_000
DELIMITERS = ",;\t|"

_ENCODINGS = ["utf_8", "utf_16", "cp1252"]  # Those that Excel writes.
_LINE = re.compile(r"[^\r\n]*+(?:\r\n?|\n)|[^\r\n]++")
_NAME_WITH_UNIT = re.compile(r"(?P<name>.+?) ?(?: in | |\(|\[)(?P<unit>[^ ()\[\]]+)[)\]]?")


class TableNotFoundError(InvalidInputError):
    """No row has all the requested columns, in the requested encoding."""


@dataclass(frozen=True)
class _Header:
    """A row's normalized `names`, and the closest of the requested lists of `columns`."""

    row_number: int
    names: list[str]
    columns: Sequence[str]
    missing_columns: list[str]

    @property
    def rank(self) -> tuple[bool, int, int, int]:
        matched_count = len(self.columns) - len(self.missing_columns)
        return not self.missing_columns, matched_count, -len(self.missing_columns), sum(map(bool, self.names))


@dataclass(frozen=True)
class Table:
    """`indexes` locate `columns` among the header's normalized `names`. A worksheet has no `delimiter`."""

    names: list[str]
    columns: Sequence[str]
    indexes: list[int]
    delimiter: str | None
    header_row_number: int
    row_reader: RowReader

    def read_rows(self) -> Iterator[Row]:
        """Yield the rows below the header, with any number of cells each. Every call starts anew."""
        return dropwhile(lambda row: row[0] <= self.header_row_number, self.row_reader())


def normalize_column_name(name: str) -> str:
    return normalize_text(name.replace("_", " "))


def open_table(data: bytes, column_lists: Sequence[Sequence[str]], options: ReadOptions) -> Table:
    """Return the table whose header has all columns of one of `column_lists`, the first if several fit."""
    if is_workbook(data):
        return _open_worksheet(data, column_lists, options.sheet)
    text = _decode_text(data, options.encoding)
    headers = []
    for delimiter in options.delimiter or DELIMITERS:
        header = _find_header(_split_rows(text, delimiter, strict=False), column_lists)
        if not header.missing_columns:
            return _create_table(header, delimiter, partial(_split_rows, text, delimiter, strict=True))
        headers.append(header)
    raise _create_header_error(headers, column_lists[0])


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
        return str(match)
    try:
        return data.decode(encoding).removeprefix("\ufeff")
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
    row_number = 0
    try:
        for row_number, cells in enumerate(reader, start=1):
            yield row_number, cells
    except csv.Error as error:
        raise InvalidInputError(f"row {row_number + 1}: malformed quoting or field ({error})") from error


def _open_worksheet(data: bytes, column_lists: Sequence[Sequence[str]], sheet: str | None) -> Table:
    from peermean.files.worksheets import open_worksheets  # Loads openpyxl.

    readers = open_worksheets(data, sheet)
    headers = {title: _find_header(read_rows(), column_lists) for title, (read_rows, _) in readers.items()}
    titles = [title for title, header in headers.items() if not header.missing_columns]
    if not titles:
        raise _create_header_error(list(headers.values()), column_lists[0])
    if len(titles) > 1:
        raise InvalidInputError(f"worksheets {quote_cells(titles[:30])} all have the columns; set sheet")
    return _create_table(headers[titles[0]], None, readers[titles[0]][1])


def _find_header(rows: Iterator[Row], column_lists: Sequence[Sequence[str]]) -> _Header:
    """Return the first row with all columns of one list, or else the closest candidate."""
    best = _Header(0, [], column_lists[0], list(column_lists[0]))
    for row_number, cells in takewhile(lambda row: row[0] <= MAX_HEADER_ROW, rows):
        names = [normalize_column_name(str(cell)) for cell in cells]
        for columns in column_lists:
            missing_columns = [column for column in columns if not _find_column(names, column)]
            header = _Header(row_number, names, columns, missing_columns)
            if not missing_columns:
                return header
            best = max(best, header, key=lambda candidate: candidate.rank)
    return best


def _find_column(names: Sequence[str], column: str) -> list[int]:
    """Return the indexes of `column`, or else of that name followed by a currency, as in `Cost (USD)`."""
    expected_name = normalize_column_name(column)
    return [index for index, name in enumerate(names) if name == expected_name] or [
        index
        for index, name in enumerate(names)
        if name.startswith(expected_name)
        and (match := _NAME_WITH_UNIT.fullmatch(name[:200]))
        and match["name"] == expected_name
        and find_currency_code(match["unit"])
    ]


def _create_table(header: _Header, delimiter: str | None, row_reader: RowReader) -> Table:
    indexes = []
    for column in header.columns:
        index, *other_indexes = _find_column(header.names, column)
        if other_indexes:
            raise InvalidInputError(
                f"row {header.row_number}: the header has column {column!r} more than once"
            )
        indexes.append(index)
    return Table(header.names, header.columns, indexes, delimiter, header.row_number, row_reader)


def _create_header_error(headers: Sequence[_Header], columns: Sequence[str]) -> InvalidInputError:
    header = max(headers, key=lambda candidate: candidate.rank, default=None)
    if header is None or not any(header.names):
        return InvalidInputError(f"the file is empty; expected a header row with {quote_cells(columns)}")
    found = [name[:40] for name in header.names if name][:30]
    hint = "; or set volume_source to rows, if each row is one load" * ("volume" in header.missing_columns)
    return TableNotFoundError(
        f"no header row has the column {quote_cells(header.missing_columns)}; row {header.row_number} has "
        f"{quote_cells(found)}. Rename the column, or set lane_column, cost_column or volume_column{hint}"
    )
