"""A member's stored submissions, and the locks that prevent differencing.

Two exact sums over the same data whose counted sets differ by one member reveal that member. A submission
therefore locks its topic and period, and its data, until it is withdrawn, or its session is refused or
excludes this member.

| An earlier submission of either mode has | Exact session          | Protected session          |
|------------------------------------------|------------------------|----------------------------|
| The same topic and period                | Only with allow_repeat | Refused                    |
| The same data                            | Only with allow_repeat | Within the `exposure` budget |
| The same topic, in `min_period_hours`    | Refused                | Refused                    |

A standing input without rows is counted, so it locks its period like any other. `min_period_hours` after it
applies only to standing submissions, which would reveal it otherwise.

A later pass of a profit session follows the column of a protected one, except for `min_period_hours`.
"""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError, RepeatedDataError, UnavailableError
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.sessions.exposure import Charge, ExposureLedger, StandingRequest
from peermean.protocol.sessions.history import HISTORY_PREFIX
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.repeats import SUMMARY_PREFIX, RepeatSearch
from peermean.statistics.data_age import check_data_age
from peermean.statistics.names import normalize_name
from peermean.statistics.policy import check_policy
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.repeats.exposure_report import Exposure
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.statistics.validation import check_combination

_RECENT_PREFIX = f"{LOCK_PREFIX}recent/"
_SUBMISSION_PREFIX = "submission/"
_MIGRATED_KEY = "locks-normalized"
_WITHDRAWN = b"withdrawn"
_DISCARDED = b"discarded"
"""The submission follows it if the owner may still read it."""
_EMPTY = b"empty"
"""It precedes a submission without lanes, which is otherwise a withdrawal of version 0.1.0."""
_PERIOD_TOLERANCE = 0.01
"""Of `min_period_hours`. The announcements of a topic with that interval arrive with varying delays."""
_OVERRIDE_HINT = (
    "Two results over the same data can reveal a member's costs; pass allow_repeat to submit anyway"
)
_PROTECTED_PERIOD_HINT = (
    "A protected topic counts a member once in a period; a further session needs its own topic"
)


class _Lock(msgspec.Struct, array_like=True):
    revision: int = 0
    """The number of submissions. It is 0 if the lock was restored after the submission was lost."""
    allows_repeat: bool = False
    charge: Charge | None = None
    is_provisional: bool = False
    """Whether 0.4.0 has restored it for a skipped slot, whose outcome will confirm or release it."""
    is_unsettled: bool = False
    """Whether 0.4.0 has restored it without a decision, so the session's outcome may release it."""
    is_automatic: bool = False
    """Whether a standing rule made the submission. Releases up to 0.4.0 did not record that."""


class _RecentSubmission(msgspec.Struct, array_like=True):
    announced_at: float
    submitted_at: float
    is_placeholder: bool = False
    """Whether the submission is a standing one without rows."""


class Savepoint(msgspec.Struct, array_like=True, frozen=True):
    """What a member stores about its input to one session."""

    has_input: bool
    values: dict[str, bytes]

    def decode_submission(self) -> Submission | None:
        stored = (value for key, value in self.values.items() if key.startswith(_SUBMISSION_PREFIX))
        return _decode_submission(next(stored, None), includes_discarded=False)


