"""Recent evidence that two processes run with the key of one member (journal/silent-links.md).

Each process has a random incarnation. A node keeps its link to one incarnation of a peer for as long as that
answers, and refuses any other. So a second process disturbs the first only if that stops answering.
"""

import logging
import time
from collections.abc import Collection

from peermean.membership.roster import FAULT_BOUND

RETENTION_SECONDS = 60.0

logger = logging.getLogger(__name__)


class KeyConflicts:
    def __init__(self, own_name: str) -> None:
        self.neighbor_names: Collection[str] = ()
        """A report about this member's own key needs more than F of them."""
        self._own_name = own_name
        self._conflict_times: dict[str, float] = {}
        self._report_times: dict[str, float] = {}
        self._refusal_times: dict[str, float] = {}

    @property
    def is_refused(self) -> bool:
        """Whether the neighbors refuse this process because they are linked to another."""
        return len(_list_recent_names(self._refusal_times)) > FAULT_BOUND

    def list_duplicate_members(self) -> list[str]:
        return _list_recent_names(self._conflict_times)

    def record_conflict(self, name: str) -> None:
        if name not in self.list_duplicate_members():
            level = logging.ERROR if name == self._own_name else logging.WARNING
            logger.log(level, "two nodes run with one key", extra={"member": name})
        self._conflict_times[name] = time.monotonic()

    def record_report(self, reporter_name: str, is_refusal: bool) -> None:
        """Note that a peer has seen another process with this member's key."""
        if reporter_name in self.neighbor_names:
            self._report_times[reporter_name] = time.monotonic()
            if is_refusal:
                self._refusal_times[reporter_name] = time.monotonic()
            if len(_list_recent_names(self._report_times)) > FAULT_BOUND:
                self.record_conflict(self._own_name)

    def record_admission(self, peer_name: str) -> None:
        self._refusal_times.pop(peer_name, None)


def _list_recent_names(times: dict[str, float]) -> list[str]:
    return sorted(name for name, seconds in times.items() if time.monotonic() - seconds < RETENTION_SECONDS)
