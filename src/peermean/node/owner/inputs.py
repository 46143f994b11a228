"""The owner's submissions and withdrawals, across roster versions. A write returns once it is durable."""

import asyncio
import contextlib
import dataclasses
import math
import time
from collections.abc import Callable, Container, Iterable
from functools import partial
from typing import TypeVar

import msgspec

from peermean.api.documents import (
    SessionInfo,
    StateLoss,
    SubmissionReceipt,
)
from peermean.crypto.hashing import compute_digest
from peermean.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PeermeanError,
    RequestQueuedError,
    UnavailableError,
)
from peermean.files.costs.approved_terms import Upload
from peermean.files.costs.submissions import ParsedFile, build_preview
from peermean.files.previews import SubmissionPreview
from peermean.node.lookups.endorsements import Endorsements
from peermean.node.lookups.period_lookup import PeriodLookup
from peermean.node.lookups.withdrawal_poll import WithdrawalPoll
from peermean.node.owner.request_order import RequestOrder
from peermean.node.owner.session_queries import SessionQueries
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.state_loss import StateLossTracker
from peermean.node.workers.uploads import UploadParser
from peermean.owner.automation.sessions import AutomaticInput
from peermean.owner.automation.standing_notices import NoticeStore, describe_changes
from peermean.owner.consent import ConsentStore
from peermean.owner.inputs import InputRequest, create_input_reader
from peermean.owner.period_sessions import check_result_is_possible
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.protocol.sessions.request_rules import (
    create_overtaken_error,
)
from peermean.protocol.status import LossCause, create_queued_error
from peermean.session_rows import SessionFilter
from peermean.statistics.names import normalize_session_name
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.storage.store import Store

WITNESS_TIMEOUT_SECONDS = 20
VERDICT_POLL_SECONDS = 1.0
"""A waiting call notices this soon that its client has left, or that the engine has stopped."""
PERIOD_CHECK_TIMEOUT_SECONDS = 10
PERIOD_POLL_SECONDS = 0.05

T = TypeVar("T")


