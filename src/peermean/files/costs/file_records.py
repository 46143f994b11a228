"""The read options that a member's store keeps for each topic."""

from typing import Protocol

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.files.costs.saved_options import SavedOptions

_SAVED_OPTIONS_PREFIX = "node/read-options/"


class RecordStore(Protocol):
    def read(self, key: str) -> bytes | None: ...

    def write(self, key: str, value: bytes) -> None: ...

    def list_keys(self, prefix: str) -> list[str]: ...


class SavedOptionStore:
    def __init__(self, store: RecordStore) -> None:
        self._store = store

    def save_options(self, topic: str, saved: SavedOptions) -> None:
        self._store.write(_get_options_key(topic), msgspec.json.encode(saved))

    def read_saved_options(self, topic: str) -> SavedOptions | None:
        stored = self._store.read(_get_options_key(topic))
        return msgspec.json.decode(stored, type=SavedOptions) if stored else None


def _get_options_key(topic: str) -> str:
    return _SAVED_OPTIONS_PREFIX + compute_digest("read-options", topic)[:16].hex()
