"""Finds the currency that a table states for an amount outside the amount's own cell."""

import re
from collections import Counter
from collections.abc import Sequence
from functools import lru_cache

from peermean.files.costs.label_columns import CACHE_SIZE, split_column_name
from peermean.files.costs.matrices import COST_WORD
from peermean.files.meanings import ValueMeanings
from peermean.files.readers.cells import Cell
from peermean.files.readers.currencies import (
    COMMON_CODES,
    SHARED_SIGNS,
    find_currency_code,
    find_stated_currencies,
)
from peermean.files.readers.numbers import is_number, parse_possible_values
from peermean.files.readers.tables import Table

_CURRENCY_WORD = re.compile(
    r"currency|\b(?:curr?|ccy|crcy|devise|moneda|moeda|waluta|valuta)(?:code|cd)?\b|währung"
)
_EXCHANGE_RATE_COLUMN = re.compile(r"(?:exch|.*\bfx\b|.*kurs|.*cambio|.*conversion rate).*")
_NAME_PART = re.compile(r"[^\s()\[\]/,]+")


class CurrencyColumns:
    """`amount_indexes` are the columns whose amounts must share one currency.

    Every currency column applies to an amount, unless its name assigns it to another column, the amount has
    one of its own or was converted, or `meanings` dismisses it.
    """

    def __init__(
        self, table: Table, amount_indexes: Sequence[int], meanings: ValueMeanings | None = None
    ) -> None:
        self._table = table
        self._rate_indexes: list[int] = []
        """The exchange rates of a table that names no currency."""
        self._next_index = amount_indexes[0] + 1
        self._names = names = [split_column_name(table, index) for index in range(len(table.names))]
        indexes = [
            index
            for index, name in enumerate(names)
            if _CURRENCY_WORD.search(name) and index not in amount_indexes
        ]
        indexes = indexes or _find_code_columns(table)
        if not indexes and not _find_header_code(names[amount_indexes[0]]):
            indexes = [index for index, name in enumerate(names) if _EXCHANGE_RATE_COLUMN.fullmatch(name)]
            self._rate_indexes = indexes
        self._has_currency_columns = bool(indexes)
        indexes = [
            index for index in indexes if not (meanings and meanings.covers_column(table.names[index]))
        ]
        codes = {index: _find_header_code(names[index]) for index in amount_indexes}
        self._indexes = {
            index: self._select_columns(index, codes[index], indexes) for index in amount_indexes
        }
        default_code = next(filter(None, codes.values()), "")
        self._header_codes = {
            index: code or ("" if self._indexes[index] else default_code) for index, code in codes.items()
        }
        self._default_code = default_code
        self._read_mark = lru_cache(CACHE_SIZE)(self._parse_mark)

    def get_currency(self, cells: Sequence[Cell], amount_index: int) -> str:
        """Return the mark in the header and the row, or all of them if they differ, as in `CAD or USD`."""
        if amount_index not in self._indexes:
            return ""
        marks = [self._read_mark(index, str(cells[index])) for index in self._indexes[amount_index]]
        index = self._next_index
        if not self._has_currency_columns and index < len(cells) and index not in self._table.indexes:
            marks = [str(cells[index])] if cells[index] in COMMON_CODES else []
        marks = list(filter(None, [self._header_codes[amount_index], *marks]))
        if len(marks) < 2:
            return marks[0] if marks else self._default_code
        # Beside a code, a sign such as `$` and a numeric ID only repeat it.
        codes = {
            find_currency_code(mark) or mark
            for mark in marks
            if mark not in SHARED_SIGNS and not mark.isdigit()
        }
        return " or ".join(sorted(codes)) or marks[0]

    def _parse_mark(self, index: int, text: str) -> str:
        name = self._names[index]
        if index in self._rate_indexes:
            return "" if parse_possible_values(text) & {0, 1} or not text else f"at rate {text}"
        if is_number(text) and (COST_WORD.search(name) or _EXCHANGE_RATE_COLUMN.search(name)):
            return ""  # As under `Amount in local currency`.
        return (
            text
            if find_currency_code(text)
            else " or ".join(sorted(find_stated_currencies(text[:80]))) or text
        )

    def _select_columns(self, amount_index: int, header_code: str, indexes: list[int]) -> list[int]:
        words = set(_NAME_PART.findall(self._names[amount_index]))
        others = [
            name for index, name in enumerate(self._names) if index != amount_index and index not in indexes
        ]
        qualifiers = {index: _CURRENCY_WORD.split(self._names[index])[0].strip() for index in indexes}
        own_indexes = [index for index, name in qualifiers.items() if name and words >= set(name.split())]
        base_words = {word for word in words if word != "in" and not find_currency_code(word)}
        is_converted = header_code and any(
            _EXCHANGE_RATE_COLUMN.search(name) or base_words & {*name.split()[-1:]} for name in others
        )
        if own_indexes or is_converted:
            return own_indexes
        return [
            index for index, name in qualifiers.items() if not (name and name in others and len(indexes) > 1)
        ]


def _find_code_columns(table: Table) -> list[int]:
    """Return the unrequested columns in which most of the first rows have a currency code."""
    rows = list(filter(any, table.first_rows))
    counts = Counter(
        index
        for cells in rows
        for index, cell in enumerate(cells[: len(table.names)])
        if isinstance(cell, str) and (cell.upper() if cell.islower() else cell) in COMMON_CODES
    )
    return [index for index, count in counts.items() if 2 * count > len(rows) and index not in table.indexes]


def _find_header_code(column_name: str) -> str:
    """Return the code in a name such as `Cost (CAD)`. A short word, such as `Q` or `ft`, is no currency."""
    parts = set(_NAME_PART.findall(column_name)) - SHARED_SIGNS
    codes = {find_currency_code(part) for part in parts if len(part) > 2 or not part.isalpha()}
    return min(COMMON_CODES.intersection(codes) or find_stated_currencies(column_name), default="")
