"""Asks the holders of a finished session for a withdrawal of this member that its disk lacks.

A file copy can pass its disk check, and a finished session has no register. An acknowledged withdrawal
was registered at a write quorum, which shares an honest holder with the write quorum that answers. The member
has signed the withdrawal, so one reply proves it.
"""

import asyncio
from contextlib import suppress

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import UnavailableError
from peermean.node.runtime.engines import EngineGroup, RosterEngine
from peermean.node.runtime.peer_requests import WithdrawalRequest
from peermean.protocol.entry.header import create_register_shard
from peermean.protocol.register.versions import Entry, verify_entry

REQUEST_TIMEOUT_SECONDS = 5.0

_entry_decoder = msgspec.msgpack.Decoder(Entry)


class WithdrawalPoll:
    def __init__(self, engines: EngineGroup) -> None:
        self._engines = engines
        self._verdicts: dict[bytes, bool] = {}
        engines.peer_requests.handlers[WithdrawalRequest] = self._answer_request

    async def has_withdrawal(self, version: RosterEngine, session_id: bytes, needs_quorum: bool) -> bool:
        """Raise UnavailableError if `needs_quorum` is set, and no write quorum has answered."""
        if session_id not in self._verdicts:
            self._verdicts[session_id] = await self._ask_holders(version, session_id, needs_quorum)
        return self._verdicts[session_id]

    async def _ask_holders(self, version: RosterEngine, session_id: bytes, needs_quorum: bool) -> bool:
        roster, services = version.roster, version.engine.services
        shard_index = roster.placements[services.own_index].home_shard_index
        shard, request = (
            create_register_shard(roster, shard_index, services.lineage),
            WithdrawalRequest(session_id),
        )
        denying_holders = [services.own_index]

        async def ask_holder(holder: int) -> bool:
            name = roster.members[holder].name
            reply = await self._engines.peer_requests.send_request(name, request, REQUEST_TIMEOUT_SECONDS)
            if reply == b"":
                denying_holders.append(holder)
            with suppress(ProtocolViolationError):
                entry = decode_peer_data(reply or b"", _entry_decoder, "withdrawal")
                verify_entry(shard, entry)
                signed = entry.signed
                return (
                    signed.is_withdrawal
                    and signed.member == services.own_index
                    and session_id in signed.session_ids
                )
            return False

        holders = shard.holder_weights.keys() - {services.own_index}
        tasks = [asyncio.create_task(ask_holder(holder)) for holder in holders]
        try:
            for result in asyncio.as_completed(tasks):
                if await result:
                    return True
                if shard.count_share_indexes(denying_holders) >= shard.write_quorum:
                    return False
        finally:
            for task in tasks:
                task.cancel()
        if needs_quorum:
            raise UnavailableError(
                f"too few holders have listed the withdrawals of session {session_id.hex()}; retry"
            )
        return False

    def _answer_request(self, name: str, request: WithdrawalRequest) -> bytes | None:
        for version in self._engines.versions:
            member = version.roster.find_index(name)
            if member is not None and version.engine.lifecycle.registry.is_finished(request.session_id):
                return version.engine.chain.pipeline.entry.registers.read_withdrawal(
                    request.session_id, member
                )
        return None