class SubmissionStore:
    def __init__(self, host: Host, roster: Roster) -> None:
        self._host = host
        self._policy = roster.policy.session_policy
        self._member_count = roster.total_member_count
        self.repeats = RepeatSearch(host)
        self.exposure = ExposureLedger(host, self._policy.exposure_budget)

    def migrate_locks(self, registry: Registry) -> None:
        """Rebuild the locks of version 0.1.0, which did not normalize names, from the stored submissions."""
        if self._host.read(_MIGRATED_KEY) is not None:
            return
        for record in registry.list_records():
            period_digest = compute_digest("period", record.topic, record.period)[:12]
            old_key = f"{LOCK_PREFIX}{period_digest.hex()}/{record.session_id.hex()}"
            if (lock := self._read_lock(old_key)) is not None:
                self._host.delete_prefix(old_key)
                self._host.write(_get_lock_key(record), encode(lock))
                if (submission := self.read_submission(record)) is not None:
                    summary = summarize_submission(registry.get_spec(record), submission)
                    self._write_lock(record, summary, lock.allows_repeat)
        self._host.write(_MIGRATED_KEY, b"1")

    def migrate_recent_submissions(self) -> None:
        """Move those of version 0.2.0 under their topics, unless their locks have been released since."""
        for key in self._host.list_keys(_RECENT_PREFIX):
            if "/" not in (session_id := key.removeprefix(_RECENT_PREFIX)):
                topic, announced_at, submitted_at, _ = msgspec.msgpack.decode(self._host.read(key) or b"")
                new_key = _get_topic_prefix(topic) + session_id
                if self._host.list_keys(f"{SUMMARY_PREFIX}{session_id}/") and not self._host.read(new_key):
                    self._host.write(new_key, encode(_RecentSubmission(announced_at, submitted_at)))
                self._host.delete_prefix(key)

    def save_submission(
        self,
        record: SessionRecord,
        spec: SessionSpec,
        submission: Submission,
        allow_repeat: bool,
        is_dry_run: bool = False,
        standing: StandingRequest | None = None,
        unfetched_count: int = 0,
    ) -> Exposure | None:
        """Raise ConflictError if a lock forbids `submission`. Return its exposure in protected mode.

        With `standing`, the input is automatic, and ranks below every manual submission and withdrawal.
        """
        if standing is not None and not self.accepts_automatic_input(record):
            raise ConflictError("a standing submission cannot replace a manual submission or a withdrawal")
        is_pass_answer = standing is not None and standing.is_pass_answer
        if spec.later_pass is not None and not is_pass_answer:
            raise ConflictError(
                f"the session is a later pass, which your node answers from your input to session "
                f"{spec.later_pass.first_session}"
            )
        check_policy(spec, self._policy, self._member_count)
        check_combination(spec)
        check_data_age(spec.period, self._policy.min_data_age_days, self._host.get_unix_seconds())
        summary = standing.summary if standing else summarize_submission(spec, submission)
        is_exact = spec.mode == "exact" and not is_pass_answer
        if not (is_exact and allow_repeat):
            self._check_period(record, _OVERRIDE_HINT if is_exact else _PROTECTED_PERIOD_HINT)
        if not is_pass_answer:
            self._check_rate(record, is_standing=standing is not None)
        exposure = charge = None
        if not is_exact:
            replaced = (self._read_lock(_get_lock_key(record)) or _Lock()).charge
            assessment = self.exposure.assess_submission(record.topic, summary, replaced)
            upper_bound = assessment._replace(
                used_count=assessment.used_count + unfetched_count,
                standing_count=assessment.standing_count + unfetched_count,
            )
            if not allow_repeat:
                self.exposure.check_budget(upper_bound, standing)
            exposure = self.exposure.describe_exposure(upper_bound.used_count + 1)
            if not is_dry_run:
                self.exposure.refund_charge(replaced)
                charge = self.exposure.charge_submission(assessment, is_standing=standing is not None)
        elif not allow_repeat:
            self._check_data(record, summary)
        if not is_dry_run:
            self._write_lock(record, summary, allow_repeat and is_exact, charge, standing is not None)
            # A later roster version may set `min_period_hours`.
            recent = _RecentSubmission(record.announced_at, self._host.get_unix_seconds(), not summary)
            self._host.write(_get_recent_key(record), encode(recent))
            prefix = b"" if submission.present.any() else _EMPTY
            self._host.write(_get_submission_key(record), prefix + submission.to_bytes())
        return exposure

    def withdraw_submission(self, record: SessionRecord, keeps_lock: bool = False) -> None:
        if not keeps_lock:
            self.release_lock(record)
        self._host.write(_get_submission_key(record), _WITHDRAWN)

    def create_savepoint(self, record: SessionRecord) -> Savepoint:
        keys = [_get_submission_key(record), _get_lock_key(record), _get_recent_key(record)]
        keys += self._host.list_keys(_get_summary_prefix(record))
        values = {key: value for key in keys if (value := self._host.read(key)) is not None}
        return Savepoint(record.has_input, values)

    def restore_savepoint(self, record: SessionRecord, savepoint: Savepoint) -> None:
        """Undo the later requests. The earlier input still counts, so it is charged without any check."""
        self.release_lock(record)
        self._host.delete_prefix(_get_submission_key(record))
        record.has_input, summary = savepoint.has_input, b""
        for key, value in savepoint.values.items():
            self._host.write(key, value)
            if key.startswith(SUMMARY_PREFIX):
                summary = value
        if (lock := self._read_lock(_get_lock_key(record))) and lock.charge is not None:
            assessment = self.exposure.assess_submission(record.topic, summary, None)
            lock.charge = self.exposure.charge_submission(assessment, is_standing=lock.is_automatic)
            self._host.write(_get_lock_key(record), encode(lock))

    def is_withdrawn(self, record: SessionRecord) -> bool:
        return self._host.read(_get_submission_key(record)) == _WITHDRAWN

    def discard_stale_submission(self, record: SessionRecord, stays_readable: bool) -> None:
        """Keep the locks, because the session may already count this input or a later one."""
        key = _get_submission_key(record)
        stored = self._host.read(key) if stays_readable else None
        self._host.write(key, _DISCARDED + (stored or b""))
        record.has_input = False
        self._reset_placeholder(record)

    def is_discarded(self, record: SessionRecord) -> bool:
        stored = None if record.has_input else self._host.read(_get_submission_key(record))
        return stored is not None and stored.startswith(_DISCARDED)

    def is_damaged(self, record: SessionRecord) -> bool:
        return bool(self._host.list_lost_keys(_get_submission_key(record)))

    def has_owner_request(self, record: SessionRecord) -> bool:
        """Return whether the session has had a submission or a withdrawal, even one that is lost."""
        key = _get_submission_key(record)
        return bool(self._host.list_keys(key) or self._host.list_lost_keys(key))

    def accepts_automatic_input(self, record: SessionRecord) -> bool:
        """Return whether the session has had no request, or has an input that is known to be automatic."""
        if not self.has_owner_request(record):
            return True
        stored = self._host.read(_get_submission_key(record))
        if stored is None or stored.startswith((_WITHDRAWN, _DISCARDED)):
            return False
        lock = self._read_lock(_get_lock_key(record)) or _Lock()
        return lock.is_automatic or stored.startswith(_EMPTY)  # No manual input is without lanes.

    def get_manual_submission_time(self, record: SessionRecord) -> float | None:
        """Return the Unix time of the session's input, unless it has none or an automatic one."""
        if not record.has_input or self.accepts_automatic_input(record):
            return None
        if stored := self._host.read(_get_recent_key(record)):
            return msgspec.msgpack.decode(stored, type=_RecentSubmission).submitted_at
        return record.announced_at

    def read_submission(self, record: SessionRecord, includes_discarded: bool = False) -> Submission | None:
        return _decode_submission(self._host.read(_get_submission_key(record)), includes_discarded)

    def has_repeat_consent(self, record: SessionRecord) -> bool:
        """Return whether any submission to the topic and period of `record` was made with `allow_repeat`."""
        locks = map(self._read_lock, self._host.list_keys(_get_period_prefix(record)))
        return any(lock.allows_repeat for lock in locks if lock)

    def find_late_conflict(self, record: SessionRecord) -> str | None:
        """Return a session whose lock was restored after `record` got its submission, unless overridden."""
        return next(iter(self._list_late_locks(record)), None)

    def restore_lock(self, record: SessionRecord) -> None:
        """Lock the topic and period of a session that counts, or may count, a lost submission.

        A finished session is also charged to the exposure budget, so call this only once for it.
        """
        if not record.has_input:
            self._reset_placeholder(record)
        lock = self._read_lock(_get_lock_key(record))
        if lock is None or (lock.revision == 0 and lock != _Lock()):
            self._host.write(_get_lock_key(record), encode(_Lock()))
        # The session may count a later submission than a discarded one.
        if record.finished_at is not None and (not (lock and lock.revision) or self.is_discarded(record)):
            self.exposure.refund_charge(lock.charge if lock else None)
            self.exposure.record_lost_contribution(record.topic, record.closes_at)

    def release_lock(self, record: SessionRecord) -> None:
        lock_key = _get_lock_key(record)
        self.exposure.refund_charge((self._read_lock(lock_key) or _Lock()).charge)
        self._host.delete_prefix(lock_key)
        self._host.delete_prefix(_get_summary_prefix(record))
        self._host.delete_prefix(_get_recent_key(record))

    def _reset_placeholder(self, record: SessionRecord) -> None:
        """A lost request may have replaced the placeholder with rows."""
        if stored := self._host.read(key := _get_recent_key(record)):
            recent = msgspec.msgpack.decode(stored, type=_RecentSubmission)
            self._host.write(key, encode(msgspec.structs.replace(recent, is_placeholder=False)))

    def _write_lock(
        self,
        record: SessionRecord,
        summary: bytes,
        allow_repeat: bool,
        charge: Charge | None = None,
        is_automatic: bool = False,
    ) -> None:
        lock_key, summary_prefix = _get_lock_key(record), _get_summary_prefix(record)
        revision = (self._read_lock(lock_key) or _Lock()).revision + 1
        self._host.write(lock_key, encode(_Lock(revision, allow_repeat, charge, is_automatic=is_automatic)))
        # Other data gets another key, which the filters of all roster versions then load.
        self._host.delete_prefix(summary_prefix)
        self._host.write(summary_prefix + compute_digest("summary", summary)[:8].hex(), summary)

    def _check_period(self, record: SessionRecord, hint: str) -> None:
        locks = self._list_other_locks(record)
        for session_id, lock in locks.items():
            if not (lock.is_provisional or lock.is_unsettled):
                raise ConflictError(
                    f"topic {record.topic!r} and period {record.period!r} already have a submission in "
                    f"session {session_id}. {hint}"
                )
        if locks:
            raise UnavailableError(
                f"this node has yet to learn whether session {next(iter(locks))}, which has the same topic "
                "and period, counts it; retry"
            )

    def _list_other_locks(self, record: SessionRecord) -> dict[str, _Lock]:
        """Return the locks of the other sessions with the topic and period of `record`, by session ID."""
        keys = (
            key for key in self._host.list_keys(_get_period_prefix(record)) if key != _get_lock_key(record)
        )
        return {_get_session_id(key): lock for key in keys if (lock := self._read_lock(key))}

    def _list_late_locks(self, record: SessionRecord) -> dict[str, _Lock]:
        lock = self._read_lock(_get_lock_key(record))
        if lock is None or lock.allows_repeat or not record.has_input:
            return {}
        return {key: other for key, other in self._list_other_locks(record).items() if other.revision == 0}

    def _check_rate(self, record: SessionRecord, is_standing: bool) -> None:
        """The topic's latest expired submission stays stored, because the clock may be fast."""
        hours, expired = self._policy.min_period_hours, []
        for key in self._host.list_keys(_get_recent_prefix(record)) if hours else ():
            recent = msgspec.msgpack.decode(self._host.read(key) or b"", type=_RecentSubmission)
            session_id = key.rpartition("/")[2]
            is_near = abs(record.announced_at - recent.announced_at) < 3600 * hours * (1 - _PERIOD_TOLERANCE)
            is_binding = is_standing or not recent.is_placeholder
            if self._host.get_unix_seconds() - recent.submitted_at >= 3600 * hours:
                expired.append((recent.submitted_at, key))
            elif is_near and session_id != record.session_id.hex() and is_binding:
                raise ConflictError(
                    f"this node has submitted the same topic to session {session_id}, and the roster's "
                    f"policy sets min_period_hours to {hours:g}"
                )
        for _, key in sorted(expired)[:-1]:
            self._host.delete_prefix(key)

    def _check_data(self, record: SessionRecord, summary: bytes) -> None:
        if any(not key.startswith(HISTORY_PREFIX) for key in self._host.list_lost_keys(LOCK_PREFIX)):
            raise ConflictError(
                f"a lock is damaged on this node's disk, so the data may be a repeat. {_OVERRIDE_HINT}"
            )
        if key := self.repeats.find_repeat(record.session_id, summary):
            raise RepeatedDataError(
                f"the data mostly repeats the submission to session {_get_session_id(key)}. {_OVERRIDE_HINT}"
            )

    def _read_lock(self, key: str) -> _Lock | None:
        stored = self._host.read(key)
        return msgspec.msgpack.decode(stored, type=_Lock) if stored else None


