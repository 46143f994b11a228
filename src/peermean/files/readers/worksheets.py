"""Streams the rows of xlsx worksheets. Numeric cells become Number, and all others text.

openpyxl's read-only worksheets hide merged ranges, and return the same value for an empty cell and for a
formula without a stored result. So this module drives the parser underneath them, and is the only one that
uses openpyxl's private names.
"""

import io
import re
import warnings
from collections.abc import Iterator, Sequence
from datetime import date
from decimal import Decimal
from functools import cached_property, lru_cache
from typing import Any, NamedTuple
from xml.etree.ElementTree import Element, fromstring, iterparse
from xml.parsers import expat
from zipfile import ZipFile

from msgspec.structs import replace
from openpyxl.reader.excel import ExcelReader
from openpyxl.styles.numbers import BUILTIN_FORMATS, is_date_format
from openpyxl.utils.escape import unescape
from openpyxl.worksheet._reader import FORMULA_TAG, INLINE_STRING, VALUE_TAG, WorkSheetParser
from openpyxl.worksheet.cell_range import CellRange
from openpyxl.xml.constants import ARC_STYLE, SHARED_STRINGS

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.readers.cells import (
    MAX_COLUMN_COUNT,
    MAX_ROW_COUNT,
    UNCALCULATED_FORMULA,
    Cell,
    DateText,
    Grid,
    HiddenCells,
    MergedText,
    Number,
    NumberFormat,
    Row,
    StruckMergedText,
    StruckText,
    normalize_text,
)
from peermean.files.readers.currencies import SHARED_SIGNS, find_currency_code, find_stated_currencies
from peermean.files.readers.formulas import is_result_stale
from peermean.files.readers.workbooks import (
    check_workbook_limits,
    convert_strict_workbook,
    translate_workbook_errors,
)

_MAX_PARAMETER_ROW = 50  # Formulas are checked against their own row, and the rows above it up to this one.
_TRUE_VALUES = ("1", "true")
_LOCALE_CURRENCY = re.compile(r"\[\$([^\]-]+)(?:-([^\]]*))?")
_LOCALE_TABLE = """
    $ CAD 1009 c0c en-ca fr-ca; $ MXN 80a es-mx; $ AUD c09 en-au; $ NZD 1409 en-nz; kr SEK 41d sv-se;
    kr DKK 406 da-dk; kr NOK 414 814 nb-no nn-no; kr ISK 40f is-is; ¥ CNY 804 zh-cn
"""
_CODES_BY_SIGN_AND_LOCALE = {
    (sign, locale): code
    for sign, code, *locales in map(str.split, _LOCALE_TABLE.split(";"))
    for locale in locales
}
_LOCALIZED_FORMATS = {
    **dict.fromkeys((*range(27, 32), *range(34, 37), *range(50, 59), *range(71, 75), 77, 81), "yyyy-mm-dd"),
    **dict.fromkeys((32, 33, 75, 76, 78, 79, 80), "h:mm:ss"),
    **dict.fromkeys((67, 68), "0%"),
}
"""Equivalents of the built-in East Asian and Thai formats, which a workbook names only by `numFmtId`."""
_BRACKETS_AND_PADDING = re.compile(r"\[[^\]]*\]|[_*].")
_QUOTED_LITERAL = re.compile(r'"[^"]*"|\\.')
_FORMAT_DIGITS = re.compile(r"(?<![0-9])[0#?][0#?,.]*|general", re.I)
_LITERAL_SEPARATOR = re.compile(r"[0#?][0#?,.]*|[\s()+-]")


