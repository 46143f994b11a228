"""Detects a load export that lacks rows, by its total or its footer. A mean of the rest would be wrong.

No word of a footer is interpreted. It needs an answer unless it only counts the rows or dates the export.
"""

import re
from collections.abc import Sequence
from decimal import Decimal

from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.problems import create_meaning_answer
from peermean.files.costs.vocabulary import REPORT_LINE
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import MAX_QUOTED_LENGTH
from peermean.files.readers.dates import LOAD_YEARS
from peermean.files.readers.numbers import parse_possible_values
from peermean.files.readers.tables import Table

_COLUMN = "footer"
_KEY_WORD_COUNT = 3
"""The first words identify a footer, because the later ones may change with each export."""
_WORD = re.compile(r"[^\W\d_]+")
_INTEGER = re.compile(r"(?<![\w$€£.,:/#])[0-9]{1,3}(?:,?[0-9]{3}){0,2}(?![\w/:]|[.,][0-9])")
_SHARE = re.compile(rf"{_INTEGER.pattern} (?:{_WORD.pattern} ){{1,2}}{_INTEGER.pattern}")
_DATE = re.compile(
    r"\b(?:[0-9]{1,4}[-/.]\w{1,3}[-/.]|\w{3,9} [0-9]{1,2}, )[0-9]{2,4}\b"
    r"|\b\w{3,9} [0-9]{1,2},? (?:\w{2} )?[0-9]{1,2}:[0-9]{2}\b"
)
"""With a year, or else with a time, as in `January 4 at 23:55`."""
_STATED_COUNT = re.compile(r"[:(] ?[0-9,]+\)?$")
_TOTAL_TOLERANCE = Decimal("0.002")
_MAX_FOOTER_COUNT = 20


def _list_integers(text: str) -> list[int]:
    """Return the whole numbers in `text` that are no years."""
    integers = (int(number.replace(",", "")) for number in _INTEGER.findall(text))
    return [integer for integer in integers if integer not in LOAD_YEARS]


class FooterChecker:
    """Takes the rows of all tables of a file, in order."""

    def __init__(self, options: ReadOptions) -> None:
        self._options, self._meanings = options, ValueMeanings(options.value_meanings)
        self._footers: list[tuple[int, str]] = []
        self._titles: list[tuple[int, str]] = []
        self._last_data_row_count = self._data_row_count = 0
        self._total_rows: set[tuple[int, int]] = set()
        self._highest_total = Decimal(0), 0

    def add_titles(self, table: Table) -> None:
        for row_number, cells in table.read_title_rows():
            self._titles.append((row_number, " ".join(map(str, filter(None, cells)))[:1000]))

    def add_data_row(self) -> None:
        self._data_row_count += 1

    def add_note(self, row_number: int, texts: Sequence[str]) -> None:
        if self._last_data_row_count != self._data_row_count:
            self._last_data_row_count, self._footers = self._data_row_count, []
        if len(self._footers) < _MAX_FOOTER_COUNT:
            self._footers.append((row_number, " ".join(filter(None, texts))[:1000]))

    def add_total(self, source: CostTable, row_number: int, texts: Sequence[str]) -> None:
        self._total_rows.add((id(source), row_number))
        amount = min(parse_possible_values(texts[source.cost_indexes[0]]), default=Decimal(0))
        self._highest_total = max(self._highest_total, (amount, row_number))
        label = " ".join(filter(_WORD.search, texts))
        if not amount and _STATED_COUNT.search(label):
            self.add_note(row_number, [label])

    def report_suspects(self, sources: Sequence[CostTable], findings: Findings) -> None:
        if not self._options.has_loads:
            return
        total, row_number = self._highest_total
        # A total may be weighted with the volumes, or add up the subtotals too.
        if total and sources[0].value_indexes == sources[0].cost_indexes:
            row_sum = self._sum_rows(sources)
            tolerance = _TOTAL_TOLERANCE * row_sum
            if total > row_sum + tolerance and not (len(self._total_rows) > 1 and total == 2 * row_sum):
                problem = (
                    f"the total {total.normalize():f} exceeds the sum {row_sum.normalize():f} of all rows"
                )
                self._report_footer(row_number, problem, "total", findings)
        texts = [(number, "title", text) for number, text in self._titles if self._states_share(text)]
        if self._last_data_row_count == self._data_row_count:
            texts += [
                (number, "footer", text) for number, text in self._footers if not self._is_harmless(text)
            ]
        for row_number, kind, text in texts:
            if key := " ".join(_WORD.findall(text)[:_KEY_WORD_COUNT]):
                self._report_footer(row_number, f"the {kind} is {text[:MAX_QUOTED_LENGTH]!r}", key, findings)

    def _states_share(self, text: str) -> bool:
        """Whether the number of rows is followed by a greater one, as in `Showing 1-50 of 320`."""
        shares = (_list_integers(match[0]) for match in _SHARE.finditer(text))
        return any(len(pair) == 2 and self._data_row_count == pair[0] < pair[1] for pair in shares)

    def _is_harmless(self, text: str) -> bool:
        """Whether a footer is like `50 rows`, `Page 4 of 4` or `Printed 2027-02-03`."""
        undated_text, date_count = _DATE.subn("", text)
        integers, is_report_line = _list_integers(undated_text), REPORT_LINE.match(f"{undated_text} ")
        if date_count or not integers:
            return bool(date_count and not integers and (is_report_line or not _WORD.search(undated_text)))
        is_complete = len(set(integers)) == 1 and (is_report_line or integers[0] == self._data_row_count)
        return bool(is_complete) and len(_WORD.findall(text)) < _KEY_WORD_COUNT

    def _sum_rows(self, sources: Sequence[CostTable]) -> Decimal:
        """Return the highest possible sum of the first cost column, with the rows that are not selected."""
        cells = (
            cell
            for source in sources
            for row_number, row in source.table.read_rows()
            if (id(source), row_number) not in self._total_rows
            for cell in row[source.cost_indexes[0] :][:1]
        )
        return sum((max({Decimal(0), *parse_possible_values(cell)}) for cell in cells), Decimal(0))

    def _report_footer(self, row_number: int, problem: str, key: str, findings: Findings) -> None:
        if not self._meanings.find_column_meaning(_COLUMN, key):
            entry = f"{_COLUMN}:{key}=count"
            findings.add_error(
                f"row {row_number}: {problem}, so the export may lack some loads; export all of them, or set "
                f"value_meaning to {entry!r} if none is missing",
                [create_meaning_answer("No load is missing from the file", entry)],
            )
