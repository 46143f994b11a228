"""A member's copy of the chain: the undecided head, and the decided slots whose sessions have not ended.

It stores the latest decision, and the earlier ones that still have unfinished sessions. A member that is
behind fetches a later decision and continues after it, because each decision has a whole checkpoint.
The head follows the latest decision, except while it is a resumption slot; see `slot_skips`.
"""

import math
from collections.abc import Callable, Collection
from functools import partial

import msgspec

from peermean.decoding import decode_peer_data
from peermean.membership.roster import Roster
from peermean.protocol.chain.abstentions import Abstentions
from peermean.protocol.chain.admission import AdmissionRequests
from peermean.protocol.chain.admitted_sessions import AdmittedSessions
from peermean.protocol.chain.checkpoint import Checkpoint
from peermean.protocol.chain.counted_members import CountedMembers
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.gap_reopening import GapReopening
from peermean.protocol.chain.grace_period import PendingRequestReports
from peermean.protocol.chain.input_migration import InputMigration
from peermean.protocol.chain.inputs import InputQueue
from peermean.protocol.chain.loss_confirmations import NO_GAP, LossConfirmations, UndecidedSessions
from peermean.protocol.chain.migration_barrier import MigrationBarrier
from peermean.protocol.chain.other_chains import OtherChains
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.chain.pipeline import Pipeline
from peermean.protocol.chain.pool import CertificatePool
from peermean.protocol.chain.released_values import ReleasedValue, decode_any_slot_value
from peermean.protocol.chain.result_run import ResultCallback
from peermean.protocol.chain.rules import SlotRules
from peermean.protocol.chain.slot import Slot, SlotServices
from peermean.protocol.chain.slot_skips import SlotSkips
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.frames import Finished, encode
from peermean.protocol.core.host import DeferrableFrame
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.core.slots import (
    CONSENSUS_ID_SIZE,
    MANIFEST_ROLE,
    compute_consensus_id,
    find_slot_number,
)
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS, MAX_LAG_SECONDS
from peermean.protocol.entry.prekey_store import ChainPosition
from peermean.protocol.instance.certificate import ResultCertificate
from peermean.protocol.instance.context import SCRATCH_PREFIX
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.instance.router import FrameRouter
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.lineage.succession import Succession
from peermean.protocol.register.writer import InputState
from peermean.protocol.services import Services
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.history_exchange import HistoryExchange
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.protocol.snapshot.certificates import SnapshotCertificate
from peermean.statistics.plan import PassTotals

UPDATE_PRIORITY = -1
_DECISION_PREFIX = "decision/"


class NumberedDecision(msgspec.Struct, array_like=True, frozen=True):
    slot_number: int
    decision: Decision


_decision_decoder = msgspec.msgpack.Decoder(NumberedDecision)


