"""Turns the headings between a table's rows into labels of the rows below them.

An unknown heading needs a meaning if a lane is under several, or if another one is a status or a charge. That
is not so if it repeats a cell of its rows, is a date of the period, or is the value of a descriptive
column.
"""

import re
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from decimal import Decimal
from functools import cache

from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.load_dates import find_period_range, is_outside_period
from peermean.files.costs.problems import create_meaning_answer
from peermean.files.costs.totals import Run, is_sum
from peermean.files.costs.vocabulary import VOID_WORD, classify_column, classify_value
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import (
    MAX_COLUMN_COUNT,
    MAX_QUOTED_LENGTH,
    Cell,
    Label,
    normalize_column_name,
)
from peermean.files.readers.dates import parse_possible_dates
from peermean.files.readers.numbers import is_number, parse_possible_values

_COLUMN = "heading"
_TOTAL_WORD = re.compile(r"(?:sub-?)?totals?(?: for| of)?:?", re.I)
_NEGATION = re.compile(r"\b(?:excl|except|without|omit|removed|not? |non)", re.I)
_INACTIVE_WORD = re.compile(
    r"\b(?:lost|expired|rejected|declined|quote[sd]?|pending|drafts?|inactive|old|previous"
    r"|proposed|planned|budget|forecast|not)\b",
    re.I,
)
_ROW_COUNT = re.compile(r" ?\([0-9]+(?: \w+)?\)$")
_DECORATION = re.compile(r"^[\W\d_]+|[\W_]+$")
_PERIOD = re.compile(
    r"(?:(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}|week|wk|q|month)[\W\d]*[0-9]|20\d\d[-/]\d\d"
)
_CHARGE_KINDS = ("void", "possible_void", "credit_note", "deduction", "surcharge")
_MAX_DEPTH = 8


def is_group_name(text: str) -> bool:
    """Whether a text in place of a lane has a count of rows, or marks cancelled loads."""
    return bool(_ROW_COUNT.search(text)) or _classify_heading(text, "status") == "void"


def _classify_heading(text: str, role: str) -> str | None:
    value = _DECORATION.sub("", normalize_column_name(text[:MAX_QUOTED_LENGTH]).rpartition(": ")[2])
    return classify_value(value, role) or classify_value(value.removesuffix("s"), role)


