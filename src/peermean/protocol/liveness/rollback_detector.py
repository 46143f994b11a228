"""Detection of a lost or rolled-back disk, so that a member never acts twice or counts a stale input.

Before an action that must not be repeated, a member stores a signed progress record at 2F + 1 of its g
witnesses, after which the record is *witnessed*. It has a counter, and the highest slot in which the member
has acted. One record covers all actions of a commit. Every change of an input also raises the counter. A
correction or withdrawal is acknowledged to the owner only once it is witnessed. A first submission replaces
nothing, so nobody waits for its record, which only exposes the loss.

On each start the member asks its witnesses, and neither deals nor votes until that check ends. If an answer
shows a later record than the disk, the member abstains in every slot that the answers cover, and discards its
inputs to unfinished sessions. One such answer proves the loss, so the member reports it and discards the
inputs at once, even if the check never ends. The record has a separate slot number for the votes on prices,
because no skip can replace their consensus: a member abstains from it only if it may have voted on prices.

**Assumption.** At most F witnesses of a group are *faulty*: they cheat, or they answer from an old disk
before a record of their own has exposed it. A disk that is known to be replaced starts a roster version with
`GENESIS_RECORDS` only once its witnesses or a later vote have shown that no earlier disk ran that version.
Any number may have lost their records and know it. Those answer `LOST`, until the member resends its record
(`DIRECT`) or they get a `COPY` from the others.

**Conclusive answers** show every witnessed record r, or a later one. They are one of these:

1. g - F direct answers. F + 1 of them are from witnesses that acknowledged r, and one of those is not faulty.
2. Answers of all g witnesses, of which g - F are direct or copies. Any acknowledger that is not faulty and
   has kept its disk shows r. If all of them, at least F + 1, have lost their disks, then one has a copy. That
   was taken after its loss from conclusive answers, so by induction it shows r, unless an acknowledger lost
   its disk and took its copy before r had its last acknowledgement. That needs F + 1 lost disks in the group,
   and a restart that the member did not notice, because it drops the acknowledgements of a lost link. So this
   rule confirms only inputs. For dealings and votes, the member also abstains as in rule 3.

**Without conclusive answers** the member can bound its earlier actions only by the chain. Once g - F
witnesses have answered, and it has caught up with its neighbors, it takes the last slot that has begun as
that bound. This is sound unless an earlier process acted in a slot that is unknown to those neighbors.

3. If more than F have answered `LOST`, no answer can help. The member abstains up to the bound, and discards
   its inputs. This needs over F cheaters and simultaneously lost disks.
4. Otherwise it waits. A timeout gives up nothing: after `OUTAGE_SECONDS` the member fixes the bound, but ends
   the check only once every slot up to it has ended, and no unfinished session has an input from before the
   start. It thus acts in a subset of the slots of rule 3, and never on an unchecked input. The verdict on the
   disk stays open in `unconfirmed_starts`, and a witness gets no new record before it has answered.
   A holder acts under a session's admission slot until the outcome, so that slot ends only then, unless a
   neighbor has proven a loss. Such a holder would never report in those sessions (`entry.stale_sessions`).
   Another group's check can stay open while the holder joins sessions, so its proof does not suffice.

With at most F cheaters and lost disks, the other g - F witnesses satisfy rule 1 when they return, so an
intact member loses neither a vote nor an input, however late that is.

**A joint restore** makes more than F witnesses faulty. A backup therefore carries `RESTORED_KEY`. A member
that starts with it does not rely on restored witnesses for its inputs, and discards those if over F answers
are restored or `LOST`. No further answer can then bound its votes, so rule 3 applies to every group, and
`chain.slot_skips` keeps a quorum of such members from repeating a slot. Disks that are emptied together
are treated alike.
As a holder it abstains in all earlier sessions, even if a later backup of a witness has exposed its disk.
Protocol version 2 did not witness inputs, so no answer confirms those of its backups.

**Copies of the member** may run at the same time. As in Paxos, the check therefore carries an `Epoch`, and a
witness that answers refuses all lower ones from then on. Any record of a lower epoch that is ever witnessed
thus precedes an honest answer. A process that is refused repeats its check in a higher epoch. Once it sees a
record of a copy, it acts no more, and its node restarts it: the next check treats its disk as an old one.
A witness that loses its disk forgets the epoch, so while copies run it counts as faulty.

**A wide group** has other thresholds than 2F + 1 and g - F. They share one witness more than the alliance has
faulty members, and such a group has no copies, so rules 1, 3 and 4 hold likewise.

**A new roster version** needs only 2F + 1 answers after a *handover*; see `vote_witnesses`.
"""

