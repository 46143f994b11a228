"""Orders the periods of a topic. A period is free text, such as `2027-01`, `Q1 2027` or `Jan`."""

import re
from collections.abc import Sequence
from functools import lru_cache

_MAX_CACHED_PERIODS = 2**14
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_COMPONENT_PATTERN = re.compile(
    r"[0-9]+|(?<![a-z])(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
    r"|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)(?![a-z])"
)


def sort_period_indexes(periods: Sequence[str]) -> list[int]:
    """Return the indexes of `periods`, which are in announcement order, from the earliest to the latest.

    They are sorted by date only if all have one unambiguous format with a year. `Dec` can precede or follow
    `Jan`, so any other periods stay in announcement order.
    """
    formats, dates = set(map(_extract_format, periods)), list(map(_parse_date, periods))
    if len(formats) > 1 or not all(dates):
        return list(range(len(periods)))
    return sorted(range(len(periods)), key=dates.__getitem__)


@lru_cache(maxsize=_MAX_CACHED_PERIODS)
def _extract_format(period: str) -> str:
    return _COMPONENT_PATTERN.sub("#", period.casefold().strip())


@lru_cache(maxsize=_MAX_CACHED_PERIODS)
def _parse_date(period: str) -> tuple[int, ...]:
    """Return the year and the smaller units of `period`, or an empty tuple if their order is unknown."""
    components = _COMPONENT_PATTERN.findall(period.casefold())
    numbers = [int(text) if text.isdigit() else _MONTHS.index(text[:3]) + 1 for text in components]
    if components and re.fullmatch(r"(19|20)[0-9]{2}(0[1-9]|1[0-2])?([0-3][0-9])?", components[0]):
        return tuple(numbers)
    if len(components) == 2 and re.fullmatch(r"(19|20)[0-9]{2}", components[1]):
        return numbers[1], numbers[0]
    return ()
