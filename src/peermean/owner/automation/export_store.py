"""Stores which export each automatic input has come from, so that a restart changes no decision."""

import os.path
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from peermean.api.config import StandingSubmission
from peermean.crypto.hashing import compute_digest
from peermean.files.costs.submissions import ParsedFile
from peermean.files.previews import ReadReport
from peermean.owner.automation.export_decisions import SubmittedExport
from peermean.owner.automation.export_files import ExportOutline
from peermean.owner.sessions import MemberStore
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.submission import Submission

_SUBMITTED_PREFIX = "node/submitted-exports/"
_LATEST_USE_PREFIX = "node/latest-export-use/"
_PENDING_PREFIX = "node/pending-exports/"
_OBSOLETE_PREFIXES = "node/exported-loads/", "node/exported-load-uses/"
"""Release 0.5.0 stored the single loads of rolling exports."""


class ExportUse(NamedTuple):
    """A topic's latest submitted export. Release 0.5.0 stored another digest, which matches no file."""

    file_digest: bytes
    session_id: str
    outline: ExportOutline


class _PendingExport(NamedTuple):
    rule_digest: bytes
    encoded_submission: bytes
    report: ReadReport


class ExportStore:
    def __init__(self, store: MemberStore) -> None:
        self._store = store

    def save_export(
        self, topic: str, session_id: str, export: SubmittedExport, outline: ExportOutline
    ) -> None:
        self._store.write(_SUBMITTED_PREFIX + session_id, msgspec.msgpack.encode(export))
        use = ExportUse(export.summary.file_digest, session_id, outline)
        self._store.write(_get_use_key(topic), msgspec.msgpack.encode(use))
        self._store.delete_prefix(_PENDING_PREFIX + session_id)

    def mark_overridden(self, session_id: str) -> None:
        """Record a manual submission. The period lock has that flag too, but a refusal releases it."""
        if export := self.read_export(session_id):
            overridden = msgspec.structs.replace(export, is_overridden=True)
            self._store.write(_SUBMITTED_PREFIX + session_id, msgspec.msgpack.encode(overridden))

    def is_export_lost(self, session_id: str) -> bool:
        return bool(self._store.list_lost_keys(_SUBMITTED_PREFIX + session_id))

    def read_export(self, session_id: str) -> SubmittedExport | None:
        stored = self._store.read(_SUBMITTED_PREFIX + session_id)
        return msgspec.msgpack.decode(stored, type=SubmittedExport) if stored else None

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

    def delete_exports(self, is_counted: Callable[[str], bool]) -> None:
        """Delete the records of each session whose ID satisfies `is_counted`."""
        for prefix in (_SUBMITTED_PREFIX, _PENDING_PREFIX):
            for key in self._store.list_keys(prefix):
                if is_counted(key.removeprefix(prefix)):
                    self._store.delete_prefix(key)
        for prefix in filter(self._store.list_keys, _OBSOLETE_PREFIXES):
            self._store.delete_prefix(prefix)


def _compute_rule_digest(rule: StandingSubmission, terms: SessionSpec) -> bytes:
    file = os.path.normpath(rule.file)  # It has `..` if the path of the configuration file does.
    selection = msgspec.json.encode([file, rule.read_options], enc_hook=str, order="sorted")
    return compute_digest("standing rule", selection, encode_spec(terms))


def _get_use_key(topic: str) -> str:
    return _LATEST_USE_PREFIX + compute_digest("topic", topic)[:16].hex()
