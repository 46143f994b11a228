"""A light member's results from before it joined. It fetches them on request, and verifies each one."""

from functools import partial

import msgspec
from msgspec.structs import replace

from peermean.api.documents import EarlierResults, SessionInfo, SessionList, SessionListQuery
from peermean.api.light import OutcomeQuery
from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, ForbiddenError, NotFoundError, UnavailableError
from peermean.light.process import LightProcess
from peermean.light.sessions import LightSessions
from peermean.membership.roster import Roster
from peermean.owner.sessions import MemberSessions
from peermean.protocol.light.engine import LightEngine
from peermean.protocol.sessions.outcome import read_announcement, verify_outcome
from peermean.protocol.sessions.registry import SessionRecord
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.profit.search import PASS_TOPIC_MARK
from peermean.statistics.spec import SessionSpec, decode_encoded_spec

_INFO_PREFIX = "light/earlier/info/"
_OUTCOME_PREFIX = "light/earlier/outcome/"
_FIRST_CURSOR = "earlier"
"""It follows a full page that ends with the oldest of the member's own sessions."""


class EarlierResultSessions(LightSessions):
    """The member's own sessions, and before them in every list the fetched results."""

    def __init__(self, process: LightProcess) -> None:
        super().__init__(process)
        self._earlier: dict[str, SessionInfo] = {}
        self._verified_rosters: dict[str, Roster] = {}
        """Of the fetched results that this process has verified."""
        for key in self._store.list_keys(_INFO_PREFIX):
            self._add_result(msgspec.msgpack.decode(self._store.read(key) or b"", type=SessionInfo))

    async def fetch_earlier_results(self) -> EarlierResults:
        """Fetch what is missing. A call that fails keeps what it has verified."""
        latest = self._rosters.latest
        if not latest.protocol.has_earlier_list_query:
            raise ForbiddenError("a light member can fetch earlier results only from protocol version 7 on")
        listed = await self._lister.poll_earlier_sessions()
        if latest.version > 1 and not (listed or latest.policy.session_policy.share_earlier_results):
            raise ForbiddenError(
                f"the policy of roster version {latest.version} sets share_earlier_results to false"
            )
        # The prices of a profit session also derive from its refused passes.
        finished = [
            info
            for info in listed
            if info.status == "done" or (info.is_final and PASS_TOPIC_MARK in info.topic)
        ]
        outcomes = [await self._fetch_result(info) for info in finished if info.id not in self._earlier]
        sessions = [info for info in self._earlier.values() if info.status == "done"]
        sessions.sort(key=self._create_row)
        return EarlierResults(sessions, outcomes.count(True), outcomes.count(False))

    async def load_session(self, session_id: str) -> None:
        if (info := self._earlier.get(session_id)) is None:
            await super().load_session(session_id)
        elif session_id not in self._verified_rosters:
            roster = await self._rosters.load_version(info.roster_version)
            try:
                _verify_result(roster, info, self.get_outcome(session_id))
            except ProtocolViolationError as error:
                del self._earlier[session_id], self._listed[session_id]
                self._store.delete_prefix(_INFO_PREFIX + session_id)
                raise UnavailableError(
                    f"the result of session {session_id} is damaged; fetch it again"
                ) from error
            self._verified_rosters[session_id] = roster

    async def fetch_spec(self, session_id: str) -> SessionSpec:
        if session_id in self._earlier:
            await self.load_session(session_id)
            return self.get_spec(session_id)
        return await super().fetch_spec(session_id)

    def get_spec(self, session_id: str) -> SessionSpec:
        if session_id in self._earlier:
            return decode_encoded_spec(read_announcement(self.get_outcome(session_id))[1])
        return super().get_spec(session_id)

    def get_roster(self, session_id: str) -> Roster:
        return self._verified_rosters.get(session_id) or super().get_roster(session_id)

    def get_organizer(self, session_id: str) -> str:
        if session_id in self._earlier:
            return (
                self.get_roster(session_id).members[read_announcement(self.get_outcome(session_id))[0]].name
            )
        return super().get_organizer(session_id)

    def get_outcome(self, session_id: str) -> bytes:
        if session_id in self._earlier:
            return self._store.read(_OUTCOME_PREFIX + session_id) or b""
        return super().get_outcome(session_id)

    async def get_session_page(
        self, query: SessionListQuery, roster_versions: tuple[int, ...] | None = None
    ) -> SessionList:
        versions = tuple({info.roster_version for info in self._earlier.values()})
        list_earlier = partial(MemberSessions.get_session_page, self, roster_versions=versions)
        if query.cursor in self._earlier or query.cursor == _FIRST_CURSOR:
            return await list_earlier(replace(query, cursor=None) if query.cursor == _FIRST_CURSOR else query)
        page = await super().get_session_page(query)
        if page.next_cursor or not versions:
            return page
        limit = query.limit and query.limit - len(page.sessions)
        earlier = await list_earlier(replace(query, cursor=None, limit=limit if limit != 0 else 1))
        if limit == 0:
            return replace(page, next_cursor=_FIRST_CURSOR if earlier.sessions else None)
        return replace(earlier, sessions=earlier.sessions + page.sessions)

    async def wait_for_session(self, session_id: str, timeout_seconds: float) -> SessionInfo:
        return self._earlier.get(session_id) or await super().wait_for_session(session_id, timeout_seconds)

    async def compute_contribution(self, session_id: str) -> ContributionReport:
        if session_id in self._earlier:
            raise ConflictError(
                f"this member has only the fetched result of session {session_id}, and no input"
            )
        return await super().compute_contribution(session_id)

    def _find_record(self, session_id: str) -> tuple[LightEngine, SessionRecord]:
        if session_id in self._earlier:
            raise NotFoundError(f"this member has only the fetched result of session {session_id}")
        return super()._find_record(session_id)

    async def _fetch_result(self, info: SessionInfo) -> bool | None:
        """Return whether a gateway has sent the valid outcome of `info`."""
        roster = await self._rosters.load_version(info.roster_version)
        if roster.find_light_index(self._process.identity.name) is not None:
            return (
                None  # The gateways lack that version, and took the member's own session for an earlier one.
            )
        query, verify = OutcomeQuery(bytes.fromhex(info.id)), partial(_verify_result, roster, info)
        if (
            outcome := await self._gateways.fetch_reply(self._rosters.list_gateways(), query, verify)
        ) is None:
            return False
        self._store.write(_OUTCOME_PREFIX + info.id, outcome)
        self._store.write(_INFO_PREFIX + info.id, msgspec.msgpack.encode(info))
        await self.wait_until_durable()
        self._add_result(info)
        self._verified_rosters[info.id] = roster
        return True

    def _add_result(self, info: SessionInfo) -> None:
        """Fetched results are ordered by their finish time, as on a node."""
        self._earlier[info.id] = self._listed[info.id] = info
        self._lister.announcement_times[info.id] = info.finished_at or 0.0


def _verify_result(roster: Roster, info: SessionInfo, outcome: bytes) -> bytes:
    verified = verify_outcome(roster, outcome)
    if verified.session_id.hex() != info.id or (verified.refusal is None) != (info.status == "done"):
        raise ProtocolViolationError("the outcome contradicts the listed session")
    return outcome
