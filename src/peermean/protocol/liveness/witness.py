"""Who witnesses for whom, and a witness's store of other members' progress records."""

import msgspec

from peermean.membership.roster import Roster
from peermean.protocol.core.frames import (
    WitnessAcknowledgement,
    WitnessAnswer,
    WitnessConflict,
    WitnessQuery,
    WitnessStore,
    encode,
)
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import ProtocolViolationError

SUBSTITUTE_GROUP_COUNT = 2
MAX_RECORD_BYTES = 65_536
NONCE_SIZE = 16
_PEERS_PREFIX = "witness/peers/"
COMPLETE_KEY = _PEERS_PREFIX + "complete"
"""Present if this disk has every record that was ever acknowledged."""


def list_witness_groups(roster: Roster, member: int) -> list[tuple[int, ...]]:
    """Return the neighbors of `member`, and then its substitute groups. At most F of a group cheat.

    A substitute group consists of the other neighbors of one neighbor, to which links stand anyway. It is
    useful only if it shares no member with an earlier group, so small alliances have none.
    """
    groups, members = [roster.neighbors[member]], roster.members
    for center in sorted(roster.neighbors[member], key=lambda peer: (peer - member) % roster.member_count):
        group = tuple(peer for peer in roster.neighbors[center] if peer != member)
        is_reachable = members[member].address or all(members[peer].address for peer in group)
        if is_reachable and set().union(*groups).isdisjoint(group):
            groups.append(group)
    return groups[: 1 + SUBSTITUTE_GROUP_COUNT]


def get_group_suffix(group_index: int) -> str:
    """Return the suffix of keys and statements. That of the neighbors is empty, as in released stores."""
    return f"-{group_index}" if group_index else ""


class Witness:
    def __init__(self, roster: Roster, own_index: int, host: Host) -> None:
        self._roster = roster
        self._own_index = own_index
        self._host = host
        self._records: dict[str, WitnessStore] = {}
        """Those that were written since the start, by key."""

    @property
    def is_complete(self) -> bool:
        return self._host.read(COMPLETE_KEY) is not None

    def discard_records(self) -> None:
        """The records are as old as the disk."""
        self._host.delete_prefix(_PEERS_PREFIX)
        self._records.clear()

    def handle_store(self, peer: int, frame: WitnessStore) -> None:
        key = _get_key(peer, frame.group_index)
        if len(frame.record) > MAX_RECORD_BYTES or not (
            key in self._records or self._is_witness(peer, frame)
        ):
            raise ProtocolViolationError("progress record for another group or past the size limit")
        stored = self._read_record(key)
        if stored is not None and frame.counter < stored.counter:
            self._host.send_frame(peer, encode(WitnessConflict(stored.record, frame.group_index)))
            return
        if frame != stored:
            self._records[key] = frame
            self._host.write(key, encode(frame))
        if frame.needs_acknowledgement:
            acknowledgement = encode(WitnessAcknowledgement(frame.counter, frame.group_index))
            self._host.call_when_durable(lambda: self._host.send_frame(peer, acknowledgement))

    def handle_query(self, peer: int, frame: WitnessQuery) -> None:
        stored = self._read_record(_get_key(peer, frame.group_index))
        record = stored.record if stored else (b"" if self.is_complete else None)
        self._host.send_frame(
            peer, encode(WitnessAnswer(frame.nonce[:NONCE_SIZE], record, frame.group_index))
        )

    def _is_witness(self, peer: int, frame: WitnessStore) -> bool:
        groups = dict(enumerate(list_witness_groups(self._roster, peer)))
        return self._own_index in groups.get(frame.group_index, ())

    def _read_record(self, key: str) -> WitnessStore | None:
        if key in self._records:
            return self._records[key]
        stored = self._host.read(key)
        return msgspec.msgpack.decode(stored, type=WitnessStore) if stored else None


def _get_key(peer: int, group_index: int) -> str:
    return f"{_PEERS_PREFIX}{peer}{get_group_suffix(group_index)}"
