"""The locks that prevent differencing. No other module reads or writes their keys, except for `migration`.

Two exact sums over the same data whose counted sets differ by one member reveal that member. A submission
therefore locks its topic and period, and its data, and is charged to the `exposure` budget.

| An earlier submission of either mode has | Exact session          | Protected session            |
|------------------------------------------|------------------------|------------------------------|
| The same topic and period                | Only with allow_repeat | Refused                      |
| The same data                            | Only with allow_repeat | Within the `exposure` budget |
| The same topic, in `min_period_hours`    | Refused                | Refused                      |

A standing input without rows is counted, so it locks its period like any other. `min_period_hours` after it
applies only to standing submissions, which would reveal it otherwise.

Until a correction is committed, the data that it replaces can still count, and stays locked and charged.

A later pass of a profit session follows the column of a protected one, except for `min_period_hours`.

| Event                                                               | Method         | The session's lock |
|---------------------------------------------------------------------|----------------|--------------------|
| A submission is stored                                              | `acquire_lock` | Held               |
| A request cannot count                                              | `revert_lock`  | As before it       |
| A register, a manifest or a neighbor shows an input on a lost disk  | `restore_lock` | Held               |
| The session's registers have a withdrawal, or no input              | `release_lock` | Released           |
| The outcome counts this member, or its sums may have been opened    | `settle_lock`  | Held for good      |
| Any other outcome                                                   | `settle_lock`  | Released           |
"""

from collections.abc import Callable, Iterable, Mapping

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError, RepeatedDataError, UnavailableError
from peermean.membership.policy import SessionPolicy
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.sessions.exposure import Charge, ExposureLedger, StandingRequest
from peermean.protocol.sessions.history import HISTORY_PREFIX
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sessions.repeats import SUMMARY_PREFIX, RepeatSearch
from peermean.statistics.names import normalize_name
from peermean.statistics.repeats.differencing import is_repeat
from peermean.statistics.repeats.exposure_report import Exposure
from peermean.statistics.spec import SessionSpec

RECENT_PREFIX = f"{LOCK_PREFIX}recent/"
_REPLACED_PREFIX = f"{LOCK_PREFIX}replaced-summary/"
_PERIOD_TOLERANCE = 0.01
"""Of `min_period_hours`. The announcements of a topic with that interval arrive with varying delays."""
_OVERRIDE_HINT = (
    "Two results over the same data can reveal a member's costs; pass allow_repeat to submit anyway"
)
_PROTECTED_PERIOD_HINT = (
    "A protected topic counts a member once in a period; a further session needs its own topic"
)


class PeriodLock(msgspec.Struct, array_like=True):
    revision: int = 0
    """The number of submissions. It is 0 if the lock was restored after the submission was lost."""
    allows_repeat: bool = False
    charge: Charge | None = None
    is_provisional: bool = False
    """Whether 0.4.0 has restored it for a skipped slot, whose outcome will confirm or release it."""
    is_unsettled: bool = False
    """Whether 0.4.0 has restored it without a decision, so the session's outcome may release it."""
    is_automatic: bool = False
    """Whether a standing rule made the submission."""

    def __post_init__(self) -> None:
        """Release 0.4.0 recorded the origin only in the charge, which an exact session lacks."""
        self.is_automatic |= self.charge is not None and self.charge.use.is_standing


class RecentSubmission(msgspec.Struct, array_like=True):
    announced_at: float
    submitted_at: float
    is_placeholder: bool = False
    """Whether the submission is a standing one without rows."""


