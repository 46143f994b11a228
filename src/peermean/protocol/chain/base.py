"""A member's copy of the chain: the undecided head, and the decided slots whose sessions have not ended.

It stores the latest decision, and the earlier ones that still have unfinished sessions. A member that is
behind fetches a later decision and continues after it, because each decision has a whole checkpoint.
"""

from abc import ABC, abstractmethod
from collections.abc import Collection
from functools import partial
from typing import Generic, Protocol, TypeVar

import msgspec

from peermean.decoding import decode_peer_data
from peermean.protocol.chain.checkpoint import Checkpoint
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.frames import Finished, encode
from peermean.protocol.core.host import DeferrableFrame
from peermean.protocol.core.slots import (
    CONSENSUS_ID_SIZE,
    MANIFEST_ROLE,
    compute_consensus_id,
    find_slot_number,
)
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS
from peermean.protocol.instance.context import SCRATCH_PREFIX
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.services import Services
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.status import Observation

UPDATE_PRIORITY = -1
_DECISION_PREFIX = "decision/"


class NumberedDecision(msgspec.Struct, array_like=True, frozen=True):
    slot_number: int
    decision: Decision


_decision_decoder = msgspec.msgpack.Decoder(NumberedDecision)


class DecidedSessions(Protocol):
    @property
    def opened_ids(self) -> list[bytes]: ...


class ChainSlot(Protocol):
    number: int

    @property
    def decided(self) -> DecidedSessions | None: ...

    @property
    def session_ids(self) -> list[bytes]:
        """The sessions that this slot has consumed, or may yet consume."""

    @property
    def observations(self) -> list[Observation]: ...

    def mark_finished(self) -> None:
        """Note that each of `session_ids` has its outcome. The slot only serves peers from now on."""

    def stop(self) -> None: ...


SlotType = TypeVar("SlotType", bound=ChainSlot)


class BaseChain(ABC, Generic[SlotType]):
    """A subclass defines the decided values, and what follows from them."""

    def __init__(
        self, services: Services, registry: Registry, histories: HistoryStore, deadlines: Deadlines
    ) -> None:
        self.slots: dict[int, SlotType] = {}
        self._services = services
        self._registry = registry
        self._create_eligibility = partial(
            Eligibility, services.host, registry, histories, deadlines, lineage=services.lineage
        )
        self.eligibility = self._create_eligibility(0, Checkpoint())
        self._finish_round_trips: dict[int, float] = {}
        """Per lingering slot, the clock's count when its sessions had ended."""
        self._is_update_queued = False

    @property
    @abstractmethod
    def is_head_active(self) -> bool:
        """Whether the head has something to decide."""

    @property
    @abstractmethod
    def has_head_proposal(self) -> bool:
        """Whether this member takes part in the head's consensus, so that its decision arrives unasked."""

    @property
    @abstractmethod
    def running_instance_count(self) -> int: ...

    @abstractmethod
    def may_count_lost_input(self, record: SessionRecord) -> bool:
        """Return whether the session may count an input that this member's disk has lost."""

    @abstractmethod
    def list_missing_sessions(self) -> list[bytes]:
        """Return the sessions of decided slots, cancelled ones too, whose announcements this member lacks."""

    @abstractmethod
    def get_closed_seconds(self, session_id: bytes) -> float:
        """Return the time since this process learned of the session's close or cancellation, or 0."""

    @abstractmethod
    def build_expected_part(self, record: SessionRecord) -> SessionPart:
        """Return the unfinished session with the histories under which it is expected to be opened."""

    @abstractmethod
    def handle_session_finished(self, session_id: bytes) -> None: ...

    @abstractmethod
    def _add_slot(self, number: int) -> SlotType: ...

    @abstractmethod
    def _adopt_decision(self, number: int, decision: Decision) -> None:
        """Apply the verified `decision` of slot `number`, unless that slot is decided already."""

    @abstractmethod
    def _update_slots(self) -> None:
        """Take every step that has become possible."""

    @property
    def head(self) -> SlotType:
        """The slot after the latest decision."""
        return self.slots[self.eligibility.slot_number]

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
            self._adopt_decision(stored.slot_number, stored.decision)
        self._erase_obsolete_keys()
        self.queue_update()

    def find_slot(self, session_id: bytes) -> SlotType | None:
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
            self._adopt_decision(number, decision)

    def queue_update(self) -> None:
        """React to changed sessions, histories or time, once for all changes that are already queued."""
        if not self._is_update_queued:
            self._is_update_queued = True
            self._services.job_queue.add_job(UPDATE_PRIORITY, self._run_update)

    def _run_update(self) -> None:
        self._is_update_queued = False
        self._update_slots()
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

    def _list_observed_sessions(self, slot: SlotType) -> list[bytes]:
        """Return the sessions whose records get the observations of `slot`."""
        return slot.session_ids

    def _needs_scratch_keys(self, consensus_id: bytes) -> bool:
        """Return whether a past slot that no longer runs must keep what it has stored."""
        return False

    def _is_slot_finished(self, slot: SlotType) -> bool:
        return slot.decided is not None and all(map(self._registry.is_finished, slot.session_ids))

    def _end_slot_after_lingering(self, slot: SlotType) -> None:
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

    def _save_observations(self, slot: SlotType) -> None:
        for session_id in self._list_observed_sessions(slot) if slot.observations else ():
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
        kept_keys = set(map(_get_decision_key, [*self.slots, self.head.number - 1]))
        for key in set(host.list_keys(_DECISION_PREFIX)) - kept_keys:
            host.delete_prefix(key)
        stored_ids = {
            bytes.fromhex(key.split("/")[1])[:CONSENSUS_ID_SIZE] for key in host.list_keys(SCRATCH_PREFIX)
        }
        for consensus_id in sorted(filter(self.is_decided, stored_ids)):
            is_running = find_slot_number(roster, consensus_id) in self.slots
            if not is_running and not self._needs_scratch_keys(consensus_id):
                host.delete_prefix(SCRATCH_PREFIX + consensus_id.hex())


def _get_decision_key(slot_number: int) -> str:
    return f"{_DECISION_PREFIX}{slot_number:020d}"
