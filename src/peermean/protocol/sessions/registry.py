"""The stored sessions of one member: their announcements and records."""

import math
from collections import Counter
from collections.abc import Callable, Collection
from functools import lru_cache, partial

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import Close, JointClose, encode
from peermean.protocol.core.host import Host
from peermean.protocol.services import MAX_OBSERVATIONS
from peermean.protocol.sessions.announcement import Announcement, decode_announcement
from peermean.protocol.sessions.history import compute_topic_digest
from peermean.protocol.sessions.skipped import SkippedSequences
from peermean.protocol.status import Observation, RequestKind
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import SessionSpec, decode_encoded_spec, is_same_spec
from peermean.statistics.validation import count_sums

PERIOD_DIGEST_SIZE = 12
_INVALID_PREFIX = "invalid-announcement/"
MAX_UNFINISHED_SESSIONS = 256
"""Per organizer. A member admits twice as many while it lacks a consumed one. Invalid ones count too."""
MAX_UNFINISHED_SUMS = 2_000_000
"""Per organizer, so that none can block another. It bounds the shares that each holder stores."""
MAX_FORKED_SESSIONS = 128
"""Per organizer. One that loses its disk, or cheats, can sign two announcements with one sequence number."""


class OwnerRequest(msgspec.Struct, array_like=True, frozen=True):
    """Describes a submission or withdrawal. `number` counts those to its session."""

    number: int
    kind: RequestKind
    is_standing: bool
    file_name: str | None
    requested_at: float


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
    is_backfilled: bool = False
    """Whether this member had skipped the sequence number."""
    is_owner_announcement: bool = False
    """Whether the owner has announced it on this disk, and not somebody with a stolen key."""
    has_input: bool = False
    is_outdated: bool = False
    """Whether a version 1 specification arrived after this node's upgrade. It then takes no input."""
    announced_history_id: bytes = b""
    """The topic's newest history when the announcement arrived."""
    is_closed: bool = False
    """Whether this member has verified a close, or has other proof that the submissions have ended."""
    signed_close: Close | JointClose | None = None
    signed_cancellation: Close | None = None
    is_half_opened: bool = False
    """Whether an earlier protocol version may have opened or cancelled it; see `migration`."""
    denial: bytes = b""
    """This member's; see `outcome_poll`."""
    sum_count: int = 0
    """Its separately opened sums, or 0 if an earlier release has stored it."""
    early_submitter: str | None = None
    """The member whose request had it admitted while an earlier session of its topic had no result."""
    slot_number: int | None = None
    """The slot that consumed it, once its outcome is stored."""
    finished_at: float | None = None
    refusal: str | None = None
    observations: list[Observation] = []
    is_counted: bool | None = None
    exclusion_reason: str | None = None
    may_have_lost_input: bool = False
    """Whether it was refused as lost, and may have had an input of this member that the disk lacks."""
    is_lost_input_current: bool = False
    """Whether it was refused as lost after its holders had confirmed that no request follows this disk's."""
    is_request_superseded: bool = False
    """Whether it ended after its holders had shown a request of this member that the disk lacks."""
    lost_at: float | None = None
    """For an own session with `closes_at`: since when it awaits loss confirmations, if it was open then."""
    earliest_close_at: float = 0.0
    """The end of the policy's `min_open_hours`, which count from `announced_at`."""
    latest_request: OwnerRequest | None = None
    """Release 0.6.0 drops this field and the next two with each request, so they never outlive one."""
    request_failure: str | None = None
    """The name of the `WriteResult` with which `latest_request` has ended, if it cannot count."""
    input_request: OwnerRequest | None = None
    """The request that has stored the current submission or withdrawal."""

    @property
    def is_open(self) -> bool:
        return not self.is_closed and self.signed_cancellation is None and self.finished_at is None

    def is_past_deadline(self, unix_seconds: float) -> bool:
        """One clock may be wrong, so this permits nothing irreversible."""
        return self.closes_at is not None and max(self.closes_at, self.earliest_close_at) <= unix_seconds

    def compute_period_digest(self) -> bytes:
        return compute_period_digest(self.topic, self.period)

    def add_observations(self, observations: list[Observation]) -> None:
        self.observations = list(dict.fromkeys([*self.observations, *observations]))[:MAX_OBSERVATIONS]


