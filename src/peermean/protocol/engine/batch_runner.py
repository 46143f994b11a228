"""Takes each closed session through consecutive instances of its batch, until it is final.

No session gets two results. A member keeps the first close that it sees, so it votes on a session in one
batch only, and it leaves an instance only with that instance's certified result. Both are stored and
witnessed before any later vote. Two quorums share an honest member, so two manifests never cover the same
pass of a session.

An instance is *abandoned* if all its sessions have finished in other batches. Its composition can then never
be decided, but another can. The member keeps its votes, and resumes with them if the batch gets a session.

A close can reach the others after its batch has ended, when they keep only outcomes. A member that runs it in
an earlier instance leaves that one once an outcome shows that it opened another composition. The member has
then not voted for that manifest, so the argument still holds.
"""

from collections.abc import Callable
from functools import partial

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import CONSENSUS_ID_SIZE, Close, Seal
from peermean.protocol.core.timeouts import (
    HISTORY_TIMEOUT_SECONDS,
    MAX_RETRY_DELAY_SECONDS,
    RETRY_DELAY_SECONDS,
    SEAL_TIMEOUT_SECONDS,
    SHORTFALL_DELAY_SECONDS,
    SKIP_INSTANCE_TICKS,
)
from peermean.protocol.engine.instance_pool import InstancePool
from peermean.protocol.instance.composition import MAX_ATTEMPTS_WITH_FEW_INPUTS, InstanceKey, SessionPart
from peermean.protocol.instance.context import Services
from peermean.protocol.instance.results import InstanceResult, SessionProgress
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.liveness.rollback_detector import BATCH_COUNTER
from peermean.protocol.sessions.batches import (
    BatchRecord,
    Participant,
    SessionLoad,
    estimate_load,
    select_sessions,
)
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.outcome import Outcome
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.submission import Submission

FinishCallback = Callable[[SessionRecord, SessionPart, InstanceResult], None]
START_POLL_SECONDS = 0.2
SEPARATION_FAILURE_COUNT = 2
"""After this many instances without a pass, each further one of the batch has one organizer's sessions."""
LATEST_HISTORY_FAILURE_COUNT = 3
"""After this many failed instances, members stop following the organizer's choice of history."""


