"""The submissions and withdrawals of a member's owner: their checks, and their stored state."""

from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from peermean.errors import (
    ConflictError,
    RepeatedDataError,
    UnavailableError,
)
from peermean.protocol.chain.request_status import find_repeat_error
from peermean.protocol.chain.request_waiters import ConfirmationCallback
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.engine.owner_queries import NOT_READY_MESSAGE, UNKNOWN_VERDICT_MESSAGE, OwnerQueries
from peermean.protocol.register.versions import Rank
from peermean.protocol.services import Services
from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sessions.request_rules import (
    check_input_structure,
    create_closed_error,
    is_stored_request,
)
from peermean.statistics.contribution import Limit
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.names import normalize_name
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.repeats.exposure_report import Exposure, ExposureReport
from peermean.statistics.submission import Submission

_UNRESOLVED_VERSION_MESSAGE = "this node is asking the holders which of its submissions was counted; retry"


class OwnerInputs(OwnerQueries):
    def __init__(self, services: Services, lifecycle: SessionLifecycle) -> None:
        super().__init__(services, lifecycle)
        self.input_listeners: list[Callable[[], None]] = []
        """Called on each submission and withdrawal. Their writes commit atomically with it."""
        self.chain_owners: list[OwnerInputs] = [self]
        """Those of all this member's chains, which share one exposure budget."""
        self._submissions = lifecycle.submissions

    def submit_input(
        self,
        session_id: str,
        submission: Submission,
        allow_repeat: bool,
        is_dry_run: bool = False,
        standing: StandingRequest | None = None,
        file_name: str | None = None,
    ) -> Exposure | None:
        """See `SubmissionStore.save_submission`."""
        record = self._find_record(session_id)
        self._check_submission_allowed(record)
        if not self._is_input_mutable(record):
            if is_stored_request(self._submissions, record, submission):
                return None
            raise self._create_closed_error(record)
        spec = self.get_spec(session_id)
        check_input_structure(spec, submission, is_automatic=standing is not None)
        allows_repeat = allow_repeat and spec.mode == "exact"
        if not (allows_repeat or record.has_input):
            self._restore_period_locks(record.compute_period_digest(), record)
        save_submission = partial(self._submissions.save_submission, record, spec, submission, allow_repeat)
        uncharged_count = sum(owner._count_uncharged_sessions(record) for owner in self.chain_owners)
        unfetched_count = sum(owner._registry.count_unfetched_results(record) for owner in self.chain_owners)

        is_stored = standing is None and self._chain.inputs.is_queued(record, submission, allows_repeat)

        def save() -> Exposure | None:
            try:
                return save_submission(is_dry_run or is_stored, standing, uncharged_count + unfetched_count)
            except RepeatedDataError:
                if not unfetched_count:
                    raise
            save_submission(is_dry_run=True, standing=standing, unfetched_count=uncharged_count)
            raise UnavailableError(
                f"this node is still fetching {unfetched_count} results of the topic, which may count toward "
                "its exposure budget; retry"
            )

        if is_dry_run:
            return save()
        rank = Rank.MANUAL if standing is None else Rank.STANDING
        exposure = self._chain.inputs.add_request(record, save, rank, allows_repeat, file_name)
        self._record_input_change(record, has_input=True)
        return exposure

    def withdraw_input(self, session_id: str) -> None:
        """Remove the input, so that the session does not count this member, and release its locks.

        A pending cancellation is ignored, as if the network had delayed it, because it may never be decided.
        """
        record = self._find_record(session_id)
        self._check_submission_allowed(record)
        if self._is_input_mutable(replace(record, signed_cancellation=None)):
            withdraw = partial(self._submissions.withdraw_submission, record)
            self._chain.inputs.add_request(record, withdraw, Rank.MANUAL)
            self._record_input_change(record, has_input=False)
        elif not is_stored_request(self._submissions, record, None):
            raise self._create_closed_error(record)

    def add_commit_listener(self, listener: Callable[[str], None]) -> None:
        """Call `listener` with the session's ID at each commit of a manual request."""
        self._chain.inputs.commit_listeners.append(lambda record: listener(record.session_id.hex()))

    def call_when_input_confirmed(
        self, session_id: str, callback: ConfirmationCallback, timeout_seconds: float | None = None
    ) -> None:
        """Without a live call, as for a repeated request after the close, the stored state is the verdict."""
        record = self._find_record(session_id)
        if not self._chain.inputs.add_callback(record.session_id, callback, timeout_seconds):
            callback(find_repeat_error(record, self._statuses.get_input_status(record)))

    def prepare_repeat_check(
        self, session_id: str, submission: Submission, standing: StandingRequest | None
    ) -> Iterator[None]:
        """Do in steps what an exact `submit_input` right after them would otherwise do at once."""
        if (spec := self.get_spec(session_id)).mode == "exact":
            summary = standing.summary if standing else summarize_submission(spec, submission)
            yield from self._submissions.locks.repeats.prepare_search(bytes.fromhex(session_id), summary)

    def restore_period_locks(self, period_digest: bytes) -> None:
        """Call it before a first input to that period under another roster version."""
        self._restore_period_locks(period_digest, submitted_record=None)

    def is_period_unchecked(self, session_id: str) -> bool:
        """Return whether the open session may have the topic and period of one that is not fetched yet.

        A request also waits until the one that an earlier release has stored is migrated.
        """
        record = self._find_record(session_id)
        is_migrating = record.session_id in self._chain.migration.unshared_ids
        return (is_migrating or not self._registry.is_period_checked(record)) and self._is_input_mutable(
            record
        )

    def has_owner_request(self, session_id: str) -> bool:
        return self._submissions.has_owner_request(self._find_record(session_id))

    def accepts_automatic_input(self, session_id: str) -> bool:
        return self._submissions.accepts_automatic_input(self._find_record(session_id))

    def has_automatic_call(self, session_id: str) -> bool:
        """Return whether a standing submission to the session is stored, and can still be undone."""
        return (
            self._chain.inputs.find_automatic_savepoint(self._find_record(session_id).session_id) is not None
        )

    def is_withdrawn(self, session_id: str) -> bool:
        return self._submissions.is_withdrawn(self._find_record(session_id))

    def get_submission(self, session_id: str) -> Submission | None:
        """Until the close, this includes an input that does not count only because the disk is unverified.

        Nobody awaits the answer to an automatic request, so it shows only once its call has ended.
        """
        record = self._find_record(session_id)
        if savepoint := self._chain.inputs.find_automatic_savepoint(record.session_id):
            return savepoint.decode_submission()
        return self._submissions.read_submission(record, includes_discarded=record.is_open)

    def list_pending_inputs(self) -> list[str]:
        """Return the unfinished sessions whose `input_state` is `pending`."""
        records = self._registry.unfinished.values()
        return [
            record.session_id.hex()
            for record in records
            if self._statuses.get_input_status(record) == "pending"
        ]

    def list_discarded_inputs(self) -> list[str]:
        """Return the open sessions whose stale input has been neither replaced nor withdrawn."""
        records = filter(self._is_input_mutable, self._registry.unfinished.values())
        return [record.session_id.hex() for record in records if self._submissions.is_discarded(record)]

    def build_exposure_report(self) -> ExposureReport:
        return self._submissions.exposure.build_report()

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
            raise UnavailableError(NOT_READY_MESSAGE)
        submission = self._submissions.read_submission(record)
        return partial(build_contribution_report, self._roster, self._services.identity, outcome, submission)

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
            return UnavailableError(UNKNOWN_VERDICT_MESSAGE)
        return create_closed_error(record, cause)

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
        return sum(
            other is not record and not other.has_input and normalize_name(other.topic) == topic
            for other in filter(self._chain.may_count_lost_input, self._registry.unfinished.values())
        )

    def _check_submission_allowed(self, record: SessionRecord) -> None:
        """On an old disk, a session can look open although it has counted an earlier input."""
        if not self.accepts_submissions or self.is_period_unchecked(record.session_id.hex()):
            raise UnavailableError(self.describe_open_disk_check() or NOT_READY_MESSAGE)
        if not self._is_input_mutable(record) and self._lifecycle.repair.is_input_unchecked(record):
            raise UnavailableError(NOT_READY_MESSAGE)
        self._lifecycle.confirm_outdated_sessions([record])
        if record.is_outdated:
            raise ConflictError(
                f"session {record.session_id.hex()} was announced in the format of version 0.1.0, which "
                "lacks later protections; ask its organizer to announce it again"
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
            slot = self._chain.find_slot(record.session_id)
            input_state = self._statuses.get_input_status(record)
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
