"""Who witnesses for whom, and a witness's store of other members' progress records."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.frames import (
    WitnessAcknowledgement,
    WitnessAnswer,
    WitnessConflict,
    WitnessQuery,
    WitnessStore,
    encode,
)
from peermean.protocol.core.host import Host
from peermean.protocol.core.quorum import HONEST_MAJORITY_COUNT
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.liveness.epoch import EPOCH_SIZE
from peermean.store_keys import OWN_KEY

SUBSTITUTE_GROUP_COUNT, HOLDER_SUBSTITUTE_GROUP_COUNT = 2, 3
"""Each group adds tolerance in an outage, and costs some at a restart (journal/substitute-witnesses.md)."""
MAX_WIDE_GROUP_SIZE = 64
MAX_RECORD_BYTES = 65_536
_PEERS_PREFIX = "witness/peers/"
COMPLETE_KEY = _PEERS_PREFIX + "complete"
"""Present if this disk has every record that was ever acknowledged."""
_FIRST_NEW_GROUP_KEY = _PEERS_PREFIX + "first-new-group"
"""The release that this disk ran before had no group from this index on, and no wide group."""
_NEW_WIDE_GROUPS_KEY = _PEERS_PREFIX + "new-wide-groups"
"""This disk has run release 0.5.0, in which no member with a substitute group had a wide one."""
_COPY_PREFIX = _PEERS_PREFIX + "copy/"
_RESTORED_PREFIX = "witness/restored-peers/"
_NO_RECORD = WitnessStore(0, b"")


class Thresholds(NamedTuple):
    """`write_count` acknowledgements and `read_count` answers share a witness that is not faulty."""

    write_count: int
    read_count: int


def compute_thresholds(roster: Roster, group_size: int) -> Thresholds:
    """A group that is larger than a neighborhood may have the cheaters of all that cover it."""
    if group_size <= roster.policy.degree:
        return Thresholds(HONEST_MAJORITY_COUNT, group_size - FAULT_BOUND)
    total = group_size + _compute_wide_fault_bound(roster) + 1
    return Thresholds(total // 2, total - total // 2)


def compute_vote_write_counts(roster: Roster, groups: Sequence[Sequence[int]]) -> dict[int, int]:
    """Return, by the index of each of a member's `groups` that may witness its votes, the write count.

    A wide group replaces the substitute groups, and makes up for one more acknowledgement of the neighbors.
    """
    counts = {index: compute_thresholds(roster, len(group)).write_count for index, group in enumerate(groups)}
    wide_index = len(groups) - 1
    if len(groups[wide_index]) <= roster.policy.degree:
        return counts
    return {0: counts[0] + 1, wide_index: counts[wide_index]}


def list_witness_groups(roster: Roster, member: int) -> list[tuple[int, ...]]:
    """Return the neighbors of `member`, its substitute groups, and its wide group.

    A substitute group consists of the other neighbors of one neighbor, to which links stand anyway. It is
    useful only if it shares no member with an earlier group, so in a small alliance there may be none. The
    *wide* group is everybody within two hops.
    """
    groups, members = [roster.neighbors[member]], roster.members
    for center in sorted(roster.neighbors[member], key=lambda peer: (peer - member) % roster.member_count):
        group = tuple(peer for peer in roster.neighbors[center] if peer != member)
        is_reachable = members[member].address or all(members[peer].address for peer in group)
        if is_reachable and set().union(*groups).isdisjoint(group):
            groups.append(group)
    is_holder = bool(roster.shard_assignment.list_held_shard_indexes(member))
    del groups[1 + (HOLDER_SUBSTITUTE_GROUP_COUNT if is_holder else SUBSTITUTE_GROUP_COUNT) :]
    if wide_group := _select_wide_group(roster, member):
        groups.append(wide_group)
    return groups


def _compute_wide_fault_bound(roster: Roster) -> int:
    """A wide group lies within the neighborhoods of its member and of that one's neighbors."""
    return min(roster.byzantine_bound, FAULT_BOUND * (1 + roster.policy.degree))


