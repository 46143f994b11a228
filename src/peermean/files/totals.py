"""Recognizes total and subtotal rows.

A row that names no catalog lane is a total if any cell has a total's label. Among the rows of a lane a label
is weaker evidence, because a customer may be called Total, so the amounts must confirm it. Amounts
alone prove nothing, so sums without another sign are an error if they are too regular for a coincidence.
"""

import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from decimal import Decimal
from itertools import pairwise
from statistics import multimode
from typing import NamedTuple

from peermean.files.cells import Record, normalize_text
from peermean.files.findings import Findings
from peermean.statistics.spec import SessionSpec

TOTAL_ROW = "a total row"

_HINT = "delete the row, or set total_rows to keep"
_CERTAIN = r"(?:sub|grand)[ -]?totals?|zwischensumme|gesamtergebnis|sous-total|total général|subtotaal"
_WORD = rf"(?:{_CERTAIN}|totals?|totale|totaal|sum|summe|suma|gesamt|razem|average|avg|mean)"
_KEYWORD = re.compile(r"tota|sum|gesamt|razem|average|avg|mean")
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
    if any(not lanes[lane][index].label for lane, (indexes, _) in results.items() for index in indexes):
        # A report with unlabelled subtotals also has them under groups of one row.
        results = {index: _find_subtotals(records, False, 1) for index, records in candidates.items()}
    for lane_index, (indexes, contradicted_indexes) in results.items():
        lane, records = spec.lane_names[lane_index], lanes[lane_index]
        for record in (records[index] for index in contradicted_indexes):
            problem = f"the row has the label {record.label!r}, but {record.cost:f} is not the total"
            findings.reject_records([record], lane, f"{problem} of the lane's other rows; {_HINT}")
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
    sums = {
        index: result
        for index, result in results.items()
        if result and not _has_own_load_id(result[0], lanes[index])
    }
    for index, (record, term_count) in sums.items():
        if term_count > 2 or 2 * len(sums) >= len(results):
            problem = f"{record.cost:f} is the sum of {term_count} adjacent rows, so it may be a subtotal"
            findings.reject_records([record], spec.lane_names[index], f"{problem}; {_HINT}")


def _has_own_load_id(record: Record, records: Sequence[Record]) -> bool:
    """The length tells a load number from a subtotal's count of loads."""
    load_ids = {other.load_id for other in records if other is not record}
    return record.load_id not in load_ids and len(record.load_id) in map(len, load_ids)


def _find_unmarked_sum(records: Sequence[Record]) -> tuple[Record, int] | None:
    """Return a record that is the sum of all records before it or after it, and their count."""
    max_total = 2 * max(record.cost for record in records)
    for ordered in (records, reversed(records)):
        total, count = Decimal(0), 0
        for record in ordered:
            if total > max_total:
                break
            if is_sum(record.cost, [Run(total, count)]):
                return record, count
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
    indexes |= {
        index
        for index, runs in _summarize_runs(costs, labels)
        if is_sum(costs[index], runs, min_count=1) or is_mean(costs[index], runs)
    }
    contradicted_indexes = [index for index in labels if index not in indexes]
    if not needs_label:
        usual_count = min(multimode(record.empty_cell_count for record in records if not record.label))
        sparse = {index for index, record in enumerate(records) if record.empty_cell_count > usual_count}
        all_runs = _summarize_runs(costs, sparse.union(labels))
        indexes |= {index for index, runs in all_runs if is_sum(costs[index], runs, min_count)}
    return indexes, contradicted_indexes


def is_sum(cost: Decimal, runs: Iterable[Run], min_count: int = 2) -> bool:
    """Each term may have been rounded for display."""
    return any(
        count >= min_count and abs(total - cost) <= min(_TOLERANCE * count / 2, abs(total) / 100)
        for total, count in runs
    )


def is_mean(cost: Decimal, runs: Iterable[Run]) -> bool:
    return any(count and abs(total / count - cost) <= _TOLERANCE for total, count in runs)


def _summarize_runs(costs: Sequence[Decimal], indexes: Collection[int]) -> Iterator[tuple[int, list[Run]]]:
    """Yield each of `indexes` with the run of other rows before it, the run after it, and all other rows."""
    if not indexes:
        return
    bounds = [-1, *sorted(indexes), len(costs)]
    runs = [Run(sum(costs[start + 1 : end], Decimal(0)), end - start - 1) for start, end in pairwise(bounds)]
    whole = Run(sum((run.total for run in runs), Decimal(0)), len(costs) - len(indexes))
    for index, (before, after) in zip(bounds[1:-1], pairwise(runs), strict=True):
        yield index, [before, after, whole]
