"""Finds out which roster versions before the installed ones list this member, and its neighbors in them.

A new member cannot otherwise tell itself from one that has replaced its key, and whose periods only those
neighbors may know. Each version is pinned by its successor's `previous_id`, so any member can send it.
"""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import suppress

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import UnavailableError
from peermean.membership.roster import FAULT_BOUND, Roster, RosterDocument, compute_roster_id
from peermean.node.runtime.engines import UNCHECKED_MEMBERSHIP_KEY, EngineGroup
from peermean.node.runtime.peer_requests import RosterRequest
from peermean.protocol.core.frames import encode
from peermean.protocol.lineage.succession import starts_chain

REQUEST_TIMEOUT_SECONDS = 5.0
MIN_RETRY_SECONDS = 30.0
MAX_RETRY_SECONDS = 3600.0
APPROVER_COUNT = 8
_POLL_SECONDS = 0.2
_KEY_PREFIX = "node/earlier-version/"

_roster_decoder = msgspec.msgpack.Decoder(RosterDocument)


class _VersionSummary(msgspec.Struct, array_like=True, frozen=True):
    neighbor_names: list[str]
    """Empty if the version does not list this member."""
    previous_id: bytes
    source_names: list[str]
    """Some members of the previous version."""


class EarlierVersions:
    def __init__(self, engines: EngineGroup) -> None:
        self._engines = engines
        self._store = engines.store
        self._neighbor_names: dict[int, list[str]] = {}
        """Per version before the installed ones that has been fetched."""
        self._successors: dict[int, _VersionSummary] = {}
        self._first_attempt_event = asyncio.Event()
        self._last_source_names: list[str] = []
        self._declining_names: set[str] = set()
        """The members that have answered a request without sending the roster."""

    @property
    def is_complete(self) -> bool:
        return self._engines.installed_rosters[0].version == 1 or 1 in self._neighbor_names

    def list_neighbor_groups(self) -> dict[int, set[str]]:
        """Return the remaining neighbors in each known version that lists a key that this member lacks.

        A version that continues a chain has no sessions, and the keys of the chain's first version.
        """
        own_versions = {item.roster.version for item in self._engines.versions if not item.is_key_replaced}
        rosters = self._engines.installed_rosters
        groups = self._neighbor_names | {
            roster.version: self._list_neighbor_names(roster)
            for roster in rosters
            if roster.version not in own_versions and (roster is rosters[0] or starts_chain(roster))
        }
        return {version: set(self._filter_members(names)) for version, names in groups.items() if names}

    async def find_roster(self, version: int, *source_names: str) -> Roster | None:
        """Return the installed `version`, or fetch an earlier one. Only `source_names` may have that."""
        rosters = self._engines.installed_rosters
        if version >= rosters[0].version:
            return next((item for item in rosters if item.version == version), None)
        if version not in self._successors:
            await self._load_versions(source_names)
        successor = self._successors.get(version)
        return await self._fetch_roster(version, successor, source_names) if successor else None

    async def wait_for_first_attempt(self) -> None:
        is_needed = self._engines.is_membership_unchecked or not self.is_complete
        if is_needed and not self._first_attempt_event.is_set():
            with suppress(TimeoutError):
                if self._can_fetch():
                    await asyncio.wait_for(self._first_attempt_event.wait(), 3 * REQUEST_TIMEOUT_SECONDS)
                    return
            raise UnavailableError("this node is still fetching the earlier roster versions; retry")

    async def run(self) -> None:
        """Fetch the missing versions, until cancelled."""
        while not self._can_fetch():
            await asyncio.sleep(_POLL_SECONDS)
        delay_seconds = MIN_RETRY_SECONDS
        while True:
            try:
                await self._load_versions()
                self._check_membership()
            finally:
                self._first_attempt_event.set()
            if self._engines.is_membership_unchecked:
                await asyncio.sleep(REQUEST_TIMEOUT_SECONDS)
            else:
                await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, MAX_RETRY_SECONDS)

    def _can_fetch(self) -> bool:
        return any(item.engine.owner.accepts_submissions for item in self._engines.versions)

    def _check_membership(self) -> None:
        """A replaced key comes with a new store, which lacks the withdrawals that the old one had."""
        if self._store.read(UNCHECKED_MEMBERSHIP_KEY) is not None:
            was_member = bool(self.list_neighbor_groups())
            for listener in self._engines.loss_listeners if was_member else ():
                listener("empty-disk")
            if was_member or self.is_complete:
                self._store.delete_prefix(UNCHECKED_MEMBERSHIP_KEY)
            elif not (self._neighbor_names or self._is_predecessor_declined()):
                return
        self._engines.is_membership_unchecked = False

    def _is_predecessor_declined(self) -> bool:
        """An honest member of the previous version withholds it only from a member that it does not list."""
        names = self._filter_members(self._summarize_roster(self._engines.installed_rosters[0]).source_names)
        return len(self._declining_names.intersection(names)) >= min(FAULT_BOUND + 1, len(names))

    async def _load_versions(self, other_names: Sequence[str] = ()) -> None:
        first_roster = self._engines.installed_rosters[0]
        successor = self._summarize_roster(first_roster)
        for version in range(first_roster.version - 1, 0, -1):
            self._successors[version] = successor
            key = _KEY_PREFIX + successor.previous_id.hex()
            if stored := self._store.read(key):
                successor = msgspec.msgpack.decode(stored, type=_VersionSummary)
            elif roster := await self._fetch_roster(version, successor, other_names):
                successor = self._summarize_roster(roster)
                self._store.write(key, encode(successor))
            else:
                return
            self._neighbor_names[version] = successor.neighbor_names

    async def _fetch_roster(
        self, version: int, successor: _VersionSummary, other_names: Sequence[str]
    ) -> Roster | None:
        """Ask one member, and then all others at once."""

        async def ask_member(name: str) -> Roster | None:
            with suppress(ProtocolViolationError, TimeoutError):
                async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                    reply = await self._engines.peer_requests.send_request(name, RosterRequest(version), None)
                if reply is None:
                    self._declining_names.add(name)
                document = decode_peer_data(reply or b"", _roster_decoder, "roster")
                if compute_roster_id(document) == successor.previous_id:
                    self._last_source_names = [name]
                    return Roster(document)
            return None

        live_names = sorted(self._engines.versions[-1].list_live_neighbors())
        names = self._filter_members(
            [*self._last_source_names, *live_names, *successor.source_names, *other_names]
        )
        for group in names[:1], names[1:]:
            tasks = [asyncio.create_task(ask_member(name)) for name in group]
            try:
                for result in asyncio.as_completed(tasks):
                    if roster := await result:
                        return roster
            finally:
                for task in tasks:
                    task.cancel()
        return None

    def _summarize_roster(self, roster: Roster) -> _VersionSummary:
        approvers = self._filter_members(roster.document.approvers)[:APPROVER_COUNT]
        source_names = [*roster.draft.seed_signers[:APPROVER_COUNT], *approvers]
        return _VersionSummary(self._list_neighbor_names(roster), roster.draft.previous_id, source_names)

    def _list_neighbor_names(self, roster: Roster) -> list[str]:
        index = roster.find_index(self._engines.own_name)
        return [] if index is None else [roster.members[peer].name for peer in roster.neighbors[index]]

    def _filter_members(self, names: Iterable[str]) -> list[str]:
        """Return the other members of the newest version among `names`, once each."""
        roster = self._engines.installed_rosters[-1]
        return [
            name
            for name in dict.fromkeys(names)
            if name != self._engines.own_name and roster.find_index(name) is not None
        ]
