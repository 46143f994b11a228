"""What a light member's owner reads about sessions. Methods raise the classes of `peermean.errors`."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from peermean.api import light
from peermean.api.documents import SessionInfo, SessionList, SessionListQuery
from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, NotFoundError, UnavailableError
from peermean.files.costs.file_records import SavedOptionStore
from peermean.files.costs.submissions import ParsedFile, parse_file
from peermean.files.layouts import LayoutPreview
from peermean.files.options import ReadOptions
from peermean.files.review.preview import preview_layout
from peermean.light.listing import SessionLister
from peermean.light.process import LightProcess
from peermean.light.state_copies import check_state_copies
from peermean.light.store import COMPLETE_KEY, LightStore
from peermean.light.unsettled_requests import UnsettledRequests
from peermean.membership.roster import Roster
from peermean.owner.sessions import MemberSessions, format_close_time
from peermean.protocol.light.engine import LightEngine
from peermean.protocol.light.proofs import AdmissionProof, decode_admission_proof
from peermean.protocol.register.writer import InputState
from peermean.protocol.sessions.announcement import decode_announcement
from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.registry import SessionRecord
from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.names import normalize_session_name
from peermean.statistics.repeats.exposure_report import ExposureReport
from peermean.statistics.spec import FloatArray, SessionSpec, decode_encoded_spec
from peermean.statistics.submission import Submission

REGISTER_READ_SECONDS = 3.0
MAX_FETCH_COUNT = 50
"""The outcomes that one list fetches. The next list continues with older ones."""
_POLL_SECONDS = 0.01
_ANNOUNCEMENT_PREFIX = "light/announcement/"
_OUTCOME_PREFIX = "light/outcome/"
"""A cache. Each process verifies an entry before its first use."""

T = TypeVar("T")


class LightSession(NamedTuple):
    info: SessionInfo
    engine: LightEngine
    record: SessionRecord

    @property
    def is_open(self) -> bool:
        return self.info.status == "open"


class ThreadParser(SavedOptionStore):
    """No other member waits for a light one, so it needs no worker process."""

    def __init__(self, process: LightProcess) -> None:
        super().__init__(process.store)
        self._rosters = process.rosters

    async def parse_upload(
        self, data: bytes, spec: SessionSpec, options: ReadOptions, ranges: FloatArray | None
    ) -> ParsedFile:
        saved = self.read_saved_options(spec.topic)
        parsed = await asyncio.to_thread(parse_file, data, spec, options, saved, ranges)
        parsed.check_age(spec.period, self._rosters.latest.policy.session_policy.min_data_age_days)
        return parsed

    async def preview_layout(self, data: bytes, spec: SessionSpec, options: ReadOptions) -> LayoutPreview:
        return await asyncio.to_thread(
            preview_layout, data, spec, options, self.read_saved_options(spec.topic)
        )


class LightSessionQueries(MemberSessions):
    def __init__(self, process: LightProcess) -> None:
        self.uploads = ThreadParser(process)
        self._process = process
        self._gateways = process.gateways
        self._rosters = process.rosters
        self._store = process.store
        self._requests = UnsettledRequests(process.store)
        self._lister = SessionLister(process)
        self._listed: dict[str, SessionInfo] = {}
        """The latest state of each session that the gateways have listed to this process."""
        self._session_rosters: dict[str, Roster] = {}
        """Of the sessions whose announcement is verified."""
        self._verified_outcome_ids: set[str] = set()

    @property
    def store(self) -> LightStore:
        return self._store

    async def load_session(self, session_id: str) -> None:
        if session_id in self._verified_outcome_ids:
            return
        info = self._listed.get(session_id)
        session = await (self._load_session(info) if info else self._find_session(session_id))
        if session.info.is_final and session_id not in self._verified_outcome_ids:
            await self._fetch_outcome(session.engine, session.record, session.info)

    async def load_period(self, topic: str, period: str) -> None:
        await self._load_rows(SessionListQuery(topic=topic, period=period, normalize=True))
        for row in self.find_rows(SessionFilter(normalized_name=normalize_session_name(topic, period))):
            await self.load_session(row.id.hex())

    async def load_topic(self, topic: str) -> None:
        await self._load_rows(SessionListQuery(topic=topic))

    async def fetch_spec(self, session_id: str) -> SessionSpec:
        if self._store.read(_ANNOUNCEMENT_PREFIX + session_id) is None:
            await self._find_session(session_id)
        return self.get_spec(session_id)

    def get_session(self, session_id: str) -> SessionInfo:
        if (info := self._listed.get(session_id)) is None:
            raise NotFoundError(f"this member does not know session {session_id}")
        if info.is_final or session_id not in self._session_rosters:
            return info
        return _add_own_state(info, *self._find_record(session_id))

    def get_spec(self, session_id: str) -> SessionSpec:
        if (stored := self._store.read(_ANNOUNCEMENT_PREFIX + session_id)) is None:
            raise NotFoundError(f"this member does not know session {session_id}")
        return decode_encoded_spec(decode_announcement(stored).encoded_spec)

    def get_roster(self, session_id: str) -> Roster:
        if (roster := self._session_rosters.get(session_id)) is None:
            raise NotFoundError(f"this member has not read session {session_id}")
        return roster

    def get_organizer(self, session_id: str) -> str:
        engine, record = self._find_record(session_id)
        return engine.roster.members[record.organizer].name

    def get_outcome(self, session_id: str) -> bytes:
        outcome = self._store.read(_OUTCOME_PREFIX + session_id)
        if outcome is None or session_id not in self._verified_outcome_ids:
            status = self.get_session(session_id).status
            raise ConflictError(f"session {session_id} is {status}, and has no result yet")
        return outcome

    def get_submission(self, session_id: str) -> Submission:
        engine, record = self._find_record(session_id)
        if (submission := engine.submissions.read_submission(record)) is None:
            raise NotFoundError(f"this member holds no input for session {session_id}")
        return submission

    def find_rows(self, query: SessionFilter) -> list[SessionRow]:
        return query.sort_and_limit(
            list(filter(query.is_match, map(self._create_row, self._listed.values())))
        )

    def find_periods(self, query: PeriodRange) -> list[SessionRow]:
        return query.sort_and_limit(self.find_rows(SessionFilter(topic=query.topic)))

    def build_exposure_report(self) -> ExposureReport:
        return self._process.get_engine(self._rosters.latest).submissions.exposure.build_report()

    async def get_session_page(
        self, query: SessionListQuery, roster_versions: tuple[int, ...] | None = None
    ) -> SessionList:
        page = await self._lister.list_sessions(query)
        if page.sessions and not query.id_prefix:
            await self._check_state_copies()
        sessions = await self._load_own_states(page.sessions)
        if not query.id_prefix:  # With it, a command only resolves an ID.
            sessions = await self._verify_input_states(sessions)
        return replace(page, sessions=sessions)

    async def wait_for_session(self, session_id: str, timeout_seconds: float) -> SessionInfo:
        """Return at once, because a command waits without the store's lock; see `LightTransport`."""
        info = (await self._find_session(session_id)).info
        return info if timeout_seconds else (await self._verify_input_states([info]))[0]

    async def compute_contribution(self, session_id: str) -> ContributionReport:
        await self.load_session(session_id)
        outcome, engine = self.get_outcome(session_id), self._find_record(session_id)[0]
        record = await read_resolved_record(engine, bytes.fromhex(session_id))
        submission = engine.submissions.read_submission(record)
        return await asyncio.to_thread(
            build_contribution_report, engine.roster, engine.services.identity, outcome, submission
        )

    async def wait_until_durable(self) -> None:
        if self._process.failure.done():  # A failed callback may have made a part of its writes.
            raise UnavailableError("the light member is stopping; retry")
        self._store.commit()

    async def run_isolated(self, call: Callable[[], T]) -> T:
        return await asyncio.to_thread(call)

    async def _load_rows(self, query: SessionListQuery) -> None:
        self._add_listed_sessions((await self._lister.poll_sessions(query)).sessions)

    def _add_listed_sessions(self, sessions: list[SessionInfo]) -> None:
        """A final state stays, because a slower poll may end after a later one."""
        for info in sessions:
            known = self._listed.get(info.id)
            if not (known and known.is_final and info.id in self._session_rosters):
                self._listed[info.id] = info

    async def _load_own_states(self, sessions: list[SessionInfo]) -> list[SessionInfo]:
        """An incomplete store fetches the newest outcomes that it lacks, to report this member's part."""
        sessions, fetch_count = list(sessions), 0
        for index, info in reversed(list(enumerate(sessions))):
            if self._store.read(_ANNOUNCEMENT_PREFIX + info.id) is None:
                if info.status != "done" or self._store.read(COMPLETE_KEY) or fetch_count == MAX_FETCH_COUNT:
                    continue
                fetch_count += 1
            sessions[index] = (await self._load_session(info)).info
        return sessions

    async def _verify_input_states(self, sessions: list[SessionInfo]) -> list[SessionInfo]:
        """Ask the holders for this member's input to each unfinished session, unless the store is sure of it.

        Without their answers it is pending. A session that is not admitted yet has no input, and no answers.
        """
        unfinished = [info for info in sessions if not info.is_final]
        if unfinished:
            await self._check_state_copies()
        engines: dict[bytes, LightEngine] = {}
        for info in unfinished:
            if info.latest_request and not info.latest_request.may_switch_off:
                continue  # It is pending, whatever the holders have.
            if info.input_state == "pending" or not self._store.read(COMPLETE_KEY):
                engine = self._process.get_engine(await self._rosters.load_version(info.roster_version))
                engine.read_register(session_id := bytes.fromhex(info.id))
                engines[session_id] = engine
        await wait_for_holders(
            lambda: any(
                engine.entry.reader.get_input_state(key) is InputState.PENDING
                for key, engine in engines.items()
            )
        )
        verified = {info.id: info for info in sessions}
        for key, engine in engines.items():
            if engine.entry.reader.is_register_known(key):
                state = engine.entry.reader.get_input_state(key).value
                info = (
                    self.get_session(key.hex()) if key.hex() in self._session_rosters else verified[key.hex()]
                )
                verified[key.hex()] = replace(info, input_state=state, has_input=state != "none")
            elif verified[key.hex()].status != "open" or await self._fetch_admission_proof(
                engine.roster, key
            ):
                verified[key.hex()] = replace(verified[key.hex()], input_state="pending")
        return list(verified.values())

    async def _check_state_copies(self) -> None:
        await check_state_copies(self._store, self._gateways, self._rosters)

    async def _find_session(self, session_id: str) -> LightSession:
        for info in (await self._lister.poll_sessions(SessionListQuery(id_prefix=session_id[:64]))).sessions:
            if info.id == session_id:
                return await self._load_session(info)
        raise NotFoundError(
            f"this member's gateways know no session {session_id[:80]!r} that was announced after it joined"
        )

    async def _load_session(self, info: SessionInfo) -> LightSession:
        """Verify the session's announcement and any outcome, and add this member's state to `info`."""
        engine = self._process.get_engine(await self._rosters.load_version(info.roster_version))
        session_id = bytes.fromhex(info.id)
        record = engine.registry.get_record(session_id) or await self._fetch_announcement(engine, session_id)
        self._session_rosters[info.id] = engine.roster
        if info.is_final and record.finished_at is None:
            await self._fetch_outcome(engine, record, info)
            record = engine.registry.read_required_record(session_id)
        info = self._listed[info.id] = _add_own_state(info, engine, record)
        return LightSession(info, engine, record)

    def _find_record(self, session_id: str) -> tuple[LightEngine, SessionRecord]:
        engine = self._process.get_engine(self.get_roster(session_id))
        return engine, engine.registry.read_required_record(bytes.fromhex(session_id))

    def _create_row(self, info: SessionInfo) -> SessionRow:
        return SessionRow(
            info.roster_version,
            self._lister.announcement_times[info.id],
            bytes.fromhex(info.id),
            info.topic,
            info.period,
            info.status,
            info.finished_at or math.inf,
            normalize_session_name(info.topic, info.period),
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

    async def _fetch_outcome(self, engine: LightEngine, record: SessionRecord, info: SessionInfo) -> None:
        session_id = record.session_id.hex()
        if self._requests.has_request(session_id):
            await self._check_state_copies()

        def add_outcome(outcome: bytes) -> bytes:
            current = engine.registry.read_required_record(record.session_id)  # Fetches may overlap.
            engine.add_outcome(current, outcome, self._requests.may_be_outdated(session_id), info.status)
            self._requests.delete_request(session_id)
            return outcome

        if stored := self._store.read(_OUTCOME_PREFIX + session_id):
            with suppress(ProtocolViolationError):
                add_outcome(stored)
                self._verified_outcome_ids.add(session_id)
                return
        outcome = await self._fetch_required(light.OutcomeQuery(record.session_id), add_outcome, "outcome")
        self._store.write(_OUTCOME_PREFIX + session_id, outcome)
        self._verified_outcome_ids.add(session_id)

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


def _add_own_state(info: SessionInfo, engine: LightEngine, record: SessionRecord) -> SessionInfo:
    if record.finished_at is not None:
        info = replace(
            info, status="refused" if record.refusal else "done", reason=record.refusal, phase="finished"
        )
    own_state = {name: getattr(record, name) for name in ("has_input", "is_counted", "exclusion_reason")}
    own_state["latest_request"], own_state["committed_request"] = engine.inputs.describe_requests(record)
    closes_at = format_close_time(record.closes_at)
    return replace(info, input_state=engine.get_input_status(record), closes_at=closes_at, **own_state)


async def wait_for_holders(is_waiting: Callable[[], bool]) -> None:
    deadline_seconds = time.monotonic() + REGISTER_READ_SECONDS
    while time.monotonic() < deadline_seconds and is_waiting():
        await asyncio.sleep(_POLL_SECONDS)


async def read_resolved_record(engine: LightEngine, session_id: bytes) -> SessionRecord:
    """Return the session's record once the store has the submission that a result counts."""
    await wait_for_holders(partial(engine.is_resolving, session_id))
    if engine.is_resolving(session_id):
        raise UnavailableError("the holders have not told yet which submission was counted; retry")
    return engine.registry.read_required_record(session_id)
