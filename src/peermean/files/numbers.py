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

from peermean.files.options import DecimalSeparator

MAX_CELL_LENGTH = 64

_CURRENCY = r"[A-Z]{0,2}\$|[€£¥₹]|USD|EUR|GBP|CAD|AUD|MXN|BRL|CHF|JPY|CNY|INR|PLN|CZK|SEK|NOK|DKK"
_SIGN = r"[-+\u2212]"
_SPACE_OR_APOSTROPHE = r" \u00a0\u2009\u202f'\u2019"
_DECORATED_NUMBER = re.compile(
    rf"(?P<sign>{_SIGN})?\s*(?P<prefix>{_CURRENCY})?\s*(?P<inner_sign>{_SIGN})?(?P<parenthesis>\()?"
    rf"(?P<digits>[.,]?[0-9](?:[0-9.,{_SPACE_OR_APOSTROPHE}]*[0-9])?[.,]?)(?P<exponent>[eE][-+]?[0-9]{{1,2}})?"
    rf"(?(parenthesis)\))\s*(?P<suffix>{_CURRENCY})?"
)
# Exactly three decimals are excluded because they may be a digit group.
_PLAIN_NUMBER = re.compile(r"[0-9]{1,18}(\.[0-9]{1,2})?")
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


def _parse_readings(text: str) -> tuple[dict[DecimalSeparator, Decimal], str | None]:
    """Return the value of `text` under each decimal separator that fits it, and its currency."""
    if text.startswith("(") and text.endswith(")"):
        text = "-" + text[1:-1]
    match = _DECORATED_NUMBER.fullmatch(text) if len(text) <= MAX_CELL_LENGTH else None
    if match is None:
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
    return readings, match["prefix"] or match["suffix"]


class NumberParser:
    """Parses the numeric cells of one file, which share a decimal separator and a currency."""

    def __init__(self, cells: Iterable[str | Decimal], decimal_separator: DecimalSeparator | None) -> None:
        """`cells` is consumed only if a cell turns out to be ambiguous."""
        self._cells = cells
        self._decimal_separator = decimal_separator
        self._currency: str | None = None

    def parse_cell(self, cell: str | Decimal) -> Decimal:
        if isinstance(cell, Decimal):
            return cell
        if self._decimal_separator != "," and _PLAIN_NUMBER.fullmatch(cell):
            return Decimal(cell)
        readings, currency = _parse_readings(cell)
        if not readings:
            raise NumberFormatError("is not a number")
        self._check_currency(currency)
        return self._select_reading(readings)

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
            if isinstance(cell, str) and len(readings := _parse_readings(cell)[0]) == 1:
                separators.update(readings)
        return separators.pop() if len(separators) == 1 else None

    def _check_currency(self, currency: str | None) -> None:
        if self._currency is None:
            self._currency = currency
        elif currency not in (None, self._currency):
            raise NumberFormatError(f"has currency {currency}, but an earlier row has {self._currency}")
