"""Proposes roles for a table's columns from their values. A proposal applies only once it is confirmed."""

import re
from collections.abc import Iterator, Sequence
from itertools import combinations
from statistics import median

from peermean.files.costs.charge_columns import names_unit_rate
from peermean.files.costs.column_sample import parse_value
from peermean.files.costs.cost_tables import END_WORDS
from peermean.files.costs.label_columns import split_header_name
from peermean.files.costs.lanes import LaneMatcher
from peermean.files.costs.load_dates import PICKUP_COLUMN, find_period_range, list_date_options
from peermean.files.costs.load_numbers import LOAD_COLUMN
from peermean.files.costs.loads import is_load_number
from peermean.files.costs.matrices import COST_WORD
from peermean.files.costs.unread_amounts import names_charge, names_quantity
from peermean.files.costs.validity import VALIDITY_COLUMN
from peermean.files.costs.vocabulary import COUNT_COLUMN
from peermean.files.layouts import OptionValues
from peermean.files.readers.cells import normalize_column_name
from peermean.files.readers.dates import parse_possible_dates
from peermean.files.review.samples import TableSample
from peermean.statistics.spec import SessionSpec

LaneLayout = Sequence[Sequence[int]]
"""The columns of the origin and of the destination, or one column with both."""

_MATCHED_ROW_COUNT = 60
_MAX_END_COUNT = 24


def propose_lane_options(sample: TableSample, spec: SessionSpec, separator: str) -> OptionValues:
    """Return the columns that give the most catalog lanes, or nothing if none gives one."""
    rows = sample.data_rows[:: 1 + len(sample.data_rows) // _MATCHED_ROW_COUNT]
    texts = [[str(cell).strip() for cell in cells] for cells in rows]
    matchers: dict[tuple[int, ...], LaneMatcher] = {}

    def count_matches(layout: LaneLayout) -> int:
        part_counts = tuple(map(len, layout))
        lanes = matchers.setdefault(part_counts, LaneMatcher(spec, part_counts, separator))
        indexes = [index for end in layout for index in end]
        return sum(lanes.find_lane([row[index] for index in indexes]) is not None for row in texts)

    layout = max(_list_lane_layouts(sample, spec, separator), key=count_matches, default=None)
    if layout is None or not count_matches(layout):
        return {}
    names = ["lane_column"] if len(layout) == 1 else ["origin_column", "destination_column"]
    return {
        name: list(map(sample.header.get_reference, end)) for name, end in zip(names, layout, strict=True)
    }


def _list_lane_layouts(sample: TableSample, spec: SessionSpec, separator: str) -> Iterator[LaneLayout]:
    """Of two layouts with as many lanes, the earlier one is proposed."""
    yield from ([[index]] for index in sample.indexes if sample.columns[index])
    lanes = LaneMatcher(spec, [1], separator)
    for width in (1, 2):
        ends = [
            range(start, start + width)
            for start in sample.indexes[: len(sample.indexes) - width + 1]
            if any(
                lanes.is_end(", ".join(str(row[index]).strip() for index in range(start, start + width)))
                for row in sample.data_rows[:_MATCHED_ROW_COUNT]
            )
        ]
        for first, second in combinations(ends[:_MAX_END_COUNT], 2):
            for origin, destination in ((first, second), (second, first)) if first[-1] < second[0] else ():
                if not (_names_end(sample, origin[0], 1) or _names_end(sample, destination[0], 0)):
                    yield [origin, destination]


def _names_end(sample: TableSample, index: int, end: int) -> bool:
    """Whether the name of column `index` is that of the origin (0) or the destination (1)."""
    return bool(re.search(rf"\b(?:{END_WORDS[end]})\b", sample.get_name(index)))


def list_cost_candidates(sample: TableSample, spec: SessionSpec, used_indexes: set[int]) -> list[int]:
    """Return the columns that may hold a load's main amount, or else its rate per distance."""
    lowest, highest = min(lane.min for lane in spec.lanes), max(lane.max for lane in spec.lanes)
    indexes = [index for index in sample.numeric_indexes if index not in used_indexes]
    names = {index: normalize_column_name(str(sample.header.rows[-1][index])) for index in indexes}
    amounts = [
        index
        for index in indexes
        if not names_quantity(name := names[index] or sample.get_name(index))
        and not names_unit_rate(name)
        and not names_charge(name)
        and lowest <= median(map(parse_value, sample.columns[index])) <= highest
    ]
    rates = [
        index
        for index in indexes
        if names_unit_rate(name := sample.get_name(index)) and not names_charge(name)
    ]
    named_amounts = [index for index in amounts if COST_WORD.search(sample.get_name(index))]
    return [*(amounts if len(named_amounts) != 1 or rates else named_amounts), *rates]


def find_load_index(sample: TableSample) -> int | None:
    """Return the column that has a load number in most rows."""
    indexes = [index for index in sample.indexes if LOAD_COLUMN.fullmatch(sample.get_name(index))]
    for index in sorted(indexes, key=lambda index: not sample.get_name(index).startswith("load")):
        if 2 * sum(map(is_load_number, sample.columns[index])) > len(sample.data_rows):
            return index
    return None


def propose_dates(spec: SessionSpec) -> OptionValues:
    """Return the date range that `date_column` needs to select the session's period."""
    dates = find_period_range(spec.period)
    return {name: [value] for name, value in list_date_options("", spec.period, dates)[1:]} if dates else {}


def propose_row_options(sample: TableSample, spec: SessionSpec) -> OptionValues:
    """Rows with load numbers or changing dates are loads, and those of the period are averaged."""
    if spec.needs_curves:
        return {}
    date_indexes = [
        index
        for index in sample.date_indexes
        if not VALIDITY_COLUMN.fullmatch(split_header_name(sample.header, index))
        and len({day for text in sample.columns[index] for day in parse_possible_dates(text)[:1]}) > 1
    ]
    load_index = find_load_index(sample)
    count_indexes = [
        index for index in sample.numeric_indexes if COUNT_COLUMN.fullmatch(sample.get_name(index))
    ]
    values: OptionValues = {}
    if load_index is None and len(count_indexes) == 1:
        values["volume_column"] = [sample.header.get_reference(count_indexes[0])]
        if date_indexes:
            values["duplicates"] = ["weighted-mean"]
        elif not spec.needs_volumes or sample.get_name(count_indexes[0]) == "volume":
            del values["volume_column"]
    elif load_index is not None or date_indexes:
        values = {"volume_source": ["rows"]} if spec.needs_volumes else {"duplicates": ["mean"]}
    if load_index is not None and len(sample.columns[load_index]) == len(sample.data_rows):
        values["load_column"] = [sample.header.get_reference(load_index)]
    pickup_indexes = [
        index for index in date_indexes if PICKUP_COLUMN.fullmatch(split_header_name(sample.header, index))
    ]
    # Among several other columns of dates, the member chooses once they differ about the period.
    if (pickup_indexes or len(date_indexes) == 1) and find_period_range(spec.period):
        column = sample.header.get_reference((pickup_indexes or date_indexes)[0])
        values |= {"date_column": [column]} | propose_dates(spec)
    return values