class BatchRunner:
    def __init__(
        self,
        services: Services,
        registry: Registry,
        submissions: SubmissionStore,
        histories: HistoryStore,
        pool: InstancePool,
        on_final: FinishCallback,
    ) -> None:
        self._services = services
        self._registry = registry
        self._submissions = submissions
        self._histories = histories
        self._pool = pool
        self._on_final = on_final
        self.batches: dict[int, BatchRecord] = {}
        """Those with an unfinished session, by number."""
        self._loads: dict[bytes, SessionLoad] = {}
        self._start_times: dict[int, float] = {}
        """When each batch without a running instance starts one, in monotonic seconds."""
        self._close_times: dict[int, float] = {}
        """When this process learned of each batch's latest close, in monotonic seconds."""
        self._shortfalls: dict[bytes, SessionProgress] = {}
        """The sessions that had too few inputs in their last manifest, by ID."""
        self._skip_ticks: dict[int, float] = {}
        """When each batch leaves an instance that has opened another composition."""
        self._awaiting_storage_check: list[Callable[[], None]] = []

    def get_batch(self, record: SessionRecord) -> BatchRecord | None:
        return self.batches.get(record.close.batch_number) if record.close else None

    def get_instance(self, record: SessionRecord) -> Instance | None:
        """Return the running instance that has the session of `record`."""
        batch = self.get_batch(record)
        if batch is None or all(item.session_id != record.session_id for item in batch.participants):
            return None
        return self._pool.instances.get(batch.key.compute_consensus_id(self._services.roster))

    def find_batch(self, consensus_id: bytes) -> BatchRecord | None:
        """Return the batch whose current instance has `consensus_id`."""
        roster = self._services.roster
        batches = (
            batch for batch in self.batches.values() if batch.key.compute_consensus_id(roster) == consensus_id
        )
        return next(batches, None)

    def list_consensus_ids(self) -> list[bytes]:
        return [batch.key.compute_consensus_id(self._services.roster) for batch in self.batches.values()]

    def list_records(self, batch: BatchRecord) -> list[SessionRecord]:
        """Return the unfinished sessions. Each instance of the batch puts another organizer's first."""
        records = (record for record in self._registry.unfinished.values() if self.get_batch(record) is batch)
        return sorted(records, key=lambda item: (self._get_turn(batch, item), item.sequence, item.session_id))

    def get_load(self, record: SessionRecord) -> SessionLoad:
        if record.session_id not in self._loads:
            self._loads[record.session_id] = estimate_load(self._registry.get_spec(record))
        return self._loads[record.session_id]

    def add_closed_session(self, record: SessionRecord, close: Close) -> None:
        number = close.batch_number
        if number not in self.batches:
            self.batches[number] = self._registry.read_batch(number)
            self._start_times[number] = 0.0
        batch = self.batches[number]
        self._close_times[number] = self._services.host.get_monotonic_seconds()
        if not self._histories.has_history(record.topic, close.history_id):
            self._histories.request_history(record.topic, close.history_id)
        for other in list(self.batches.values()):
            if other is not batch and other.seal and record.session_id in other.seal.session_ids:
                self._start_if_sealed(other)
        if number in self._start_times:
            is_due = batch.instance_index > 0 or batch.participants or self._has_sealed_closes(batch.seal)
            self._schedule_start(batch, 0.0 if is_due else SEAL_TIMEOUT_SECONDS)

    def needs_seal(self, seal: Seal) -> bool:
        """Only an organizer with a closed session seals a batch.

        An empty seal is replaced, and so is one with an unknown close if `seal` has none. Otherwise a false
        seal would make some members start late, and exclude them.
        """
        batch = self.batches.get(seal.batch_number)
        if batch is None or seal.organizer not in self._find_closing_organizers():
            return False
        if batch.seal is None or not batch.seal.session_ids:
            return batch.seal is None or bool(seal.session_ids)
        return not self._has_sealed_closes(batch.seal) and self._has_sealed_closes(seal)

    def add_seal(self, seal: Seal) -> None:
        batch = self.batches[seal.batch_number]
        batch.seal = seal
        self._registry.save_batch(batch)
        self._start_if_sealed(batch)

    def start_due_instances(self) -> None:
        now_seconds = self._services.host.get_monotonic_seconds()
        for number, start_seconds in sorted(self._start_times.items()):
            batch, overdue_seconds = self.batches[number], now_seconds - start_seconds
            # A member that fetched the last result late has begun its delay late.
            is_awaited = batch.instance_index and self._pool.count_waiting_neighbors(batch.key) > FAULT_BOUND
            if (overdue_seconds < 0 and not is_awaited) or not self._pool.has_room(batch.key):
                continue
            if overdue_seconds > HISTORY_TIMEOUT_SECONDS or self._has_histories(batch):
                self._start_instance(batch)

    def handle_storage_checked(self) -> None:
        callbacks, self._awaiting_storage_check = self._awaiting_storage_check, []
        for callback in callbacks:
            callback()

    def apply_result(self, batch: BatchRecord, result: InstanceResult) -> None:
        """Store the verified `result` of the current instance of `batch`, and move on to the next."""
        roster, registry = self._services.roster, self._registry
        consensus_id = result.certificate.consensus_id
        if batch.key.compute_consensus_id(roster) != consensus_id:
            return
        instance = self._pool.instances.get(consensus_id)
        parts = {part.progress.session_id: part for part in instance.parts} if instance else {}
        for progress in result.sessions:
            self._shortfalls.pop(progress.session_id, None)
            record = registry.unfinished.get(progress.session_id)
            # A session that this member has in another batch ends there, when its outcome is fetched.
            if record is None or (record.close is not None and record.close.batch_number != batch.number):
                continue
            if progress.is_final:
                part = parts.get(progress.session_id)
                if part is None or part.progress != progress:
                    part = SessionPart(roster, registry.get_spec(record), progress)
                self._on_final(record, part, result)
            else:
                self._shortfalls[progress.session_id] = progress
        has_advanced = any(progress.session_id not in self._shortfalls for progress in result.sessions)
        batch.failure_count = 0 if has_advanced else batch.failure_count + 1
        batch.failure_reason = instance.failure_reason if instance else None
        if self.list_records(batch) or not result.has_openings:
            registry.save_instance_result(result)
        self._advance_batch(batch, batch.instance_index + 1)

    def skip_superseded_instances(self) -> None:
        """Leave each instance that has opened another composition, if nobody supplies its result."""
        now_ticks, roster = self._services.clock.now_ticks, self._services.roster
        for batch in [batch for batch in self.batches.values() if batch.opened_instance_ids]:
            instance = self._pool.instances.get(batch.key.compute_consensus_id(roster))
            if instance is None or instance.context.instance_id in batch.opened_instance_ids:
                continue
            keys = set(map(_get_instance_key, batch.opened_instance_ids))
            if batch.key in keys and now_ticks > self._skip_ticks.setdefault(
                batch.number, now_ticks + SKIP_INSTANCE_TICKS
            ):
                batch.failure_count = 0
                self._advance_batch(batch, max(keys).instance_index + 1)

    def handle_fetched_outcome(self, record: SessionRecord, outcome: Outcome | None) -> None:
        """Move past the instance that finished `record`, once the own instance has no session left."""
        bound_batch = self.get_batch(record)
        if outcome is not None:
            key = InstanceKey.from_consensus_id(outcome.certificate.consensus_id)
            batch = self.batches.get(key.batch_number) or self._registry.read_batch(key.batch_number)
            is_running = any(item.session_id in self._registry.unfinished for item in batch.participants)
            if batch.key <= key and not is_running:
                batch.failure_count = 0
                self._advance_batch(batch, key.instance_index + 1)
            elif batch.key <= key:
                instance_ids = [opening.instance_id] if (opening := outcome.progress.opening) else []
                batch.opened_instance_ids = tuple(sorted({*batch.opened_instance_ids, *instance_ids}))
                self._registry.save_batch(batch)
        if bound_batch is not None and not self.list_records(bound_batch):
            self._pool.abandon_instance(bound_batch.key)
            bound_batch.participants, bound_batch.seal = (), None
            self._registry.save_batch(bound_batch)
            self._remove_batch(bound_batch)

    def _advance_batch(self, batch: BatchRecord, instance_index: int) -> None:
        self._pool.finish_instance(batch.key)
        batch.instance_index = instance_index
        batch.participants = ()
        batch.opened_instance_ids = tuple(
            item for item in batch.opened_instance_ids if _get_instance_key(item) >= batch.key
        )
        self._skip_ticks.pop(batch.number, None)
        self._registry.save_batch(batch)
        if self.list_records(batch):
            self._schedule_start(batch, self._compute_retry_delay(batch))
        else:
            self._remove_batch(batch)

    def _compute_retry_delay(self, batch: BatchRecord) -> float:
        """Give absent members time to return before a refusal for too few inputs, if no session can run."""
        shortfalls = [self._shortfalls.get(record.session_id) for record in self.list_records(batch)]
        remaining_attempt_count = MAX_ATTEMPTS_WITH_FEW_INPUTS - batch.instance_index
        if all(shortfalls) and remaining_attempt_count in (1, 2):
            return SHORTFALL_DELAY_SECONDS
        return min(
            RETRY_DELAY_SECONDS * float(2 ** min(batch.failure_count, 16) - 1), MAX_RETRY_DELAY_SECONDS
        )

    def _remove_batch(self, batch: BatchRecord) -> None:
        self._registry.delete_instance_results(batch)
        self.batches.pop(batch.number, None)
        self._registry.delete_finished_progress(
            {item.session_id for other in self.batches.values() for item in other.participants}
        )
        self._start_times.pop(batch.number, None)
        self._close_times.pop(batch.number, None)
        self._skip_ticks.pop(batch.number, None)
        self._loads = {key: load for key, load in self._loads.items() if key in self._registry.unfinished}
        self._shortfalls = {
            key: item for key, item in self._shortfalls.items() if key in self._registry.unfinished
        }
        self.start_due_instances()

    def _start_if_sealed(self, batch: BatchRecord) -> None:
        if batch.instance_index == 0 and not batch.participants and self._has_sealed_closes(batch.seal):
            self._schedule_start(batch, 0.0)

    def _schedule_start(self, batch: BatchRecord, delay_seconds: float) -> None:
        host = self._services.host
        self._start_times[batch.number] = host.get_monotonic_seconds() + delay_seconds
        if delay_seconds:
            self._poll_start(batch.number, self._start_times[batch.number])
        else:
            self.start_due_instances()

    def _poll_start(self, batch_number: int, start_seconds: float) -> None:
        """Check often enough to be counted if the neighbors start before `start_seconds`."""
        host = self._services.host
        remaining_seconds = start_seconds - host.get_monotonic_seconds()
        if remaining_seconds > 0 and self._start_times.get(batch_number) == start_seconds:
            host.call_later(min(remaining_seconds, START_POLL_SECONDS), self.start_due_instances)
            host.call_later(START_POLL_SECONDS, partial(self._poll_start, batch_number, start_seconds))

    def _has_sealed_closes(self, seal: Seal | None) -> bool:
        """Return whether `seal` has sessions and all are closed, into its batch or by a second close."""
        records = list(map(self._registry.get_record, seal.session_ids if seal else ()))
        return bool(records) and all(record is not None and not record.is_open for record in records)

    def _find_closing_organizers(self) -> set[int]:
        return {record.organizer for record in self._registry.unfinished.values() if record.close}

    def _select_records(self, batch: BatchRecord) -> list[SessionRecord]:
        records = self.list_records(batch)
        if batch.seal is not None and batch.instance_index == 0 and self._has_sealed_closes(batch.seal):
            records = [record for record in records if record.session_id in batch.seal.session_ids] or records
        elif self._is_separated(batch):
            records = [record for record in records if record.organizer == records[0].organizer]
        return select_sessions((record, self.get_load(record)) for record in records)

    def _get_turn(self, batch: BatchRecord, record: SessionRecord) -> int:
        """Return the number of instances until the organizer of `record` is the first in `batch`."""
        organizers = sorted(self._services.roster.organizers)
        return (organizers.index(record.organizer) - batch.instance_index) % len(organizers)

    def _is_separated(self, batch: BatchRecord) -> bool:
        """Return whether organizers take turns, so that one that signs two closes blocks no other.

        It follows from certified state alone, so that a member that skipped instances decides alike.
        """
        return batch.instance_index >= SEPARATION_FAILURE_COUNT

    def _has_rival_organizers(self, batch: BatchRecord, records: list[SessionRecord]) -> bool:
        """In its own turn, only the organizer of `records` influences the composition."""
        if self._is_separated(batch) and not self._get_turn(batch, records[0]):
            return False
        return len(self._find_closing_organizers()) > 1

    def _has_histories(self, batch: BatchRecord) -> bool:
        return all(
            record.close and self._histories.has_history(record.topic, record.close.history_id)
            for record in self.list_records(batch)
        )

    def _choose_participants(self, batch: BatchRecord) -> tuple[Participant, ...]:
        histories = self._histories
        records = self._select_records(batch)
        participants = []
        for record in records:
            candidate_ids = [record.close.history_id if record.close else b"", record.announced_history_id]
            if batch.failure_count >= LATEST_HISTORY_FAILURE_COUNT:
                candidate_ids.append(histories.get_latest_id(record.topic))
            history_id = histories.read_newest(record.topic, candidate_ids).rank.session_id
            participants.append(Participant(record.session_id, history_id))
        return tuple(participants)

    def _start_instance(self, batch: BatchRecord) -> None:
        services, registry = self._services, self._registry
        del self._start_times[batch.number]
        batch.participants = batch.participants or self._choose_participants(batch)
        registry.save_batch(batch)
        records = [registry.read_required_record(item.session_id) for item in batch.participants]
        parts = list(map(self._create_part, records, batch.participants))
        spans = {BATCH_COUNTER: range(batch.number, batch.number + 1)}
        for record in records:
            span = spans.get(record.organizer, range(record.sequence, record.sequence + 1))
            spans[record.organizer] = range(
                min(span.start, record.sequence), max(span.stop, record.sequence + 1)
            )
        instance = self._pool.start_instance(
            batch.key, parts, spans, self._close_times[batch.number], partial(self.apply_result, batch)
        )
        instance.agreement.has_rival_organizers = self._has_rival_organizers(batch, records)
        contribute = partial(instance.context.call_soon, partial(self._contribute, batch, instance, records))
        if instance.contribution.has_stored_entry:
            instance.context.call_soon(instance.resume_without_contributing)
        elif services.rollback_detector.is_ready:
            contribute()
        else:
            self._awaiting_storage_check.append(contribute)

    def _create_part(self, record: SessionRecord, participant: Participant) -> SessionPart:
        history = self._histories.read_newest(record.topic, [participant.history_id])
        progress = SessionProgress(
            record.session_id, history.rank.session_id, history.summary, history.rank.generation
        )
        return SessionPart(self._services.roster, self._registry.get_spec(record), progress)

    def _contribute(self, batch: BatchRecord, instance: Instance, records: list[SessionRecord]) -> None:
        if batch.key != instance.key:
            return
        if instance.context.is_state_lost:
            instance.resume_without_contributing()
        else:
            instance.contribute([self._read_submission(instance, record) for record in records])

    def _read_submission(self, instance: Instance, record: SessionRecord) -> Submission | None:
        conflict = self._submissions.find_late_conflict(record)
        if conflict is None:
            return self._submissions.read_submission(record)
        description = f"withheld its submission, because session {conflict} has the same topic and period"
        instance.context.record_observation(self._services.own_index, description)
        return None


def _get_instance_key(instance_id: bytes) -> InstanceKey:
    return InstanceKey.from_consensus_id(instance_id[:CONSENSUS_ID_SIZE])
