"""The stored sessions of one member: announcements in order, their progress, and their outcomes."""

from functools import lru_cache

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import CONSENSUS_ID_SIZE, Close, encode
from peermean.protocol.core.host import Host
from peermean.protocol.instance.composition import InstanceKey
from peermean.protocol.instance.context import MAX_OBSERVATIONS, get_scratch_prefix
from peermean.protocol.instance.results import InstanceResult, SessionProgress
from peermean.protocol.sessions.announcement import Announcement, decode_announcement
from peermean.protocol.sessions.batches import BatchRecord
from peermean.protocol.status import Observation
from peermean.statistics.spec import SessionSpec, decode_encoded_spec

MAX_UNFINISHED_SESSIONS = 256
"""Per organizer."""
MAX_FORKED_SESSIONS = 128
"""Per organizer. One that loses its disk, or cheats, can sign two announcements with one sequence number."""
_FIRST_SESSION_KEY = "first-session"
_BATCH_NUMBER_KEY = "certified-batch-number"


class SessionRecord(msgspec.Struct):
    session_id: bytes
    organizer: int
    sequence: int
    topic: str
    period: str
    announced_at: float
    closes_at: float | None
    is_fork: bool = False
    """Whether this member already had another announcement with this sequence number."""
    has_input: bool = False
    is_outdated: bool = False
    """Whether a version 1 specification arrived after this node's upgrade. It then takes no input."""
    announced_history_id: bytes = b""
    """The topic's newest history when the announcement arrived."""
    close: Close | None = None
    close_signature: bytes | None = None
    """A close of protocol version 1. The organizer replaces it with `close`."""
    finished_at: float | None = None
    refusal: str | None = None
    observations: list[Observation] = []
    cancellation: Close | None = None
    is_counted: bool | None = None
    exclusion_reason: str | None = None

    @property
    def is_open(self) -> bool:
        return self.close is None and self.close_signature is None and self.finished_at is None

    def add_observations(self, observations: list[Observation]) -> None:
        self.observations = list(dict.fromkeys([*self.observations, *observations]))[:MAX_OBSERVATIONS]


def _get_announcement_key(record: SessionRecord) -> str:
    name = f"fork-{record.session_id.hex()}" if record.is_fork else record.sequence
    return f"announcement/{record.organizer}/{name}"


