"""The requests of a member's owner. Methods raise the classes of `peermean.errors`."""

from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from peermean.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
    UnavailableError,
)
from peermean.protocol.chain.inputs import ConfirmationCallback, create_error
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.engine.status import StatusBuilder
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import NO_VERSION, Rank
from peermean.protocol.services import Services
from peermean.protocol.sessions.announcement import prepare_spec, sign_announcement
from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.protocol.sessions.outcome import StatisticsListener
from peermean.protocol.sessions.registry import MAX_UNFINISHED_SESSIONS, MAX_UNFINISHED_SUMS, SessionRecord
from peermean.protocol.status import LossCause, SessionStatus
from peermean.statistics.contribution import Limit
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.names import normalize_name
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.repeats.exposure_report import Exposure, ExposureReport
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission, validate_structure
from peermean.statistics.validation import count_sums

_UNKNOWN_VERDICT_MESSAGE = "this node awaits an outcome that shows whether the session has run; retry"
_UNRESOLVED_VERSION_MESSAGE = "this node is asking the holders which of its submissions was counted; retry"
_NOT_READY_MESSAGE = "this node has not caught up with its neighbors since it started; retry"


class OwnerApi:
    def __init__(self, services: Services, lifecycle: SessionLifecycle) -> None:
        self.accepts_announcements = True
        self.input_listeners: list[Callable[[], None]] = []
        """Called on each submission and withdrawal. Their writes commit atomically with it."""
        self._services = services
        self._roster = services.roster
        self._own_index = services.own_index
        self._lifecycle = lifecycle
        self._registry = lifecycle.registry
        self._chain = lifecycle.chain
        self._submissions = lifecycle.submissions
        self._is_caught_up = False
        self._statuses = StatusBuilder(services, lifecycle, lambda: self.is_ready)

    @property
    def is_ready(self) -> bool:
        """Whether the disk has been checked against the neighbors, and the node has caught up."""
        self._is_caught_up = self._is_caught_up or self._lifecycle.is_caught_up()
        is_checked = self._services.rollback_detector.is_ready and self._chain.has_reached_lost_slot
        return is_checked and self._is_caught_up

    @property
    def accepts_submissions(self) -> bool:
        """It also holds while the check of the disk waits for one neighbor to return."""
        is_current = (
            self._services.rollback_detector.is_probably_current and self._chain.has_reached_lost_slot
        )
        return self.is_ready or (self._is_caught_up and is_current) or self._is_exempt_from_checks

    @property
    def is_storage_intact(self) -> bool:
        return self._services.rollback_detector.is_storage_intact

    @property
    def accepts_standing_submissions(self) -> bool:
        """A disk without a verdict may lack a withdrawal, which a standing submission would undo."""
        return self.is_ready and not self._services.rollback_detector.is_unconfirmed

    @property
    def skipped_session_count(self) -> int:
        return len(self._registry.skipped)

    @property
    def lacks_own_sessions(self) -> bool:
        return any(item.organizer == self._own_index for item in self._registry.skipped.ranges)

    @property
    def _is_exempt_from_checks(self) -> bool:
        """A version's first process has lost nothing. The registers order any request of a running copy."""
        return self._services.vote_witnesses.is_first_process

    def add_status_listener(self, listener: Callable[[str], None]) -> None:
        """Call `listener` with a session's ID when it is announced, closed or finished."""
        self._lifecycle.status_listeners.append(listener)

    def set_statistics_listener(self, listener: StatisticsListener | None) -> None:
        self._lifecycle.statistics_listener = listener

    def add_loss_listener(self, listener: Callable[[LossCause], None]) -> None:
        """Call `listener` if the disk fails its check. Its writes commit atomically with that verdict."""
        detector = self._services.rollback_detector
        detector.check_listeners.append(
            lambda: listener(detector.loss_cause) if detector.loss_cause else None
        )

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
            raise UnavailableError(_NOT_READY_MESSAGE)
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

    def submit_input(
        self,
        session_id: str,
        submission: Submission,
        allow_repeat: bool,
        is_dry_run: bool = False,
        standing: StandingRequest | None = None,
    ) -> Exposure | None:
        """See `SubmissionStore.save_submission`."""
        record = self._find_record(session_id)
        self._check_submission_allowed(record)
        if not self._is_input_mutable(record):
            stored = self._submissions.read_submission(record)
            if stored is not None and stored.to_bytes() == submission.to_bytes():
                return None
            raise self._create_closed_error(record)
        spec = self.get_spec(session_id)
        validate_structure(spec, submission)
        if standing is None and not submission.present.any():
            raise InvalidInputError("the input serves no lane; to take back an earlier one, withdraw it")
        allows_repeat = allow_repeat and spec.mode == "exact"
        if not (allows_repeat or record.has_input):
            self._restore_period_locks(record.compute_period_digest(), record)
        save = partial(
            self._submissions.save_submission,
            record,
            spec,
            submission,
            allow_repeat,
            is_dry_run,
            standing,
            self._count_uncharged_sessions(record),
        )
        if is_dry_run:
            return save()
        return self._store_submission(record, save, standing is not None, allows_repeat)

    def build_exposure_report(self) -> ExposureReport:
        return self._submissions.exposure.build_report()

    def is_period_unchecked(self, session_id: str) -> bool:
        """Return whether the open session may have the topic and period of one that is not fetched yet.

        A request also waits until the one that an earlier release has stored is migrated.
        """
        record = self._find_record(session_id)
        is_migrating = record.session_id in self._chain.migration.unshared_ids
        return (is_migrating or not self._registry.is_period_checked(record)) and self._is_input_mutable(
            record
        )

    def prepare_repeat_check(
        self, session_id: str, submission: Submission, standing: StandingRequest | None
    ) -> Iterator[None]:
        """Do in steps what an exact `submit_input` right after them would otherwise do at once."""
        if (spec := self.get_spec(session_id)).mode == "exact":
            summary = standing.summary if standing else summarize_submission(spec, submission)
            yield from self._submissions.locks.repeats.prepare_search(bytes.fromhex(session_id), summary)

    def has_owner_request(self, session_id: str) -> bool:
        return self._submissions.has_owner_request(self._find_record(session_id))

    def accepts_automatic_input(self, session_id: str) -> bool:
        return self._submissions.accepts_automatic_input(self._find_record(session_id))

    def get_manual_submission_time(self, session_id: str) -> float | None:
        return self._submissions.get_manual_submission_time(self._find_record(session_id))

    def is_withdrawn(self, session_id: str) -> bool:
        return self._submissions.is_withdrawn(self._find_record(session_id))

    def list_discarded_inputs(self) -> list[str]:
        """Return the open sessions whose stale input has been neither replaced nor withdrawn."""
        records = filter(self._is_input_mutable, self._registry.unfinished.values())
        return [record.session_id.hex() for record in records if self._submissions.is_discarded(record)]

    def preview_limits(self, session_id: str, submission: Submission) -> tuple[list[Limit], int]:
        """Return the limited values and the number of lanes without a band, given the latest history."""
        plan = self._chain.build_expected_part(self._find_record(session_id)).plan
        return plan.preview_limits(submission), plan.count_lanes_without_band(submission)

    def prepare_contribution_report(self, session_id: str) -> Callable[[], ContributionReport]:
        """Return a function that computes this member's contribution. It may run on another thread."""
        record = self._find_record(session_id)
        if self._chain.inputs.counted_versions.is_resolving(record.session_id):
            raise UnavailableError(_UNRESOLVED_VERSION_MESSAGE)
        outcome = self.get_outcome(session_id)
        if self._lifecycle.repair.is_input_unchecked(record):
            raise UnavailableError(_NOT_READY_MESSAGE)
        submission = self._submissions.read_submission(record)
        return partial(build_contribution_report, self._roster, self._services.identity, outcome, submission)

    def withdraw_input(self, session_id: str) -> None:
        """Remove the input, so that the session does not count this member, and release its locks.

        A pending cancellation is ignored, as if the network had delayed it, because it may never be decided.
        """
        record = self._find_record(session_id)
        self._check_submission_allowed(record)
        if self._is_input_mutable(replace(record, signed_cancellation=None)):
            self._store_withdrawal(record)
        elif not self._submissions.is_withdrawn(record):
            raise self._create_closed_error(record)

    def close_session(self, session_id: str) -> None:
        record = self._find_own_record(session_id, "close")
        if record.is_open:
            self._lifecycle.close_session(record)

    def cancel_session(self, session_id: str) -> None:
        """Ask for a refusal. Members that have already voted for a manifest may still open the session."""
        record = self._find_own_record(session_id, "cancel")
        if record.refusal is not None:
            return
        if self._is_verdict_unknown(record):
            raise UnavailableError(_UNKNOWN_VERDICT_MESSAGE)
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

    def get_organizer(self, session_id: str) -> str:
        return self._roster.members[self._find_record(session_id).organizer].name

    def get_spec(self, session_id: str) -> SessionSpec:
        return self._registry.get_spec(self._find_record(session_id))

    def get_submission(self, session_id: str) -> Submission | None:
        """Until the close, this includes an input that does not count only because the disk is unverified.

        Nobody awaits the answer to an automatic request, so it shows only once its call has ended.
        """
        record = self._find_record(session_id)
        if savepoint := self._chain.inputs.find_automatic_savepoint(record.session_id):
            return savepoint.decode_submission()
        return self._submissions.read_submission(record, includes_discarded=record.is_open)

    def get_status(self, session_id: str) -> SessionStatus:
        return self._describe_record(self._find_record(session_id))

    def list_sessions(self) -> list[SessionStatus]:
        return [self._describe_record(record) for record in self._registry.list_records()]

    def list_running_sessions(self) -> list[SessionStatus]:
        """Return the sessions that are closed and not final."""
        records = filter(self._chain.is_session_closed, self._registry.unfinished.values())
        return list(map(self._describe_record, records))

    def list_session_ages(self) -> dict[str, float]:
        """Return the seconds since the close of each unfinished session, without building its status."""
        return {key.hex(): self._chain.get_closed_seconds(key) for key in self._registry.unfinished}

    def list_unfinished_sessions(self) -> list[SessionStatus]:
        records = map(self._registry.read_required_record, self._lifecycle.unreported_ids)
        return list(map(self._describe_record, sorted(records, key=lambda record: record.announced_at)))

    def get_outcome(self, session_id: str) -> bytes:
        record = self._find_record(session_id)
        outcome = self._lifecycle.outcomes.read_outcome(record.session_id)
        if outcome is None and record.session_id in self._lifecycle.outcomes.list_lost_ids():
            raise UnavailableError(
                f"the outcome of session {session_id} was damaged on this node's disk and is being fetched "
                "from its neighbors; retry"
            )
        if outcome is None or record.session_id in self._lifecycle.unreported_ids:
            raise ConflictError(
                f"session {session_id} is {self._describe_record(record).status}, and has no result yet"
            )
        return outcome

    def get_neighbor_health(self) -> dict[int, str]:
        """Return `up`, `late` or `down` for each neighbor."""
        states = {peer: self._services.failure_detector.peers[peer] for peer in self._services.neighbors}
        return {
            peer: "down" if state.is_down else "late" if state.is_suspected else "up"
            for peer, state in states.items()
        }

    def call_when_input_confirmed(self, session_id: str, callback: ConfirmationCallback) -> None:
        """Without a live call, as for a repeated request after the close, the stored state is the verdict."""
        record = self._find_record(session_id)
        if not self._chain.inputs.add_callback(record.session_id, callback):
            input_state = self._statuses.get_input_status(record)
            is_counted = record.is_counted if record.finished_at is not None else input_state == "committed"
            if input_state == "pending":
                callback(create_error(record.session_id, WriteResult.UNDECIDED))
            elif is_counted is not None and is_counted != record.has_input:
                callback(create_error(record.session_id, WriteResult.CLOSED))
            else:
                callback(None)

    def has_automatic_call(self, session_id: str) -> bool:
        """Return whether a standing submission to the session is stored, and can still be undone."""
        return (
            self._chain.inputs.find_automatic_savepoint(self._find_record(session_id).session_id) is not None
        )

    def list_pending_inputs(self) -> list[str]:
        """Return the unfinished sessions whose `input_state` is `pending`."""
        records = self._registry.unfinished.values()
        return [
            record.session_id.hex()
            for record in records
            if self._statuses.get_input_status(record) == "pending"
        ]

    def holds_input(self, session_id: str, member: int) -> bool:
        """Return whether this member, as a holder, has registered an input of `member`."""
        record = self._find_record(session_id)
        home_shard_index = self._roster.shard_assignment.placements[member].home_shard_index
        holder = self._chain.pipeline.entry.registers.holders.get(home_shard_index)
        version = holder.find_registered(record.session_id, member) if holder else None
        return version is not None and version != NO_VERSION and not version.is_withdrawal

    def restore_period_locks(self, period_digest: bytes) -> None:
        """Call it before a first input to that period under another roster version."""
        self._restore_period_locks(period_digest, submitted_record=None)

    def _find_record(self, session_id: str) -> SessionRecord:
        try:
            record = self._registry.get_record(bytes.fromhex(session_id))
        except ValueError:
            record = None
        if record is None:
            raise NotFoundError(f"session {session_id[:80]!r} is not known to this node")
        return record

    def _find_own_record(self, session_id: str, action: str) -> SessionRecord:
        record = self._find_record(session_id)
        if record.organizer != self._own_index:
            organizer_name = self._roster.members[record.organizer].name
            raise ForbiddenError(f"only the organizer {organizer_name} can {action} session {session_id}")
        return record

    def _is_input_mutable(self, record: SessionRecord) -> bool:
        """`closes_at` applies by this node's clock, also if no close has arrived."""
        return not self._chain.is_session_closed(record)

    def _create_closed_error(self, record: SessionRecord) -> ConflictError | UnavailableError:
        if self._chain.inputs.counted_versions.is_resolving(record.session_id):
            return UnavailableError(_UNRESOLVED_VERSION_MESSAGE)
        cause = ""
        if record.is_open and record.is_past_deadline(self._services.host.get_unix_seconds()):
            cause = " (closes_at has passed on this node's clock)"
        elif record.is_open and self._is_verdict_unknown(record):
            return UnavailableError(_UNKNOWN_VERDICT_MESSAGE)
        return ConflictError(
            f"session {record.session_id.hex()} is closed{cause}, so its input can no longer change"
        )

    def _is_verdict_unknown(self, record: SessionRecord) -> bool:
        """The slot that consumed its sequence number may have opened it, refused it, or run a fork of it."""
        return (
            record.finished_at is None
            and self._chain.eligibility.may_be_in_checkpoint(record)
            and self._chain.find_slot(record.session_id) is None
        )

    def _record_input_change(self, record: SessionRecord, has_input: bool) -> None:
        record.has_input = has_input
        self._registry.save_record(record)
        self._lifecycle.repair.handle_input_change(record)
        self._services.rollback_detector.record_action(on_witnessed=None)
        for listener in self.input_listeners:
            listener()

    def _count_uncharged_sessions(self, record: SessionRecord) -> int:
        """Count the topic's other sessions that may have a lost contribution. Their outcomes charge it."""
        topic = normalize_name(record.topic)
        return self._registry.count_unfetched_results(record) + sum(
            other is not record and not other.has_input and normalize_name(other.topic) == topic
            for other in filter(self._chain.may_count_lost_input, self._registry.unfinished.values())
        )

    def _check_submission_allowed(self, record: SessionRecord) -> None:
        """On an old disk, a session can look open although it has counted an earlier input."""
        if not self.accepts_submissions or self.is_period_unchecked(record.session_id.hex()):
            raise UnavailableError(_NOT_READY_MESSAGE)
        if not self._is_input_mutable(record) and self._lifecycle.repair.is_input_unchecked(record):
            raise UnavailableError(_NOT_READY_MESSAGE)
        self._lifecycle.confirm_outdated_sessions([record])
        if record.is_outdated:
            raise ConflictError(
                f"session {record.session_id.hex()} was announced in the format of version 0.1.0, which "
                "lacks later protections; ask its organizer to announce it again"
            )

    def _check_announcement_allowed(self, spec: SessionSpec) -> None:
        if not self.accepts_announcements:
            raise ConflictError(f"roster version {self._roster.version} is superseded")
        is_caught_up = self._lifecycle.catch_up.has_all_announcements(self._own_index)
        if not (self._is_exempt_from_checks or (self._services.rollback_detector.is_ready and is_caught_up)):
            raise UnavailableError(_NOT_READY_MESSAGE)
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

    def _restore_period_locks(self, period_digest: bytes, submitted_record: SessionRecord | None) -> None:
        """Make the locks of the period's other sessions follow their registers, where this disk lacks those.

        Otherwise an input would be acknowledged, and then dropped from its manifest as a repeat.
        """
        for record in self._registry.unfinished.values():
            if (
                record is submitted_record
                or record.has_input
                or not self._chain.inputs.is_input_unknown(record)
                or record.compute_period_digest() != period_digest
            ):
                continue
            slot, input_state = (
                self._chain.find_slot(record.session_id),
                self._statuses.get_input_status(record),
            )
            if record.is_half_opened:
                self._submissions.locks.restore_lock(record)
            elif slot and slot.decided:
                self._chain.restore_lock_if_counted(record)
            elif input_state == "committed":
                self._submissions.locks.restore_lock(record)
            elif input_state == "none":
                self._submissions.locks.release_lock(record)
            else:
                raise UnavailableError(
                    f"this node has yet to learn whether session {record.session_id.hex()}, which has the "
                    "same topic and period, counts it; retry"
                )

    def _store_submission(
        self,
        record: SessionRecord,
        save: Callable[[], Exposure | None],
        is_automatic: bool,
        allows_repeat: bool,
    ) -> Exposure | None:
        """Call `save`, which writes the submission or raises, and make the session count that input."""
        rank = Rank.STANDING if is_automatic else Rank.MANUAL
        exposure = self._chain.inputs.add_request(record, save, rank, allows_repeat)
        self._record_input_change(record, has_input=True)
        return exposure

    def _store_withdrawal(self, record: SessionRecord) -> None:
        withdraw = partial(self._submissions.withdraw_submission, record)
        self._chain.inputs.add_request(record, withdraw, Rank.MANUAL)
        self._record_input_change(record, has_input=False)

    def _describe_record(self, record: SessionRecord) -> SessionStatus:
        return self._statuses.build_status(record)
