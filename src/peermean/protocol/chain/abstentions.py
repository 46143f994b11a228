"""Floods the holders' abstentions, so that every member recognizes a session that no quorum will report.

A holder with a lost or old disk never reports in the sessions that it may have joined (model rule 20), so
these holders add up while a session is open. The session is *lost* once the others of one shard hold fewer
than `READ_QUORUM` indexes. False notices gain cheaters nothing: they need as many lost disks as it takes to
stall the session by not reporting.

A notice also tells whether the loss is *bounded*: the disk was empty or a marked backup, and witnesses that
were not restored have told what it lacks. Other losses may stem from a joint restore that no skip has
followed, so a refusal that needs them waits for every member; see `loss_confirmations`.

A member keeps each holder's highest notice. Notices are not stored, because a holder signs its own again.
"""

import math
from collections.abc import Mapping

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.parameters import READ_QUORUM, WRITE_QUORUM
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.admitted_sessions import AdmittedSessions
from peermean.protocol.chain.pool import CertificatePool
from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.register.session_registers import TableState
from peermean.protocol.services import Services
from peermean.store_keys import RESTORED_KEY

_UNDECIDED_STAGES = SessionStage.OPEN, SessionStage.CLOSING, SessionStage.FROZEN
_UNMARKED_LOSS_KEY = "unmarked-loss"
"""Present from the failed check of a disk that may be a file copy, until it abstains in no session."""


class Abstention(msgspec.Struct, array_like=True, frozen=True):
    slot_number: int
    """The holder abstains in every unfinished session that was admitted up to this slot."""
    signature: bytes
    is_unbounded: bool = False

    @property
    def rank(self) -> tuple[int, bool]:
        return self.slot_number, self.is_unbounded


_NO_ABSTENTION = Abstention(-1, b"", is_unbounded=True)


class AbstentionNotices(BaseFrame, tag=235, frozen=True):
    abstentions: dict[int, Abstention]
    """By holder."""


