"""Recognizes total and subtotal rows.

A row that names no catalog lane is a total if any cell has a total's label. Among the rows of a lane a label
is weaker evidence, because a customer may be called Total, so the amounts must confirm it. Amounts
alone prove nothing, so sums without another sign are an error if they are too regular for a coincidence.
"""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from decimal import Decimal
from itertools import pairwise
from statistics import multimode
from typing import NamedTuple

from peermean.files.costs.findings import Findings
from peermean.files.costs.loads import is_load_number
from peermean.files.readers.cells import Record, normalize_text
from peermean.files.readers.numbers import is_placeholder
from peermean.statistics.spec import SessionSpec

TOTAL_ROW = "a total row"

_HINT = "delete the row, or set total_rows to keep"
_CERTAIN = r"(?:sub|grand)[ -]?totals?|zwischensumme|gesamtergebnis|sous-total|total général|subtotaal"
_WORD = rf"(?:{_CERTAIN}|totals?|totale|totaal|sum|summe|suma|gesamt|razem|average|avg|mean)"
_KEYWORD = re.compile(r"tota|sum|gesamt|razem|average|avg|mean")
_MEAN_WORD = re.compile("average|avg|mean", re.I)
_CERTAIN_LABEL = re.compile(rf"(?:.*\W)?(?:{_CERTAIN})(?:\W.*)?")
_LABEL = re.compile(rf"\W*(?:.*\s)?{_WORD}\W*|\W*{_WORD}(?:\s?[:(]|\s(?:for|of)\s|\s\S+-\S).*")
_LEADING_LABEL = re.compile(rf"\W*{_WORD}\s.*")
_MAX_LABEL_LENGTH = 200
_TOLERANCE = Decimal("0.01")


class Run(NamedTuple):
    """The sum of the costs of `row_count` rows."""

    total: Decimal
    row_count: int


def find_total_label(texts: Sequence[str], allows_any_suffix: bool = False) -> str | None:
    """Return the first text such as `Total`, `CHI-ATL Subtotal` or `Total for CHI-ATL`.

    `Total Freight Inc` counts only with `allows_any_suffix`.
    """
    if not _KEYWORD.search("\n".join(texts).lower()):
        return None
    patterns = (_LABEL, _CERTAIN_LABEL, *([_LEADING_LABEL] if allows_any_suffix else []))
    for text in texts:
        normalized = normalize_text(text[:_MAX_LABEL_LENGTH])
        if any(pattern.fullmatch(normalized) for pattern in patterns):
            return text.strip()[:_MAX_LABEL_LENGTH]
    return None


def remove_subtotals(lanes: dict[int, list[Record]], spec: SessionSpec, findings: Findings) -> None:
    """Remove the totals that repeat their lane from `lanes`, and add an error for each ambiguous row."""
    candidates = {index: records for index, records in lanes.items() if len(records) > 1 or records[0].label}
    results = {index: _find_subtotals(records, spec.needs_curves, 2) for index, records in candidates.items()}
    unlabelled = [
        (lane_index, lanes[lane_index][index])
        for lane_index, (indexes, _) in results.items()
        for index in sorted(indexes)
        if not lanes[lane_index][index].label
    ]
    if unlabelled:
        # A report with unlabelled subtotals has them on every lane, also under groups of one row.
        results = {index: _find_subtotals(records, False, 1) for index, records in candidates.items()}
        groups = [(indexes, len(lanes[index])) for index, (indexes, _) in results.items()]
        are_above = all(0 in indexes for indexes, count in groups if count > 1)
        if not are_above and not all(count - 1 in indexes for indexes, count in groups if count > 1):
            for lane_index, record in unlabelled:
                problem = f"{record.cost:f} totals the adjacent rows, but other rows have no subtotal"
                findings.reject_records([record], spec.lane_names[lane_index], f"{problem}; {_HINT}")
    for lane_index, (indexes, contradicted_indexes) in results.items():
        lane, records = spec.lane_names[lane_index], lanes[lane_index]
        for record in (records[index] for index in contradicted_indexes):
            problem = f"the row has the label {record.label!r}, but {record.cost:f} is not the total"
            problem += " of the lane's other rows, or may be the cost of a load"
            findings.reject_records([record], lane, f"{problem}; {_HINT}")
        for index in sorted(indexes):
            findings.skip_record(records[index], lane, TOTAL_ROW)
        lanes[lane_index] = [record for index, record in enumerate(records) if index not in indexes]
        if not lanes[lane_index]:
            del lanes[lane_index]
    if not spec.needs_curves:
        _reject_unmarked_sums(lanes, spec, findings)


def _reject_unmarked_sums(lanes: dict[int, list[Record]], spec: SessionSpec, findings: Findings) -> None:
    """700, 700 and 1,400 are plausible loads, so a sum of two rows must recur on half of the lanes."""
    results = {index: _find_unmarked_sum(records) for index, records in lanes.items() if len(records) > 2}
    sums = {index: result for index, result in results.items() if result}
    # A load number proves a load, unless the sums recur: a report may add up the load numbers too.
    if len(sums) < 2 or 2 * len(sums) <= len(results):
        sums = {
            index: result
            for index, result in sums.items()
            if result[0].load_id not in _find_own_load_ids(lanes[index]) and not _is_charge(result[0])
        }
    for index, (record, term_count, value) in sums.items():
        if term_count > 2 or 2 * len(sums) >= len(results):
            problem = f"{value} is the sum of {term_count} adjacent rows, so it may be a subtotal"
            findings.reject_records([record], spec.lane_names[index], f"{problem}; {_HINT}")


def _is_charge(record: Record) -> bool:
    """Whether the row has a load number and a type of charge, although it shares that number with others."""
    return is_load_number(record.load_id) and not record.marks.kinds.isdisjoint(("main_charge", "surcharge"))


