"""Keeps the distrust of liars across restarts. Each one that is lost can make mixing fail again."""

import msgspec

from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import PeerMemory
from peermean.protocol.liveness.failure_rules import MAX_TIMEOUT_SESSION_COUNT

LIARS_KEY = "liars"


class LiarStore:
    """Loads the stored liars into `memory`. Their session counts are those of the last change of the set."""

    def __init__(self, host: Host, memory: PeerMemory) -> None:
        self._host = host
        self._distrusted_members = memory.distrusted_members
        stored = host.read(LIARS_KEY)
        self._saved_liars = msgspec.msgpack.decode(stored, type=dict[int, int]) if stored else {}
        self._distrusted_members.update(self._saved_liars)

    def save_changes(self) -> None:
        """Store the members that blame has named, but not those that only missed a timeout."""
        liars = {
            member: session_count
            for member, session_count in self._distrusted_members.items()
            if session_count > MAX_TIMEOUT_SESSION_COUNT
        }
        if liars.keys() != self._saved_liars.keys():
            self._saved_liars = liars
            self._host.write(LIARS_KEY, encode(liars))