class Abstentions(Component):
    def __init__(
        self,
        services: Services,
        sessions: AdmittedSessions,
        pool: CertificatePool,
        entry: EntryComponent,
    ) -> None:
        super().__init__(services)
        self._sessions = sessions
        self._pool = pool
        self._registers = entry.registers
        self._own_holders = entry.registers.holders
        self._stale_sessions = entry.stale_sessions
        self._shards = services.roster.shard_assignment.shards
        self._abstentions: dict[int, Abstention] = {}
        self._lost_slot_numbers: dict[int, int] = {}
        """Per shard index, the last admission slot whose sessions lack a read quorum."""
        self._bounded_slot_numbers: dict[int, int] = {}
        """Likewise, through bounded losses alone."""
        self.unwritable_slot_number = -1
        """The last admission slot in whose sessions a shard lacks a write quorum."""
        self._unsent_holders = {neighbor: set[int]() for neighbor in services.neighbors}
        self._muted_peers: set[int] = set()
        """Those that have sent an invalid notice since the last exchange."""
        self._exchange_at_seconds = -math.inf
        self._has_unmarked_loss = services.host.read(_UNMARKED_LOSS_KEY) is not None
        if services.host.read(RESTORED_KEY) is None:
            for detector in services.vote_witnesses.detectors:
                detector.check_listeners.append(self._record_unmarked_loss)

    def get_frame_handlers(self) -> FrameHandlers:
        return {AbstentionNotices: self._handle_notices}

    def is_session_lost(
        self, session_id: bytes, admission_slot_number: int, is_bounded: bool = False
    ) -> bool:
        """A shard that has certified its snapshot needs no further report."""
        slot_numbers = self._bounded_slot_numbers if is_bounded else self._lost_slot_numbers
        return any(
            admission_slot_number <= slot_number and shard_index in self._pool.list_missing_shards(session_id)
            for shard_index, slot_number in slot_numbers.items()
        )

    def list_abstaining_holders(self) -> dict[int, bool]:
        """Map each holder that abstains in a session without all snapshots to whether an open one is."""
        first_numbers = {False: math.inf, True: math.inf}  # By whether the session is open.
        for session_id in self._sessions.list_sessions(*_UNDECIDED_STAGES) if self._abstentions else ():
            state = self._sessions.states[session_id]
            if (is_open := state.stage is SessionStage.OPEN) or self._pool.list_missing_shards(session_id):
                first_numbers[is_open] = min(first_numbers[is_open], state.admission.slot_number)
        return {
            holder: item.slot_number >= first_numbers[True]
            for holder, item in sorted(self._abstentions.items())
            if item.slot_number >= min(first_numbers.values())
        }

    def handle_link_loss(self, peer: int) -> None:
        if peer in self._unsent_holders:
            self._unsent_holders[peer] = set(self._abstentions)

    def handle_peer_change(self, peer: int) -> None:
        if self.services.failure_detector.peers[peer].is_down:
            self.handle_link_loss(peer)

    def handle_round(self) -> None:
        """One exchange per idle round bounds the traffic that a cheating holder can cause."""
        if (now_seconds := self.services.host.get_monotonic_seconds()) < self._exchange_at_seconds:
            return
        self._exchange_at_seconds = now_seconds + IDLE_ROUND_SECONDS / 2
        self._muted_peers.clear()
        self._sign_own_abstention()
        for neighbor, holders in self._unsent_holders.items():
            state = self.services.failure_detector.peers[neighbor]
            if holders and state.is_connected and not state.is_down:
                abstentions = {holder: self._abstentions[holder] for holder in sorted(holders)}
                self.services.send_frame(neighbor, AbstentionNotices(abstentions))
                holders.clear()

    def _record_unmarked_loss(self) -> None:
        causes = {detector.loss_cause for detector in self.services.vote_witnesses.detectors}
        if causes - {None, "empty-disk"}:
            self._has_unmarked_loss = True
            self.services.host.write(_UNMARKED_LOSS_KEY, b"")

    def _sign_own_abstention(self) -> None:
        """After a joint restore a holder still reports the tables that its backup had frozen.

        An open table of a stale session abstains at its close, so it does not hide the later sessions.
        """
        abstained_numbers, first_intact_number = set(), math.inf
        for session_id in self._sessions.list_sessions(*_UNDECIDED_STAGES) if self._own_holders else ():
            slot_number = self._sessions.states[session_id].admission.slot_number
            states = {holder.get_registers(session_id).state for holder in self._own_holders.values()}
            if states == {TableState.ABSTAINING}:
                abstained_numbers.add(slot_number)
            elif states != {TableState.OPEN} or not self._stale_sessions.is_stale(slot_number):
                first_intact_number = min(first_intact_number, slot_number)
        slot_number = max(
            (number for number in abstained_numbers if number < first_intact_number), default=-1
        )
        services, detector = self.services, self.services.rollback_detector
        if not abstained_numbers:
            if self._has_unmarked_loss and services.vote_witnesses.can_vote and not detector.is_disk_replaced:
                self._has_unmarked_loss = False
                services.host.delete_prefix(_UNMARKED_LOSS_KEY)
            return
        is_unbounded = self._has_unmarked_loss or self._registers.may_predate_restore(min(abstained_numbers))
        if (slot_number, is_unbounded) > self._get_abstention(services.own_index).rank:
            signature = services.identity.sign(self._compute_statement(slot_number, is_unbounded))
            self._add_abstentions({services.own_index: Abstention(slot_number, signature, is_unbounded)})

    def _handle_notices(self, peer: int, frame: AbstentionNotices) -> None:
        if peer not in self._unsent_holders:
            raise ProtocolViolationError(f"member {peer} forwards abstentions but is not a neighbor")
        if peer in self._muted_peers:
            return
        self._muted_peers.add(peer)
        abstentions = {
            holder: item
            for holder, item in frame.abstentions.items()
            if item.rank > self._get_abstention(holder).rank
        }
        for holder, item in abstentions.items():
            if not any(holder in shard.share_indexes for shard in self._shards) or not verify_signature(
                self.services.roster.members[holder].signing_key,
                self._compute_statement(*item.rank),
                item.signature,
            ):
                raise ProtocolViolationError(f"the abstention of member {holder} is not signed by a holder")
        self._muted_peers.remove(peer)
        if abstentions:
            self._add_abstentions(abstentions)

    def _add_abstentions(self, abstentions: Mapping[int, Abstention]) -> None:
        self._abstentions |= abstentions
        for holders in self._unsent_holders.values():
            holders.update(abstentions)
        for shard_index, shard in enumerate(self._shards):
            items = list(map(self._get_abstention, shard.holders))
            slot_numbers = sorted(item.slot_number for item in items)
            self.unwritable_slot_number = max(self.unwritable_slot_number, slot_numbers[WRITE_QUORUM - 1])
            if (slot_number := slot_numbers[READ_QUORUM - 1]) >= 0:
                self._lost_slot_numbers[shard_index] = slot_number
                bounded_numbers = sorted(-1 if item.is_unbounded else item.slot_number for item in items)
                self._bounded_slot_numbers[shard_index] = bounded_numbers[READ_QUORUM - 1]

    def _get_abstention(self, holder: int) -> Abstention:
        return self._abstentions.get(holder, _NO_ABSTENTION)

    def _compute_statement(self, slot_number: int, is_unbounded: bool = False) -> bytes:
        return compute_digest("holder abstention", self.services.roster.roster_id, slot_number, is_unbounded)
