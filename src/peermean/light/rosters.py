"""A light member's roster versions. The first one in its directory is the trust anchor.

Verifying a roster of 10,000 members takes seconds, so the store keeps a few verified documents.
"""

import random
from collections import deque
from functools import partial
from pathlib import Path
from typing import cast

import msgspec

from peermean.api import light
from peermean.api.monitoring import log_upgrade_notice
from peermean.decoding import decode_peer_data
from peermean.errors import ConflictError, ForbiddenError, InvalidInputError, UnavailableError
from peermean.light.gateways import Gateways, remove_key_pin
from peermean.light.store import LightStore
from peermean.membership.member import Member
from peermean.membership.protocol_reports import UpgradeNotice, find_upgrade_notice
from peermean.membership.roster import (
    FAULT_BOUND,
    Roster,
    RosterDelta,
    RosterDocument,
    get_roster_path,
    load_roster,
    verify_document,
    verify_succession,
)
from peermean.membership.roster_directory import list_roster_paths, load_latest_roster, write_roster_file
from peermean.membership.successors import SuccessorProof, select_successor, verify_successor
from peermean.network.tls import VERSION_MISMATCH_MESSAGE
from peermean.protocol.core.frames import encode
from peermean.protocol.lineage.succession import starts_chain

MAX_CACHED_CHAIN_COUNT = 3
"""A session has the version that starts its chain. The cache has the latest of those, and one other."""
FALLBACK_NODE_COUNT = 16
"""They are asked for a version that the gateways do not send, since those may have left or joined later."""
_START_PREFIX = "light/roster/start/"
_OTHER_PREFIX = "light/roster/other/"
_PROOF_TYPE = cast(type[SuccessorProof], SuccessorProof)
_document_decoder = msgspec.msgpack.Decoder(_PROOF_TYPE)


