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
_LOAD_USE_PREFIX = "node/exported-load-uses/"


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

    def save_loads(self, session_id: str, loads_id: str, loads: bytes) -> None:
        """Store `loads` for as long as `session_id` needs them. `compute_loads_id` gives `loads_id`."""
        if not loads:
            self._store.delete_prefix(_LOADS_PREFIX + loads_id)
            return
        for key, value in (
            (f"{_LOAD_USE_PREFIX}{session_id}/{loads_id}", b""),
            (_LOADS_PREFIX + loads_id, loads),
        ):
            if self._store.read(key) != value:
                self._store.write(key, value)

    def read_loads(self, loads_id: str) -> bytes:
        return self._store.read(_LOADS_PREFIX + loads_id) or b""

    def delete_loads(self, has_released_loads: Callable[[str], bool]) -> None:
        """Delete the loads that every session that has saved them has released."""
        needed_keys = set()
        for key in self._store.list_keys(_LOAD_USE_PREFIX):
            session_id, _, loads_id = key.removeprefix(_LOAD_USE_PREFIX).partition("/")
            if has_released_loads(session_id):
                self._store.delete_prefix(key)
            else:
                needed_keys.add(_LOADS_PREFIX + loads_id)
        for key in set(self._store.list_keys(_LOADS_PREFIX)) - needed_keys:
            self._store.delete_prefix(key)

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
        for prefix in (_SUBMITTED_PREFIX, _PENDING_PREFIX):
            for key in self._store.list_keys(prefix):
                if is_session_finished(key.removeprefix(prefix)):
                    self._store.delete_prefix(key)


def compute_loads_id(rule: StandingSubmission, terms: SessionSpec, period: str) -> str:
    """The sessions of one period share their loads, so one that replaces a refused session has them too."""
    return compute_digest("exported loads", _compute_rule_digest(rule, terms), period).hex()


def _compute_rule_digest(rule: StandingSubmission, terms: SessionSpec) -> bytes:
    file = os.path.normpath(rule.file)  # It has `..` if the path of the configuration file does.
    selection = msgspec.json.encode([file, rule.read_options], enc_hook=str, order="sorted")
    return compute_digest("standing rule", selection, encode_spec(terms))


def _get_use_key(topic: str) -> str:
    return _LATEST_USE_PREFIX + compute_digest("topic", topic)[:16].hex()
