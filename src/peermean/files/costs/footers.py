"""Detects a load export that lacks rows, by its total or its footer. A mean of the rest would be wrong."""

import re
from collections.abc import Sequence
from decimal import Decimal

from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.problems import create_meaning_answer
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import MAX_QUOTED_LENGTH, Cell
from peermean.files.readers.dates import LOAD_YEARS
from peermean.files.readers.numbers import parse_possible_values
from peermean.files.readers.tables import Table

_COLUMN = "footer"
_KEY_WORD_COUNT = 3
"""The first words identify a footer, because the later ones may change with each export."""
_WORD = re.compile(r"[^\W\d_]+")
_ROW_WORD = re.compile(r"\b(?:rows|records)\b", re.I)
_COUNT = re.compile(rf"(?<![\w.,])([0-9][0-9,]{{0,8}}) (?:\w+ )?{_ROW_WORD.pattern}", re.I)
_SHARE = re.compile(r"(?<![\w$€£.,:/#])([0-9][0-9,]{0,8}) (?:\w+ )?of ([0-9][0-9,]{0,8})\b", re.I)
"""As in `1-50 of 320` and `Page 1 of 3`."""
_OMISSION = re.compile("omit|truncat", re.I)
_TOTAL_TOLERANCE = Decimal("0.002")
_MAX_FOOTER_COUNT = 20


def _states_share(text: str) -> bool:
    shares = ([int(number.replace(",", "")) for number in pair] for pair in _SHARE.findall(text))
    return any(part < whole and whole not in LOAD_YEARS for part, whole in shares)


class FooterChecker:
    """Takes the rows of all tables of a file, in order."""

    def __init__(self, options: ReadOptions) -> None:
        self._options, self._meanings = options, ValueMeanings(options.value_meanings)
        self._footers: list[tuple[int, str, bool]] = []
        self._titles: list[tuple[int, str]] = []
        self._last_data_row_count = self._data_row_count = 0
        self._total_rows: set[tuple[int, int]] = set()
        self._highest_total = Decimal(0), 0

    def add_titles(self, table: Table) -> None:
        """A title may state a share of the rows. One with a page number starts a report with more pages."""
        for row_number, cells in table.read_title_rows():
            text = " ".join(map(str, filter(None, cells)))[:1000]
            if _states_share(text) and "page" not in text.lower():
                self._titles.append((row_number, text))

    def add_data_row(self) -> None:
        self._data_row_count += 1

    def add_note(self, row_number: int, texts: Sequence[str], is_report_line: bool) -> None:
        if self._last_data_row_count != self._data_row_count:
            self._last_data_row_count, self._footers = self._data_row_count, []
        if len(self._footers) < _MAX_FOOTER_COUNT:
            self._footers.append((row_number, " ".join(filter(None, texts))[:1000], is_report_line))

    def add_total(self, source: CostTable, row_number: int, cell: Cell) -> None:
        self._total_rows.add((id(source), row_number))
        amount = min(parse_possible_values(cell), default=Decimal(0))
        self._highest_total = max(self._highest_total, (amount, row_number))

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
        for row_number, text in self._titles:
            key = " ".join(_WORD.findall(text)[:_KEY_WORD_COUNT])
            self._report_footer(row_number, f"the title is {text[:MAX_QUOTED_LENGTH]!r}", key, findings)
        if self._last_data_row_count == self._data_row_count:
            for row_number, text, is_report_line in self._footers:
                words = _WORD.findall(text)
                is_unconfirmed = (
                    self._options.confirm_layout and not is_report_line and len(words) >= _KEY_WORD_COUNT
                )
                if words and (is_unconfirmed or self._states_omission(text)):
                    problem = f"the footer is {text[:MAX_QUOTED_LENGTH]!r}"
                    self._report_footer(row_number, problem, " ".join(words[:_KEY_WORD_COUNT]), findings)

    def _states_omission(self, text: str) -> bool:
        """Whether `text` is a sentence about the rows, or gives another number of them than the file has."""
        counts = [int(number.replace(",", "")) for number in _COUNT.findall(text)]
        has_other_count = bool(counts) and all(abs(count - self._data_row_count) > 1 for count in counts)
        is_sentence = len(_WORD.findall(text)) > _KEY_WORD_COUNT and _ROW_WORD.search(text)
        return bool(has_other_count or is_sentence or _OMISSION.search(text)) or _states_share(text)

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