class InputService(SessionQueries):
    def __init__(self, engines: EngineGroup, store: Store) -> None:
        super().__init__(engines, store)
        self.periods = PeriodLookup(engines, self._index, self.earlier_results)
        self.uploads = UploadParser(store, self.get_session_policy)
        self.standing_notices = NoticeStore(store)
        self.request_order = RequestOrder(store)
        self.manual_input_listeners: list[Callable[[str], None]] = []
        """Each gets the session ID at a manual submission. Its writes commit atomically with that."""
        self._consent = ConsentStore(store, self._find_withdrawn_session)
        self._state_loss = StateLossTracker(store)
        self._withdrawals = WithdrawalPoll(engines)
        self._endorsements = Endorsements(engines)
        self._applied_arrival_times: dict[bytes, int] = {}
        self._parsed_uploads: dict[str, tuple[bytes, ParsedFile]] = {}
        """By session ID: the digest and the content of the file whose request is not committed yet."""
        engines.loss_listeners.append(self._handle_loss)
        engines.commit_listeners.append(self._handle_commit)
        engines.status_listeners.append(self._delete_parsed_upload)

    async def submit_input(
        self, upload: Upload, allow_repeat: bool, request: InputRequest
    ) -> SubmissionReceipt:
        """The repeat of a queued file is not read again."""
        session_id, digest = upload.session_id, None
        if not upload.is_encoded:
            digest = compute_digest("upload", upload.data, msgspec.msgpack.encode(upload.options))
        known_digest, parsed = self._parsed_uploads.get(session_id, (None, None))
        if parsed is None or digest != known_digest:
            parsed = await self._read_input(upload)
        return await self._submit_manual_input(session_id, parsed, allow_repeat, request, digest)

    async def preview_file(self, upload: Upload, allow_repeat: bool) -> SubmissionPreview:
        spec = self.get_spec(session_id := upload.session_id)
        parsed = await self._read_input(upload)
        await self._prepare_locks(session_id, parsed.submission, allow_repeat, None)
        self._check_storage()
        self._find_version(session_id).check_input_allowed(session_id, submission=parsed.submission)
        owner = self._find_version(session_id).engine.owner
        exposure = owner.submit_input(session_id, parsed.submission, allow_repeat, is_dry_run=True)
        preview = build_preview(spec, self._report_limits(session_id, parsed))
        await self.wait_until_durable()
        return msgspec.structs.replace(preview, exposure=exposure)

    async def withdraw_input(self, session_id: str, request: InputRequest) -> SessionInfo:
        self._check_fetched(session_id)
        await self._wait_for_period_check(session_id)
        spec = self.get_spec(session_id)
        is_open = self.get_session(session_id).status == "open"
        owner = self._check_request_order(session_id, request)
        is_resent = owner.is_withdrawn(session_id)
        owner.withdraw_input(session_id)
        self._record_arrival(session_id, request)
        if is_open or not is_resent:
            self._consent.record_withdrawal(session_id, spec)
            self.standing_notices.delete_notice(spec.topic, session_id)
        return await self._wait_for_commit(session_id, request, partial(self.get_session, session_id))

    def select_standing_terms(self, session_id: str, checks_period_format: bool) -> SessionSpec:
        """Return the specification to read a standing file with, or raise why the session gets none."""
        spec = self.get_spec(session_id)
        if not self._find_version(session_id).engine.owner.accepts_standing_submissions:
            raise UnavailableError("too few neighbors have confirmed that this node's store is current")
        self._state_loss.check_standing_submission(spec.topic, session_id)
        self._find_version(session_id).check_input_allowed(session_id, is_standing=True)
        self._consent.check_not_withdrawn(spec)
        approved = self._consent.select_approved_terms(session_id, self.get_spec)
        if checks_period_format:
            self._consent.check_period_format(spec, self.get_spec)
        return approved

    async def submit_automatic_input(self, session_id: str, automatic: AutomaticInput) -> None:
        """Submit on the lanes that the session has kept. It ranks below every request of the owner.

        It returns before the input is committed, so that the sessions of one pass share their entry. The
        input is undone if that fails; see `has_automatic_call`.
        """
        spec = self.get_spec(session_id)
        parsed, standing, unapproved_count = automatic.project_input(spec)
        refused_ids = self._list_unverified_refusals(session_id)
        if refused_ids:
            self._check_not_withdrawn(spec)  # A known loss of state needs no poll.
        for refused_id in refused_ids:
            await self._verify_refusal(refused_id, session_id)
        await self._prepare_locks(session_id, parsed.submission, False, standing)
        if set(self._list_unverified_refusals(session_id)).difference(refused_ids):
            raise UnavailableError("another session of this topic and period has just ended; retry")
        request = InputRequest(None, partial(self._check_not_withdrawn, spec))
        receipt = self._store_input(session_id, parsed, False, request, standing)
        automatic.on_stored(parsed.submission)
        self._record_request_order(session_id)
        notice = describe_changes(receipt, unapproved_count)
        unfinished_ids = {session.id for session in self.list_unfinished_sessions()}
        self.standing_notices.save_notice(spec.topic, session_id, notice, unfinished_ids)
        await self.wait_until_durable()

    async def submit_pass_answer(
        self, session_id: str, answer: Submission, standing: StandingRequest
    ) -> None:
        """Like `submit_automatic_input`, for a later pass of a profit session."""
        if not self._find_version(session_id).engine.owner.accepts_standing_submissions:
            raise UnavailableError("too few neighbors have confirmed that this node's store is current")
        later_pass = self.get_spec(session_id).later_pass
        if later_pass and self._may_precede_loss(later_pass.first_session):
            raise ConflictError("this node lost state, and you may have withdrawn from an earlier pass")
        await self._prepare_locks(session_id, answer, False, standing)
        self._store_input(session_id, ParsedFile(answer), False, InputRequest(None, lambda: None), standing)
        await self.wait_until_durable()

    async def request_endorsement(self, session_id: str) -> None:
        await self._endorsements.request_endorsement(self._find_version(session_id), session_id)

    def accepts_automatic_input(self, session_id: str) -> bool:
        """See `SubmissionStore.accepts_automatic_input`."""
        return self._find_version(session_id).engine.owner.accepts_automatic_input(session_id)

    def is_withdrawn(self, session_id: str) -> bool:
        return self._find_version(session_id).engine.owner.is_withdrawn(session_id)

    def has_automatic_call(self, session_id: str) -> bool:
        return self._find_version(session_id).engine.owner.has_automatic_call(session_id)

    def list_pending_inputs(self) -> list[str]:
        """Return the unfinished sessions whose `input_state` is `pending`."""
        return [
            item for version in self._engines.versions for item in version.engine.owner.list_pending_inputs()
        ]

    def list_inputs_without_origin(self, topics: Container[str]) -> list[str]:
        """Return the open sessions of `topics` for which `PeriodLocks.lacks_origin` holds."""
        return [
            record.session_id.hex()
            for lifecycle in (version.engine.lifecycle for version in self._engines.versions)
            for record in lifecycle.registry.unfinished.values()
            if record.topic in topics and record.is_open and lifecycle.submissions.locks.lacks_origin(record)
        ]

    def record_catch_ups(self) -> None:
        """Fix which sessions may precede a loss of state, in each roster version that is ready."""
        for version in self._engines.versions:
            if version.engine.owner.is_ready:
                counts = version.engine.lifecycle.registry.announcement_counts
                self._state_loss.record_catch_up(version.roster.version, counts)

    def may_have_missed_input(self, session_id: str) -> bool:
        """Return whether a lost disk may have had an input to the lost session, whose register is unread."""
        return (
            self._may_precede_loss(session_id)
            and not self.has_owner_request(session_id)
            and not self.is_lost_input_current(session_id)
        )

    def describe_state_loss(self, standing_topics: Iterable[str]) -> StateLoss | None:
        owners = (version.engine.owner for version in self._engines.versions)
        discarded_sessions = [session_id for owner in owners for session_id in owner.list_discarded_inputs()]
        return self._state_loss.describe_loss(discarded_sessions, standing_topics)

    async def _read_input(self, upload: Upload) -> ParsedFile:
        """The record of the limits that `upload` has met is durable before a rejection leaves."""
        read = create_input_reader(upload, self.uploads)
        self._check_fetched(upload.session_id)
        await check_result_is_possible(self, upload.session_id, self._engines.own_name)
        is_strict = self.get_roster(upload.session_id).policy.organizer_limits.approve_changed_terms
        try:
            return await self._consent.read_input(self.get_spec(upload.session_id), upload, read, is_strict)
        except InvalidInputError:
            await self.wait_until_durable()
            raise

    async def _submit_manual_input(
        self,
        session_id: str,
        parsed: ParsedFile,
        allow_repeat: bool,
        request: InputRequest,
        upload_digest: bytes | None,
    ) -> SubmissionReceipt:
        await self._prepare_locks(session_id, parsed.submission, allow_repeat, standing=None)
        receipt = self._store_input(session_id, parsed, allow_repeat, request, standing=None)
        for listener in self.manual_input_listeners:
            listener(session_id)
        if upload_digest and self.is_session_open(session_id):
            self._parsed_uploads[session_id] = upload_digest, parsed
        spec = self.get_spec(session_id)
        self._consent.approve_terms(session_id, spec)
        self.record_catch_ups()
        self._state_loss.confirm_topic(spec.topic, self.list_unfinished_sessions)
        self.standing_notices.delete_notice(spec.topic, session_id)
        if parsed.options_to_save is not None:
            self.uploads.save_options(spec.topic, parsed.options_to_save)
        self._consent.prepare_revocation(session_id, spec)
        return await self._wait_for_commit(session_id, request, lambda: receipt)

    def _store_input(
        self,
        session_id: str,
        parsed: ParsedFile,
        allow_repeat: bool,
        request: InputRequest,
        standing: StandingRequest | None,
    ) -> SubmissionReceipt:
        """Call it right after `_prepare_locks`. The input is automatic if it has `standing`, else manual."""
        owner = self._check_request_order(session_id, request)
        self._find_version(session_id).check_input_allowed(
            session_id, standing is not None, parsed.submission
        )
        exposure = owner.submit_input(
            session_id,
            parsed.submission,
            allow_repeat,
            standing=standing,
            file_name=request.headers.file_name,
        )
        self._record_arrival(session_id, request)
        report = self._report_limits(session_id, parsed).report
        return SubmissionReceipt(
            session_id, int(parsed.submission.present.sum()), exposure, **msgspec.structs.asdict(report)
        )

    async def _prepare_locks(
        self, session_id: str, submission: Submission, allow_repeat: bool, standing: StandingRequest | None
    ) -> None:
        """While old sessions are being fetched, a new one takes inputs one round trip after it arrives."""
        await self.request_endorsement(session_id)
        await self.periods.restore_locks(
            self._find_version(session_id), session_id, standing is not None, allow_repeat
        )
        await self._wait_for_period_check(session_id)
        owner = self._find_version(session_id).engine.owner
        for _ in () if allow_repeat else owner.prepare_repeat_check(session_id, submission, standing):
            await asyncio.sleep(0)

    async def _wait_for_period_check(self, session_id: str) -> None:
        deadline = time.monotonic() + PERIOD_CHECK_TIMEOUT_SECONDS
        owner = self._find_version(session_id).engine.owner
        while owner.is_period_unchecked(session_id) and time.monotonic() < deadline:
            await asyncio.sleep(PERIOD_POLL_SECONDS)

    async def _wait_for_commit(
        self, session_id: str, request: InputRequest, get_document: Callable[[], T]
    ) -> T:
        """Call it right after storing `request`. Return once that holds, whatever happens to this node."""
        verdict: asyncio.Future[PeermeanError | None] = asyncio.Future()
        owner, wait_seconds = self._find_version(session_id).engine.owner, request.headers.wait_seconds
        owner.call_when_input_confirmed(session_id, verdict.set_result, wait_seconds)
        while not verdict.done() and self._is_awaitable(session_id, owner, request):
            await asyncio.wait([verdict], timeout=VERDICT_POLL_SECONDS)
        error = verdict.result() if verdict.done() else create_queued_error(session_id, None, is_light=False)
        await self.wait_until_durable()
        if isinstance(error, RequestQueuedError) and wait_seconds is not None:
            error.document = get_document()
        if error is not None:
            raise error
        return get_document()

    def _is_awaitable(self, session_id: str, owner: OwnerApi, request: InputRequest) -> bool:
        with contextlib.suppress(PeermeanError):
            request.check_current()
            self._check_storage()
            return self._find_version(session_id).engine.owner is owner
        return False

    def _handle_commit(self, session_id: str) -> None:
        self._delete_parsed_upload(session_id)
        self._consent.revoke_withdrawal(session_id, self.get_spec(session_id))
        self._record_request_order(session_id)

    def _delete_parsed_upload(self, session_id: str) -> None:
        self._parsed_uploads.pop(session_id, None)

    def _check_request_order(self, session_id: str, request: InputRequest) -> OwnerApi:
        """Requests are ordered by arrival, because reading and parsing their bodies can end in any order."""
        self._check_storage()
        self._check_loaded()
        owner = self._find_version(session_id).engine.owner
        request.check_current()
        applied_time = self._applied_arrival_times.get(bytes.fromhex(session_id), -math.inf)
        if (
            request.arrival_time is not None
            and request.arrival_time - request.uncertainty_nanoseconds < applied_time
        ):
            raise create_overtaken_error(session_id)
        return owner

    def _record_arrival(self, session_id: str, request: InputRequest) -> None:
        if request.arrival_time is not None:
            self._applied_arrival_times[bytes.fromhex(session_id)] = request.arrival_time

    def _record_request_order(self, session_id: str) -> None:
        """A period's only session needs no record, because a session without one counts as the earliest."""
        registry = self._find_version(session_id).engine.lifecycle.registry
        record = registry.read_required_record(bytes.fromhex(session_id))
        name = normalize_session_name(record.topic, record.period)
        with contextlib.suppress(PeermeanError):  # A damaged archive must not fail a committed request.
            if all(
                row.id == record.session_id for row in self.find_rows(SessionFilter(normalized_name=name))
            ):
                return
        self.request_order.record_request(name, session_id)

    def _report_limits(self, session_id: str, parsed: ParsedFile) -> ParsedFile:
        owner = self._find_version(session_id).engine.owner
        limits, lane_count = owner.preview_limits(session_id, parsed.submission)
        report = msgspec.structs.replace(parsed.report, limits=limits, lane_count_without_band=lane_count)
        return dataclasses.replace(parsed, report=report)

    def _find_withdrawn_session(self, normalized_name: str) -> str | None:
        for row in self.find_rows(SessionFilter(normalized_name=normalized_name)):
            session_id = row.id.hex()
            with contextlib.suppress(NotFoundError):
                if self._find_version(session_id).engine.owner.is_withdrawn(session_id):
                    return session_id
        return None

    def _check_not_withdrawn(self, spec: SessionSpec) -> None:
        """Raise ConflictError if the owner has withdrawn from the period, or a lost disk may hide that."""
        self._consent.check_not_withdrawn(spec)
        name = normalize_session_name(spec.topic, spec.period)
        for row in self.find_rows(SessionFilter(normalized_name=name)):
            with contextlib.suppress(NotFoundError):
                version = self._find_version(row.id.hex())
                submissions = version.engine.lifecycle.submissions
                record = version.engine.lifecycle.registry.read_required_record(row.id)
                if record.is_request_superseded or (
                    self._may_precede_loss(row.id.hex())
                    and (submissions.is_discarded(record) or not submissions.has_owner_request(record))
                ):
                    raise ConflictError(
                        f"it is paused because this node lost state, and the input to session {row.id.hex()} "
                        "of this topic and period may have been withdrawn; submit yourself to be counted"
                    )

    def _list_unverified_refusals(self, session_id: str) -> list[str]:
        """Before a first input, return the period's finished sessions whose withdrawal this disk may lack."""
        spec, refused_ids = self.get_spec(session_id), []
        query = SessionFilter(normalized_name=normalize_session_name(spec.topic, spec.period))
        for row in () if self.has_owner_request(session_id) else self.find_rows(query):
            with contextlib.suppress(NotFoundError):  # A fetched result has no engine.
                record = self._find_version(row.id.hex()).engine.lifecycle.registry.read_required_record(
                    row.id
                )
                is_uncounted = record.refusal or record.exclusion_reason
                if is_uncounted and not (record.is_lost_input_current or self.is_withdrawn(row.id.hex())):
                    refused_ids.append(row.id.hex())
        return refused_ids

    async def _verify_refusal(self, refused_id: str, session_id: str) -> None:
        """The holders of another roster version may have left, so their quorum is not required."""
        version = self._find_version(refused_id)
        needs_quorum = version is self._find_version(session_id)
        if await self._withdrawals.has_withdrawal(version, bytes.fromhex(refused_id), needs_quorum):
            raise ConflictError(
                f"it is paused because this node's store lacks your withdrawal from session {refused_id} "
                "of this topic and period; submit yourself to be counted"
            )

    def _may_precede_loss(self, session_id: str) -> bool:
        version = self._find_version(session_id)
        record = version.engine.lifecycle.registry.read_required_record(bytes.fromhex(session_id))
        return self._state_loss.may_precede_loss(version.roster.version, record.organizer, record.sequence)

    def _handle_loss(self, cause: LossCause) -> None:
        self._state_loss.handle_loss(cause, (roster.version for roster in self._engines.installed_rosters))
