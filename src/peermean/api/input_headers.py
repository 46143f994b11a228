"""The headers of a submission or withdrawal. They are no query parameters, which an older node refuses."""

import re
from collections.abc import Mapping
from typing import NamedTuple, Self
from urllib.parse import quote, unquote

from peermean.errors import InvalidInputError

FILE_NAME_HEADER = "Peermean-File-Name"
REQUESTED_AT_HEADER = "Peermean-Requested-At"
"""Of a 202 response. It tells the caller's request from a later one in the session's status."""
MAX_FILE_NAME_LENGTH = 255
_WAIT_PREFERENCE = re.compile(r"(?:^|,)\s*wait\s*=\s*([^,;\s]*)", re.IGNORECASE)


class InputHeaders(NamedTuple):
    wait_seconds: float | None = None
    """From `Prefer: wait=N` (RFC 7240). With it, a request that is not committed by then gets 202."""
    file_name: str | None = None

    @classmethod
    def parse(cls, headers: Mapping[str, str]) -> Self:
        match = _WAIT_PREFERENCE.search(headers.get("Prefer", ""))
        if match and not re.fullmatch(r"[0-9]{1,9}(\.[0-9]{1,3})?", match[1]):
            raise InvalidInputError(f"wait in Prefer must be a number of seconds, got {match[1][:80]!r}")
        name = headers.get(FILE_NAME_HEADER, "").encode(errors="replace")
        return cls(float(match[1]) if match else None, unquote(name)[:MAX_FILE_NAME_LENGTH] or None)

    def format(self) -> dict[str, str]:
        if self.wait_seconds is not None and not self.wait_seconds >= 0:
            raise InvalidInputError(f"wait_seconds must not be negative, got {self.wait_seconds}")
        headers = {} if self.wait_seconds is None else {"Prefer": f"wait={min(self.wait_seconds, 1e8):.3f}"}
        return headers | (
            {FILE_NAME_HEADER: quote(self.file_name, errors="replace")} if self.file_name else {}
        )
