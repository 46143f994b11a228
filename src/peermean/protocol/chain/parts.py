"""Builds a session's layout from its announcement and its histories."""

from collections.abc import Iterable

from peermean.membership.roster import Roster
from peermean.protocol.core.participant import Participant
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.sessions.history import (
    HistoryRecord,
    HistoryStore,
    compute_summary_digest,
    merge_records,
)
from peermean.protocol.sessions.history_exchange import HistoryExchange
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.statistics.versions import FORMAT_VERSION

MAX_UNUSED_ELEMENTS = 320_000
"""Bounds the memory of the layouts that previews have built, and no admission has taken over."""


class PartLoader:
    def __init__(
        self, roster: Roster, registry: Registry, histories: HistoryStore, history_exchange: HistoryExchange
    ) -> None:
        self._roster = roster
        self._registry = registry
        self._histories = histories
        self._history_exchange = history_exchange
        self._unused_parts: dict[bytes, tuple[Participant, SessionPart]] = {}

    def has_sources(self, participants: Iterable[Participant]) -> bool:
        """Return whether this member has every announcement and history of `participants`."""
        return all(
            (record := self._registry.get_record(item.session_id))
            and not self._list_missing_histories(record, item)
            for item in participants
        )

    def request_histories(self, participants: Iterable[Participant]) -> None:
        for item in participants:
            if record := self._registry.get_record(item.session_id):
                for history in self._list_missing_histories(record, item):
                    self._history_exchange.request_history(record.topic, *history)

    def create_participant(self, record: SessionRecord) -> Participant:
        """Return `record` with this member's latest histories."""
        history_ids = self._histories.list_latest_ids(record.topic)
        summaries = (self._histories.read_complete_summary(record.topic, item) for item in history_ids)
        # A damaged record keeps its index until it is repaired. The others must not wait for it.
        digests = {
            history_id: compute_summary_digest(summary)
            for history_id, summary in zip(history_ids, summaries, strict=True)
            if summary
        }
        history_id, *concurrent_ids = digests or [b""]
        return Participant(record.session_id, history_id, tuple(concurrent_ids), tuple(digests.values()))

    def build_latest_part(self, record: SessionRecord) -> SessionPart:
        return self._build_part(self.create_participant(record))

    def discard_part(self, session_id: bytes) -> None:
        self._unused_parts.pop(session_id, None)

    def _build_part(self, participant: Participant) -> SessionPart:
        """The part is kept, so that neither a further preview nor the admission repeats the work."""
        parts, is_new = self._unused_parts, participant.session_id not in self._unused_parts
        part = self.create_part(participant, FORMAT_VERSION)
        if is_new and sum(item.layout.length for _, item in parts.values()) > MAX_UNUSED_ELEMENTS:
            parts.popitem()  # Sessions tend to close in order, so the older parts are needed first.
        parts[participant.session_id] = participant, part
        return part

    def _list_missing_histories(
        self, record: SessionRecord, participant: Participant
    ) -> list[tuple[bytes, bytes]]:
        histories = participant.list_histories()
        return [item for item in histories if not self._histories.has_history(record.topic, *item)]

    def create_part(self, participant: Participant, format_version: int) -> SessionPart:
        """It takes over the part of an earlier preview with the same histories."""
        cached_participant, part = self._unused_parts.pop(participant.session_id, (None, None))
        if part is not None and (cached_participant, format_version) == (participant, FORMAT_VERSION):
            return part
        record = self._registry.read_required_record(participant.session_id)
        histories = [
            self._histories.read_history(record.topic, *item) for item in participant.list_histories()
        ]
        histories = histories or [HistoryRecord()]
        rank = histories[0].rank
        progress = SessionProgress(
            record.session_id,
            rank.session_id,
            merge_records(histories, format_version),
            rank.generation,
            format_version=format_version,
            concurrent_history_ids=participant.history_ids[1:],
        )
        return SessionPart(self._roster, self._registry.get_spec(record), progress)
