"""The owner's operations on sessions, across roster versions. A write returns once it is durable."""

import asyncio
import contextlib
import dataclasses
import re
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable
from datetime import UTC, datetime
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from peermean.api.documents import (
    SUBMISSION_MEDIA_TYPE,
    SessionInfo,
    SessionList,
    SessionListQuery,
    StateLoss,
    SubmissionReceipt,
)
from peermean.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    PeermeanError,
    UnavailableError,
)
from peermean.files.costs.submissions import ParsedFile, build_preview
from peermean.files.options import ReadOptions
from peermean.files.previews import SubmissionPreview
from peermean.membership.policy import SessionPolicy
from peermean.membership.roster import Roster
from peermean.node.archive.earlier_result_store import EarlierResultStore
from peermean.node.archive.session_index import SessionIndex
from peermean.node.lookups.endorsements import Endorsements
from peermean.node.lookups.period_lookup import PeriodLookup
from peermean.node.owner.consent import ConsentStore, FirstRanges
from peermean.node.owner.standing_notices import NoticeStore, describe_changes
from peermean.node.runtime.engines import EngineGroup, RosterEngine
from peermean.node.runtime.state_loss import StateLossTracker
from peermean.node.workers.solver_worker import SolverWorker
from peermean.node.workers.uploads import UploadParser
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.protocol.sessions.outcome import compute_result, render_result
from peermean.protocol.sessions.replication import REPLICA_COUNT
from peermean.protocol.status import LossCause, SessionStatus
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.names import normalize_session_name
from peermean.statistics.profit.fleet import Fleet
from peermean.statistics.projection import find_unchanged_lanes, project_submission
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.repeats.exposure_report import ExposureReport
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import SessionSpec, decode_encoded_spec
from peermean.statistics.submission import Submission, remove_limits, validate_submission
from peermean.storage.session_table import PeriodRange, SessionFilter, SessionRow
from peermean.storage.store import Store

ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 120
WITNESS_TIMEOUT_SECONDS = 20
NEW_CHAIN_TIMEOUT_SECONDS = 10
"""An announcement waits this long for the chain that an amendment has started."""
PERIOD_CHECK_TIMEOUT_SECONDS = 10
_PERIOD_POLL_SECONDS = 0.05
_STORAGE_POLL_SECONDS = 1
_LIST_BATCH_SIZE = 200
"""A loop over the stored sessions yields to the event loop after this many."""

T = TypeVar("T")


class InputRequest(NamedTuple):
    """A request to change a session's input. It has no effect after one with a later `arrival_time`."""

    arrival_time: int
    check_current: Callable[[], None]
    """It runs right before the change, and raises if the request no longer applies."""


class AutomaticInput(NamedTuple):
    """An input from a standing rule. `parsed` was read under the terms `approved`."""

    approved: SessionSpec
    parsed: ParsedFile
    max_repeats: int | None
    notice: str = ""
    on_stored: Callable[[Submission], None] = lambda _: None
    """It gets the input on the session's lanes. Its writes commit atomically with that."""


