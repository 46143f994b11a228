"""Detection of a lost or rolled-back disk, so that a member never acts twice or counts a stale input.

Before an action that must not be repeated, a member stores a signed progress record at 2F + 1 neighbors: a
counter, and the highest slot in which it has acted. One record covers all actions of a commit. On each start
the member asks `degree - F` neighbors. The two sets share F + 1 members, one of them honest, so a disk that
is behind is noticed. The member then neither deals nor votes in any slot that the record covers.

Every change of an input also raises the counter. A correction or withdrawal is acknowledged to the owner only
once it is witnessed, so a disk that passes the check holds no input that an acknowledged request has
replaced. A first submission replaces nothing, so nobody waits for its record, which only exposes the loss.

A neighbor that has itself lost data says so. If too few others remain, the member cannot check its disk, and
abstains in every slot that has begun by the time it has caught up. Abstention is permanent, so the member
first waits for unreachable neighbors whose answers could still complete the check.

A copy of the member may run at the same time. As in Paxos, the check therefore carries an `Epoch`, and a
witness that answers refuses all lower ones from then on. Any record of a lower epoch that is ever witnessed
thus precedes an honest answer. A process that is refused repeats its check in a higher epoch. Once it sees a
record of a copy, it acts no more, and its node restarts it: the next check treats its disk as an old one.
A witness that loses its disk forgets the epoch, so while copies run it counts as one of the F cheaters.
"""

from collections import deque
from functools import partial
from typing import cast

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.decoding import decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.frames import (
    WitnessAcknowledgement,
    WitnessAnswer,
    WitnessConflict,
    WitnessQuery,
    WitnessStore,
    encode,
)
from peermean.protocol.core.host import DeferrableFrame, Host
from peermean.protocol.core.job_queue import JobQueue
from peermean.protocol.core.step import Callback, ProtocolViolationError
from peermean.protocol.core.timeouts import OUTAGE_SECONDS, PROBE_INTERVAL_SECONDS
from peermean.protocol.liveness.epoch import Epoch
from peermean.protocol.liveness.witness import (
    COMPLETE_KEY,
    Witness,
    get_group_suffix,
    list_witness_groups,
)
from peermean.protocol.status import LossCause

_OWN_KEY = "witness/own"
RECORD_PRIORITY = -1


class Progress(msgspec.Struct, array_like=True):
    counter: int = 0
    unused_1: object = None
    unused_2: object = None
    """The records of protocol versions 1 and 2 have sequence numbers here."""
    action_counter: int = 0
    """Those versions had no epochs, and raised this only for actions."""
    joined_slot_number: int = -1
    lost_slot_number: int = -1
    """The disk may lack an action in any slot up to this one."""
    epoch: bytes = b""
    """That of the last complete check. Records are ordered by it, and then by `counter`."""


class _SignedProgress(msgspec.Struct, array_like=True):
    progress: msgspec.Raw
    signature: bytes


GENESIS_RECORDS = {COMPLETE_KEY: b"1", _OWN_KEY: encode(Progress())}
"""What a store holds when it is created for a new member. A store without them is a lost disk."""