def open_worksheets(data: bytes, titles: Sequence[str]) -> list[Grid]:
    """Return the worksheets named in `titles`, or else the visible ones, in the workbook's order."""
    check_workbook_limits(data)
    warnings.filterwarnings("ignore", module="openpyxl")  # It warns about styles that it would not save.
    with translate_workbook_errors():
        stream = io.BytesIO(convert_strict_workbook(data))
        loader: Any = ExcelReader(stream, read_only=True, data_only=True, keep_links=False)
        # `loader.read` would also validate fonts, fills and defined names, which no value depends on.
        loader.read_manifest()
        loader.shared_strings = list(_read_shared_strings(loader))
        loader.read_workbook()
        loader.read_worksheets()
        styles = _read_styles(loader.archive)
        # Spreadsheet programs write calcPr. Export libraries omit it, or request a calculation on load.
        calculation = fromstring(loader.archive.read(loader.parser.workbook_part_name)).find("{*}calcPr")
    is_calculated = calculation is not None and _is_calculated(calculation)
    for title in titles:
        if title not in loader.wb.sheetnames:
            raise InvalidInputError(
                f"sheet {title!r} does not exist; the workbook has {loader.wb.sheetnames[:30]}"
            )
    return [
        _WorksheetReader(worksheet, styles, is_calculated).create_grid()
        for worksheet in loader.wb.worksheets
        if (worksheet.title in titles if titles else worksheet.sheet_state == "visible")
    ]


def _read_shared_strings(loader: Any) -> Iterator[str]:
    """Yield the escaped texts. openpyxl would decode `_x005F_`, and `unescape` its result again."""
    if part := loader.package.find(SHARED_STRINGS):
        with loader.archive.open(part.PartName[1:]) as source:
            for _, element in iterparse(source):
                if element.tag.endswith("}si"):
                    runs = element.findall("{*}t") + element.findall("{*}r/{*}t")
                    text = "".join(run.text or "" for run in runs)
                    yield StruckText(text) if _has_strike_element(element) else text
                    element.clear()


def _has_strike_element(element: Element) -> bool:
    return any(strike.get("val", "1") in _TRUE_VALUES for strike in element.iterfind(".//{*}strike"))


class _CellStyle(NamedTuple):
    format_code: str = "General"
    has_strikethrough: bool = False


def _read_styles(archive: ZipFile) -> list[_CellStyle]:
    if ARC_STYLE not in archive.namelist():
        return [_CellStyle()]
    root = fromstring(archive.read(ARC_STYLE))
    codes = BUILTIN_FORMATS | _LOCALIZED_FORMATS
    codes |= {
        int(element.attrib["numFmtId"]): element.get("formatCode", "")
        for element in root.iterfind("{*}numFmts/{*}numFmt")
    }
    strikethrough_font_ids = {
        str(index)
        for index, font in enumerate(root.iterfind("{*}fonts/{*}font"))
        if _has_strike_element(font)
    }
    return [
        _CellStyle(
            codes.get(int(style.get("numFmtId", 0))) or "General",
            style.get("fontId") in strikethrough_font_ids,
        )
        for style in root.iterfind("{*}cellXfs/{*}xf")
    ] or [_CellStyle()]


def _is_calculated(calculation: Element) -> bool:
    is_manual = (
        calculation.get("calcMode") == "manual" and calculation.get("calcOnSave", "1") not in _TRUE_VALUES
    )
    is_complete = calculation.get("calcCompleted", "1") in _TRUE_VALUES
    return is_complete and not is_manual and calculation.get("fullCalcOnLoad") not in _TRUE_VALUES


@lru_cache(maxsize=1024)
def parse_number_format(code: str, has_strikethrough: bool = False) -> NumberFormat:
    """Interpret a format code such as `#,##0.00 [$€-407]`, whose sections are positive;negative;zero."""
    sections = _BRACKETS_AND_PADDING.sub("", code).split(";")
    zero_sections = sections[2:3]
    for index, section in enumerate(code.split(";")[: len(sections)]):
        if "[=0]" in section and len(sections) > 1:
            zero_sections = [sections.pop(index)]
            break
    pattern = _QUOTED_LITERAL.sub("", sections[0]).strip()
    displayed_code = re.sub(r'["\\]', "", sections[0])
    literals = _LITERAL_SEPARATOR.split(displayed_code)
    marks = [
        _CODES_BY_SIGN_AND_LOCALE.get((mark.lower().rstrip(". "), locale.lower().lstrip("0")), mark)
        for mark, locale in _LOCALE_CURRENCY.findall(code)
    ]
    marks += filter(find_currency_code, literals)
    # A sign such as `$` fits several currencies, and another mark may say which.
    specific_marks = [mark for mark in marks if mark.casefold().strip(". ") not in SHARED_SIGNS]
    marks = specific_marks or sorted(find_stated_currencies(displayed_code)) or marks
    digits = re.search(r"[0#?][0#?,]*(?:\.([0#?]*))?", pattern)
    return NumberFormat(
        currency=marks[0].strip() if marks else None,
        decimals=len(digits[1] or "") if digits and "E" not in pattern.upper() else None,
        zero_padded_width=len(pattern) if not pattern.strip("0") else 0,
        is_percentage="%" in pattern,
        shows_zero_as_dash=any(not re.search("0|general|@", section, re.I) for section in zero_sections),
        suffix=normalize_text(_FORMAT_DIGITS.split(displayed_code)[-1]) or "%" * ("%" in displayed_code),
        has_strikethrough=has_strikethrough,
    )


