"""The closed sessions that wait for a slot, and a proposer's choice among them.

Like a group commit, a proposer waits while further closes are likely to follow at once. Sessions that close
during a slot's dealing share the next slot, so batches grow with the load.

Postponed sessions (see `rules`) go first and admit no others. If they are postponed again, each organizer's
get a slot of their own, so the sessions of one organizer postpone those of another at most twice.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator

from peermean.membership.roster import Roster
from peermean.protocol.chain.checkpoint import ChainRecord
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.grace import GracePeriod
from peermean.protocol.chain.parts import PartLoader, can_share_instance, can_share_proof
from peermean.protocol.chain.rules import MAX_SHORTFALL_COUNT
from peermean.protocol.core.host import Host
from peermean.protocol.core.participant import Participant
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import (
    BATCH_IDLE_SECONDS,
    BATCH_WINDOW_SECONDS,
    MAX_DEFERRAL_SECONDS,
    MAX_ROUND_TRIP_SECONDS,
    RETRY_DELAY_SECONDS,
)
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.statistics.versions import FORMAT_VERSION

SESSIONS_PER_IDLE_PERIOD = 15
"""A larger batch waits longer for further closes, because it would delay them more."""
MAX_SKIPPED_SESSIONS = 8
"""A proposer builds the layouts of at most this many sessions that do not fit into its slot."""
PRIORITY_POSTPONEMENT_COUNTS = (1, 2)
"""Only a session of the same organizer causes a further postponement, so that one gives no priority."""


class SessionQueue:
    """Calls `on_timeout` when a wait has ended. All times are monotonic seconds."""

    def __init__(
        self,
        roster: Roster,
        host: Host,
        registry: Registry,
        parts: PartLoader,
        on_timeout: Callback,
    ) -> None:
        self._organizers = sorted(roster.organizers)
        self._host = host
        self._registry = registry
        self.parts = parts
        self._on_timeout = on_timeout
        self._grace_periods: dict[bytes, GracePeriod] = {}
        self._attempt_times: dict[bytes, float] = {}
        """When each deferred session may return."""
        self._postponement_counts: Counter[bytes] = Counter()
        """Per session, the consecutive manifests that left it unopened only because of another session."""
        self._priority_slot_count = 0
        """The slots of postponed sessions. They do not advance the rotation of the organizers."""
        self._cancellation_times: dict[bytes, float] = {}
        self._retry_time = 0.0

    @property
    def is_retry_delayed(self) -> bool:
        return self._host.get_monotonic_seconds() < self._retry_time

    def get_closed_seconds(self, session_id: bytes) -> float:
        """Without a close, return the time since the cancellation."""
        if period := self._grace_periods.get(session_id):
            return period.get_closed_seconds()
        now_seconds = self._host.get_monotonic_seconds()
        return now_seconds - self._cancellation_times.get(session_id, now_seconds)

    def get_grace_period(self, session_id: bytes) -> GracePeriod:
        """The session must be closed. The first call starts the period."""
        if session_id not in self._grace_periods:
            self._grace_periods[session_id] = GracePeriod(self._host, self._host.get_monotonic_seconds())
        return self._grace_periods[session_id]

    def remove_session(self, session_id: bytes) -> None:
        self.parts.discard_part(session_id)
        self._grace_periods.pop(session_id, None)
        self._attempt_times.pop(session_id, None)
        self._postponement_counts.pop(session_id, None)
        self._cancellation_times.pop(session_id, None)

    def has_work(self, eligibility: Eligibility) -> bool:
        """Return whether a session or a cancellation waits for a slot. It also records when each began."""
        for session_id, record in self._registry.unfinished.items():
            if record.signed_cancellation is not None:
                self._cancellation_times.setdefault(session_id, self._host.get_monotonic_seconds())
        return any(self._iterate_waiting_records(eligibility)) or bool(eligibility.list_cancellations())

    def has_other_work(self, eligibility: Eligibility, session_ids: Collection[bytes]) -> bool:
        """Return whether a cancellation, or a session outside `session_ids`, waits for a slot."""
        records = self._iterate_waiting_records(eligibility)
        has_other_session = any(record.session_id not in session_ids for record in records)
        return has_other_session or bool(eligibility.list_cancellations())

    def choose_composition(self, eligibility: Eligibility) -> Composition | None:
        """Return what to propose, or None while further closes may follow."""
        records = list(self._iterate_waiting_records(eligibility))
        participants: tuple[Participant, ...] = ()
        if eligibility.checkpoint.retry_count == 1:  # Each member still has the layout of the failed slot.
            participants = self.parts.list_unopened_participants(records)
        if not participants:
            if (delay_seconds := self._compute_batching_delay(eligibility, records)) > 0:
                self._host.call_later(delay_seconds, self._on_timeout)
                return None
            participants = self._select_participants(eligibility, records)
        is_retry = eligibility.needs_retry([item.session_id for item in participants])
        return Composition(participants, is_retry, FORMAT_VERSION)

    def delay_sessions(self, record: ChainRecord, manifest: Manifest) -> None:
        """Give absent members time to return, before what a slot has left unopened is proposed again."""
        if (retry_count := record.checkpoint.retry_count) > 1:
            self._retry_time = self._start_timer(_compute_retry_delay(retry_count - 1))
        counts = {self._postponement_counts[session_id] for session_id in record.composition.session_ids}
        if counts and counts.issubset(PRIORITY_POSTPONEMENT_COUNTS):
            self._priority_slot_count += 1
        shortfall_counts, shortfalls = dict(record.checkpoint.shortfall_counts), dict(record.shortfalls)
        for session in filter(None, map(self._registry.unfinished.get, record.composition.session_ids)):
            if session.session_id in record.deferred_ids:
                delay_seconds = self.get_grace_period(session.session_id).record_deferral(manifest)
            elif session.session_id in shortfalls:
                count = shortfall_counts[session.session_id]
                is_nearly_refused = count >= MAX_SHORTFALL_COUNT - 2
                delay_seconds = MAX_DEFERRAL_SECONDS if is_nearly_refused else _compute_retry_delay(count)
            else:  # It is postponed, or consumed and never proposed again.
                self._postponement_counts[session.session_id] += 1
                continue
            self._postponement_counts.pop(session.session_id, None)
            self._attempt_times[session.session_id] = self._start_timer(delay_seconds)

    def _select_participants(
        self, eligibility: Eligibility, records: list[SessionRecord]
    ) -> tuple[Participant, ...]:
        parts: dict[Participant, SessionPart] = {}
        deadline_seconds = self._host.get_monotonic_seconds() + BATCH_WINDOW_SECONDS
        records = self._interleave_organizers(records, eligibility.slot_number - self._priority_slot_count)
        for index, record in enumerate(self._select_postponement_group(records)):
            if parts and self._host.get_monotonic_seconds() > deadline_seconds:
                break  # Building further layouts could outlast the view, and a late proposal forces a retry.
            part = self.parts.build_latest_part(record)
            if can_share_instance([*parts.values(), part]):
                parts[self.parts.create_participant(record)] = part
            elif index - len(parts) >= MAX_SKIPPED_SESSIONS:
                break
        while not can_share_proof(list(parts.values())):
            parts = dict(itertools.islice(parts.items(), len(parts) // 2))
        ranks = {record.session_id: (record.sequence, record.session_id) for record in records}
        return tuple(sorted(parts, key=lambda item: ranks[item.session_id]))

    def _select_postponement_group(self, records: list[SessionRecord]) -> list[SessionRecord]:
        """Return the `records` that may share a slot with the first that has priority, or else the first."""
        if not records:
            return []
        counts = self._postponement_counts
        first = min(records, key=lambda item: counts[item.session_id] not in PRIORITY_POSTPONEMENT_COUNTS)
        count = counts[first.session_id]
        return [
            record
            for record in records
            if counts[record.session_id] == count and (count <= 1 or record.organizer == first.organizer)
        ]

    def _start_timer(self, delay_seconds: float) -> float:
        self._host.call_later(delay_seconds, self._on_timeout)
        return self._host.get_monotonic_seconds() + delay_seconds

    def _compute_batching_delay(self, eligibility: Eligibility, records: list[SessionRecord]) -> float:
        unfinished = self._registry.unfinished.values()
        if not records or not any(item.is_open and not eligibility.is_closed(item) for item in unfinished):
            return 0.0
        close_times = [self._grace_periods[record.session_id].closed_at_seconds for record in records]
        idle_seconds = BATCH_IDLE_SECONDS * (1 + len(records) / SESSIONS_PER_IDLE_PERIOD)
        due_seconds = min(max(close_times) + idle_seconds, min(close_times) + BATCH_WINDOW_SECONDS)
        return due_seconds - self._host.get_monotonic_seconds()

    def _iterate_waiting_records(self, eligibility: Eligibility) -> Iterator[SessionRecord]:
        """New closes are recorded at once. The other checks are lazy, because a backlog makes them costly."""
        now_seconds, records = self._host.get_monotonic_seconds(), []
        for record in self._registry.unfinished.values():
            if not eligibility.is_closed(record):
                self._grace_periods.pop(record.session_id, None)  # Fast clocks may have started it.
                continue
            self.get_grace_period(record.session_id)
            if self._attempt_times.get(record.session_id, now_seconds) <= now_seconds:
                records.append(record)
        return filter(eligibility.may_propose, records)

    def _interleave_organizers(self, records: list[SessionRecord], slot_number: int) -> list[SessionRecord]:
        """Take one session of each organizer in turn. Each slot starts with another organizer."""
        queues: defaultdict[int, list[SessionRecord]] = defaultdict(list)
        close_times = {key: period.closed_at_seconds for key, period in self._grace_periods.items()}
        ready_times = close_times | self._attempt_times
        for record in sorted(records, key=lambda item: ready_times[item.session_id]):
            queues[(self._organizers.index(record.organizer) - slot_number) % len(self._organizers)].append(
                record
            )
        rounds = itertools.zip_longest(*(queues[rank] for rank in sorted(queues)))
        return list(filter(None, itertools.chain.from_iterable(rounds)))


def _compute_retry_delay(failure_count: int) -> float:
    return min(RETRY_DELAY_SECONDS * 2.0 ** (min(failure_count, 16) - 1), MAX_ROUND_TRIP_SECONDS)
