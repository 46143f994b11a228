"""Stores which export each automatic input has come from, so that a restart changes no decision."""

import os.path
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from peermean.api.config import StandingSubmission
from peermean.crypto.hashing import compute_digest
from peermean.files.costs.submissions import ParsedFile
from peermean.files.previews import ReadReport
from peermean.node.automation.export_decisions import SubmittedExport
from peermean.node.automation.export_files import ExportOutline
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.submission import Submission
from peermean.storage.store import Store

_SUBMITTED_PREFIX = "node/submitted-exports/"
_LATEST_USE_PREFIX = "node/latest-export-use/"
_PENDING_PREFIX = "node/pending-exports/"
_LOADS_PREFIX = "node/exported-loads/"


class ExportUse(NamedTuple):
    file_version: bytes
    session_id: str
    outline: ExportOutline


class _PendingExport(NamedTuple):
    rule_digest: bytes
    encoded_submission: bytes
    report: ReadReport


class ExportStore:
    def __init__(self, store: Store) -> None:
        self._store = store

    def save_export(self, topic: str, session_id: str, export: SubmittedExport) -> None:
        self._store.write(_SUBMITTED_PREFIX + session_id, msgspec.msgpack.encode(export))
        use = ExportUse(export.file_version, session_id, export.summary.outline)
        self._store.write(_get_use_key(topic), msgspec.msgpack.encode(use))
        self._store.delete_prefix(_PENDING_PREFIX + session_id)

    def is_export_lost(self, session_id: str) -> bool:
        return bool(self._store.list_lost_keys(_SUBMITTED_PREFIX + session_id))

    def read_export(self, session_id: str) -> SubmittedExport | None:
        stored = self._store.read(_SUBMITTED_PREFIX + session_id)
        return msgspec.msgpack.decode(stored, type=SubmittedExport) if stored else None

    def save_loads(self, session_id: str, rule: StandingSubmission, terms: SessionSpec, loads: bytes) -> None:
        """Store the `encoded_loads` of the session's exports, which were read with `rule` and `terms`."""
        key, value = _LOADS_PREFIX + session_id, _compute_rule_digest(rule, terms) + loads
        if not loads:
            self._store.delete_prefix(key)
        elif self._store.read(key) != value:
            self._store.write(key, value)

    def read_loads(self, session_id: str, rule: StandingSubmission, terms: SessionSpec) -> bytes:
        """Return no bytes if they were read with another rule or other terms."""
        stored, digest = self._store.read(_LOADS_PREFIX + session_id), _compute_rule_digest(rule, terms)
        return stored.removeprefix(digest) if stored and stored.startswith(digest) else b""

    def read_latest_use(self, topic: str) -> ExportUse | None:
        stored = self._store.read(_get_use_key(topic))
        return msgspec.msgpack.decode(stored, type=ExportUse) if stored else None

    def has_pending_rows(self, session_id: str) -> bool:
        return self._store.read(_PENDING_PREFIX + session_id) is not None

    def read_pending_rows(
        self, session_id: str, rule: StandingSubmission, terms: SessionSpec
    ) -> ParsedFile | None:
        """Return the rows that release 0.4.0 read with `rule` and `terms`, and had yet to submit."""
        if (stored := self._store.read(_PENDING_PREFIX + session_id)) is None:
            return None
        export = msgspec.msgpack.decode(stored, type=_PendingExport)
        if export.rule_digest != _compute_rule_digest(rule, terms):
            return None
        return ParsedFile(Submission.from_bytes(export.encoded_submission), export.report)

    def delete_exports(self, is_session_finished: Callable[[str], bool]) -> None:
        for prefix in (_SUBMITTED_PREFIX, _PENDING_PREFIX, _LOADS_PREFIX):
            for key in self._store.list_keys(prefix):
                if is_session_finished(key.removeprefix(prefix)):
                    self._store.delete_prefix(key)


def _compute_rule_digest(rule: StandingSubmission, terms: SessionSpec) -> bytes:
    file = os.path.normpath(rule.file)  # It has `..` if the path of the configuration file does.
    selection = msgspec.json.encode([file, rule.read_options], enc_hook=str, order="sorted")
    return compute_digest("standing rule", selection, encode_spec(terms))


def _get_use_key(topic: str) -> str:
    return _LATEST_USE_PREFIX + compute_digest("topic", topic)[:16].hex()