class _CellParser(WorkSheetParser):
    def parse_cell(self, element: Element) -> Any:
        inline = element.find(INLINE_STRING)
        if inline is not None and len(inline) == 1 and inline[0].tag.endswith("}t"):
            # Plain text: openpyxl would build a rich text object, which takes longer than the rest.
            element.remove(inline)
            return dict(super().parse_cell(element)) | {"value": inline[0].text or "", "is_formula": False}
        cell: dict[str, Any] = dict(super().parse_cell(element))
        if inline is not None and _has_strike_element(inline):
            cell["value"] = StruckText(cell["value"])
        cell["formula"] = element.findtext(FORMULA_TAG)  # It is empty in the copies of a shared formula.
        cell["is_formula"] = cell["formula"] is not None
        cell["is_empty_text"] = element.get("t") == "str" and element.find(VALUE_TAG) is not None
        return cell


class _WorksheetReader:
    def __init__(self, worksheet: Any, styles: Sequence[_CellStyle], is_calculated: bool) -> None:
        """Unless the workbook `is_calculated`, a formula's result may be stale, and 0 is a placeholder."""
        self._is_calculated = is_calculated
        self._worksheet = worksheet
        self._styles = styles
        self._date_styles = {index for index, style in enumerate(styles) if is_date_format(style.format_code)}

    def create_grid(self) -> Grid:
        return Grid(self.read_stored_rows, self.read_rows, lambda: self._layout[1], self._worksheet.title)

    def read_stored_rows(self) -> Iterator[tuple[int, list[Cell]]]:
        """Yield the rows that the file stores, each up to its last cell with a value."""
        workbook = self._worksheet.parent
        known_rows: dict[int, list[Cell]] = {}
        with translate_workbook_errors(), self._worksheet._get_source() as source:
            parser: Any = _CellParser(
                source, self._worksheet._shared_strings, True, workbook.epoch, self._date_styles
            )
            for row_number, stored_cells in parser.parse():
                parser.row_dimensions.clear()
                cells: list[Cell] = []
                for stored in stored_cells:
                    if (cell := self._convert_cell(stored)) != "":
                        _set_cell(cells, stored["column"], cell)
                if not self._is_calculated:
                    known_rows[row_number] = cells
                    _mark_stale_results(cells, stored_cells, known_rows)
                    if row_number > _MAX_PARAMETER_ROW:
                        del known_rows[row_number]
                if row_number > MAX_ROW_COUNT:
                    raise LimitExceededError(f"the worksheet has more than {MAX_ROW_COUNT:,} rows")
                yield row_number, cells

    def read_rows(self) -> Iterator[Row]:
        """Repeat a merged range's value down its first column, and a number also across its columns."""
        merged_ranges, _ = self._layout
        active_ranges: list[tuple[CellRange, Cell]] = []
        for row_number, cells in self.read_stored_rows():
            active_ranges = [item for item in active_ranges if item[0].max_row >= row_number]
            for merged in merged_ranges.get(row_number, ()):
                if merged.min_col <= len(cells) and cells[merged.min_col - 1] != "":
                    active_ranges.append((merged, cells[merged.min_col - 1]))
            for merged, value in active_ranges if cells else ():
                _fill_merged_cells(row_number, cells, merged, value)
            yield row_number, cells

    @cached_property
    def _layout(self) -> tuple[dict[int, list[CellRange]], HiddenCells]:
        """The merged ranges by first row, and the hidden cells. The ranges follow the rows in the file."""
        ranges: dict[int, list[CellRange]] = {}
        hidden_rows: set[int] = set()
        hidden_columns: set[int] = set()
        row_number = 0

        def handle_element(name: str, attributes: dict[str, str]) -> None:
            nonlocal row_number
            if not name.endswith(("row", "col", "mergeCell")):
                return
            tag = name.rpartition(":")[2]
            size = attributes.get("ht") or attributes.get("width")
            is_hidden = attributes.get("hidden") in _TRUE_VALUES or size == "0"
            if tag == "row":
                row_number = int(float(attributes.get("r", row_number + 1)))
                if is_hidden:
                    hidden_rows.add(row_number)
            elif tag == "col" and is_hidden:
                hidden_columns.update(
                    range(MAX_COLUMN_COUNT)[int(attributes["min"]) - 1 : int(attributes["max"])]
                )
            elif tag == "mergeCell":
                merged = CellRange(attributes["ref"])
                ranges.setdefault(merged.min_row, []).append(merged)

        parser = expat.ParserCreate()
        parser.StartElementHandler = handle_element
        with translate_workbook_errors(), self._worksheet._get_source() as source:
            parser.ParseFile(source)
        return ranges, HiddenCells(hidden_rows, hidden_columns)

    def _convert_cell(self, stored: dict[str, Any]) -> Cell:
        value = stored["value"]
        if value is None:
            # A formula without a stored result must not read as an empty cell, which means "not served".
            return UNCALCULATED_FORMULA if stored["is_formula"] and not stored["is_empty_text"] else ""
        if stored["is_formula"] and value == 0 and not self._is_calculated:
            return UNCALCULATED_FORMULA
        style = self._styles[stored["style_id"] or 0]
        if isinstance(value, str):
            is_struck = style.has_strikethrough or isinstance(value, StruckText)
            return StruckText(unescape(value).strip()) if is_struck and value.strip() else unescape(value)
        if type(value) in (int, float) and abs(value) < 1e100:
            # Spreadsheets keep 15 significant digits; further ones are binary representation error.
            return Number(Decimal(f"{value:.15g}"), parse_number_format(*style), stored["is_formula"])
        if isinstance(value, date):
            text = DateText(value)
            text.format_code = style.format_code
            return text
        return str(value)


