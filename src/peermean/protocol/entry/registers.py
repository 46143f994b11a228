"""A member's registers in each shard that it holds, connected to its disk, its witnesses and the network."""

from collections.abc import Callable, Iterable
from functools import partial

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.decoding import ProtocolViolationError
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.frames import encode
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.entry.context import EntryContext, RefusalError
from peermean.protocol.entry.frames import (
    MAX_IDS_PER_FRAME,
    Cause,
    PrepareWithdrawal,
    Register,
    RegisterAnswer,
    RegisterQuery,
    RegisterReply,
    RowAnswer,
    RowQuery,
)
from peermean.protocol.entry.header import create_register_shard
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.holder import Holder
from peermean.protocol.register.records import Writes
from peermean.protocol.register.replies import Reply, Verdict
from peermean.protocol.register.session_registers import TableState
from peermean.protocol.register.versions import Entry, SignedVersion, Version

VERSION_COST = 1
"""All versions of a session have one size, so the budget counts versions."""
WITNESS_DELAY_SECONDS = IDLE_ROUND_SECONDS
"""The witnesses get a first write at once, without being awaited, and later ones at this interval."""
_UNVERIFIED_KEY = "entry/unverified-slots"
"""After an unverified disk: the first slot that this member has seen proposed since. Empty until then."""
_WITHDRAWAL_PREFIX = "entry/refused-withdrawals/"
"""Per finished session and full member, the entry of the withdrawal that this holder had registered."""


