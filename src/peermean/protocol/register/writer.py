"""A member's side of its registers: the choice of versions, both phases, and the state of each input.

    attempt, effects = writer.begin_attempt(session_ids, rank)   # Deal with `attempt.number`.
    signed = writer.sign_version(attempt, header_digest)         # Send it, with the shares.
    effects = writer.handle_reply(holder, reply)                 # Until `attempt.is_promised`.
    writer.begin_certification(attempt)                          # Send the receipts to a group.
    effects = writer.register_entry(attempt, certificate)        # Send `attempt.entry`.
    effects = writer.handle_reply(holder, reply)                 # Until each session has a result.

Send a request only once the writes before it are durable. Results need not wait for them. The caller owns
the timers: it resends to `Attempt.list_unanswered_holders`, also for the attempts that a restart recovers.

Only a live API call, which has the manual rank, goes above a version that a holder has shown. Without a
certificate, an attempt ends with its call or its process: only the writer can assemble or release one. A
certified entry is resent unchanged, until refusals rule out a quorum. A call that repeats its request needs
only a write quorum of new acknowledgements (`repeat_entry`).
The sessions of one attempt share a rank, so manual and automatic submissions are never batched together.
Each of their calls must have begun before the attempt. Finish a session's migrated write before a manual one
begins. Holders keep the promises of an abandoned manual attempt, so a later standing one takes that rank.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import StrEnum
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, LimitExceededError
from peermean.protocol.register.attempts import Attempt, Stage, WriteResult
from peermean.protocol.register.records import LocalUsageError, RecordReader, Writes, read_record
from peermean.protocol.register.replies import Reply
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.versions import (
    MAX_SESSIONS_PER_VERSION,
    MAX_VERSION_NUMBER,
    NO_VERSION,
    Entry,
    Rank,
    Sign,
    SignedVersion,
    Version,
    compute_withdrawal_statement,
    verify_signed_version,
)

_FAILURES = (WriteResult.CLOSED, WriteResult.OVER_BUDGET, WriteResult.UNAVAILABLE)
"""They are not reported for a pending input, which may be an earlier attempt of the same call."""


class InputState(StrEnum):
    NONE = "none"
    """Nothing is certified, or a withdrawal is committed."""
    PENDING = "pending"
    """The latest certified input or withdrawal lacks a write quorum. It counts wholly or not at all."""
    COMMITTED = "committed"


class InputRecord(msgspec.Struct, array_like=True, frozen=True):
    """What this disk knows of the member's register in one session."""

    session_id: bytes
    chosen: tuple[Rank, int, int] = (Rank.STANDING, 0, 0)
    """The rank, key generation and number of the latest attempt."""
    certified: Version = NO_VERSION
    """The latest version for which this disk has had a certificate."""
    is_committed: bool = False
    shown: Version = NO_VERSION
    """The highest version of another disk or process that a holder has shown."""
    floor: Version = NO_VERSION
    """The latest floor that a quorum of each shard has received from this disk."""
    is_automatic: bool = False
    """The field of the signed version `certified`."""

    @property
    def needs_manual_rank(self) -> bool:
        """Whether a standing submission needs it, because all manual attempts have been abandoned."""
        is_manual = self.certified.rank is not Rank.STANDING and not self.is_automatic
        return self.chosen[0] is Rank.MANUAL and not is_manual and self.shown == NO_VERSION

    def count_versions_above_floor(self) -> int:
        """Return a bound for the highest rank and key. A version of several sessions can skip numbers."""
        highest = max(self.chosen, self.shown.position)
        return highest[2] - (self.floor.number if self.floor.position[:2] == highest[:2] else 0)

    @property
    def state(self) -> InputState:
        if self.certified == NO_VERSION or (self.is_committed and self.certified.is_withdrawal):
            return InputState.NONE
        return InputState.COMMITTED if self.is_committed else InputState.PENDING

    @property
    def is_superseded(self) -> bool:
        """Whether a version that this disk does not have may count instead of `certified`."""
        return self.shown > self.certified


