"""A member's stored submissions, and the locks that prevent differencing.

Two exact sums over the same data whose counted sets differ by one member reveal that member. A submission
therefore locks its topic and period, and its data, until its session is refused or excludes this member.
"""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.protocol.frames import encode
from peermean.protocol.host import LOCK_PREFIX, Host
from peermean.protocol.registry import SessionRecord
from peermean.statistics.differencing import is_repeat, summarize_submission
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

_OVERRIDE_HINT = (
    "Two results over the same data can reveal a member's costs; pass allow_repeat to submit anyway"
)


class _Lock(msgspec.Struct, array_like=True):
    summary: bytes | None = None
    """None if the lock was restored from a result after the submission was lost."""
    allows_repeat: bool = False


class SubmissionStore:
    def __init__(self, host: Host) -> None:
        self._host = host

    def save_submission(
        self, record: SessionRecord, spec: SessionSpec, submission: Submission, allow_repeat: bool
    ) -> None:
        summary = summarize_submission(spec, submission)
        if not allow_repeat:
            self._check_locks(record, summary)
        self._host.write(_get_lock_key(record), encode(_Lock(summary, allow_repeat)))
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
        restored = (key for key in keys if (other := self._read_lock(key)) and other.summary is None)
        return next(map(_get_session_id, restored), None)

    def restore_lock(self, record: SessionRecord) -> None:
        """Lock the topic and period of a session that counts, or may count, a lost submission."""
        if self._host.read(_get_lock_key(record)) is None:
            self._host.write(_get_lock_key(record), encode(_Lock()))

    def release_lock(self, record: SessionRecord) -> None:
        self._host.delete_prefix(_get_lock_key(record))

    def _check_locks(self, record: SessionRecord, summary: bytes) -> None:
        own_key, period_prefix = _get_lock_key(record), _get_period_prefix(record)
        for key in self._host.list_keys(LOCK_PREFIX):
            if key == own_key:
                continue
            if key.startswith(period_prefix):
                raise ConflictError(
                    f"topic {record.topic!r} and period {record.period!r} already have a submission in "
                    f"session {_get_session_id(key)}. {_OVERRIDE_HINT}"
                )
            lock = self._read_lock(key)
            if lock is not None and lock.summary and is_repeat(summary, lock.summary):
                raise ConflictError(
                    f"the data mostly repeats the submission to session {_get_session_id(key)}. "
                    f"{_OVERRIDE_HINT}"
                )

    def _read_lock(self, key: str) -> _Lock | None:
        stored = self._host.read(key)
        return msgspec.msgpack.decode(stored, type=_Lock) if stored else None


def _get_period_prefix(record: SessionRecord) -> str:
    return f"{LOCK_PREFIX}{compute_digest('period', record.topic, record.period)[:12].hex()}/"


def _get_lock_key(record: SessionRecord) -> str:
    return _get_period_prefix(record) + record.session_id.hex()


def _get_session_id(lock_key: str) -> str:
    return lock_key.rpartition("/")[2]
