"""Recognizes total and subtotal rows.

A row that names no catalog lane is a total if any cell has a total's label. Among the rows of a lane a label
is weaker evidence, because a customer may be called Total, so the amounts must confirm it.
"""

import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from decimal import Decimal
from itertools import pairwise
from statistics import multimode
from typing import NamedTuple

from peermean.files.cells import Record, normalize_text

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


def find_subtotals(records: Sequence[Record], needs_label: bool) -> tuple[set[int], list[int]]:
    """Return the indexes of the totals among one lane's `records`, and of the labels that no sum confirms.

    `Subtotal` needs no confirmation. A lane with only rows labelled `Total` keeps them as its costs. Unless
    `needs_label`, a row with more empty cells than usual is a total if it is the sum of two or more rows.
    """
    costs = [record.cost for record in records]
    labels = {index: record.label for index, record in enumerate(records) if record.label}
    indexes = {index for index, label in labels.items() if _CERTAIN_LABEL.fullmatch(normalize_text(label))}
    if len(labels) == len(records):
        return indexes, []
    indexes |= {
        index
        for index, runs in _summarize_runs(costs, labels)
        if is_sum(costs[index], runs, min_count=1) or _is_mean(costs[index], runs)
    }
    contradicted_indexes = [index for index in labels if index not in indexes]
    if not needs_label:
        usual_count = min(multimode(record.empty_cell_count for record in records if not record.label))
        sparse = {index for index, record in enumerate(records) if record.empty_cell_count > usual_count}
        all_runs = _summarize_runs(costs, sparse.union(labels))
        indexes |= {index for index, runs in all_runs if is_sum(costs[index], runs)}
    return indexes, contradicted_indexes


def is_sum(cost: Decimal, runs: Iterable[Run], min_count: int = 2) -> bool:
    """Each term may have been rounded for display."""
    return any(
        count >= min_count and abs(total - cost) <= min(_TOLERANCE * count / 2, abs(total) / 100)
        for total, count in runs
    )


def _is_mean(cost: Decimal, runs: Iterable[Run]) -> bool:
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
