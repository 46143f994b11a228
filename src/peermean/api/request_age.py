"""The header by which a client dates a submission or withdrawal back to the start of its command.

A command first resolves a session's prefix, which waits for a paused node or for a light member's lock. The
header is a duration, so the two clocks need not agree.
"""

import re
import time
from typing import Any

from peermean.errors import InvalidInputError

REQUEST_AGE_HEADER = "Peermean-Request-Age-Ms"


def parse_request_age(value: str | None) -> int:
    """Return the header's `value` in nanoseconds, or 0 without the header."""
    if value is not None and not re.fullmatch("[0-9]{1,9}", value):
        raise InvalidInputError(f"{REQUEST_AGE_HEADER} must have 1 to 9 digits, got {value[:80]!r}")
    return int(value or 0) * 10**6


def format_request_age(start_seconds: float) -> str:
    """Return the header's value for a command that began at the monotonic time `start_seconds`."""
    return str(int(1000 * (time.monotonic() - start_seconds)))


class RequestAgeTracer:
    """An httpx `trace` extension. It adds the time of the TCP handshake, which the node cannot see."""

    def __init__(self, start_seconds: float) -> None:
        self._start_seconds = start_seconds
        self._age = format_request_age(start_seconds)

    def handle_event(self, name: str, details: dict[str, Any]) -> None:
        if name == "connection.connect_tcp.complete":
            self._age = format_request_age(self._start_seconds)
        elif name == "http11.send_request_headers.started":
            headers, header_name = details["request"].headers, REQUEST_AGE_HEADER.encode()
            headers[:] = [
                (key, self._age.encode() if key == header_name else value) for key, value in headers
            ]

    async def handle_async_event(self, name: str, details: dict[str, Any]) -> None:
        self.handle_event(name, details)
