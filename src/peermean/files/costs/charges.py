"""Recognizes rows whose amount is not the cost of a whole load, and adds up the rows of one load.

A word such as `Detention` may also be a remark on a whole load. So it rejects a file only if a quarter of the
rows with that word are less than half of their lane's other rows.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from decimal import Decimal
from statistics import median_high

from peermean.files.costs.findings import Findings
from peermean.files.costs.labels import find_minor_labels, find_possible_statuses, request_meanings
from peermean.files.costs.loads import (
    PARTIAL_COST_HINT,
    combine_loads,
    find_related_numbers,
    find_shared_numbers,
    reject_merged_costs,
    unify_related_numbers,
)
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Record
from peermean.statistics.spec import SessionSpec

_ORPHAN_HINT = (
    "its load has no other cost among the selected rows; give it the load's number and date, filter it "
    "out, or set outliers to keep if it is a whole load"
)
_LANE_EVIDENCE_WEIGHT, _FILE_EVIDENCE_WEIGHT = 4, 2
"""A quarter of a word's rows must be small for their lane, or half for the file, which has longer lanes."""


def combine_charges(
    lanes: dict[int, list[Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    """Combine the records of each load in `lanes` if `load_column` is set. Reject other parts of loads."""
    adds_loads = bool(options.load_column) and options.load_amounts != "separate"
    if options.merged_costs != "keep" and options.load_amounts != "repeated":
        reject_merged_costs(lanes, spec, adds_loads, findings)
    problems = []
    if options.load_amounts != "separate":
        problems = list(find_shared_numbers(lanes, options, findings.has_load_numbers))
    if options.load_amounts in ("repeated", "add-related"):
        unify_related_numbers(lanes)
    elif options.load_amounts != "separate":
        problems += find_related_numbers(lanes)
    if adds_loads:
        combine_loads(lanes, spec, options, findings)
    if options.outliers != "keep":
        problems = _find_surcharges(lanes, _ORPHAN_HINT if adds_loads else PARTIAL_COST_HINT) or problems
    for index, record, problem in problems:
        findings.reject_records([record], spec.lane_names[index], problem)
        lanes.pop(index, None)
    statuses, problem = (
        list(find_possible_statuses(lanes, options.has_loads)),
        "may be a status, type or unit",
    )
    request_meanings((item for item in statuses if item[0].role == "other"), problem, findings, is_doubt=True)
    request_meanings((item for item in statuses if item[0].role != "other"), problem, findings)
    if not problems and options.outliers != "keep":
        problem = "may mark a surcharge, since such rows have under half of their lane's cost"
        request_meanings(find_minor_labels(lanes), problem, findings)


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
