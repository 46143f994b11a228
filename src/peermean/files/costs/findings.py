"""Collects a file's errors and its report. It lists a bounded number of each."""

from array import array
from collections import Counter
from collections.abc import Sequence
from datetime import date
from decimal import Decimal
from typing import Any, NamedTuple

from peermean.errors import InvalidInputError
from peermean.files.costs.problems import Answer, Problem, ProblemError
from peermean.files.previews import MAX_LISTED_ROWS, Outlier, ReadReport, SkippedRow
from peermean.files.readers.cells import MAX_QUOTED_LENGTH, Cell, Record, Row, describe_rows

MAX_REPORTED_ERRORS = 20
MAX_ERROR_COUNT = 10_000
MAX_SHOWN_ROW_COUNT = 20


class RemovedRow(NamedTuple):
    """A row with an amount that is left out. `possible_total` is that amount if it may repeat its load's."""

    row: str
    cause: str
    possible_total: Decimal | None = None
    answers: Sequence[Answer] = ()


class Findings:
    """`counts` holds the counters of ReadReport, by field name. `sheet` is the one being read, of several.

    `unconfirmed_code` is the value of `confirm_layout` that the file needs, or None if the options have it.
    """

    def __init__(self, unconfirmed_code: str | None = None) -> None:
        self._unconfirmed_code = unconfirmed_code
        self.dismissed_doubts: list[Problem] = []
        self.filtered_rows: list[SkippedRow] = []
        self.selected_rows: list[Row] = []
        """The first rows of the first table that match the filters."""
        self.removed_rows: dict[tuple[int | None, str], RemovedRow] = {}
        """By catalog index (None if empty) and load number."""
        self.counts: Counter[str] = Counter()
        self.date_counts: Counter[date] = Counter()
        self.latest_load: tuple[date, str] | None = None
        """The latest date of a counted row, and its column."""
        self.row_keys = array("I")
        self.sheet: str | None = None
        self.has_load_numbers = False
        self.last_row_number = self.last_caption_row_number = 0
        self._errors: list[Problem] = []
        self._skipped_rows: list[SkippedRow] = []
        self._outliers: list[Outlier] = []

    def add_error(self, message: str, answers: Sequence[Answer] = (), column: str | None = None) -> None:
        """Record an error, so that the owner can correct all together. Raise them at MAX_ERROR_COUNT."""
        self._errors.append(
            Problem(f"sheet {self.sheet!r}, {message}" if self.sheet else message, answers, column)
        )
        if len(self._errors) >= MAX_ERROR_COUNT:
            self.raise_errors()

    def add_doubt(self, message: str, answers: Sequence[Answer], column: str) -> None:
        """Record an error about a column of which nothing is known, unless the layout is confirmed."""
        if self._unconfirmed_code is None:
            self.dismissed_doubts.append(Problem(message, answers, column))
        else:
            hint = f"If no unread column affects costs, set confirm_layout to {self._unconfirmed_code}"
            self.add_error(f"{message}. {hint}", answers, column)

    def add_load_date(self, day: date, column: str) -> None:
        self.latest_load = max((day, column), self.latest_load or (day, column))

    def reject_records(
        self, records: Sequence[Record], lane: str, problem: str, answers: Sequence[Answer] = ()
    ) -> None:
        self.add_error(f"{describe_rows(records)}, lane {lane!r}: {problem}", answers)

    def raise_errors(self) -> None:
        if not self._errors:
            return
        lines = [problem.text for problem in self._errors[:MAX_REPORTED_ERRORS]]
        if len(self._errors) > len(lines):
            qualifier = "at least " if len(self._errors) >= MAX_ERROR_COUNT else ""
            lines.append(f"and {qualifier}{len(self._errors) - len(lines):,} more errors")
        error = ProblemError("\n".join(lines))
        error.problems = self._errors
        raise error

    def filter_row(self, row_number: int, texts: Sequence[str], reason: str) -> None:
        self.counts["filtered_row_count"] += 1
        if len(self.filtered_rows) < MAX_LISTED_ROWS:
            text = ", ".join(filter(None, texts))[:MAX_QUOTED_LENGTH]
            self.filtered_rows.append(SkippedRow(row_number, text, reason, self.sheet))

    def skip_row(self, row_number: int, cells: Sequence[Cell], reason: str, sheet: str | None = None) -> None:
        self.counts["skipped_row_count"] += 1
        if len(self._skipped_rows) < MAX_LISTED_ROWS:
            text = ", ".join(filter(None, (str(cell).strip() for cell in cells)))
            self._skipped_rows.append(
                SkippedRow(row_number, text[:MAX_QUOTED_LENGTH], reason, sheet or self.sheet)
            )

    def skip_record(self, record: Record, lane: str, reason: str) -> None:
        self.skip_row(record.row_number, [lane, record.label or "", f"{record.cost:f}"], reason, record.sheet)

    def add_outlier(self, outlier: Outlier) -> None:
        self.counts["outlier_count"] += 1
        if len(self._outliers) < MAX_LISTED_ROWS:
            self._outliers.append(outlier)

    def build_report(self) -> ReadReport:
        counts: dict[str, Any] = dict(self.counts)
        return ReadReport(
            **counts,
            skipped_rows=sorted(self._skipped_rows, key=lambda item: (item.sheet or "", item.row)),
            outliers=sorted(self._outliers, key=lambda item: (item.sheet or "", item.row)),
        )

    def create_empty_file_error(self) -> InvalidInputError:
        """Explain why no lane has a cost."""
        report = self.build_report()
        lines = [
            f"the file has no cost for any lane of the session (rows: {report.row_count}, "
            f"with an empty cost: {report.empty_row_count}, skipped: {report.skipped_row_count}), "
            "so it replaces nothing. To take back an earlier submission, run `peermean session withdraw`",
            *(f"row {item.row} ({item.text!r}): {item.reason}" for item in report.skipped_rows[:5]),
        ]
        return InvalidInputError("\n".join(lines))
