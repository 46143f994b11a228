"""Stores the order of this member's requests to the sessions of one topic and period."""

from collections.abc import Iterable

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.storage.store import Store

_KEY_PREFIX = "node/request-order/"


class RequestOrder:
    """`normalized_name` is a result of `normalize_session_name`."""

    def __init__(self, store: Store) -> None:
        self._store = store

    def record_request(self, normalized_name: str, session_id: str) -> None:
        session_ids = self._read_session_ids(normalized_name)
        if session_ids[-1:] != [session_id]:
            session_ids = [*(key for key in session_ids if key != session_id), session_id]
            self._store.write(_get_key(normalized_name), msgspec.json.encode(session_ids))

    def find_latest_session(self, normalized_name: str, session_ids: Iterable[str]) -> str | None:
        """Return the one with the latest recorded request, or else the last of `session_ids`."""
        ranks = {key: rank for rank, key in enumerate(self._read_session_ids(normalized_name))}
        return max(reversed(list(session_ids)), key=lambda key: ranks.get(key, -1), default=None)

    def _read_session_ids(self, normalized_name: str) -> list[str]:
        return msgspec.json.decode(self._store.read(_get_key(normalized_name)) or b"[]", type=list[str])


def _get_key(normalized_name: str) -> str:
    return _KEY_PREFIX + compute_digest("period", normalized_name)[:16].hex()
