"""Fetches later roster versions without a link, for a node that has missed its peers' changes of keys.

Such a node refuses their certificates, so no `RosterExchange` reaches it. A version carries its own proof, so
the node asks whoever answers at a member's address. That node does authenticate the requesting member.
"""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from typing import Annotated

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import PeermeanError
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.membership.roster import FAULT_BOUND, RosterDelta
from peermean.membership.successors import SuccessorProof, create_successor_proof, select_successor
from peermean.network.guests import send_guest_request
from peermean.node.runtime.engines import EngineGroup
from peermean.protocol.core.frames import encode

MIN_INTERVAL_SECONDS = 5.0
MAX_INTERVAL_SECONDS = 60.0
REQUEST_TIMEOUT_SECONDS = 10.0
OTHER_SOURCE_COUNT = 4
"""Besides the neighbors, which may have left."""
MAX_PROOF_COUNT = 256
MAX_REPLY_BYTES = 2**20
"""A reply ends with the proof that exceeds it."""

_request_decoder = msgspec.msgpack.Decoder(Annotated[int, msgspec.Meta(ge=1)])
_reply_decoder = msgspec.msgpack.Decoder(
    Annotated[list[SuccessorProof], msgspec.Meta(max_length=MAX_PROOF_COUNT)]
)


class RosterFetcher:
    """A request is the sender's newest version, and the reply has the proofs of the following ones."""

    def __init__(self, identity: Identity, engines: EngineGroup) -> None:
        self._identity = identity
        self._engines = engines
        self._lineage = engines.lineage
        engines.transport.set_member_request_handler(self._answer_request)

    async def run(self) -> None:
        """Fetch while at most FAULT_BOUND neighbors are connected, until cancelled."""
        interval_seconds = MIN_INTERVAL_SECONDS
        while True:
            await asyncio.sleep(interval_seconds)
            neighbors = self._list_neighbors()
            connected_count = sum(self._engines.transport.is_connected(item.name) for item in neighbors)
            if not neighbors or connected_count > FAULT_BOUND or await self._fetch_versions(neighbors):
                interval_seconds = MIN_INTERVAL_SECONDS
            else:
                interval_seconds = min(2 * interval_seconds, MAX_INTERVAL_SECONDS)

    def _list_neighbors(self) -> list[Member]:
        """Return those of the newest version that lists this member."""
        for roster in reversed(self._lineage.rosters.values()):
            if (index := roster.find_index(self._identity.name)) is not None:
                return [roster.members[peer] for peer in roster.neighbors[index]]
        return []

    async def _fetch_versions(self, neighbors: list[Member]) -> bool:
        """Return whether a version has arrived. Only `neighbors` attest a file: at most two of them cheat."""
        version, excluded_names = self._lineage.latest.version, {item.name for item in neighbors}
        excluded_names.add(self._identity.name)
        others = [
            item for item in self._lineage.latest.members if item.address and item.name not in excluded_names
        ]
        sources = neighbors + random.sample(others, min(len(others), OTHER_SOURCE_COUNT))
        replies = await asyncio.gather(*(self._request_proofs(item, version) for item in sources))
        while True:
            latest = self._lineage.latest
            offset = latest.version - version
            proofs = [
                reply[offset]
                for index, reply in enumerate(replies)
                if offset < len(reply) and (index < len(neighbors) or isinstance(reply[offset], RosterDelta))
            ]
            if roster := select_successor(latest, proofs):
                self._engines.scheduler.run_callback(self._lineage.add_roster, roster)
            if self._lineage.latest is latest:
                return latest.version > version
            await asyncio.sleep(0)

    async def _request_proofs(self, source: Member, version: int) -> list[SuccessorProof]:
        with suppress(PeermeanError, ProtocolViolationError, TimeoutError):
            if source.address is not None:
                async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                    reply = await send_guest_request(self._identity, source.address, None, encode(version))
                proofs: list[SuccessorProof] = decode_peer_data(reply, _reply_decoder, "roster proofs")
                return proofs
        return []

    def _answer_request(self, member: Member, request: bytes, send_reply: Callable[[bytes], None]) -> None:
        """A member gets no version from before its own first one, which the policy may withhold."""
        proofs, byte_count, rosters = list[msgspec.Raw](), 0, self._lineage.rosters
        with suppress(ProtocolViolationError):
            version = decode_peer_data(request, _request_decoder, "roster version") + 1
            earlier_rosters = (item for item in rosters.values() if item.version <= version)
            is_listed = any(item.find_index(member.name) is not None for item in earlier_rosters)
            while (
                is_listed
                and version in rosters
                and len(proofs) < MAX_PROOF_COUNT
                and byte_count < MAX_REPLY_BYTES
            ):
                proofs.append(msgspec.Raw(encode(create_successor_proof(rosters[version]))))
                version, byte_count = version + 1, byte_count + len(proofs[-1])
        send_reply(encode(proofs))
