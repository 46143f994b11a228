"""Recognizes rows whose amount is not the cost of a whole load, and adds up the rows of one load.

A word such as `Detention` may also be a remark on a whole load. So it rejects a file only if a quarter of the
rows with that word are less than half of their lane's other rows.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from decimal import Decimal
from statistics import median_high

from msgspec.structs import replace

from peermean.files.costs.findings import Findings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Record
from peermean.files.readers.numbers import is_placeholder
from peermean.statistics.spec import SessionSpec

PARTIAL_COST_HINT = (
    "set load_column to add up the rows of each load, filter such rows out, or set outliers to keep if each "
    "is a whole load"
)

_MIN_MINOR_COUNT, _MIN_MINOR_SHARE = 2, 0.8
_LANE_EVIDENCE_WEIGHT, _FILE_EVIDENCE_WEIGHT = 4, 2
"""A quarter of a word's rows must be small for their lane, or half for the file, which has longer lanes."""
_NONZERO_DIGIT = re.compile("[1-9]")
_LETTER_AFTER_DIGIT = re.compile("[0-9][A-Za-z]")
_LOAD_KIND = re.compile(
    r"(?:(?:[fl]?tl|[fl]cl|full|partial|truckload|one[ -]?way|round[ -]?trip|dry|van|reefer|flatbed"
    r"|[0-9]{2} ?(?:ft|'))[ ,/-]*){1,4}",
    re.I,
)
"""A column named `Load` or `Trip` may hold these in place of load numbers."""
_ROUNDED_NUMBER = re.compile(r"[0-9](?:[.,][0-9]+)?[eE]\+[0-9]+")


