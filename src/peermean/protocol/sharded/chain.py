"""The chain whose slots admit, cancel and open sessions."""

from collections.abc import Callable
from functools import partial

from peermean.protocol.chain.base import BaseChain
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.entry.prekey_store import ChainPosition
from peermean.protocol.instance.router import FrameRouter
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.lineage.succession import Succession
from peermean.protocol.services import Services
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.migration import migrate_to_shards
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.protocol.sharded.admission import AdmissionRequests
from peermean.protocol.sharded.admitted_sessions import AdmittedSessions
from peermean.protocol.sharded.counted_members import CountedMembers
from peermean.protocol.sharded.grace_period import PendingRequestReports
from peermean.protocol.sharded.input_migration import InputMigration
from peermean.protocol.sharded.inputs import InputRequests
from peermean.protocol.sharded.migration_barrier import MigrationBarrier
from peermean.protocol.sharded.other_chains import OtherChains
from peermean.protocol.sharded.pipeline import Pipeline
from peermean.protocol.sharded.pool import CertificatePool
from peermean.protocol.sharded.released_values import ReleasedValue, decode_any_slot_value
from peermean.protocol.sharded.result_run import ResultCallback
from peermean.protocol.sharded.rules import SlotRules
from peermean.protocol.sharded.slot import ShardedSlot, SlotServices
from peermean.protocol.sharded.values import SlotValue
from peermean.protocol.snapshot.certificates import SnapshotCertificate
from peermean.statistics.plan import PassTotals


