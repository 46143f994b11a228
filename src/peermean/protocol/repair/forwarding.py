"""Holders pass on the entries of light members, whose process may end before it has a write quorum.

Each holder sends a new entry to a few fixed successors in its shard, in one frame per interval. A successor
that lacked it stores it and does the same. So a pending entry reaches the whole shard from one honest holder.
"""

from collections import defaultdict
from functools import partial

from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.register.versions import Entry
from peermean.protocol.repair.shares import ShareRepair

SUCCESSOR_DISTANCES = (1, 4, 16)
"""Among the holders of a shard. They connect any two of 64 in at most 9 hops."""
DELAY_SECONDS = IDLE_ROUND_SECONDS
MAX_ENTRIES_PER_FRAME = 64


class ForwardedEntries(BaseFrame, tag=233, frozen=True):
    shard_index: int
    entries: tuple[Entry, ...]


class EntryForwarding:
    def __init__(self, entry: EntryComponent, shares: ShareRepair) -> None:
        self._services = entry.services
        self._holders = entry.registers.holders
        self._shares = shares
        self._queued: defaultdict[int, dict[bytes, Entry]] = defaultdict(dict)
        """By shard index and version digest."""
        entry.registers.entry_listeners.append(self._queue_entry)

    def handle_entries(self, peer: int, frame: ForwardedEntries) -> None:
        shard_index = frame.shard_index
        if shard_index not in self._holders or peer not in self._list_holders(shard_index):
            raise ProtocolViolationError("only the holders of one shard forward its entries to each other")
        if len(frame.entries) > MAX_ENTRIES_PER_FRAME:
            raise ProtocolViolationError(f"a frame forwards more than {MAX_ENTRIES_PER_FRAME} entries")
        placements = self._services.roster.placements
        for entry in frame.entries:
            owner = entry.signed.member
            if not self._services.roster.is_light(owner) or placements[owner].home_shard_index != shard_index:
                raise ProtocolViolationError(f"member {owner} is no light member of shard {shard_index}")
            if missing_count := self._count_missing_sessions(shard_index, entry):
                self._shares.adopt_entry(shard_index, entry)
                if self._count_missing_sessions(shard_index, entry) < missing_count:  # Unless it is frozen.
                    self._services.counters["forwarded_entries"] += 1
                    self._queue_entry(shard_index, entry)

    def _count_missing_sessions(self, shard_index: int, entry: Entry) -> int:
        """Return the number of the entry's sessions whose table has a lower version."""
        signed, holder = entry.signed, self._holders[shard_index]
        versions = (holder.find_registered(session_id, signed.member) for session_id in signed.session_ids)
        return sum(version is not None and version < signed.version for version in versions)

    def _queue_entry(self, shard_index: int, entry: Entry) -> None:
        if self._services.roster.is_light(entry.signed.member):
            if shard_index not in self._queued:
                self._services.host.call_later(DELAY_SECONDS, partial(self._send_entries, shard_index))
            self._queued[shard_index][entry.signed.version.digest] = entry

    def _send_entries(self, shard_index: int) -> None:
        holders, entries = self._list_holders(shard_index), tuple(self._queued.pop(shard_index).values())
        own_position = holders.index(self._services.own_index)
        positions = {(own_position + distance) % len(holders) for distance in SUCCESSOR_DISTANCES}
        successors = [holders[position] for position in sorted(positions - {own_position})]
        for start in range(0, len(entries), MAX_ENTRIES_PER_FRAME):
            frame = ForwardedEntries(shard_index, entries[start : start + MAX_ENTRIES_PER_FRAME])
            self._services.multicast_frame(successors, frame)

    def _list_holders(self, shard_index: int) -> list[int]:
        return list(self._services.roster.shard_assignment.shards[shard_index].share_indexes)
