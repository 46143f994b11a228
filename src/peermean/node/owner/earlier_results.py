"""Fetches and serves the results of roster versions that did not list the requesting member.

No neighbor is trusted. Each roster is pinned by its successor's `previous_id` and authorized by its
predecessor, and each outcome is verified against its roster. The lists of all neighbors are merged, so one
honest neighbor with a result suffices. After a joint restore, a cheater can have the result of a session that
the others have refused. So a result needs F + 1 neighbors if the seal of its chain shows that its slot was
skipped. The seal can precede the restore, so a result that at most F neighbors list is also omitted if
another one has the refusal.

The prices of a profit session derive from all its later passes, refused ones included. A member that the
first pass has counted gets those whatever the policy, as it would if it had only been absent.
"""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Annotated

import msgspec

from peermean.api.documents import EarlierResults, SessionInfo
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import ForbiddenError, InvalidInputError, NotFoundError, PeermeanError, UnavailableError
from peermean.membership.roster import FAULT_BOUND, Roster, RosterDocument, verify_document, verify_succession
from peermean.node.archive.earlier_result_store import EarlierSession
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.peer_requests import (
    RESULT_PART_BYTES,
    Request,
    ResultListRequest,
    ResultRequest,
    RosterRequest,
    download_outcome,
)
from peermean.protocol.core.frames import encode
from peermean.protocol.core.slots import find_slot_number
from peermean.protocol.lineage.succession import Gap, decode_succession, starts_chain
from peermean.protocol.sessions.outcome import Outcome, VerifiedOutcome, read_announcement, verify_outcome
from peermean.session_rows import SessionFilter, SessionRow
from peermean.statistics.profit.search import PASS_TOPIC_MARK
from peermean.statistics.spec import decode_encoded_spec

REQUEST_TIMEOUT_SECONDS = 10.0
MAX_LISTED_RESULTS = 500_000
"""Per roster version."""

_list_decoder = msgspec.msgpack.Decoder(
    Annotated[dict[str, Annotated[float, msgspec.Meta(ge=0)]], msgspec.Meta(max_length=MAX_LISTED_RESULTS)]
)
_roster_decoder = msgspec.msgpack.Decoder(RosterDocument)


