"""Combines the exports of a rolling window: each day's loads come from the latest export that has the day.

journal/standing-files.md has the alternatives, and the corrections that look like such a window.
"""

from collections import defaultdict
from dataclasses import replace
from datetime import date

import msgspec

from peermean.files.costs.aggregation import LaneAggregator
from peermean.files.costs.daily_loads import DailyLoads, DayLoads, Load
from peermean.files.costs.findings import Findings
from peermean.files.costs.loads import is_load_number
from peermean.files.costs.submissions import ParsedFile
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Record
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import remove_limits

DROPPED_ROWS_PER_EARLY_ROW = 4
"""Missing days were dropped if they had over this many rows per row before them, and else deleted."""


def combine_exports(
    earlier_loads: bytes, parsed: ParsedFile, spec: SessionSpec, options: ReadOptions
) -> ParsedFile | None:
    """Return `parsed` with the days of `earlier_loads` that precede it, or None if it has dropped none.

    Both were read under `spec` and `options`, and no range limits the result. Combining `parsed` with the
    result's `encoded_loads` gives the same result. Raise InvalidInputError as one file with all rows would.
    """
    earlier, later = (
        msgspec.msgpack.decode(data, type=DailyLoads) for data in (earlier_loads, parsed.encoded_loads)
    )
    carried_days = _select_dropped_days(earlier, later, parsed.date_counts)
    later_days = {day: item for day, item in later.days.items() if day not in carried_days}
    later_ids = {(load.lane_index, load.load_id) for item in later_days.values() for load in item.loads}
    for item in carried_days.values():  # A load whose date was corrected counts on its new date.
        item.is_carried = True
        item.loads = [
            load
            for load in item.loads
            if (load.lane_index, load.load_id) not in later_ids or not is_load_number(load.load_id)
        ]
    carried_days = {day: item for day, item in carried_days.items() if item.loads}
    if not carried_days:
        return None
    days = carried_days | later_days
    lanes: dict[int, list[Record]] = defaultdict(list)
    for item in days.values():
        for load in item.loads:
            lanes[load.lane_index].append(_create_record(load, item.is_carried))
    findings = Findings()
    submission = LaneAggregator(spec, options, findings, remove_limits(spec), False).build_submission(lanes)
    findings.raise_errors()
    date_counts = parsed.date_counts | {day: item.row_count for day, item in carried_days.items()}
    row_count = parsed.report.row_count + sum(date_counts.values()) - sum(parsed.date_counts.values())
    return replace(
        parsed,
        submission=submission,
        report=msgspec.structs.replace(parsed.report, row_count=row_count),
        date_counts=date_counts,
        encoded_loads=DailyLoads(days, later.last_date).to_bytes(),
    )


def _select_dropped_days(
    earlier: DailyLoads, later: DailyLoads, date_counts: dict[date, int]
) -> dict[date, DayLoads]:
    """An export that neither ends later nor has fewer rows is a correction, unless a window has moved before.

    A window can start at any time of its first day, so that day comes from the export with more of its rows.
    Until a whole day is dropped, an export that has grown is cumulative, and has deleted the missing rows.
    """
    first_date = _find_window_start(earlier, date_counts)
    has_advanced = later.last_date > earlier.last_date
    has_fewer_rows = _count_rows(later) < _count_rows(earlier)
    if not (has_advanced or has_fewer_rows or any(item.is_carried for item in earlier.days.values())):
        return {}
    days = {
        day: item
        for day, item in earlier.days.items()
        if day < first_date and item.row_count > date_counts.get(day, 0)
    }
    first_day = earlier.days.get(first_date)
    if first_day is None or first_day.row_count <= date_counts[first_date]:
        return days
    is_window = bool(days) or (has_fewer_rows and (has_advanced or first_day.is_carried))
    return days | {first_date: first_day} if is_window else days


def _find_window_start(earlier: DailyLoads, date_counts: dict[date, int]) -> date:
    """Return the first date of `date_counts`, unless its first rows are outliers before the dropped days.

    An export that selects by another date, such as the invoice's, can have a few rows before its window.
    """
    first_date, score, scores = min(date_counts), 0, {}
    for day in sorted(earlier.days.keys() | date_counts.keys()):
        if day in date_counts:
            scores[day] = score
            score -= DROPPED_ROWS_PER_EARLY_ROW * date_counts[day]
        elif day > first_date:
            score += earlier.days[day].row_count
    return max(scores, key=scores.__getitem__)


def _count_rows(loads: DailyLoads) -> int:
    return sum(item.row_count for item in loads.days.values())


def _create_record(load: Load, is_carried: bool) -> Record:
    sheet = "earlier export" if is_carried else None
    return Record(load.row_number, load.cost, load.quantity, load.cost_decimals, sheet=sheet)