class RollbackDetector:
    """Uses one group of witnesses. Group 0 is the neighbors; `vote_witnesses` describes the others.

    `on_ready` is called after each check that lets this process act.
    """

    def __init__(
        self,
        roster: Roster,
        identity: Identity,
        host: Host,
        job_queue: JobQueue,
        witness: Witness,
        epoch: Epoch,
        group_index: int,
        on_ready: Callback,
    ) -> None:
        self.is_ready = False
        self.is_superseded = False
        """Whether a witness has shown a later record than this process has written."""
        self.loss_cause: LossCause | None = None
        """Set by the check if the disk may lack something that this member has done."""
        self.check_listeners: list[Callback] = []
        """Called before `on_ready`. Their writes commit atomically with the end of the check."""
        self._roster = roster
        self._identity = identity
        self._own_index = roster.get_index(identity.name)
        self.witnesses = list_witness_groups(roster, self._own_index)[group_index]
        self._group_index = group_index
        self._own_key = _OWN_KEY + get_group_suffix(group_index)
        self._witness = witness
        self._epoch = epoch
        self._host = host
        self._job_queue = job_queue
        self._on_ready = on_ready
        stored = host.read(self._own_key)
        self._has_own_record = stored is not None
        self._progress = msgspec.msgpack.decode(stored, type=Progress) if stored else Progress()
        self._started_at_seconds = host.get_monotonic_seconds()
        epoch.advance_past(self._progress.epoch)
        self._answers: dict[int, Progress | None] = {}
        self._store_frame: bytes | None = None
        self._unsent_progress: Progress | None = None
        self._acknowledged_counters = dict.fromkeys(self.witnesses, 0)
        self._startup_actions: list[Callback | None] = []
        """They wait for the first check, because a higher counter would hide a rollback."""
        self._recorded_actions: deque[tuple[int, Callback]] = deque()

    @property
    def is_storage_intact(self) -> bool:
        return self.is_ready and self._witness.is_complete

    @property
    def has_settled(self) -> bool:
        """Whether every live witness has had the time to answer."""
        return self._host.get_monotonic_seconds() - self._started_at_seconds > PROBE_INTERVAL_SECONDS

    @property
    def is_probably_current(self) -> bool:
        """Whether the check has long lacked only one answer, and the others show no later record.

        They include F of the witnesses of any record, so only F cheaters could hide a rollback. That suffices
        for taking a submission, which no other member sees before the check is complete.
        """
        reported = self._list_reported_progress()
        is_nearly_complete = len(reported) >= self._get_required_answer_count() - 1
        return self.has_settled and is_nearly_complete and not self._is_behind(reported)

    @property
    def is_checked(self) -> bool:
        """Whether the check of the current epoch is complete. `is_ready` stays true during a later one."""
        return self._progress.epoch == self._epoch.value

    @property
    def lost_slot_number(self) -> int:
        return self._progress.lost_slot_number

    def is_state_lost(self, slot_number: int) -> bool:
        """Return whether the disk may lack an action that this member took in that slot."""
        return slot_number <= self._progress.lost_slot_number

    def mark_joined_slots_lost(self) -> None:
        """Abstain as after a rollback, because a record on an otherwise current disk is damaged."""
        if self._has_own_record:
            self._progress.lost_slot_number = self._progress.joined_slot_number
            self._host.write(self._own_key, encode(self._progress))

    def call_when_witnessed(self, slot_number: int, callback: Callback) -> None:
        def call_unless_lost() -> None:
            if not self.is_state_lost(slot_number):
                callback()

        self._progress.joined_slot_number = max(self._progress.joined_slot_number, slot_number)
        self.record_action(call_unless_lost)

    def record_action(self, on_witnessed: Callback | None) -> None:
        """Expose every disk without the writes so far as old. That is certain once `on_witnessed` runs."""
        if self.is_ready:
            self._advance_counter(on_witnessed)
        else:
            self._startup_actions.append(on_witnessed)

    def handle_link_restored(self, peer: int) -> None:
        if not self.is_checked:
            self._host.send_frame(peer, encode(WitnessQuery(self._epoch.value, self._group_index)))
        elif self._store_frame is not None:
            self._host.send_frame(peer, self._store_frame)

    def repeat_check(self) -> None:
        """Call it whenever the epoch has advanced."""
        self._answers.clear()
        self._store_frame, self._started_at_seconds = None, self._host.get_monotonic_seconds()
        for peer in self.witnesses:
            self.handle_link_restored(peer)

    def handle_conflict(self, frame: WitnessConflict) -> None:
        self.is_superseded |= self.is_ready and self._is_behind([self._decode_own_record(frame.record)])

    def handle_acknowledgement(self, peer: int, frame: WitnessAcknowledgement) -> None:
        counters = self._acknowledged_counters
        if peer in counters and frame.epoch == self._progress.epoch and not self.is_superseded:
            counters[peer] = max(counters[peer], frame.counter)
            witnessed_counter = sorted(counters.values())[-RECEIPT_THRESHOLD]
            while self._recorded_actions and self._recorded_actions[0][0] <= witnessed_counter:
                self._recorded_actions.popleft()[1]()

    def handle_answer(self, peer: int, frame: WitnessAnswer) -> None:
        if self.is_checked or peer not in self.witnesses or frame.epoch != self._epoch.value:
            return
        self._answers[peer] = None if frame.record is None else self._decode_own_record(frame.record)
        if len(self._list_reported_progress()) >= self._get_required_answer_count():
            self._finish_check(unverified_slot_number=None)

    def abandon_check(self, begun_slot_number: int) -> None:
        """Become ready if enough neighbors have answered but too many of them have lost their records."""
        if self.is_checked or len(self._answers) < self._get_required_answer_count():
            return
        lost_count = sum(answer is None for answer in self._answers.values())
        elapsed_seconds = self._host.get_monotonic_seconds() - self._started_at_seconds
        if lost_count > FAULT_BOUND or elapsed_seconds > OUTAGE_SECONDS:
            self._finish_check(begun_slot_number)

    def _get_required_answer_count(self) -> int:
        return len(self.witnesses) - FAULT_BOUND

    def _list_reported_progress(self) -> list[Progress]:
        return [answer for answer in self._answers.values() if answer is not None]

    def _is_behind(self, reported: list[Progress]) -> bool:
        return not self._has_own_record or any(
            (answer.epoch, answer.counter) > (self._progress.epoch, self._progress.counter)
            or (not self._progress.epoch and answer.action_counter > self._progress.action_counter)
            for answer in reported
        )

    def _compute_statement(self, progress: msgspec.Raw) -> bytes:
        domain = "progress" + get_group_suffix(self._group_index)
        return compute_digest(domain, self._roster.roster_id, self._own_index, progress)

    def _decode_own_record(self, record: bytes) -> Progress:
        if not record:
            return Progress()
        signed = decode_peer_data(record, msgspec.msgpack.Decoder(_SignedProgress), "progress record")
        signing_key = self._roster.members[self._own_index].signing_key
        if not verify_signature(signing_key, self._compute_statement(signed.progress), signed.signature):
            raise ProtocolViolationError("progress record has a wrong signature")
        return msgspec.msgpack.decode(signed.progress, type=Progress)

    def _finish_check(self, unverified_slot_number: int | None) -> None:
        progress = self._progress
        reported = self._list_reported_progress()
        is_behind = self._is_behind(reported)
        if self.is_ready and (is_behind or unverified_slot_number is not None):
            self.is_superseded = True
        if self.is_superseded:
            return
        # A roster version that the member has never run also lacks an own record, and has lost nothing.
        if is_behind and any(answer.counter for answer in reported):
            self.loss_cause = "old-disk" if self._has_own_record else "empty-disk"
        elif unverified_slot_number is not None:
            self.loss_cause = "unverified-disk"
        if is_behind or unverified_slot_number is not None:
            slot_numbers = [progress.lost_slot_number, *(answer.joined_slot_number for answer in reported)]
            if unverified_slot_number is not None:
                slot_numbers.append(unverified_slot_number)
            progress.lost_slot_number = max(slot_numbers)
            progress.joined_slot_number = max(progress.joined_slot_number, progress.lost_slot_number)
        if is_behind and self._has_own_record:
            self._witness.discard_records()
        is_first_check, self.is_ready, self._has_own_record = not self.is_ready, True, True
        progress.epoch = self._epoch.value
        self._acknowledged_counters = dict.fromkeys(self.witnesses, 0)  # Only those of one epoch add up.
        actions, self._startup_actions = self._startup_actions, []
        for action in (None, *actions):
            self._advance_counter(action)
        for listener in self.check_listeners if is_first_check else ():
            listener()
        self._on_ready()

    def _advance_counter(self, on_witnessed: Callback | None) -> None:
        progress = self._progress
        progress.counter += 1
        if on_witnessed is not None:
            self._recorded_actions.append((progress.counter, on_witnessed))
        self._host.write(self._own_key, encode(progress))
        self._host.call_when_durable(
            partial(self._handle_durable_progress, msgspec.structs.replace(progress))
        )

    def _handle_durable_progress(self, progress: Progress) -> None:
        if self._unsent_progress is None:
            self._job_queue.add_job(RECORD_PRIORITY, self._send_record)
        self._unsent_progress = progress

    def _send_record(self) -> None:
        progress, self._unsent_progress = cast(Progress, self._unsent_progress), None
        encoded = msgspec.Raw(encode(progress))
        record = encode(_SignedProgress(encoded, self._identity.sign(self._compute_statement(encoded))))
        is_awaited = bool(self._recorded_actions)
        frame = self._store_frame = encode(
            WitnessStore(progress.counter, record, is_awaited, self._group_index, progress.epoch)
        )
        for peer in self.witnesses:
            self._host.send_frame(peer, frame if is_awaited else DeferrableFrame(frame))