class LightRosters:
    def __init__(self, name: str, directory: Path, store: LightStore, gateways: Gateways) -> None:
        self._name = name
        self._directory = directory
        self._store = store
        self._gateways = gateways
        paths = list_roster_paths(directory)
        latest = (self._read_cache(paths[-1]) if paths else None) or load_latest_roster(directory)
        if latest is None:
            raise ForbiddenError(f"{directory} has no roster; install one with `peermean roster install`")
        self.latest = latest
        self._rosters = {latest.version: latest}
        self._write_cache(latest)

    def list_gateways(self) -> list[Member]:
        """Return their newest records. Raise ForbiddenError if the newest version omits this member."""
        if not (gateways := self._list_own_gateways()):
            raise ForbiddenError(f"roster version {self.latest.version} has no light member {self._name}")
        return gateways

    async def list_earlier_gateways(self, version: int) -> list[Member]:
        """Return the newest records of this member's gateways in `version` that are still members."""
        return self._list_own_gateways(await self.load_version(version))

    async def fetch_later_versions(self) -> None:
        """Raise unless more gateways of the newest version have answered than can cheat."""
        while True:
            version, gateways = self.latest.version, self._list_own_gateways()
            answer_count = await self._follow_nodes(gateways)
            if answer_count <= FAULT_BOUND and self.latest.version == version:
                nodes = [item for item in gateways if item.name in self._gateways.refusing_names]
                nodes += self._sample_other_nodes(gateways)
                # They may have changed their keys, and a version carries its own proof.
                await self._follow_nodes(list(map(remove_key_pin, nodes)))
            if self.latest.version == version:
                break
        if notice := self.find_upgrade_notice():
            log_upgrade_notice(notice.message)
        if answer_count > FAULT_BOUND:
            return
        if sum(item.name in self._gateways.refusing_names for item in self.list_gateways()) > FAULT_BOUND:
            raise self._create_refusal_error()
        failures = [
            self._gateways.failures[item.name] for item in gateways if item.name in self._gateways.failures
        ]
        advice = "check the network connection, and retry" + "".join(f" ({item})" for item in failures[:1])
        if sum(VERSION_MISMATCH_MESSAGE in item for item in failures) > FAULT_BOUND:
            advice = next(item for item in failures if VERSION_MISMATCH_MESSAGE in item)
        raise UnavailableError(
            f"{answer_count} of this member's {len(gateways)} gateways answered, expected {FAULT_BOUND + 1}; "
            f"{advice}"
        )

    def find_upgrade_notice(self) -> UpgradeNotice | None:
        reports = self._gateways.protocol_reports
        return find_upgrade_notice(
            [reports[item.name] for item in self._list_own_gateways() if item.name in reports]
        )

    @property
    def is_refused(self) -> bool:
        """Whether an honest gateway refuses this member's key, and too few others remain for a request."""
        gateways = self.list_gateways()
        refusing_count = sum(item.name in self._gateways.refusing_names for item in gateways)
        return len(gateways) - refusing_count <= FAULT_BOUND < refusing_count

    def check_not_refused(self) -> None:
        """Raise ForbiddenError if the nodes have removed this member during its operation."""
        if self.is_refused:
            raise self._create_refusal_error()

    async def load_version(self, version: int) -> Roster:
        """Return an installed version, or an earlier one that the installed ones prove."""
        if not 1 <= version <= self.latest.version:
            if (notice := self.find_upgrade_notice()) and notice.is_excluded:
                raise ConflictError(notice.message)
            raise UnavailableError(f"roster version {version} has not reached this member; retry")
        path = get_roster_path(self._directory, version)
        if version not in self._rosters and not path.exists():
            verify = partial(_verify_predecessor, await self.load_version(version + 1))
            query = light.RosterQuery(version, has_previous=False)
            nodes = self.list_gateways()
            nodes += self._sample_other_nodes(nodes)
            if (roster := await self._gateways.fetch_reply(nodes, query, verify)) is None:
                raise UnavailableError(f"no gateway has sent roster version {version}; retry")
            write_roster_file(self._directory, roster)
            self._rosters[version] = roster
        return self._load_installed_version(version)

    def _sample_other_nodes(self, gateways: list[Member]) -> list[Member]:
        others = [item for item in self.latest.members if item.address and item not in gateways]
        return random.sample(others, min(len(others), FALLBACK_NODE_COUNT))

    def _load_installed_version(self, version: int) -> Roster:
        if version not in self._rosters:
            path = get_roster_path(self._directory, version)
            self._rosters[version] = self._read_cache(path) or load_roster(path)
            self._write_cache(self._rosters[version])
        return self._rosters[version]

    def _create_refusal_error(self) -> ForbiddenError:
        return ForbiddenError(
            f"the nodes do not admit {self._name}; it may be suspended or expelled, or have a newer key"
        )

    def _list_own_gateways(self, roster: Roster | None = None) -> list[Member]:
        """A suspended or promoted member keeps its last ones. An expelled one has none, but may return."""
        roster, latest = roster or self.latest, self.latest
        while roster.find_light_index(self._name) is None:
            has_predecessor = get_roster_path(self._directory, roster.version - 1).exists()
            if not (has_predecessor and self._name in roster.draft.map_records()):
                return []
            roster = self._load_installed_version(roster.version - 1)
        names = (
            roster.members[index].name for index in roster.list_gateways(roster.get_any_index(self._name))
        )
        records = (latest.members[index] for index in map(latest.find_index, names) if index is not None)
        return [item for item in records if item.address]

    async def _follow_nodes(self, nodes: list[Member]) -> int:
        """Install what `nodes` have, and return how many have answered."""
        versions = await self._gateways.poll_gateways(nodes, light.VersionQuery(), int)
        chain_starts = deque[Roster](maxlen=MAX_CACHED_CHAIN_COUNT)
        while self.latest.version < max(versions, default=0):
            query = light.RosterQuery(self.latest.version + 1, has_previous=True)
            is_optional = sum(version >= query.version for version in versions) <= FAULT_BOUND
            verify = partial(_verify_successor, self.latest)
            roster = await self._gateways.fetch_reply(nodes, query, verify, is_optional)
            if roster is not None and not roster.document.decision:
                proofs = await self._gateways.poll_gateways(nodes, query, _PROOF_TYPE)
                roster = select_successor(self.latest, proofs)
            if roster is None:
                break
            write_roster_file(self._directory, roster)
            self.latest = roster
            if starts_chain(roster):
                chain_starts.append(roster)
        for roster in (*chain_starts, self.latest):
            self._rosters[roster.version] = roster
            self._write_cache(roster)
        return len(versions)

    def _read_cache(self, path: Path) -> Roster | None:
        stored = self._store.read(_START_PREFIX + path.name) or self._store.read(_OTHER_PREFIX + path.name)
        return Roster(msgspec.msgpack.decode(stored, type=RosterDocument)) if stored else None

    def _write_cache(self, roster: Roster) -> None:
        prefix, max_count = (
            (_START_PREFIX, MAX_CACHED_CHAIN_COUNT) if starts_chain(roster) else (_OTHER_PREFIX, 1)
        )
        key = prefix + get_roster_path(self._directory, roster.version).name
        keys = self._store.list_keys(prefix)
        newest_keys = sorted({*keys, key})[-max_count:]
        for old_key in set(keys).difference(newest_keys):
            self._store.delete_prefix(old_key)
        if key in newest_keys and key not in keys:
            self._store.write(key, encode(roster.document))


def _verify_successor(previous: Roster, data: bytes) -> Roster:
    return verify_successor(previous, decode_peer_data(data, _document_decoder, "roster"))


def _verify_predecessor(successor: Roster, data: bytes) -> Roster:
    content = decode_peer_data(data, _document_decoder, "roster")
    if isinstance(content, RosterDelta):
        raise InvalidInputError("expected a whole roster")
    roster = verify_document(content)
    verify_succession(roster, successor)
    return roster
