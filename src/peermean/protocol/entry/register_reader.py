"""A member's read of its own registers, because its disk may be older than its latest request (rule 8).

The answers of a read quorum meet every write quorum in an honest holder, so their highest entry is at least
the latest committed one. If that entry is not from this disk, it is registered again, unchanged. A write
quorum then shows that it holds. Nothing is stored: each process reads again.

An unacknowledged entry may be only at holders that have not answered. A read quorum has promised it, so a
higher promise of another disk keeps the input pending until a request replaces it.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS, VIEW_ROUND_TRIPS
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.frames import MAX_IDS_PER_FRAME, Register, RegisterAnswer, RegisterQuery
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.attempts import Attempt, WriteResult
from peermean.protocol.register.replies import Reply
from peermean.protocol.register.versions import (
    NO_VERSION,
    Entry,
    SignedVersion,
    Version,
    verify_entry,
    verify_signed_version,
)
from peermean.protocol.register.writer import InputState, Writer


@dataclass
class _Read:
    answered_holders: set[int] = field(default_factory=set)
    is_complete: bool = False
    write_back: Attempt | None = None
    """Of the highest entry that a holder has, if that is higher than this disk's."""
    promised: Version = NO_VERSION
    """The highest promise that a holder has, if this disk has not chosen it."""

    @property
    def version(self) -> Version:
        return self.write_back.signed.version if self.write_back else NO_VERSION


class RegisterReader:
    def __init__(self, context: EntryContext, writer: Writer) -> None:
        self.answer_listeners: list[Callable[[int, RegisterAnswer], None]] = []
        """They get the well-formed answers to other queries."""
        self._context = context
        self._services = context.services
        self._writer = writer
        self._shard = writer.shard
        self._nonce = context.generate_seed()
        self._reads: dict[bytes, _Read] = {}
        self._backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
        self._is_scheduled = False

    @property
    def is_active(self) -> bool:
        is_recent = self._backoff.elapsed_round_trips < VIEW_ROUND_TRIPS
        return is_recent and not all(read.is_complete for read in self._reads.values())

    def read_register(self, session_id: bytes) -> None:
        """Begin the read, unless this process has done so before."""
        if session_id not in self._reads:
            self._reads[session_id] = _Read()
            self._schedule_requests()

    def record_commit(self, session_id: bytes) -> None:
        """A version that a write quorum has just registered is the latest one, so no read is needed."""
        self._reads[session_id] = _Read(is_complete=True)

    def finish_session(self, session_id: bytes) -> None:
        self._reads.pop(session_id, None)

    def is_register_known(self, session_id: bytes) -> bool:
        return session_id in self._reads and self._reads[session_id].is_complete

    def is_disk_current(self, session_id: bytes) -> bool:
        """Return whether the holders have shown this process that the disk has the latest request."""
        return self.is_register_known(session_id) and not self._writer.get_input(session_id).is_superseded

    def get_input_state(self, session_id: bytes) -> InputState:
        record, read = self._writer.get_input(session_id), self._reads.get(session_id)
        if read is not None and (not read.is_complete or read.promised > max(read.version, record.certified)):
            return InputState.PENDING
        if not record.is_superseded:
            return record.state
        if read is None or read.write_back is None or read.version != record.shown:
            return InputState.PENDING
        if read.write_back.find_result(session_id) is not WriteResult.COMMITTED:
            return InputState.PENDING
        return InputState.NONE if read.version.is_withdrawal else InputState.COMMITTED

    def handle_round(self) -> None:
        if self._backoff.consume_expiry():
            self._send_requests()

    def handle_answer(self, holder: int, answer: RegisterAnswer) -> None:
        self._shard.check_holder(holder)
        if max(len(answer.session_ids), len(answer.entries), len(answer.promises)) > MAX_IDS_PER_FRAME:
            raise ProtocolViolationError(f"an answer has more than {MAX_IDS_PER_FRAME} sessions or entries")
        if answer.nonce != self._nonce:
            for listener in self.answer_listeners:
                listener(holder, answer)
            return
        reads = {key: self._reads[key] for key in answer.session_ids if key in self._reads}
        reads = {key: read for key, read in reads.items() if not read.is_complete}
        for entry in answer.entries:
            self._add_entry(entry, reads)
        for signed in answer.promises:
            self._add_promise(signed, reads)
        for read in reads.values():
            read.answered_holders.add(holder)
            if self._shard.count_share_indexes(read.answered_holders) >= self._shard.read_quorum:
                read.is_complete = True
                if read.write_back:
                    self._schedule_requests()

    def handle_reply(self, holder: int, reply: Reply) -> None:
        for read in self._reads.values():
            if read.write_back and read.version.digest == reply.version_digest:
                self._shard.check_holder(holder)
                if len(reply.verdicts) != len(read.write_back.session_ids):
                    raise ProtocolViolationError("a reply does not have one verdict per session")
                read.write_back.count_reply(holder, reply)

    def _add_entry(self, entry: Entry, reads: dict[bytes, _Read]) -> None:
        version = entry.signed.version
        session_ids = [
            key
            for key, read in reads.items()
            if key in entry.signed.session_ids
            and version > max(read.version, self._writer.get_input(key).certified)
        ]
        if not session_ids:
            return
        verify_entry(self._shard, entry)
        if entry.signed.member != self._writer.member:
            raise ProtocolViolationError(f"an answer has an entry of member {entry.signed.member}")
        for session_id in session_ids:
            reads[session_id].write_back = Attempt.from_entry(self._shard, entry, {session_id})
            apply_writes(self._services.host, self._writer.record_shown(session_id, version).writes)

    def _add_promise(self, signed: SignedVersion, reads: dict[bytes, _Read]) -> None:
        version = signed.version
        for session_id in reads.keys() & signed.session_ids:
            read = reads[session_id]
            if version > read.promised and version.position > self._writer.get_input(session_id).chosen:
                verify_signed_version(self._shard, signed)
                if signed.member != self._writer.member:
                    raise ProtocolViolationError(f"an answer has a promise to member {signed.member}")
                read.promised = version

    def _schedule_requests(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
            self._services.clock.set_active(True)
            self._services.host.call_later(0.0, self._send_requests)

    def _send_requests(self) -> None:
        self._is_scheduled = False
        incomplete_reads = {key: read for key, read in self._reads.items() if not read.is_complete}
        for holder in self._shard.holder_weights if incomplete_reads else ():
            items = [
                (key, max(read.version, self._writer.get_input(key).certified))
                for key, read in incomplete_reads.items()
                if holder not in read.answered_holders
            ]
            for start in range(0, len(items), MAX_IDS_PER_FRAME):
                query = RegisterQuery(self._nonce, dict(items[start : start + MAX_IDS_PER_FRAME]))
                self._services.send_frame(holder, query)
        self._register_entries()

    def _register_entries(self) -> None:
        """Send each entry once per holder, however many of its sessions need that."""
        requests: dict[tuple[int, Version], Entry] = {}
        for session_id, read in self._reads.items():
            attempt = read.write_back
            is_latest = read.version > self._writer.get_input(session_id).certified
            if attempt and read.is_complete and is_latest and attempt.find_result(session_id) is None:
                for holder in attempt.list_unanswered_holders():
                    requests[holder, read.version] = attempt.entry
        for (holder, _), entry in requests.items():
            self._services.send_frame(holder, Register(entry))