class EarlierResultExchange:
    def __init__(
        self,
        engines: EngineGroup,
        sessions: SessionService,
        own_name: str,
        list_installed_rosters: Callable[[], list[Roster]],
    ) -> None:
        self._engines = engines
        self._sessions = sessions
        self._results = sessions.earlier_results
        self._own_name = own_name
        self._list_installed_rosters = list_installed_rosters
        self._fetch_lock = asyncio.Lock()
        self._unresponsive_names: set[str] = set()
        """The neighbors that have timed out during the current fetch."""
        self._wasted_seconds: defaultdict[str, float] = defaultdict(float)
        """Per neighbor, the duration of its failed downloads in the current fetch."""
        for request_type in (RosterRequest, ResultListRequest, ResultRequest):
            engines.peer_requests.handlers[request_type] = self._answer_request
        engines.status_listeners.append(self._remove_own_copy)
        engines.lineage.read_earlier_result = self._read_own_copy

    async def remove_own_copies(self) -> None:
        """Delete the fetched results that the engine of a running version can serve."""
        for version in list(self._engines.versions):
            if self._results.find_roster(version.roster.version) is not None:
                for row in self._sessions.find_rows(SessionFilter(roster_versions=(version.roster.version,))):
                    self._remove_own_copy(row.id.hex())
                    await asyncio.sleep(0)

    def get_roster(self, version: int) -> Roster:
        installed = (roster for roster in self._list_installed_rosters() if roster.version == version)
        roster = next(installed, None) or self._results.find_roster(version)
        if roster is None:
            raise NotFoundError(f"this node has neither installed nor fetched roster version {version}")
        return roster

    async def fetch_results(self) -> EarlierResults:
        """Fetch what is missing. A call that fails keeps what it has verified.

        Without `share_earlier_results`, it covers only the versions that list this member.
        """
        if self._engines.current is None:
            raise ForbiddenError("the newest roster does not list this member")
        roster = latest_roster = self._engines.current.roster
        is_shared = roster.policy.session_policy.share_earlier_results
        own_rosters = [version.roster for version in self._engines.versions[:-1]]
        if roster.version > 1 and not (is_shared or own_rosters):
            raise ForbiddenError(
                f"the policy of roster version {roster.version} sets share_earlier_results to false"
            )
        neighbors = self._list_neighbors(roster)
        owners = {version.roster.version: version.engine.owner for version in self._engines.versions}
        fetched_count = unavailable_count = 0
        async with self._fetch_lock:
            self._unresponsive_names.clear()
            self._wasted_seconds.clear()
            rosters = await self._fetch_predecessors(latest_roster, neighbors) if is_shared else own_rosters
            for roster in rosters:
                owner = owners.get(roster.version)
                if owner is None or not owner.is_ready:  # It never is if its neighbors have left.
                    self._results.add_roster(roster)
                    own_ids = self._list_own_results(roster) if owner else set()
                    outcomes = await self._fetch_version(roster, neighbors, own_ids)
                    fetched_count += outcomes.count(True)
                    unavailable_count += outcomes.count(False)
            await self.remove_own_copies()  # An engine may have caught up meanwhile.
            await self._sessions.wait_until_durable()
        return EarlierResults(self._results.list_sessions(), fetched_count, unavailable_count)

    async def fetch_missed_passes(self, first_version: int) -> None:
        """Fetch this member's later passes from the versions since `first_version` that have suspended it."""
        rosters = [
            roster
            for roster in self._list_installed_rosters()
            if roster.version >= first_version and roster.find_index(self._own_name) is None
        ]
        if not rosters or self._engines.current is None:
            return
        neighbors = self._list_neighbors(self._engines.current.roster)
        async with self._fetch_lock:
            self._unresponsive_names.clear()
            self._wasted_seconds.clear()
            for roster in rosters:
                if self._results.find_roster(roster.version) is None:
                    self._results.add_roster(roster)
                await self._fetch_version(roster, neighbors, is_for_own_passes=True)
            await self._sessions.wait_until_durable()

    def _list_neighbors(self, roster: Roster) -> list[str]:
        return [roster.members[index].name for index in roster.neighbors[roster.get_index(self._own_name)]]

    def _list_own_results(self, roster: Roster) -> set[str]:
        rows = self._sessions.find_rows(SessionFilter(roster_versions=(roster.version,)))
        final_ids = (row.id.hex() for row in rows if row.status in ("done", "refused"))
        return {session_id for session_id in final_ids if not self._results.find_session(session_id)}

    def _read_own_copy(self, session_id: bytes) -> bytes | None:
        hex_id = session_id.hex()
        return self._results.read_outcome(hex_id) if self._results.has_session(hex_id) else None

    def _remove_own_copy(self, session_id: str) -> None:
        """A fetched copy hides the member's own record. It stays until the engine can serve the outcome."""
        if copy := self._results.find_session(session_id):
            for version in self._engines.versions:
                if version.roster.version == copy.info.roster_version:
                    with suppress(PeermeanError):
                        version.engine.owner.get_outcome(session_id)
                        self._results.remove_session(session_id)

    async def _send_request(self, name: str, request: Request) -> bytes | None:
        if name not in self._unresponsive_names:
            with suppress(TimeoutError):
                async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                    return await self._engines.peer_requests.send_request(name, request, None)
            self._unresponsive_names.add(name)
        return None

    async def _fetch_predecessors(self, latest_roster: Roster, neighbors: list[str]) -> list[Roster]:
        """Return the earlier versions, newest first.

        An ID does not cover the approvals, and only the predecessor can verify them. So a first pass pins
        the IDs downward, and a second one goes upward and replaces each copy with invalid approvals.
        """
        chain = [latest_roster]
        while chain[0].version > 1:
            roster_id = chain[0].draft.previous_id
            chain.insert(0, await self._fetch_roster(chain[0].version - 1, roster_id, None, neighbors))
        installed_rosters = self._list_installed_rosters()
        for index, roster in enumerate(chain[:-1]):
            if index and not (roster in installed_rosters and chain[index - 1] in installed_rosters):
                try:
                    await asyncio.to_thread(verify_succession, chain[index - 1], roster)
                except InvalidInputError:
                    chain[index] = await self._fetch_roster(
                        roster.version, roster.roster_id, chain[index - 1], neighbors
                    )
        return chain[-2::-1]

    async def _fetch_roster(
        self, version: int, roster_id: bytes, previous: Roster | None, neighbors: list[str]
    ) -> Roster:
        """With `previous`, return a neighbor's copy that it authorizes."""
        if previous is None:
            with suppress(NotFoundError):
                return self.get_roster(version)
        for name in neighbors:
            reply = await self._send_request(name, RosterRequest(version))
            with suppress(ProtocolViolationError, PeermeanError):
                document = decode_peer_data(reply or b"", _roster_decoder, "roster")
                roster = await asyncio.to_thread(verify_document, document)
                if roster.roster_id == roster_id:
                    if previous is not None:
                        await asyncio.to_thread(verify_succession, previous, roster)
                    return roster
        raise UnavailableError(
            f"no neighbor sent roster version {version}; retry when they are online and have fetched it"
        )

    async def _fetch_version(
        self,
        roster: Roster,
        neighbors: list[str],
        own_ids: Collection[str] = (),
        is_for_own_passes: bool = False,
    ) -> list[bool]:
        """Return, for each listed result that was missing, whether it is stored now."""
        request = ResultListRequest(roster.version, is_for_own_passes)
        replies = await asyncio.gather(*(self._send_request(name, request) for name in neighbors))
        if not any(replies):
            raise UnavailableError(
                f"no neighbor listed the results of roster version {roster.version}; retry"
            )
        finish_times: defaultdict[str, dict[str, float]] = defaultdict(dict)
        for name, reply in zip(neighbors, replies, strict=True):
            with suppress(ProtocolViolationError):
                for session_id, finished_at in decode_peer_data(reply or b"", _list_decoder, "list").items():
                    finish_times[session_id][name] = min(finished_at, time.time())
        return [
            await self._fetch_result(roster, session_id, sources, neighbors)
            for session_id, sources in finish_times.items()
            if session_id not in own_ids and not self._results.has_session(session_id)
        ]

    async def _fetch_result(
        self, roster: Roster, session_id: str, finish_times: dict[str, float], neighbors: list[str]
    ) -> bool:
        """Skip a neighbor whose failures add up to a timeout, which bounds the cost of a false list."""
        wasted_seconds, source_counts = self._wasted_seconds, Counter[bytes]()
        for name in sorted(finish_times, key=lambda name: (wasted_seconds[name], name)):
            if wasted_seconds[name] >= REQUEST_TIMEOUT_SECONDS or name in self._unresponsive_names:
                continue
            started_at_seconds = time.monotonic()
            if verified := await self._fetch_outcome(roster, name, session_id):
                if verified.outcome and self._may_be_forgotten(roster, verified.outcome):
                    source_counts[digest := verified.outcome.progress.compute_digest()] += 1
                    if source_counts[digest] <= FAULT_BOUND:
                        continue
                other_names = [item for item in neighbors if item not in finish_times]
                if len(finish_times) <= FAULT_BOUND and await self._is_disputed(
                    roster, verified, other_names
                ):
                    return False
                median_time = sorted(finish_times.values())[len(finish_times) // 2]
                if self._store_result(roster, verified, median_time):
                    return True
            wasted_seconds[name] += time.monotonic() - started_at_seconds
        return False

    def _may_be_forgotten(self, roster: Roster, outcome: Outcome) -> bool:
        """Return whether the chain had skipped the outcome's slot by its seal, and had not recovered it."""
        gap, announcement = self._find_sealed_gap(roster), outcome.announcement
        slot_number = find_slot_number(roster, outcome.certificate.consensus_id)
        if gap is None or slot_number is None or not gap.is_skipped(slot_number):
            return False
        return not gap.is_recovered(announcement.organizer, announcement.sequence)

    def _find_sealed_gap(self, roster: Roster) -> Gap | None:
        """Return the gap in the decision that has sealed the chain of `roster`. A file has no decision."""
        with suppress(NotFoundError):
            successors = map(self.get_roster, count(roster.version + 1))
            if decision := next(filter(starts_chain, successors)).document.decision:
                return decode_succession(decision.value).gap
        return None

    async def _is_disputed(self, roster: Roster, verified: VerifiedOutcome, names: list[str]) -> bool:
        """Return whether one of `names` has a certified outcome of that session with another `refusal`."""
        session_id = verified.session_id.hex()
        outcomes = await asyncio.gather(*(self._fetch_outcome(roster, name, session_id) for name in names))
        return any(item and item.refusal != verified.refusal for item in outcomes)

    async def _fetch_outcome(self, roster: Roster, name: str, session_id: str) -> VerifiedOutcome | None:
        reply = await self._download_outcome(name, session_id)
        with suppress(ProtocolViolationError):
            verified = await asyncio.to_thread(verify_outcome, roster, reply)
            return verified if verified.session_id.hex() == session_id else None
        return None

    async def _download_outcome(self, name: str, session_id: str) -> bytes:
        return await download_outcome(partial(self._send_request, name), session_id)

    def _store_result(self, roster: Roster, verified: VerifiedOutcome, finished_at: float) -> bool:
        """Return False for the refusal of a session that is no later pass."""
        organizer, encoded_spec = read_announcement(outcome := verified.encoded)
        try:
            spec = decode_encoded_spec(encoded_spec)
        except InvalidInputError:  # It may be the reason for a refusal.
            return False
        if verified.refusal is not None and spec.later_pass is None:
            return False
        info = SessionInfo(
            id=verified.session_id.hex(),
            topic=spec.topic,
            period=spec.period,
            status="done" if verified.refusal is None else "refused",
            reason=verified.refusal,
            phase="finished",
            has_input=False,
            finished_at=finished_at,
            observations=[],
            roster_version=roster.version,
        )
        self._results.add_session(EarlierSession(info, roster.members[organizer].name), encoded_spec, outcome)
        return True

    def _list_pass_members(self, session_id: str) -> tuple[str, ...]:
        """Return the members that may answer a later pass, or none for any other session."""
        with suppress(PeermeanError):
            if later_pass := self._sessions.get_spec(session_id).later_pass:
                return later_pass.members
        return ()

    def _list_results(self, name: str, request: ResultListRequest) -> dict[str, float]:
        """Return the finish time of each session that `name` has requested."""
        self.get_roster(request.roster_version)  # An unknown version needs no scan.
        words = (PASS_TOPIC_MARK,) if request.is_for_own_passes else ()

        def is_listed(row: SessionRow) -> bool:
            if row.status not in ("done", "refused"):
                return False
            members = self._list_pass_members(row.id.hex()) if PASS_TOPIC_MARK in row.topic else ()
            return name in members if request.is_for_own_passes else row.status == "done" or bool(members)

        rows = self._sessions.find_rows(SessionFilter(words=words, roster_versions=(request.roster_version,)))
        return {row.id.hex(): row.finished_at for row in filter(is_listed, rows)}

    def _was_member(self, name: str, roster: Roster) -> bool:
        """Return whether `roster` or an earlier version has a record of `name`."""
        rosters = [
            roster,
            *(item for item in self._list_installed_rosters() if item.version < roster.version),
        ]
        return any(
            member.name == name for item in rosters for member in item.all_members + item.draft.suspended
        )

    def _answer_request(
        self, name: str, request: RosterRequest | ResultListRequest | ResultRequest
    ) -> bytes | None:
        roster = self._engines.latest_roster
        is_shared = roster is not None and roster.policy.session_policy.share_earlier_results
        is_active = roster is not None and roster.find_index(name) is not None
        try:
            if isinstance(request, RosterRequest):
                roster = self.get_roster(request.version)
                return encode(roster.document) if is_shared or self._was_member(name, roster) else None
            if isinstance(request, ResultRequest):
                if not (
                    is_shared
                    or self._sessions.get_roster(request.session_id).find_index(name) is not None
                    or (is_active and name in self._list_pass_members(request.session_id))
                ):
                    return None
                return self._sessions.get_outcome(request.session_id)[
                    request.offset : request.offset + RESULT_PART_BYTES
                ]
            is_listed = self.get_roster(request.roster_version).find_index(name) is not None
            is_allowed = is_shared or (is_active and (is_listed or request.is_for_own_passes))
            return encode(self._list_results(name, request)) if is_allowed else None
        except PeermeanError:
            return None
