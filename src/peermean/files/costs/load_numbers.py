"""Finds the columns that show which rows belong to one load, whether or not `load_column` names one."""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import chain, starmap
from operator import ne

from peermean.files.costs.additivity import CHARGE_KINDS
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.label_columns import CACHE_SIZE, split_column_name
from peermean.files.costs.matrices import COST_WORD, OTHER_QUANTITY
from peermean.files.costs.problems import Answer, create_dismissal, list_row_answers
from peermean.files.costs.vocabulary import QUANTITY_UNIT, VOID_WORD
from peermean.files.meanings import NUMBER_AFTER_PREFIX, ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Grid, Record, describe_rows
from peermean.files.readers.dates import parse_possible_dates
from peermean.files.readers.numbers import is_number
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
_CODE = re.compile(r"[^\W\d]\S*\d{3}\S*|(?!20\d\d[-/])\d{4,}(?:[-_/ ]?[A-Za-z]+\d?|[-_/]\d\d?)?")
_NUMBER_PARTS = re.compile(
    r"(?P<prefix>\D*)0*(?P<stem>[0-9]{5,}(?=[-./_]0[0-9]{2}$)|(?:[0-9].*)?[0-9]{3}|[0-9]{1,2})"
    r"(?P<suffix>\D+[0-9]{0,2}|[-./_]0[0-9]{2})?"
)
_SERIES = re.compile(r"(\D*)[0-9][0-9-/]+(?:\W?(c[mnr])$|$|\W|[a-z]\d?$)", re.I)
_REVERSAL_WORD = re.compile(rf"{VOID_WORD.pattern}|^revers", re.I)
_DOCUMENT_COLUMN = re.compile(
    rf"(?:inv(?:oice)?|doc(?:ument)?|bill|voucher|transaction|beleg|num){_NUMBER_SUFFIX}"
)
_CITED_NUMBER = re.compile(r"\w[\w/-]{4,}")
"""A shorter number in a footer is more likely a year or an amount."""
_FOOTNOTE_MARKS = "*\u2020\u2021"
_TYPE_KINDS = CHARGE_KINDS | {"invoice"}
_LOAD_PREFIXES = ("", "INV", "L", "LD", "LOAD")
_MAX_SERIES_COUNT, _MAX_EXAMPLE_COUNT = 8, 1000
_MIN_UNNAMED_CODE_LENGTH = 5
"""A shorter number under an unknown name is more likely an amount."""


def split_number(number: str) -> tuple[str, str]:
    """Return the digits without leading zeros, and the suffix. Up to three digits keep their prefix."""
    if not number or number.isdigit():
        return number.lstrip("0"), ""
    match = _NUMBER_PARTS.fullmatch(number[:40].replace(",", ""))
    if match is None:
        return "", ""
    prefix = "".join(filter(str.isalpha, match["prefix"].upper())) if len(match["stem"]) < 4 else ""
    return prefix + match["stem"], match["suffix"] or ""


class ReferenceColumn:
    """The column among `indexes` that may hold load numbers, by its name or else by its values.

    `unclassified_indexes` are the columns whose names are not known to describe a load.
    """

    def __init__(self, table: Table, indexes: Sequence[int], unclassified_indexes: Sequence[int]) -> None:
        named = [index for index in unclassified_indexes if _REFERENCE_COLUMN.fullmatch(table.names[index])]
        moves = [index for index in indexes if _MOVE_COLUMN.fullmatch(table.names[index])]
        self._is_named = bool(named)
        candidates = named or _find_code_columns(table, [*moves, *unclassified_indexes])
        self.index = candidates[0] if candidates else 0 if 0 in unclassified_indexes else None

    def get_reference(self, texts: Sequence[str]) -> str:
        text = "" if self.index is None else texts[self.index]
        return text if self._is_named or _CODE.fullmatch(text[:40]) else ""


def _find_code_columns(table: Table, indexes: list[int]) -> list[int]:
    """Return those of `indexes` whose first values are codes of one length, and no amounts or quantities."""
    rows = table.first_rows
    code_indexes = []
    for index in indexes:
        name = split_column_name(table, index)
        values = {str(row[index]).strip()[:40] for row in rows if index < len(row)} - {""}
        lengths = set(map(len, values))
        has_one_length = len(lengths) == 1 or len({len(split_number(value)[0]) for value in values}) == 1
        has_codes = has_one_length and all(map(_CODE.fullmatch, values))
        is_quantity = any(pattern.search(name) for pattern in (COST_WORD, OTHER_QUANTITY, QUANTITY_UNIT))
        if has_codes and not is_quantity and (index == 0 or min(lengths) >= _MIN_UNNAMED_CODE_LENGTH):
            code_indexes.append(index)
    return code_indexes


