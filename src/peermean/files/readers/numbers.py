"""Exact parsing of numbers as spreadsheets format them.

A cell may have a sign or accounting parentheses, a currency, digit grouping, a decimal point or comma and an
exponent. No value passes through binary floating point.

`1,234` and `1.234` have two readings. They take the decimal separator that the file's other cells prove,
or the one that the caller specifies; otherwise they are rejected.
"""

import re
from collections.abc import Iterable
from decimal import Decimal
from functools import cached_property

from msgspec.structs import replace

from peermean.files.options import DecimalSeparator
from peermean.files.readers.cells import UNCALCULATED_FORMULA, Cell, Number
from peermean.files.readers.currencies import CurrencyChecker, CurrencyError, find_currency_code

MAX_CELL_LENGTH = 64
UNCALCULATED_FORMULA_PROBLEM = (
    "is a formula without a calculated result, or with a stale one; recalculate and save the workbook in a "
    "spreadsheet program"
)

# A candidate, which `find_currency_code` confirms.
_CURRENCY = r"[^\d\s.,()+\u2212-][^\d\s,()+\u2212-]{0,4}"
_SIGN = r"[-+\u2212]"
_SPACE_OR_APOSTROPHE = r" \u00a0\u2009\u202f'\u2019"
_DECORATED_NUMBER = re.compile(
    rf"(?P<sign>{_SIGN})?\s*(?P<prefix>{_CURRENCY})?\s*(?P<inner_sign>{_SIGN})?(?P<parenthesis>\()?"
    rf"(?P<digits>[.,]?[0-9](?:[0-9.,{_SPACE_OR_APOSTROPHE}]*[0-9])?[.,]?)(?P<exponent>[eE][-+]?[0-9]{{1,2}})?"
    rf"(?(parenthesis)\))\s*(?P<suffix>{_CURRENCY})?"
)
# Exactly three decimals are excluded because they may be a digit group.
_PLAIN_NUMBER = re.compile(r"[0-9]{1,18}(\.[0-9]{1,2})?")
_PLACEHOLDER = re.compile(
    rf"(?P<prefix>{_CURRENCY})?\s*[-\u2010-\u2015\u2212]{{1,3}}\s*(?P<suffix>{_CURRENCY})?"
    r"|#?n/a|n\.?a\.?|none|null|no (?:bid|quote|rate|service)|not served",
    re.IGNORECASE,
)
_WHOLE_AMOUNT_SUFFIX = re.compile(r"(?<=[0-9][.,])[-\u2013]{1,2}(?![0-9])")
_DOLLAR_AFTER_CODE = re.compile(r"(?<=^[A-Z]{3}) ?\$")
_NON_DIGIT = re.compile(r"[^0-9]")


def _compile_grammar(decimal_separator: str, group_separator: str) -> re.Pattern[str]:
    """Match ungrouped digits, groups of three, or the Indian grouping (12,34,567)."""
    return re.compile(
        rf"(?P<integer>[0-9]*|[1-9][0-9]{{0,2}}(?P<group>[{group_separator}{_SPACE_OR_APOSTROPHE}])"
        rf"(?:(?:[0-9]{{3}}(?P=group))*|(?:[0-9]{{2}}(?P=group))+)[0-9]{{3}})"
        rf"(?:[{decimal_separator}](?P<fraction>[0-9]*))?"
    )


_GRAMMARS: dict[DecimalSeparator, re.Pattern[str]] = {
    ".": _compile_grammar(".", ","),
    ",": _compile_grammar(",", "."),
}


class NumberFormatError(ValueError):
    """The cell is not a number. The message continues a sentence whose subject is the cell."""


def is_number(cell: Cell) -> bool:
    return isinstance(cell, Number) or bool(_parse_readings(cell.strip())[0])


def parse_possible_values(cell: Cell) -> frozenset[Decimal]:
    """Return the value of `cell` under each decimal separator that fits it."""
    return frozenset([cell.value] if isinstance(cell, Number) else _parse_readings(cell.strip())[0].values())


def has_currency(cell: Cell) -> bool:
    return bool(cell.format.currency if isinstance(cell, Number) else _parse_readings(cell.strip())[1])


def remove_percent_sign(cell: Cell) -> Cell:
    """Return 5 for a cell that displays `5%`, whether it stores that text, 5 or 0.05."""
    if isinstance(cell, str):
        return cell.removesuffix("%").rstrip()
    if not cell.format.is_percentage:
        return cell
    return replace(cell, value=100 * cell.value, format=replace(cell.format, is_percentage=False))


