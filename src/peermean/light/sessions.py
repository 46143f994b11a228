"""The operations of a light member's owner. Methods raise the classes of `peermean.errors`."""

import asyncio
import dataclasses
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import filterfalse
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from peermean.api import light
from peermean.api.documents import SessionInfo, SessionList, SessionListQuery, SubmissionReceipt
from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, NotFoundError, PeermeanError, UnavailableError
from peermean.files.costs.approved_terms import TermsStore, Upload
from peermean.files.costs.file_records import SavedOptionStore
from peermean.files.costs.submissions import ParsedFile, build_preview, parse_file
from peermean.files.options import ReadOptions
from peermean.files.previews import SubmissionPreview
from peermean.light.listing import SessionLister
from peermean.light.process import LightProcess
from peermean.light.state_copies import check_state_copies, record_request
from peermean.light.store import COMPLETE_KEY
from peermean.light.unsettled_requests import UnsettledRequests
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.chain.inputs import ConfirmationCallback
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS, PROPAGATION_SECONDS
from peermean.protocol.light.engine import LightEngine
from peermean.protocol.light.proofs import AdmissionProof, decode_admission_proof
from peermean.protocol.lineage.restrictions import create_restriction_error, find_restriction
from peermean.protocol.register.writer import InputState
from peermean.protocol.sessions.announcement import decode_announcement
from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.exposure import SECONDS_PER_DAY, WINDOW_DAYS
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sessions.request_rules import (
    create_closed_error,
    decode_submission,
    validate_encoded_submission,
)
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.repeats.exposure_report import Exposure, ExposureReport
from peermean.statistics.spec import SessionSpec, decode_encoded_spec
from peermean.statistics.submission import Submission

REGISTER_READ_SECONDS = 3.0
MAX_FETCH_COUNT = 50
"""The outcomes that one list fetches. The next list continues with older ones."""
_POLL_SECONDS = 0.01
_ADMISSION_POLL_SECONDS = 0.2
_REFUSAL_POLL_SECONDS = 0.5
_ANNOUNCEMENT_PREFIX = "light/announcement/"

T = TypeVar("T")


class _Session(NamedTuple):
    info: SessionInfo
    engine: LightEngine
    record: SessionRecord

    @property
    def is_open(self) -> bool:
        return self.info.status == "open"