def get_announcement_key(record: SessionRecord) -> str:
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
        self.stored_open_ids = {record.session_id for record in records if record.is_open}
        """The sessions that a crash would leave open. A close removes one only once it is durable."""
        self.skipped = SkippedSequences(host)
        self.checked_periods: set[bytes] = set()
        """The digests of the periods of which no session is skipped; see `backfill`."""
        self.may_lack_counted_session: Callable[[], bool] = bool
        """Whether a fork may hide a session that counted a lost input; see `backfill`."""
        self.attested_ids: set[bytes] = set()
        """The sessions that most neighbors list as forks, or F + 1 in a period check. No limit applies."""
        self.unfetched_result_counts: Counter[bytes] = Counter()
        self._last_announced_at = 0.0
        self._fork_counts = Counter(int(key.split("/")[1]) for key in host.list_keys("forked/"))
        self.forked_ids = [bytes.fromhex(key.rpartition("/")[2]) for key in host.list_keys("forked/")]
        self._invalid_ids: dict[int, dict[int, bytes]] = {organizer: {} for organizer in roster.organizers}
        """Per organizer and sequence number, the ID of the stored announcement if that is invalid."""
        for key in host.list_keys(_INVALID_PREFIX):
            _, organizer, sequence, session_id = key.split("/")
            self._invalid_ids[int(organizer)][int(sequence)] = bytes.fromhex(session_id)
        # One request both parses and submits a file, and each step needs the decoded lane names.
        self._get_spec_by_key = lru_cache(maxsize=1)(self._read_spec)

    def get_spec(self, record: SessionRecord) -> SessionSpec:
        return self._get_spec_by_key(get_announcement_key(record))

    def get_record(self, session_id: bytes) -> SessionRecord | None:
        return self.unfinished.get(session_id) or self._read_record(f"finished/{session_id.hex()}")

    def read_required_record(self, session_id: bytes) -> SessionRecord:
        record = self.get_record(session_id)
        if record is None:
            raise KeyError(session_id.hex())
        return record

    def find_own_session(self, own_index: int, spec: SessionSpec) -> SessionRecord | None:
        """Return the latest session of this member with the decoded `spec`, unless refused or cancelled."""
        session_ids = self.list_period_sessions(compute_period_digest(spec.topic, spec.period))
        records = sorted(map(self.read_required_record, session_ids), key=lambda record: -record.sequence)
        own_records = (
            item
            for item in records
            if item.organizer == own_index
            and item.refusal is None
            and (item.signed_cancellation is None or item.finished_at is not None)
        )
        return next((item for item in own_records if is_same_spec(self.get_spec(item), spec)), None)

    def list_records(self) -> list[SessionRecord]:
        records = [*self._read_records("finished/"), *self.unfinished.values()]
        return sorted(records, key=lambda record: record.announced_at)

    def list_finished_ids(self) -> list[bytes]:
        return [bytes.fromhex(key.removeprefix("finished/")) for key in self._host.list_keys("finished/")]

    def save_record(self, record: SessionRecord) -> None:
        state = "unfinished" if record.finished_at is None else "finished"
        self._host.write(f"{state}/{record.session_id.hex()}", encode(record))
        if record.is_open:
            self.stored_open_ids.add(record.session_id)
        elif record.session_id in self.stored_open_ids:
            self._host.call_when_durable(partial(self.stored_open_ids.discard, record.session_id))

    def mark_closed(self, session_id: bytes) -> None:
        if (record := self.unfinished.get(session_id)) and not record.is_closed:
            record.is_closed = True
            self.save_record(record)

    def mark_half_opened(self, session_id: bytes) -> None:
        if (record := self.unfinished.get(session_id)) and not record.is_half_opened:
            record.is_half_opened, record.signed_cancellation = True, None
            self.save_record(record)

    def is_finished(self, session_id: bytes) -> bool:
        return session_id not in self.unfinished and self.get_record(session_id) is not None

    def needs_period_checks(self) -> bool:
        return bool(self.skipped) or self.may_lack_counted_session()

    def is_period_checked(self, record: SessionRecord) -> bool:
        return not self.needs_period_checks() or record.compute_period_digest() in self.checked_periods

    def list_period_sessions(self, period_digest: bytes) -> list[bytes]:
        keys = self._host.list_keys(f"period/{period_digest.hex()}/")
        return [bytes.fromhex(key.rpartition("/")[2]) for key in keys] + [
            key for key, item in self.unfinished.items() if item.compute_period_digest() == period_digest
        ]

    def index_finished_periods(self) -> None:
        """Add the sessions that a release before 0.3.0 finished to `list_period_sessions`."""
        indexed_ids = {key.rpartition("/")[2] for key in self._host.list_keys("period/")}
        for key in self._host.list_keys("finished/"):
            if key.rpartition("/")[2] not in indexed_ids and (record := self._read_record(key)):
                self._host.write(_get_period_key(record), b"")

    def read_result_count(self, topic_digest: bytes) -> int:
        return int(self._host.read(f"result-count/{topic_digest.hex()}") or 0)

    def count_unfetched_results(self, record: SessionRecord) -> int:
        """Return how many results of the session's topic may have a lost contribution that is not charged."""
        return max(0, self.unfetched_result_counts[compute_topic_digest(record.topic)]) if self.skipped else 0

    def skip_announcements(self, organizer: int, stop: int) -> None:
        start = self.announcement_counts.get(organizer, 0)
        previous_seconds = self._last_announced_at or self._host.get_unix_seconds()
        self._last_announced_at = self.skipped.add_range(organizer, start, stop, previous_seconds)
        self.checked_periods.clear()
        self._set_announcement_count(organizer, stop)

    def count_unfinished_backfill(self, organizer: int) -> int:
        return sum(item.is_backfilled and item.organizer == organizer for item in self.unfinished.values())

    def list_unfinished_sequences(self) -> list[tuple[int, int]]:
        """Return the organizer and sequence number of each unfinished session and invalid announcement."""
        return [
            *((record.organizer, record.sequence) for record in self.unfinished.values()),
            *((organizer, number) for organizer, numbers in self._invalid_ids.items() for number in numbers),
        ]

    def list_other_forks(self, record: SessionRecord) -> list[SessionRecord]:
        """Return the other sessions with the organizer and sequence number of `record`."""
        others = filter(None, map(self.get_record, set(self.forked_ids) - {record.session_id}))
        return [
            item for item in others if (item.organizer, item.sequence) == (record.organizer, record.sequence)
        ]

    def is_below_session_limit(self, organizer: int, is_session_missing: bool = False) -> bool:
        return self.count_free_sessions(organizer, is_session_missing) > 0

    def count_free_sums(self, organizer: int) -> int:
        records = (record for record in self.unfinished.values() if record.organizer == organizer)
        return MAX_UNFINISHED_SUMS - sum(record.sum_count for record in records)

    def count_free_sessions(self, organizer: int, is_session_missing: bool = False) -> int:
        """Return how many further announcements of `organizer` are within its limit."""
        count = len(self._list_limited_sequences(organizer))
        return MAX_UNFINISHED_SESSIONS * (1 + is_session_missing) - count - len(self._invalid_ids[organizer])

    def is_filled_by_pending(self, organizer: int, consumed_sequences: list[range]) -> bool:
        """Return whether the organizer is at its limit without the sessions that a slot has consumed.

        Beyond the limit of forks, a consumed sequence number may have a session here that never ends.
        """
        sequences = self._list_limited_sequences(organizer)
        if not self.is_below_fork_limit(organizer):
            consumed_sequences = []
        count = sum(not any(sequence in item for item in consumed_sequences) for sequence in sequences)
        return count + len(self._invalid_ids[organizer]) >= MAX_UNFINISHED_SESSIONS

    def list_invalid_sequences(self) -> list[tuple[int, int]]:
        """Return the organizer and the sequence number of each stored announcement that is invalid."""
        return [(organizer, sequence) for organizer, ids in self._invalid_ids.items() for sequence in ids]

    def collect_invalid_ids(self) -> set[bytes]:
        return {session_id for ids in self._invalid_ids.values() for session_id in ids.values()}

    def is_below_fork_limit(self, organizer: int) -> bool:
        return self._fork_counts[organizer] + 2 <= MAX_FORKED_SESSIONS

    def can_add(
        self, announcement: Announcement, missing_ids: Collection[bytes], is_consumed_missing: bool
    ) -> bool:
        """Return whether `announcement` is its organizer's next, a skipped one or a new fork, within limits.

        Its organizer must be one of the roster.
        `missing_ids` are sessions without which this member cannot run a decided slot.
        """
        organizer = announcement.organizer
        count = self.announcement_counts.get(organizer, 0)
        if not 0 <= announcement.sequence < count:
            return announcement.sequence == count and self.is_below_session_limit(
                organizer, is_consumed_missing or bool(missing_ids)
            )
        session_id = announcement.compute_session_id(self._roster)
        if invalid_id := self._invalid_ids[organizer].get(announcement.sequence):
            return session_id != invalid_id
        if session_id in self.attested_ids:
            return self.get_record(session_id) is None
        if self.skipped.find_range(organizer, announcement.sequence):
            return (
                session_id in missing_ids
                or self.count_unfinished_backfill(organizer) < MAX_UNFINISHED_SESSIONS
            )
        return self.get_record(session_id) is None and (
            session_id in missing_ids or self.is_below_fork_limit(organizer)
        )

    def add_announcement(
        self, announcement: Announcement, spec: SessionSpec, history_id: bytes
    ) -> SessionRecord:
        record = SessionRecord(
            announcement.compute_session_id(self._roster),
            announcement.organizer,
            announcement.sequence,
            spec.topic,
            spec.period,
            announced_at=self._host.get_unix_seconds(),
            closes_at=spec.closes_at,
            sum_count=count_sums(spec, self._roster.total_member_count),
            is_outdated=spec.encoding_version == 1,
            announced_history_id=history_id,
            is_fork=announcement.sequence < self.announcement_counts.get(announcement.organizer, 0),
        )
        if self._invalid_ids[record.organizer].pop(record.sequence, None):
            self._host.delete_prefix(f"{_INVALID_PREFIX}{record.organizer}/{record.sequence}/")
            record.is_fork = False
        if skipped_range := self.skipped.find_range(record.organizer, record.sequence):
            self.skipped.remove_sequence(skipped_range, record.sequence)
            record.announced_at = skipped_range.get_announcement_time(record.sequence)
            record.is_fork, record.is_backfilled = False, True
        else:
            if 0 < self._last_announced_at - record.announced_at < 1:  # The end of a skipped range.
                record.announced_at = self._last_announced_at
            self._last_announced_at = math.nextafter(record.announced_at, math.inf)
        self.unfinished[record.session_id] = record
        self._host.write(get_announcement_key(record), encode(announcement))
        if record.is_fork:
            self._record_fork(record)
        elif record.sequence == self.announcement_counts.get(record.organizer, 0):
            self._set_announcement_count(record.organizer, record.sequence + 1)
        self.save_record(record)
        return record

    def add_invalid_announcement(self, announcement: Announcement) -> None:
        """Store the organizer's next announcement without a session. A valid fork replaces it."""
        organizer, sequence = announcement.organizer, announcement.sequence
        session_id = self._invalid_ids[organizer][sequence] = announcement.compute_session_id(self._roster)
        self._host.write(f"{_INVALID_PREFIX}{organizer}/{sequence}/{session_id.hex()}", b"")
        self._host.write(f"announcement/{organizer}/{sequence}", encode(announcement))
        self._set_announcement_count(organizer, sequence + 1)

    def read_encoded_announcement(self, organizer: int, sequence: int) -> bytes:
        return self._read_required(f"announcement/{organizer}/{sequence}")

    def read_announcement(self, record: SessionRecord) -> Announcement:
        return decode_announcement(self._read_required(get_announcement_key(record)))

    def finish_session(self, record: SessionRecord, refusal: str | None) -> None:
        record.finished_at = self._host.get_unix_seconds()
        record.refusal = refusal
        del self.unfinished[record.session_id]
        self._host.delete_prefix(f"unfinished/{record.session_id.hex()}")
        self._host.write(_get_period_key(record), b"")
        if refusal is None and record.slot_number is not None:
            topic_digest = compute_topic_digest(record.topic)
            self._host.write(
                f"result-count/{topic_digest.hex()}", b"%d" % (self.read_result_count(topic_digest) + 1)
            )
            if record.is_backfilled and topic_digest in self.unfetched_result_counts:
                self.unfetched_result_counts[topic_digest] -= 1
        self.save_record(record)

    def _list_limited_sequences(self, organizer: int) -> list[int]:
        """Both sessions of a fork are exempt from the limit, because members receive them in either order."""
        forked_ids = set(self.forked_ids)
        return [
            record.sequence
            for session_id, record in self.unfinished.items()
            if record.organizer == organizer
            and not (record.is_fork or record.is_backfilled or session_id in forked_ids)
        ]

    def _set_announcement_count(self, organizer: int, count: int) -> None:
        self.announcement_counts[organizer] = count
        self._host.write("announcement-counts", encode(self.announcement_counts))

    def _record_fork(self, record: SessionRecord) -> None:
        first = decode_announcement(self.read_encoded_announcement(record.organizer, record.sequence))
        for session_id in (first.compute_session_id(self._roster), record.session_id):
            if (
                session_id not in self.forked_ids
                and self._fork_counts[record.organizer] < MAX_FORKED_SESSIONS
            ):
                self._fork_counts[record.organizer] += 1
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


@lru_cache(maxsize=1024)
def compute_period_digest(topic: str, period: str) -> bytes:
    return compute_digest("normalized period", normalize_name(topic), normalize_name(period))[
        :PERIOD_DIGEST_SIZE
    ]


def _get_period_key(record: SessionRecord) -> str:
    return f"period/{record.compute_period_digest().hex()}/{record.session_id.hex()}"