def is_placeholder(cell: Cell) -> bool:
    """Whether `cell` states that there is no amount, as `-`, `$-` and `N/A` do."""
    if isinstance(cell, Number):
        return cell.value == 0 and cell.format.shows_zero_as_dash
    match = _PLACEHOLDER.fullmatch(cell) if len(cell) <= MAX_CELL_LENGTH and not cell[-1:].isdigit() else None
    return match is not None and _has_valid_currency(match)


def _has_valid_currency(match: re.Match[str]) -> bool:
    """A cell may have both a sign and a code, as in `$950 CAD`."""
    prefix, suffix = match.group("prefix", "suffix")
    is_known = all(find_currency_code(mark) for mark in (prefix, suffix) if mark)
    return is_known and (not prefix or not suffix or (prefix == "$" and suffix.isalpha()))


def _parse_readings(text: str) -> tuple[dict[DecimalSeparator, Decimal], str | None]:
    """Return the value of `text` under each decimal separator that fits it, and its currency."""
    text = text.removeprefix("'")  # Exports write it so that a spreadsheet does not run `-100` as a formula.
    if text.startswith("(") and text.endswith(")"):
        text = "-" + text[1:-1]
    if len(text) > MAX_CELL_LENGTH:
        return {}, None
    match = _DECORATED_NUMBER.fullmatch(_WHOLE_AMOUNT_SUFFIX.sub("00", _DOLLAR_AFTER_CODE.sub("", text)))
    if match is None or not _has_valid_currency(match):
        return {}, None
    signs = [sign for sign in match.group("sign", "inner_sign", "parenthesis") if sign]
    if len(signs) > 1:
        return {}, None
    sign = "-" if signs and signs[0] != "+" else ""
    readings = {}
    for separator, grammar in _GRAMMARS.items():
        parts = grammar.fullmatch(match["digits"])
        if parts and not (parts["group"] and match["exponent"]):
            integer = _NON_DIGIT.sub("", parts["integer"])
            readings[separator] = Decimal(
                f"{sign}{integer}.{parts['fraction'] or 0}{match['exponent'] or ''}"
            )
    if match["prefix"] in ("$", "£") and "," in match["digits"] and len(readings) == 2:
        # "$1,234" is the whole-dollar currency format; no locale's format gives it three decimals.
        del readings[","]
    return readings, match["suffix"] or match["prefix"]


class NumberParser:
    """Parses the numeric cells of one file, which share a decimal separator and a currency."""

    def __init__(
        self, cells: Iterable[Cell], decimal_separator: DecimalSeparator | None, currency: str | None = None
    ) -> None:
        """`cells` is consumed only if a cell turns out to be ambiguous."""
        self._cells = cells
        self._decimal_separator = decimal_separator
        self._currency_checker = CurrencyChecker(currency)

    def parse_cell(self, cell: Cell, row_currency: str = "") -> Decimal:
        """`row_currency` is the content of the row's currency column."""
        if isinstance(cell, Number):
            if cell.format.is_percentage:
                raise NumberFormatError("is formatted as a percentage")
            value, currency = cell.value, cell.format.currency
        elif self._decimal_separator != "," and _PLAIN_NUMBER.fullmatch(cell):
            value, currency = Decimal(cell), None
        elif cell == UNCALCULATED_FORMULA:
            raise NumberFormatError(UNCALCULATED_FORMULA_PROBLEM)
        else:
            readings, currency = _parse_readings(cell)
            if not readings:
                hint = "" if cell.isascii() else "; if its characters look wrong, set encoding"
                raise NumberFormatError(f"is not a number{hint}")
            value = self._select_reading(readings)
        try:
            self._currency_checker.check_marks(currency, row_currency)
        except CurrencyError as error:
            raise NumberFormatError(str(error)) from None
        return value

    def _select_reading(self, readings: dict[DecimalSeparator, Decimal]) -> Decimal:
        if self._decimal_separator is not None:
            if self._decimal_separator not in readings:
                raise NumberFormatError(f"is not a number with decimal_separator {self._decimal_separator!r}")
            return readings[self._decimal_separator]
        values = set(readings.values())
        if len(values) == 1:
            return values.pop()
        if self._inferred_separator is None:
            candidates = " or ".join(f"{value.normalize():f}" for value in sorted(values))
            raise NumberFormatError(f"is ambiguous ({candidates}); set decimal_separator to '.' or ','")
        return readings[self._inferred_separator]

    @cached_property
    def _inferred_separator(self) -> DecimalSeparator | None:
        """The separator that the file's unambiguous cells use, or None if they use neither or both."""
        separators: set[DecimalSeparator] = set()
        for cell in self._cells:
            if isinstance(cell, str) and len(readings := _parse_readings(cell.strip())[0]) == 1:
                separators.update(readings)
        return separators.pop() if len(separators) == 1 else None
