"""Multiplies rates per mile or kilometer by their distance.

A session states no unit, and a row marked `Per mile` may hold the load's total. So the marks in a file only
select the candidates, and one decision for all of them follows from the lanes' ranges.
"""

import re
from decimal import Decimal
from itertools import chain, compress
from statistics import median_low

from peermean.files.costs.charge_columns import is_unit_rate
from peermean.files.costs.findings import Findings
from peermean.files.costs.labels import request_meanings
from peermean.files.costs.problems import list_conversion_answers
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Record
from peermean.statistics.spec import SessionSpec

_MIN_RANGE_TO_RATE_RATIO = 100
"""A marked amount above this fraction of its lane's maximum is already in the session's unit."""
_MIN_FLAT_TO_RATE_RATIO = 20
_MAX_UNMARKED_RATE = 20
"""A larger term without a unit is not added to one that displays a rate."""
_MAX_SURCHARGE_RATE, _MAX_PERCENTAGE = 2, 100
_SURCHARGE_COLUMN = re.compile(
    r"(?:\b(?:fuel|fsc|surcharge|tax|vat|discount)[ _-]?)+(?P<rate>rate|factor)?", re.I
)


def convert_unit_rates(
    lanes: dict[int, list[Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    """Replace each rate in `lanes` with its load's cost. Raise InvalidInputError if that is ambiguous."""
    if options.unit_rates == "keep":
        return
    rows = [(index, record) for index in lanes for record in lanes[index]]
    rates = _select_rates(rows, spec, options)
    is_certain = bool(options.distance_column) or _are_below_load_costs(rates, rows, spec)
    small_rates = [(index, record) for index, record in rates if _is_small(record, spec.lanes[index].max)]
    _reject_mixed_units(rows, spec, options, findings)
    if rates and not is_certain and 2 * len(small_rates) < len(rates):
        # Most amounts are in the session's unit. One that is far below them is still a rate.
        typical_cost = median_low(record.cost for _, record in rates)
        rates = [(index, record) for index, record in small_rates if _is_small(record, float(typical_cost))]
        rates = [(index, record) for index, record in rates if record.cost]
    questions = [
        (label, record)
        for _, record in rates
        if not (record.marks.has_unit_cell and is_unit_rate(record.marks.unit))
        for label in record.marks.labels
        if label.kind is None and label.role != "attribute"
        if label.role == "possible_unit" or not is_unit_rate(record.marks.unit)
    ]
    request_meanings(questions, "may mark a flat amount or a rate per another unit", findings)
    has_unit_cells = any(record.marks.has_unit_cell and is_unit_rate(record.marks.unit) for _, record in rows)
    max_rate = max((record.cost for _, record in rates if not record.marks.surcharge_words), default=None)
    for index, record in rates:
        if _has_ambiguous_unit(record, has_unit_cells, max_rate):
            problem = (
                f"{record.cost:f} may be a flat amount or a rate per another unit; mark the row only as "
                "'Per mile' or 'Per km', give the cost of the load, or filter such rows out"
            )
        elif is_certain and record.distance:
            record.cost *= record.distance
            record.cost_parts = tuple(part * record.distance for part in record.cost_parts)
            record.cost_decimals = 0
            continue
        elif options.distance_column:
            problem = (
                f"{options.distance_column} is no positive, unambiguous distance for rate {record.cost:f}"
            )
        else:
            problem = (
                f"{record.cost:f} is marked as a {str(record.marks.unit).replace('_', ' ')}; give the cost "
                "of the load, set distance_column to multiply a rate by a distance, set value_meaning as in "
                "'CWT=per 100 Weight' for another unit, or set unit_rates to keep "
                "if the session asks for such rates"
            )
        findings.reject_records([record], spec.lane_names[index], problem)
    if rates:
        findings.raise_errors()


def apply_minimums(lanes: dict[int, list[Record]]) -> None:
    """Raise the first part of each cost to its row's minimum. All rates must have been converted."""
    for record in chain.from_iterable(lanes.values()):
        first_part = record.cost_parts[0] if record.cost_parts else record.cost
        if record.minimum and 0 < first_part < record.minimum:
            record.cost += record.minimum - first_part


def _is_small(record: Record, reference_cost: float) -> bool:
    return abs(record.cost) * _MIN_RANGE_TO_RATE_RATIO < reference_cost


def _select_rates(
    rows: list[tuple[int, Record]], spec: SessionSpec, options: ReadOptions
) -> list[tuple[int, Record]]:
    """Return the marked rates, and the rows of a rate's size whose unit is uncertain."""
    rates = [(index, record) for index, record in rows if is_unit_rate(record.marks.unit)]
    limit = max((record.cost * _MIN_FLAT_TO_RATE_RATIO for _, record in rates), default=Decimal("inf"))
    units = ("conflicting", "unknown", None) if options.distance_column else ("conflicting",)
    return rates + [
        (index, record)
        for index, record in rows
        if record.marks.unit in units
        and not record.is_converted
        and (abs(record.cost) < limit or (record.marks.unit and _is_small(record, spec.lanes[index].max)))
    ]


def _has_ambiguous_unit(record: Record, has_unit_cells: bool, max_rate: Decimal | None) -> bool:
    """`has_unit_cells` is set if other rows state a rate's unit. `max_rate` is that of whole loads."""
    marks, parts = record.marks, list(filter(None, record.cost_parts))
    if marks.unit in ("conflicting", "unknown") or (parts and max(parts) > parts[0]):
        return True
    if "flat_rate" in compress(record.part_units, record.cost_parts):
        return True
    if marks.has_unit_cell or not record.cost:
        return False
    is_large_surcharge = bool(marks.surcharge_words) and max_rate is not None and record.cost > max_rate
    return is_large_surcharge or (has_unit_cells and marks.unit is None)


def _reject_mixed_units(
    rows: list[tuple[int, Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    """Only one of several cost columns may hold a rate, which is then far below the others."""
    meanings = ValueMeanings(options.value_meanings)
    declared = [meanings.find_meaning(name, name) for name in options.cost_columns]
    limits = [
        0 if meaning and meaning.action == "per" else _get_max_rate(name)
        for name, meaning in zip(options.cost_columns, declared, strict=True)
    ]
    for index, record in rows if len(limits) > 1 else ():
        parts, marks = list(map(abs, record.cost_parts)), record.marks
        if record.part_units and any(parts):
            if _displays_mixed_units(record):
                problem = (
                    "a cost column displays a rate that cannot be added to the others; display one unit in "
                    "all of them, give amounts, or set unit_rates to keep if they are"
                )
                findings.reject_records([record], spec.lane_names[index], problem)
                continue
            if is_unit_rate(marks.unit) and record.part_units[parts.index(max(parts))] == marks.unit:
                continue
        has_unit = marks.unit == "unknown" or (marks.has_unit_cell and marks.unit != "flat_rate")
        for name, limit, part in zip(options.cost_columns, limits, parts, strict=True):
            is_small = 0 < part * _MIN_FLAT_TO_RATE_RATIO < max(parts)
            if has_unit and is_small:
                evidence = "the row states a unit"
            elif 0 < part < limit and max(parts) >= _MAX_PERCENTAGE:
                evidence = f"its column is {name!r}"
            else:
                continue
            findings.reject_records(
                [record],
                spec.lane_names[index],
                f"{evidence}, so {part:f} may be a rate that cannot be added to "
                f"{max(parts):f}; give amounts in all cost columns, set value_meaning as in "
                f"{f'{name}=per COLUMN'!r}, or set unit_rates to keep if they are amounts",
                list_conversion_answers(name)[1:],
            )


def _displays_mixed_units(record: Record) -> bool:
    terms = [(part, unit) for part, unit in zip(record.cost_parts, record.part_units, strict=True) if part]
    return len({unit or "flat_rate" for part, unit in terms if unit or abs(part) > _MAX_UNMARKED_RATE}) > 1


def _get_max_rate(column_name: str) -> int:
    """Return the value below which an added column may hold a percentage, a fraction or a rate per mile."""
    if match := _SURCHARGE_COLUMN.search(column_name):
        return _MAX_PERCENTAGE if match["rate"] else _MAX_SURCHARGE_RATE
    return 0


def _are_below_load_costs(
    rates: list[tuple[int, Record]], rows: list[tuple[int, Record]], spec: SessionSpec
) -> bool:
    """Whether all `rates` are below their lane's range, or far below the file's other costs."""
    if all(record.cost < spec.lanes[index].min / 2 for index, record in rates):
        return True
    costs = [record.cost for _, record in rows if not is_unit_rate(record.marks.unit)]
    return bool(costs) and max(record.cost for _, record in rates) * _MIN_FLAT_TO_RATE_RATIO < median_low(
        costs
    )
