"""A member's stored submissions and withdrawals. Each submission holds a lock; see `period_locks`."""

import msgspec

from peermean.errors import ConflictError
from peermean.membership.roster import Roster
from peermean.protocol.core.host import Host
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.protocol.sessions.period_locks import PeriodLocks
from peermean.protocol.sessions.registry import OwnerRequest, SessionRecord
from peermean.statistics.data_age import check_data_age
from peermean.statistics.policy import check_policy
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.repeats.exposure_report import Exposure
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.statistics.validation import check_combination

_SUBMISSION_PREFIX = "submission/"
_WITHDRAWN = b"withdrawn"
_DISCARDED = b"discarded"
"""The submission follows it if the owner may still read it."""
_EMPTY = b"empty"
"""It precedes a submission without lanes, which is otherwise a withdrawal of version 0.1.0."""


class Savepoint(msgspec.Struct, array_like=True, frozen=True):
    """What a member stores about its input to one session."""

    has_input: bool
    values: dict[str, bytes]
    request: OwnerRequest | None = None

    def decode_submission(self) -> Submission | None:
        stored = (value for key, value in self.values.items() if key.startswith(_SUBMISSION_PREFIX))
        return _decode_submission(next(stored, None), includes_discarded=False)


class SubmissionStore:
    def __init__(self, host: Host, roster: Roster) -> None:
        self._host = host
        self._policy = roster.policy.session_policy
        self._member_count = roster.total_member_count
        self.locks = PeriodLocks(host, self._policy, self.is_discarded)
        self.exposure = self.locks.exposure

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
        if spec.later_pass is not None and not (standing and standing.is_pass_answer):
            raise ConflictError(
                f"the session is a later pass, which your node answers from your input to session "
                f"{spec.later_pass.first_session}"
            )
        check_policy(spec, self._policy, self._member_count)
        check_combination(spec)
        check_data_age(spec.period, self._policy.min_data_age_days, self._host.get_unix_seconds())
        summary = standing.summary if standing else summarize_submission(spec, submission)
        exposure = self.locks.acquire_lock(
            record, spec, summary, allow_repeat, is_dry_run, standing, unfetched_count
        )
        if not is_dry_run:
            prefix = b"" if submission.present.any() else _EMPTY
            self._host.write(_get_submission_key(record), prefix + submission.to_bytes())
        return exposure

    def withdraw_submission(self, record: SessionRecord) -> None:
        """The lock stays until the withdrawal is committed."""
        self._host.write(_get_submission_key(record), _WITHDRAWN)

    def create_savepoint(self, record: SessionRecord) -> Savepoint:
        keys = [_get_submission_key(record), *self.locks.list_keys(record)]
        values = {key: value for key in keys if (value := self._host.read(key)) is not None}
        return Savepoint(record.has_input, values, record.input_request)

    def restore_savepoint(self, record: SessionRecord, savepoint: Savepoint) -> None:
        """Undo the later requests."""
        key, values = _get_submission_key(record), dict(savepoint.values)
        self._host.delete_prefix(key)
        if key in values:
            self._host.write(key, values.pop(key))
        record.has_input, record.input_request = savepoint.has_input, savepoint.request
        self.locks.revert_lock(record, values)

    def is_withdrawn(self, record: SessionRecord) -> bool:
        return self._host.read(_get_submission_key(record)) == _WITHDRAWN

    def discard_stale_submission(self, record: SessionRecord, stays_readable: bool) -> None:
        """Keep the locks, because the session may already count this input or a later one."""
        key = _get_submission_key(record)
        stored = self._host.read(key) if stays_readable else None
        self._host.write(key, _DISCARDED + (stored or b""))
        record.has_input, record.input_request = False, None
        self.locks.reset_placeholder(record)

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
        lock = self.locks.get_lock(record)
        return lock.is_automatic or stored.startswith(_EMPTY)  # No manual input is without lanes.

    def read_submission(self, record: SessionRecord, includes_discarded: bool = False) -> Submission | None:
        return _decode_submission(self._host.read(_get_submission_key(record)), includes_discarded)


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


def _get_submission_key(record: SessionRecord) -> str:
    return _SUBMISSION_PREFIX + record.session_id.hex()
