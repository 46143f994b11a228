"""Searches all stored summaries for one that a submission repeats, with bounded memory (journal/archive.md).

Every archived summary is in one of the numbered, stored filters. Only the last of those changes.
"""

from collections import deque
from collections.abc import Iterator

from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.statistics.repeats.differencing import is_repeat
from peermean.statistics.repeats.repeat_filter import RepeatFilter, decode_filter

SUMMARY_PREFIX = f"{LOCK_PREFIX}summary/"
"""The session's ID follows. A key never gets a second value."""
FILTER_PREFIX = f"{LOCK_PREFIX}repeat-filter/"


def get_filter_key(number: int) -> str:
    return f"{FILTER_PREFIX}{number:08d}"


class RepeatSearch:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._recent_filter = RepeatFilter()
        self._loaded_keys: set[str] = set()
        self._resume_numbers: dict[tuple[bytes, bytes], int] = {}
        """For the arguments of the last preparation, the first stored filter that may have a repeat."""

    def prepare_search(self, session_id: bytes, summary: bytes) -> Iterator[None]:
        """Do most of the next `find_repeat` in short steps, between which the store may change."""
        number = 0
        for number, repeat_filter in self._read_filters(0):
            yield
            for key in repeat_filter.find_candidates(summary):
                yield
                if self._is_repeat(session_id, summary, key):
                    self._resume_numbers = {(session_id, summary): number}
                    return
        yield from self._load_recent_summaries()
        self._resume_numbers = {(session_id, summary): number}

    def find_repeat(self, session_id: bytes, summary: bytes) -> str | None:
        """Return the key of another session's summary that `summary` repeats."""
        keys = self._find_candidates(summary, self._resume_numbers.pop((session_id, summary), 0))
        return next((key for key in keys if self._is_repeat(session_id, summary, key)), None)

    def _find_candidates(self, summary: bytes, first_number: int) -> Iterator[str]:
        for _, repeat_filter in self._read_filters(first_number):
            yield from repeat_filter.find_candidates(summary)
        deque(self._load_recent_summaries(), maxlen=0)
        yield from self._recent_filter.find_candidates(summary)

    def _read_filters(self, number: int) -> Iterator[tuple[int, RepeatFilter]]:
        """End with the first filter that was not full, because it may have grown since it was read."""
        while stored := self._host.read(get_filter_key(number)):
            yield number, (repeat_filter := decode_filter(stored))
            if not repeat_filter.is_full:
                return
            number += 1

    def _load_recent_summaries(self) -> Iterator[None]:
        keys = self._host.list_recent_keys(SUMMARY_PREFIX)
        if len(self._recent_filter.summary_keys) > 2 * len(keys):
            self._recent_filter, self._loaded_keys = RepeatFilter(), set()
        for key in keys:
            if key not in self._loaded_keys and (summary := self._host.read(key)):
                self._recent_filter.add_summary(key, summary)
                self._loaded_keys.add(key)
                yield

    def _is_repeat(self, session_id: bytes, summary: bytes, key: str) -> bool:
        is_own = key.startswith(f"{SUMMARY_PREFIX}{session_id.hex()}/")
        return not is_own and is_repeat(summary, self._host.read(key) or b"")
