"""Recognizes rows whose amount is not the cost of a whole load, and adds up the rows of one load.

A word such as `Detention` may also be a remark on a whole load. So it rejects a file only if most rows of its
charge type are less than half of their lane's other rows.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from decimal import Decimal
from statistics import median_high

from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.files.cells import Cell, Record, quote_cells
from peermean.files.cost_tables import CostTable
from peermean.files.findings import Findings
from peermean.files.numbers import NumberFormatError, NumberParser
from peermean.files.options import ReadOptions
from peermean.statistics.spec import SessionSpec

_PER = r"(?:(?:[$€£]|usd|cad|eur|rate|cost|price|fuel|fsc|linehaul)? ?/ ?|(?:[^\n ]{1,20} )?per[ _-]?)"
CHARGE_PATTERNS = {
    "rate_per_mile": rf"{_PER}(?:loaded )?mi(?:le)?|[rc]pm|mileage",
    "rate_per_kilometer": rf"{_PER}(?:km|kilomet(?:er|re))",
    "rate_per_unit": rf"{_PER}(?:cwt|lb|kg|ton|tonne|pallet|hour|hr)|cwt|hourly",
    "flat_rate": rf"flat(?: rate)?|{_PER}(?:load|trip)",
    "credit_note": r"credit[ _-]?(?:note|memo)|refund|reversal|gutschrift",
    "partial_charge": r"(?:fuel|fsc|detention|lumper|tolls?|accessorials?|layover|stop[ -]?off|tarp)"
    r"(?:[ _](?:surcharge|charge|fee))?|surcharge|credit|rebate|discount|adjustment|tax|vat",
}
PARTIAL_COST_HINT = (
    "set load_column to add up the rows of each load, filter such rows out, or set outliers to keep if each "
    "is a whole load"
)

_MIN_MINOR_COUNT, _MIN_MINOR_SHARE = 2, 0.8
_ANY_CHARGE = "|".join(f"(?P<{name}>{pattern})" for name, pattern in CHARGE_PATTERNS.items())
_CHARGE_CELL = re.compile(rf"\n(?![0-9\n])(?:{_ANY_CHARGE})(?=\n)")
_DISTANCE_COLUMNS = {
    "rate_per_mile": re.compile(r"(?:\w+ )?\(?(?:miles|mileage|mi)\)?|distance"),
    "rate_per_kilometer": re.compile(r"(?:\w+ )?\(?(?:km|kilomet(?:er|re)s)\)?|distance"),
}
_LOAD_COLUMN = re.compile(r"(?:load|shipment|order|trip|pro|bol) ?(?:id|no\.?|nbr|num|number|#)?")
_LABEL_COLUMN = re.compile(
    r"(?:charge|cost|fee|line|item|accessorial)[ _]?(?:type|code|name|category|item|desc|description)"
    r"|charge|fee|item|accessorial|description|type|kostenart"
)
_PERCENTAGE_COLUMN = re.compile(r"%|\b(?:pct|percent|percentage)\b")


def is_unit_rate(charge_type: str | None) -> bool:
    return charge_type is not None and charge_type.startswith("rate_per_")


def describe_charge(record: Record) -> str:
    return f"{record.cost:f} is marked as a {str(record.charge_type).replace('_', ' ')}"


class ChargeColumns:
    """Reads what a row's other columns, and the names of the cost columns, state about its amount."""

    def __init__(self, source: CostTable, options: ReadOptions) -> None:
        table = source.table
        used_indexes = {*source.value_indexes, *source.lane_indexes}
        self._indexes = [index for index in range(len(table.names)) if index not in used_indexes]

        def find_columns(column: str | None, pattern: re.Pattern[str]) -> list[int]:
            if column:
                return [table.get_index(column)]
            return [index for index in self._indexes if pattern.fullmatch(table.names[index])]

        self.load_index = next(iter(find_columns(options.load_column, _LOAD_COLUMN)), None)
        self._label_indexes = find_columns(None, _LABEL_COLUMN)
        self._distance_indexes: dict[str | None, list[int]] = {
            name: find_columns(options.distance_column, pattern)
            for name, pattern in _DISTANCE_COLUMNS.items()
        }
        if options.distance_column:
            self._distance_indexes[None] = self._distance_indexes["partial_charge"] = [
                table.get_index(options.distance_column)
            ]
        names = [table.names[index] for index in source.cost_indexes]
        self._column_type, *other_types = set(map(_find_unit, names))
        if other_types or (len(names) > 1 and any(map(_PERCENTAGE_COLUMN.search, names))):
            raise InvalidInputError(
                f"columns {quote_cells(names)} have different units, so they cannot be added up"
            )
        if len(names) > 1 and not self._column_type and not options.distance_column:
            self._distance_indexes.clear()  # A row's rate type may apply to only one of the cost columns.

    def find_charge_type(self, texts: Sequence[str]) -> str | None:
        if not self._indexes:
            return self._column_type
        text = "\n".join([texts[index] for index in self._indexes]).lower()
        types = [match.lastgroup for match in _CHARGE_CELL.finditer(f"\n{text}\n")]
        if not types or (self._column_type and types == ["partial_charge"]):
            return self._column_type
        return next((name for name in types if name != "flat_rate"), "flat_rate")

    def get_charge_label(self, texts: Sequence[str]) -> str:
        return texts[self._label_indexes[0]] if self._label_indexes else ""

    def parse_distance(
        self, cells: Sequence[Cell], charge_type: str | None, parser: NumberParser
    ) -> Decimal | None:
        """Return None unless exactly one column has the unit of `charge_type`, and a positive number."""
        indexes = self._distance_indexes.get(charge_type, ())
        try:
            return (
                max(parser.parse_cell(cells[indexes[0]]), Decimal(0)) or None if len(indexes) == 1 else None
            )
        except NumberFormatError:
            return None


