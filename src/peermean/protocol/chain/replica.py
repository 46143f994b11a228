"""The chain of the engine that deals after the close."""

from peermean.protocol.chain.base import BaseChain
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.chain.queue import SessionQueue
from peermean.protocol.chain.slot import FinishCallback, Slot, SlotDecision, SlotEnvironment
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.timeouts import OUTAGE_SECONDS
from peermean.protocol.instance.context import get_scratch_prefix
from peermean.protocol.instance.router import FrameRouter
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.instance.transitions import Phase
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.composition.phase import PROPOSALS_KEY, decode_stored_proposals
from peermean.protocol.services import Services
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore

MAX_RUNNING_INSTANCES = 16
MAX_RUNNING_ELEMENTS = 400_000
"""No slot is proposed while the unfinished instances have this many vector elements together."""


class Chain(BaseChain[Slot]):
    def __init__(
        self,
        services: Services,
        registry: Registry,
        submissions: SubmissionStore,
        histories: HistoryStore,
        deadlines: Deadlines,
        router: FrameRouter,
        classes: tuple[type[Slot], type[Instance]],
        on_finish: FinishCallback,
    ) -> None:
        super().__init__(services, registry, histories, deadlines)
        roster, host = services.roster, services.host
        parts = PartLoader(roster, registry, histories)
        self.queue = SessionQueue(roster, host, registry, parts, self.queue_update)
        self.failure_reasons: dict[bytes, str] = {}
        """Per unfinished session, why its last slot did not open it."""
        self.delay_reasons: dict[bytes, str] = {}
        """Per unfinished session, the reason of the latest `delayed` status."""
        self._slot_class, instance_class = classes
        self._environment = SlotEnvironment(
            services,
            registry,
            submissions,
            parts,
            self.queue,
            router,
            instance_class,
            self._apply_decision,
            on_finish,
        )
        self._has_work = False

    @property
    def is_head_active(self) -> bool:
        return self._has_work or self.head.exchange.composition is not None

    @property
    def has_head_proposal(self) -> bool:
        return bool(self.head.exchange.proposals)

    @property
    def running_instance_count(self) -> int:
        return len(self.list_instances())

    def get_closed_seconds(self, session_id: bytes) -> float:
        return self.queue.get_closed_seconds(session_id)

    def build_expected_part(self, record: SessionRecord) -> SessionPart:
        return self.queue.parts.build_latest_part(record)

    def list_instances(self) -> list[Instance]:
        return [slot.instance for slot in self.slots.values() if slot.instance is not None]

    def may_count_lost_input(self, record: SessionRecord) -> bool:
        """Return whether the session may be in a slot in which this member dealt before it lost its state."""
        lost_slot_number = self._services.rollback_detector.lost_slot_number
        if lost_slot_number < 0:
            return False
        slot = self.find_slot(record.session_id)
        if slot and slot.decided and record.session_id not in slot.decided.opened_ids:
            return record.is_half_opened and slot.number <= lost_slot_number
        return self._lacks_decision(record.session_id) or (
            slot is not None and slot.number <= lost_slot_number
        )

    def list_missing_sessions(self) -> list[bytes]:
        slots = (slot for slot in self.slots.values() if slot.decided and slot.instance is None)
        session_ids = {
            key: None for slot in slots for key in (*slot.composition.session_ids, *slot.session_ids)
        }
        return [session_id for session_id in session_ids if self._registry.get_record(session_id) is None]

    def handle_session_finished(self, session_id: bytes) -> None:
        self.queue.remove_session(session_id)
        self.delay_reasons.pop(session_id, None)
        self.failure_reasons.pop(session_id, None)
        self.queue_update()

    def _update_slots(self) -> None:
        self._has_work = self.queue.has_work(self.eligibility)
        for record in self._registry.unfinished.values():
            self._update_lock(record)
        for slot in list(self.slots.values()):
            if self._is_slot_finished(slot):
                self._end_slot_after_lingering(slot)
            else:
                self._services.host.job_guard.run_job(slot.update_state, slot.context.scope)
        # A proposer that was away may have been replaced, and a second composition would fail the slot.
        is_delayed = self.queue.is_retry_delayed or self._services.clock.is_resuming
        if self._has_work and not is_delayed and self._has_capacity():
            self._services.host.job_guard.run_job(
                self.head.exchange.request_proposal, self.head.context.scope
            )

    def _update_lock(self, record: SessionRecord) -> None:
        submissions, is_skipped = self._environment.submissions, self._lacks_decision(record.session_id)
        if is_skipped and not self.eligibility.may_be_consumed(record):
            submissions.release_provisional_lock(record)  # The skipped slot has consumed a fork of it.
        elif self.may_count_lost_input(record) or (not record.has_input and self._may_be_counted(record)):
            submissions.restore_lock(
                record,
                is_provisional=is_skipped and not record.is_half_opened,
                is_unsettled=not (record.is_half_opened or self._may_be_counted(record)),
            )
        elif not is_skipped and not record.has_input and self.eligibility.checkpoint.has_sequence(record):
            submissions.release_provisional_lock(record)

    def _may_be_counted(self, record: SessionRecord) -> bool:
        """The disk check does not reveal a lost dealing as a guest, but the decision does."""
        if not self.eligibility.checkpoint.has_sequence(record):
            return record.is_half_opened
        slot = self.find_slot(record.session_id)
        if slot is None or slot.decided is None:
            return self._skipped_checkpoint.has_sequence(record)
        if record.session_id not in slot.decided.opened_ids:
            return record.is_half_opened
        index = slot.composition.session_ids.index(record.session_id)
        return bool(slot.decided.manifest.get_counted_mask(index)[self._services.own_index])

    def _has_capacity(self) -> bool:
        cutoff_seconds = self._services.host.get_unix_seconds() - OUTAGE_SECONDS
        lengths = [
            instance.context.layout.length
            for instance in self.list_instances()
            if instance.phase is not Phase.FINISHED and instance.phase_started_at_seconds > cutoff_seconds
        ]
        return len(lengths) < MAX_RUNNING_INSTANCES and sum(lengths) < MAX_RUNNING_ELEMENTS

    def _add_slot(self, number: int) -> Slot:
        slot = self.slots[number] = self._slot_class(self._environment, number, self.eligibility)
        self._environment.router.add_endpoint(slot)
        slot.context.call_soon(slot.exchange.start)
        return slot

    def _adopt_decision(self, number: int, decision: Decision) -> None:
        self._apply_decision(number, decision, decode_manifest(self._services.roster, decision.value))

    def _apply_decision(self, number: int, decision: Decision, manifest: Manifest) -> None:
        slot = self.slots.get(number) or self._add_slot(number)
        if slot.decided is not None:
            return
        dealt_ids = slot.session_ids
        self._store_decision(number, decision)
        decided = slot.apply_decision(decision, manifest)
        if number >= self.head.number:
            if slot is not self.head:
                self.slots.pop(self.head.number).stop()
            self.eligibility = self._create_eligibility(number + 1, decided.record.checkpoint)
            self._add_slot(number + 1)
            self.queue.delay_sessions(decided.record, manifest)
            self._record_failures(decided, dealt_ids)
        for session_id in slot.composition.session_ids:
            self._registry.mark_closed(session_id)
        self._announce_decision(number)
        self.queue_update()

    def _record_failures(self, decided: SlotDecision, dealt_ids: list[bytes]) -> None:
        manifest, record = decided.manifest, decided.record
        reasons = dict.fromkeys(dealt_ids, manifest.describe_retry()) if manifest.is_retry else {}
        for session_id in record.composition.session_ids:
            self.failure_reasons.pop(session_id, None)
        reasons |= dict(record.shortfalls)
        for session_id in record.deferred_ids:
            reasons[session_id] = f"its grace period has not ended, and {manifest.describe_absent_members()}"
        self.failure_reasons |= {key: reasons[key] for key in reasons if key in self._registry.unfinished}

    def _list_observed_sessions(self, slot: Slot) -> list[bytes]:
        dealt_ids = slot.exchange.composition.session_ids if slot.exchange.composition else []
        return list(dict.fromkeys([*dealt_ids, *slot.session_ids]))

    def _needs_scratch_keys(self, consensus_id: bytes) -> bool:
        """A skipped slot may need its shares."""
        stored = self._services.host.read(get_scratch_prefix(consensus_id) + PROPOSALS_KEY)
        proposals = decode_stored_proposals(stored)
        return bool(proposals) and any(map(self._lacks_decision, proposals[0].composition.session_ids))
