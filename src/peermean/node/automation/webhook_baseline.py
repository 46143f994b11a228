"""Decides from the neighbors' inventories which sessions are too old for a webhook event.

An outcome has no time, and a node that was down or lost its disk dates an old session by its fetch. So a new
URL stores the first 2F + 1 inventories of each roster version. F + 1 of them, of which one is honest, decide
whether a session had finished by then.
"""

from collections.abc import Iterable

import msgspec

from peermean.membership.roster import FAULT_BOUND
from peermean.node.runtime.engines import RosterEngine
from peermean.protocol.core.frames import Inventory
from peermean.protocol.sessions.registry import SessionRecord
from peermean.storage.store import Store

_INVENTORY_COUNT = 2 * FAULT_BOUND + 1


class _Progress(msgspec.Struct, frozen=True):
    """The part of an inventory that the store keeps."""

    announcement_counts: dict[int, int]
    unfinished_ids: frozenset[bytes]

    def has_finished(self, record: SessionRecord) -> bool:
        return _has_announcement(self, record) and record.session_id not in self.unfinished_ids


class WebhookBaseline:
    """It is empty for a roster version that was installed after the URL was configured."""

    def __init__(self, store: Store, key: str) -> None:
        self._store = store
        self._key = key
        self._finished_ids: set[str] = set()
        stored = store.read(key)
        self._progress_by_version = (
            msgspec.msgpack.decode(stored, type=dict[int, dict[int, _Progress]]) if stored else {}
        )

    def add_versions(self, versions: Iterable[RosterEngine]) -> None:
        self._progress_by_version = {version.roster.version: {} for version in versions}
        self._save_progress()

    def record_inventories(self, versions: Iterable[RosterEngine]) -> bool:
        """Return whether the baseline is complete."""
        is_complete = True
        for version in versions:
            if (progress := self._progress_by_version.get(version.roster.version)) is None:
                continue
            for peer, inventory in version.engine.lifecycle.catch_up.peer_inventories.items():
                if peer not in progress and len(progress) < _INVENTORY_COUNT:
                    unfinished_ids = frozenset(inventory.open_ids + inventory.closed_ids)
                    progress[peer] = _Progress(inventory.announcement_counts, unfinished_ids)
                    self._save_progress()
            is_complete &= len(progress) == _INVENTORY_COUNT
        return is_complete

    def has_finished(self, version: RosterEngine, session_id: str) -> bool | None:
        """Return whether the session had finished before, or None if too few neighbors have reported."""
        if (progress := self._progress_by_version.get(version.roster.version)) is None:
            return False
        if session_id in self._finished_ids:
            return True
        record = _read_record(version, session_id)
        votes = [item.has_finished(record) for item in progress.values()]
        if votes.count(True) > FAULT_BOUND:
            self._finished_ids.add(session_id)
            return True
        return False if votes.count(False) > FAULT_BOUND else None

    def _save_progress(self) -> None:
        self._store.write(self._key, msgspec.msgpack.encode(self._progress_by_version))
        self._store.call_when_durable(lambda: None)  # Otherwise the write waits for the next commit.


def is_open_at_neighbors(version: RosterEngine, session_id: str) -> bool:
    """A node that catches up has a session as `open` until it fetches the close or the outcome."""
    record = _read_record(version, session_id)
    inventories = version.engine.lifecycle.catch_up.peer_inventories.values()
    if sum(record.session_id in item.open_ids for item in inventories) > FAULT_BOUND:
        return True
    return len(inventories) > FAULT_BOUND and not any(
        _has_announcement(item, record) and record.session_id not in item.open_ids for item in inventories
    )


def _has_announcement(report: Inventory | _Progress, record: SessionRecord) -> bool:
    return record.sequence < report.announcement_counts.get(record.organizer, 0)


def _read_record(version: RosterEngine, session_id: str) -> SessionRecord:
    return version.engine.lifecycle.registry.read_required_record(bytes.fromhex(session_id))
