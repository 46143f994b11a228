"""One holder's registers in one shard: both phases, repair, the freeze, recovery and deletion.

A version has one record, however many sessions it covers. Storage per key and session is bounded:

- A promised input is charged to the byte budget.
- A certified input is never refused for its size, because a holder that lacks one share cannot open the sum.
  Its certificate shows that R - F of the N - F honest holders charged it, so these total 2.4 budgets at most.
- A withdrawal is free. Its record is deleted as soon as it is neither promised nor registered, which leaves
  two at most. The same holds for every version below the floor, whose charge is then refunded.
"""

from collections.abc import Iterable, Sequence

import msgspec

from peermean.protocol.register.floors import SignedRow, compute_row_statement
from peermean.protocol.register.records import LocalUsageError, RecordReader, Writes, read_record
from peermean.protocol.register.replies import Phase, Reply, Verdict
from peermean.protocol.register.reports import (
    MAX_SESSIONS_PER_REPORT,
    Report,
    TaggedReport,
    compute_report_statement,
)
from peermean.protocol.register.session_registers import (
    TABLE_TRANSITIONS,
    SessionRegisters,
    TableEvent,
    TableState,
)
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.tables import encode_row
from peermean.protocol.register.versions import (
    Entry,
    Rank,
    Sign,
    SignedVersion,
    Version,
    verify_entry,
    verify_signed_version,
)


class _SessionRecord(msgspec.Struct, array_like=True, frozen=True):
    session_id: bytes
    version_bytes: int
    state: TableState


class _VersionRecord(msgspec.Struct, array_like=True, frozen=True):
    signed: SignedVersion
    charged_bytes: tuple[int, ...] = ()
    """Per session. It is empty unless the version arrived as an input in the first phase."""
    certificate: bytes | None = None
    registered_bitmap: int = 0
    """Bit `i` is set if the version was registered in `signed.session_ids[i]`."""
    known_bitmap: int = 0
    """Likewise for the sessions that were open when it arrived. Recovery applies it only to those."""


_Sessions = Sequence[SessionRegisters | None]
"""For each of a version's `session_ids`. None stands for a session that is not open."""

_session_decoder = msgspec.msgpack.Decoder(_SessionRecord)
_version_decoder = msgspec.msgpack.Decoder(_VersionRecord)


