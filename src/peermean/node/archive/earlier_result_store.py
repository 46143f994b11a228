"""The stored results of roster versions that did not list this member, with those rosters."""

import msgspec

from peermean.api.documents import SessionInfo
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.errors import UnavailableError
from peermean.membership.roster import Roster, RosterDocument
from peermean.protocol.core.frames import encode
from peermean.storage.store import Store

KEY_PREFIX = "archive/"
_ROSTER_PREFIX = "archive/roster/"
SESSION_PREFIX = "archive/session/"
SPEC_PREFIX = "archive/spec/"
OUTCOME_PREFIX = "archive/outcome/"


class EarlierSession(msgspec.Struct, frozen=True):
    """The certificate covers everything but `info.finished_at`, which the neighbors report."""

    info: SessionInfo
    organizer: str


class EarlierResultStore:
    """Callers verify what they add. The next fetch replaces a damaged record."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._rosters: dict[int, Roster] = {}

    def add_roster(self, roster: Roster) -> None:
        self._rosters[roster.version] = roster
        self._store.write(f"{_ROSTER_PREFIX}{roster.version}", encode(roster.document))

    def find_roster(self, version: int) -> Roster | None:
        if version not in self._rosters and (stored := self._store.read(f"{_ROSTER_PREFIX}{version}")):
            self._rosters[version] = Roster(msgspec.msgpack.decode(stored, type=RosterDocument))
        return self._rosters.get(version)

    def add_session(self, session: EarlierSession, encoded_spec: bytes, outcome: bytes) -> None:
        session = self.find_session(session.info.id) or session  # A repair keeps the finish time.
        self._store.write(SPEC_PREFIX + session.info.id, encoded_spec)
        self._store.write(OUTCOME_PREFIX + session.info.id, outcome)
        self._store.write(SESSION_PREFIX + session.info.id, encode(session))

    def remove_session(self, session_id: str) -> None:
        for prefix in (SESSION_PREFIX, SPEC_PREFIX, OUTCOME_PREFIX):
            self._store.delete_prefix(prefix + session_id)

    def find_session(self, session_id: str) -> EarlierSession | None:
        stored = self._store.read(SESSION_PREFIX + session_id)
        return msgspec.msgpack.decode(stored, type=EarlierSession) if stored else None

    def has_session(self, session_id: str) -> bool:
        keys = (prefix + session_id for prefix in (SESSION_PREFIX, SPEC_PREFIX, OUTCOME_PREFIX))
        return len(session_id) == 2 * DIGEST_SIZE and all(map(self._store.list_keys, keys))

    def list_sessions(self) -> list[SessionInfo]:
        keys = self._store.list_keys(SESSION_PREFIX)
        sessions = filter(None, (self.find_session(key.removeprefix(SESSION_PREFIX)) for key in keys))
        return sorted((session.info for session in sessions), key=lambda info: info.finished_at or 0.0)

    def read_encoded_spec(self, session_id: str) -> bytes | None:
        return self._store.read(SPEC_PREFIX + session_id)

    def read_outcome(self, session_id: str) -> bytes | None:
        if OUTCOME_PREFIX + session_id in self._store.list_lost_keys(OUTCOME_PREFIX):
            raise UnavailableError(
                f"the outcome of session {session_id} was damaged on this node's disk and is being fetched "
                "from its neighbors; retry"
            )
        return self._store.read(OUTCOME_PREFIX + session_id)
