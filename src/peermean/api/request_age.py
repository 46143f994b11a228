"""The header by which a client dates a submission or withdrawal back to the start of its command.

A command first resolves a session's prefix, which waits for a paused node or for a light member's lock. The
header is a duration, so the two clocks need not agree.
"""

import re

from peermean.errors import InvalidInputError

REQUEST_AGE_HEADER = "Peermean-Request-Age-Ms"


def parse_request_age(value: str | None) -> int:
    """Return the header's `value` in nanoseconds, or 0 without the header."""
    if value is not None and not re.fullmatch("[0-9]{1,9}", value):
        raise InvalidInputError(f"{REQUEST_AGE_HEADER} must have 1 to 9 digits, got {value[:80]!r}")
    return int(value or 0) * 10**6
