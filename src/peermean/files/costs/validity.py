"""Detects rates that the file's own dates exclude from the session's period."""

import re
from collections import defaultdict
from collections.abc import Sequence
from datetime import date

from peermean.files.costs.findings import Findings
from peermean.files.costs.label_columns import split_column_name
from peermean.files.costs.problems import create_dismissal, list_row_answers
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Record
from peermean.files.readers.dates import parse_month, parse_possible_dates
from peermean.files.readers.numbers import is_placeholder
from peermean.files.readers.tables import Table
from peermean.statistics.periods import parse_period

_SUBJECT = (
    r"(?:rate|price|contract|tariff|quote|bid|award|valid(?:ity)?|eff(?:ective)?\.?|good|term|gültig|date)"
)
VALIDITY_COLUMN = re.compile(
    rf"(?:{_SUBJECT} )*(?:(?P<end>exp(?:ir\w+|\.)?|ends?|termination|until|thru|through|to|till|bis|validity)"
    r"|eff(?:ective)?\.?|starts?|from|since|ab)(?: (?:date|dt|on))?"
)
_RANGE_SEPARATOR = re.compile(" (?:-|\u2013|to|thru|through) ")
_NO_END = re.compile("open(?:[ -]ended)?|evergreen|never|ongoing|indefinite(?:ly)?", re.I)
_LEADING_QUARTER = re.compile("^(q[1-4])[ /-]([0-9]{4})$", re.I)


def parse_limit(text: str, is_end: bool) -> list[date]:
    """Return the possible days. A month, quarter or year stands for its first or its last."""
    if is_end and _NO_END.fullmatch(text):
        return [date.max]
    month = parse_month(text)
    period = parse_period(f"{month:%Y-%m}" if month else _LEADING_QUARTER.sub(r"\2-\1", text))
    return parse_possible_dates(text) or ([period[is_end]] if period else [])


def names_expiry(table: Table, index: int) -> bool:
    """Whether column `index` has the last day of a rate, which may be far in the future."""
    match = VALIDITY_COLUMN.fullmatch(split_column_name(table, index))
    return bool(match and match["end"])


class ValidityChecker:
    """Checks the columns such as `Effective` and `Expires` that no option selects by or dismisses."""

    def __init__(self, table: Table, options: ReadOptions, meanings: ValueMeanings, period: str) -> None:
        self._table, self._options, self._period = table, options, parse_period(period)
        self._meanings = meanings
        matches = {
            index: VALIDITY_COLUMN.fullmatch(split_column_name(table, index))
            for index in range(len(table.names) if self._period else 0)
        }
        self._end_indexes = {index for index in matches if names_expiry(table, index)}
        self._rows: dict[int, dict[tuple[str, int], int]] = {
            index: {}
            for index, match in matches.items()
            if match and index not in table.indexes and not meanings.covers_column(table.names[index])
        }
        """By column, the first row with each text and catalog index."""

    def add_record(self, lane_index: int, record: Record, texts: Sequence[str]) -> None:
        for index, rows in self._rows.items():
            if "skip" not in record.marks.kinds and not record.load_id:  # A load has run, whatever its rate.
                rows.setdefault((texts[index], lane_index), record.row_number)

    def report_suspects(self, findings: Findings) -> None:
        first_date, last_date = self._period or (date.min, date.max)
        for index, rows in self._rows.items():
            name, is_end = self._table.names[index], index in self._end_indexes
            earlier_starts: dict[int, int] = defaultdict(int)
            for (text, lane_index), row_number in rows.items():
                # `To` may have a town, and a ZIP code there or a mileage under `End` reads as a day number.
                is_vague = len(name) <= len("start")
                is_declared = self._meanings.find_column_meaning(name, text)
                if not text or is_placeholder(text) or (is_vague and text.isdigit()) or is_declared:
                    continue
                if not (dates := parse_limit(_RANGE_SEPARATOR.split(text[:80])[-1], is_end)):
                    if is_vague:
                        continue
                    findings.add_error(
                        f"row {row_number}: {text[:40]!r} in column {name!r} is no known form of a date, so "
                        "the rate may not apply in the session's period; write a date, or set value_meaning "
                        f"to {f'{name}:{text[:40]}=count'!r} or {f'{name}:{text[:40]}=skip'!r}, or to "
                        f"{f'{name}:*=count'!r} if the column does not affect costs",
                        [*list_row_answers(name, text[:40]), create_dismissal(name)],
                        name,
                    )
                    break
                earlier_starts[lane_index] += max(dates) <= first_date and not self._end_indexes
                is_replaced = earlier_starts[lane_index] > 1 and self._options.averages_rows
                if (max(dates) < first_date if is_end else min(dates) > last_date) or is_replaced:
                    bounds = (first_date, date.max) if is_end else ("the current rates' start", last_date)
                    findings.add_error(
                        f"row {row_number}: by {text[:40]!r} in column {name!r}, a rate of its lane does not "
                        f"apply in the session's period; set date_column to that column, date_from to "
                        f"{bounds[0]} and date_to to {bounds[1]}, or set value_meaning as in "
                        f"{f'{name}:{text[:40]}=skip'!r}, "
                        f"or to {f'{name}:*=count'!r} if the column does not affect costs",
                        [list_row_answers(name, text[:40])[1], create_dismissal(name)],
                        name,
                    )
                    break
