"""The requests of a member's owner: an organizer's, besides those of `owner_inputs` and `owner_queries`.

Methods raise the classes of `peermean.errors`.
"""

import math
from collections.abc import Callable
from functools import partial

from peermean.errors import (
    ConflictError,
    ForbiddenError,
    LimitExceededError,
    UnavailableError,
)
from peermean.protocol.engine.owner_inputs import OwnerInputs
from peermean.protocol.engine.owner_queries import NOT_READY_MESSAGE, UNKNOWN_VERDICT_MESSAGE
from peermean.protocol.engine.status import RECOVERY_MESSAGE
from peermean.protocol.sessions.announcement import prepare_spec, sign_announcement
from peermean.protocol.sessions.deadlines import compute_earliest_close
from peermean.protocol.sessions.registry import MAX_UNFINISHED_SESSIONS, MAX_UNFINISHED_SUMS, SessionRecord
from peermean.statistics.spec import SessionSpec
from peermean.statistics.validation import count_sums


class OwnerApi(OwnerInputs):
    accepts_announcements = True
    """False once a later roster version has started another chain."""

    def check_announcement(self, spec: SessionSpec) -> tuple[bytes, SessionSpec]:
        """Return what `prepare_spec` does, if this member may announce `spec`. It is thread-safe."""
        if self._own_index not in self._roster.organizers:
            raise ForbiddenError(f"{self._services.identity.name} is not an organizer in the roster")
        return prepare_spec(self._roster, spec)

    def announce_session(self, spec: SessionSpec, on_done: Callable[[str], None]) -> None:
        """Announce `spec`, unless it already has a session that is not refused, and report the ID."""
        self.announce_checked_session(*self.check_announcement(spec), on_done)

    def announce_checked_session(
        self, encoded_spec: bytes, spec: SessionSpec, on_done: Callable[[str], None]
    ) -> None:
        """Like `announce_session`, for the return value of `check_announcement`."""
        identity = self._services.identity
        if not self.check_own_period(spec):
            raise UnavailableError(NOT_READY_MESSAGE)
        record = self._registry.find_own_session(self._own_index, spec)
        if record is None:
            self._check_announcement_allowed(spec)
            sequence = self._registry.announcement_counts.get(self._own_index, 0)
            announcement = sign_announcement(self._roster, identity, sequence, encoded_spec)
            record = self._lifecycle.add_announcement(announcement, spec)
            record.is_owner_announcement = True
            self._registry.save_record(record)
        self._services.host.call_when_durable(partial(on_done, record.session_id.hex()))

    def check_own_period(self, decoded_spec: SessionSpec) -> bool:
        """Return False while `announce_session` would ask for a retry, because old sessions are missing."""
        return self._lifecycle.check_own_period(decoded_spec)

    def has_announced(self, decoded_spec: SessionSpec) -> bool:
        """Return whether `announce_session` would report an existing session."""
        return self._registry.find_own_session(self._own_index, decoded_spec) is not None

    def close_session(self, session_id: str) -> None:
        record = self._find_own_record(session_id, "close")
        if record.is_open:
            earliest_seconds = compute_earliest_close(record, is_organizer=True)
            if (remaining_seconds := earliest_seconds - self._services.host.get_unix_seconds()) > 0:
                hours, minutes = divmod(math.ceil(remaining_seconds / 60), 60)
                raise ConflictError(
                    f"the roster's policy sets min_open_hours, so the members keep session {session_id} open "
                    f"for another {hours} h {minutes} min. You can cancel it. For trials, the alliance can "
                    "set min_open_hours=0, which applies to later sessions"
                )
            self._lifecycle.close_session(record)

    def cancel_session(self, session_id: str) -> None:
        """Ask for a refusal. Members that have already voted for a manifest may still open the session."""
        record = self._find_own_record(session_id, "cancel")
        if record.refusal is not None:
            return
        if self._is_verdict_unknown(record):
            raise UnavailableError(UNKNOWN_VERDICT_MESSAGE)
        if record.finished_at is not None or self._chain.eligibility.may_be_consumed(record):
            slot = self._chain.find_slot(record.session_id)
            if slot and slot.decided and record.session_id not in slot.decided.opened_ids:
                return
            raise ConflictError(f"session {session_id} has begun to open its sums, so it cannot be cancelled")
        if record.signed_cancellation is None:
            self._lifecycle.close_session(record, is_cancellation=True)

    def call_when_replicated(self, session_id: str, callback: Callable[[], None]) -> None:
        """Call `callback` once the own session's announcement, close and cancellation survive a lost disk."""
        self._lifecycle.replication.call_when_replicated(self._find_record(session_id), callback)

    def _find_own_record(self, session_id: str, action: str) -> SessionRecord:
        record = self._find_record(session_id)
        if record.organizer != self._own_index:
            organizer_name = self._roster.members[record.organizer].name
            raise ForbiddenError(f"only the organizer {organizer_name} can {action} session {session_id}")
        return record

    def _check_announcement_allowed(self, spec: SessionSpec) -> None:
        if not self.accepts_announcements:
            raise ConflictError(f"roster version {self._roster.version} is superseded")
        if self._chain.is_renewal_required:
            raise UnavailableError(f"{RECOVERY_MESSAGE}; retry")
        is_caught_up = self._lifecycle.catch_up.has_all_announcements(self._own_index)
        is_checked = self._services.rollback_detector.is_ready or self._services.vote_witnesses.can_vote
        if not (self._is_exempt_from_checks or (is_checked and is_caught_up)):
            raise UnavailableError(NOT_READY_MESSAGE)
        if not self._registry.is_below_session_limit(self._own_index):
            raise LimitExceededError(
                f"this organizer already has {MAX_UNFINISHED_SESSIONS} unfinished sessions"
            )
        sum_count = count_sums(spec, self._roster.total_member_count)
        if sum_count > (free_count := self._registry.count_free_sums(self._own_index)):
            raise LimitExceededError(
                f"the session has {sum_count} separately opened sums, and this organizer's unfinished "
                f"sessions leave {free_count} of {MAX_UNFINISHED_SUMS}; close or cancel some first"
            )
        if spec.later_pass is None:  # A pass follows the end of another, so it adds no session.
            self._chain.sessions.throttle_announcement(self._chain.inputs.is_overloaded)
