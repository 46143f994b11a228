"""Multiplies rates per mile or kilometer by their distance.

A session states no unit, and a row marked `Per mile` may hold the load's total. So the marks in a file only
select the candidates, and one decision for all of them follows from the lanes' ranges.
"""

import math
from statistics import median_low

from peermean.files.cells import Record
from peermean.files.charges import describe_charge, is_unit_rate
from peermean.files.findings import Findings
from peermean.files.options import ReadOptions
from peermean.statistics.spec import SessionSpec

_MIN_RANGE_TO_RATE_RATIO = 100
"""A marked amount above this fraction of its lane's maximum is already in the session's unit."""
_MIN_FLAT_TO_RATE_RATIO = 20


def convert_unit_rates(
    lanes: dict[int, list[Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    """Replace each rate in `lanes` with its load's cost. Raise InvalidInputError if that is ambiguous."""
    if options.unit_rates == "keep":
        return
    rates = [
        (index, record) for index in lanes for record in lanes[index] if is_unit_rate(record.charge_type)
    ]
    if options.distance_column:
        limit = max((record.cost * _MIN_FLAT_TO_RATE_RATIO for _, record in rates), default=math.inf)
        rates += [
            (index, record)
            for index in lanes
            for record in lanes[index]
            if record.charge_type in (None, "partial_charge") and record.cost < limit
        ]
    is_certain = bool(options.distance_column) or _are_below_load_costs(rates, lanes, spec)
    small_count = sum(
        record.cost * _MIN_RANGE_TO_RATE_RATIO < spec.lanes[index].max for index, record in rates
    )
    if not rates or (not is_certain and 2 * small_count < len(rates)):
        return
    for index, record in rates:
        if is_certain and record.distance:
            record.cost *= record.distance
            record.cost_decimals, record.charge_type = 0, None
        elif options.distance_column:
            problem = (
                f"{options.distance_column} is no positive, unambiguous distance for rate {record.cost:f}"
            )
            findings.reject_records([record], spec.lane_names[index], problem)
        else:
            findings.reject_records(
                [record],
                spec.lane_names[index],
                f"{describe_charge(record)}; give the cost of the load, set distance_column to multiply a "
                "rate by a distance, or set unit_rates to keep if the session asks for such rates",
            )
    findings.raise_errors()


def _are_below_load_costs(
    rates: list[tuple[int, Record]], lanes: dict[int, list[Record]], spec: SessionSpec
) -> bool:
    """Whether all `rates` are below their lane's range, or far below the file's other costs."""
    if all(record.cost < spec.lanes[index].min / 2 for index, record in rates):
        return True
    costs = [
        record.cost
        for records in lanes.values()
        for record in records
        if not is_unit_rate(record.charge_type)
    ]
    return bool(costs) and max(record.cost for _, record in rates) * _MIN_FLAT_TO_RATE_RATIO < median_low(
        costs
    )
