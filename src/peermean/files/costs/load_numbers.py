"""Finds the columns that show which rows belong to one load, whether or not `load_column` names one."""

import re
from collections.abc import Sequence
from itertools import islice

from peermean.files.costs.findings import Findings
from peermean.files.costs.label_columns import SAMPLE_ROW_COUNT, split_column_name
from peermean.files.costs.matrices import COST_WORD, OTHER_QUANTITY
from peermean.files.costs.vocabulary import QUANTITY_UNIT
from peermean.files.readers.cells import Record
from peermean.files.readers.tables import Table

_NUMBER_SUFFIX = r"[ -]?(?:id|key|n[or]\.?|nbr|num|number|nummer|ref|#)?"
LOAD_COLUMN = re.compile(
    rf"(?:load|shipment|order|trip|pro|bol|waybill|consignment|(?:ladung|sendung|auftrag)s?){_NUMBER_SUFFIX}"
)
INVOICE_COLUMN = re.compile(rf"invoice{_NUMBER_SUFFIX}")
_REFERENCE_COLUMN = re.compile(
    r"(?!row|line|item|stop|seq)"
    r"(?:(?:.*\W)?(?:id|n[or]\.?|number|ref|reference|job|ticket|booking|manifest|tour|folio|conf)|.*#)"
)
_MOVE_COLUMN = re.compile(rf"move(?:ment)?{_NUMBER_SUFFIX}")
_LINE_NUMBER_COLUMN = re.compile(rf"(?:.* )?(?:line|item|stop|seq(?:uence)?|pos(?:ition)?){_NUMBER_SUFFIX}")
_CODE = re.compile(r"[^\W\d]\S*\d{3}\S*|\d{4,}")
_MIN_UNNAMED_CODE_LENGTH = 5
"""A shorter number under an unknown name is more likely an amount."""


class ReferenceColumn:
    """The column among `indexes` that may hold load numbers, by its name or else by its values.

    `unclassified_indexes` are the columns whose names are not known to describe a load.
    """

    def __init__(self, table: Table, indexes: Sequence[int], unclassified_indexes: Sequence[int]) -> None:
        named = [index for index in unclassified_indexes if _REFERENCE_COLUMN.fullmatch(table.names[index])]
        moves = [index for index in indexes if _MOVE_COLUMN.fullmatch(table.names[index])]
        self._is_named = bool(named)
        candidates = named or _find_code_columns(table, [*moves, *unclassified_indexes])
        self._index = candidates[0] if candidates else 0 if 0 in unclassified_indexes else None

    def get_reference(self, texts: Sequence[str]) -> str:
        text = "" if self._index is None else texts[self._index]
        return text if self._is_named or _CODE.fullmatch(text[:40]) else ""


def _find_code_columns(table: Table, indexes: list[int]) -> list[int]:
    """Return those of `indexes` whose first values are codes of one length, and no amounts or quantities."""
    rows = [row for _, row in islice(table.read_rows(), SAMPLE_ROW_COUNT)] if indexes else []
    code_indexes = []
    for index in indexes:
        name = split_column_name(table, index)
        values = {str(row[index]).strip()[:40] for row in rows if index < len(row)} - {""}
        lengths = set(map(len, values))
        has_codes = len(lengths) == 1 and all(map(_CODE.fullmatch, values))
        is_quantity = any(pattern.search(name) for pattern in (COST_WORD, OTHER_QUANTITY, QUANTITY_UNIT))
        if has_codes and not is_quantity and (index == 0 or min(lengths) >= _MIN_UNNAMED_CODE_LENGTH):
            code_indexes.append(index)
    return code_indexes


class LineNumberChecker:
    """Detects a total that is repeated on a load's items or stops, in a file that numbers only those.

    The numbers must restart at 1, because a column that counts the file's rows shows nothing.
    """

    def __init__(self, table: Table, is_enabled: bool) -> None:
        self._names = table.names
        self._line_one_counts = {
            index: 0
            for index in range(len(table.names) if is_enabled else 0)
            if index not in table.indexes and _LINE_NUMBER_COLUMN.fullmatch(split_column_name(table, index))
        }
        self._previous: tuple[int, Record, Sequence[str]] | None = None
        self._repeated_rows: dict[int, tuple[int, int]] = {}

    def add_record(self, lane_index: int, record: Record, texts: Sequence[str]) -> None:
        if record.load_id or record.reference:
            return
        for index in self._line_one_counts:
            self._line_one_counts[index] += texts[index] == "1"
            if texts[index] == "2" and self._previous:
                previous_lane_index, previous, previous_texts = self._previous
                if (previous_lane_index, previous.cost, previous_texts[index]) == (
                    lane_index,
                    record.cost,
                    "1",
                ):
                    self._repeated_rows.setdefault(index, (previous.row_number, record.row_number))
        self._previous = lane_index, record, texts

    def report_suspects(self, findings: Findings) -> None:
        for index, (first_row, second_row) in self._repeated_rows.items():
            if self._line_one_counts[index] > 1:
                findings.add_error(
                    f"rows {first_row}, {second_row}: lines 1 and 2 in column {self._names[index]!r} have "
                    "one amount, which may be the total of one load; set filter_column to that column and "
                    "filter_value to 1, or set load_amounts to separate if each row is a load"
                )