class SessionResult(NamedTuple):
    attempt: Attempt
    session_id: bytes
    result: WriteResult


@dataclass
class WriterEffects:
    writes: Writes = field(default_factory=dict)
    results: list[SessionResult] = field(default_factory=list)


class Writer:
    def __init__(
        self, shard: RegisterShard, member: int, sign: Sign, reader: RecordReader, key_generation: int
    ) -> None:
        """Recover the inputs, and the pending entries as attempts without a live call."""
        self.attempts: list[Attempt] = []
        """Those with an active session. A session has at most one attempt that can count, and one other."""
        self.shard = shard
        self.member = member
        self._sign = sign
        self._key_generation = key_generation
        self._key_prefix = f"register-writer/{shard.shard_id.hex()}/"
        self._inputs: dict[bytes, InputRecord] = {}
        for key in reader.list_keys(f"{self._key_prefix}input/"):
            record = msgspec.msgpack.decode(read_record(reader, key), type=InputRecord)
            self._inputs[record.session_id] = record
        for key in reader.list_keys(f"{self._key_prefix}entry/"):
            self._recover_attempt(read_record(reader, key))

    def get_input(self, session_id: bytes) -> InputRecord:
        return self._inputs.get(session_id) or InputRecord(session_id)

    def begin_attempt(self, session_ids: Iterable[bytes], rank: Rank) -> tuple[Attempt, WriterEffects]:
        """Choose the next version of `session_ids`, and end their attempts that cannot count yet.

        Raise ConflictError if `rank` is automatic and a session has a manual entry or a shown version, or if
        a newer key has written. If that ends a retry while the input is pending, report it as pending.
        """
        records = [self.get_input(session_id) for session_id in sorted(set(session_ids))]
        is_automatic = rank is Rank.STANDING and all(record.needs_manual_rank for record in records)
        rank = Rank.MANUAL if is_automatic else rank
        number = _choose_number(records, rank, self._key_generation)
        attempt = Attempt(self.shard, tuple(item.session_id for item in records), rank, number, is_automatic)
        effects = WriterEffects()
        for earlier in list(self.attempts):
            if not earlier.can_count:
                self._end_sessions(
                    earlier, dict.fromkeys(attempt.session_ids, WriteResult.SUPERSEDED), effects
                )
        for record in records:
            self._store_input(replace(record, chosen=(rank, self._key_generation, number)), effects)
        self.attempts.append(attempt)
        return attempt, effects

    def sign_version(
        self, attempt: Attempt, header_digest: bytes, is_withdrawal: bool = False, allows_repeat: bool = False
    ) -> SignedVersion:
        """Start the first phase. For a withdrawal, `header_digest` must be fresh random bytes."""
        attempt.enter_stage(Stage.PREPARING)
        unsigned = SignedVersion(
            self.member,
            attempt.session_ids,
            attempt.rank,
            self._key_generation,
            attempt.number,
            is_withdrawal,
            header_digest,
            allows_repeat,
            is_automatic=attempt.is_automatic,
        )
        attempt.signed = replace(unsigned, signature=self._sign(unsigned.version.digest))
        return attempt.signed

    def begin_certification(self, attempt: Attempt) -> None:
        if not attempt.is_promised:
            raise LocalUsageError("an attempt needs the promises of a read quorum before its certification")
        attempt.enter_stage(Stage.CERTIFYING)

    def register_entry(self, attempt: Attempt, certificate: bytes) -> WriterEffects:
        """Make the inputs pending, and start the second phase. The caller has verified `certificate`."""
        attempt.enter_stage(Stage.REGISTERING)
        attempt.entry = Entry(attempt.signed, certificate)
        effects = WriterEffects()
        for earlier in list(self.attempts):
            if earlier is not attempt:
                self._end_sessions(
                    earlier, dict.fromkeys(attempt.session_ids, WriteResult.SUPERSEDED), effects
                )
        for session_id in attempt.session_ids:
            record = replace(self.get_input(session_id), certified=attempt.signed.version, is_committed=False)
            self._store_input(replace(record, is_automatic=attempt.is_automatic), effects)
        self._store_attempt(attempt, effects)
        return effects

    def register_withdrawal(self, attempt: Attempt) -> WriterEffects:
        """Certify a promised withdrawal with the member's own key, and start the second phase."""
        self.begin_certification(attempt)
        return self.register_entry(attempt, self._sign(compute_withdrawal_statement(attempt.signed.version)))

    def repeat_entry(self, entry: Entry, session_ids: set[bytes], nonce: int) -> Attempt:
        """Start the second phase of `entry` again, for manual calls that repeat its request.

        It must be the latest attempt of `session_ids`. `nonce` must be random.
        """
        attempt = self.find_attempt(entry.signed.version.digest)
        if attempt is None:
            attempt = Attempt.from_entry(self.shard, entry, set())
            self.attempts.append(attempt)
        attempt.restart_registration(session_ids, nonce)
        return attempt

    def record_shown(self, session_id: bytes, shown: Version) -> WriterEffects:
        """Note a verified version of another disk or process."""
        effects, record = WriterEffects(), self.get_input(session_id)
        if shown > record.shown:
            self._store_input(replace(record, shown=shown), effects)
        return effects

    def record_floor(self, session_id: bytes, floor: Version) -> WriterEffects:
        effects = WriterEffects()
        self._store_input(replace(self.get_input(session_id), floor=floor), effects)
        return effects

    def handle_reply(self, holder: int, reply: Reply, nonce: int = 0) -> WriterEffects:
        self.shard.check_holder(holder)
        effects = WriterEffects()
        attempt = self.find_attempt(reply.version_digest)
        if attempt is None:
            return effects
        self._verify_reply(attempt, reply)
        attempt.count_reply(holder, reply, nonce)
        results = {
            session_id: result
            for session_id in attempt.active_session_ids
            if (result := attempt.find_result(session_id))
        }
        for shown in reply.shown:
            for session_id in sorted(attempt.active_session_ids.intersection(shown.session_ids)):
                can_retry = self._handle_shown(attempt, session_id, shown.version, effects)
                if can_retry and results.get(session_id) is not WriteResult.COMMITTED:
                    results[session_id] = WriteResult.RETRY
        self._end_sessions(attempt, results, effects)
        return effects

    def find_attempt(self, version_digest: bytes) -> Attempt | None:
        for attempt in self.attempts:
            if attempt.stage is not Stage.NUMBERED and attempt.signed.version.digest == version_digest:
                return attempt
        return None

    def detach_call(self, attempt: Attempt) -> None:
        """Note that a call of `attempt` has ended. It continues only if it can count.

        Other calls that share an attempt which ends here begin a new one.
        """
        attempt.is_live = False
        if not attempt.can_count and attempt.active_session_ids:
            attempt.active_session_ids.clear()
            self.attempts.remove(attempt)

    def finish_session(self, session_id: bytes) -> WriterEffects:
        """Delete the input's record at the outcome, and end its attempts."""
        effects = WriterEffects()
        for attempt in list(self.attempts):
            self._end_sessions(attempt, {session_id: WriteResult.CLOSED}, effects)
        if self._inputs.pop(session_id, None):
            effects.writes[self._get_input_key(session_id)] = None
        return effects

    def _verify_reply(self, attempt: Attempt, reply: Reply) -> None:
        session_count = len(attempt.session_ids)
        if len(reply.verdicts) != session_count or len(reply.shown) > session_count:
            raise ProtocolViolationError(
                f"a reply does not match the {session_count} sessions of its version"
            )
        for shown in reply.shown:
            verify_signed_version(self.shard, shown)
            if shown.member != self.member or shown.version <= attempt.signed.version:
                raise ProtocolViolationError(f"a reply shows no higher version of member {self.member}")

    def _handle_shown(
        self, attempt: Attempt, session_id: bytes, shown: Version, effects: WriterEffects
    ) -> bool:
        """Store `shown` unless it may be a later attempt of this disk. Return whether to retry above it."""
        record = self.get_input(session_id)
        is_latest = record.chosen == (attempt.rank, self._key_generation, attempt.number)
        if is_latest or shown.position > record.chosen:
            effects.writes |= self.record_shown(session_id, shown).writes
        return is_latest and attempt.is_live

    def _end_sessions(
        self, attempt: Attempt, results: dict[bytes, WriteResult], effects: WriterEffects
    ) -> None:
        """Report `results` for the active sessions among them. The first phase ends as a whole."""
        if attempt.active_session_ids.isdisjoint(results):
            return
        if not attempt.can_count:
            results = dict.fromkeys(attempt.session_ids, WriteResult.RETRY) | results
        for session_id in sorted(attempt.active_session_ids.intersection(results)):
            attempt.active_session_ids.remove(session_id)
            result = results[session_id]
            is_pending = self.get_input(session_id).state is InputState.PENDING
            if result in _FAILURES and is_pending:
                result = WriteResult.UNDECIDED
            elif result is WriteResult.UNDECIDED and not is_pending:  # The repeat of a committed entry.
                result = WriteResult.UNAVAILABLE
            effects.results.append(SessionResult(attempt, session_id, result))
            if result is WriteResult.COMMITTED:
                self._store_input(replace(self.get_input(session_id), is_committed=True), effects)
        if attempt.stage is Stage.REGISTERING:
            self._store_attempt(attempt, effects)
        if not attempt.active_session_ids:
            self.attempts.remove(attempt)

    def _store_attempt(self, attempt: Attempt, effects: WriterEffects) -> None:
        key = f"{self._key_prefix}entry/{attempt.signed.version.digest.hex()}"
        active_ids = sorted(attempt.active_session_ids)
        effects.writes[key] = msgspec.msgpack.encode((attempt.entry, active_ids)) if active_ids else None

    def _recover_attempt(self, value: bytes) -> None:
        entry, active_ids = msgspec.msgpack.decode(value, type=tuple[Entry, set[bytes]])
        self.attempts.append(Attempt.from_entry(self.shard, entry, active_ids))

    def _store_input(self, record: InputRecord, effects: WriterEffects) -> None:
        self._inputs[record.session_id] = record
        effects.writes[self._get_input_key(record.session_id)] = msgspec.msgpack.encode(record)

    def _get_input_key(self, session_id: bytes) -> str:
        return f"{self._key_prefix}input/{session_id.hex()}"


def _choose_number(records: list[InputRecord], rank: Rank, key_generation: int) -> int:
    if not 1 <= len(records) <= MAX_SESSIONS_PER_VERSION:
        raise LocalUsageError(f"got {len(records)} session_ids, expected 1..{MAX_SESSIONS_PER_VERSION}")
    for record in records:
        if rank is not Rank.MANUAL and (record.chosen[0] > rank or record.shown != NO_VERSION):
            raise ConflictError(
                f"session {record.session_id.hex()} has a manual submission, or one from another copy of "
                "this node; only a manual submission can replace it"
            )
        if max(record.shown.position, record.chosen)[:2] > (rank, key_generation):
            raise ConflictError(f"session {record.session_id.hex()} has a submission under a newer key")
    highest = max(
        (rank, key_generation, 0), *(max(record.chosen, record.shown.position) for record in records)
    )
    number = highest[2] + 1
    if number > MAX_VERSION_NUMBER:
        raise LimitExceededError(
            f"this member's key has signed the last version number, {MAX_VERSION_NUMBER}"
        )
    return number