def _select_wide_group(roster: Roster, member: int) -> tuple[int, ...]:
    """Return no group if the neighbors outlast a quarter's absence, or if cheaters could block the check."""
    neighbors, members = roster.neighbors[member], roster.members
    peers = set(neighbors).union(*(roster.neighbors[peer] for peer in neighbors)) - {member}
    group = tuple(sorted(peer for peer in peers if members[member].address or members[peer].address))
    is_useful = (
        roster.member_count // 4 > len(neighbors) - HONEST_MAJORITY_COUNT
        and len(neighbors) < len(group) <= MAX_WIDE_GROUP_SIZE
        and len(group) > 3 * _compute_wide_fault_bound(roster)
    )
    return group if is_useful else ()


def get_group_suffix(group_index: int) -> str:
    """Return the suffix of keys and statements. That of the neighbors is empty, as in released stores."""
    return f"-{group_index}" if group_index else ""


def mark_new_groups_complete(host: Host, had_substitutes: bool) -> None:
    """Call it when upgrading a store from before release 0.5.0. It has lost no record of a later group."""
    if host.read(OWN_KEY) is not None:
        host.write(_FIRST_NEW_GROUP_KEY, b"%d" % (1 + SUBSTITUTE_GROUP_COUNT * had_substitutes))


def mark_new_wide_groups_complete(host: Host) -> None:
    """Call it when upgrading a store of release 0.5.0."""
    if host.read(OWN_KEY) is not None:
        host.write(_NEW_WIDE_GROUPS_KEY, b"")