from collections import deque
from functools import partial
from itertools import filterfalse
from typing import cast

import msgspec

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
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
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import OUTAGE_SECONDS, PROBE_INTERVAL_SECONDS
from peermean.protocol.liveness.epoch import Epoch
from peermean.protocol.liveness.progress_record import (
    Answer,
    Progress,
    RecordSource,
    is_conclusive,
    is_unverifiable,
    sign_progress,
    verify_answer,
    verify_progress,
)
from peermean.protocol.liveness.unconfirmed_starts import UnconfirmedStarts
from peermean.protocol.liveness.witness import (
    COMPLETE_KEY,
    Witness,
    compute_thresholds,
    get_group_suffix,
    list_witness_groups,
)
from peermean.protocol.status import LossCause
from peermean.store_keys import OWN_KEY, RESTORED_KEY

_REPLACED_KEY = "witness/replaced"
"""The last slot that the disk had joined when it was replaced."""
_UNUSED_SUCCESSOR_KEY = "witness/unused-successor"
"""Present once the witnesses have shown that no disk before this replaced one ran the next roster version."""
_UNCONFIRMED_KEY = "witness/unconfirmed"
_EXPOSING_RECORD_KEY = "witness/exposing-record"
"""The latest record that has proven a loss, until the check ends. A restart does not report it again."""
RECORD_PRIORITY = -1
GENESIS_RECORDS = {COMPLETE_KEY: b"1", OWN_KEY: encode(Progress())}
"""What a roster version starts with, unless the member's disk may hide a use of that version."""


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
        self.is_first_process = False
        """Whether a handover and 2F + 1 answers prove that no lower epoch ever passes a check."""
        self.loss_cause: LossCause | None = None
        """Set by the check if the disk may lack something that this member has done."""
        self.is_start_confirmed = False
        """Whether this process's disk has passed, whatever the verdict on an earlier start is."""
        self.check_listeners: list[Callback] = []
        """Called on the first check's verdict or end, and when a late answer ends `is_unconfirmed`.

        Their writes commit atomically with that event.
        """
        self.joint_restore_listeners: list[Callback] = []
        """Called if the disk is old or empty, and its witnesses are too: it may have acted in any slot."""
        self.is_key_replaced = False
        """Whether the member lacks the key that the roster lists. It then has no witnesses, and abstains."""
        self._roster = roster
        self._identity = identity
        self._own_index = roster.get_index(identity.name)
        self.witnesses = list_witness_groups(roster, self._own_index)[group_index]
        self.write_count, self._read_count = compute_thresholds(roster, len(self.witnesses))
        self._group_index = group_index
        self._own_key = OWN_KEY + get_group_suffix(group_index)
        self._witness = witness
        self._epoch = epoch
        self._host = host
        self._job_queue = job_queue
        self._on_ready = on_ready
        stored = host.read(self._own_key)
        self._has_own_record = stored is not None
        self._progress = msgspec.msgpack.decode(stored, type=Progress) if stored else Progress()
        self._is_restored = not group_index and host.read(RESTORED_KEY) is not None
        if self._is_restored:
            witness.mark_records_restored()
        if self._is_restored or not (group_index or self._has_own_record):
            self._mark_disk_replaced()
        self._started_at_seconds = host.get_monotonic_seconds()
        epoch.advance_past(self._progress.epoch)
        self._answers: dict[int, Answer] = {}
        self._input_answers: dict[int, Answer] = {}
        """Like `_answers`, but `LOST` for each that cannot confirm the inputs of a restored backup."""
        self._begun_slot_number: int | None = None
        """The bound of an inconclusive check."""
        self._unconfirmed_starts = UnconfirmedStarts(
            host, _UNCONFIRMED_KEY + get_group_suffix(group_index), len(self.witnesses), self._read_count
        )
        self._store_frame: bytes | None = None
        self._unsent_progress: Progress | None = None
        self._acknowledged_counters = dict.fromkeys(self.witnesses, 0)
        self._startup_actions: list[Callback | None] = []
        """They wait for the first check, because a higher counter would hide a rollback."""
        self._recorded_actions: deque[tuple[int, Callback]] = deque()

    @property
    def is_storage_intact(self) -> bool:
        return self.is_ready and self.loss_cause is None and not (self.is_unconfirmed or self.is_key_replaced)

    @property
    def is_unconfirmed(self) -> bool:
        """Whether a check has ended without a verdict, which absent witnesses can still give."""
        return bool(self._unconfirmed_starts)

    @property
    def may_lack_requests(self) -> bool:
        """Whether the disk may lack a request of the owner. A first submission may have left no record."""
        return self.is_disk_replaced or self.loss_cause is not None or self.is_unconfirmed

    @property
    def is_disk_replaced(self) -> bool:
        """Whether the disk was empty, restored or found to be old, and no decision has had its vote since."""
        return self._host.read(_REPLACED_KEY) is not None

    @property
    def may_hide_successor(self) -> bool:
        """Whether an earlier disk may have run the next roster version."""
        return self.is_disk_replaced and self._host.read(_UNUSED_SUCCESSOR_KEY) is None

    @property
    def is_jointly_restored(self) -> bool:
        """Whether this process has started on a replaced disk, and so have over F of its witnesses."""
        return self.is_disk_replaced and self._are_witnesses_restored()

    @property
    def is_overdue(self) -> bool:
        elapsed_seconds = self._host.get_monotonic_seconds() - self._started_at_seconds
        return not self.is_checked and elapsed_seconds > OUTAGE_SECONDS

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
        direct_count = _list_sources(self._input_answers).count(RecordSource.DIRECT)
        is_nearly_complete = direct_count >= self._read_count - 1
        return self.has_settled and is_nearly_complete and not self._is_behind(self._list_reported_progress())

    @property
    def is_checked(self) -> bool:
        """Whether the check of the current epoch is complete. `is_ready` stays true during a later one."""
        return self._progress.epoch == self._epoch.value

    @property
    def lost_slot_number(self) -> int:
        return self._progress.lost_slot_number

    @property
    def may_have_handed_over(self) -> bool:
        return self._progress.may_have_handed_over

    def list_awaited_witnesses(self) -> list[int]:
        """Return those that have had the time to answer the first check, while that is open."""
        if self.is_ready or not self.has_settled:
            return []
        return [peer for peer in self.witnesses if peer not in self._answers]

    def mark_key_replaced(self) -> None:
        self.is_key_replaced = self.is_ready = True

    def record_successor_start(self) -> None:
        """The check of this version then exposes a disk from before that start."""
        self._progress.has_started_successor = True
        self.record_action(None)

    def record_handover(self, on_witnessed: Callback) -> None:
        self._progress.may_have_handed_over = True
        self.record_action(on_witnessed)

    def confirm_first_run(self) -> None:
        """No earlier disk has run this version, so this one lacks no record of another member."""
        self._witness.mark_complete()

    def confirm_first_process(self) -> None:
        if self.loss_cause is None and not self.is_first_process:
            self.is_first_process = True
            if self.is_checked:
                self._on_ready()
            else:
                self._finish_check(unverified_slot_number=None)

    def is_state_lost(self, slot_number: int, is_price_vote: bool = False) -> bool:
        """Return whether the disk may lack an action, or a vote on prices, of this member in that slot."""
        progress = self._progress
        lost_slot_number = progress.lost_priced_slot_number if is_price_vote else progress.lost_slot_number
        return self.is_key_replaced or slot_number <= lost_slot_number

    def confirm_replaced_disk(self, slot_number: int) -> None:
        """End `is_disk_replaced` if this disk's certified vote in that slot is from after its replacement."""
        stored = self._host.read(_REPLACED_KEY)
        if stored is not None and slot_number > int(stored):
            self._host.delete_prefix(_REPLACED_KEY)

    def mark_joined_slots_lost(self) -> None:
        """Abstain as after a rollback, because a record on an otherwise current disk is damaged."""
        if self._has_own_record:
            self._progress.lost_slot_number = self._progress.joined_slot_number
            self._progress.lost_priced_slot_number = self._progress.priced_slot_number
            self._host.write(self._own_key, encode(self._progress))

    def call_when_witnessed(self, slot_number: int, callback: Callback, is_price_vote: bool = False) -> None:
        def call_unless_lost() -> None:
            if not self.is_state_lost(slot_number, is_price_vote):
                callback()

        if is_price_vote:
            self._progress.priced_slot_number = max(self._progress.priced_slot_number, slot_number)
        self._progress.joined_slot_number = max(self._progress.joined_slot_number, slot_number)
        self.record_action(call_unless_lost)

    def record_action_of(self, other: "RollbackDetector") -> None:
        """Like `record_action`, and an exposed disk abstains in the slots that `other` has recorded."""
        joined_numbers = self._progress.joined_slot_number, other._progress.joined_slot_number
        self._progress.joined_slot_number = max(joined_numbers)
        self.record_action(None)

    def record_action(self, on_witnessed: Callback | None) -> None:
        """Expose every disk without the writes so far as old. That is certain once `on_witnessed` runs."""
        if self.is_key_replaced:
            return
        if self.is_ready:
            self._advance_counter(on_witnessed)
        else:
            self._startup_actions.append(on_witnessed)

    def handle_link_restored(self, peer: int) -> None:
        if self.is_key_replaced:
            return
        if not self.is_checked or self._is_verdict_awaited(peer):
            self._host.send_frame(peer, encode(WitnessQuery(self._epoch.value, self._group_index)))
        elif self._store_frame is not None:
            self._host.send_frame(peer, self._store_frame)

    def handle_link_loss(self, peer: int) -> None:
        """The witness may have lost its disk, so it must acknowledge a pending record again."""
        if peer in self._acknowledged_counters:
            self._acknowledged_counters[peer] = 0

    def repeat_check(self) -> None:
        """Call it whenever the epoch has advanced."""
        self.is_first_process = False
        self._answers.clear()
        self._input_answers.clear()
        self._begun_slot_number = None
        self._store_frame, self._started_at_seconds = None, self._host.get_monotonic_seconds()
        for peer in self.witnesses:
            self.handle_link_restored(peer)

    def handle_conflict(self, frame: WitnessConflict) -> None:
        if self.is_ready:
            progress = verify_progress(self._roster, self._own_index, self._group_index, frame.record)
            self.is_superseded |= self._is_behind([progress])

    def handle_acknowledgement(self, peer: int, frame: WitnessAcknowledgement) -> None:
        counters = self._acknowledged_counters
        if peer in counters and frame.epoch == self._progress.epoch and not self.is_superseded:
            counters[peer] = max(counters[peer], frame.counter)
            witnessed_counter = sorted(counters.values())[-self.write_count]
            while self._recorded_actions and self._recorded_actions[0][0] <= witnessed_counter:
                self._recorded_actions.popleft()[1]()

    def handle_answer(self, peer: int, frame: WitnessAnswer) -> None:
        is_awaited = not self.is_checked or self._is_verdict_awaited(peer)
        if not is_awaited or peer not in self.witnesses or frame.epoch != self._epoch.value:
            return
        answer = verify_answer(self._roster, self._own_index, self._group_index, frame)
        answer = self._answers[peer] = answer._replace(is_restored=frame.is_restored)
        is_version2 = self._progress.counter > 0 and not self._progress.epoch
        is_unreliable = self._is_restored and (frame.is_restored or is_version2)
        self._input_answers[peer] = answer._replace(source=RecordSource.LOST) if is_unreliable else answer
        if self.is_checked:
            self._update_verdict()
            self._host.call_when_durable(partial(self.handle_link_restored, peer))
            if not self.is_unconfirmed:
                self._handle_late_verdict()
            return
        if not self.is_ready and self._has_own_record and self._is_behind([answer.progress]):
            self._mark_disk_old()
        if not (self.is_ready or self._group_index) and answer.progress.counter:
            self._report_proven_loss(answer.progress)
        direct_count = _list_sources(self._answers).count(RecordSource.DIRECT)
        if direct_count >= self._read_count and self._has_input_verdict():
            self._finish_check(unverified_slot_number=None)

    def abandon_check(
        self,
        begun_slot_number: int,
        unfinished_slot_number: int,
        admission_slot_number: int,
        has_unchecked_inputs: bool,
        is_jointly_restored: bool = False,
    ) -> None:
        """Apply rules 2 to 4. The numbers are those of the last begun slot, and of `Chain`'s properties."""
        if self.is_checked or len(self._answers) < self._read_count:
            return
        is_final = (
            is_jointly_restored
            or self._is_unverifiable(self._answers)
            or (self._is_conclusive(self._answers) and self._has_input_verdict())
        )
        if not (is_final or self.is_overdue):
            return
        if self._begun_slot_number is None:
            self._begun_slot_number = begun_slot_number
        reported = self._list_reported_progress()
        has_valid_inputs = has_unchecked_inputs and not self._is_behind(reported)
        if self._group_index or not self._is_loss_proven(reported):
            unfinished_slot_number = min(unfinished_slot_number, admission_slot_number)
        if is_final or (unfinished_slot_number > self._begun_slot_number and not has_valid_inputs):
            self._finish_check(self._begun_slot_number)

    def _is_unverifiable(self, answers: dict[int, Answer]) -> bool:
        return is_unverifiable(_list_sources(answers), len(self.witnesses), self._read_count)

    def _is_conclusive(self, answers: dict[int, Answer]) -> bool:
        return is_conclusive(_list_sources(answers), len(self.witnesses), self._read_count)

    def _are_witnesses_restored(self) -> bool:
        """An empty disk counts too. The other witnesses may have been off, and then bound no loss."""
        return self._is_unverifiable(self._discount_restored_answers())

    def _discount_restored_answers(self) -> dict[int, Answer]:
        return {
            peer: answer._replace(source=RecordSource.LOST) if answer.is_restored else answer
            for peer, answer in self._answers.items()
        }

    def _check_successor(self, reported: list[Progress]) -> None:
        """The records of release 0.5.0 show the next version's start only by the handover."""
        progress = self._progress
        progress.has_started_successor |= any(answer.has_started_successor for answer in reported)
        is_unused = not (progress.has_started_successor or progress.may_have_handed_over)
        if is_unused and self.may_hide_successor and self._is_conclusive(self._discount_restored_answers()):
            self._host.write(_UNUSED_SUCCESSOR_KEY, b"")

    def _has_input_verdict(self) -> bool:
        answers = self._input_answers
        return self._is_conclusive(answers) or self._is_unverifiable(answers)

    def _list_reported_progress(self) -> list[Progress]:
        return [answer.progress for answer in self._answers.values()]

    def _is_behind(self, reported: list[Progress]) -> bool:
        return not self._has_own_record or any(answer.is_later_than(self._progress) for answer in reported)

    def _is_loss_proven(self, reported: list[Progress]) -> bool:
        """A roster version that the member has never run also lacks an own record, and has lost nothing."""
        return self._is_behind(reported) and any(answer.counter for answer in reported)

    def _is_verdict_awaited(self, peer: int) -> bool:
        return self.is_unconfirmed and peer not in self._answers

    def _report_proven_loss(self, reported: Progress) -> None:
        stored = self._host.read(_EXPOSING_RECORD_KEY)
        is_new = not stored or reported.is_later_than(msgspec.msgpack.decode(stored, type=Progress))
        if is_new and self._is_behind([reported]):
            self._host.write(_EXPOSING_RECORD_KEY, encode(reported))
            if self.loss_cause is None:
                self._set_proven_loss()
                for listener in self.check_listeners:
                    listener()

    def _set_proven_loss(self) -> None:
        self.loss_cause = "old-disk" if self._has_own_record else "empty-disk"
        self._unconfirmed_starts.clear()

    def _finish_check(self, unverified_slot_number: int | None) -> None:
        progress = self._progress
        reported = self._list_reported_progress()
        is_behind = self._is_behind(reported)
        if self.is_ready and (is_behind or unverified_slot_number is not None):
            self.is_superseded = True
        if self.is_superseded:
            return
        was_unconfirmed, has_reported_loss = self.is_unconfirmed, self.loss_cause is not None
        if self._is_loss_proven(reported):
            self._set_proven_loss()
        elif not (self.is_first_process or self._is_conclusive(self._input_answers)):
            self._unconfirmed_starts.add_start(progress, self._epoch.value, self._is_restored)
        else:
            self.is_start_confirmed = not is_behind
        if unverified_slot_number is not None or any(answer.may_have_handed_over for answer in reported):
            progress.may_have_handed_over = True
        if not self._group_index:
            self._check_successor(reported)
        if is_behind or unverified_slot_number is not None:
            self._mark_slots_lost(-1 if unverified_slot_number is None else unverified_slot_number)
        if is_behind and self.loss_cause is not None and self._are_witnesses_restored():
            for listener in self.joint_restore_listeners:
                listener()
        if self.is_unconfirmed:
            self._update_verdict()
        is_first_check, self.is_ready, self._has_own_record = not self.is_ready, True, True
        progress.epoch = self._epoch.value
        if not self._group_index:
            self._host.delete_prefix(_EXPOSING_RECORD_KEY)
        if self._is_restored:
            self._is_restored = False
            self._host.delete_prefix(RESTORED_KEY)
        self._acknowledged_counters = dict.fromkeys(self.witnesses, 0)  # Only those of one epoch add up.
        actions, self._startup_actions = self._startup_actions, []
        start_action = (lambda: None) if self.may_lack_requests else None  # It requests acknowledgements.
        for action in (start_action, *actions):
            self._advance_counter(action)
        if (is_first_check and not has_reported_loss) or was_unconfirmed != self.is_unconfirmed:
            for listener in self.check_listeners:
                listener()
        self._on_ready()

    def _mark_slots_lost(self, slot_number: int) -> None:
        """Abstain up to `slot_number`, and in every slot that an answer covers."""
        progress = self._progress
        joined_numbers = (answer.joined_slot_number for answer in self._list_reported_progress())
        progress.lost_slot_number = max(progress.lost_slot_number, slot_number, *joined_numbers)
        progress.joined_slot_number = max(progress.joined_slot_number, progress.lost_slot_number)
        priced_numbers = [answer.priced_slot_number for answer in self._list_reported_progress()]
        if not self._is_conclusive(self._discount_restored_answers()):
            priced_numbers.append(progress.lost_slot_number)
        progress.lost_priced_slot_number = max(progress.lost_priced_slot_number, slot_number, *priced_numbers)
        progress.priced_slot_number = max(progress.priced_slot_number, progress.lost_priced_slot_number)

    def _update_verdict(self) -> None:
        if (cause := self._unconfirmed_starts.apply_answers(self._input_answers)) is not None:
            self.loss_cause = cause
            self._unconfirmed_starts.clear()
        if cause == "old-disk":
            self._mark_slots_lost(-1)
            self._mark_disk_old()
            self._host.write(self._own_key, encode(self._progress))

    def _mark_disk_old(self) -> None:
        self._witness.discard_records()
        self._mark_disk_replaced()

    def _mark_disk_replaced(self) -> None:
        self._host.write(_REPLACED_KEY, b"%d" % self._progress.joined_slot_number)
        self._host.delete_prefix(_UNUSED_SUCCESSOR_KEY)

    def _handle_late_verdict(self) -> None:
        for listener in self.check_listeners:
            listener()
        for peer in self.witnesses:
            if peer not in self._answers:
                self._host.call_when_durable(partial(self.handle_link_restored, peer))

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
        record = sign_progress(self._roster, self._identity, self._group_index, progress)
        is_awaited = bool(self._recorded_actions)
        frame = self._store_frame = encode(
            WitnessStore(progress.counter, record, is_awaited, self._group_index, progress.epoch)
        )
        for peer in filterfalse(self._is_verdict_awaited, self.witnesses):
            self._host.send_frame(peer, frame if is_awaited else DeferrableFrame(frame))


def _list_sources(answers: dict[int, Answer]) -> list[RecordSource]:
    return [answer.source for answer in answers.values()]
