"""Confirms that no guest entry of an earlier process counts a replaced input (journal/stale-inputs.md).

A guest's dealing may not be witnessed by its neighbors, so after any start the disk may lack one, and the
close that preceded it. A correction or withdrawal is acknowledged only once one of these holds for the slot
that has consumed its session, or else for the head:

1. Of each parent's other neighbors, all but F have told this process that they had not passed that slot,
   nor had the session in it. A guest entry needs 2F + 1 such holders, of which one would have said otherwise.
2. This process has an entry in that slot or an earlier one. No earlier process can have reached a later one.
3. This member's entry in that slot is not a guest's, so the disk check covers it. Or it is not counted.
4. This process is the member's first in the roster version; see `vote_witnesses`.
5. The session is open, and this disk is current and has a witnessed waiver for it. The process that wrote the
   waiver had passed this check, and every disk from before it is exposed as old, so it discards its input.
   Such a disk deals a new input as a guest only after a witnessed record, which exposes this disk in turn.

Until then, a withdrawal also keeps its period locked.
This covers processes that stopped before this one started, not a copy of the member that still runs.
"""

import math
from functools import partial

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.replica import Chain
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.dealers import get_linked_holders, get_parents
from peermean.protocol.core.frames import HeadAnswer, HeadQuery, encode
from peermean.protocol.core.step import Callback
from peermean.protocol.services import Services
from peermean.protocol.sessions.guest_waivers import (
    delete_other_guest_waivers,
    has_witnessed_guest_waiver,
    write_guest_waiver,
)
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore

NONCE_SIZE = 16
_UNCONFIRMED_PREFIX = "unconfirmed-change/"