class Witness:
    def __init__(self, roster: Roster, own_index: int, host: Host) -> None:
        self._roster = roster
        self._own_index = own_index
        self._host = host
        self._records: dict[str, WitnessStore] = {}
        """Those that were used since the start, by key."""
        self._received_keys: set[str] = set()
        """Those whose record this process has received, so that it is current even on an old disk."""
        self._first_epochs: dict[str, bytes] = {}
        """By key, the epoch of a query to this process that found no stored epoch."""
        self._lost_queries: dict[tuple[int, int], WitnessQuery] = {}
        """By member and group index, the latest query if its answer had no record."""
        self._has_discarded_records = False

    @property
    def is_complete(self) -> bool:
        return self._host.read(COMPLETE_KEY) is not None

    def discard_records(self) -> None:
        """Drop the records that are as old as the disk. The epochs that this process has seen remain."""
        if self._has_discarded_records:
            return
        self._has_discarded_records = True
        self._host.delete_prefix(_PEERS_PREFIX)
        for key, stored in self._records.items():
            is_current = key in self._received_keys
            self._write_record(
                key, stored if is_current else msgspec.structs.replace(stored, counter=0, record=b"")
            )

    def mark_complete(self) -> None:
        """Call it once this is known to be the member's first run of the version. It corrects its answers."""
        if not (self.is_complete or self._has_discarded_records):
            self._host.write(COMPLETE_KEY, b"1")
            for (peer, _), query in list(self._lost_queries.items()):
                self.handle_query(peer, query)

    def mark_records_restored(self) -> None:
        for neighbor in self._roster.neighbors[self._own_index]:
            self._host.write(_get_restored_key(neighbor), b"1")

    def read_record(self, member: int, group_index: int) -> tuple[bytes | None, bool]:
        """Return the `record` and `is_copy` of a `WitnessAnswer`."""
        record = self._load_record(member, group_index).record
        if record or self.is_complete or self._is_new_group(member, group_index):
            return record, False
        copy = None if group_index else self._host.read(f"{_COPY_PREFIX}{member}")
        return copy, copy is not None

    def store_copy(self, neighbor: int, record: bytes, epoch: bytes) -> None:
        """Also refuse epochs below that of `record`, whose records would be ordered before it."""
        if epoch > self._load_record(neighbor, group_index=0).epoch:
            self._write_record(_get_key(neighbor, 0), WitnessStore(0, b"", False, 0, epoch))
        self._host.write(f"{_COPY_PREFIX}{neighbor}", record)

    def handle_store(self, peer: int, frame: WitnessStore) -> None:
        if len(frame.record) > MAX_RECORD_BYTES:
            raise ProtocolViolationError(f"the progress record exceeds {MAX_RECORD_BYTES} bytes")
        if stored := self._admit_request(peer, frame):
            key = _get_key(peer, frame.group_index)
            if key not in self._received_keys and self._is_record_restored(peer, frame.group_index):
                self._host.delete_prefix(_get_restored_key(peer))
            self._received_keys.add(key)
            self._lost_queries.pop((peer, frame.group_index), None)
            if frame != stored:
                self._write_record(key, frame)
            if frame.needs_acknowledgement:
                self._send_reply(peer, WitnessAcknowledgement(frame.counter, frame.group_index, frame.epoch))

    def handle_query(self, peer: int, frame: WitnessQuery) -> None:
        if stored := self._admit_request(peer, frame):
            key = _get_key(peer, frame.group_index)
            if stored == _NO_RECORD:
                self._first_epochs[key] = frame.epoch
            if frame.epoch > stored.epoch:
                promise = WitnessStore(0, stored.record, False, frame.group_index, frame.epoch)
                self._write_record(key, promise)
            record, is_copy = self.read_record(peer, frame.group_index)
            self._lost_queries.pop((peer, frame.group_index), None)
            if record is None:
                self._lost_queries[peer, frame.group_index] = frame
            is_restored = self._is_record_restored(peer, frame.group_index)
            is_first = self.is_complete and self._first_epochs.get(key) == frame.epoch
            answer = WitnessAnswer(frame.epoch, record, frame.group_index, is_copy, is_restored, is_first)
            self._send_reply(peer, answer)

    def _is_new_group(self, member: int, group_index: int) -> bool:
        if not group_index:
            return False
        is_wide = len(list_witness_groups(self._roster, member)[group_index]) > self._roster.policy.degree
        if (stored := self._host.read(_FIRST_NEW_GROUP_KEY)) is not None:
            return group_index >= int(stored) or is_wide
        return is_wide and group_index > 1 and self._host.read(_NEW_WIDE_GROUPS_KEY) is not None

    def _is_record_restored(self, member: int, group_index: int) -> bool:
        return not group_index and self._host.read(_get_restored_key(member)) is not None

    def _admit_request(self, peer: int, frame: WitnessQuery | WitnessStore) -> WitnessStore | None:
        """Return the stored record. If that has a higher epoch, refuse `frame` and return None."""
        stored = self._load_record(peer, frame.group_index)
        if len(frame.epoch) != EPOCH_SIZE:
            raise ProtocolViolationError(f"the epoch has {len(frame.epoch)} bytes instead of {EPOCH_SIZE}")
        counter = frame.counter if isinstance(frame, WitnessStore) else stored.counter
        if (frame.epoch, counter) >= (stored.epoch, stored.counter):
            return stored
        self._host.send_frame(peer, encode(WitnessConflict(stored.epoch, stored.record, frame.group_index)))
        return None

    def _load_record(self, member: int, group_index: int) -> WitnessStore:
        key = _get_key(member, group_index)
        if key not in self._records:
            groups = dict(enumerate(list_witness_groups(self._roster, member)))
            if self._own_index not in groups.get(group_index, ()):
                raise ProtocolViolationError(f"this member is not in witness group {group_index}")
            data = self._host.read(key)
            self._records[key] = msgspec.msgpack.decode(data, type=WitnessStore) if data else _NO_RECORD
        return self._records[key]

    def _write_record(self, key: str, record: WitnessStore) -> None:
        self._records[key] = record
        self._host.write(key, encode(record))

    def _send_reply(self, peer: int, reply: WitnessAcknowledgement | WitnessAnswer) -> None:
        self._host.call_when_durable(lambda: self._host.send_frame(peer, encode(reply)))


def _get_restored_key(neighbor: int) -> str:
    """It ends with a separator, so that it is no prefix of another neighbor's key."""
    return f"{_RESTORED_PREFIX}{neighbor}/"


def _get_key(peer: int, group_index: int) -> str:
    return f"{_PEERS_PREFIX}{peer}{get_group_suffix(group_index)}"