class ShardedChain(BaseChain[ShardedSlot]):
    slot_class = ShardedSlot
    pipeline_class = Pipeline

    def __init__(
        self,
        services: Services,
        registry: Registry,
        submissions: SubmissionStore,
        histories: HistoryStore,
        outcomes: OutcomeStore,
        deadlines: Deadlines,
        router: FrameRouter,
        on_result: ResultCallback,
    ) -> None:
        super().__init__(services, registry, histories, deadlines)
        migrate_to_shards(services.host, registry, submissions)
        self.pipeline = self.pipeline_class(services, self._publish_certificate, self._handle_totals)
        self.pipeline.entry.context.prekey_store.get_chain_position = self._get_position
        parts = PartLoader(services.roster, registry, histories)
        self.sessions = AdmittedSessions(services, registry, parts, self.pipeline, self.queue_update)
        self.pool = CertificatePool(services, self.sessions, self._handle_certificate)
        self.inputs = InputRequests(
            services,
            registry,
            submissions,
            self.pipeline.entry,
            self.sessions.find_session,
            self.may_count_lost_input,
        )
        self.pending_requests = PendingRequestReports(
            services, registry, self.inputs.is_settled, self.queue_update
        )
        self.migration = InputMigration(
            services, registry, submissions, self.inputs, self.sessions.find_session, self.queue_update
        )
        self.barrier = MigrationBarrier(
            services,
            registry,
            self.sessions,
            self.migration,
            self.pipeline.entry.get_input,
            self.queue_update,
        )
        self.others = OtherChains(services, self.queue_update)
        self.decision_listeners: list[Callable[[int, Decision, SlotValue], None]] = []
        """Called with each decision that moves the head."""
        self.update_listeners: list[Callable[[], None]] = []
        self.finish_listeners: list[Callable[[bytes], None]] = []
        self.admission_requests = AdmissionRequests(services, self._awaits_admission, self.queue_update)
        self._submissions = submissions
        self._counted_members = CountedMembers(
            services.roster, registry, outcomes, self._find_value, self._may_have_voted
        )
        self._shared = SlotServices(services, self.sessions, router, self._apply_decision, on_result)
        self._latest_value: SlotValue | None = None
        self._close_times: dict[bytes, float] = {}
        """Per session that is closed or cancelled, the monotonic time since which this process knows that."""

    @property
    def succession(self) -> Succession:
        return self._latest_value.succession if self._latest_value else Succession()

    @property
    def is_head_active(self) -> bool:
        return self.head.agreement.has_work

    @property
    def is_active(self) -> bool:
        has_running_slot = len(self.slots) - len(self._list_released_slots()) > 1
        return has_running_slot or self.is_head_active or bool(self._close_times)

    @property
    def has_head_proposal(self) -> bool:
        return bool(self.head.agreement.proposed_views)

    @property
    def running_instance_count(self) -> int:
        return sum(bool(slot.runs) for slot in self.slots.values())

    @property
    def unfinished_slot_number(self) -> int:
        """A holder acts under the slot of a session's admission until the outcome."""
        slots = set(self.slots.values()).difference(self._list_released_slots())
        numbers = [slot.number for slot in slots if not self._is_slot_finished(slot)]
        states = (state for key, state in self.sessions.states.items() if key in self._registry.unfinished)
        return min([*numbers, *(state.admission.slot_number for state in states)])

    @property
    def has_reached_lost_slot(self) -> bool:
        """An undecided slot has no inputs, and without work it stays undecided. So it may be the lost one."""
        return self.head.number >= self._services.rollback_detector.lost_slot_number

    def start(self) -> None:
        super().start()
        self.sessions.start()

    def may_count_lost_input(self, record: SessionRecord) -> bool:
        if state := self.sessions.states.get(record.session_id):
            return self._services.rollback_detector.is_state_lost(state.admission.slot_number)
        return self._services.rollback_detector.lost_slot_number >= 0 and self._lacks_decision(
            record.session_id
        )

    def list_missing_sessions(self) -> list[bytes]:
        consumed_ids = (session_id for slot in self.slots.values() for session_id in slot.session_ids)
        reserved_ids = seal.reserved_ids if (seal := self.succession.seal) else ()
        session_ids = dict.fromkeys([*self.sessions.states, *consumed_ids, *reserved_ids])
        return [
            key
            for key in session_ids
            if not (self.sessions.find_session(key) or self._registry.get_record(key))
        ]

    def get_closed_seconds(self, session_id: bytes) -> float:
        now_seconds = self._services.host.get_monotonic_seconds()
        return now_seconds - self._close_times.get(session_id, now_seconds)

    def build_expected_part(self, record: SessionRecord) -> SessionPart:
        if self.sessions.find_session(record.session_id) is None:
            return self.sessions.parts.build_latest_part(record)
        return self.sessions.load_part(self.sessions.states[record.session_id].admission)

    def handle_session_finished(self, session_id: bytes) -> None:
        self._close_times.pop(session_id, None)
        self.pool.remove_session(session_id)
        self.sessions.parts.discard_part(session_id)
        self.sessions.schedule_deletion(session_id)
        for listener in self.finish_listeners:
            listener(session_id)
        self.queue_update()

    def request_admissions(self) -> None:
        """Request that of each deferred session to which this member, or the migration, has to write."""
        needed_ids = {
            session_id
            for session_id in filter(self._awaits_admission, self._registry.unfinished)
            if not self.inputs.is_settled(session_id) or session_id in self.barrier.distances
        }
        if needed_ids:
            for session_id in filter(
                needed_ids.__contains__, self.head.agreement.rules.list_deferred_sessions()
            ):
                self.admission_requests.request_admission(session_id)

    def _awaits_admission(self, session_id: bytes) -> bool:
        return session_id in self._registry.unfinished and session_id not in self.sessions.states

    def _update_slots(self) -> None:
        host = self._services.host
        for session_id in self.sessions.open_sessions():
            self.sessions.parts.discard_part(session_id)
            self.inputs.advance_request(session_id)
        self._update_half_opened_sessions()
        self.migration.update_state()
        self.barrier.update_state()
        self.request_admissions()
        self.sessions.close_sessions(
            self.eligibility, self.barrier.distances, self.pending_requests.is_awaited
        )
        for session_id, record in self._registry.unfinished.items():
            if record.is_half_opened:
                self._close_times.pop(session_id, None)
                if not record.has_input:  # Its sums may include an input that this disk has lost.
                    self._submissions.restore_lock(record)
            elif not record.is_open:
                self._close_times.setdefault(session_id, host.get_monotonic_seconds())
                self._restore_lock_if_counted(record)
        for listener in self.update_listeners:
            listener()
        for slot in list(self.slots.values()):
            if self._is_slot_finished(slot):
                self._end_slot_after_lingering(slot)
            else:
                host.job_guard.run_job(slot.update_state, slot.context.scope)

    def _list_released_slots(self) -> list[ShardedSlot]:
        """Return the slots of an earlier release. They open nothing, and can wait for an absent member."""
        return [slot for slot in self.slots.values() if isinstance(slot.decided, ReleasedValue)]

    def _update_half_opened_sessions(self) -> None:
        """A released value has consumed these sessions, so their refusal needs no further slot."""
        for slot in self._list_released_slots():
            for session_id in slot.decided.opened_ids if slot.decided else ():
                self._registry.mark_half_opened(session_id)
                record = self._registry.unfinished.get(session_id)
                if record and record.signed_cancellation is not None:
                    slot.refuse_half_opened_session(session_id)

    def _restore_lock_if_counted(self, record: SessionRecord) -> None:
        value = None if record.has_input else self._find_value(record.session_id)
        if value and (opening := value.find_opening(record.session_id)):
            is_counted = decode_bitmap(opening.counted, self._services.roster.total_member_count)
            if is_counted[self._services.own_index]:
                self._submissions.restore_lock(record)

    def _add_slot(self, number: int) -> ShardedSlot:
        rules = SlotRules(
            self._services.roster,
            self._registry,
            self.sessions,
            self.pool,
            self._counted_members,
            self.others,
            self.admission_requests,
            self.eligibility,
            self._latest_value,
        )
        slot = self.slots[number] = self.slot_class(self._shared, number, rules)
        self._shared.router.add_endpoint(slot)
        return slot

    def _adopt_decision(self, number: int, decision: Decision) -> None:
        self._apply_decision(number, decision, decode_any_slot_value(decision.value))

    def _apply_decision(self, number: int, decision: Decision, value: SlotValue) -> None:
        slot = self.slots.get(number) or self._add_slot(number)
        if slot.decided is not None:
            return
        self._store_decision(number, decision)
        slot.apply_decision(decision, value)
        if number >= self.head.number:
            self.pipeline.entry.handle_decision(number, is_observed=bool(slot.agreement.proposed_views))
            if slot is not self.head:
                self.slots.pop(self.head.number).stop()
            self.eligibility = self._create_eligibility(number + 1, value.checkpoint)
            self._latest_value = value
            self._add_slot(number + 1)
            for listener in self.decision_listeners:
                listener(number, decision, value)
        self.sessions.add_admissions([*value.admissions, *(opening.admission for opening in value.openings)])
        for session_id in value.agenda.closed_ids:
            self._registry.mark_closed(session_id)
        self._announce_decision(number)
        self.queue_update()

    def _get_position(self) -> ChainPosition:
        if any(map(self._lacks_decision, self._registry.unfinished)):
            return ChainPosition(self.head.number, 0)
        slot_numbers = (state.admission.slot_number for state in self.sessions.states.values())
        return ChainPosition(self.head.number, min(slot_numbers, default=self.head.number))

    def _find_value(self, session_id: bytes) -> SlotValue | None:
        return slot.decided if (slot := self.find_slot(session_id)) else None

    def _may_have_voted(self, record: SessionRecord) -> bool:
        return record.session_id in self.sessions.states or self.may_count_lost_input(record)

    def _list_observed_sessions(self, slot: ShardedSlot) -> list[bytes]:
        return slot.decided.agenda.session_ids if slot.decided else []

    def _publish_certificate(self, certificate: SnapshotCertificate) -> None:
        self.pool.add_certificate(certificate)

    def _handle_certificate(self, certificate: SnapshotCertificate) -> None:
        self.pipeline.snapshots.handle_certificate(certificate)
        self.queue_update()
        if any(map(self.pool.is_complete, certificate.snapshots)):
            self._services.lineage.update_chains()  # An earlier chain may have to defer a session.

    def _handle_totals(self, session_id: bytes, totals: PassTotals) -> None:
        if session_id in self._registry.unfinished and (slot := self.find_slot(session_id)):
            self.sessions.mark_summed(session_id)
            slot.context.call_soon(partial(slot.add_totals, session_id, totals))
