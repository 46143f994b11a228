"""The stored sessions of one member: announcements in order, their progress, and their outcomes."""

from functools import lru_cache

import msgspec

from peermean.membership.roster import Roster
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import Host
from peermean.protocol.sessions.announcement import Announcement, decode_announcement
from peermean.protocol.status import Observation
from peermean.statistics.spec import SessionSpec, decode_encoded_spec

MAX_UNFINISHED_SESSIONS = 256
"""Per organizer."""
MAX_FORKED_SESSIONS = 128
"""Per organizer. One that loses its disk, or cheats, can sign two announcements with one sequence number."""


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
    close_signature: bytes | None = None
    has_started: bool = False
    finished_at: float | None = None
    refusal: str | None = None
    observations: list[Observation] = []


def get_scratch_prefix(session_id: bytes) -> str:
    """Return the prefix of the keys, such as shares and votes, that are erased when the session ends."""
    return f"scratch/{session_id.hex()}/"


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
        self.forked_ids = [bytes.fromhex(key.rpartition("/")[2]) for key in host.list_keys("forked/")]
        # One request both parses and submits a file, and each step needs the decoded lane names.
        self._get_spec_by_key = lru_cache(maxsize=1)(self._read_spec)

    def get_spec(self, record: SessionRecord) -> SessionSpec:
        return self._get_spec_by_key(_get_announcement_key(record))

    def get_record(self, session_id: bytes) -> SessionRecord | None:
        return self.unfinished.get(session_id) or self._read_record(f"finished/{session_id.hex()}")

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

    def add_announcement(self, announcement: Announcement, spec: SessionSpec) -> SessionRecord:
        record = SessionRecord(
            announcement.compute_session_id(self._roster),
            announcement.organizer,
            announcement.sequence,
            spec.topic,
            spec.period,
            announced_at=self._host.get_unix_seconds(),
            closes_at=spec.closes_at,
            is_fork=announcement.sequence < self.announcement_counts.get(announcement.organizer, 0),
        )
        self.unfinished[record.session_id] = record
        self._host.write(_get_announcement_key(record), encode(announcement))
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
        record.finished_at = self._host.get_unix_seconds()
        record.refusal = refusal
        del self.unfinished[record.session_id]
        self._host.delete_prefix(f"unfinished/{record.session_id.hex()}")
        self._host.write(f"outcome/{record.session_id.hex()}", outcome)
        self.save_record(record)

    def read_outcome(self, session_id: bytes) -> bytes | None:
        return self._host.read(f"outcome/{session_id.hex()}")

    def erase_stale_scratch(self) -> None:
        """Erase the shares of sessions that finished shortly before the process ended."""
        for key_id in {key.split("/")[1] for key in self._host.list_keys("scratch/")}:
            if bytes.fromhex(key_id) not in self.unfinished:
                self._host.delete_prefix(get_scratch_prefix(bytes.fromhex(key_id)))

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
