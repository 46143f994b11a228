"""Recognizes total and subtotal rows.

A row that names no catalog lane is a total if any cell has a total's label. Among the rows of a lane a label
is weaker evidence, because a customer may be called Total, so the amounts must confirm it.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from decimal import Decimal

from peermean.files.cells import normalize_text

_CERTAIN = r"(?:sub|grand)[ -]?totals?|zwischensumme|gesamtergebnis|sous-total|total général|subtotaal"
_WORD = rf"(?:{_CERTAIN}|totals?|totale|totaal|sum|summe|suma|gesamt|razem|average|avg|mean)"
_KEYWORD = re.compile(r"tota|sum|gesamt|razem|average|avg|mean")
_CERTAIN_LABEL = re.compile(rf"(?:.*\W)?(?:{_CERTAIN})(?:\W.*)?")
_LABEL = re.compile(rf"\W*(?:.*\s)?{_WORD}\W*|\W*{_WORD}(?:\s?[:(]|\s(?:for|of)\s|\s\S+-\S).*")
_LEADING_LABEL = re.compile(rf"\W*{_WORD}\s.*")
_MAX_LABEL_LENGTH = 200
_TOLERANCE = Decimal("0.01")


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


def is_certain_label(label: str) -> bool:
    return bool(_CERTAIN_LABEL.fullmatch(normalize_text(label)))


def summarize_runs(
    costs: Sequence[Decimal], is_candidate: Sequence[bool]
) -> Iterator[list[tuple[Decimal, int]]]:
    """Yield, for each candidate, the sum and count of the ordinary rows before it, after it, and in all."""
    runs = [(Decimal(0), 0)]
    for cost, starts_run in zip(costs, is_candidate, strict=True):
        if starts_run:
            runs.append((Decimal(0), 0))
        else:
            runs[-1] = (runs[-1][0] + cost, runs[-1][1] + 1)
    whole = (sum((total for total, _ in runs), Decimal(0)), sum(count for _, count in runs))
    for index in range(len(runs) - 1):
        yield [runs[index], runs[index + 1], whole]


def is_sum(cost: Decimal, runs: Iterable[tuple[Decimal, int]], min_count: int = 1) -> bool:
    """Each term may have been rounded for display."""
    return any(count >= min_count and abs(total - cost) <= _TOLERANCE * count / 2 for total, count in runs)


def is_mean(cost: Decimal, runs: Iterable[tuple[Decimal, int]]) -> bool:
    return any(count and abs(total / count - cost) <= _TOLERANCE for total, count in runs)