@dataclass
class _Series:
    """The rows whose numbers have one prefix. `examples` has the first that nothing else explains."""

    row_count: int = 0
    lane_indexes: set[int] = field(default_factory=set)
    examples: dict[str, tuple[int, Record]] = field(default_factory=dict)


class NumberSeriesChecker:
    """Detects a prefix, as in `CM-0012` among `INV-0011`, that may be the only mark of a row's type.

    One that repeats a part of the row's lane, as `CHI-1001` on `CHI-ATL` does, marks nothing.
    """

    def __init__(
        self, source: CostTable, number_index: int | None, options: ReadOptions, meanings: ValueMeanings
    ) -> None:
        table, self._is_name_part = source.table, lru_cache(CACHE_SIZE)(source.lanes.is_name_part)
        self._names = [name or f"column {index + 1}" for index, name in enumerate(table.names)]
        self._meanings, self._number_index = meanings, number_index
        self._columns: dict[int, dict[str, _Series]] = {
            index: defaultdict(_Series)
            for index in range(len(table.names) if options.has_loads else 0)
            if index == number_index or _DOCUMENT_COLUMN.fullmatch(split_column_name(table, index))
        }
        self._void_rows: dict[str, int] = {}
        self._footers: list[tuple[int, str]] = []
        """The number and text of each remark since the latest record."""

    def add_empty_row(self, row_number: int, texts: Sequence[str]) -> None:
        """A row without an amount may cancel another row with its number."""
        number = "" if self._number_index is None else texts[self._number_index]
        if number and any(map(_REVERSAL_WORD.search, texts)):
            self._void_rows.setdefault(number, row_number)

    def add_remark(self, row_number: int, text: str) -> None:
        """A footer may correct a load that it cites, by its number or by a footnote mark."""
        if " " in text:  # A number alone continues its load.
            self._footers.append((row_number, text))

    def check_worksheet(self, grid: Grid, lanes: Mapping[int, list[Record]], findings: Findings) -> None:
        """An unread sheet with a title such as `Voided` may cancel the loads that it lists."""
        if _REVERSAL_WORD.search(grid.title or ""):
            sources = {
                str(cell).strip(): f"row {row_number} of sheet {grid.title!r} has a load's number"
                for row_number, cells in grid.read_rows()
                for cell in filter(None, cells)
            }
            self._report_cited_loads(sources, lanes, findings)

    def add_record(self, lane_index: int, record: Record, texts: Sequence[str]) -> None:
        self._footers.clear()
        for index, column in self._columns.items():
            if len(column) <= _MAX_SERIES_COUNT and (match := _SERIES.match(texts[index][:40])):
                prefix = (match[1] + (match[2] or "")).upper().strip(" #-")
                series = column["" if self._is_name_part(prefix, lane_index) else prefix]
                series.row_count += 1
                series.lane_indexes.add(lane_index)
                if (
                    len(series.examples) < _MAX_EXAMPLE_COUNT
                    and self._is_undeclared(index, texts[index], record)
                    and record.marks.kinds.isdisjoint(_TYPE_KINDS)
                ):
                    series.examples.setdefault(texts[index], (lane_index, record))

    def report_suspects(self, lanes: Mapping[int, list[Record]], findings: Findings) -> None:
        records = [record for items in lanes.values() for record in items]
        for index, column in self._columns.items():
            if 1 < len(column) <= _MAX_SERIES_COUNT:
                self._report_prefixes(index, records, findings)
        sources = {number: f"row {row} has no amount" for number, row in self._void_rows.items()}
        for row_number, text in self._footers:
            for key in (*_CITED_NUMBER.findall(text), *set(text[0]).intersection(_FOOTNOTE_MARKS)):
                sources.setdefault(key, f"row {row_number} is a remark on a load")
        self._report_cited_loads(sources, lanes, findings)

    def _report_cited_loads(
        self, sources: Mapping[str, str], lanes: Mapping[int, list[Record]], findings: Findings
    ) -> None:
        """`sources` describes the row that cites each load number or footnote mark."""
        if (index := self._number_index) is None or not sources:
            return
        for record in chain.from_iterable(lanes.values()):
            number = record.number
            mark = number[len(number.rstrip(_FOOTNOTE_MARKS)) :][:1]
            source = sources.get(number) or (mark and sources.get(mark))
            if number and source and self._is_undeclared(index, number, record):
                key = f"{self._names[index]}:{number[:40]}"
                findings.add_error(
                    f"{source}, and may cancel {describe_rows([record])}; "
                    f"set value_meaning to {f'{key}=skip'!r} or {f'{key}=count'!r}",
                    list_row_answers(self._names[index], number[:40]),
                )

    def _is_undeclared(self, index: int, number: str, record: Record) -> bool:
        is_counted = record.cost > 0 and "skip" not in record.marks.kinds
        return is_counted and not self._meanings.find_column_meaning(self._names[index], number)

    def _report_prefixes(self, index: int, records: list[Record], findings: Findings) -> None:
        column, name = self._columns[index], self._names[index]
        usual_prefixes = column.keys() & _LOAD_PREFIXES or {
            max(column, key=lambda key: column[key].row_count)
        }
        lane_counts = Counter(lane for series in column.values() for lane in series.lane_indexes)
        numbers = {record.number for record in records} if index == self._number_index else ()
        stem_counts = Counter(split_number(number)[0] for number in numbers)
        for prefix in sorted(column.keys() - usual_prefixes):
            # A single letter may be a branch's, which has lanes of its own. `loads` checks shared stems.
            suspects = {
                number[:40]: record
                for number, (lane_index, record) in column[prefix].examples.items()
                if (len(prefix) > 1 or lane_counts[lane_index] > 1)
                and stem_counts[split_number(number)[0]] < 2
            }
            if number := next(iter(suspects), ""):
                entry = f"{name}:{NUMBER_AFTER_PREFIX.sub('*', number)}=MEANING"
                findings.add_error(
                    f"{describe_rows([suspects[number]])}: the prefix of {number!r} in column {name!r} may "
                    f"mark a credit or a quote; set value_meaning as in {entry!r} to count, subtract or "
                    f"skip, or to {f'{name}:*=count'!r} if prefixes do not affect costs",
                    [*list_row_answers(name, NUMBER_AFTER_PREFIX.sub("*", number)), create_dismissal(name)],
                    name,
                )


