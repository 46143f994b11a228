"""Which sessions a slot may open or refuse, given the checkpoint before it and this member's records."""

from collections.abc import Callable, Collection, Sequence
from functools import partial

from peermean.membership.roster import Roster
from peermean.protocol.chain.admission import find_awaited_session
from peermean.protocol.chain.checkpoint import Checkpoint
from peermean.protocol.core.frames import Close
from peermean.protocol.core.host import Host
from peermean.protocol.core.slots import MAX_SESSION_COUNT
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS, PROPAGATION_SECONDS
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.sessions.announcement import verify_close
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.history import HistoryStore, compute_topic_digest
from peermean.protocol.sessions.registry import Registry, SessionRecord


class Eligibility:
    def __init__(
        self,
        host: Host,
        registry: Registry,
        histories: HistoryStore,
        deadlines: Deadlines,
        slot_number: int,
        checkpoint: Checkpoint,
        lineage: Lineage | None = None,
        has_skipped_decision: Callable[[bytes], bool] = lambda session_id: False,
        has_skipped_outcome: Callable[[SessionRecord], bool] = lambda record: False,
    ) -> None:
        """`has_skipped_decision` returns whether a slot that `checkpoint` omits has consumed a session.

        `has_skipped_outcome` returns whether a record's stored outcome is of such a slot.
        """
        self._has_skipped_outcome = has_skipped_outcome
        self._has_skipped_decision = has_skipped_decision
        self.checkpoint = checkpoint
        self.slot_number = slot_number
        self._lineage = lineage
        self._host = host
        self._registry = registry
        self._histories = histories
        self._deadlines = deadlines

    def may_be_consumed(self, record: SessionRecord) -> bool:
        return record.is_half_opened or self.may_be_in_checkpoint(record)

    def may_be_in_checkpoint(self, record: SessionRecord) -> bool:
        return self._has_skipped_decision(record.session_id) or self.is_sequence_consumed(record)

    def is_sequence_consumed(self, record: SessionRecord) -> bool:
        """A consumed sequence number stands for `record`, unless an outcome shows whom else it stands for."""
        if not self.checkpoint.has_sequence(record):
            return False
        forks = self.checkpoint.consumed_forks
        return record.session_id in forks or not any(
            other.slot_number is not None
            and other.slot_number < self.slot_number
            and other.session_id not in forks
            and not self._has_skipped_outcome(other)
            for other in self._registry.list_other_forks(record)
        )

    def find_pending_record(self, session_id: bytes, is_half_opened: bool = False) -> SessionRecord | None:
        record = self._registry.unfinished.get(session_id)
        is_pending = (
            record and record.is_half_opened == is_half_opened and not self.may_be_in_checkpoint(record)
        )
        return record if is_pending else None

    def list_pending_ids(self) -> tuple[bytes, ...]:
        """Return the unconsumed sessions, sorted."""
        return tuple(sorted(filter(self.find_pending_record, self._registry.unfinished)))

    def is_closed(self, record: SessionRecord) -> bool:
        return record.is_closed or self._deadlines.is_due(record)

    def find_awaited_session(self, roster: Roster, record: SessionRecord) -> SessionRecord | None:
        records = self._registry.unfinished.values()
        return find_awaited_session(roster, records, record, self._host.get_unix_seconds())

    def may_propose(self, record: SessionRecord, is_half_opened: bool = False) -> bool:
        """Beyond the limit of forks, members hold different ones, and could not all run a shared slot."""
        return (
            self._registry.is_below_fork_limit(record.organizer)
            and self.find_pending_record(record.session_id, is_half_opened) is not None
            and self._registry.is_period_checked(record)
        )

    def list_cancellations(self, admitted_ids: Collection[bytes] = ()) -> list[Close]:
        """Return those to propose, beginning with those of `admitted_ids`, which every voter knows."""
        now_seconds = self._host.get_unix_seconds()
        cancellations = [
            record.signed_cancellation
            for session_id, record in self._registry.unfinished.items()
            if record.signed_cancellation is not None
            and self.may_propose(record, bool(record.signed_cancellation.denial))
            and (session_id in admitted_ids or abs(now_seconds - record.announced_at) > PROPAGATION_SECONDS)
        ]
        return sorted(cancellations, key=lambda item: item.session_id not in admitted_ids)[:MAX_SESSION_COUNT]

    def are_cancellations_allowed(self, roster: Roster, cancellations: Sequence[Close]) -> bool:
        if not len({item.session_id for item in cancellations}) == len(cancellations) <= MAX_SESSION_COUNT:
            return False
        for cancellation in cancellations:
            record = self.find_pending_record(cancellation.session_id, bool(cancellation.denial))
            if record is None or not cancellation.is_cancellation:
                return False
            verify_close(roster, record.organizer, cancellation, self._lineage)
            signed = cancellation.compute_statement(), cancellation.signature
            is_replaced = self._lineage and self._lineage.is_key_replaced(roster, record.organizer, *signed)
            if (
                is_replaced and not cancellation.denial and record.signed_cancellation is None
            ):  # See `close_flood`.
                return False
        return True

    def are_histories_current(self, record: SessionRecord, history_ids: Sequence[bytes]) -> bool:
        """Return whether `history_ids` are the topic's latest, so that nobody has chosen the bands.

        Members' lists of concurrent histories can differ. Only what the records prove counts against a list,
        so a history that one voter requires is one that no other rejects.
        """
        latest_ids = self._histories.list_latest_ids(record.topic)
        added_ids = (key for key in history_ids[1:] if key not in latest_ids)
        omitted_ids = (key for key in latest_ids[1:] if key not in history_ids and not self._is_recent(key))
        is_merged = partial(self._histories.is_merged, compute_topic_digest(record.topic), history_ids)
        return (
            self._is_history_newest(record, history_ids[0] if history_ids else b"")
            and not any(map(is_merged, added_ids))
            and False not in map(is_merged, omitted_ids)
        )

    def _is_recent(self, session_id: bytes) -> bool:
        """Return whether an honest coordinator may still lack the result of `session_id`."""
        record = self._registry.get_record(session_id)
        finished_at = record.finished_at if record else None
        return self._host.get_unix_seconds() - (finished_at or 0.0) < MAX_LAG_SECONDS

    def _is_history_newest(self, record: SessionRecord, history_id: bytes) -> bool:
        histories, topic = self._histories, record.topic
        if history_id == (latest_id := histories.get_latest_id(topic)):
            return True
        rank, announced_rank, latest_rank = (
            histories.read_history(topic, item).rank
            for item in (history_id, record.announced_history_id, latest_id)
        )
        is_predecessor = (
            rank.generation >= latest_rank.generation - 1 and rank.sort_key >= announced_rank.sort_key
        )
        return rank.sort_key >= latest_rank.sort_key or (is_predecessor and self._is_recent(latest_id))
