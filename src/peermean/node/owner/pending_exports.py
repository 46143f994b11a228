"""Stores the rows that a waiting standing rule has read, because a later export may lack them."""

from collections.abc import Container
from typing import NamedTuple

import msgspec

from peermean.files.costs.submissions import ParsedFile
from peermean.files.previews import ReadReport
from peermean.statistics.submission import Submission
from peermean.storage.store import Store

_KEY_PREFIX = "node/pending-exports/"


class _PendingExport(NamedTuple):
    rule_digest: bytes
    encoded_submission: bytes
    report: ReadReport


class PendingExportStore:
    """Holds one export per session. `rule_digest` covers the rule and the terms under which it was read."""

    def __init__(self, store: Store) -> None:
        self._store = store

    def save_export(self, session_id: str, rule_digest: bytes, parsed: ParsedFile) -> None:
        value = msgspec.msgpack.encode(
            _PendingExport(rule_digest, parsed.submission.to_bytes(), parsed.report)
        )
        if self._store.read(_KEY_PREFIX + session_id) != value:
            self._store.write(_KEY_PREFIX + session_id, value)

    def has_export(self, session_id: str) -> bool:
        return self._store.read(_KEY_PREFIX + session_id) is not None

    def read_export(self, session_id: str, rule_digest: bytes) -> ParsedFile | None:
        if (stored := self._store.read(_KEY_PREFIX + session_id)) is None:
            return None
        export = msgspec.msgpack.decode(stored, type=_PendingExport)
        if export.rule_digest != rule_digest:
            return None
        return ParsedFile(Submission.from_bytes(export.encoded_submission), export.report)

    def delete_other_exports(self, session_ids: Container[str]) -> None:
        for key in self._store.list_keys(_KEY_PREFIX):
            if key.removeprefix(_KEY_PREFIX) not in session_ids:
                self._store.delete_prefix(key)
