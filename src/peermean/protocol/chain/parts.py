"""The layouts of a composition's sessions, and the rule for which sessions share an instance."""

from collections.abc import Sequence

from peermean.crypto.circuit_merging import compute_merged_proof_size
from peermean.frozen import LAST_FROZEN_VERSION
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import MAX_SESSION_COUNT
from peermean.protocol.core.participant import Participant
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.instance.session_part import Batch, InterruptedPart, SessionPart
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.sessions.history import (
    HistoryRecord,
    HistoryStore,
    compute_summary_digest,
    merge_records,
)
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.statistics.versions import FORMAT_VERSION

MAX_SLOT_ELEMENTS = 320_000
"""Bounds the memory of an instance. A longer session runs alone."""
MAX_SLOT_PROOF_BYTES = 4 * 2**20
"""A dealing with this proof fits into a frame, and the slowest supported uplink sends five in about 10 s."""
MIN_EXACT_ELEMENTS = 5000
"""An exact session shares no rows of the proof, so a short one costs about as much as this many elements."""


def can_share_instance(parts: Sequence[SessionPart]) -> bool:
    """Sessions that open in stages or need a solver run apart, so that they delay no others."""
    return len(parts) == 1 or (
        len(parts) <= MAX_SESSION_COUNT
        and sum(map(_count_elements, parts)) <= MAX_SLOT_ELEMENTS
        and len(set(map(_opens_in_stages, parts))) == 1
        and not any(part.layout.needs_price_agreement for part in parts)
    )


def can_share_proof(parts: Sequence[SessionPart]) -> bool:
    """Short sessions of different structures have few elements, but each adds its own rows to the proof."""
    circuits = [part.layout.circuit for part in parts]
    return len(parts) <= 1 or compute_merged_proof_size(circuits) <= MAX_SLOT_PROOF_BYTES


def _count_elements(part: SessionPart) -> int:
    spec = part.plan.spec
    min_count = MIN_EXACT_ELEMENTS * (1 + 2 * spec.needs_volumes) if spec.mode == "exact" else 0
    return max(part.layout.length, min_count)


def _opens_in_stages(part: SessionPart) -> bool:
    spec = part.plan.spec
    return spec.needs_buckets or (spec.objective is not None and spec.objective.is_tabulated)


class PartLoader:
    def __init__(self, roster: Roster, registry: Registry, histories: HistoryStore) -> None:
        self._roster = roster
        self._registry = registry
        self._histories = histories
        self._unused_parts: dict[bytes, tuple[Participant, SessionPart]] = {}
        self.unopened_batch: Batch | None = None
        """That of the latest slot, if it opened nothing."""

    def has_sources(self, composition: Composition) -> bool:
        """Return whether this member has every announcement and history of `composition`."""
        return all(
            (record := self._registry.get_record(item.session_id))
            and not self._list_missing_histories(record, item)
            for item in composition.participants
        )

    def request_histories(self, composition: Composition) -> None:
        for item in composition.participants:
            if record := self._registry.get_record(item.session_id):
                for history in self._list_missing_histories(record, item):
                    self._histories.request_history(record.topic, *history)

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
        if self.unopened_batch and session_id in self.unopened_batch.layout.session_ids:
            self.unopened_batch = None

    def list_unopened_participants(self, records: Sequence[SessionRecord]) -> tuple[Participant, ...]:
        """Return those of `unopened_batch`, if they are distinct `records` with their latest histories."""
        participants = self.unopened_batch.participants if self.unopened_batch else ()
        session_ids = {item.session_id for item in participants}
        latest = {self.create_participant(item) for item in records if item.session_id in session_ids}
        return participants if len(latest.intersection(participants)) == len(participants) else ()

    def take_batch(self, composition: Composition) -> Batch | None:
        """Return the batch for one instance, or None if the sessions cannot share one."""
        if composition.is_frozen:  # It is decided, so the limits do not apply.
            return Batch(
                composition.participants,
                [self.create_part(item, composition.format_version) for item in composition.participants],
            )
        if self.unopened_batch and self.unopened_batch.participants == composition.participants:
            batch, self.unopened_batch = self.unopened_batch, None
            return batch
        self.unopened_batch = None
        parts: list[SessionPart] = []
        element_count = 0
        for participant in composition.participants:
            if element_count > MAX_SLOT_ELEMENTS or len(parts) == MAX_SESSION_COUNT:
                return None
            if len(participant.summary_digests) != len(participant.history_ids):
                return None
            parts.append(self._build_part(participant))
            self.discard_part(participant.session_id)
            element_count += _count_elements(parts[-1])
        is_valid = can_share_instance(parts) and can_share_proof(parts)
        return Batch(composition.participants, parts) if is_valid else None

    def _build_part(self, participant: Participant) -> SessionPart:
        """The part is kept until a slot takes it, so that the work before the close is not repeated."""
        parts = self._unused_parts
        cached_participant, part = parts.get(participant.session_id, (None, None))
        if part is None or cached_participant != participant:
            part = self.create_part(participant, FORMAT_VERSION)
            if sum(_count_elements(item) for _, item in parts.values()) > MAX_SLOT_ELEMENTS:
                parts.popitem()  # Sessions tend to close in order, so the older parts are needed first.
            parts[participant.session_id] = participant, part
        return part

    def _list_missing_histories(
        self, record: SessionRecord, participant: Participant
    ) -> list[tuple[bytes, bytes]]:
        histories = participant.list_histories()
        return [item for item in histories if not self._histories.has_history(record.topic, *item)]

    def create_part(self, participant: Participant, format_version: int) -> SessionPart:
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
        if format_version <= LAST_FROZEN_VERSION:
            return InterruptedPart(
                self._roster, self._registry.read_announcement(record).encoded_spec, progress
            )
        return SessionPart(self._roster, self._registry.get_spec(record), progress)