class LineNumberChecker:
    """Detects a total that is repeated on a load's items or stops, in rows without a load number.

    Line numbers must restart at 1, because a column that counts the file's rows shows nothing. Other evidence
    sets `Record.may_be_item`, which `loads` checks once totals and skipped rows are gone.
    """

    def __init__(self, table: Table, has_load_column: bool, options: ReadOptions) -> None:
        self._names, self._has_load_column = table.names, has_load_column
        is_enabled = options.averages_rows and not options.load_amounts
        self._marks_items = is_enabled and options.total_rows != "keep"
        self._line_one_counts = {
            index: 0
            for index in range(len(table.names) if is_enabled else 0)
            if index not in table.indexes and _LINE_NUMBER_COLUMN.fullmatch(split_column_name(table, index))
        }
        self._previous: tuple[int, Record, Sequence[str]] | None = None
        self._repeated_rows: dict[int, tuple[int, int]] = {}

    def add_record(self, lane_index: int, record: Record, texts: Sequence[str]) -> None:
        if record.number:
            return
        for index in self._line_one_counts:
            self._line_one_counts[index] += texts[index] == "1"
        if self._previous and self._previous[0] == lane_index and self._previous[1].cost == record.cost:
            _, previous, previous_texts = self._previous
            for index in self._line_one_counts:
                if (previous_texts[index], texts[index]) == ("1", "2"):
                    self._repeated_rows.setdefault(index, (previous.row_number, record.row_number))
            record.may_be_item = self._marks_items and self._may_be_items(previous_texts, texts)
        self._previous = lane_index, record, texts

    def _may_be_items(self, previous_texts: Sequence[str], texts: Sequence[str]) -> bool:
        """Whether two rows have the same dates, and omit a load number or differ in another cell.

        Without a date or a column of load numbers, they may be the weight breaks of a rate table.
        """
        pairs = [
            (previous_texts[index], texts[index])
            for index in range(len(self._names))
            if index not in self._line_one_counts
        ]
        dates = [pair for pair in pairs if not is_number(pair[1]) and parse_possible_dates(pair[1])]
        has_items = bool(dates) and any(starmap(ne, pairs))
        return (self._has_load_column or has_items) and not any(starmap(ne, dates))

    def report_suspects(self, findings: Findings) -> None:
        for index, (first_row, second_row) in self._repeated_rows.items():
            if self._line_one_counts[index] > 1:
                findings.add_error(
                    f"rows {first_row}, {second_row}: lines 1 and 2 in column {self._names[index]!r} have "
                    "one amount, which may be the total of one load; set filter_column to that column and "
                    "filter_value to 1, or set load_amounts to separate if each row is a load",
                    [
                        Answer(
                            "Read only line 1", (("filter_column", self._names[index]), ("filter_value", "1"))
                        )
                    ],
                )