def _mark_stale_results(
    cells: list[Cell], stored_cells: list[dict[str, Any]], known_rows: dict[int, list[Cell]]
) -> None:
    formulas = {stored["column"] - 1: stored.get("formula") for stored in stored_cells}
    while stale_indexes := [  # A formula may depend on one that the previous iteration has marked.
        index
        for index, cell in enumerate(cells)
        if isinstance(cell, Number)
        and cell.is_formula
        and is_result_stale(formulas[index] or "", cell, known_rows)
    ]:
        for index in stale_indexes:
            cells[index] = UNCALCULATED_FORMULA


def _fill_merged_cells(row_number: int, cells: list[Cell], merged: CellRange, value: Cell) -> None:
    if isinstance(value, str):
        copy_type = StruckMergedText if isinstance(value, StruckText) else MergedText
        _set_cell(cells, merged.min_col, copy_type(value.strip()) if row_number > merged.min_row else value)
        return
    copy = replace(value, is_merged_copy=True)
    for column in range(merged.min_col + (row_number == merged.min_row), merged.max_col + 1):
        _set_cell(cells, column, copy)


def _set_cell(cells: list[Cell], column: int, cell: Cell) -> None:
    if column > MAX_COLUMN_COUNT:
        raise LimitExceededError(f"the worksheet has more than {MAX_COLUMN_COUNT:,} columns")
    cells.extend([""] * (column - len(cells)))
    cells[column - 1] = cell
