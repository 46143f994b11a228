"""A member's copy of the chain: the undecided head, and the decided slots whose sessions have not ended.

It stores the latest decision, and the earlier ones that still have unfinished sessions. A member that is
behind fetches a later decision and continues after it, because each decision has a whole checkpoint.
"""

from collections.abc import Collection
from functools import partial

import msgspec

from peermean.decoding import decode_peer_data
from peermean.protocol.chain.checkpoint import Checkpoint
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.chain.queue import SessionQueue
from peermean.protocol.chain.slot import FinishCallback, Slot, SlotDecision, SlotEnvironment
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.frames import Finished, encode
from peermean.protocol.core.host import DeferrableFrame
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, compute_consensus_id, find_slot_number
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS, OUTAGE_SECONDS
from peermean.protocol.instance.context import SCRATCH_PREFIX, Services, get_scratch_prefix
from peermean.protocol.instance.router import FrameRouter
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.instance.transitions import Phase
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.subject import MANIFEST_ROLE
from peermean.protocol.phases.composition.phase import PROPOSALS_KEY, decode_stored_proposals
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore

MAX_RUNNING_INSTANCES = 16
MAX_RUNNING_ELEMENTS = 400_000
"""No slot is proposed while the unfinished instances have this many vector elements together."""
UPDATE_PRIORITY = -1
_DECISION_PREFIX = "decision/"


class NumberedDecision(msgspec.Struct, array_like=True, frozen=True):
    slot_number: int
    decision: Decision


_decision_decoder = msgspec.msgpack.Decoder(NumberedDecision)


