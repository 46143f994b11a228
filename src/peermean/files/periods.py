"""Orders the periods of a topic. A period is free text, such as `2027-01`, `Q1 2027` or `Jan`."""

import re
from collections.abc import Iterable, Sequence
from hashlib import blake2s

_FORMAT_DIGEST_SIZE = 8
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
    if not has_date_order(periods):
        return list(range(len(periods)))
    return sorted(range(len(periods)), key=lambda index: compute_sort_key(periods[index]))


def has_date_order(periods: Iterable[str]) -> bool:
    formats = {compute_sort_key(period)[:_FORMAT_DIGEST_SIZE] for period in periods}
    return len(formats) <= 1 and b"" not in formats


def compute_period_key(period: str) -> bytes:
    """Return a key that sorts by format and then by date, or is empty without a date. Archives store it."""
    if not (date := _parse_date(period)):
        return b""
    digest = blake2s(get_period_format(period).encode(), digest_size=_FORMAT_DIGEST_SIZE).digest()
    return digest + "".join(chr(len(digits)) + digits for digits in map(str, date)).encode()


def get_period_format(period: str) -> str:
    """Return `period` with `#` for each number and month, such as `#-w#` for `2027-W05`."""
    return _COMPONENT_PATTERN.sub("#", period.casefold().strip())


def _parse_date(period: str) -> tuple[int, ...]:
    """Return the year and the smaller units of `period`, or an empty tuple if their order is unknown."""
    components = _COMPONENT_PATTERN.findall(period.casefold())
    numbers = [int(text) if text.isdigit() else _MONTHS.index(text[:3]) + 1 for text in components]
    if components and re.fullmatch(r"(19|20)[0-9]{2}(0[1-9]|1[0-2])?([0-3][0-9])?", components[0]):
        return tuple(numbers)
    if len(components) == 2 and re.fullmatch(r"(19|20)[0-9]{2}", components[1]):
        return numbers[1], numbers[0]
    return ()


def compute_sort_key(period: str) -> bytes:
    """Like `compute_period_key`, but also for `15 Jan 2027` and `Jan 15, 2027`, whose stored key is empty."""
    components = _COMPONENT_PATTERN.findall(text := period.casefold())
    if (key := compute_period_key(period)) or len(components) != 3:
        return key
    day, month = sorted(components[:2])  # Digits sort before letters.
    if not (day.isdigit() and month.isalpha() and len(components[2]) == 4):
        return key
    reordered = iter((components[2], month, day))
    return compute_period_key(_COMPONENT_PATTERN.sub(lambda _: next(reordered), text))
