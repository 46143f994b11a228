"""Answers the queries of light members, and passes the segments of their tunnels to the engines.

Any admitted light member may ask, because one with an old roster may not know its gateways. It
learns only about the sessions of the versions that list it, and the results that the policy shares.
"""

import asyncio
import time
from contextlib import suppress
from functools import partial

import msgspec

from peermean.api import light
from peermean.api.documents import SessionListQuery
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import ConflictError, InvalidInputError, PeermeanError
from peermean.membership.proposals import Proposal
from peermean.membership.successors import create_successor_proof
from peermean.node.owner.proposals import get_proposal_component
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.batches import decode_batch, get_roster_tag
from peermean.node.runtime.engines import EngineGroup
from peermean.protocol.core.frames import encode
from peermean.protocol.light.proofs import build_admission_proof
from peermean.protocol.lineage.succession import starts_chain
from peermean.recent_usage import RecentUsage

MAX_PROCESSOR_SHARE = 0.2
BURST_SECONDS = 2.0
"""All queries together get that share of the node's time, after a burst of this long."""

_TOKEN_PREFIX = "light-token/"
_request_decoder = msgspec.msgpack.Decoder(light.Request)


class LightGateway:
    def __init__(self, engines: EngineGroup, sessions: SessionService) -> None:
        self._engines = engines
        self._sessions = sessions
        self._links = engines.transport.light_links
        self._links.on_frame = self._receive_batch
        self._pending: dict[str, list[light.Request]] = {}
        self._processor_seconds = RecentUsage()
        self._request_event = asyncio.Event()

    async def run(self) -> None:
        """Answer the member whose recent queries have taken the least time first, until cancelled."""
        refill_at_seconds = 0.0
        while True:
            while not self._pending:
                self._request_event.clear()
                await self._request_event.wait()
            name = min(
                self._pending, key=partial(self._processor_seconds.get_amount, now_seconds=time.monotonic())
            )
            request, *others = self._pending.pop(name)
            if others:
                self._pending[name] = others
            started_at_seconds = time.thread_time()
            await self._answer_request(name, request)
            cost_seconds = (time.thread_time() - started_at_seconds) / MAX_PROCESSOR_SHARE
            self._processor_seconds.add_amount(name, cost_seconds, time.monotonic())
            refill_at_seconds = max(refill_at_seconds, time.monotonic()) + cost_seconds
            await asyncio.sleep(max(refill_at_seconds - time.monotonic() - BURST_SECONDS, 0))

    def _receive_batch(self, name: str, data: bytes) -> None:
        with suppress(ProtocolViolationError):
            batch = decode_batch(data)
            if len(batch.frames) != 1:  # The link's rate counts batches.
                return
            if batch.roster_tag != light.QUERY_TAG:
                self._deliver_segment(name, batch.roster_tag, batch.frames)
            elif len(self._pending.get(name, ())) < light.MAX_PENDING_QUERY_COUNT:
                request = decode_peer_data(batch.frames[0], _request_decoder, "request")
                self._pending.setdefault(name, []).append(request)
                self._request_event.set()

    def _deliver_segment(self, name: str, tag: bytes, frames: list[bytes]) -> None:
        for version in reversed(self._engines.versions):
            if get_roster_tag(version.roster) == tag and version.roster.find_light_index(name) is not None:
                peer = version.roster.get_any_index(name)
                self._engines.scheduler.run_callback(version.engine.receive_frames, peer, frames)
                return

    async def _answer_request(self, name: str, request: light.Request) -> None:
        data = None
        if name in self._links.connections and self._engines.is_loaded:
            with suppress(PeermeanError):
                data = await self._answer_query(name, request.query)
        part = data and data[request.offset : request.offset + light.REPLY_PART_BYTES]
        reply = encode(light.Reply(request.number, part, self._engines.transport.create_protocol_report()))
        self._links.send_frames(name, [encode(light.LinkFrame(light.QUERY_TAG, [reply]))])

    async def _answer_query(self, name: str, query: light.Query) -> bytes | None:
        lineage = self._engines.lineage
        if isinstance(query, light.VersionQuery):
            return encode(lineage.latest.version)
        if isinstance(query, light.RosterQuery):
            if (roster := lineage.rosters.get(query.version)) is None:
                return None
            return encode(create_successor_proof(roster) if query.has_previous else roster.document)
        if isinstance(query, light.TokenQuery):
            return encode(light.TokenReply(self._update_token(name, query.token)))
        if isinstance(query, light.RotationQuery):
            return encode(self._add_rotation(name, query.proposal))
        if isinstance(query, light.ListQuery):
            return encode(await self._list_sessions(name, query.selection))
        if isinstance(query, light.EarlierListQuery):
            return encode(await self._list_earlier_sessions(name, query.selection))
        if isinstance(query, light.LostSessionQuery):
            return encode(number) if (number := self._find_sealed_version(name, query)) else None
        for version in reversed(self._engines.versions):
            lifecycle = version.engine.lifecycle
            record = lifecycle.registry.get_record(query.session_id)
            if record is None or version.roster.find_light_index(name) is None:
                continue
            if isinstance(query, light.AnnouncementQuery):
                return encode(lifecycle.registry.read_announcement(record))
            if isinstance(query, light.OutcomeQuery):
                return version.engine.owner.get_outcome(query.session_id.hex())
            if proof := build_admission_proof(version.roster, lifecycle, query.session_id):
                return encode(proof if isinstance(query, light.AdmissionQuery) else proof.generations)
        if isinstance(query, light.OutcomeQuery):
            roster = self._sessions.get_roster(session_id := query.session_id.hex())
            return (
                self._sessions.get_outcome(session_id)
                if self._may_read_version(name, roster.version)
                else None
            )
        return None

    def _may_read_version(self, name: str, version: int) -> bool:
        """As for a node, the policy decides unless `name` was a full member in `version`."""
        latest, roster = self._engines.lineage.latest, self._engines.lineage.rosters.get(version)
        if not latest.protocol.has_earlier_list_query or latest.find_light_index(name) is None:
            return False
        was_full = roster is not None and roster.find_index(name) is not None
        return was_full or latest.policy.session_policy.share_earlier_results

    async def _list_earlier_sessions(self, name: str, selection: SessionListQuery) -> light.ListedPage:
        """A fetched result has no organizer, so no session gets one, and the gateways' lists agree."""
        lineage = self._engines.lineage
        versions = tuple(
            version
            for version in range(1, lineage.latest.version)
            if self._may_read_version(name, version)
            and not ((roster := lineage.rosters.get(version)) and roster.find_light_index(name) is not None)
        )
        page = await self._sessions.get_session_page(_limit_selection(selection), versions)
        sessions = [
            msgspec.structs.replace(light.copy_public_state(item), organizer=None) for item in page.sessions
        ]
        return light.ListedPage(sessions, bool(sessions and page.next_cursor))

    def _find_sealed_version(self, name: str, query: light.LostSessionQuery) -> int | None:
        """A summary lists every session of its chain that has counted a member, or still may."""
        for version in self._engines.versions:
            roster = version.roster
            if (
                roster.roster_id.startswith(query.roster_id_prefix)
                and roster.find_light_index(name) is not None
            ):
                summary = version.engine.chain.others.find_own_summary()
                if summary and summary.is_sealed:
                    is_listed = any(item.session_id == query.session_id for item in summary.sessions)
                    return None if is_listed else roster.version
        return None

    def _update_token(self, name: str, token: light.StateToken | None) -> light.StateToken | None:
        """The reply does not wait for the commit, because one gateway that keeps the token suffices."""
        store, key = self._engines.store, _TOKEN_PREFIX + name
        if token is not None:
            store.write(key, encode(token))
        stored = store.read(key) if store.has_recent_key(key) else None
        return token or (msgspec.msgpack.decode(stored, type=light.StateToken) if stored else None)

    def _add_rotation(self, name: str, proposal: Proposal) -> light.RotationReply:
        try:
            get_proposal_component(self._engines).add_light_rotation(name, proposal)
        except (ConflictError, InvalidInputError) as error:
            return light.RotationReply(str(error))
        return light.RotationReply()

    async def _list_sessions(self, name: str, selection: SessionListQuery) -> light.ListedPage:
        rosters = filter(starts_chain, self._engines.lineage.rosters.values())
        versions = tuple(roster.version for roster in rosters if roster.find_light_index(name) is not None)
        page = await self._sessions.get_session_page(_limit_selection(selection), versions)
        sessions = list(map(light.copy_public_state, page.sessions))
        registries = {item.roster.version: item.engine.lifecycle.registry for item in self._engines.versions}
        ages = {
            item.id: max(time.time() - record.announced_at, 0.0)
            for item in sessions
            if (registry := registries.get(item.roster_version))
            and (record := registry.get_record(bytes.fromhex(item.id)))
        }
        return light.ListedPage(
            sessions, bool(sessions and page.next_cursor), ages, self._find_first_version(name)
        )

    def _find_first_version(self, name: str) -> int:
        """Return the version from which this node has run every chain, or 1 if `name` joined later."""
        lineage, versions = self._engines.lineage, {item.roster.version for item in self._engines.versions}
        first = lineage.latest
        for roster in filter(starts_chain, reversed(lineage.rosters.values())):
            if roster.version not in versions:
                break
            first = roster
        is_suspended = any(item.name == name for item in first.draft.list_suspended_records())
        return first.version if is_suspended or first.find_light_index(name) is not None else 1


def _limit_selection(selection: SessionListQuery) -> SessionListQuery:
    limit = min(selection.limit or light.MAX_LISTED_SESSION_COUNT, light.MAX_LISTED_SESSION_COUNT)
    return msgspec.structs.replace(selection, limit=limit)