class Holder:
    """Send a returned reply or report only once all `Writes` returned so far are durable.

    That includes the reply to a duplicate, which has no writes of its own.
    """

    def __init__(self, shard: RegisterShard, holder: int, sign: Sign, reader: RecordReader) -> None:
        """Recover from the records in `reader`. Nothing is accepted or reported until `confirm_disk`."""
        self.key_prefix = f"register/{shard.shard_id.hex()}/"
        self._shard = shard
        self._holder = holder
        self._sign = sign
        self._reader = reader
        self._is_disk_confirmed = False
        self._sessions: dict[bytes, SessionRegisters] = {}
        self._reference_counts: dict[Version, int] = {}
        """The number of sessions that retain each stored version."""
        self._uncertified_records: dict[Version, _VersionRecord] = {}
        """The stored records without a certificate. The second phase thus reads nothing from the disk."""
        for key in reader.list_keys(f"{self.key_prefix}session/"):
            session = _session_decoder.decode(read_record(reader, key))
            self._create_registers(session.session_id, session.version_bytes, session.state)
        for key in reader.list_keys(f"{self.key_prefix}version/"):
            record = _version_decoder.decode(read_record(reader, key))
            self._apply_record(record, self._list_registers(record.signed))

    def confirm_disk(self) -> None:
        """Call it once the witnesses have confirmed the disk, or after `abstain_from_sessions` if not."""
        self._is_disk_confirmed = True

    def open_session(self, session_id: bytes, version_bytes: int) -> Writes:
        """Create the registers of an announced session, if they are new. Never reopen a finished session."""
        if session_id in self._sessions:
            return {}
        self._create_registers(session_id, version_bytes, TableState.OPEN)
        return self._encode_session(session_id)

    def freeze_sessions(self, session_ids: Iterable[bytes]) -> Writes:
        return self._apply_event(session_ids, TableEvent.CLOSE)

    def abstain_from_sessions(self, session_ids: Iterable[bytes]) -> Writes:
        """Never promise, acknowledge or report in `session_ids` again. Repair continues.

        After a lost, old or damaged disk or a replaced key, call it for each session that the earlier
        disk may have known, in the same commit as its `open_session`.
        """
        return self._apply_event(session_ids, TableEvent.RECORD_LOSS)

    def finish_session(self, session_id: bytes) -> Writes:
        """Delete the registers at the outcome, with each record that no other session needs."""
        registers = self._sessions.pop(session_id, None)
        if registers is None:
            return {}
        versions = [version for retained in registers.retained.values() for version in retained]
        return {self._get_session_key(session_id): None, **self._release_versions(versions)}

    def raise_floor(self, session_id: bytes, member: int, floor: Version) -> Writes:
        """Delete the versions below the proven `floor`. The caller stores it, for the recovery."""
        registers = self.get_registers(session_id)
        registers.floors[member] = floor
        return self._release_versions(registers.release_versions(member))

    def handle_prepare(self, signed: SignedVersion, byte_counts: Sequence[int] = ()) -> tuple[Writes, Reply]:
        """Promise `signed` in all of its sessions or in none. Store the share only if the reply is accepted.

        `byte_counts` has what the caller stores for each session. The default is its `version_bytes`.
        """
        verify_signed_version(self._shard, signed)
        member, version, sessions = signed.member, signed.version, self._list_registers(signed)
        charged_bytes = byte_counts or [registers.version_bytes if registers else 0 for registers in sessions]
        verdicts = [
            registers.judge_prepare(member, version, byte_count)
            if registers and self._is_disk_confirmed
            else Verdict.UNAVAILABLE
            for registers, byte_count in zip(sessions, charged_bytes, strict=True)
        ]
        for index, registers in enumerate(sessions if signed.is_automatic else ()):
            if registers and self._is_manual(registers.get_registered(member)):
                verdicts[index] = Verdict.SUPERSEDED
        reply = self._build_reply(Phase.PREPARE, signed, verdicts)
        if not reply.is_accepted:
            return {}, reply
        stored = self._find_record(version)
        record = stored or _VersionRecord(signed, () if signed.is_withdrawal else tuple(charged_bytes))
        return self._store_record(record, stored, sessions), reply

    def handle_register(self, entry: Entry) -> tuple[Writes, Reply]:
        """Adopt `entry`, and acknowledge it in each session whose table has it and no higher promise."""
        writes, member, version = self.adopt_entry(entry), entry.signed.member, entry.signed.version
        verdicts = [
            registers.judge_register(member, version)
            if registers and self._is_disk_confirmed
            else Verdict.UNAVAILABLE
            for registers in self._list_registers(entry.signed)
        ]
        return writes, self._build_reply(Phase.REGISTER, entry.signed, verdicts)

    def adopt_entry(self, entry: Entry) -> Writes:
        """Register `entry` in each unfrozen table that has a lower version, whatever has been promised.

        Repair calls it directly. A frozen session keeps the entry outside its table, to resolve reports.
        """
        verify_entry(self._shard, entry)
        signed = entry.signed
        member, version, sessions = signed.member, signed.version, self._list_registers(signed)
        stored = self._find_record(version)
        record = stored or _VersionRecord(signed)
        bitmap = record.registered_bitmap
        for index, registers in enumerate(sessions):
            if registers and registers.can_register(member, version):
                bitmap |= 1 << index
        certificate = entry.certificate if record.certificate is None else record.certificate
        return self._store_record(
            _VersionRecord(signed, record.charged_bytes, certificate, bitmap), stored, sessions
        )

    def build_report(self, session_ids: Sequence[bytes]) -> TaggedReport | None:
        """Sign the frozen tables among `session_ids`. Return None if this holder may report none."""
        if len(session_ids) > MAX_SESSIONS_PER_REPORT:
            raise LocalUsageError(
                f"got {len(session_ids)} session_ids, at most {MAX_SESSIONS_PER_REPORT} fit"
            )
        digests, tags = {}, {}
        for session_id in session_ids:
            registers = self._find_available_registers(session_id)
            if registers and registers.state is TableState.FROZEN:
                summary = registers.get_table().summary
                digests[session_id], tags[session_id] = summary.digest, summary.tags
        if not digests:
            return None
        signature = self._sign(compute_report_statement(self._shard, digests))
        return TaggedReport(Report(self._holder, digests, signature), tuple(tags.values()))

    def list_sessions(self) -> list[bytes]:
        return list(self._sessions)

    def get_registers(self, session_id: bytes) -> SessionRegisters:
        if session_id not in self._sessions:
            raise LocalUsageError(f"session {session_id.hex()} is not open")
        return self._sessions[session_id]

    def find_registered(self, session_id: bytes, member: int) -> Version | None:
        """Return the version in the table, or None if this holder may have lost an acknowledged one."""
        registers = self._find_available_registers(session_id)
        if registers is None or registers.state is TableState.ABSTAINING:
            return None
        return registers.get_registered(member)

    def find_open_promise(self, session_id: bytes, member: int) -> SignedVersion | None:
        """Return the promised version if it is above the registered one."""
        registers = self.get_registers(session_id)
        version = registers.get_promised(member)
        return self._read_record(version).signed if version > registers.get_registered(member) else None

    def sign_row(self, session_id: bytes, member: int) -> SignedRow | None:
        """Sign the result of `find_registered`, for the proof of a floor."""
        if (version := self.find_registered(session_id, member)) is None:
            return None
        return SignedRow(version, self._sign(compute_row_statement(self._shard, session_id, member, version)))

    def find_entry(self, version: Version) -> Entry | None:
        """Return the stored entry of `version`, for a peer. Every row of this holder's tables has one."""
        record = self._find_record(version)
        if record is None or record.certificate is None:
            return None
        return Entry(record.signed, record.certificate)

    def _is_manual(self, version: Version) -> bool:
        return version.rank is not Rank.STANDING and not self._read_record(version).signed.is_automatic

    def _find_available_registers(self, session_id: bytes) -> SessionRegisters | None:
        return self._sessions.get(session_id) if self._is_disk_confirmed else None

    def _create_registers(self, session_id: bytes, version_bytes: int, state: TableState) -> None:
        uncertified = self._uncertified_records
        self._sessions[session_id] = SessionRegisters(self._shard, version_bytes, state, uncertified)

    def _list_registers(self, signed: SignedVersion) -> _Sessions:
        return list(map(self._sessions.get, signed.session_ids))

    def _build_reply(self, phase: Phase, signed: SignedVersion, verdicts: list[Verdict]) -> Reply:
        shown: tuple[SignedVersion, ...] = ()
        if Verdict.SUPERSEDED in verdicts:
            promises = {
                self._sessions[session_id].get_promised(signed.member)
                for session_id, verdict in zip(signed.session_ids, verdicts, strict=True)
                if verdict is Verdict.SUPERSEDED
            }
            shown = tuple(
                self._read_record(item).signed for item in sorted(promises) if item > signed.version
            )
        return Reply(phase, signed.version.digest, tuple(verdicts), shown)

    def _apply_event(self, session_ids: Iterable[bytes], event: TableEvent) -> Writes:
        writes: Writes = {}
        sessions = {session_id: self.get_registers(session_id) for session_id in session_ids}
        for session_id, registers in sessions.items():
            state = TABLE_TRANSITIONS[registers.state, event]
            if state is not registers.state:
                registers.state = state
                writes |= self._encode_session(session_id)
        return writes

    def _store_record(
        self, record: _VersionRecord, stored: _VersionRecord | None, sessions: _Sessions
    ) -> Writes:
        known_bitmap = sum([1 << index for index, registers in enumerate(sessions) if registers])
        record = msgspec.structs.replace(record, known_bitmap=known_bitmap)
        writes = self._apply_record(record, sessions)
        key = self._get_version_key(record.signed.version)
        if record.signed.version not in self._reference_counts:
            writes.pop(key, None)
        elif record != stored:
            writes[key] = msgspec.msgpack.encode(record)
        return writes

    def _apply_record(self, record: _VersionRecord, sessions: _Sessions) -> Writes:
        """Update the registers in memory. Return the deletions of the versions that became obsolete."""
        member, version = record.signed.member, record.signed.version
        row = encode_row(self._shard.get_row_index(member), version) if record.registered_bitmap else None
        reference_count = self._reference_counts.get(version, 0)
        released: list[Version] = []
        for index, registers in enumerate(sessions):
            if registers and record.known_bitmap >> index & 1:
                byte_count = record.charged_bytes[index] if record.charged_bytes else 0
                registered_row = row if record.registered_bitmap >> index & 1 else None
                reference_count += registers.add_version(member, version, byte_count, registered_row)
                released += registers.release_versions(member)
        self._uncertified_records.pop(version, None)
        if reference_count:
            self._reference_counts[version] = reference_count
            if record.certificate is None:
                self._uncertified_records[version] = record
        return self._release_versions(released)

    def _release_versions(self, versions: Iterable[Version]) -> Writes:
        writes: Writes = {}
        for version in versions:
            self._reference_counts[version] -= 1
            if not self._reference_counts[version]:
                del self._reference_counts[version]
                self._uncertified_records.pop(version, None)
                writes[self._get_version_key(version)] = None
        return writes

    def _find_record(self, version: Version) -> _VersionRecord | None:
        return self._read_record(version) if version in self._reference_counts else None

    def _read_record(self, version: Version) -> _VersionRecord:
        if record := self._uncertified_records.get(version):
            return record
        return _version_decoder.decode(read_record(self._reader, self._get_version_key(version)))

    def _encode_session(self, session_id: bytes) -> Writes:
        registers = self._sessions[session_id]
        record = _SessionRecord(session_id, registers.version_bytes, registers.state)
        return {self._get_session_key(session_id): msgspec.msgpack.encode(record)}

    def _get_session_key(self, session_id: bytes) -> str:
        return f"{self.key_prefix}session/{session_id.hex()}"

    def _get_version_key(self, version: Version) -> str:
        return f"{self.key_prefix}version/{version.digest.hex()}"