def set_submission_aside(host: Host, session_id: bytes) -> None:
    """Keep the submission from counting. Its owner can still read it."""
    stored = host.read(key := _SUBMISSION_PREFIX + session_id.hex())
    if stored not in (None, _WITHDRAWN):
        host.write(key, _DISCARDED + (stored or b"").removeprefix(_DISCARDED))


def _decode_submission(stored: bytes | None, includes_discarded: bool) -> Submission | None:
    stored = stored or _WITHDRAWN
    if stored in (_WITHDRAWN, _DISCARDED) or (stored.startswith(_DISCARDED) and not includes_discarded):
        return None
    stored = stored.removeprefix(_DISCARDED)
    submission = Submission.from_bytes(stored.removeprefix(_EMPTY))
    return submission if stored.startswith(_EMPTY) or submission.present.any() else None


def _get_period_prefix(record: SessionRecord) -> str:
    return f"{LOCK_PREFIX}{record.compute_period_digest().hex()}/"


def _get_recent_prefix(record: SessionRecord) -> str:
    return _get_topic_prefix(record.topic)


def _get_recent_key(record: SessionRecord) -> str:
    return _get_recent_prefix(record) + record.session_id.hex()


def _get_topic_prefix(topic: str) -> str:
    return f"{_RECENT_PREFIX}{compute_digest('topic', normalize_name(topic))[:12].hex()}/"


def _get_submission_key(record: SessionRecord) -> str:
    return _SUBMISSION_PREFIX + record.session_id.hex()


def _get_lock_key(record: SessionRecord) -> str:
    return _get_period_prefix(record) + record.session_id.hex()


def _get_summary_prefix(record: SessionRecord) -> str:
    return f"{SUMMARY_PREFIX}{record.session_id.hex()}/"


def _get_session_id(key: str) -> str:
    """Return the session of the lock or summary with `key`."""
    return key.split("/")[2]
