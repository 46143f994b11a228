"""A light member's submissions and withdrawals. Methods raise the classes of `peermean.errors`."""

import asyncio
import dataclasses
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from functools import partial
from itertools import filterfalse
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from peermean.api import light
from peermean.api.documents import SessionInfo, SessionListQuery, SubmissionReceipt
from peermean.api.input_headers import InputHeaders
from peermean.errors import ConflictError, NotFoundError, PeermeanError, RequestQueuedError, UnavailableError
from peermean.files.costs.approved_terms import TermsStore, Upload
from peermean.files.costs.submissions import ParsedFile, build_preview
from peermean.files.previews import SubmissionPreview
from peermean.light.process import LightProcess
from peermean.light.session_queries import (
    LightSession,
    LightSessionQueries,
    read_resolved_record,
    wait_for_holders,
)
from peermean.light.state_copies import record_request
from peermean.light.store import COMPLETE_KEY
from peermean.membership.roster import FAULT_BOUND
from peermean.owner.inputs import InputRequest, create_input_reader
from peermean.owner.period_sessions import check_result_is_possible
from peermean.protocol.chain.inputs import REQUEST_PREFIX
from peermean.protocol.chain.request_status import create_error
from peermean.protocol.core.timeouts import PROPAGATION_SECONDS
from peermean.protocol.light.engine import LightEngine
from peermean.protocol.light.proofs import AdmissionProof
from peermean.protocol.lineage.restrictions import create_restriction_error, find_restriction
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.sessions.exposure import SECONDS_PER_DAY, WINDOW_DAYS, StandingRequest
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sessions.request_rules import (
    create_closed_error,
)
from peermean.protocol.status import RequestStatus
from peermean.statistics.repeats.exposure_report import Exposure
from peermean.statistics.submission import Submission

MAX_CONCURRENT_QUERY_COUNT = 3
"""Further fetches would wait for a gateway's slot, take it for slow, and ask the other gateways too."""
MAX_RESUME_INTERVAL_SECONDS = 60.0
_POLL_SECONDS = 0.2
_POLL_SHARE = 0.1
"""Of the time that a call has waited."""

T = TypeVar("T")
Item = TypeVar("Item")


