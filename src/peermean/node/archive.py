"""The stored results of roster versions that did not list this member, with those rosters."""

import msgspec

from peermean.api.documents import SessionInfo
from peermean.membership.roster import Roster, RosterDocument
from peermean.protocol.core.frames import encode
from peermean.storage.store import Store

_ROSTER_PREFIX = "archive/roster/"
_SESSION_PREFIX = "archive/session/"


class ArchivedSession(msgspec.Struct, frozen=True):
    """The certificate covers everything but `info.finished_at`, which the neighbors report."""

    info: SessionInfo
    organizer: str


class Archive:
    """Callers verify what they add. A damaged record reads as missing, and the next fetch replaces it."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._rosters: dict[int, Roster] = {}

    def add_roster(self, roster: Roster) -> None:
        self._store.write(f"{_ROSTER_PREFIX}{roster.version}", encode(roster.document))

    def find_roster(self, version: int) -> Roster | None:
        if version not in self._rosters and (stored := self._store.read(f"{_ROSTER_PREFIX}{version}")):
            self._rosters[version] = Roster(msgspec.msgpack.decode(stored, type=RosterDocument))
        return self._rosters.get(version)

    def add_session(self, session: ArchivedSession, encoded_spec: bytes, outcome: bytes) -> None:
        self._store.write(f"archive/spec/{session.info.id}", encoded_spec)
        self._store.write(f"archive/outcome/{session.info.id}", outcome)
        self._store.write(_SESSION_PREFIX + session.info.id, encode(session))

    def find_session(self, session_id: str) -> ArchivedSession | None:
        stored = self._store.read(_SESSION_PREFIX + session_id)
        return msgspec.msgpack.decode(stored, type=ArchivedSession) if stored else None

    def list_sessions(self) -> list[SessionInfo]:
        keys = self._store.list_keys(_SESSION_PREFIX)
        sessions = filter(None, (self.find_session(key.removeprefix(_SESSION_PREFIX)) for key in keys))
        return sorted((session.info for session in sessions), key=lambda info: info.finished_at or 0.0)

    def read_encoded_spec(self, session_id: str) -> bytes | None:
        return self._store.read(f"archive/spec/{session_id}")

    def read_outcome(self, session_id: str) -> bytes | None:
        return self._store.read(f"archive/outcome/{session_id}")
