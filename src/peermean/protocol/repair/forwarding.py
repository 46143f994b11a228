"""Holders pass on the entries of light members, whose process may end before it has a write quorum.

Each holder offers a new entry to a few fixed successors in its shard, in one frame per interval. A successor
that lacks it requests it, stores it and does the same. So a pending entry reaches the whole shard from one
honest holder. Neither side keeps a record of an offer.
"""

from collections import defaultdict
from collections.abc import Sized
from functools import partial
from typing import NamedTuple

from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.register.versions import MAX_SESSIONS_PER_VERSION, Entry, Version
from peermean.protocol.repair.shares import ShareRepair

SUCCESSOR_DISTANCES = (1, 4, 16)
"""Among the holders of a shard. They connect any two of 64 in at most 9 hops."""
DELAY_SECONDS = IDLE_ROUND_SECONDS
MAX_ENTRIES_PER_FRAME = 64


class EntryReference(NamedTuple):
    owner: int
    version: Version
    session_ids: tuple[bytes, ...]


class EntryOffer(BaseFrame, tag=238, frozen=True):
    shard_index: int
    references: tuple[EntryReference, ...]


class EntryRequest(BaseFrame, tag=239, frozen=True):
    shard_index: int
    versions: tuple[Version, ...]


class ForwardedEntries(BaseFrame, tag=233, frozen=True):
    shard_index: int
    entries: tuple[Entry, ...]


class EntryForwarding:
    def __init__(self, entry: EntryComponent, shares: ShareRepair) -> None:
        self._services = entry.services
        self._holders = entry.registers.holders
        self._shares = shares
        self._queued: defaultdict[int, dict[bytes, EntryReference]] = defaultdict(dict)
        """By shard index and version digest."""
        entry.registers.entry_listeners.append(self._queue_entry)

    def handle_offer(self, peer: int, offer: EntryOffer) -> None:
        shard_index = offer.shard_index
        self._check_frame(peer, shard_index, offer.references)
        missing = (item for item in offer.references if self._count_missing_sessions(shard_index, item))
        if versions := tuple(item.version for item in missing):
            self._services.send_frame(peer, EntryRequest(shard_index, versions))

    def handle_request(self, peer: int, request: EntryRequest) -> None:
        self._check_frame(peer, request.shard_index, request.versions)
        find_entry = self._holders[request.shard_index].find_entry
        if entries := tuple(filter(None, map(find_entry, dict.fromkeys(request.versions)))):
            self._services.send_frame(peer, ForwardedEntries(request.shard_index, entries))

    def handle_entries(self, peer: int, frame: ForwardedEntries) -> None:
        shard_index = frame.shard_index
        self._check_frame(peer, shard_index, frame.entries)
        for entry in frame.entries:
            reference = _create_reference(entry)
            if missing_count := self._count_missing_sessions(shard_index, reference):
                self._shares.adopt_entry(shard_index, entry)
                if self._count_missing_sessions(shard_index, reference) < missing_count:  # Unless frozen.
                    self._services.counters["forwarded_entries"] += 1
                    self._queue_entry(shard_index, entry)

    def _check_frame(self, peer: int, shard_index: int, items: Sized) -> None:
        if shard_index not in self._holders or peer not in self._list_holders(shard_index):
            raise ProtocolViolationError("only the holders of one shard forward its entries to each other")
        if len(items) > MAX_ENTRIES_PER_FRAME:
            raise ProtocolViolationError(f"a frame names more than {MAX_ENTRIES_PER_FRAME} entries")

    def _count_missing_sessions(self, shard_index: int, reference: EntryReference) -> int:
        """Return the number of the entry's sessions whose table has a lower version."""
        roster, holder, owner = self._services.roster, self._holders[shard_index], reference.owner
        if not roster.is_light(owner) or roster.placements[owner].home_shard_index != shard_index:
            raise ProtocolViolationError(f"member {owner} is no light member of shard {shard_index}")
        if len(reference.session_ids) > MAX_SESSIONS_PER_VERSION:
            raise ProtocolViolationError(f"an entry has more than {MAX_SESSIONS_PER_VERSION} sessions")
        versions = (holder.find_registered(session_id, owner) for session_id in reference.session_ids)
        return sum(version is not None and version < reference.version for version in versions)

    def _queue_entry(self, shard_index: int, entry: Entry) -> None:
        if self._services.roster.is_light(entry.signed.member):
            if shard_index not in self._queued:
                self._services.host.call_later(DELAY_SECONDS, partial(self._send_offers, shard_index))
            self._queued[shard_index][entry.signed.version.digest] = _create_reference(entry)

    def _send_offers(self, shard_index: int) -> None:
        holders, references = self._list_holders(shard_index), tuple(self._queued.pop(shard_index).values())
        own_position = holders.index(self._services.own_index)
        positions = {(own_position + distance) % len(holders) for distance in SUCCESSOR_DISTANCES}
        successors = [holders[position] for position in sorted(positions - {own_position})]
        for start in range(0, len(references), MAX_ENTRIES_PER_FRAME):
            frame = EntryOffer(shard_index, references[start : start + MAX_ENTRIES_PER_FRAME])
            self._services.multicast_frame(successors, frame)

    def _list_holders(self, shard_index: int) -> list[int]:
        return list(self._services.roster.shard_assignment.shards[shard_index].share_indexes)


def _create_reference(entry: Entry) -> EntryReference:
    return EntryReference(entry.signed.member, entry.signed.version, entry.signed.session_ids)
