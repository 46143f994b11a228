"""The store's copy of each amendment, without which a lost file would undo it and all later ones."""

import msgspec

from peermean.membership.roster import Roster, RosterDocument
from peermean.node.roster_watcher import RosterWatcher
from peermean.storage.store import Store

SUCCESSOR_PREFIX = "node/roster-successor/"
"""Per roster ID, the next version."""


class RosterCopyStore:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._stored_ids: set[bytes] = set()

    def synchronize_watcher(self, watcher: RosterWatcher) -> None:
        """Extend the chain of `watcher` with the stored successors, and store its new versions."""
        while stored := self._read_successor(watcher.rosters[-1].roster_id):
            watcher.extend_chain(Roster(msgspec.msgpack.decode(stored, type=RosterDocument)))
        for roster in watcher.rosters:
            if roster.version > 1 and roster.roster_id not in self._stored_ids:
                previous_id, encoded = roster.draft.previous_id, msgspec.msgpack.encode(roster.document)
                if self._read_successor(previous_id) != encoded:
                    self._store.write(SUCCESSOR_PREFIX + previous_id.hex(), encoded)
                self._stored_ids.add(roster.roster_id)

    def _read_successor(self, roster_id: bytes) -> bytes | None:
        """The key is never archived, so an unreadable archive must not fail the lookup."""
        key = SUCCESSOR_PREFIX + roster_id.hex()
        return self._store.read(key) if self._store.has_recent_key(key) else None
