"""A member's stored submissions, and the locks that prevent differencing.

Two exact sums over the same data whose counted sets differ by one member reveal that member. A submission
therefore locks its topic and period, and its data, until its session is refused or excludes this member.
"""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.sessions.registry import SessionRecord
from peermean.statistics.differencing import RepeatFilter, is_repeat, summarize_submission
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

_SUMMARY_PREFIX = f"{LOCK_PREFIX}summary/"
_OVERRIDE_HINT = (
    "Two results over the same data can reveal a member's costs; pass allow_repeat to submit anyway"
)


class _Lock(msgspec.Struct, array_like=True):
    revision: int = 0
    """The number of submissions. It is 0 if the lock was restored after the submission was lost."""
    allows_repeat: bool = False


class SubmissionStore:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._repeat_filter = RepeatFilter()

    def check_locks(
        self, record: SessionRecord, spec: SessionSpec, submission: Submission, allow_repeat: bool
    ) -> bytes:
        """Raise ConflictError if a lock forbids `submission`. Return the summary that would lock its data."""
        summary = summarize_submission(spec, submission)
        if not allow_repeat:
            self._check_period(record)
            self._check_data(record, summary)
        return summary

    def save_submission(
        self, record: SessionRecord, spec: SessionSpec, submission: Submission, allow_repeat: bool
    ) -> None:
        summary = self.check_locks(record, spec, submission, allow_repeat)
        lock_key, summary_prefix = _get_lock_key(record), _get_summary_prefix(record)
        revision = (self._read_lock(lock_key) or _Lock()).revision + 1
        self._host.write(lock_key, encode(_Lock(revision, allow_repeat)))
        # A correction gets a new key, which the filters of all roster versions then load.
        self._host.delete_prefix(summary_prefix)
        self._host.write(f"{summary_prefix}{revision}", summary)
        self._host.write(f"submission/{record.session_id.hex()}", submission.to_bytes())

    def read_submission(self, record: SessionRecord) -> Submission | None:
        stored = self._host.read(f"submission/{record.session_id.hex()}")
        return Submission.from_bytes(stored) if stored else None

    def find_late_conflict(self, record: SessionRecord) -> str | None:
        """Return a session whose lock was restored after `record` got its submission, unless overridden."""
        lock = self._read_lock(_get_lock_key(record))
        if lock is None or lock.allows_repeat:
            return None
        keys = self._host.list_keys(_get_period_prefix(record))
        restored = (key for key in keys if (other := self._read_lock(key)) and other.revision == 0)
        return next(map(_get_session_id, restored), None)

    def restore_lock(self, record: SessionRecord) -> None:
        """Lock the topic and period of a session that counts, or may count, a lost submission."""
        if self._host.read(_get_lock_key(record)) is None:
            self._host.write(_get_lock_key(record), encode(_Lock()))

    def release_lock(self, record: SessionRecord) -> None:
        self._host.delete_prefix(_get_lock_key(record))
        self._host.delete_prefix(_get_summary_prefix(record))

    def _check_period(self, record: SessionRecord) -> None:
        for session_id in map(_get_session_id, self._host.list_keys(_get_period_prefix(record))):
            if session_id != record.session_id.hex():
                raise ConflictError(
                    f"topic {record.topic!r} and period {record.period!r} already have a submission in "
                    f"session {session_id}. {_OVERRIDE_HINT}"
                )

    def _check_data(self, record: SessionRecord, summary: bytes) -> None:
        if self._host.list_lost_keys(LOCK_PREFIX):
            raise ConflictError(
                f"a lock is damaged on this node's disk, so the data may be a repeat. {_OVERRIDE_HINT}"
            )
        repeat_filter = self._repeat_filter
        for key in sorted(set(self._host.list_keys(_SUMMARY_PREFIX)).difference(repeat_filter.summary_keys)):
            repeat_filter.add_summary(key, self._host.read(key) or b"")
        for key in repeat_filter.find_candidates(summary):
            session_id, earlier_summary = _get_session_id(key), self._host.read(key)
            if (
                session_id != record.session_id.hex()
                and earlier_summary
                and is_repeat(summary, earlier_summary)
            ):
                raise ConflictError(
                    f"the data mostly repeats the submission to session {session_id}. {_OVERRIDE_HINT}"
                )

    def _read_lock(self, key: str) -> _Lock | None:
        stored = self._host.read(key)
        return msgspec.msgpack.decode(stored, type=_Lock) if stored else None


def _get_period_prefix(record: SessionRecord) -> str:
    return f"{LOCK_PREFIX}{compute_digest('period', record.topic, record.period)[:12].hex()}/"


def _get_lock_key(record: SessionRecord) -> str:
    return _get_period_prefix(record) + record.session_id.hex()


def _get_summary_prefix(record: SessionRecord) -> str:
    return f"{_SUMMARY_PREFIX}{record.session_id.hex()}/"


def _get_session_id(key: str) -> str:
    """Return the session of the lock or summary with `key`."""
    return key.split("/")[2]
