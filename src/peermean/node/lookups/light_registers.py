"""Asks the holders whether a session has an input from the time when this member was a light one.

A node runs no roster version that lists it as light, so it sees neither that input nor its withdrawal. A
committed input is registered at a write quorum, which shares an honest holder with any other write quorum.
The light directory can submit again after the answers, so only the chain prevents a second count.
"""

import asyncio

from peermean.crypto.sharing.parameters import WRITE_QUORUM
from peermean.membership.roster import Roster
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.peer_requests import EmptyRegisterRequest

REQUEST_TIMEOUT_SECONDS = 5.0


class LightRegisterPoll:
    def __init__(self, engines: EngineGroup) -> None:
        self._engines = engines
        engines.peer_requests.handlers[EmptyRegisterRequest] = self._answer_request

    async def is_register_empty(self, roster: Roster | None, session_id: bytes) -> bool:
        """Return False unless `roster` lists this member as light, and a write quorum denies its input."""
        own_name = self._engines.own_name
        if roster is None or roster.find_light_index(own_name) is None:
            return False
        placement = roster.placements[roster.get_any_index(own_name)]
        shard = roster.shard_assignment.shards[placement.home_shard_index]
        request, denying_holders = EmptyRegisterRequest(session_id), []

        async def ask_holder(holder: int) -> None:
            name = roster.members[holder].name
            if await self._engines.peer_requests.send_request(name, request, REQUEST_TIMEOUT_SECONDS) == b"1":
                denying_holders.append(holder)

        tasks = {asyncio.create_task(ask_holder(holder)) for holder in shard.share_indexes}
        try:
            while tasks and shard.count_share_indexes(denying_holders) < WRITE_QUORUM:
                _, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
        return shard.count_share_indexes(denying_holders) >= WRITE_QUORUM

    def _answer_request(self, name: str, request: EmptyRegisterRequest) -> bytes | None:
        for version in self._engines.versions:
            roster, owner = version.roster, version.engine.owner
            if roster.find_light_index(name) is not None and owner.has_session(request.session_id.hex()):
                is_empty = owner.has_empty_register(request.session_id.hex(), roster.get_any_index(name))
                return b"1" if is_empty else None
        return None
