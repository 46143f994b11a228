"""A light member's submissions and withdrawals. Methods raise the classes of `peermean.errors`."""

import asyncio
import dataclasses
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import filterfalse
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from peermean.api import light
from peermean.api.documents import SessionInfo, SessionListQuery, SubmissionReceipt
from peermean.errors import ConflictError, PeermeanError, UnavailableError
from peermean.files.costs.approved_terms import TermsStore, Upload
from peermean.files.costs.submissions import ParsedFile, build_preview
from peermean.files.options import ReadOptions
from peermean.files.previews import SubmissionPreview
from peermean.light.process import LightProcess
from peermean.light.session_queries import LightSession, LightSessionQueries, read_resolved_record
from peermean.light.state_copies import record_request
from peermean.light.store import COMPLETE_KEY
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.inputs import ConfirmationCallback
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS, PROPAGATION_SECONDS
from peermean.protocol.light.engine import LightEngine
from peermean.protocol.light.proofs import AdmissionProof
from peermean.protocol.lineage.restrictions import create_restriction_error, find_restriction
from peermean.protocol.sessions.exposure import SECONDS_PER_DAY, WINDOW_DAYS, StandingRequest
from peermean.protocol.sessions.request_rules import (
    create_closed_error,
    decode_submission,
    validate_encoded_submission,
)
from peermean.statistics.repeats.exposure_report import Exposure
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

_POLL_SECONDS = 0.01
_ADMISSION_POLL_SECONDS = 0.2
_REFUSAL_POLL_SECONDS = 0.5

T = TypeVar("T")


