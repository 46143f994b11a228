"""The store's copy of each amendment, without which a lost file would undo it and all later ones."""

import msgspec

from peermean.membership.amendments import apply_decision
from peermean.membership.decisions import RosterDecision
from peermean.membership.roster import Roster, RosterDocument, compute_roster_id
from peermean.node.runtime.host import get_key_prefix
from peermean.node.runtime.roster_watcher import RosterWatcher
from peermean.protocol.liveness.progress_record import Progress
from peermean.storage.store import Store
from peermean.store_keys import OWN_KEY

SUCCESSOR_PREFIX = "node/roster-successor/"
"""Per roster ID, the next version. That of the chain is only its decision, unless it is the first."""

_copy_decoder = msgspec.msgpack.Decoder(RosterDocument | RosterDecision)


class RosterCopyStore:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._stored_ids: set[bytes] = set()

    def synchronize_watcher(self, watcher: RosterWatcher) -> None:
        """Extend the chain of `watcher` with the stored successors, and store its new versions."""
        if not self._stored_ids and (original := self._find_original(watcher.rosters[0])):
            watcher.replace_chain(original)
        while stored := self._read_successor(watcher.rosters[-1].roster_id):
            copy = _copy_decoder.decode(stored)
            watcher.extend_chain(
                Roster(copy)
                if isinstance(copy, RosterDocument)
                else apply_decision(watcher.rosters[-1], copy)
            )
        for roster in watcher.rosters:
            if roster.version > 1 and roster.roster_id not in self._stored_ids:
                decision = None if roster is watcher.rosters[0] else roster.document.decision
                previous_id, encoded = (
                    roster.draft.previous_id,
                    msgspec.msgpack.encode(decision or roster.document),
                )
                if self._read_successor(previous_id) != encoded:
                    self._store.write(SUCCESSOR_PREFIX + previous_id.hex(), encoded)
                self._stored_ids.add(roster.roster_id)

    def delete_copy(self, roster: Roster) -> None:
        self._store.delete_prefix(SUCCESSOR_PREFIX + roster.draft.previous_id.hex())

    def _find_original(self, first_roster: Roster) -> Roster | None:
        """Return the copy of which `first_roster` is an altered form. No predecessor verifies that file.

        The copy is the original if its neighbors have run it, or if the file's seed signature signs its
        draft. A copy lists its signers' keys, unless it has changed them.
        """
        draft, signature = first_roster.draft, first_roster.document.seed_signature
        for key in self._store.list_recent_keys(SUCCESSOR_PREFIX) if first_roster.version > 1 else ():
            document = _copy_decoder.decode(self._store.read(key) or b"")
            if (
                isinstance(document, RosterDocument)
                and (document.seed_signature == signature or document.draft == draft)
                and compute_roster_id(document) != first_roster.roster_id
            ):
                copy = Roster(document)
                if self._has_passed_check(copy) or (
                    copy.draft != draft
                    and copy.verify_approval(copy.draft, copy.draft.seed_signers, signature)
                ):
                    return copy
        return None

    def _has_passed_check(self, roster: Roster) -> bool:
        """Return whether a quorum of witnesses has answered this member under the ID of `roster`."""
        stored = self._store.read(get_key_prefix(roster) + OWN_KEY)
        return stored is not None and bool(msgspec.msgpack.decode(stored, type=Progress).epoch)

    def _read_successor(self, roster_id: bytes) -> bytes | None:
        """The key is never archived, so an unreadable archive must not fail the lookup."""
        key = SUCCESSOR_PREFIX + roster_id.hex()
        return self._store.read(key) if self._store.has_recent_key(key) else None
