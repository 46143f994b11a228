"""Collects a file's errors and its report. It lists a bounded number of each."""

from array import array
from collections import Counter
from collections.abc import Sequence
from datetime import date
from decimal import Decimal
from typing import Any

from peermean.errors import InvalidInputError
from peermean.files.previews import MAX_LISTED_ROWS, Outlier, ReadReport, SkippedRow
from peermean.files.readers.cells import MAX_QUOTED_LENGTH, Cell, Record, describe_rows

MAX_REPORTED_ERRORS = 20
MAX_ERROR_COUNT = 10_000


class Findings:
    """`counts` holds the counters of ReadReport, by field name. `sheet` is the one being read, of several."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.date_counts: Counter[date] = Counter()
        self.row_keys = array("I")
        self.sheet: str | None = None
        self.has_load_numbers = False
        self.last_row_number = self.last_caption_row_number = 0
        self.rows_outside_dates: dict[tuple[int | None, str], dict[Decimal | None, str]] = {}
        """By catalog index (None if empty) and load number: the first row outside the dates for each amount
        with a total's label, and under None the first with any other amount."""
        self._errors: list[str] = []
        self._skipped_rows: list[SkippedRow] = []
        self._outliers: list[Outlier] = []

    def add_error(self, message: str) -> None:
        """Record an error, so that the owner can correct all together. Raise them at MAX_ERROR_COUNT."""
        self._errors.append(f"sheet {self.sheet!r}, {message}" if self.sheet else message)
        if len(self._errors) >= MAX_ERROR_COUNT:
            self.raise_errors()

    def reject_records(self, records: Sequence[Record], lane: str, problem: str) -> None:
        self.add_error(f"{describe_rows(records)}, lane {lane!r}: {problem}")

    def raise_errors(self) -> None:
        if not self._errors:
            return
        lines = self._errors[:MAX_REPORTED_ERRORS]
        if len(self._errors) > len(lines):
            qualifier = "at least " if len(self._errors) >= MAX_ERROR_COUNT else ""
            lines.append(f"and {qualifier}{len(self._errors) - len(lines):,} more errors")
        raise InvalidInputError("\n".join(lines))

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