class GuestCheck:
    def __init__(
        self, services: Services, registry: Registry, submissions: SubmissionStore, chain: Chain
    ) -> None:
        roster, own_index = services.roster, services.own_index
        self._own_index = own_index
        self._host = services.host
        self._rollback_detector = services.rollback_detector
        self._registry = registry
        self._submissions = submissions
        self._chain = chain
        self._query = HeadQuery(self._host.generate_random_bytes(NONCE_SIZE))
        self._holder_groups = [
            get_linked_holders(roster, own_index, parent) for parent in get_parents(roster, own_index)
        ]
        self._awaited_peers = set[int]().union(*self._holder_groups)
        self._answers: dict[int, HeadAnswer] = {}
        self._start_slot_number = 0
        self._entry_slot_number = math.inf
        """The first slot with an entry of this process."""
        self._callbacks: dict[bytes, list[Callback]] = {
            bytes.fromhex(key.removeprefix(_UNCONFIRMED_PREFIX)): []
            for key in self._host.list_keys(_UNCONFIRMED_PREFIX)
        }
        """Per session with an unconfirmed change."""
        self._pending_releases: dict[bytes, Callback] = {}
        self._waived_ids: set[bytes] = set()

    def start(self) -> None:
        """Call it after `Chain.start`."""
        self._start_slot_number = self._chain.head.number
        delete_other_guest_waivers(self._host, self._registry.unfinished)
        for record in self._registry.unfinished.values():
            if not record.has_input and self._submissions.is_withdrawn(record):
                self._callbacks.setdefault(record.session_id, [])

    def waive_guest_entries(self, record: SessionRecord) -> None:
        """Let later processes pass this check without any holder. Call it again until the session closes."""
        session_id = record.session_id
        if (
            session_id not in self._waived_ids
            and not has_witnessed_guest_waiver(self._host, session_id)
            and not self._chain.is_session_closed(record)
            and self.is_confirmed(record)
        ):
            self._waived_ids.add(session_id)
            write_waiver = partial(write_guest_waiver, self._host, session_id)
            write_waiver(is_witnessed=False)
            self._rollback_detector.record_action(partial(write_waiver, is_witnessed=True))

    def add_change(self, record: SessionRecord) -> None:
        if record.session_id in self._pending_releases and self._submissions.is_withdrawn(record):
            return  # A repeated withdrawal must not move the release behind the first one's acknowledgement.
        self._pending_releases.pop(record.session_id, None)
        if self.is_confirmed(record):
            self._release_lock_when_witnessed(record)
        else:
            self._callbacks.setdefault(record.session_id, [])
            self._host.write(_UNCONFIRMED_PREFIX + record.session_id.hex(), b"1")
            self.send_queries()

    def call_when_confirmed(self, record: SessionRecord, callback: Callback) -> None:
        """It is never called if the outcome counts an input that may be the replaced one."""
        if record.session_id in self._callbacks:
            self._callbacks[record.session_id].append(callback)
        else:
            callback()

    def handle_query(self, peer: int, query: HeadQuery) -> None:
        """A member that may have lost the composition of its head does not answer."""
        if self._rollback_detector.is_ready and self._chain.has_reached_lost_slot:
            head = self._chain.head
            answer = HeadAnswer(query.nonce[:NONCE_SIZE], head.number, tuple(head.session_ids))
            self._host.send_frame(peer, encode(answer))

    def handle_answer(self, peer: int, answer: HeadAnswer) -> None:
        if answer.nonce == self._query.nonce and peer in self._awaited_peers:
            self._awaited_peers.remove(peer)
            self._answers[peer] = answer
            self.confirm_changes()

    def handle_round(self, round_count: int) -> None:
        """Without an unconfirmed change, the interval between two queries doubles."""
        self.confirm_changes()
        if self._callbacks or (self._entry_slot_number == math.inf and round_count.bit_count() == 1):
            self.send_queries()

    def confirm_changes(self) -> None:
        detector = self._rollback_detector
        # Other entries are witnessed, so an earlier process has none beyond these slots.
        earlier_slot_number = max(self._start_slot_number, detector.lost_slot_number)
        for number, slot in self._chain.slots.items() if detector.is_ready else ():
            if self._has_witnessed_entry(slot):
                detector.handle_witnessed_entry(number)
                if number > earlier_slot_number:
                    self._entry_slot_number = min(self._entry_slot_number, number)
        for record in list(map(self._registry.read_required_record, self._callbacks)):
            if (is_confirmed := self.is_confirmed(record)) or record.finished_at is not None:
                self._host.delete_prefix(_UNCONFIRMED_PREFIX + record.session_id.hex())
                callbacks = self._callbacks.pop(record.session_id)
                if is_confirmed:
                    self._release_lock_when_witnessed(record)
                    for callback in callbacks:
                        callback()
                else:
                    self._submissions.discard_stale_submission(record, stays_readable=False)
                    self._registry.save_record(record)

    def is_confirmed(self, record: SessionRecord) -> bool:
        if record.finished_at is not None and not record.is_counted:
            return True
        chain, detector = self._chain, self._rollback_detector
        number = record.slot_number if chain.eligibility.may_be_consumed(record) else chain.head.number
        has_known_entry = False
        if (slot := chain.find_slot(record.session_id)) and slot.decided:
            number = slot.number
            has_known_entry = self._has_witnessed_entry(slot) or self._has_own_guest_entry(slot)
        if number is None or not detector.is_ready or number <= detector.lost_slot_number:
            return False
        if has_known_entry or self._entry_slot_number <= number or detector.is_first_process:
            return True
        if has_witnessed_guest_waiver(self._host, record.session_id) and not (
            detector.may_lack_requests or chain.is_session_closed(record)
        ):
            return True
        uninvolved_peers = {
            peer
            for peer, answer in self._answers.items()
            if answer.slot_number + (record.session_id in answer.session_ids) <= number
        }
        return all(len(group - uninvolved_peers) <= FAULT_BOUND for group in self._holder_groups)

    def _release_lock_when_witnessed(self, record: SessionRecord) -> None:
        """The outcome settles the lock of a finished session."""

        def release_lock() -> None:
            if self._pending_releases.get(record.session_id) is release_lock:
                del self._pending_releases[record.session_id]
                if record.session_id in self._registry.unfinished:
                    self._submissions.release_lock(record)

        if record.finished_at is None and self._submissions.is_withdrawn(record):
            self._pending_releases[record.session_id] = release_lock
            self._rollback_detector.record_action(release_lock)

    def _has_witnessed_entry(self, slot: Slot) -> bool:
        return slot.decided is not None and bool(slot.decided.manifest.entry_mask[self._own_index])

    def _has_own_guest_entry(self, slot: Slot) -> bool:
        """Return whether this process has dealt the member's guest entry. A manifest has at most one."""
        if slot.decided is None or slot.instance is None:
            return False
        guests = slot.decided.manifest.guests
        return any(
            guest_id in guests and guests[guest_id].dealing_digest == dealer.dealing_digest
            for guest_id, dealer in slot.instance.contribution.search.dealers.items()
        )

    def send_queries(self) -> None:
        for peer in sorted(self._awaited_peers):
            self._host.send_frame(peer, encode(self._query))