class LightSessions:
    def __init__(self, process: LightProcess) -> None:
        self._process = process
        self._gateways = process.gateways
        self._rosters = process.rosters
        self._store = process.store
        self._requests = UnsettledRequests(process.store)
        self._lister = SessionLister(process)
        self._settled_queries: list[SessionListQuery] = []

    async def list_sessions(self, query: SessionListQuery) -> SessionList:
        """An incomplete store fetches the newest outcomes that it lacks, to report this member's part."""
        page = await self._lister.list_sessions(query)
        sessions, fetch_count = page.sessions, 0
        if sessions and not query.id_prefix:
            await self._check_state_copies()
        for index, info in reversed(list(enumerate(sessions))):
            if self._store.read(_ANNOUNCEMENT_PREFIX + info.id) is None:
                if info.status != "done" or self._store.read(COMPLETE_KEY) or fetch_count == MAX_FETCH_COUNT:
                    continue
                fetch_count += 1
            sessions[index] = (await self._load_session(info)).info
        return page

    async def get_session(self, session_id: str) -> SessionInfo:
        return (await self._find_session(session_id)).info

    async def verify_input_states(self, sessions: list[SessionInfo]) -> list[SessionInfo]:
        """Ask the holders for this member's input to each unfinished session, unless the store is sure of it.

        Without their answers it is pending. A session that is not admitted yet has no input, and no answers.
        """
        unfinished = [info for info in sessions if not info.is_final]
        if unfinished:
            await self._check_state_copies()
        engines: dict[bytes, LightEngine] = {}
        for info in unfinished:
            if info.input_state == "pending" or not self._store.read(COMPLETE_KEY):
                engine = self._process.get_engine(await self._rosters.load_version(info.roster_version))
                engine.read_register(session_id := bytes.fromhex(info.id))
                engines[session_id] = engine
        await _wait_for_holders(
            lambda: any(
                engine.entry.reader.get_input_state(key) is InputState.PENDING
                for key, engine in engines.items()
            )
        )
        verified = {info.id: info for info in sessions}
        for key, engine in engines.items():
            if engine.entry.reader.is_register_known(key):
                state = engine.entry.reader.get_input_state(key).value
                verified[key.hex()] = replace(
                    verified[key.hex()], input_state=state, has_input=state != "none"
                )
            elif verified[key.hex()].status != "open" or await self._fetch_admission_proof(
                engine.roster, key
            ):
                verified[key.hex()] = replace(verified[key.hex()], input_state="pending")
        return list(verified.values())

    def build_exposure_report(self) -> ExposureReport:
        return self._process.get_engine(self._rosters.latest).submissions.exposure.build_report()

    async def get_spec(self, session_id: str) -> SessionSpec:
        if self._store.read(_ANNOUNCEMENT_PREFIX + session_id) is None:
            await self._find_session(session_id)
        return self._read_spec(session_id)

    async def get_outcome(self, session_id: str) -> tuple[Roster, bytes]:
        """Return the session's roster version and its verified outcome."""
        session = await self._find_session(session_id)
        if not session.info.is_final:
            raise ConflictError(f"session {session_id} is {session.info.status}, and has no result yet")
        return session.engine.roster, await self._fetch_outcome(session.engine, session.record, session.info)

    async def compute_contribution(self, session_id: str) -> ContributionReport:
        roster, outcome = await self.get_outcome(session_id)
        engine = self._process.get_engine(roster)
        record = await _read_resolved_record(engine, bytes.fromhex(session_id))
        submission = engine.submissions.read_submission(record)
        return build_contribution_report(roster, engine.services.identity, outcome, submission)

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
        prepared: dict[str, tuple[_Session, ParsedFile]] = {}
        for upload in uploads:
            session_id = upload.session_id
            try:
                session, parsed = await self._prepare_input(upload)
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

        async def write_input(session_id: str, session: _Session, parsed: ParsedFile) -> None:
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
        session, parsed = await self._prepare_input(upload)
        if not session.is_open:
            await self._check_repeat(session, parsed.submission)
            return build_preview(self._read_spec(session_id), parsed)
        exposure = session.engine.check_input(session.record, parsed.submission, allow_repeat)
        if proof := await self._fetch_admission(session):
            session.engine.open_session(session.record, proof)
            parsed = _report_limits(session, parsed)
        return replace(build_preview(self._read_spec(session_id), parsed), exposure=exposure)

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

    async def _check_repeat(self, session: _Session, submission: Submission | None) -> None:
        """Raise unless the closed session has `submission`, or for None a withdrawal."""
        if self._requests.may_be_outdated(session.info.id):
            raise UnavailableError(
                "another copy may have replaced the input; retry once the session has ended"
            )
        record = await _read_resolved_record(session.engine, session.record.session_id)
        session.engine.check_repeat(record, submission)

    async def _prepare_input(self, upload: Upload) -> tuple[_Session, ParsedFile]:
        session_id = upload.session_id
        session, spec = await self._find_writable_session(session_id), self._read_spec(session_id)
        roster, latest_roster = session.engine.roster, self._rosters.latest
        if (
            session.is_open
            and roster.version < latest_roster.version
            and (reason := find_restriction(roster, latest_roster, session.record.organizer, spec))
        ):
            raise create_restriction_error(session_id, roster, latest_roster, reason)
        await self._settle_locks(session.info)
        saved = SavedOptionStore(self._store).read_saved_options(spec.topic)

        async def read_upload(terms: SessionSpec, options: ReadOptions, checks_limits: bool) -> ParsedFile:
            if not upload.is_encoded:
                ranges = None if checks_limits else terms.catalog.bounds
                return parse_file(upload.data, terms, options, saved, ranges)
            submission = decode_submission(upload.data)
            validate_encoded_submission(terms, submission, checks_limits)
            return ParsedFile(submission)

        return session, await TermsStore(self._store).read_input(spec, upload, read_upload)

    async def _settle_locks(self, info: SessionInfo) -> None:
        """Fetch the outcomes that may release a lock, or may count an input that the store lacks.

        A replaced or outdated store also charges the topic's results of the last year to the exposure budget.
        The files of one operation share each query.
        """
        queries = [SessionListQuery(topic=info.topic, period=info.period, normalize=True)]
        topic_query = SessionListQuery(topic=info.topic)
        if not self._store.read(COMPLETE_KEY):
            queries.append(topic_query)
        queries += [
            SessionListQuery(id_prefix=key) for key in self._requests.list_sessions() if key != info.id
        ]
        for query in filterfalse(self._settled_queries.__contains__, queries):
            others = (await self._lister.poll_sessions(query, is_optional=True)).sessions
            if query.id_prefix and not others:
                await self._settle_lost_session(query.id_prefix)
            for other in filter(self._may_be_charged, others) if query is topic_query else others:
                if other.is_final:
                    await self._load_session(other)
                    self._requests.delete_request(other.id)
            self._settled_queries.append(query)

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

    async def _check_state_copies(self) -> None:
        await check_state_copies(self._store, self._gateways, self._rosters)

    async def _find_session(self, session_id: str) -> _Session:
        for info in (await self._lister.poll_sessions(SessionListQuery(id_prefix=session_id[:64]))).sessions:
            if info.id == session_id:
                return await self._load_session(info)
        raise NotFoundError(
            f"this member's gateways know no session {session_id[:80]!r} that was announced after it joined"
        )

    async def _find_writable_session(self, session_id: str) -> _Session:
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

    async def _load_session(self, info: SessionInfo) -> _Session:
        """Verify the session's announcement and any outcome, and add this member's state to `info`."""
        engine = self._process.get_engine(await self._rosters.load_version(info.roster_version))
        session_id = bytes.fromhex(info.id)
        record = engine.registry.get_record(session_id) or await self._fetch_announcement(engine, session_id)
        if info.is_final and record.finished_at is None:
            await self._fetch_outcome(engine, record, info)
        if record.finished_at is not None:
            status = "refused" if record.refusal else "done"
            info = replace(info, status=status, reason=record.refusal, phase="finished")
        own_state = {name: getattr(record, name) for name in ("has_input", "is_counted", "exclusion_reason")}
        return _Session(
            replace(info, input_state=engine.get_input_status(record), **own_state), engine, record
        )

    async def _fetch_announcement(self, engine: LightEngine, session_id: bytes) -> SessionRecord:
        def add_announcement(data: bytes) -> SessionRecord:
            announcement = decode_announcement(data)
            if announcement.compute_session_id(engine.roster) != session_id:
                raise ProtocolViolationError("the announcement belongs to another session")
            record = engine.add_announcement(announcement, self._lister.announcement_times[session_id.hex()])
            self._store.write(_ANNOUNCEMENT_PREFIX + session_id.hex(), data)
            return record

        return await self._fetch_required(
            light.AnnouncementQuery(session_id), add_announcement, "announcement"
        )

    async def _fetch_outcome(self, engine: LightEngine, record: SessionRecord, info: SessionInfo) -> bytes:
        session_id = record.session_id.hex()
        if self._requests.has_request(session_id):
            await self._check_state_copies()

        def add_outcome(outcome: bytes) -> bytes:
            engine.add_outcome(record, outcome, self._requests.may_be_outdated(session_id), info.status)
            self._requests.delete_request(session_id)
            return outcome

        return await self._fetch_required(light.OutcomeQuery(record.session_id), add_outcome, "outcome")

    async def _fetch_required(
        self, query: light.AnnouncementQuery | light.OutcomeQuery, verify: Callable[[bytes], T], noun: str
    ) -> T:
        gateways = self._lister.list_sources(query.session_id)
        if (reply := await self._gateways.fetch_reply(gateways, query, verify)) is None:
            self._rosters.check_not_refused()
            raise UnavailableError(f"no gateway has sent a valid {noun} of the session; retry")
        return reply

    async def _fetch_admission_proof(self, roster: Roster, session_id: bytes) -> AdmissionProof | None:
        verify, query = partial(decode_admission_proof, roster, session_id), light.AdmissionQuery(session_id)
        return await self._gateways.fetch_reply(
            self._lister.list_sources(session_id), query, verify, is_optional=True
        )

    async def _fetch_admission(self, session: _Session) -> AdmissionProof | None:
        gateways = self._lister.list_sources(session_id := session.record.session_id)
        proof = await self._fetch_admission_proof(session.engine.roster, session_id)
        if proof is None or len(proof.histories) <= 1:
            return proof
        claims = await self._gateways.poll_gateways(gateways, light.GenerationQuery(session_id), list[int])
        agreed = (item for item in claims if claims.count(item) > FAULT_BOUND)
        return next(map(proof.replace_generations, agreed), None)

    async def _open_session(self, session: _Session) -> None:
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
        self, session: _Session, parsed: ParsedFile, allow_repeat: bool, start_time: int
    ) -> SubmissionReceipt:
        submit = partial(session.engine.submit_input, session.record, parsed.submission, allow_repeat)
        exposure = await self._write_request(session, submit, start_time)
        if parsed.options_to_save is not None:
            SavedOptionStore(self._store).save_options(session.record.topic, parsed.options_to_save)
        return _create_receipt(session, _report_limits(session, parsed), exposure)

    async def _write_request(
        self, session: _Session, request: Callable[[ConfirmationCallback], T], start_time: int
    ) -> T:
        """Call `record_request` first. Requests that begin in one iteration of the loop share an entry."""
        verdict: asyncio.Future[PeermeanError | None] = asyncio.Future()
        result = request(verdict.set_result)
        self._requests.record_start(session.info.id, start_time)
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

    def _read_spec(self, session_id: str) -> SessionSpec:
        if (stored := self._store.read(_ANNOUNCEMENT_PREFIX + session_id)) is None:
            raise NotFoundError(f"this member does not know session {session_id}")
        return decode_encoded_spec(decode_announcement(stored).encoded_spec)


