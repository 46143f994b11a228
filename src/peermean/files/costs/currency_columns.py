"""Finds the currency that a table states for an amount outside the amount's own cell."""

import re
from collections import Counter
from collections.abc import Sequence
from itertools import islice

from peermean.errors import InvalidInputError
from peermean.files.readers.cells import Cell
from peermean.files.readers.currencies import COMMON_CODES, SHARED_SIGNS, find_currency_code
from peermean.files.readers.tables import Table

_CURRENCY_COLUMN = re.compile(
    r"(?:.*currency|(?:.* )?(?:curr?|ccy|währung|devise|moneda|waluta|valuta))(?: ?code| ?cd)?"
)
_NAME_PART = re.compile(r"[^\s()\[\]/,]+")
_TITLE_CODE = re.compile(r"(?:\b(?i:in|currency:?) +|\()([A-Z]{3})\b")
_MAX_SAMPLE_SIZE = 200


class CurrencyColumns:
    """`amount_indexes` are the columns whose amounts must share one currency."""

    def __init__(self, table: Table, amount_indexes: Sequence[int]) -> None:
        self._table = table
        self._first_index = amount_indexes[0]
        indexes = [index for index, name in enumerate(table.names) if _CURRENCY_COLUMN.fullmatch(name)]
        # Of several currency columns, the nearest to the amount applies.
        self._currency_index = min(
            indexes or _find_code_columns(table),
            key=lambda index: abs(index - self._first_index - 0.1),
            default=None,
        )
        codes = {index: _find_header_code(table.names[index]) for index in amount_indexes}
        default_code = next(filter(None, codes.values()), "")
        self._header_codes = {index: code or default_code for index, code in codes.items()}

    def get_currency(self, cells: Sequence[Cell], amount_index: int) -> str:
        """Return the row's currency cell, or a code right after the first amount, or that of the header."""
        index = self._first_index + 1
        if self._currency_index is not None:
            mark = str(cells[self._currency_index])
        else:
            is_code = index < len(cells) and cells[index] in COMMON_CODES and index not in self._table.indexes
            mark = str(cells[index]) if is_code else ""
        return mark or self._header_codes.get(amount_index, "")


def check_title_currency(table: Table, session_code: str | None) -> None:
    """Raise InvalidInputError for a title such as `All amounts in CAD`, unless that is `session_code`."""
    for row_number, cells in table.read_title_rows() if session_code else ():
        codes = COMMON_CODES.intersection(_TITLE_CODE.findall(" ".join(map(str, cells))))
        if other_codes := codes - {session_code}:
            raise InvalidInputError(
                f"row {row_number} states the currency {min(other_codes)}, but the session's currency is "
                f"{session_code}; convert all costs to it, and correct that row"
            )


def _find_code_columns(table: Table) -> list[int]:
    """Return the unrequested columns in which most of the first rows have a currency code."""
    rows = [cells for _, cells in islice(table.read_rows(), _MAX_SAMPLE_SIZE) if any(cells)]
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
    return min(COMMON_CODES.intersection(codes), default="")