class Registry:
    """Only unfinished sessions stay in memory."""

    def __init__(self, roster: Roster, host: Host) -> None:
        self._roster = roster
        self._host = host
        stored_counts = host.read("announcement-counts")
        self.announcement_counts: dict[int, int] = (
            msgspec.msgpack.decode(stored_counts, type=dict[int, int]) if stored_counts else {}
        )
        records = sorted(self._read_records("unfinished/"), key=lambda record: record.announced_at)
        self.unfinished = {record.session_id: record for record in records}
        self.certified_batch_number = int(host.read(_BATCH_NUMBER_KEY) or -1)
        """The highest one with a certified instance."""
        self.forked_ids = [bytes.fromhex(key.rpartition("/")[2]) for key in host.list_keys("forked/")]
        # One request both parses and submits a file, and each step needs the decoded lane names.
        self._get_spec_by_key = lru_cache(maxsize=1)(self._read_spec)

    def get_spec(self, record: SessionRecord) -> SessionSpec:
        return self._get_spec_by_key(_get_announcement_key(record))

    def get_record(self, session_id: bytes) -> SessionRecord | None:
        return self.unfinished.get(session_id) or self._read_record(f"finished/{session_id.hex()}")

    def read_required_record(self, session_id: bytes) -> SessionRecord:
        record = self.get_record(session_id)
        if record is None:
            raise KeyError(session_id.hex())
        return record

    def find_own_session(self, encoded_spec: bytes) -> SessionRecord | None:
        """Return the latest session that this member has announced with `encoded_spec`."""
        session_id = self._host.read(_get_spec_key(encoded_spec))
        return self.get_record(session_id) if session_id else None

    def list_records(self) -> list[SessionRecord]:
        records = [*self._read_records("finished/"), *self.unfinished.values()]
        return sorted(records, key=lambda record: record.announced_at)

    def save_record(self, record: SessionRecord) -> None:
        state = "unfinished" if record.finished_at is None else "finished"
        self._host.write(f"{state}/{record.session_id.hex()}", encode(record))

    def has_room(self, organizer: int) -> bool:
        count = sum(record.organizer == organizer for record in self.unfinished.values())
        return count < MAX_UNFINISHED_SESSIONS

    def can_add(self, announcement: Announcement) -> bool:
        """Return whether `announcement` is the next of its organizer or a new fork, within the limits."""
        organizer = announcement.organizer
        count = self.announcement_counts.get(organizer, 0)
        if not 0 <= announcement.sequence <= count or not self.has_room(organizer):
            return False
        return announcement.sequence == count or (
            self.get_record(announcement.compute_session_id(self._roster)) is None
            and len(self._host.list_keys(f"forked/{organizer}/")) + 2 <= MAX_FORKED_SESSIONS
        )

    def add_announcement(
        self, announcement: Announcement, spec: SessionSpec, history_id: bytes, is_own: bool
    ) -> SessionRecord:
        record = SessionRecord(
            announcement.compute_session_id(self._roster),
            announcement.organizer,
            announcement.sequence,
            spec.topic,
            spec.period,
            announced_at=self._host.get_unix_seconds(),
            closes_at=spec.closes_at,
            is_outdated=spec.encoding_version == 1,
            announced_history_id=history_id,
            is_fork=announcement.sequence < self.announcement_counts.get(announcement.organizer, 0),
        )
        self.unfinished[record.session_id] = record
        self._host.write(_get_announcement_key(record), encode(announcement))
        if is_own:
            self._host.write(_get_spec_key(announcement.encoded_spec), record.session_id)
        if record.is_fork:
            self._record_fork(record)
        else:
            self.announcement_counts[record.organizer] = record.sequence + 1
            self._host.write("announcement-counts", encode(self.announcement_counts))
        self.save_record(record)
        return record

    def read_encoded_announcement(self, organizer: int, sequence: int) -> bytes:
        return self._read_required(f"announcement/{organizer}/{sequence}")

    def read_announcement(self, record: SessionRecord) -> Announcement:
        return decode_announcement(self._read_required(_get_announcement_key(record)))

    def finish_session(self, record: SessionRecord, outcome: bytes, refusal: str | None) -> None:
        has_opened_sums = self.read_progress(record.session_id) is not None
        record.finished_at = self._host.get_unix_seconds()
        record.refusal = refusal
        del self.unfinished[record.session_id]
        self._host.delete_prefix(f"unfinished/{record.session_id.hex()}")
        if (
            refusal is not None
            and self._host.read(_FIRST_SESSION_KEY) == record.session_id
            and not has_opened_sums
        ):
            self._host.delete_prefix(_FIRST_SESSION_KEY)
        self._host.write(f"outcome/{record.session_id.hex()}", outcome)
        self.save_record(record)

    def read_outcome(self, session_id: bytes) -> bytes | None:
        return self._host.read(f"outcome/{session_id.hex()}")

    def read_result(self, result_id: bytes) -> bytes | None:
        """Return the outcome of a session ID, or the `InstanceResult` of a consensus ID."""
        is_instance = len(result_id) == CONSENSUS_ID_SIZE
        return self._host.read(_get_instance_key(result_id)) if is_instance else self.read_outcome(result_id)

    def has_result(self, result_id: bytes) -> bool:
        if len(result_id) == CONSENSUS_ID_SIZE:
            return bool(self._host.list_keys(_get_instance_key(result_id)))
        return result_id not in self.unfinished and self.get_record(result_id) is not None

    def read_progress(self, session_id: bytes) -> SessionProgress | None:
        """Return the passes of an unfinished session, if it has any."""
        stored = self._host.read(f"progress/{session_id.hex()}")
        return msgspec.msgpack.decode(stored, type=SessionProgress) if stored else None

    def save_progress(self, progress: SessionProgress) -> None:
        self._host.write(f"progress/{progress.session_id.hex()}", encode(progress))

    def delete_finished_progress(self, running_ids: set[bytes]) -> None:
        """A running instance needs the progress of all its sessions to have the same ID after a restart."""
        for key in self._host.list_keys("progress/"):
            if bytes.fromhex(key.removeprefix("progress/")) not in running_ids | self.unfinished.keys():
                self._host.delete_prefix(key)

    def read_batch(self, number: int) -> BatchRecord:
        stored = self._host.read(f"batch/{number}")
        return msgspec.msgpack.decode(stored, type=BatchRecord) if stored else BatchRecord(number)

    def save_batch(self, batch: BatchRecord) -> None:
        self._host.write(f"batch/{batch.number}", encode(batch))
        if batch.instance_index and batch.number > self.certified_batch_number:
            self.certified_batch_number = batch.number
            self._host.write(_BATCH_NUMBER_KEY, b"%d" % batch.number)

    def get_batch_limit(self) -> int:
        """Return the first batch number that no honest organizer needs, even with one batch per session."""
        return self.certified_batch_number + 1 + max(len(self.unfinished), 1)

    def save_instance_result(self, result: InstanceResult) -> None:
        """Keep `result` for members that are behind, until its batch has only outcomes to offer."""
        self._host.write(_get_instance_key(result.certificate.consensus_id), encode(result))

    def delete_instance_results(self, batch: BatchRecord) -> None:
        """Keep those without a pass: no outcome tells a member with a late close that they are over."""
        for index in range(batch.instance_index):
            consensus_id = batch.key._replace(instance_index=index).compute_consensus_id(self._roster)
            stored = self.read_result(consensus_id)
            if stored and msgspec.msgpack.decode(stored, type=InstanceResult).has_openings:
                self._host.delete_prefix(_get_instance_key(consensus_id))

    def may_be_first_session(self, record: SessionRecord) -> bool:
        """Return whether no other known session has opened a sum or claims to be first.

        Two organizers can claim it at once. Members then agree that neither session is first. Nor is one
        beside an exact session, which may have taken the same data and would open a second sum without noise.
        """
        if self._roster.version > 1 or self._host.read(_FIRST_SESSION_KEY) not in (None, record.session_id):
            return False
        others = [other for other in self.unfinished.values() if other is not record]
        return (
            not any(other.close and other.close.is_first_session for other in others)
            and all(other.refusal for other in self._read_records("finished/"))
            and not any(self.get_spec(other).mode == "exact" for other in others)
        )

    def mark_first_session(self, session_id: bytes) -> None:
        if self._host.read(_FIRST_SESSION_KEY) is None:
            self._host.write(_FIRST_SESSION_KEY, session_id)

    def has_version1_lock(self, record: SessionRecord) -> bool:
        """Return whether a manifest of protocol version 1 may be final, which rules out a second one."""
        return self._host.read(f"{get_scratch_prefix(record.session_id)}manifest/certificate") is not None

    def erase_stale_scratch(self) -> None:
        """Erase the shares of instances that finished shortly before the process ended."""
        for key_id in {bytes.fromhex(key.split("/")[1]) for key in self._host.list_keys("scratch/")}:
            if len(key_id) == CONSENSUS_ID_SIZE:
                key = InstanceKey.from_consensus_id(key_id)
                is_stale = key < self.read_batch(key.batch_number).key
            else:
                is_stale = key_id not in self.unfinished
            if is_stale:
                self._host.delete_prefix(get_scratch_prefix(key_id))

    def _record_fork(self, record: SessionRecord) -> None:
        first = decode_announcement(self.read_encoded_announcement(record.organizer, record.sequence))
        for session_id in (first.compute_session_id(self._roster), record.session_id):
            if session_id not in self.forked_ids:
                self.forked_ids.append(session_id)
                self._host.write(f"forked/{record.organizer}/{session_id.hex()}", b"1")

    def _read_spec(self, announcement_key: str) -> SessionSpec:
        return decode_encoded_spec(decode_announcement(self._read_required(announcement_key)).encoded_spec)

    def _read_required(self, key: str) -> bytes:
        value = self._host.read(key)
        if value is None:
            raise KeyError(key)
        return value

    def _read_record(self, key: str) -> SessionRecord | None:
        stored = self._host.read(key)
        return msgspec.msgpack.decode(stored, type=SessionRecord) if stored else None

    def _read_records(self, prefix: str) -> list[SessionRecord]:
        return [record for key in self._host.list_keys(prefix) if (record := self._read_record(key))]


def _get_spec_key(encoded_spec: bytes) -> str:
    return f"announced-spec/{compute_digest('specification', encoded_spec).hex()}"


def _get_instance_key(consensus_id: bytes) -> str:
    return f"instance-result/{consensus_id.hex()}"