async def _wait_for_holders(is_waiting: Callable[[], bool]) -> None:
    deadline_seconds = time.monotonic() + REGISTER_READ_SECONDS
    while time.monotonic() < deadline_seconds and is_waiting():
        await asyncio.sleep(_POLL_SECONDS)


async def _read_resolved_record(engine: LightEngine, session_id: bytes) -> SessionRecord:
    """Return the session's record once the store has the submission that a result counts."""
    await _wait_for_holders(partial(engine.is_resolving, session_id))
    if engine.is_resolving(session_id):
        raise UnavailableError("the holders have not told yet which submission was counted; retry")
    return engine.registry.read_required_record(session_id)


def _create_receipt(session: _Session, parsed: ParsedFile, exposure: Exposure | None) -> SubmissionReceipt:
    report = msgspec.structs.asdict(parsed.report)
    return SubmissionReceipt(session.info.id, int(parsed.submission.present.sum()), exposure, **report)


def _report_limits(session: _Session, parsed: ParsedFile) -> ParsedFile:
    plan, submission = session.engine.plans[session.record.session_id], parsed.submission
    limits, lane_count = plan.preview_limits(submission), plan.count_lanes_without_band(submission)
    report = replace(parsed.report, limits=limits, lane_count_without_band=lane_count)
    return dataclasses.replace(parsed, report=report)