class Chain:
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
        roster, host = services.roster, services.host
        parts = PartLoader(roster, registry, histories)
        self.queue = SessionQueue(roster, host, registry, parts, self.queue_update)
        self.slots: dict[int, Slot] = {}
        self.failure_reasons: dict[bytes, str] = {}
        """Per unfinished session, why its last slot did not open it."""
        self.delay_reasons: dict[bytes, str] = {}
        """Per unfinished session, the reason of the latest `delayed` status."""
        self._services = services
        self._registry = registry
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
        self._create_eligibility = partial(Eligibility, host, registry, histories, deadlines)
        self.eligibility = self._create_eligibility(0, Checkpoint())
        self._skipped_checkpoint = Checkpoint()
        """That of the latest decision to which this process has jumped. It covers the skipped slots."""
        self._finish_round_trips: dict[int, float] = {}
        """Per lingering slot, the clock's count when its sessions had ended."""
        self._is_update_queued = False
        self._has_work = False

    @property
    def head(self) -> Slot:
        """The slot after the latest decision."""
        return self.slots[self.eligibility.slot_number]

    @property
    def is_head_active(self) -> bool:
        return self._has_work or self.head.exchange.composition is not None

    @property
    def is_active(self) -> bool:
        return len(self.slots) > 1 or self.is_head_active

    @property
    def unfinished_slot_number(self) -> int:
        """That of the first slot that is undecided, or has an unfinished session."""
        return min(number for number, slot in self.slots.items() if not self._is_slot_finished(slot))

    @property
    def has_reached_lost_slot(self) -> bool:
        """Whether every slot is decided in which this member may have dealt before it lost its state.

        A proposal does not suffice: the member may lack its closes, or have dealt on another one.
        """
        return self.head.number > self._services.rollback_detector.lost_slot_number

    def start(self) -> None:
        host = self._services.host
        self._add_slot(0)
        for key in host.list_keys(_DECISION_PREFIX):
            stored = _decision_decoder.decode(host.read(key) or b"")
            manifest = decode_manifest(self._services.roster, stored.decision.value)
            self._apply_decision(stored.slot_number, stored.decision, manifest)
        self._erase_obsolete_keys()
        self.queue_update()

    def list_instances(self) -> list[Instance]:
        return [slot.instance for slot in self.slots.values() if slot.instance is not None]

    def find_slot(self, session_id: bytes) -> Slot | None:
        """Return the slot that has consumed the session, or else the head if its composition has it."""
        slots = (slot for slot in self.slots.values() if session_id in slot.session_ids)
        return min(slots, key=lambda slot: slot.number, default=None)

    def is_session_closed(self, record: SessionRecord) -> bool:
        return (
            not record.is_open
            or record.is_past_deadline(self._services.host.get_unix_seconds())
            or (self.eligibility.may_be_consumed(record) and not self._has_decided_fork(record))
        )

    def _has_decided_fork(self, record: SessionRecord) -> bool:
        """Return whether a decision shows that the consumed sequence number stands for another session."""
        forks = self.eligibility.checkpoint.consumed_forks
        if record.is_half_opened or record.session_id in forks:
            return False
        other_ids = (other.session_id for other in self._registry.list_other_forks(record))
        slots = (self.find_slot(session_id) for session_id in other_ids if session_id not in forks)
        return any(slot and slot.decided for slot in slots)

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
        """Return the sessions of decided slots, cancelled ones too, whose announcements this member lacks."""
        slots = (slot for slot in self.slots.values() if slot.decided and slot.instance is None)
        session_ids = {
            key: None for slot in slots for key in (*slot.composition.session_ids, *slot.session_ids)
        }
        return [session_id for session_id in session_ids if self._registry.get_record(session_id) is None]

    def list_consumed_sequences(self, organizer: int) -> list[range]:
        ranges = self.eligibility.checkpoint.consumed_ranges
        return [range(item.start, item.stop) for item in ranges if item.organizer == organizer]

    def has_unexplained_sequences(self) -> bool:
        """Return whether a consumed sequence number may belong to a session that this member lacks."""
        unfinished = self._registry.unfinished
        return bool(self.eligibility.checkpoint.consumed_forks) or any(map(self._lacks_decision, unfinished))

    def list_slot_numbers(self) -> list[int]:
        return list(self.slots)

    def list_offered_decisions(self, slot_numbers: Collection[int], session_ids: set[bytes]) -> list[bytes]:
        """Return the consensus IDs to offer to a peer with those slots and those unfinished sessions."""
        peer_head_number = max([0, *slot_numbers])
        offered_numbers = {peer_head_number} if peer_head_number < self.head.number else set()
        for slot in self.slots.values():
            if slot.decided and slot.number not in slot_numbers and session_ids & {*slot.session_ids}:
                offered_numbers.add(slot.number)
        return [compute_consensus_id(self._services.roster, number) for number in sorted(offered_numbers)]

    def is_decided(self, consensus_id: bytes) -> bool:
        number = find_slot_number(self._services.roster, consensus_id)
        return number is not None and number < self.head.number

    def needs_decision(self, consensus_id: bytes) -> bool:
        """Return whether it is that of the head, or may be that of a consumed session without a slot."""
        number = find_slot_number(self._services.roster, consensus_id)
        if number is None or number >= self.head.number or number in self.slots:
            return number == self.head.number
        return any(map(self._lacks_decision, self._registry.unfinished))

    def read_decision(self, consensus_id: bytes) -> bytes | None:
        """Return the encoded decision of that slot, or else the latest one."""
        host, number = self._services.host, find_slot_number(self._services.roster, consensus_id)
        if number is None or number >= self.head.number:
            return None
        return host.read(_get_decision_key(number)) or host.read(_get_decision_key(self.head.number - 1))

    def add_fetched_decision(self, data: bytes) -> None:
        roster, fetched = self._services.roster, decode_peer_data(data, _decision_decoder, "decision")
        number, decision = fetched.slot_number, fetched.decision
        if number < 0 or not decision.verify(roster, compute_consensus_id(roster, number), MANIFEST_ROLE):
            raise ProtocolViolationError(f"the decision of slot {number} has no valid quorum")
        if number >= self.head.number or self.needs_decision(compute_consensus_id(roster, number)):
            skips_slots = number > self.head.number
            self._apply_decision(number, decision, decode_manifest(roster, decision.value))
            if skips_slots:
                self._skipped_checkpoint = self.eligibility.checkpoint

    def handle_session_finished(self, session_id: bytes) -> None:
        self.queue.remove_session(session_id)
        self.delay_reasons.pop(session_id, None)
        self.failure_reasons.pop(session_id, None)
        self.queue_update()

    def queue_update(self) -> None:
        """React to changed sessions, histories or time, once for all changes that are already queued."""
        if not self._is_update_queued:
            self._is_update_queued = True
            self._services.job_queue.add_job(UPDATE_PRIORITY, self._update_slots)

    def _update_slots(self) -> None:
        self._is_update_queued = False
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
        if self.is_active:
            self._services.clock.set_active(True)

    def _is_slot_finished(self, slot: Slot) -> bool:
        return slot.decided is not None and all(map(self._registry.is_finished, slot.session_ids))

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

    def _apply_decision(self, number: int, decision: Decision, manifest: Manifest) -> None:
        slot = self.slots.get(number) or self._add_slot(number)
        if slot.decided is not None:
            return
        services, dealt_ids = self._services, slot.session_ids
        services.host.write(_get_decision_key(number), encode(NumberedDecision(number, decision)))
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
        for neighbor in services.neighbors:
            services.host.send_frame(neighbor, DeferrableFrame(encode(Finished(slot.context.consensus_id))))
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

    def _end_slot_after_lingering(self, slot: Slot) -> None:
        """A finished slot keeps serving for a while, so that slower neighbors need not fetch its outcomes."""
        round_trip_count = self._services.clock.count_round_trips()
        if slot.number not in self._finish_round_trips:
            self._finish_round_trips[slot.number] = round_trip_count
            self._services.clock.call_after_round_trips(ANSWER_ROUND_TRIPS + 0.5, self.queue_update)
            if slot.instance is not None:
                slot.instance.mark_finished()
        elif round_trip_count - self._finish_round_trips[slot.number] > ANSWER_ROUND_TRIPS:
            del self._finish_round_trips[slot.number]
            self._save_observations(slot)
            self.slots.pop(slot.number).stop()
            self._erase_obsolete_keys()

    def _save_observations(self, slot: Slot) -> None:
        dealt_ids = slot.exchange.composition.session_ids if slot.exchange.composition else []
        for session_id in dict.fromkeys([*dealt_ids, *slot.session_ids]) if slot.observations else ():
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
        """Erase the decisions, votes and shares of past slots, unless a skipped one may need its shares."""
        host, roster = self._services.host, self._services.roster
        kept_keys = set(map(_get_decision_key, [*self.slots, self.head.number - 1]))
        for key in set(host.list_keys(_DECISION_PREFIX)) - kept_keys:
            host.delete_prefix(key)
        stored_ids = {
            bytes.fromhex(key.split("/")[1])[:CONSENSUS_ID_SIZE] for key in host.list_keys(SCRATCH_PREFIX)
        }
        for consensus_id in sorted(filter(self.is_decided, stored_ids)):
            if find_slot_number(roster, consensus_id) in self.slots:
                continue
            proposals = decode_stored_proposals(host.read(get_scratch_prefix(consensus_id) + PROPOSALS_KEY))
            if not proposals or not any(map(self._lacks_decision, proposals[0].composition.session_ids)):
                host.delete_prefix(SCRATCH_PREFIX + consensus_id.hex())


def _get_decision_key(slot_number: int) -> str:
    return f"{_DECISION_PREFIX}{slot_number:020d}"
