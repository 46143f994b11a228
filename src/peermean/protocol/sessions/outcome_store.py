"""Stores an outcome without its announcement and its history, which the member has under their own keys."""

import msgspec
from msgspec.structs import replace

from peermean.frozen.histories import add_version2_prices, is_version2_history
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import Host
from peermean.protocol.instance.certificate import ResultCertificate
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.sessions.history import HistoryRecord, HistoryStore
from peermean.protocol.sessions.outcome import Outcome, VerifiedOutcome
from peermean.protocol.sessions.registry import Registry, SessionRecord

OUTCOME_PREFIX = "outcome/"
_CHECKED_KEY = "outcomes-checked"
"""Present once every finished session has had an outcome. Release 0.3.0 could finish one without it."""
COMPACT_MARKER = b"\xc1"
"""No MessagePack value starts with it. Without it, the stored value is a whole outcome."""


class _CompactOutcome(msgspec.Struct, array_like=True):
    format_version: int
    progress: SessionProgress
    omits_history: bool
    certificate: ResultCertificate
    omission_proofs: tuple[bytes, ...]


_decoder = msgspec.msgpack.Decoder(_CompactOutcome)


def read_stored_total(stored: bytes) -> bytes:
    """Return the encoded sum in a compact outcome. It is empty for a refusal and for a whole outcome."""
    opening = _decoder.decode(stored[1:]).progress.opening if stored.startswith(COMPACT_MARKER) else None
    return opening.total if opening else b""


class OutcomeStore:
    def __init__(self, roster: Roster, host: Host, registry: Registry, histories: HistoryStore) -> None:
        self._roster = roster
        self._host = host
        self._registry = registry
        self._histories = histories
        self._incomplete_ids: set[bytes] = set()
        """The sessions whose outcome could not be read, because its history is lost."""
        self.missing_ids = self._find_missing_ids()
        """The finished sessions whose outcome was never stored."""
        self._complete_summaries: dict[bytes, bytes] = {}
        self.previous_store: OutcomeStore | None = None
        """That of the member's previous roster version, whose histories this one shares."""
        histories.add_prices = self._add_prices

    @property
    def is_incomplete(self) -> bool:
        """Whether a read has found an outcome whose history is lost."""
        return bool(self._incomplete_ids)

    def _add_prices(self, history: HistoryRecord) -> bytes:
        session_id, summaries = history.rank.session_id, self._complete_summaries
        if session_id not in summaries and (outcome := self.read_outcome(session_id)):
            summaries[session_id] = add_version2_prices(self._roster, outcome, history.summary)
        if session_id not in summaries and self.previous_store is not None:
            return self.previous_store._add_prices(history)
        return summaries.get(session_id, history.summary)

    def add_outcome(self, record: SessionRecord, verified: VerifiedOutcome) -> None:
        if (outcome := verified.outcome) is None:
            self.write_whole_outcome(verified)
            return
        progress = outcome.progress
        history = self._histories.read_history(record.topic, progress.history_id)
        omits_history = bool(progress.history) and progress.history == history.summary
        # A fetched summary of 0.2.0 has prices, and the one that its outcome writes later has none.
        omits_history = omits_history and not is_version2_history(progress.history)
        compact = _CompactOutcome(
            outcome.format_version,
            replace(progress, history=b"") if omits_history else progress,
            omits_history,
            outcome.certificate,
            outcome.omission_proofs,
        )
        self._host.write(OUTCOME_PREFIX + record.session_id.hex(), COMPACT_MARKER + encode(compact))

    def write_whole_outcome(self, verified: VerifiedOutcome) -> None:
        self._incomplete_ids.discard(verified.session_id)
        self.missing_ids.discard(verified.session_id)
        self._host.write(OUTCOME_PREFIX + verified.session_id.hex(), verified.encoded)

    def read_outcome(self, session_id: bytes) -> bytes | None:
        """Return the self-contained outcome, or None if there is none or it is lost."""
        stored = self._host.read(OUTCOME_PREFIX + session_id.hex())
        if stored is None or not stored.startswith(COMPACT_MARKER):
            return stored
        compact, record = (
            _decoder.decode(memoryview(stored)[1:]),
            self._registry.read_required_record(session_id),
        )
        progress = compact.progress
        if compact.omits_history:
            history = self._histories.read_history(record.topic, progress.history_id)
            progress = replace(progress, history=history.summary)
            if progress.compute_digest() not in compact.certificate.digests:
                self._incomplete_ids.add(session_id)
                return None
        announcement = self._registry.read_announcement(record)
        fields = compact.certificate, compact.format_version, compact.omission_proofs
        return Outcome(self._roster.roster_id, announcement, progress, *fields).to_bytes()

    def list_lost_ids(self) -> list[bytes]:
        keys = self._host.list_lost_keys(OUTCOME_PREFIX)
        return sorted(self._incomplete_ids | self.missing_ids | _parse_ids(keys))

    def _find_missing_ids(self) -> set[bytes]:
        host = self._host
        if host.read(_CHECKED_KEY) is not None:
            return set()
        outcome_keys = host.list_keys(OUTCOME_PREFIX) + host.list_lost_keys(OUTCOME_PREFIX)
        missing_ids = _parse_ids(host.list_keys("finished/")) - _parse_ids(outcome_keys)
        if not missing_ids:
            host.write(_CHECKED_KEY, b"1")
        return missing_ids


def _parse_ids(keys: list[str]) -> set[bytes]:
    return {bytes.fromhex(key.split("/")[1]) for key in keys}
