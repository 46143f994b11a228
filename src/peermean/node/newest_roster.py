"""The store's copy of the newest roster version, without which a lost file would undo amendments."""

import msgspec

from peermean.membership.roster import Roster, RosterDocument
from peermean.node.roster_watcher import RosterWatcher
from peermean.storage.store import Store

_KEY = "node/newest-roster"


class _Record(msgspec.Struct, frozen=True):
    document: RosterDocument
    earlier_ids: frozenset[bytes]
    """A directory that ends with any other roster, such as another alliance's, takes precedence."""


class NewestRosterStore:
    def __init__(self, store: Store) -> None:
        self._store = store
        stored = store.read(_KEY)
        self._record = msgspec.msgpack.decode(stored, type=_Record) if stored else None

    def synchronize_watcher(self, watcher: RosterWatcher) -> None:
        """Give `watcher` the stored version if it ends with an earlier one, or else store its newest."""
        *earlier_rosters, newest = watcher.rosters
        record = self._record
        if record is not None and newest.roster_id in record.earlier_ids:
            watcher.restart_chain(Roster(record.document))
        elif newest.version > 1 and (record is None or newest.document != record.document):
            earlier_ids = frozenset(item.draft.previous_id for item in watcher.rosters)
            if record is not None and any(item.document == record.document for item in earlier_rosters):
                earlier_ids |= record.earlier_ids
            self._record = _Record(newest.document, earlier_ids)
            self._store.write(_KEY, msgspec.msgpack.encode(self._record))