class LightSessions(LightSessionQueries):
    def __init__(self, process: LightProcess) -> None:
        super().__init__(process)
        self.manual_request_listeners: list[Callable[[str, bool], None]] = []
        """Each gets the session's ID, and False for a withdrawal. Its writes commit with the request."""

    async def submit_input(self, upload: Upload, allow_repeat: bool, start_time: int) -> SubmissionReceipt:
        """`start_time` is when the owner began the request, in Unix nanoseconds."""
        result = (await self.submit_inputs([upload], allow_repeat, start_time))[upload.session_id]
        if isinstance(result, PeermeanError):
            raise result
        return result

    async def submit_inputs(
        self, uploads: Sequence[Upload], allow_repeat: bool, start_time: int
    ) -> dict[str, SubmissionReceipt | PeermeanError]:
        """Return a receipt or an error by session ID. The valid inputs share their entries."""
        results: dict[str, SubmissionReceipt | PeermeanError] = {}
        prepared: dict[str, tuple[LightSession, ParsedFile]] = {}
        settled_queries: list[SessionListQuery] = []
        for upload in uploads:
            session_id = upload.session_id
            try:
                session, parsed = await self._prepare_input(upload, settled_queries)
                if not session.is_open:
                    await self._check_repeat(session, parsed.submission)
                    results[session_id] = _create_receipt(session, parsed, None)
                    continue
                self._requests.check_order(session_id, start_time)
                session.engine.check_input(session.record, parsed.submission, allow_repeat)
                await self._open_session(session)
                await self._wait_until_ready(session.engine)
                prepared[session_id] = session, parsed
            except PeermeanError as error:
                results[session_id] = error

        async def write_input(session_id: str, session: LightSession, parsed: ParsedFile) -> None:
            try:
                results[session_id] = await self._write_input(session, parsed, allow_repeat, start_time)
            except PeermeanError as error:
                results[session_id] = error

        if prepared:
            await record_request(self._store, self._gateways, self._rosters)
        await asyncio.gather(*(write_input(key, *item) for key, item in prepared.items()))
        return {upload.session_id: results[upload.session_id] for upload in uploads}

    async def preview_file(self, upload: Upload, allow_repeat: bool) -> SubmissionPreview:
        """A preview requests no admission, so it reports the limits only of an admitted session."""
        session_id = upload.session_id
        session, parsed = await self._prepare_input(upload, [])
        if not session.is_open:
            await self._check_repeat(session, parsed.submission)
            return build_preview(self.get_spec(session_id), parsed)
        exposure = session.engine.check_input(session.record, parsed.submission, allow_repeat)
        if proof := await self._fetch_admission(session):
            session.engine.open_session(session.record, proof)
            parsed = _report_limits(session, parsed)
        return replace(build_preview(self.get_spec(session_id), parsed), exposure=exposure)

    async def withdraw_input(self, session_id: str, start_time: int) -> SessionInfo:
        session = await self._find_writable_session(session_id)
        if not session.is_open:
            await self._check_repeat(session, None)
            return session.info
        self._requests.check_order(session_id, start_time)
        await self._open_session(session)
        await record_request(self._store, self._gateways, self._rosters)
        await self._write_request(session, partial(session.engine.withdraw_input, session.record), start_time)
        return (await self._load_session(session.info)).info

    async def _store_automatic_input(
        self,
        session_id: str,
        parsed: ParsedFile,
        standing: StandingRequest,
        check_current: Callable[[], None],
    ) -> SubmissionReceipt:
        """Return right after storing the request. `check_current` runs right before that, and may raise."""
        session = await self._find_writable_session(session_id)
        if not session.is_open:
            raise create_closed_error(session.record)
        self._check_restrictions(session)
        await self._settle_locks(session.info, [])
        session.engine.check_input(session.record, parsed.submission, False)
        await self._open_session(session)
        await self._wait_until_ready(session.engine)
        await record_request(self._store, self._gateways, self._rosters)
        check_current()
        exposure = session.engine.submit_input(session.record, parsed.submission, False, lambda _: None)
        self._requests.record_automatic_request(session_id)
        return _create_receipt(session, _report_limits(session, parsed), exposure)

    async def _check_repeat(self, session: LightSession, submission: Submission | None) -> None:
        """Raise unless the closed session has `submission`, or for None a withdrawal."""
        if self._requests.may_be_outdated(session.info.id):
            raise UnavailableError(
                "another copy may have replaced the input; retry once the session has ended"
            )
        record = await read_resolved_record(session.engine, session.record.session_id)
        session.engine.check_repeat(record, submission)

    async def _prepare_input(
        self, upload: Upload, settled_queries: list[SessionListQuery]
    ) -> tuple[LightSession, ParsedFile]:
        session_id = upload.session_id
        session, spec = await self._find_writable_session(session_id), self.get_spec(session_id)
        self._check_restrictions(session)
        await self._settle_locks(session.info, settled_queries)

        async def read_upload(terms: SessionSpec, options: ReadOptions, checks_limits: bool) -> ParsedFile:
            if not upload.is_encoded:
                ranges = None if checks_limits else terms.catalog.bounds
                return await self.uploads.parse_upload(upload.data, terms, options, ranges)
            submission = decode_submission(upload.data)
            validate_encoded_submission(terms, submission, checks_limits)
            return ParsedFile(submission)

        return session, await TermsStore(self._store).read_input(spec, upload, read_upload)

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
        queries = [SessionListQuery(topic=info.topic, period=info.period, normalize=True)]
        topic_query = SessionListQuery(topic=info.topic)
        if not self._store.read(COMPLETE_KEY):
            queries.append(topic_query)
        queries += [
            SessionListQuery(id_prefix=key) for key in self._requests.list_sessions() if key != info.id
        ]
        for query in filterfalse(settled_queries.__contains__, queries):
            others = (await self._lister.poll_sessions(query, is_optional=True)).sessions
            if query.id_prefix and not others:
                await self._settle_lost_session(query.id_prefix)
            for other in filter(self._may_be_charged, others) if query is topic_query else others:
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
        """Return a session that is open or has a request to repeat. Check whether the store is complete."""
        session = await self._find_session(session_id)
        if not (session.is_open or session.engine.submissions.has_owner_request(session.record)):
            raise create_closed_error(session.record)
        if session.is_open and not session.engine.has_listed_key:
            raise ConflictError(
                f"session {session_id} was announced while this member had a key that it has lost, so its "
                "input there can no longer change"
            )
        await self._check_state_copies()
        return session

    async def _fetch_admission(self, session: LightSession) -> AdmissionProof | None:
        gateways = self._lister.list_sources(session_id := session.record.session_id)
        proof = await self._fetch_admission_proof(session.engine.roster, session_id)
        if proof is None or len(proof.histories) <= 1:
            return proof
        claims = await self._gateways.poll_gateways(gateways, light.GenerationQuery(session_id), list[int])
        agreed = (item for item in claims if claims.count(item) > FAULT_BOUND)
        return next(map(proof.replace_generations, agreed), None)

    async def _open_session(self, session: LightSession) -> None:
        started_at_seconds = time.monotonic()
        while (proof := await self._fetch_admission(session)) is None:
            elapsed_seconds = time.monotonic() - started_at_seconds
            if elapsed_seconds > INPUT_CALL_SECONDS:
                raise UnavailableError(f"the nodes have not admitted session {session.info.id} yet; retry")
            if not (current := await self._find_session(session.info.id)).is_open:
                raise create_closed_error(current.record)
            if elapsed_seconds > PROPAGATION_SECONDS:
                session.engine.request_admission(session.record)
            await asyncio.sleep(_ADMISSION_POLL_SECONDS)
        session.engine.open_session(session.record, proof)

    async def _wait_until_ready(self, engine: LightEngine) -> None:
        deadline_seconds = time.monotonic() + INPUT_CALL_SECONDS
        while not engine.is_ready:
            self._rosters.check_not_refused()
            if time.monotonic() > deadline_seconds:
                raise UnavailableError("too few issuers have sent prekeys, so the input is unchanged; retry")
            await asyncio.sleep(_POLL_SECONDS)

    async def _write_input(
        self, session: LightSession, parsed: ParsedFile, allow_repeat: bool, start_time: int
    ) -> SubmissionReceipt:
        submit = partial(session.engine.submit_input, session.record, parsed.submission, allow_repeat)
        exposure = await self._write_request(session, submit, start_time)
        if parsed.options_to_save is not None:
            self.uploads.save_options(session.record.topic, parsed.options_to_save)
        return _create_receipt(session, _report_limits(session, parsed), exposure)

    async def _write_request(
        self, session: LightSession, request: Callable[[ConfirmationCallback], T], start_time: int
    ) -> T:
        """Call `record_request` first. Requests that begin in one iteration of the loop share an entry."""
        verdict: asyncio.Future[PeermeanError | None] = asyncio.Future()
        result = request(verdict.set_result)
        self._requests.record_start(session.info.id, start_time)
        for listener in self.manual_request_listeners:
            listener(session.info.id, session.record.has_input)
        while not verdict.done():
            await asyncio.wait([verdict], timeout=_REFUSAL_POLL_SECONDS)
            if self._rosters.is_refused:
                session.engine.inputs.end_call(session.record.session_id)
        if error := verdict.result():
            if session.engine.get_input_status(session.record) != "pending":
                self._rosters.check_not_refused()
            raise type(error)(str(error).replace("keep the node running, and retry", "repeat the request"))
        self._requests.record_commit(session.info.id)
        return result


def _create_receipt(
    session: LightSession, parsed: ParsedFile, exposure: Exposure | None
) -> SubmissionReceipt:
    report = msgspec.structs.asdict(parsed.report)
    return SubmissionReceipt(session.info.id, int(parsed.submission.present.sum()), exposure, **report)


def _report_limits(session: LightSession, parsed: ParsedFile) -> ParsedFile:
    plan, submission = session.engine.plans[session.record.session_id], parsed.submission
    limits, lane_count = plan.preview_limits(submission), plan.count_lanes_without_band(submission)
    report = replace(parsed.report, limits=limits, lane_count_without_band=lane_count)
    return dataclasses.replace(parsed, report=report)