class PeriodLocks:
    """`is_discarded` returns whether the disk check has discarded a session's stored submission."""

    def __init__(
        self, host: Host, policy: SessionPolicy, is_discarded: Callable[[SessionRecord], bool]
    ) -> None:
        self._host = host
        self._policy = policy
        self._is_discarded = is_discarded
        self.repeats = RepeatSearch(host)
        self.exposure = ExposureLedger(host, policy.exposure_budget)

    def acquire_lock(
        self,
        record: SessionRecord,
        spec: SessionSpec,
        summary: bytes,
        allow_repeat: bool,
        is_dry_run: bool,
        standing: StandingRequest | None,
        unfetched_count: int,
    ) -> Exposure | None:
        """Raise ConflictError if another lock forbids it. Return the exposure in protected mode."""
        is_pass_answer = standing is not None and standing.is_pass_answer
        is_exact = spec.mode == "exact" and not is_pass_answer
        if not (is_exact and allow_repeat):
            self._check_period(record, _OVERRIDE_HINT if is_exact else _PROTECTED_PERIOD_HINT)
        if not is_pass_answer:
            self._check_rate(record, is_standing=standing is not None)
        exposure = charge = None
        if not is_exact:
            replaced = self.get_lock(record).charge
            assessment = self.exposure.assess_submission(record.topic, summary, replaced)
            uncharged_count = unfetched_count + len(self._find_replaced_repeats(record, summary))
            upper_bound = assessment._replace(
                used_count=assessment.used_count + uncharged_count,
                standing_count=assessment.standing_count + uncharged_count,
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
            self.write_lock(record, summary, allow_repeat and is_exact, charge, standing is not None)
            # A later roster version may set `min_period_hours`.
            recent = RecentSubmission(record.announced_at, self._host.get_unix_seconds(), not summary)
            self._host.write(_get_recent_key(record), encode(recent))
        return exposure

    def write_lock(
        self,
        record: SessionRecord,
        summary: bytes,
        allow_repeat: bool,
        charge: Charge | None = None,
        is_automatic: bool = False,
    ) -> None:
        """Store the lock of a submission with `summary`, without any check."""
        lock = PeriodLock(self.get_lock(record).revision + 1, allow_repeat, charge, is_automatic=is_automatic)
        self._host.write(get_lock_key(record), encode(lock))
        # Other data gets another key, which the filters of all roster versions then load.
        self._host.delete_prefix(summary_prefix := _get_summary_prefix(record))
        self._host.write(summary_prefix + compute_digest("summary", summary)[:8].hex(), summary)

    def list_keys(self, record: SessionRecord) -> list[str]:
        """Return the keys whose values `revert_lock` needs."""
        summary_keys = self._host.list_keys(_get_summary_prefix(record))
        return [get_lock_key(record), _get_recent_key(record), *summary_keys]

    def retain_replaced_summaries(self, session_id: bytes, snapshots: Iterable[Mapping[str, bytes]]) -> None:
        """`snapshots` has the values of `list_keys` for each earlier input that can still count."""
        summaries = {
            _REPLACED_PREFIX + key.removeprefix(SUMMARY_PREFIX): value
            for values in snapshots
            for key, value in values.items()
            if key.startswith(SUMMARY_PREFIX)
        }
        prefix = f"{_REPLACED_PREFIX}{session_id.hex()}/"
        if set(self._host.list_keys(prefix)) != summaries.keys() or self._host.list_lost_keys(prefix):
            self._host.delete_prefix(prefix)
            for key, summary in summaries.items():
                self._host.write(key, summary)

    def list_replacing_sessions(self) -> list[bytes]:
        """Return the sessions of all roster versions for which `retain_replaced_summaries` has any."""
        return [bytes.fromhex(_get_session_id(key)) for key in self._host.list_keys(_REPLACED_PREFIX)]

    def revert_lock(self, record: SessionRecord, values: Mapping[str, bytes]) -> None:
        """The input that had `values` still counts, so it is charged without any check."""
        self.release_lock(record)
        summary = b""
        for key, value in values.items():
            self._host.write(key, value)
            if key.startswith(SUMMARY_PREFIX):
                summary = value
        if (lock := self.get_lock(record)).charge is not None:
            assessment = self.exposure.assess_submission(record.topic, summary, None)
            lock.charge = self.exposure.charge_submission(assessment, is_standing=lock.is_automatic)
            self._host.write(get_lock_key(record), encode(lock))

    def restore_lock(self, record: SessionRecord) -> None:
        """Lock the topic and period of a session that may count a lost submission. It is idempotent."""
        if not record.has_input:
            self.reset_placeholder(record)
        lock = read_lock(self._host, get_lock_key(record))
        if lock is None or (lock.revision == 0 and lock != PeriodLock()):
            self._host.write(get_lock_key(record), encode(PeriodLock()))

    def release_lock(self, record: SessionRecord) -> None:
        self.exposure.refund_charge(self.get_lock(record).charge)
        self._host.delete_prefix(get_lock_key(record))
        self._host.delete_prefix(_get_summary_prefix(record))
        self._host.delete_prefix(_get_recent_key(record))

    def settle_lock(self, record: SessionRecord, is_counted: bool, is_half_opened: bool = False) -> None:
        """Apply the session's outcome. It charges a lost contribution, so call it only once."""
        if not (is_counted or is_half_opened):
            self.release_lock(record)
            return
        lock = self.get_lock(record)
        self.restore_lock(record)
        # The session may count a later submission than a discarded one.
        if is_counted and (lock.revision == 0 or self._is_discarded(record)):
            self.exposure.refund_charge(lock.charge)
            self.exposure.record_lost_contribution(record.topic, record.closes_at)

    def reset_placeholder(self, record: SessionRecord) -> None:
        """A lost request may have replaced the placeholder with rows."""
        if stored := self._host.read(key := _get_recent_key(record)):
            recent = msgspec.msgpack.decode(stored, type=RecentSubmission)
            self._host.write(key, encode(msgspec.structs.replace(recent, is_placeholder=False)))

    def get_lock(self, record: SessionRecord) -> PeriodLock:
        """Return the session's lock, or one with `revision` 0 if it has none."""
        return read_lock(self._host, get_lock_key(record)) or PeriodLock()

    def lacks_origin(self, record: SessionRecord) -> bool:
        """Return whether the session's input is from release 0.4.0, which had no `is_automatic`."""
        stored = self._host.read(get_lock_key(record))
        if not (record.has_input and stored) or self.get_lock(record).charge is not None:
            return False
        return len(msgspec.msgpack.decode(stored)) <= PeriodLock.__struct_fields__.index("is_automatic")

    def has_repeat_consent(self, record: SessionRecord) -> bool:
        """Return whether any submission to the topic and period of `record` was made with `allow_repeat`."""
        locks = (read_lock(self._host, key) for key in self._host.list_keys(_get_period_prefix(record)))
        return any(lock.allows_repeat for lock in locks if lock)

    def find_late_conflict(self, record: SessionRecord) -> str | None:
        """Return a session whose lock was restored after `record` got its submission, unless overridden."""
        lock = read_lock(self._host, get_lock_key(record))
        if lock is None or lock.allows_repeat or not record.has_input:
            return None
        return next(
            (key for key, other in self._list_other_locks(record).items() if other.revision == 0), None
        )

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

    def _check_rate(self, record: SessionRecord, is_standing: bool) -> None:
        """The topic's latest expired submission stays stored, because the clock may be fast."""
        hours, expired = self._policy.min_period_hours, []
        for key in self._host.list_keys(get_recent_prefix(record.topic)) if hours else ():
            recent = msgspec.msgpack.decode(self._host.read(key) or b"", type=RecentSubmission)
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
        if session_ids := self._find_replaced_repeats(record, summary):
            raise RepeatedDataError(
                f"the data mostly repeats the earlier submission to session {min(session_ids)}, which counts "
                f"until its correction is committed. {_OVERRIDE_HINT}"
            )

    def _find_replaced_repeats(self, record: SessionRecord, summary: bytes) -> set[str]:
        """Return the other sessions in which `summary` repeats a replaced input, and not the stored one."""

        def list_repeats(prefix: str) -> list[str]:
            keys = self._host.list_keys(prefix)
            return [_get_session_id(key) for key in keys if is_repeat(summary, self._host.read(key) or b"")]

        session_ids = set(list_repeats(_REPLACED_PREFIX)) - {record.session_id.hex()}
        return {item for item in session_ids if not list_repeats(f"{SUMMARY_PREFIX}{item}/")}

    def _list_other_locks(self, record: SessionRecord) -> dict[str, PeriodLock]:
        """Return the locks of the other sessions with the topic and period of `record`, by session ID."""
        keys = (
            key for key in self._host.list_keys(_get_period_prefix(record)) if key != get_lock_key(record)
        )
        return {_get_session_id(key): lock for key in keys if (lock := read_lock(self._host, key))}


def read_lock(host: Host, key: str) -> PeriodLock | None:
    stored = host.read(key)
    return msgspec.msgpack.decode(stored, type=PeriodLock) if stored else None


def delete_lost_summary(host: Host, session_id: bytes) -> None:
    for key in host.list_lost_keys(f"{SUMMARY_PREFIX}{session_id.hex()}/"):
        host.delete_prefix(key)


def get_recent_prefix(topic: str) -> str:
    return f"{RECENT_PREFIX}{compute_digest('topic', normalize_name(topic))[:12].hex()}/"


def get_lock_key(record: SessionRecord) -> str:
    return _get_period_prefix(record) + record.session_id.hex()


def _get_recent_key(record: SessionRecord) -> str:
    return get_recent_prefix(record.topic) + record.session_id.hex()


def _get_period_prefix(record: SessionRecord) -> str:
    return f"{LOCK_PREFIX}{record.compute_period_digest().hex()}/"


def _get_summary_prefix(record: SessionRecord) -> str:
    return f"{SUMMARY_PREFIX}{record.session_id.hex()}/"


def _get_session_id(key: str) -> str:
    """Return the session of the lock or summary with `key`."""
    return key.split("/")[2]