def _find_unit(column_name: str) -> str | None:
    for name in filter(is_unit_rate, CHARGE_PATTERNS):
        if re.search(rf"(?:(?<![a-z])|(?=/))(?!mileage)(?:{CHARGE_PATTERNS[name]})\b", column_name[:200]):
            return name
    return None


def combine_charges(
    lanes: dict[int, list[Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    """Add up the records of each load in `lanes` if `load_column` is set. Reject other parts of loads."""
    if options.outliers != "keep":
        for index, record, problem in _find_partial_costs(lanes, bool(options.load_column)):
            findings.reject_records([record], spec.lane_names[index], problem)
            lanes.pop(index, None)
    if options.load_column:
        for index, records in list(lanes.items()):
            loads = (_sum_load(rows, spec.lane_names[index], findings) for rows in _group_by_load(records))
            lanes[index] = [load for load in loads if load]
            if not lanes[index]:
                del lanes[index]


def _group_by_load(records: list[Record]) -> list[list[Record]]:
    loads: dict[str | int, list[Record]] = defaultdict(list)
    for index, record in enumerate(records):
        loads[record.load_id or index].append(record)
    return list(loads.values())


def _sum_load(records: list[Record], lane: str, findings: Findings) -> Record | None:
    """Return None for a load that was credited in full."""
    first, cost = records[0], sum((record.cost for record in records), Decimal(0))
    if not first.load_id:
        findings.reject_records(records, lane, "load_column is empty")
    if any(record.quantity != first.quantity for record in records):
        findings.reject_records(records, lane, "the rows of one load have different volumes")
    if cost == 0 and first.cost != 0:
        for record in records:
            findings.skip_record(record, lane, "the load was credited in full")
        return None
    findings.counts["merged_row_count"] += len(records) - 1
    return replace(first, cost=cost)


def _find_partial_costs(lanes: dict[int, list[Record]], adds_loads: bool) -> list[tuple[int, Record, str]]:
    """Return the lane index, the record and the problem of each record that must not count as it is."""
    problems = []
    comparisons: dict[str, list[tuple[int, Record, bool]]] = defaultdict(list)
    for index, records in lanes.items():
        marked = [record for record in records if record.charge_type not in (None, "flat_rate")]
        costs = [record.cost for record in records if record.charge_type in (None, "flat_rate")]
        typical_cost = median_high(costs) if marked and costs else None
        for record in marked:
            if record.charge_type == "credit_note" and record.cost > 0:
                problem = f"{describe_charge(record)}, but is positive; negate it, or filter such rows out"
                problems.append((index, record, problem))
            elif typical_cost is not None and not adds_loads:
                comparisons[str(record.charge_type)].append((index, record, 2 * record.cost < typical_cost))
    for items in comparisons.values():
        small_items = [(index, record) for index, record, is_small in items if is_small]
        if 2 * len(small_items) > len(items):
            problems += [
                (index, record, f"{describe_charge(record)}; {PARTIAL_COST_HINT}")
                for index, record in small_items
            ]
    return problems if problems or adds_loads else _find_split_loads(lanes) or _find_minor_labels(lanes)


def _find_minor_labels(lanes: dict[int, list[Record]]) -> list[tuple[int, Record, str]]:
    """A label of unknown meaning is suspect if nearly all of its rows are under half of another label's."""
    comparisons: dict[str, list[tuple[int, Record, bool]]] = defaultdict(list)
    for index, records in lanes.items():
        costs: dict[str, list[Decimal]] = defaultdict(list)
        for record in records:
            costs[record.charge_label].append(record.cost)
        main_cost = max(map(median_high, costs.values())) if len(costs) > 1 else 0
        for record in records if main_cost else ():
            comparisons[record.charge_label].append((index, record, 2 * record.cost < main_cost))
    problems = []
    for label, items in comparisons.items():
        small_items = [(index, record) for index, record, is_small in items if is_small]
        if label and len(small_items) >= max(_MIN_MINOR_COUNT, _MIN_MINOR_SHARE * len(items)):
            problem = (
                f"may be a surcharge, since rows with {label[:40]!r} have under half of their lane's cost"
            )
            problems += [
                (index, record, f"{record.cost:f} {problem}; {PARTIAL_COST_HINT}")
                for index, record in small_items
            ]
    return problems


def _find_split_loads(lanes: dict[int, list[Record]]) -> list[tuple[int, Record, str]]:
    problems = []
    for index, records in lanes.items():
        for rows in _group_by_load([record for record in records if record.load_id]):
            if len(rows) > 1 and any(map(str.isdigit, rows[0].load_id)):
                lowest, *_, highest = sorted(rows, key=lambda record: record.cost)
                if 2 * lowest.cost < highest.cost:
                    problem = (
                        f"{lowest.cost:f} and {highest.cost:f} are charges of load {lowest.load_id[:40]!r}"
                    )
                    problems.append((index, lowest, f"{problem}; {PARTIAL_COST_HINT}"))
    return problems