class Registers:
    def __init__(self, context: EntryContext) -> None:
        services, host = context.services, context.services.host
        indexes = context.roster.shard_assignment.list_held_shard_indexes(services.own_index)
        self.shards = {
            index: create_register_shard(context.roster, index, services.lineage) for index in indexes
        }
        self.holders = {
            index: Holder(shard, services.own_index, services.identity.sign, host)
            for index, shard in self.shards.items()
        }
        self.entry_listeners: list[Callable[[int, Entry], None]] = []
        """Called with the shard index after each valid `Register`, also in a frozen session."""
        self.join_listeners: list[Callable[[], None]] = []
        """Called once this holder may answer in a further session."""
        self._context = context
        self._services = services
        self._witnessed: dict[bytes, bool] = {}
        """Per joined session: whether the witnesses know that this member may have answered in it."""
        self._has_unwitnessed_writes = self._is_record_throttled = False
        self._unchecked_ids: set[bytes] = set()
        """The sessions that were open and not frozen before the first disk check."""
        services.rollback_detector.check_listeners.append(self._abstain_if_unverified)
        services.rollback_detector.joint_restore_listeners.append(self._abstain_from_earlier_sessions)
        lost_keys = [
            key for holder in self.holders.values() for key in host.list_lost_keys(holder.key_prefix)
        ]
        if lost_keys:
            services.vote_witnesses.mark_joined_slots_lost()
            apply_writes(host, dict.fromkeys(lost_keys))

    @property
    def is_disk_unverified(self) -> bool:
        """Whether no witness could bound this disk's loss, and no slot has been observed since."""
        return self._services.host.read(_UNVERIFIED_KEY) == b""

    def may_predate_restore(self, admission_slot_number: int) -> bool:
        """A member that was not restored can bring an admission that is later than the backups."""
        stored = self._services.host.read(_UNVERIFIED_KEY)
        return stored is not None and (not stored or admission_slot_number < int(stored))

    def open_session(self, session: AdmittedSession) -> None:
        for holder in self.holders.values():
            writes = holder.open_session(session.session_id, VERSION_COST)
            if writes and self.may_predate_restore(session.slot_number):
                writes |= holder.abstain_from_sessions([session.session_id])
            apply_writes(self._services.host, writes)
            is_open = holder.get_registers(session.session_id).state is TableState.OPEN
            if is_open and not self._services.rollback_detector.is_ready:
                self._unchecked_ids.add(session.session_id)
        self._join_session(session)

    def save_withdrawals(self, session_id: bytes) -> None:
        """Call it at the outcome, before `finish_session` deletes the registers."""
        for holder in self.holders.values():
            is_open = session_id in holder.list_sessions()
            for member, version in holder.get_registers(session_id).list_registered() if is_open else ():
                if version.is_withdrawal and not self._context.roster.is_light(member):
                    key = f"{_WITHDRAWAL_PREFIX}{session_id.hex()}/{member}"
                    self._services.host.write(key, encode(holder.find_entry(version)))

    def read_withdrawal(self, session_id: bytes, member: int) -> bytes:
        """Return the encoded entry that `save_withdrawals` has kept, or empty bytes."""
        return self._services.host.read(f"{_WITHDRAWAL_PREFIX}{session_id.hex()}/{member}") or b""

    def finish_session(self, session_id: bytes) -> None:
        self._witnessed.pop(session_id, None)
        self._unchecked_ids.discard(session_id)
        for holder in self.holders.values():
            apply_writes(self._services.host, holder.finish_session(session_id))

    def handle_observed_slot(self, slot_number: int) -> None:
        if self.is_disk_unverified:
            self._services.host.write(_UNVERIFIED_KEY, b"%d" % slot_number)

    def handle_disk_check(self) -> None:
        if self._services.vote_witnesses.can_vote:
            for session in self._context.sessions.values():
                self._join_session(session)
            for holder in self.holders.values():
                holder.confirm_disk()

    def awaits_witnesses(self, session_ids: Iterable[bytes]) -> bool:
        return False in map(self._witnessed.get, session_ids)

    def is_frozen(self, session_id: bytes) -> bool:
        states = (holder.get_registers(session_id).state for holder in self.holders.values())
        return TableState.FROZEN in states

    def prepare_version(self, signed: SignedVersion) -> Reply:
        """Run the first phase. The reply may leave once the writes are durable."""
        writes, reply = self.holders[self._get_shard_index(signed.member)].handle_prepare(signed)
        reply = self._store_reply(signed, writes, reply)
        if not reply.is_accepted and set(reply.verdicts) <= {Verdict.ACCEPTED, Verdict.UNAVAILABLE}:
            raise RefusalError(Cause.UNAVAILABLE, "a session is not open, or the disk is not confirmed")
        return reply

    def send_reply(self, peer: int, reply: Reply, nonce: int = 0) -> None:
        frame = RegisterReply(reply, nonce)
        self._services.clock.call_when_durable(partial(self._services.send_frame, peer, frame))

    def handle_prepare_withdrawal(self, peer: int, frame: PrepareWithdrawal) -> None:
        if not frame.signed.is_withdrawal or frame.signed.member != peer:
            raise ProtocolViolationError("PrepareWithdrawal must have a withdrawal of its sender")
        self.send_reply(peer, self.prepare_version(frame.signed))

    def handle_register(self, peer: int, frame: Register) -> None:
        shard_index = self._get_shard_index(frame.entry.signed.member)
        writes, reply = self.holders[shard_index].handle_register(frame.entry)
        self.send_reply(peer, self._store_reply(frame.entry.signed, writes, reply), frame.nonce)
        for listener in self.entry_listeners:
            listener(shard_index, frame.entry)

    def handle_query(self, member: int, query: RegisterQuery) -> None:
        if len(query.known_versions) > MAX_IDS_PER_FRAME or len(query.nonce) != DIGEST_SIZE:
            raise ProtocolViolationError(
                f"a query must have a nonce and at most {MAX_IDS_PER_FRAME} sessions"
            )
        holder = self.holders[self._get_shard_index(member)]
        versions = {
            key: version for key in query.known_versions if (version := holder.find_registered(key, member))
        }
        later_versions = {version for key, version in versions.items() if version > query.known_versions[key]}
        entries = tuple(filter(None, map(holder.find_entry, sorted(later_versions))))
        promises = tuple(filter(None, (holder.find_open_promise(key, member) for key in versions)))
        if versions:
            self._services.send_frame(member, RegisterAnswer(query.nonce, tuple(versions), entries, promises))

    def handle_row_query(self, member: int, query: RowQuery) -> None:
        """A signed row is a promise like an acknowledgement, so it also needs the disk and the witnesses."""
        if len(query.nonce) != DIGEST_SIZE:
            raise ProtocolViolationError(f"the nonce of a query must have {DIGEST_SIZE} bytes")
        holder = self.holders[self._get_shard_index(member)]
        if self._witnessed.get(query.session_id) and (row := holder.sign_row(query.session_id, member)):
            self._schedule_witness_record()
            answer = RowAnswer(query.nonce, query.session_id, row)
            self._services.clock.call_when_durable(partial(self._services.send_frame, member, answer))

    def raise_floor(self, session_id: bytes, member: int, floor: Version) -> None:
        if holder := self.holders.get(self._context.roster.placements[member].home_shard_index):
            apply_writes(self._services.host, holder.raise_floor(session_id, member, floor))

    def _get_shard_index(self, member: int) -> int:
        placements = self._context.roster.placements
        if member not in range(len(placements)) or placements[member].home_shard_index not in self.holders:
            raise ProtocolViolationError(f"the recipient is not in the home shard of member {member}")
        return placements[member].home_shard_index

    def _join_session(self, session: AdmittedSession) -> None:
        """Abstain if the disk may lack answers. Otherwise inform the witnesses before the first answer."""
        witnesses, session_id = self._services.vote_witnesses, session.session_id
        if not self.holders or not witnesses.can_vote:
            return
        if any(detector.is_state_lost(session.slot_number) for detector in witnesses.detectors):
            for holder in self.holders.values():
                apply_writes(self._services.host, holder.abstain_from_sessions([session_id]))
        elif session_id not in self._witnessed:
            self._witnessed[session_id] = False
            witnesses.call_when_witnessed(session.slot_number, partial(self._mark_witnessed, session_id))

    def _abstain_if_unverified(self) -> None:
        """Witnesses that were restored together with this disk let it vote, but may hide lost answers."""
        detector = self._services.rollback_detector
        if detector.loss_cause == "unverified-disk" and not detector.is_start_confirmed:
            self._abstain_from_earlier_sessions()

    def _abstain_from_earlier_sessions(self) -> None:
        self._services.host.write(_UNVERIFIED_KEY, b"")
        for holder in self.holders.values():
            apply_writes(self._services.host, holder.abstain_from_sessions(sorted(self._unchecked_ids)))

    def _mark_witnessed(self, session_id: bytes) -> None:
        if session_id in self._witnessed:
            self._witnessed[session_id] = True
            for listener in self.join_listeners:
                listener()

    def _store_reply(self, signed: SignedVersion, writes: Writes, reply: Reply) -> Reply:
        """Apply `writes`, and return `reply` without acceptances that the witnesses do not cover yet."""
        apply_writes(self._services.host, writes)
        if writes:
            self._schedule_witness_record()
        if all(map(self._witnessed.get, signed.session_ids)):
            return reply
        verdicts = tuple(
            Verdict.UNAVAILABLE if verdict is Verdict.ACCEPTED and not self._witnessed.get(key) else verdict
            for key, verdict in zip(signed.session_ids, reply.verdicts, strict=True)
        )
        return Reply(reply.phase, reply.version_digest, verdicts, reply.shown)

    def _schedule_witness_record(self) -> None:
        self._has_unwitnessed_writes = True
        if not self._is_record_throttled:
            self._inform_witnesses()

    def _inform_witnesses(self) -> None:
        self._is_record_throttled, self._has_unwitnessed_writes = self._has_unwitnessed_writes, False
        if self._is_record_throttled:
            self._services.vote_witnesses.record_action()
            self._services.host.call_later(WITNESS_DELAY_SECONDS, self._inform_witnesses)