class Chain:
    slot_class = Slot
    pipeline_class = Pipeline

    def __init__(
        self,
        services: Services,
        registry: Registry,
        submissions: SubmissionStore,
        histories: HistoryStore,
        history_exchange: HistoryExchange,
        outcomes: OutcomeStore,
        deadlines: Deadlines,
        router: FrameRouter,
        on_result: ResultCallback,
    ) -> None:
        self.slots: dict[int, Slot] = {}
        self.next_slot_number = 0
        """That of the slot after the latest decision."""
        self._services = services
        self._registry = registry
        self._create_eligibility = partial(
            Eligibility,
            services.host,
            registry,
            histories,
            deadlines,
            lineage=services.lineage,
            has_skipped_decision=self._has_skipped_decision,
            has_skipped_outcome=self._has_skipped_outcome,
        )
        self.eligibility = self._create_eligibility(0, Checkpoint())
        self._finish_round_trips: dict[int, float] = {}
        """Per lingering slot, the clock's count when its sessions had ended."""
        self._is_update_queued = False
        self.pipeline = self.pipeline_class(services, self._publish_certificate, self._handle_totals)
        self.pipeline.entry.context.prekey_store.get_chain_position = self._get_position
        parts = PartLoader(services.roster, registry, histories, history_exchange)
        self.sessions = AdmittedSessions(services, registry, parts, self.pipeline, self.queue_update)
        self.pool = CertificatePool(services, self.sessions, self._handle_certificate)
        self.abstentions = Abstentions(services, self.sessions, self.pool, self.pipeline.entry)
        self.others = OtherChains(services, self.queue_update)
        self.reopening = GapReopening(services, self.queue_update)
        self.loss_confirmations = LossConfirmations(
            services,
            self._find_undecided_sessions,
            self.reopening,
            self._may_have_forgotten_manifest,
            self.queue_update,
        )
        self.skips = SlotSkips(
            services,
            lambda: self.eligibility.slot_number,
            self._get_head_active_seconds,
            lambda: self.pipeline.entry.registers.is_disk_unverified,
            self._skip_slots,
        )
        self.inputs = InputQueue(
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
            self.others.find_expelled_mask,
            self.queue_update,
        )
        self.decision_listeners: list[Callable[[int, Decision, SlotValue], None]] = []
        """Called with each decision that moves the head."""
        self.update_listeners: list[Callable[[], None]] = []
        self.finish_listeners: list[Callable[[bytes], None]] = []
        self.admission_requests = AdmissionRequests(services, self._awaits_admission, self.queue_update)
        self._submissions = submissions
        self._counted_members = CountedMembers(
            services.roster, registry, outcomes, self._find_value, self._may_have_voted
        )
        self._on_result = on_result
        self._shared = SlotServices(
            services, self.sessions, router, self._apply_decision, self._handle_result
        )
        self._latest_value: SlotValue | None = None
        self._head_active_at_seconds = math.inf
        self._close_times: dict[bytes, float] = {}
        """Per session that is closed or cancelled, the monotonic time since which this process knows that."""

    @property
    def succession(self) -> Succession:
        return self._latest_value.succession if self._latest_value else Succession()

    @property
    def is_head_active(self) -> bool:
        """Whether the head has something to decide."""
        return self.head.agreement.has_work

    @property
    def is_active(self) -> bool:
        has_running_slot = len(self.slots) - len(self._list_released_slots()) > 1
        return has_running_slot or self.is_head_active or bool(self._close_times)

    @property
    def has_head_proposal(self) -> bool:
        """Whether this member takes part in the head's consensus, so that its decision arrives unasked."""
        return bool(self.head.agreement.proposed_views)

    @property
    def is_recovering(self) -> bool:
        """Whether lost disks keep this chain from deciding a renewal or a session, or may do so."""
        is_resuming = self.skips.is_resuming or self.skips.is_vote_withheld(self.head.number)
        return self._services.lineage.starts_engines and is_resuming

    @property
    def is_renewal_required(self) -> bool:
        """Whether a new session of this chain could share its ID with a forgotten one."""
        return self.is_recovering or (self._services.lineage.starts_engines and bool(self.succession.gap))

    @property
    def is_head_missing_own_vote(self) -> bool:
        """Whether the head has been undecided for `MAX_LAG_SECONDS`, and this member cannot vote in it."""
        return self._get_head_active_seconds() > MAX_LAG_SECONDS and not self.head.context.can_vote()

    @property
    def unfinished_slot_number(self) -> int:
        """The first slot that is undecided, or has consumed a session without an outcome."""
        slots = set(self.slots.values()).difference(self._list_released_slots())
        return min(slot.number for slot in slots if not self._is_slot_finished(slot))

    @property
    def admission_slot_number(self) -> int:
        """The first slot that has admitted an unfinished session, or else the head."""
        states = (state for key, state in self.sessions.states.items() if key in self._registry.unfinished)
        return min((state.admission.slot_number for state in states), default=self.head.number)

    @property
    def has_reached_lost_slot(self) -> bool:
        """An undecided slot has no inputs, and without work it stays undecided. So it may be the lost one."""
        return self.head.number >= self._services.rollback_detector.lost_slot_number

    @property
    def head(self) -> Slot:
        """The undecided slot."""
        return self.slots[self.eligibility.slot_number]

    def start(self) -> None:
        host = self._services.host
        self._add_slot(0)
        for key in host.list_keys(_DECISION_PREFIX):
            stored = _decision_decoder.decode(host.read(key) or b"")
            self._adopt_decision(stored.slot_number, stored.decision)
        self.reopening.set_gap(self.succession.gap, is_stored=True)
        self.decision_listeners.append(
            lambda *_: self.reopening.set_gap(self.succession.gap, is_stored=False)
        )
        self._move_head()
        self._erase_obsolete_keys()
        self.queue_update()
        self.sessions.start()

    def may_count_lost_input(self, record: SessionRecord) -> bool:
        """Return whether the session may count an input that this member's disk has lost."""
        if state := self.sessions.states.get(record.session_id):
            return self._services.rollback_detector.is_state_lost(state.admission.slot_number)
        return self._services.rollback_detector.lost_slot_number >= 0 and self._lacks_decision(
            record.session_id
        )

    def may_have_lost_input(self, record: SessionRecord) -> bool:
        """Return whether the lost session, which is ending, may have an input that this disk lacks.

        After a gap, restored witnesses may have taken a file copy for an intact disk.
        """
        session_id, entry = record.session_id, self.pipeline.entry
        if not self.loss_confirmations.has_signed(session_id):
            return False
        if self.succession.gap:
            return True
        if entry.reader.is_register_known(session_id):
            return entry.reader.get_input_state(session_id) is not InputState.NONE
        state = self.sessions.states.get(session_id)
        slot_number = state.admission.slot_number if state else 0
        return (
            self.inputs.is_input_unknown(record)
            or self._services.rollback_detector.is_state_lost(slot_number)
            or entry.registers.may_predate_restore(slot_number)
        )

    def restore_lock_if_counted(self, record: SessionRecord) -> None:
        """Lock the session's period if its decided manifest counts an input that this disk lacks."""
        value = None if record.has_input else self._find_value(record.session_id)
        if value and (opening := value.find_opening(record.session_id)):
            is_counted = decode_bitmap(opening.counted, self._services.roster.total_member_count)
            if is_counted[self._services.own_index]:
                self._submissions.locks.restore_lock(record)

    def is_recovered(self, record: SessionRecord) -> bool:
        """Return whether a confirmation shows that the unfinished session's outcome is of a skipped slot."""
        return self._may_have_outcome(record.session_id) and not self.eligibility.is_sequence_consumed(record)

    def has_skipped_version(self, roster: Roster) -> bool:
        """Return whether a slot before the gap has decided `roster`, which lost disks may then have run."""
        decision, gap = roster.document.decision, self.succession.gap
        number = find_slot_number(self._services.roster, decision.consensus_id) if decision else None
        return gap is not None and number is not None and number < gap.slot_number

    def list_missing_sessions(self) -> list[bytes]:
        """Return the sessions of decided slots, cancelled ones too, whose announcements this member lacks."""
        consumed_ids = (session_id for slot in self.slots.values() for session_id in slot.session_ids)
        reserved_ids = seal.reserved_ids if (seal := self.succession.seal) else ()
        session_ids = dict.fromkeys([*self.sessions.states, *consumed_ids, *reserved_ids])
        return [
            key
            for key in session_ids
            if not (self.sessions.find_session(key) or self._registry.get_record(key))
        ]

    def get_closed_seconds(self, session_id: bytes) -> float:
        """Return the time since this process learned of the session's close or cancellation, or 0."""
        now_seconds = self._services.host.get_monotonic_seconds()
        return now_seconds - self._close_times.get(session_id, now_seconds)

    def build_expected_part(self, record: SessionRecord) -> SessionPart:
        """Return the unfinished session with the histories under which it is expected to be opened."""
        if self.sessions.find_session(record.session_id) is None:
            return self.sessions.parts.build_latest_part(record)
        return self.sessions.load_part(self.sessions.states[record.session_id].admission)

    def handle_session_finished(self, session_id: bytes) -> None:
        self._close_times.pop(session_id, None)
        self.pool.remove_session(session_id)
        self.pipeline.snapshots.handle_outcome(session_id)
        self.sessions.parts.discard_part(session_id)
        self.sessions.schedule_deletion(session_id)
        for listener in self.finish_listeners:
            listener(session_id)
        self.loss_confirmations.remove_session(session_id)
        self.reopening.remove_session(session_id)
        self.queue_update()

    def request_admissions(self) -> None:
        """Request that of each deferred session to which this member, or the migration, has to write."""
        needed_ids = {
            session_id
            for session_id in filter(self._awaits_admission, self._registry.unfinished)
            if not self.inputs.is_settled(session_id) or session_id in self.barrier.confirmed_ids
        }
        if needed_ids:
            for session_id in filter(
                needed_ids.__contains__, self.head.agreement.rules.list_deferred_sessions()
            ):
                self.admission_requests.request_admission(session_id)

    def find_slot(self, session_id: bytes) -> Slot | None:
        """Return the slot that has consumed the session."""
        slots = (slot for slot in self.slots.values() if session_id in slot.session_ids)
        return min(slots, key=lambda slot: slot.number, default=None)

    def is_session_closed(self, record: SessionRecord) -> bool:
        return (
            not record.is_open
            or record.is_past_deadline(self._services.host.get_unix_seconds())
            or (self.eligibility.may_be_consumed(record) and not self._has_decided_fork(record))
        )

    def list_consumed_sequences(self, organizer: int) -> list[range]:
        ranges = self.eligibility.checkpoint.consumed_ranges
        return [range(item.start, item.stop) for item in ranges if item.organizer == organizer]

    def has_unexplained_sequences(self) -> bool:
        """Return whether a consumed sequence number may belong to a session that this member lacks."""
        unfinished = self._registry.unfinished
        return bool(self.eligibility.checkpoint.consumed_forks) or any(map(self._lacks_decision, unfinished))

    def list_slot_numbers(self) -> list[int]:
        """A resumption slot is listed as `next_slot_number`, so that peers offer the later decisions."""
        return [self.next_slot_number if slot is self.head else slot.number for slot in self.slots.values()]

    def list_offered_decisions(self, slot_numbers: Collection[int], session_ids: set[bytes]) -> list[bytes]:
        """Return the consensus IDs to offer to a peer with those slots and those unfinished sessions."""
        peer_head_number = max([0, *slot_numbers])
        offered_numbers = {peer_head_number} if peer_head_number < self.next_slot_number else set()
        for slot in self.slots.values():
            if slot.decided and slot.number not in slot_numbers and session_ids & {*slot.session_ids}:
                offered_numbers.add(slot.number)
        return [compute_consensus_id(self._services.roster, number) for number in sorted(offered_numbers)]

    def is_decided(self, consensus_id: bytes) -> bool:
        number = find_slot_number(self._services.roster, consensus_id)
        return number is not None and number < self.next_slot_number

    def needs_decision(self, consensus_id: bytes) -> bool:
        """Return whether it is that of the head, or may be that of a consumed session without a slot."""
        number = find_slot_number(self._services.roster, consensus_id)
        if number is None or number >= self.next_slot_number or number in self.slots:
            return number in (self.next_slot_number, self.head.number)
        return self._is_in_unconfirmed_gap(number) or any(
            map(self._lacks_decision, self._registry.unfinished)
        )

    def read_decision(self, consensus_id: bytes) -> bytes | None:
        """Return the encoded decision of that slot, or else the latest one."""
        host, number = self._services.host, find_slot_number(self._services.roster, consensus_id)
        if number is None or number >= self.head.number:
            return None
        return host.read(_get_decision_key(number)) or host.read(_get_decision_key(self.next_slot_number - 1))

    def add_fetched_decision(self, data: bytes) -> None:
        roster, fetched = self._services.roster, decode_peer_data(data, _decision_decoder, "decision")
        number, decision = fetched.slot_number, fetched.decision
        if number < 0 or not decision.verify(roster, compute_consensus_id(roster, number), MANIFEST_ROLE):
            raise ProtocolViolationError(f"the decision of slot {number} has no valid quorum")
        if self._is_in_unconfirmed_gap(number):
            self._adopt_skipped_decision(number, decision)
        elif number >= self.next_slot_number or self.needs_decision(compute_consensus_id(roster, number)):
            self._adopt_decision(number, decision)

    def queue_update(self) -> None:
        """React to changed sessions, histories or time, once for all changes that are already queued."""
        if not self._is_update_queued:
            self._is_update_queued = True
            self._services.job_queue.add_job(UPDATE_PRIORITY, self._run_update)

    def _get_head_active_seconds(self) -> float:
        return self._services.host.get_monotonic_seconds() - self._head_active_at_seconds

    def _awaits_admission(self, session_id: bytes) -> bool:
        return session_id in self._registry.unfinished and session_id not in self.sessions.states

    def _find_undecided_sessions(self) -> UndecidedSessions:
        if gap := self.succession.unconfirmed_gap:
            counts = tuple(sorted(self._registry.announcement_counts.items()))
            forked_ids = tuple(sorted(self._registry.forked_ids))
            pending_ids, unfinished_ids = (
                self.eligibility.list_pending_ids(),
                sorted(self._registry.unfinished),
            )
            return UndecidedSessions(
                gap.round_slot_number, pending_ids, counts, forked_ids, tuple(unfinished_ids)
            )
        lost_ids = (
            session_id
            for session_id, admission in self.head.agreement.rules.admissions.items()
            if self.abstentions.is_session_lost(session_id, admission.slot_number)
            and session_id in self._registry.unfinished
        )
        return UndecidedSessions(NO_GAP, tuple(sorted(lost_ids)))

    def _may_have_forgotten_manifest(self, session_id: bytes) -> bool:
        """Return whether the lost session's abstentions may stem from a joint restore without a gap."""
        if (admission := self.head.agreement.rules.admissions.get(session_id)) is None:
            return True
        gap = self.succession.gap
        is_confirmed = gap is not None and gap.is_confirmed and admission.slot_number < gap.slot_number
        return not (
            is_confirmed
            or self.abstentions.is_session_lost(session_id, admission.slot_number, is_bounded=True)
        )

    def _is_in_unconfirmed_gap(self, number: int) -> bool:
        gap = self.succession.unconfirmed_gap
        return gap is not None and number in range(gap.first_skipped_number, gap.slot_number)

    def _adopt_skipped_decision(self, number: int, decision: Decision) -> None:
        adopt_decision = partial(self._adopt_decision, number, decision)
        consumed_ids = decode_any_slot_value(decision.value).consumed_ids
        pending_id = next(filter(self.eligibility.find_pending_record, consumed_ids), None)
        if (
            self.reopening.accept_evidence(pending_id, adopt_decision)
            if pending_id
            else self.reopening.is_accepting
        ):
            adopt_decision()

    def _has_skipped_decision(self, session_id: bytes) -> bool:
        return self.succession.gap is not None and (
            self.find_slot(session_id) is not None or self._may_have_outcome(session_id)
        )

    def _may_have_outcome(self, session_id: bytes) -> bool:
        """Return whether the latest confirmation may list the unfinished session as finished.

        A recovered sequence number stands for each of its sessions, until one has a skipped slot's outcome.
        """
        gap, record = self.succession.gap, self._registry.unfinished.get(session_id)
        if gap is None or record is None:
            return False
        return session_id in gap.finished_fork_ids or (
            gap.is_recovered(record.organizer, record.sequence)
            and not any(map(self._has_skipped_outcome, self._registry.list_other_forks(record)))
        )

    def _has_skipped_outcome(self, record: SessionRecord) -> bool:
        gap = self.succession.gap
        return gap is not None and record.slot_number is not None and gap.is_skipped(record.slot_number)

    def _skip_slots(self) -> None:
        lock, version = self.head.agreement.consensus.voter.lock, self._services.roster.version
        if lock and (amendment := decode_any_slot_value(lock.value).amendment):
            self.others.store_locked_amendment(version + self.succession.continued_count, amendment)
        self._move_head()
        self.queue_update()

    def _move_head(self) -> None:
        """Let the head follow the latest decision. A resumption slot keeps its consensus."""
        head, number = self.head, max(self.next_slot_number, self.skips.resumption_slot_number)
        checkpoint = self._latest_value.checkpoint if self._latest_value else Checkpoint()
        self.eligibility = self._create_eligibility(number, checkpoint)
        if number == head.number:
            head.agreement.rules = self._create_rules()
            return
        self._head_active_at_seconds = math.inf
        if head.decided is None:
            self.slots.pop(head.number).stop()
        self._add_slot(number)

    def _update_slots(self) -> None:
        """Take every step that has become possible."""
        host = self._services.host
        for session_id in self.sessions.open_sessions():
            self.inputs.advance_request(session_id)
        self._update_half_opened_sessions()
        self.migration.update_state()
        self.barrier.update_state()
        self.request_admissions()
        self.sessions.close_sessions(
            self.eligibility,
            self.barrier.distances,
            self.pending_requests.is_awaited,
            self.inputs.has_backlog,
        )
        for session_id, record in self._registry.unfinished.items():
            if record.is_half_opened:
                self._close_times.pop(session_id, None)
                if not record.has_input:  # Its sums may include an input that this disk has lost.
                    self._submissions.locks.restore_lock(record)
            elif not record.is_open:
                self._close_times.setdefault(session_id, host.get_monotonic_seconds())
                self.restore_lock_if_counted(record)
        for listener in self.update_listeners:
            listener()
        for slot in list(self.slots.values()):
            if self._is_slot_finished(slot):
                self._end_slot_after_lingering(slot)
            else:
                host.job_guard.run_job(slot.update_state, slot.context.scope)

    def _list_released_slots(self) -> list[Slot]:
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

    def _create_rules(self) -> SlotRules:
        return SlotRules(
            self._services.roster,
            self._registry,
            self.sessions,
            self.pool,
            self.loss_confirmations,
            self.reopening,
            self._counted_members,
            self.others,
            self.admission_requests,
            self.eligibility,
            self._latest_value,
            self.next_slot_number,
            self.barrier.confirmed_ids,
        )

    def _add_slot(self, number: int) -> Slot:
        slot = self.slots[number] = self.slot_class(self._shared, number, self._create_rules())
        self._shared.router.add_endpoint(slot)
        return slot

    def _adopt_decision(self, number: int, decision: Decision) -> None:
        """Apply the verified `decision` of slot `number`, unless that slot is decided already."""
        self._apply_decision(number, decision, decode_any_slot_value(decision.value), is_adopted=True)

    def _apply_decision(
        self, number: int, decision: Decision, value: SlotValue, is_adopted: bool = False
    ) -> None:
        slot = self.slots.get(number) or self._add_slot(number)
        if slot.decided is not None:
            return
        self.reopening.record_decision(number)
        self._store_decision(number, decision)
        slot.apply_decision(decision, value)
        if number >= self.next_slot_number:
            # After a joint restore, a slot can get a new proposal although a later backup has its decision.
            # The neighbors also replay a slot that they still serve, so a replaced disk must have caught up.
            is_observed = (
                bool(slot.agreement.proposed_views) and not is_adopted and self.reopening.check_disk()
            )
            self.pipeline.entry.handle_decision(number, is_observed)
            self.skips.handle_decision(number, is_observed)
            self.next_slot_number, self._latest_value = number + 1, value
            self._move_head()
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

    def _publish_certificate(self, certificate: SnapshotCertificate) -> None:
        self.pool.add_certificate(certificate)

    def _handle_certificate(self, certificate: SnapshotCertificate) -> None:
        self.pipeline.handle_certificate(certificate)
        self.queue_update()
        if any(map(self.pool.is_complete, certificate.snapshots)):
            self._services.lineage.update_chains()  # An earlier chain may have to defer a session.

    def _handle_totals(self, session_id: bytes, totals: PassTotals) -> None:
        if session_id in self._registry.unfinished and (slot := self.find_slot(session_id)):
            self.sessions.mark_summed(session_id)
            slot.context.call_soon(partial(slot.add_totals, session_id, totals))

    def _handle_result(
        self, progress: SessionProgress, part: SessionPart | None, certificate: ResultCertificate
    ) -> None:
        if progress.session_id in self._registry.unfinished and self.reopening.accept_certificate(
            progress.session_id, certificate, partial(self._handle_result, progress, part, certificate)
        ):
            self._on_result(progress, part, certificate)

    def _has_decided_fork(self, record: SessionRecord) -> bool:
        """Return whether a decision shows that the consumed sequence number stands for another session."""
        forks = self.eligibility.checkpoint.consumed_forks
        if record.is_half_opened or record.session_id in forks:
            return False
        other_ids = (other.session_id for other in self._registry.list_other_forks(record))
        slots = (self.find_slot(session_id) for session_id in other_ids if session_id not in forks)
        return any(slot and slot.decided for slot in slots)

    def _run_update(self) -> None:
        self._is_update_queued = False
        self._update_slots()
        now_seconds = self._services.host.get_monotonic_seconds()
        self._head_active_at_seconds = (
            min(self._head_active_at_seconds, now_seconds) if self.is_head_active else math.inf
        )
        if self.is_active:
            self._services.clock.set_active(True)

    def _store_decision(self, number: int, decision: Decision) -> None:
        self._services.host.write(_get_decision_key(number), encode(NumberedDecision(number, decision)))

    def _announce_decision(self, number: int) -> None:
        services = self._services
        if services.lineage.is_retired(services.roster.version):
            return
        frame = DeferrableFrame(encode(Finished(compute_consensus_id(services.roster, number))))
        for neighbor in services.neighbors:
            services.host.send_frame(neighbor, frame)

    def _is_slot_finished(self, slot: Slot) -> bool:
        return slot.decided is not None and all(map(self._registry.is_finished, slot.session_ids))

    def _end_slot_after_lingering(self, slot: Slot) -> None:
        """A finished slot keeps serving for a while, so that slower neighbors need not fetch its outcomes."""
        round_trip_count = self._services.clock.count_round_trips()
        if slot.number not in self._finish_round_trips:
            self._finish_round_trips[slot.number] = round_trip_count
            self._services.clock.call_after_round_trips(ANSWER_ROUND_TRIPS + 0.5, self.queue_update)
            slot.mark_finished()
        elif round_trip_count - self._finish_round_trips[slot.number] > ANSWER_ROUND_TRIPS:
            del self._finish_round_trips[slot.number]
            self._save_observations(slot)
            self.slots.pop(slot.number).stop()
            self._erase_obsolete_keys()

    def _save_observations(self, slot: Slot) -> None:
        for session_id in slot.decided.agenda.session_ids if slot.decided and slot.observations else ():
            if record := self._registry.get_record(session_id):
                record.add_observations(slot.observations)
                self._registry.save_record(record)

    def _lacks_decision(self, session_id: bytes) -> bool:
        """Return whether a slot that this member has skipped may have consumed the unfinished session."""
        record = self._registry.unfinished.get(session_id)
        if record is None or not self.eligibility.checkpoint.has_sequence(record):
            return False
        return self.find_slot(session_id) in (None, self.head)

    def _erase_obsolete_keys(self) -> None:
        """Erase the decisions and the scratch keys of past slots."""
        host, roster = self._services.host, self._services.roster
        kept_keys = set(map(_get_decision_key, [*self.slots, self.next_slot_number - 1]))
        for key in set(host.list_keys(_DECISION_PREFIX)) - kept_keys:
            host.delete_prefix(key)
        stored_ids = {
            bytes.fromhex(key.split("/")[1])[:CONSENSUS_ID_SIZE] for key in host.list_keys(SCRATCH_PREFIX)
        }
        for consensus_id in sorted(filter(self.is_decided, stored_ids)):
            is_running = find_slot_number(roster, consensus_id) in self.slots
            if not is_running:
                host.delete_prefix(SCRATCH_PREFIX + consensus_id.hex())


def _get_decision_key(slot_number: int) -> str:
    return f"{_DECISION_PREFIX}{slot_number:020d}"