class Headings:
    """Takes the rows in file order. `labels` are those of the latest data row."""

    def __init__(self, source: CostTable, options: ReadOptions, meanings: ValueMeanings, period: str) -> None:
        self._dates = None if options.date_column else find_period_range(period)
        self._source, self._options, self._meanings = source, options, meanings
        self._get_label = cache(self._create_label)
        rows = ([str(cell).strip() for cell in cells] for _, cells in source.table.read_title_rows())
        self._titles = [_join_texts(texts) for texts in rows if any(texts)]
        self._remarks = self._titles.copy()
        """The titles, totals and footers, which are no row's heading."""
        # The last title may be the first heading, if the header is repeated under each.
        title = "".join(self._titles[-1:])
        kind = _classify_heading(title, "status")
        is_heading = kind in _CHARGE_KINDS
        self._negated_title = title if is_heading and _NEGATION.search(title) else ""
        """`Void loads are excluded` is a heading only if the table has another."""
        self._has_heading = False
        label = self._get_label(title, kind if is_heading and not self._negated_title else "count")
        self.labels = [label]
        self._previous_texts: Sequence[str] = ()
        self._subtotal_names: list[str] = []
        """Those of the totals directly below data rows that no heading or cell has named."""
        self._label_indexes = [MAX_COLUMN_COUNT]
        self._pending: list[tuple[int, str]] = []
        """The column and text of each heading since the latest data row."""
        self._group_rows: list[tuple[int, Sequence[Cell]]] = []
        self._runs: list[Run] = []
        """The data rows from each of `_group_rows` to the next."""

    def add_heading(self, texts: Sequence[str]) -> None:
        indexes = [index for index, text in enumerate(texts) if text and not is_number(text)]
        is_data_row = sum(map(bool, texts)) > 2 and all(texts[index] for index in self._source.lane_indexes)
        text = _join_texts(texts)
        if not text or is_data_row or text in self._titles:
            return
        if classify_column("".join(self._source.table.names[indexes[0] :][:1])) == "remark":
            self._remarks.append(text)  # It continues the row above.
            return
        self._pending.append((indexes[0], text))
        if len(self._pending) > _MAX_DEPTH:
            self._remarks.append(self._pending.pop(0)[1])

    def add_total_row(self, texts: Sequence[str]) -> None:
        """`Total for Fuel` ends the rows under `Fuel`."""
        total, empty_label = _join_texts(texts), self._get_label("", "count")
        pending = [item for item in self._pending if item[1] not in total]
        labels = [empty_label if label.text in total else label for label in self.labels]
        if (pending, labels) == (self._pending, self.labels):
            self._remarks.append(total)
            name = _TOTAL_WORD.sub("", total).strip()
            if self._previous_texts and name not in self._previous_texts:
                self._subtotal_names.append(name)
        self._previous_texts = ()
        self._pending, self.labels = pending, labels

    def report_suspects(self, findings: Findings) -> None:
        """A text such as `Load 4821 was cancelled` or `Fuel total` describes rows that it does not head."""
        texts = [*self._remarks, *(text for _, text in self._pending)]
        texts = [text for text in texts if VOID_WORD.search(text) and not _NEGATION.search(text)]
        if self._negated_title and self._has_heading:
            texts.append(self._negated_title)
        if len(self._subtotal_names) > 1:
            texts += [
                name for name in self._subtotal_names if _classify_heading(name, "type") in _CHARGE_KINDS
            ]
        for text in dict.fromkeys(texts) if self._options.has_loads else ():
            if not (self._meanings.find_meaning(_COLUMN, text) or self._meanings.covers_column(_COLUMN)):
                findings.add_error(
                    f"the text {text!r} may mean that some rows are no loads; remove or skip those, and set "
                    f"value_meaning to {f'{_COLUMN}:{text}=count'!r}",
                    [create_meaning_answer("All rows that are read are loads", f"{_COLUMN}:{text}=count")],
                )

    def add_group_row(self, row_number: int, cells: Sequence[Cell]) -> None:
        """Take a row without a lane whose amount may be the sum of the rows below it."""
        self._group_rows.append((row_number, cells))
        self._runs.append(Run(Decimal(0), 0))

    def add_data_row(self, texts: Sequence[str], cost_cell: Cell, lane_index: int | None) -> None:
        self._previous_texts = texts
        if self._runs and (values := parse_possible_values(cost_cell)):
            self._runs[-1] = Run(self._runs[-1].total + max(values, key=abs), self._runs[-1].row_count + 1)
        if not self._pending:
            return
        pending, self._pending, self._has_heading = self._pending, [], True
        # A heading is nested in those to its left. In one column, adjacent ones replace as many inner ones.
        outer_count = bisect_left(self._label_indexes, pending[0][0])
        if set(self._label_indexes) == {pending[0][0]}:
            outer_count = max(0, len(self.labels) - len(pending))
        labels = [self._read_heading(*item, texts, lane_index) for item in pending]
        self.labels = self.labels[:outer_count] + labels
        self._label_indexes[outer_count:] = [index for index, _ in pending]

    def list_group_rows(self) -> Iterator[tuple[int, Sequence[Cell], bool]]:
        """Yield each group row, and whether it has the sum of the rows up to any later one."""
        sums, counts = [Decimal(0)], [0]
        for run in self._runs:
            sums.append(sums[-1] + run.total)
            counts.append(counts[-1] + run.row_count)
        ends = {round(total): end for end, total in enumerate(sums)}
        for start, (row_number, cells) in enumerate(self._group_rows):
            amount = max(parse_possible_values(cells[self._source.cost_indexes[0]]), key=abs)
            candidates = (start + 1, ends.get(round(sums[start] + amount), 0))
            runs = [Run(sums[end] - sums[start], counts[end] - counts[start]) for end in candidates]
            yield row_number, cells, is_sum(amount, runs, min_count=1)

    def _read_heading(self, index: int, text: str, texts: Sequence[str], lane_index: int | None) -> Label:
        names, kind = self._source.table.names, _classify_heading(text, "possible_type")
        name, separator, _ = text.partition(":")
        is_own_cell = index < len(names) and not texts[index]
        column = normalize_column_name(name) if separator else names[index] if is_own_cell else ""
        is_descriptive = (
            text in texts
            or classify_column(column) == "attribute"
            or parse_possible_dates(text)
            or _PERIOD.fullmatch(text.lower())
            or (lane_index is not None and self._source.lanes.is_name_part(text, lane_index))
        )
        is_outside = self._dates is not None and is_outside_period(text, self._dates)
        if (
            is_outside
            or (kind == "surcharge" and not self._options.load_column)
            or (not kind and _INACTIVE_WORD.search(text))
        ):
            kind = "possible_void"
        return self._get_label(text, kind or ("count" if is_descriptive else None))

    def _create_label(self, text: str, kind: str | None) -> Label:
        meaning = self._meanings.find_meaning(_COLUMN, text) if text else None
        if kind in (None, "unknown", "possible_void"):
            meaning = meaning or self._meanings.find_meaning(_COLUMN, "*")
        return Label(_COLUMN, "heading", text, meaning.action if meaning else kind)


def _join_texts(texts: Sequence[str]) -> str:
    text = " ".join(text for text in texts if text and not is_number(text))
    return _ROW_COUNT.sub("", text[:MAX_QUOTED_LENGTH]).strip(" :")
