"""The latest request of a light member's owner to each session, until the outcome has settled its locks."""

import time

import msgspec

from peermean.light.store import LightStore
from peermean.protocol.sessions.request_rules import create_overtaken_error

_PREFIX = "light/unsettled/"


class _Request(msgspec.Struct, array_like=True):
    start_time: int = 0
    """When its command began, in Unix nanoseconds."""
    may_be_outdated: bool = False
    """Whether another copy of the store was noticed after the latest committed request."""


class UnsettledRequests:
    def __init__(self, store: LightStore) -> None:
        self._store = store

    def list_sessions(self) -> list[str]:
        return [key.removeprefix(_PREFIX) for key in self._store.list_keys(_PREFIX)]

    def has_request(self, session_id: str) -> bool:
        return self._store.read(_PREFIX + session_id) is not None

    def may_be_outdated(self, session_id: str) -> bool:
        return self._read_request(session_id).may_be_outdated

    def check_order(self, session_id: str, start_time: int) -> None:
        """Raise ConflictError if a later command has overtaken one that began at `start_time`.

        A stored time in the future shows only that the clock was set back.
        """
        if start_time < self._read_request(session_id).start_time <= time.time_ns():
            raise create_overtaken_error(session_id)

    def record_start(self, session_id: str, start_time: int) -> None:
        self._update_request(session_id, start_time=start_time)

    def record_automatic_request(self, session_id: str) -> None:
        """It has no start time, because it overtakes no manual request."""
        self._update_request(session_id)

    def record_commit(self, session_id: str) -> None:
        self._update_request(session_id, may_be_outdated=False)

    def mark_all_outdated(self) -> None:
        for session_id in self.list_sessions():
            self._update_request(session_id, may_be_outdated=True)

    def delete_request(self, session_id: str) -> None:
        self._store.delete_prefix(_PREFIX + session_id)

    def _read_request(self, session_id: str) -> _Request:
        stored = self._store.read(_PREFIX + session_id)  # Release 0.5.0 stored an empty value.
        return msgspec.msgpack.decode(stored, type=_Request) if stored else _Request()

    def _update_request(self, session_id: str, **fields: object) -> None:
        request = msgspec.structs.replace(self._read_request(session_id), **fields)
        self._store.write(_PREFIX + session_id, msgspec.msgpack.encode(request))
