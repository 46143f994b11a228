"""The proven floors of the owners' registers, below which this member stores no version.

A cheating owner could withhold its proofs from one holder, and still make that one repair every certified
version. So each member that raises a floor forwards the proof to a few random holders.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import encode
from peermean.protocol.entry.context import EntryContext, RefusalError
from peermean.protocol.entry.frames import Cause, FloorNotice, FloorReceipt
from peermean.protocol.entry.header import create_register_shard
from peermean.protocol.register.floors import check_floor_signers, verify_floor_signatures
from peermean.protocol.register.versions import NO_VERSION, Version

FORWARDING_FANOUT = 3
"""A holder then misses a withheld proof with a probability of about 6%, and the next one covers it."""
FLOOR_PREFIX = "entry/floor/"
"""A lost key only lets lower versions be stored again."""


class VersionFloors:
    def __init__(self, context: EntryContext) -> None:
        self.listeners: list[Callable[[bytes, int, Version], None]] = []
        """Called with the session, the owner and the floor when that rises, and again after a restart."""
        self._context = context
        self._services = context.services
        self._floors: defaultdict[bytes, dict[int, Version]] = defaultdict(dict)
        """By session and owner."""
        host = context.services.host
        for key in host.list_lost_keys(FLOOR_PREFIX):
            host.delete_prefix(key)
        for key in host.list_keys(FLOOR_PREFIX):
            session_id, owner, floor = msgspec.msgpack.decode(
                host.read(key) or b"", type=tuple[bytes, int, Version]
            )
            self._floors[session_id][owner] = floor

    def get_floor(self, session_id: bytes, owner: int) -> Version:
        return self._floors.get(session_id, {}).get(owner, NO_VERSION)

    def list_obsolete_sessions(self, owner: int, version: Version) -> list[bytes]:
        """Return the sessions in which `version` is below the floor of `owner`."""
        return [key for key, floors in self._floors.items() if owner in floors and version < floors[owner]]

    def open_session(self, session_id: bytes) -> None:
        for owner in self._floors.get(session_id, ()):
            self._notify_listeners(session_id, owner)

    def finish_session(self, session_id: bytes) -> None:
        if self._floors.pop(session_id, None):
            self._services.host.delete_prefix(f"{FLOOR_PREFIX}{session_id.hex()}/")

    def handle_notice(self, peer: int, notice: FloorNotice) -> None:
        proof, roster = notice.proof, self._context.roster
        if proof.member not in range(roster.total_member_count) or len(notice.nonce) != DIGEST_SIZE:
            raise ProtocolViolationError("a floor notice must have a nonce, and name a member of the roster")
        shard = create_register_shard(roster, roster.placements[proof.member].home_shard_index)
        check_floor_signers(shard, proof)
        if proof.session_id not in self._context.sessions:
            raise RefusalError(Cause.UNAVAILABLE, "the session is not open")
        if proof.floor > self.get_floor(proof.session_id, proof.member):
            verify_floor_signatures(shard, proof)
            self._raise_floor(proof.session_id, proof.member, proof.floor)
            holders = list_sharing_holders(self._context, proof.member)
            holders.sort(key=partial(compute_digest, "floor forwarding", self._context.generate_seed()))
            self._services.multicast_frame(holders[:FORWARDING_FANOUT], notice)
        if peer == proof.member:
            receipt = FloorReceipt(notice.nonce, proof.session_id)
            self._services.clock.call_when_durable(partial(self._services.send_frame, peer, receipt))

    def _raise_floor(self, session_id: bytes, owner: int, floor: Version) -> None:
        self._floors[session_id][owner] = floor
        key = f"{FLOOR_PREFIX}{session_id.hex()}/{owner:010d}"
        self._services.host.write(key, encode((session_id, owner, floor)))
        self._services.counters["entry_raised_floors"] += 1
        self._notify_listeners(session_id, owner)

    def _notify_listeners(self, session_id: bytes, owner: int) -> None:
        for listener in self.listeners:
            listener(session_id, owner, self._floors[session_id][owner])


def list_sharing_holders(context: EntryContext, owner: int) -> list[int]:
    """Return the holders of the home shard and of the mask shard of `owner`."""
    placement, shards = context.roster.placements[owner], context.roster.shard_assignment.shards
    return sorted({*shards[placement.home_shard_index].holders, *shards[placement.mask_shard_index].holders})
