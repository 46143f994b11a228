"""Lets a member vote although fewer than 2F + 1 of its neighbors are up.

Each group of witnesses has its own `RollbackDetector` and counter. A vote leaves once *any* group has
witnessed it, and only if the disk has passed the check of *every* group. A disk that lacks a vote therefore
fails the check of the group that witnessed it. All groups must have been checked in one epoch, or
two running copies could each fence the other in a different group.
Only the neighbors witness inputs.

**A member with a wide group** has its votes witnessed by that group, or by 2F + 2 neighbors. So g - F - 1
neighbors and the wide group suffice to check its disk for votes, although its inputs await one more answer.
Release 0.5.0 used 2F + 1 neighbors or a substitute group. That *reduced check* therefore applies only to a
disk on which a process of a later release could vote, and which is no marked backup. Each process
that uses it thus descends from one that has checked every group, or from the first process below.

**The handover** to the next roster version is witnessed like a vote, and a member casts it once, so at most
one of its processes ever has it. In the next version, that process is the *first* once a write quorum of any
group has answered that it has lost no record and seen no other epoch. It then votes and hands over without
further answers, although only the neighbors confirm that its disk lacks no withdrawal. Every other process
needs a read quorum of each group before it votes, so a witness that is not faulty gets both queries:

- It refuses a lower epoch, whose query must have come second. So no such process has acted, or ever will.
- A higher epoch checks every group as usual, and so finds or prevents each action of the first process.

Without a handover, such answers of the neighbors show that no earlier process has passed a check. The
member's disk then counts as having had genesis records. If an earlier process has acknowledged a record
without reaching those witnesses, the member is a faulty witness of that record, like an unexposed old disk.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from operator import attrgetter

from peermean.membership.roster import Roster
from peermean.protocol.core.frames import WitnessAcknowledgement, WitnessAnswer, WitnessConflict
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import Callback, ProtocolViolationError
from peermean.protocol.core.timeouts import SUBSTITUTE_AFTER_SECONDS, WITNESS_REFRESH_SECONDS
from peermean.protocol.liveness.epoch import Epoch
from peermean.protocol.liveness.failure_detector import FailureDetector
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.protocol.liveness.witness import compute_vote_write_counts
from peermean.store_keys import RESTORED_KEY

_FULLY_CHECKED_KEY = "witness/fully-checked"
"""Present once a process on this disk has passed the check of every group, or has been the first process."""
_is_superseded = attrgetter("is_superseded")


@dataclass(eq=False)
class _PendingVote:
    slot_number: int
    send_vote: Callback
    is_price_vote: bool
    has_asked_substitutes: bool = False
    is_witnessed: bool = False


class VoteWitnesses:
    """`detectors` has one per group of `list_witness_groups`.

    `on_ready` is called when a reduced check lets this process vote.
    """

    def __init__(
        self,
        roster: Roster,
        host: Host,
        failure_detector: FailureDetector,
        epoch: Epoch,
        detectors: list[RollbackDetector],
        on_ready: Callback,
    ) -> None:
        self.detectors = detectors
        self.is_vote_withheld: Callable[[int], bool] = lambda slot_number: False
        """The chain replaces it. A withheld vote stays pending."""
        self._host = host
        self._epoch = epoch
        self._failure_detector = failure_detector
        self._pending_votes: list[_PendingVote] = []
        self._on_ready = on_ready
        self._first_process_counts = [detector.write_count for detector in detectors]
        write_counts = compute_vote_write_counts(roster, [detector.witnesses for detector in detectors])
        self._vote_detectors = [detectors[index] for index in write_counts]
        for index, write_count in write_counts.items():
            detectors[index].write_count = write_count
        self._has_wide_group = len(detectors[-1].witnesses) > roster.policy.degree
        if host.read(RESTORED_KEY) is not None:
            host.delete_prefix(_FULLY_CHECKED_KEY)
        self._is_fully_checked = host.read(_FULLY_CHECKED_KEY) is not None
        self._is_wide_record_outdated = False
        """Whether only the neighbors' detector has the latest call of `record_action`."""
        self._could_vote = False
        """The value of `can_vote` in the last round."""
        self._substitutes = {peer for detector in detectors[1:] for peer in detector.witnesses}
        self._unsynchronized_peers: set[int] = set()
        self._refresh_at_seconds = host.get_monotonic_seconds()
        self._has_handover = False
        self._successor: VoteWitnesses | None = None
        self._initial_epoch = epoch.value
        self._first_epoch_witnesses: list[set[int]] = [set() for _ in detectors]
        """Per group."""

    @property
    def can_vote(self) -> bool:
        is_checked = all(detector.is_checked for detector in self.detectors) or self._passes_reduced_check()
        return (is_checked and not self.is_superseded) or self.is_first_process

    @property
    def is_first_process(self) -> bool:
        return any(detector.is_first_process for detector in self.detectors) and not self.is_superseded

    @property
    def is_superseded(self) -> bool:
        return any(map(_is_superseded, self.detectors))  # Each batch of frames reads it.

    def call_when_witnessed(self, slot_number: int, send_vote: Callback, is_price_vote: bool = False) -> None:
        vote = _PendingVote(slot_number, send_vote, is_price_vote)
        self._pending_votes.append(vote)
        self._record_vote(self.detectors[0], vote)
        self._host.call_later(SUBSTITUTE_AFTER_SECONDS, partial(self._ask_substitutes, vote))
        self.update_votes()

    def record_action(self) -> None:
        """Expose every disk without the writes so far as old, without waiting for that."""
        self.detectors[0].record_action(None)
        self._is_wide_record_outdated = self._has_wide_group
        self._update_wide_record()

    def mark_joined_slots_lost(self) -> None:
        """A process whose neighbors' check was open has stored its slots only in another group's record."""
        for detector in self.detectors:
            detector.mark_joined_slots_lost()

    def is_state_lost(self, slot_number: int, is_price_vote: bool = False) -> bool:
        return any(detector.is_state_lost(slot_number, is_price_vote) for detector in self.detectors)

    def handle_certified_vote(self, slot_number: int) -> None:
        """If this process may vote in that slot, then no lost disk has cast the vote."""
        if self.can_vote and not self.is_state_lost(slot_number):
            self.detectors[0].confirm_replaced_disk(slot_number)

    def hand_over(self, successor: "VoteWitnesses") -> None:
        """Do so once this process can vote. It has begun the version of `successor` with genesis records."""
        self._successor = successor
        self._record_handover()

    def accept_handover(self) -> None:
        self._has_handover = True
        self._check_first_process()

    def handle_frame(
        self, peer: int, frame: WitnessAcknowledgement | WitnessAnswer | WitnessConflict
    ) -> None:
        if not 0 <= frame.group_index < len(self.detectors):
            raise ProtocolViolationError(f"this member has no witness group {frame.group_index}")
        detector = self.detectors[frame.group_index]
        if isinstance(frame, WitnessAcknowledgement):
            detector.handle_acknowledgement(peer, frame)
        elif isinstance(frame, WitnessAnswer):
            detector.handle_answer(peer, frame)
            is_first_epoch = frame.is_first_epoch and not frame.is_restored
            if peer in detector.witnesses and is_first_epoch and frame.epoch == self._epoch.value:
                self._first_epoch_witnesses[frame.group_index].add(peer)
                self._check_first_process()
        else:
            detector.handle_conflict(frame)
            if frame.epoch > self._epoch.value and not self.is_superseded:
                self._epoch.advance_past(frame.epoch)
                for detector in self.detectors:
                    detector.repeat_check()

    def handle_link_loss(self, peer: int) -> None:
        self.detectors[0].handle_link_loss(peer)
        if peer in self._substitutes:
            self._unsynchronized_peers.add(peer)

    def handle_round(self) -> None:
        if (now_seconds := self._host.get_monotonic_seconds()) >= self._refresh_at_seconds:
            self._refresh_at_seconds = now_seconds + WITNESS_REFRESH_SECONDS
            self._unsynchronized_peers.update(self._substitutes)
        for peer in sorted(self._unsynchronized_peers):
            state = self._failure_detector.watch_peer(peer)
            if state.is_connected and not state.is_suspected:
                self._unsynchronized_peers.remove(peer)
                for detector in self.detectors[1:]:
                    if peer in detector.witnesses:
                        detector.handle_link_restored(peer)
        self._update_wide_record()
        could_vote, self._could_vote = self._could_vote, self.can_vote
        if self._could_vote and not (could_vote or self.detectors[0].is_checked):
            self._on_ready()
        if not all(vote.is_witnessed for vote in self._pending_votes):
            for neighbor in self.detectors[0].witnesses:  # Substitutes are asked once too many are suspected.
                self._failure_detector.watch_peer(neighbor)
        self.update_votes()

    def update_votes(self) -> None:
        """Send the votes that are witnessed, and ask the substitutes for those that the neighbors delay."""
        self._record_handover()
        is_checked = self.can_vote
        if is_checked and self._has_wide_group and not self._is_fully_checked:
            self._is_fully_checked = True
            self._host.write(_FULLY_CHECKED_KEY, b"")
        for vote in list(self._pending_votes):
            if self.is_state_lost(vote.slot_number, vote.is_price_vote):
                self._pending_votes.remove(vote)
            elif vote.is_witnessed and is_checked and not self.is_vote_withheld(vote.slot_number):
                self._pending_votes.remove(vote)
                vote.send_vote()
            elif self._count_live_neighbors() < self.detectors[0].write_count:
                self._ask_substitutes(vote)

    def _update_wide_record(self) -> None:
        """A reduced check can miss a record that has reached under 2F + 2 neighbors."""
        neighbors = self.detectors[0]
        if self._is_wide_record_outdated and (
            not neighbors.is_checked or self._count_live_neighbors() < neighbors.write_count
        ):
            self._is_wide_record_outdated = False
            self.detectors[-1].record_action_of(neighbors)

    def _passes_reduced_check(self) -> bool:
        neighbors = self.detectors[0]
        return (
            self._is_fully_checked
            and self.detectors[-1].is_checked
            and (neighbors.is_checked or neighbors.is_probably_current)
        )

    def _record_handover(self) -> None:
        if self._successor is None or not self.can_vote:
            return
        successor, self._successor, epoch = self._successor, None, self._epoch.value

        def handle_witnessed() -> None:
            # In a later epoch, a group's first check may have shown the handover of a copy.
            if self.can_vote and self._epoch.value == epoch:
                successor.accept_handover()

        if not any(item.may_have_handed_over for item in self.detectors):
            for detector in self._vote_detectors:
                detector.record_handover(handle_witnessed)

    def _check_first_process(self) -> None:
        """After a change of the epoch, this process may itself have acted in a lower one."""
        is_eligible = self._epoch.value == self._initial_epoch
        groups = zip(self.detectors, self._first_epoch_witnesses, self._first_process_counts, strict=True)
        for detector, witnesses, required_count in groups:
            if is_eligible and len(witnesses) >= required_count:
                if detector is self.detectors[0]:  # An upgrade can add another group to a used version.
                    detector.confirm_first_run()
                if self._has_handover:
                    detector.confirm_first_process()

    def _count_live_neighbors(self) -> int:
        peers = self._failure_detector.peers
        return sum(not peers[neighbor].is_suspected for neighbor in self.detectors[0].witnesses)

    def _ask_substitutes(self, vote: _PendingVote) -> None:
        if not vote.is_witnessed and not vote.has_asked_substitutes:
            vote.has_asked_substitutes = True
            for detector in self._vote_detectors[1:]:
                self._record_vote(detector, vote)

    def _record_vote(self, detector: RollbackDetector, vote: _PendingVote) -> None:
        on_witnessed = partial(self._handle_witnessed, vote)
        detector.call_when_witnessed(vote.slot_number, on_witnessed, vote.is_price_vote)

    def _handle_witnessed(self, vote: _PendingVote) -> None:
        vote.is_witnessed = True
        self.update_votes()