class LightSessions(LightSessionQueries):
    """`start_time` is when the owner began a request, in Unix nanoseconds."""

    def __init__(self, process: LightProcess) -> None:
        super().__init__(process)
        self.manual_request_listeners: list[Callable[[str, bool], None]] = []
        """Each gets the session's ID, and False for a withdrawal. Its writes commit with the request."""
        self.commit_listeners: list[Callable[[str], None]] = [self._requests.record_commit]
        """Each gets the ID of a session whose manual request has committed."""
        self._resumed_since_seconds, self._resumes_at_seconds = math.inf, -math.inf
        """Monotonic. Each new request resets them, and a commit the second."""
        self._query_slots = asyncio.Semaphore(MAX_CONCURRENT_QUERY_COUNT)

    @property
    def has_queued_requests(self) -> bool:
        return bool(self._list_queued_sessions())

    def describe_queued_requests(self) -> list[RequestStatus]:
        """Return those whose sessions this process has read."""
        session_ids = filter(self._session_rosters.__contains__, self._list_queued_sessions())
        return list(filter(None, (self.get_session(key).latest_request for key in session_ids)))

    async def submit_input(
        self, upload: Upload, allow_repeat: bool, request: InputRequest
    ) -> SubmissionReceipt:
        assert request.arrival_time is not None
        start_time, headers = request.arrival_time, request.headers
        results = await self.submit_inputs(
            [upload], allow_repeat, start_time, headers.wait_seconds, {upload.session_id: headers.file_name}
        )
        if isinstance(result := results[upload.session_id], PeermeanError):
            raise result
        return result

    async def submit_inputs(
        self,
        uploads: Sequence[Upload],
        allow_repeat: bool,
        start_time: int,
        wait_seconds: float | None = None,
        file_names: Mapping[str, str | None] | None = None,
    ) -> dict[str, SubmissionReceipt | PeermeanError]:
        """Return a receipt or an error by session ID. The valid inputs share their entries."""
        results: dict[str, SubmissionReceipt | PeermeanError] = {}
        prepared: dict[str, tuple[LightSession, ParsedFile]] = {}
        sessions = await self._run_queries(self._find_writable_session, [item.session_id for item in uploads])
        settled_queries: list[SessionListQuery] = []
        if found := [session for session in sessions if isinstance(session, LightSession)]:
            await self._check_state_copies()
            queries = {repr(query): query for item in found for query in self._list_lock_queries(item.info)}
            await self._run_queries(partial(self._settle_query, settled_queries), queries.values())
        for upload, session in zip(uploads, sessions, strict=True):
            try:
                if isinstance(session, PeermeanError):
                    raise session
                parsed = await self._prepare_input(session, upload, settled_queries)
                if session.is_open:
                    self._requests.check_order(upload.session_id, start_time)
                    session.engine.check_input(session.record, parsed.submission, allow_repeat)
                    prepared[upload.session_id] = session, parsed
                else:
                    await self._check_repeat(session, parsed.submission)
                    results[upload.session_id] = _create_receipt(session, parsed, None)
            except PeermeanError as error:
                results[upload.session_id] = error

        async def write_input(session_id: str, session: LightSession, parsed: ParsedFile) -> None:
            headers = InputHeaders(wait_seconds, (file_names or {}).get(session_id))
            try:
                results[session_id] = await self._write_input(
                    session, parsed, allow_repeat, start_time, headers
                )
            except PeermeanError as error:
                results[session_id] = error

        if prepared:
            await self._prepare_requests([session for session, _ in prepared.values()])
        await asyncio.gather(*(write_input(key, *item) for key, item in prepared.items()))
        return {upload.session_id: results[upload.session_id] for upload in uploads}

    async def resume_requests(self) -> None:
        """Drive the stored requests, until each has ended or is blocked.

        They can stay blocked for days, so repeated calls ask the gateways at growing intervals.
        Each leaves a token there, because an earlier backup would take a request that commits for unsent.
        """
        now_seconds = time.monotonic()
        if now_seconds < self._resumes_at_seconds:
            return
        self._resumed_since_seconds = min(self._resumed_since_seconds, now_seconds)
        interval_seconds = min(
            _POLL_SHARE * (now_seconds - self._resumed_since_seconds), MAX_RESUME_INTERVAL_SECONDS
        )
        self._resumes_at_seconds = now_seconds + interval_seconds
        await self._check_state_copies()
        sessions, session_ids = [], self._list_queued_sessions()
        for key, found in zip(
            session_ids, await self._run_queries(self._find_session, session_ids), strict=True
        ):
            if isinstance(found, NotFoundError):
                await self._settle_lost_session(key)
            elif isinstance(found, LightSession) and not found.info.is_final:
                sessions.append(found)
                self._follow_commits(found.engine)
                if self._requests.may_be_outdated(key):
                    found.engine.inputs.discard_savepoint(found.record.session_id)
                found.engine.resume_requests()
                if found.info.status == "running" and not _is_admitted(
                    found
                ):  # It would end its whole batch.
                    found.engine.inputs.abandon_request(found.record.session_id, WriteResult.CLOSED)
        sessions = [item for item in sessions if not item.engine.inputs.is_settled(item.record.session_id)]
        await self._prepare_requests(sessions)
        for session in filterfalse(_is_admitted, sessions):
            session.engine.request_admission(session.record)
        while sessions := [item for item in sessions if _is_advancing(item)]:
            await asyncio.sleep(_POLL_SECONDS)
            await asyncio.gather(*map(self._follow_request, sessions))
        await self.wait_until_durable()

    async def preview_file(self, upload: Upload, allow_repeat: bool) -> SubmissionPreview:
        """A preview requests no admission, so it reports the limits only of an admitted session."""
        session_id = upload.session_id
        session = await self._find_writable_session(session_id)
        await self._check_state_copies()
        parsed = await self._prepare_input(session, upload, [])
        if not session.is_open:
            await self._check_repeat(session, parsed.submission)
            return build_preview(self.get_spec(session_id), parsed)
        exposure = session.engine.check_input(session.record, parsed.submission, allow_repeat)
        if proof := await self._fetch_admission(session):
            session.engine.open_session(session.record, proof)
        return replace(
            build_preview(self.get_spec(session_id), _report_limits(session, parsed)), exposure=exposure
        )

    async def withdraw_input(self, session_id: str, request: InputRequest) -> SessionInfo:
        assert request.arrival_time is not None
        start_time, wait_seconds = request.arrival_time, request.headers.wait_seconds
        session = await self._find_writable_session(session_id)
        await self._check_state_copies()
        if not session.is_open:
            await self._check_repeat(session, None)
            return session.info
        self._requests.check_order(session_id, start_time)
        await self._prepare_requests([session])
        self._requests.check_order(session_id, start_time)
        session.engine.withdraw_input(session.record, None)
        return await self._wait_for_commit(
            session, start_time, wait_seconds, partial(self.get_session, session_id)
        )

    async def _store_automatic_input(
        self,
        session_id: str,
        parsed: ParsedFile,
        standing: StandingRequest,
        check_current: Callable[[], None],
    ) -> SubmissionReceipt:
        """Return right after storing the request. `check_current` runs right before that, and may raise."""
        session = await self._find_writable_session(session_id)
        await self._check_state_copies()
        if not session.is_open:
            raise create_closed_error(session.record)
        self._check_restrictions(session)
        await self._settle_locks(session.info, [])
        session.engine.check_input(session.record, parsed.submission, False, standing)
        await self._open_sessions([session])
        await record_request(self._store, self._gateways, self._rosters)
        check_current()
        exposure = session.engine.submit_input(session.record, parsed.submission, False, None, standing)
        self._requests.record_automatic_request(session_id)
        return _create_receipt(session, parsed, exposure)

    async def _check_repeat(self, session: LightSession, submission: Submission | None) -> None:
        """Raise unless the closed session has `submission`, or for None a withdrawal."""
        if self._requests.may_be_outdated(session.info.id):
            raise UnavailableError(
                "another copy may have replaced the input; retry once the session has ended"
            )
        record = await read_resolved_record(session.engine, session.record.session_id)
        session.engine.check_repeat(record, submission)

    async def _prepare_input(
        self, session: LightSession, upload: Upload, settled_queries: list[SessionListQuery]
    ) -> ParsedFile:
        spec = self.get_spec(upload.session_id)
        self._check_restrictions(session)
        await self._settle_locks(session.info, settled_queries)
        await check_result_is_possible(self, upload.session_id, self._process.identity.name)
        is_strict = session.engine.roster.policy.organizer_limits.approve_changed_terms
        read = create_input_reader(upload, self.uploads)
        return await TermsStore(self._store).read_input(spec, upload, read, is_strict)

    def _check_restrictions(self, session: LightSession) -> None:
        session_id, spec = session.info.id, self.get_spec(session.info.id)
        roster, latest_roster = session.engine.roster, self._rosters.latest
        if (
            session.is_open
            and roster.version < latest_roster.version
            and (reason := find_restriction(roster, latest_roster, session.record.organizer, spec))
        ):
            raise create_restriction_error(session_id, roster, latest_roster, reason)

    async def _settle_locks(self, info: SessionInfo, settled_queries: list[SessionListQuery]) -> None:
        """Fetch the outcomes that may release a lock, or may count an input that the store lacks.

        A replaced or outdated store also charges the topic's results of the last year to the exposure budget.
        The files of one operation share `settled_queries`.
        """
        for query in filterfalse(settled_queries.__contains__, self._list_lock_queries(info)):
            await self._settle_query(settled_queries, query)

    def _list_lock_queries(self, info: SessionInfo) -> list[SessionListQuery]:
        queries = [SessionListQuery(topic=info.topic, period=info.period, normalize=True)]
        if not self._store.read(COMPLETE_KEY):
            queries.append(SessionListQuery(topic=info.topic))
        other_ids = (key for key in self._requests.list_sessions() if key != info.id)
        return queries + [SessionListQuery(id_prefix=key) for key in other_ids]

    async def _settle_query(self, settled_queries: list[SessionListQuery], query: SessionListQuery) -> None:
        others = (await self._lister.poll_sessions(query, is_optional=True)).sessions
        if query.id_prefix and not others:
            await self._settle_lost_session(query.id_prefix)
        is_topic_query = query.topic is not None and query.period is None
        for other in filter(self._may_be_charged, others) if is_topic_query else others:
            if other.is_final:
                await self._load_session(other)
                self._requests.delete_request(other.id)
        settled_queries.append(query)

    def _may_be_charged(self, info: SessionInfo) -> bool:
        last_seconds = max(self._lister.announcement_times[info.id], info.finished_at or 0)
        return info.status == "done" and last_seconds > time.time() - WINDOW_DAYS * SECONDS_PER_DAY

    async def _settle_lost_session(self, session_id: str) -> None:
        """Release the lock of a session that the nodes have forgotten in a joint restore."""
        suffix = f"/unfinished/{session_id}"
        for key in filter(lambda key: key.endswith(suffix), self._store.list_keys("roster/")):
            query = light.LostSessionQuery(bytes.fromhex(key.split("/")[1]), bytes.fromhex(session_id))
            claims = await self._gateways.poll_gateways(self._rosters.list_gateways(), query, int)
            if version := next((item for item in claims if claims.count(item) > FAULT_BOUND), None):
                engine = self._process.get_engine(await self._rosters.load_version(version))
                engine.finish_lost_session(engine.registry.read_required_record(query.session_id))
                self._requests.delete_request(session_id)

    async def _find_writable_session(self, session_id: str) -> LightSession:
        """Return a session that is open or has a request to repeat."""
        session = await self._find_session(session_id)
        if not (session.is_open or session.engine.submissions.has_owner_request(session.record)):
            raise create_closed_error(session.record)
        if session.is_open and not session.engine.has_listed_key:
            raise ConflictError(
                f"session {session_id} was announced while this member had a key that it has lost, so its "
                "input there can no longer change"
            )
        self._follow_commits(session.engine)
        self._resumed_since_seconds, self._resumes_at_seconds = math.inf, -math.inf
        return session

    async def _fetch_admission(self, session: LightSession) -> AdmissionProof | None:
        gateways = self._lister.list_sources(session_id := session.record.session_id)
        proof = await self._fetch_admission_proof(session.engine.roster, session_id)
        if proof is None or len(proof.histories) <= 1:
            return proof
        claims = await self._gateways.poll_gateways(gateways, light.GenerationQuery(session_id), list[int])
        agreed = (item for item in claims if claims.count(item) > FAULT_BOUND)
        return next(map(proof.replace_generations, agreed), None)

    async def _run_queries(
        self, query: Callable[[Item], Awaitable[T]], items: Iterable[Item]
    ) -> list[T | PeermeanError]:
        """Return the result or the error of `query` for each of `items`. Their round trips overlap."""

        async def run_query(item: Item) -> T | PeermeanError:
            try:
                async with self._query_slots:
                    return await query(item)
            except PeermeanError as error:
                return error

        return await asyncio.gather(*map(run_query, items))

    async def _prepare_requests(self, sessions: list[LightSession]) -> None:
        """Call it right before storing manual requests, or continuing stored ones.

        An incomplete store first reads what other copies have written. A request that continues in a later
        process could otherwise not tell those earlier requests from later ones.
        """
        await self._open_sessions(sessions)
        unread = [] if self._store.read(COMPLETE_KEY) else list(filter(_is_admitted, sessions))
        for session in unread:
            session.engine.read_register(session.record.session_id)
        await wait_for_holders(
            lambda: (
                not all(item.engine.entry.reader.is_register_known(item.record.session_id) for item in unread)
            )
        )
        await record_request(self._store, self._gateways, self._rosters)

    async def _open_sessions(self, sessions: list[LightSession]) -> None:
        """Open the admitted ones at once, so that their requests share an entry."""
        sessions = [session for session in sessions if not _is_admitted(session)]
        for session, proof in zip(
            sessions, await self._run_queries(self._fetch_admission, sessions), strict=True
        ):
            if isinstance(proof, AdmissionProof) and session.record.finished_at is None:
                session.engine.open_session(session.record, proof)

    async def _follow_request(self, session: LightSession) -> None:
        """Give the engine what only the gateways know about a queued request. Call it repeatedly."""
        inputs, session_id = session.engine.inputs, session.record.session_id
        if self._rosters.is_refused:
            inputs.abandon_request(session_id, WriteResult.UNAVAILABLE)
        elif not _is_admitted(session):
            await self._open_sessions([session])
        if _is_admitted(session) or inputs.is_settled(session_id):
            return
        (current,) = await self._run_queries(self._find_session, [session.info.id])
        if isinstance(current, LightSession) and current.info.status == "running":
            inputs.abandon_request(session_id, WriteResult.CLOSED)
        elif (
            request := session.record.latest_request
        ) and time.time() > request.requested_at + PROPAGATION_SECONDS:
            session.engine.request_admission(session.record)

    def _follow_commits(self, engine: LightEngine) -> None:
        if self._handle_commit not in engine.inputs.commit_listeners:
            engine.inputs.commit_listeners.append(self._handle_commit)

    def _handle_commit(self, record: SessionRecord) -> None:
        self._resumes_at_seconds = -math.inf
        for listener in self.commit_listeners:
            listener(record.session_id.hex())

    def _list_queued_sessions(self) -> list[str]:
        keys = self._store.list_keys("roster/")
        return [key.rpartition("/")[2] for key in keys if f"/{REQUEST_PREFIX}" in key]

    async def _write_input(
        self,
        session: LightSession,
        parsed: ParsedFile,
        allow_repeat: bool,
        start_time: int,
        headers: InputHeaders,
    ) -> SubmissionReceipt:
        self._requests.check_order(session.info.id, start_time)
        exposure = session.engine.submit_input(
            session.record, parsed.submission, allow_repeat, None, file_name=headers.file_name
        )
        if parsed.options_to_save is not None:
            self.uploads.save_options(session.record.topic, parsed.options_to_save)
        get_receipt = partial(_create_receipt, session, parsed, exposure)
        return await self._wait_for_commit(session, start_time, headers.wait_seconds, get_receipt)

    async def _wait_for_commit(
        self,
        session: LightSession,
        start_time: int,
        wait_seconds: float | None,
        get_document: Callable[[], T],
    ) -> T:
        """Call it right after storing a request. Those of one iteration of the loop share an entry."""
        verdict: asyncio.Future[PeermeanError | None] = asyncio.Future()
        session.engine.inputs.add_callback(session.record.session_id, verdict.set_result, wait_seconds)
        self._requests.record_start(session.info.id, start_time)
        for listener in self.manual_request_listeners:
            listener(session.info.id, session.record.has_input)
        started_at_seconds, poll_seconds = time.monotonic(), _POLL_SECONDS
        while not (await asyncio.wait([verdict], timeout=poll_seconds))[0]:
            await self._follow_request(session)
            poll_seconds = max(_POLL_SECONDS, _POLL_SHARE * (time.monotonic() - started_at_seconds))
        error = verdict.result()
        if isinstance(error, RequestQueuedError) and wait_seconds is None:
            await self._run_queries(
                self._find_session, [session.info.id]
            )  # Its holders refuse a finished one.
            if (request := self.get_session(session.info.id).latest_request) and request.state == "dropped":
                error = create_error(session.record.session_id, WriteResult.CLOSED)
        elif isinstance(error, RequestQueuedError):
            error.document = get_document()
        await self.wait_until_durable()
        if error is None:
            return get_document()
        if session.engine.get_input_status(session.record) != "pending":
            self._rosters.check_not_refused()
        raise error


def _create_receipt(
    session: LightSession, parsed: ParsedFile, exposure: Exposure | None
) -> SubmissionReceipt:
    report = msgspec.structs.asdict(_report_limits(session, parsed).report)
    return SubmissionReceipt(session.info.id, int(parsed.submission.present.sum()), exposure, **report)


def _is_admitted(session: LightSession) -> bool:
    return session.record.session_id in session.engine.plans


def _is_advancing(session: LightSession) -> bool:
    record = session.engine.registry.read_required_record(session.record.session_id)
    request, _ = session.engine.inputs.describe_requests(record)
    return request is not None and not (request.may_switch_off or request.is_blocked)


def _report_limits(session: LightSession, parsed: ParsedFile) -> ParsedFile:
    if not _is_admitted(session):
        return parsed
    plan, submission = session.engine.plans[session.record.session_id], parsed.submission
    limits, lane_count = plan.preview_limits(submission), plan.count_lanes_without_band(submission)
    report = replace(parsed.report, limits=limits, lane_count_without_band=lane_count)
    return dataclasses.replace(parsed, report=report)