class SessionService:
    """Methods raise the classes of `peermean.errors`."""

    def __init__(self, engines: EngineGroup, store: Store) -> None:
        self._engines = engines
        self._store = store
        self._consent = ConsentStore(store, self._find_withdrawn_session)
        self._state_loss = StateLossTracker(store)
        engines.loss_listeners.append(self._handle_loss)
        self.earlier_results = EarlierResultStore(store)
        self._index = SessionIndex(engines, store)
        self.periods = PeriodLookup(engines, self._index, self.earlier_results)
        self._endorsements = Endorsements(engines)
        self.uploads = UploadParser(store)
        self.standing_notices = NoticeStore(store)
        self.announcement_lock = asyncio.Lock()
        """Held while a thread decodes or validates a document. Several would starve the event loop."""
        self._solver = SolverWorker()
        self._status_events: dict[str, asyncio.Event] = {}
        self._applied_arrival_times: dict[bytes, int] = {}
        engines.status_listeners.append(self._handle_status_change)

    async def announce_session(
        self, spec: SessionSpec, check_current: Callable[[], None] = lambda: None
    ) -> str:
        """Announce `spec` under the newest roster and return its ID. See `InputRequest.check_current`."""
        self._check_loaded()
        if (version := self._engines.current) is None:
            roster = self._engines.latest_roster
            if roster is not None and roster.find_index(self._engines.own_name) is not None:
                raise UnavailableError(
                    f"roster version {roster.version} lists a key of this member that the node has not "
                    "loaded; retry once key_file holds it"
                )
            raise ForbiddenError("the newest roster does not list this member")
        owner, deadline = version.engine.owner, time.monotonic() + NEW_CHAIN_TIMEOUT_SECONDS
        is_amended = version.is_first_run and version is not self._engines.versions[0]
        while is_amended and not owner.is_ready and time.monotonic() < deadline:
            await asyncio.sleep(_PERIOD_POLL_SECONDS)
        async with self.announcement_lock:
            encoded_spec, spec = await asyncio.to_thread(owner.check_announcement, spec)
        if earlier_id := await self.periods.find_earlier_announcement(version, spec):
            await self._wait_until_replicated(earlier_id, "announcement")
            return earlier_id
        await self._solver.check_feasibility(spec)
        deadline = time.monotonic() + PERIOD_CHECK_TIMEOUT_SECONDS
        while not owner.check_own_period(spec) and time.monotonic() < deadline:
            await asyncio.sleep(_PERIOD_POLL_SECONDS)
        self._engines.lineage.request_renewal()
        while self._engines.holds_announcements:
            await asyncio.sleep(_PERIOD_POLL_SECONDS)
        self._check_storage()
        if self._engines.current is not version:
            return await self.announce_session(spec, check_current)
        self._check_close_time(spec, version)
        check_current()
        future: asyncio.Future[str] = asyncio.Future()
        self._engines.scheduler.wake()
        owner.announce_checked_session(encoded_spec, spec, future.set_result)
        session_id = await self._wait_for_acknowledgement(future)
        await self._wait_until_replicated(session_id, "announcement")
        return session_id

    async def submit_file(
        self, session_id: str, data: bytes, options: ReadOptions, allow_repeat: bool, request: InputRequest
    ) -> SubmissionReceipt:
        """Make `data` this member's input."""
        async with self._record_check(session_id, data, options) as first:
            parsed = await self.uploads.parse_upload(data, self.get_spec(session_id), options, *first)
            return await self._submit_manual_input(session_id, parsed, allow_repeat, request)

    async def submit_encoded(
        self, session_id: str, data: bytes, allow_repeat: bool, request: InputRequest
    ) -> SubmissionReceipt:
        """Like `submit_file`, for the encoding of `Submission.to_bytes`."""
        try:
            submission = Submission.from_bytes(data)
        except (ValueError, MemoryError) as error:
            raise InvalidInputError(f"the body is not {SUBMISSION_MEDIA_TYPE}: {error}") from error
        async with self._record_check(session_id, data, ReadOptions(saved_options="ignore")) as first:
            spec = self.get_spec(session_id)
            if submission.fleet is not None:
                await asyncio.to_thread(Fleet.from_bytes, submission.fleet)
            validate_submission(spec if first.ranges is None else remove_limits(spec), submission)
            return await self._submit_manual_input(session_id, ParsedFile(submission), allow_repeat, request)

    def accepts_automatic_input(self, session_id: str) -> bool:
        """See `SubmissionStore.accepts_automatic_input`."""
        return self._find_version(session_id).engine.owner.accepts_automatic_input(session_id)

    def is_withdrawn(self, session_id: str) -> bool:
        return self._find_version(session_id).engine.owner.is_withdrawn(session_id)

    def has_automatic_call(self, session_id: str) -> bool:
        return self._find_version(session_id).engine.owner.has_automatic_call(session_id)

    def holds_input(self, session_id: str, member_index: int) -> bool:
        return self._find_version(session_id).engine.owner.holds_input(session_id, member_index)

    def list_pending_inputs(self) -> list[str]:
        """Return the unfinished sessions whose `input_state` is `pending`."""
        return [
            item for version in self._engines.versions for item in version.engine.owner.list_pending_inputs()
        ]

    def get_manual_submission_time(self, session_id: str) -> float | None:
        return self._find_version(session_id).engine.owner.get_manual_submission_time(session_id)

    async def request_endorsement(self, session_id: str) -> None:
        await self._endorsements.request_endorsement(self._find_version(session_id), session_id)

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
        spec, parsed = self.get_spec(session_id), automatic.parsed
        summary = summarize_submission(automatic.approved, parsed.submission)
        standing = StandingRequest(summary, automatic.max_repeats)
        indexes = find_unchanged_lanes(automatic.approved, spec)
        parsed = ParsedFile(project_submission(parsed.submission, indexes), parsed.report)
        await self._prepare_locks(session_id, parsed.submission, False, standing)
        request = InputRequest(0, partial(self._check_not_withdrawn, spec))
        receipt = self._store_input(session_id, parsed, False, request, standing)
        automatic.on_stored(parsed.submission)
        changes = automatic.notice, describe_changes(receipt, int((indexes < 0).sum()))
        unfinished_ids = {session.id for session in self.list_unfinished_sessions()}
        notice = "; ".join(filter(None, changes))
        self.standing_notices.save_notice(spec.topic, session_id, notice, unfinished_ids)
        await self.wait_until_durable()

    async def submit_pass_answer(
        self, session_id: str, answer: Submission, standing: StandingRequest
    ) -> None:
        """Like `submit_automatic_input`, for a later pass of a profit session."""
        if not self._find_version(session_id).engine.owner.accepts_standing_submissions:
            raise UnavailableError("too few neighbors have confirmed that this node's store is current")
        await self._prepare_locks(session_id, answer, False, standing)
        self._store_input(session_id, ParsedFile(answer), False, InputRequest(0, lambda: None), standing)
        await self.wait_until_durable()

    async def preview_file(
        self, session_id: str, data: bytes, options: ReadOptions, allow_repeat: bool
    ) -> SubmissionPreview:
        """Raise what `submit_file` would, and submit nothing."""
        spec = self.get_spec(session_id)
        async with self._record_check(session_id, data, options) as first:
            parsed = await self.uploads.parse_upload(data, spec, options, *first)
            await self._prepare_locks(session_id, parsed.submission, allow_repeat, None)
            self._check_storage()
            self._find_version(session_id).check_input_allowed(session_id, submission=parsed.submission)
            owner = self._find_version(session_id).engine.owner
            exposure = owner.submit_input(session_id, parsed.submission, allow_repeat, is_dry_run=True)
        preview = build_preview(spec, self._report_limits(session_id, parsed))
        await self.wait_until_durable()
        return msgspec.structs.replace(preview, exposure=exposure)

    async def withdraw_input(self, session_id: str, request: InputRequest) -> None:
        self._check_fetched(session_id)
        await self._wait_for_period_check(session_id)
        spec = self.get_spec(session_id)
        is_open = self.get_session(session_id).status == "open"
        owner = self._check_request_order(session_id, request)
        is_resent = owner.is_withdrawn(session_id)
        owner.withdraw_input(session_id)
        self._applied_arrival_times[bytes.fromhex(session_id)] = request.arrival_time
        if is_open or not is_resent:
            self._consent.record_withdrawal(session_id, spec)
            self.standing_notices.delete_notice(spec.topic, session_id)
        await self._wait_until_confirmed(session_id)

    def record_catch_ups(self) -> None:
        """Fix which sessions may precede a loss of state, in each roster version that is ready."""
        for version in self._engines.versions:
            if version.engine.owner.is_ready:
                counts = version.engine.lifecycle.registry.announcement_counts
                self._state_loss.record_catch_up(version.roster.version, counts)

    def describe_state_loss(self, standing_topics: Iterable[str]) -> StateLoss | None:
        owners = (version.engine.owner for version in self._engines.versions)
        discarded_sessions = [session_id for owner in owners for session_id in owner.list_discarded_inputs()]
        return self._state_loss.describe_loss(discarded_sessions, standing_topics)

    async def close_session(self, session_id: str) -> None:
        self._check_storage()
        self._check_fetched(session_id)
        self._find_version(session_id).engine.owner.close_session(session_id)
        await self._wait_until_replicated(session_id, "close")

    async def cancel_session(self, session_id: str) -> None:
        self._check_storage()
        self._check_fetched(session_id)
        owner = self._find_version(session_id).engine.owner
        owner.cancel_session(session_id)
        await self._wait_until_replicated(session_id, "cancellation")
        owner.cancel_session(session_id)  # It raises ConflictError if the result has won meanwhile.

    def build_exposure_report(self) -> ExposureReport:
        self._check_loaded()
        if not self._engines.versions:
            raise ForbiddenError("no roster lists this member")
        return self._engines.versions[-1].engine.owner.build_exposure_report()

    def get_session_policy(self) -> SessionPolicy:
        if self._engines.latest_roster is None:
            raise UnavailableError("the node has no roster yet")
        return self._engines.latest_roster.policy.session_policy

    def get_roster(self, session_id: str) -> Roster:
        earlier = self.earlier_results.find_session(session_id)
        roster = self.earlier_results.find_roster(earlier.info.roster_version) if earlier else None
        return roster or self._find_version(session_id).roster

    def get_organizer(self, session_id: str) -> str:
        if earlier := self.earlier_results.find_session(session_id):
            return earlier.organizer
        return self._find_version(session_id).engine.owner.get_organizer(session_id)

    def get_spec(self, session_id: str) -> SessionSpec:
        if encoded_spec := self.earlier_results.read_encoded_spec(session_id):
            return decode_encoded_spec(encoded_spec)
        return self._find_version(session_id).engine.owner.get_spec(session_id)

    def get_submission(self, session_id: str) -> Submission:
        submission = self._find_version(session_id).engine.owner.get_submission(session_id)
        if submission is None:
            raise NotFoundError(f"this node holds no input for session {session_id}")
        return submission

    def get_session(self, session_id: str) -> SessionInfo:
        if earlier := self.earlier_results.find_session(session_id):
            return earlier.info
        version = self._find_version(session_id)
        return _describe_session(version, version.engine.owner.get_status(session_id))

    def list_unfinished_sessions(self) -> list[SessionInfo]:
        self._check_loaded()
        return [
            _describe_session(version, status)
            for version in self._engines.versions
            for status in version.engine.owner.list_unfinished_sessions()
        ]

    def find_rows(self, query: SessionFilter) -> list[SessionRow]:
        self._check_loaded()
        return self._index.find_rows(query)

    def find_periods(self, query: PeriodRange) -> list[SessionRow]:
        self._check_loaded()
        return self._index.find_periods(query)

    def find_finished_rows(self, since_seconds: float = 0.0, limit: int | None = None) -> list[SessionRow]:
        """Return the last finished sessions of the roster versions that list this member."""
        versions = tuple(version.roster.version for version in self._engines.versions)
        rows = self.find_rows(SessionFilter(limit, finished_since=since_seconds, roster_versions=versions))
        return [row for row in rows if not self._is_fetched_copy(row)]

    def _is_fetched_copy(self, row: SessionRow) -> bool:
        return row.announced_at == row.finished_at and bool(self.earlier_results.find_session(row.id.hex()))

    def lacks_own_sessions(self) -> bool:
        return self._engines.current is not None and self._engines.current.engine.owner.lacks_own_sessions

    def count_by_status(self) -> Counter[str]:
        self._check_loaded()
        return self._index.count_by_status()

    async def get_session_page(self, query: SessionListQuery) -> SessionList:
        """Return the newest `query.limit` matches before `query.cursor`, oldest first.

        A cursor is the ID of a page's oldest session, so later announcements do not shift the next pages.
        """
        if query.id_prefix and not self.find_rows(SessionFilter(limit=1, id_prefix=query.id_prefix)):
            self._check_not_fetching(query.id_prefix)
        selection, sessions = self._create_filter(query), list[SessionInfo]()
        while rows := self.find_rows(selection):
            for row in reversed(rows):
                if len(sessions) == query.limit:
                    return SessionList(sessions[::-1], next_cursor=sessions[-1].id)
                with contextlib.suppress(NotFoundError):  # This node no longer has that roster or its key.
                    sessions.append(self.get_session(row.id.hex()))
            if len(rows) != selection.limit:
                break
            selection = dataclasses.replace(selection, before=rows[0].position)
            await asyncio.sleep(0)
        return SessionList(sessions[::-1], next_cursor=msgspec.UNSET if query.limit is None else None)

    async def wait_for_session(self, session_id: str, timeout_seconds: float) -> SessionInfo:
        """Return the session's state once it is final, or after `timeout_seconds`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not self.get_session(session_id).is_final:
                    await self._status_events.setdefault(session_id, asyncio.Event()).wait()
        return self.get_session(session_id)

    def get_outcome(self, session_id: str) -> bytes:
        """Return the certified outcome, which anyone with the roster can verify."""
        outcome = self.earlier_results.read_outcome(session_id)
        return outcome or self._find_version(session_id).engine.owner.get_outcome(session_id)

    async def render_result(self, session_id: str) -> bytes:
        """Return the result as JSON."""
        roster = self.get_roster(session_id)
        return await asyncio.to_thread(render_result, roster, self.get_outcome(session_id))

    async def compute_result(self, session_id: str) -> SessionResult:
        return await asyncio.to_thread(
            compute_result, self.get_roster(session_id), self.get_outcome(session_id)
        )

    async def compute_contribution(self, session_id: str) -> ContributionReport:
        if self.earlier_results.find_session(session_id):
            raise ConflictError(
                f"this node has only the fetched result of session {session_id}, and no input"
            )
        owner = self._find_version(session_id).engine.owner
        return await asyncio.to_thread(owner.prepare_contribution_report(session_id))

    async def wait_until_durable(self) -> None:
        future: asyncio.Future[None] = asyncio.Future()
        self._engines.scheduler.wake()
        self._store.call_when_durable(lambda: future.set_result(None))
        await self._wait_for_acknowledgement(future)

    @contextlib.asynccontextmanager
    async def _record_check(
        self, session_id: str, data: bytes, options: ReadOptions
    ) -> AsyncIterator[FirstRanges]:
        """Yield the result of `select_ranges`. Its record of `data` is durable before a rejection leaves."""
        self._check_fetched(session_id)
        selection_digest = self.uploads.compute_selection_digest(self.get_spec(session_id).topic, options)
        ranges = self._consent.select_ranges(data, selection_digest, session_id, self.get_spec)
        try:
            yield ranges
        except (InvalidInputError, ConflictError):
            await self.wait_until_durable()
            raise

    async def _submit_manual_input(
        self, session_id: str, parsed: ParsedFile, allow_repeat: bool, request: InputRequest
    ) -> SubmissionReceipt:
        await self._prepare_locks(session_id, parsed.submission, allow_repeat, standing=None)
        receipt = self._store_input(session_id, parsed, allow_repeat, request, standing=None)
        spec = self.get_spec(session_id)
        self._consent.approve_terms(session_id, spec)
        self.record_catch_ups()
        self._state_loss.confirm_topic(spec.topic, self.list_unfinished_sessions)
        self.standing_notices.delete_notice(spec.topic, session_id)
        if parsed.options_to_save is not None:
            self.uploads.save_options(spec.topic, parsed.options_to_save)
        await self._wait_until_confirmed(session_id)
        return receipt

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
        exposure = owner.submit_input(session_id, parsed.submission, allow_repeat, standing=standing)
        self._applied_arrival_times[bytes.fromhex(session_id)] = request.arrival_time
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
            await asyncio.sleep(_PERIOD_POLL_SECONDS)

    async def _wait_until_confirmed(self, session_id: str) -> None:
        """Wait until the latest request holds, whatever happens to this node and its disk."""
        verdicts: asyncio.Queue[PeermeanError | None] = asyncio.Queue()
        self._find_version(session_id).engine.owner.call_when_input_confirmed(session_id, verdicts.put_nowait)
        await self.wait_until_durable()
        try:
            error = await asyncio.wait_for(verdicts.get(), WITNESS_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(
                f"the change is stored, but too few members confirmed it within "
                f"{WITNESS_TIMEOUT_SECONDS} s, so an earlier input could still count; retry"
            ) from None
        await self.wait_until_durable()  # A withdrawal releases its locks only now.
        if error is not None:
            raise error

    async def _wait_until_replicated(self, session_id: str, request_name: str) -> None:
        """Wait until the organizer's request is durable here and at an honest neighbor."""
        replicated = asyncio.Event()
        self._find_version(session_id).engine.owner.call_when_replicated(session_id, replicated.set)
        await self.wait_until_durable()
        try:
            await asyncio.wait_for(replicated.wait(), WITNESS_TIMEOUT_SECONDS)
        except TimeoutError:
            members = (
                "no quorum" if request_name == "cancellation" else f"fewer than {REPLICA_COUNT} neighbors"
            )
            raise UnavailableError(
                f"the {request_name} of session {session_id} is stored and will spread, but {members} "
                f"confirmed it within {WITNESS_TIMEOUT_SECONDS} s, so it may not take effect; retry"
            ) from None

    def _check_request_order(self, session_id: str, request: InputRequest) -> OwnerApi:
        """Requests are ordered by arrival, because reading and parsing their bodies can end in any order."""
        self._check_storage()
        self._check_loaded()
        owner = self._find_version(session_id).engine.owner
        request.check_current()
        if request.arrival_time < self._applied_arrival_times.get(bytes.fromhex(session_id), 0):
            raise ConflictError(
                f"a later request has already submitted or withdrawn the input of {session_id}"
            )
        return owner

    def _report_limits(self, session_id: str, parsed: ParsedFile) -> ParsedFile:
        owner = self._find_version(session_id).engine.owner
        limits, lane_count = owner.preview_limits(session_id, parsed.submission)
        report = msgspec.structs.replace(parsed.report, limits=limits, lane_count_without_band=lane_count)
        return dataclasses.replace(parsed, report=report)

    def _create_filter(self, query: SessionListQuery) -> SessionFilter:
        before = None
        if query.cursor is not None:
            is_id = re.fullmatch("[0-9a-f]{64}", query.cursor)
            if not is_id or not (rows := self.find_rows(SessionFilter(id_prefix=query.cursor))):
                raise InvalidInputError(f"cursor {query.cursor[:80]!r} is not a next_cursor of this node")
            before = rows[0].position
        limit = min(query.limit or _LIST_BATCH_SIZE, _LIST_BATCH_SIZE) + 1
        words = tuple(set(query.search.casefold().split()))
        if query.normalize and query.topic is not None and query.period is not None:
            name = normalize_session_name(query.topic, query.period)
            return SessionFilter(limit, before, query.id_prefix, normalized_name=name, words=words)
        return SessionFilter(limit, before, query.id_prefix, query.topic, query.period, words=words)

    def _find_version(self, session_id: str) -> RosterEngine:
        for version in reversed(self._engines.versions):
            with contextlib.suppress(NotFoundError):
                version.engine.owner.get_status(session_id)
                return version
        self._check_loaded()
        if self.earlier_results.find_session(session_id):
            raise NotFoundError(f"this node has only the fetched result of session {session_id}")
        raise NotFoundError(f"this node does not know session {session_id}")

    def _check_fetched(self, session_id: str) -> None:
        """Raise UnavailableError for an unknown session that a lost disk may have held."""
        try:
            self._find_version(session_id)
        except NotFoundError:
            self._check_not_fetching(session_id)
            raise

    def _check_not_fetching(self, unknown_id: str) -> None:
        if any(version.is_fetching_sessions for version in self._engines.versions):
            raise UnavailableError(
                f"this node is still fetching sessions, and does not know {unknown_id[:80]!r} yet; retry"
            ) from None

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
                if self._state_loss.may_precede_loss(
                    version.roster.version, record.organizer, record.sequence
                ) and (submissions.is_discarded(record) or not submissions.has_owner_request(record)):
                    raise ConflictError(
                        f"it is paused because this node lost state, and the input to session {row.id.hex()} "
                        "of this topic and period may have been withdrawn; submit yourself to be counted"
                    )

    def _handle_loss(self, cause: LossCause) -> None:
        self._state_loss.handle_loss(cause, (roster.version for roster in self._engines.installed_rosters))

    def _handle_status_change(self, session_id: str) -> None:
        event = self._status_events.pop(session_id, None)
        if event is not None:
            event.set()

    def _check_close_time(self, spec: SessionSpec, version: RosterEngine) -> None:
        """Reject a new session that would close at once. A repeated announcement stays idempotent."""
        if spec.closes_at is None or not 0 <= spec.closes_at <= time.time():
            return
        if not version.engine.owner.has_announced(spec):
            close_time = datetime.fromtimestamp(spec.closes_at, UTC)
            raise InvalidInputError(f"closes_at {close_time:%Y-%m-%d %H:%M:%S} UTC is in the past")

    def _check_loaded(self) -> None:
        if not self._engines.is_loaded:
            raise UnavailableError("the node is starting and has not loaded its sessions yet; retry")

    def _check_storage(self) -> None:
        if self._store.error is not None:
            raise UnavailableError(f"the node cannot write to its disk: {self._store.error}")

    async def _wait_for_acknowledgement(self, future: asyncio.Future[T]) -> T:
        for _ in range(ACKNOWLEDGEMENT_TIMEOUT_SECONDS // _STORAGE_POLL_SECONDS):
            await asyncio.wait([future], timeout=_STORAGE_POLL_SECONDS)
            if future.done():
                return future.result()
            self._check_storage()
        raise UnavailableError(
            f"the write was not durable within {ACKNOWLEDGEMENT_TIMEOUT_SECONDS} s; retry it"
        )


def _describe_session(version: RosterEngine, status: SessionStatus) -> SessionInfo:
    return SessionInfo(
        *msgspec.structs.astuple(status),
        roster_version=version.roster.version,
        organizer=version.engine.owner.get_organizer(status.id),
    )