def combine_charges(
    lanes: dict[int, list[Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    """Add up the records of each load in `lanes` if `load_column` is set. Reject other parts of loads."""
    numbers = {row.load_id for rows in lanes.values() for row in rows if _NONZERO_DIGIT.search(row.load_id)}
    if options.merged_costs != "keep":
        _reject_merged_costs(lanes, spec, bool(options.load_column), findings)
    if options.outliers != "keep":
        for index, record, problem in _find_partial_costs(lanes, bool(options.load_column)):
            findings.reject_records([record], spec.lane_names[index], problem)
            lanes.pop(index, None)
    if not options.load_column:
        return
    codes = [number for number in numbers if any(map(str.isalpha, number))]
    code_lengths = dict.fromkeys(map(len, codes), False) | {
        len(code): True for code in codes if _is_random_code(code)
    }
    for index, records in list(lanes.items()):
        loads = []
        for rows in _group_by_load(records):
            excluded_row = _find_excluded_charge(index, rows, options, findings)
            load_problem = _find_load_problem(rows, bool(numbers), code_lengths, excluded_row, options)
            if load_problem:
                findings.reject_records(rows, spec.lane_names[index], load_problem)
            loads.append(_sum_load(rows, spec.lane_names[index], findings))
        lanes[index] = list(filter(None, loads))
        if not lanes[index]:
            del lanes[index]
    hint = (
        "its load has no other cost among the selected rows; give it the load's number and date, filter it "
        "out, or set outliers to keep if it is a whole load"
    )
    for index, record, problem in _find_surcharges(lanes, hint) if options.outliers != "keep" else ():
        findings.reject_records([record], spec.lane_names[index], problem)


def _find_excluded_charge(
    lane_index: int, records: list[Record], options: ReadOptions, findings: Findings
) -> str | None:
    """Return a row outside the date range that adds to the load of `records`, and is not just its total."""
    may_have_total = options.total_rows == "skip" and not any(record.label for record in records)
    for key in ((lane_index, records[0].load_id), (None, records[0].load_id)):
        for total, row in findings.rows_outside_dates.get(key, {}).items():
            if not may_have_total or total != sum(record.cost for record in records):
                return row
    return None


def _is_random_code(load_id: str) -> bool:
    """Whether letters replace digits in `load_id`, unlike in a serial number such as `L10001` or `10001A`."""
    return bool(_LETTER_AFTER_DIGIT.search(load_id)) and 2 * sum(map(str.isalpha, load_id)) >= len(load_id)


def _group_by_load(records: list[Record]) -> list[list[Record]]:
    loads: dict[str | int, list[Record]] = defaultdict(list)
    for index, record in enumerate(records):
        loads[record.load_id or index].append(record)
    return list(loads.values())


def _reject_merged_costs(
    lanes: dict[int, list[Record]], spec: SessionSpec, adds_loads: bool, findings: Findings
) -> None:
    """A cost that is merged over the stops or legs of one load would count once for each row."""
    if not any(record.is_merged_copy for records in lanes.values() for record in records):
        return
    rows = [(index, record) for index, records in lanes.items() for record in records]
    loads: dict[tuple[str | None, str], list[tuple[int, Record]]] = defaultdict(list)
    load_id = ""
    for index, record in sorted(rows, key=lambda row: (row[1].sheet or "", row[1].row_number)):
        load_id = record.load_id or (load_id if record.is_merged_copy else "")
        if load_id and not is_placeholder(load_id) and (adds_loads or not _LOAD_KIND.fullmatch(load_id)):
            loads[record.sheet, load_id].append((index, record))
    for items in loads.values():
        records = [record for _, record in items]
        if len(records) > 1 and any(record.is_merged_copy for record in records):
            problem = (
                "the rows of one load share a merged cost; give each row its own amount, filter them, or "
                "set merged_costs to keep if it is the cost of each row"
            )
            findings.reject_records(records, spec.lane_names[items[0][0]], problem)


def _find_load_problem(
    records: list[Record],
    has_load_numbers: bool,
    code_lengths: dict[int, bool],
    excluded_row: str | None,
    options: ReadOptions,
) -> str | None:
    """Return why `records`, which share a cell in `load_column`, cannot be added up.

    `code_lengths` says for each length of the file's codes whether they are random, and may lack digits.
    `excluded_row` has the same cell, the same lane or none, and a date outside the selected range.
    """
    load_id = records[0].load_id
    if not load_id:
        return "load_column is empty"
    if len(records) == 1 and not excluded_row:
        return None
    is_unnumbered = has_load_numbers and not _NONZERO_DIGIT.search(load_id)
    may_be_code = len(load_id) in code_lengths and any(map(str.isalpha, load_id))
    if is_placeholder(load_id) or (is_unnumbered and not may_be_code) or _ROUNDED_NUMBER.fullmatch(load_id):
        problem = f"{load_id[:40]!r} in load_column does not identify one load; give each load its own number"
        return problem if len(records) > 1 else None
    may_be_word = is_unnumbered and (not code_lengths[len(load_id)] or _count_main_charges(records) > 1)
    if may_be_word and options.outliers != "keep":
        return (
            f"{load_id[:40]!r} in load_column does not identify one load if it is a word, and its rows may "
            "be whole loads; give each load its own number, or set outliers to keep to add them up"
        )
    if excluded_row:
        return (
            f"load {load_id[:40]!r} has another amount in row {excluded_row}, outside the date range; set "
            "date_column to a date that the rows of a load share, or filter_column to exclude such rows"
        )
    if any(record.quantity != records[0].quantity for record in records):
        return "the rows of one load have different volumes"
    return None


def _count_main_charges(records: list[Record]) -> int:
    """Count the records with half of the highest cost or with its label. Each may be a whole load."""
    highest = max(records, key=lambda record: record.cost)
    label = highest.charge_label or None
    return sum(2 * record.cost >= highest.cost or record.charge_label == label for record in records)


def _sum_load(records: list[Record], lane: str, findings: Findings) -> Record | None:
    """Return None for a load that was credited in full. A load has the marks of its least marked row."""
    first, cost = records[0], sum((record.cost for record in records), Decimal(0))
    if cost == 0 and first.cost != 0:
        for record in records:
            findings.skip_record(record, lane, "the load was credited in full")
        return None
    findings.counts["merged_row_count"] += len(records) - 1
    marks = min((record.marks for record in records), key=lambda item: len(item.surcharge_words))
    return replace(first, cost=cost, marks=marks)


def _find_partial_costs(lanes: dict[int, list[Record]], adds_loads: bool) -> list[tuple[int, Record, str]]:
    """Return the lane index, the record and the problem of each record that must not count as it is."""
    problem = "is marked as a credit note, but is positive; negate it, or filter such rows out"
    problems = [
        (index, record, f"{record.cost:f} {problem}")
        for index, records in lanes.items()
        for record in records
        if record.marks.is_credit and record.cost > 0
    ]
    if problems or adds_loads:
        return problems
    return _find_surcharges(lanes, PARTIAL_COST_HINT) or _find_split_loads(lanes) or _find_minor_labels(lanes)


def _find_surcharges(lanes: dict[int, list[Record]], hint: str) -> list[tuple[int, Record, str]]:
    """Compare the records of each set of surcharge words with those of their lane, or else of the file."""
    file_costs = _compute_typical_costs([record for records in lanes.values() for record in records])
    counts: Counter[frozenset[str]] = Counter()
    weights: Counter[frozenset[str]] = Counter()
    small_items = []
    for index, records in lanes.items() if any(file_costs) else ():
        lane_costs = _compute_typical_costs(records)
        for record in records:
            if words := record.marks.surcharge_words:
                counts[words] += 1
                reference_cost = _select_reference_cost(words, lane_costs, file_costs)
                if reference_cost is not None and 2 * record.cost < reference_cost:
                    small_items.append((index, record))
                    has_lane_reference = any(other < words for other in lane_costs)
                    weights[words] += _LANE_EVIDENCE_WEIGHT if has_lane_reference else _FILE_EVIDENCE_WEIGHT
    return [
        (index, record, f"{record.cost:f} is marked as a partial charge; {hint}")
        for index, record in small_items
        if weights[record.marks.surcharge_words] >= counts[record.marks.surcharge_words]
    ]


def _select_reference_cost(words: frozenset[str], *scopes: dict[frozenset[str], Decimal]) -> Decimal | None:
    """Prefer rows with fewer words to rows with other ones, because `TAX` may be on whole loads as well."""
    subset_costs = [[cost for other, cost in costs.items() if other < words] for costs in scopes]
    other_costs = [[cost for other, cost in costs.items() if other != words] for costs in scopes]
    return next((max(costs) for costs in (*subset_costs, *other_costs) if costs), None)


def _compute_typical_costs(records: Sequence[Record]) -> dict[frozenset[str], Decimal]:
    """Return the median cost for each set of surcharge words."""
    costs: dict[frozenset[str], list[Decimal]] = defaultdict(list)
    for record in records:
        costs[record.marks.surcharge_words].append(record.cost)
    return {words: median_high(values) for words, values in costs.items()}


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