def _find_own_load_ids(records: Sequence[Record]) -> set[str]:
    """Return the load numbers that occur once, and have the form of another one.

    The form tells a load number from a subtotal's count of loads, and from a text such as `NULL`.
    """
    counts = Counter(record.load_id for record in records if not is_placeholder(record.load_id))
    forms = {load_id: (len(load_id), any(map(str.isdigit, load_id))) for load_id in counts if load_id}
    form_counts = Counter(forms.values())
    return {load_id for load_id, form in forms.items() if counts[load_id] == 1 and form_counts[form] > 1}


def _find_unmarked_sum(records: Sequence[Record]) -> tuple[Record, int, str] | None:
    """Return a record that is the sum of all records before or after it, their count, and that sum."""
    min_empty_count = min(record.empty_cell_count for record in records)
    for index in (0, len(records) - 1) if records[0].quantity != records[-1].quantity else ():
        is_sparse = records[index].empty_cell_count > min_empty_count
        if (is_sparse or not _has_one_cost(records)) and _find_volume_totals(records, [index]):
            return records[index], len(records) - 1, f"volume {records[index].quantity}"
    max_total = 2 * max(record.cost for record in records)
    for ordered in (records, reversed(records)):
        total, count = Decimal(0), 0
        for record in ordered:
            if total > max_total:
                break
            if is_sum(record.cost, [Run(total, count)]):
                return record, count, f"{record.cost:f}"
            total += record.cost
            count += record.cost != 0
    return None


def _find_subtotals(
    records: Sequence[Record], needs_label: bool, min_count: int
) -> tuple[set[int], list[int]]:
    """Return the indexes of the totals among one lane's `records`, and of the labels that no sum confirms.

    `Subtotal` needs no confirmation. A lane with only rows labelled `Total` keeps them as its costs. Unless
    `needs_label`, a row with more empty cells than usual is a total if it adds up at least `min_count` rows.
    """
    costs = [record.cost for record in records]
    labels = {index: record.label for index, record in enumerate(records) if record.label}
    indexes = {index for index, label in labels.items() if _CERTAIN_LABEL.fullmatch(normalize_text(label))}
    if len(labels) == len(records):
        return indexes, []
    load_ids = _find_own_load_ids(records)
    has_one_cost = _has_one_cost(record for record in records if not record.label)
    confirmed = _find_volume_totals(records, labels) | {
        index
        for index, runs in _summarize_runs(costs, labels)
        if is_sum(costs[index], runs, min_count=1)
        or (is_mean(costs[index], runs) and (not has_one_cost or _MEAN_WORD.search(labels[index])))
    }
    indexes |= {index for index in confirmed if records[index].load_id not in load_ids}
    contradicted_indexes = [index for index in labels if index not in indexes]
    if not needs_label:
        usual_count = min(multimode(record.empty_cell_count for record in records if not record.label))
        sparse = {
            index
            for index, record in enumerate(records)
            if record.empty_cell_count > usual_count and record.load_id not in load_ids
        }
        all_runs = _summarize_runs(costs, sparse.union(labels))
        indexes |= {index for index, runs in all_runs if is_sum(costs[index], runs, min_count)}
        if min_count == 1 or not has_one_cost:
            indexes |= _find_volume_totals(records, sparse.union(labels))
    return indexes, contradicted_indexes


def _has_one_cost(records: Iterable[Record]) -> bool:
    """Among equal costs, any load has the mean, so that is no sign of a total."""
    return len({record.cost for record in records}) == 1


def _find_volume_totals(records: Sequence[Record], indexes: Collection[int]) -> set[int]:
    """Return those of `indexes` that have the summed volume, and the mean or weighted mean cost, of a run."""
    if not indexes:
        return set()
    all_runs = zip(
        _summarize_runs([record.quantity for record in records], indexes),
        _summarize_runs([record.cost for record in records], indexes),
        _summarize_runs([record.cost * record.quantity for record in records], indexes),
        strict=True,
    )
    return {
        index
        for (index, volume_runs), (_, cost_runs), (_, weighted_runs) in all_runs
        for volume, cost, weighted in zip(volume_runs, cost_runs, weighted_runs, strict=True)
        if volume.row_count > 1
        and volume.total == records[index].quantity != 0
        and is_mean(records[index].cost, [cost, Run(weighted.total / volume.total, 1)])
    }


def is_sum(cost: Decimal, runs: Iterable[Run], min_count: int = 2) -> bool:
    """Each term may have been rounded for display."""
    return any(
        count >= min_count
        and abs(total - cost) <= min(_get_precision(cost, total) * count / 2, abs(total) / 100)
        for total, count in runs
    )


def is_mean(cost: Decimal, runs: Iterable[Run]) -> bool:
    return any(count and abs(total / count - cost) <= _TOLERANCE for total, count in runs)


def _get_precision(*amounts: Decimal) -> Decimal:
    return Decimal(1) if all(amount == int(amount) for amount in amounts) else _TOLERANCE


def _summarize_runs(costs: Sequence[Decimal], indexes: Collection[int]) -> Iterator[tuple[int, list[Run]]]:
    """Yield each of `indexes` with the run of other rows before it, the run after it, and all other rows."""
    if not indexes:
        return
    bounds = [-1, *sorted(indexes), len(costs)]
    runs = [Run(sum(costs[start + 1 : end], Decimal(0)), end - start - 1) for start, end in pairwise(bounds)]
    whole = Run(sum((run.total for run in runs), Decimal(0)), len(costs) - len(indexes))
    for index, (before, after) in zip(bounds[1:-1], pairwise(runs), strict=True):
        yield index, [before, after, whole]
