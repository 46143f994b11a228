"""Every holder's current prekey bundle, which the neighbors flood, and the dealers' and verifiers' use of it.

The honest members are connected, so no cheater can withhold a bundle. Bundles are stored, because an absent
holder cannot send its own again.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.offsets import Offset
from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.crypto.sharing.prekeys import Prekey, PrekeyBundle
from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import FAULT_BOUND
from peermean.membership.shards import Shard
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.timeouts import OUTAGE_SECONDS
from peermean.protocol.services import Services

FORWARD_DELAY_SECONDS = 0.002
"""Bundles that arrive within this time share a frame."""
WINDOW_SECONDS = 10.0
MAX_UPDATES_PER_WINDOW = 3
"""Per holder. Of further bundles, only the greatest is forwarded, at the window's end."""
REVOCATION_DELAY_SECONDS = OUTAGE_SECONDS
"""A revocation applies to the sessions that are admitted this long after it. Their honest dealers know it."""
_BUNDLE_PREFIX = "prekeys/bundle/"
_SYNCHRONIZED_KEY = "prekeys/synchronized"


class PrekeyQuery(BaseFrame, tag=190, frozen=True):
    """Asks for all bundles, unless `directory_digest` is the recipient's too."""

    directory_digest: bytes = b""


class PrekeyNotice(BaseFrame, tag=191, frozen=True):
    bundles: tuple[PrekeyBundle, ...]
    is_complete: bool = False
    """Whether it answers a query. A neighbor then sends what the sender lacks."""


class PrekeyDirectory:
    def __init__(self, services: Services) -> None:
        host = services.host
        values = filter(None, map(host.read, host.list_keys(_BUNDLE_PREFIX)))
        stored = (msgspec.msgpack.decode(value, type=PrekeyBundle) for value in values)
        self.bundles = {bundle.holder: bundle for bundle in stored}
        self.own_bundle_listeners: list[Callable[[PrekeyBundle], None]] = []
        """Called with each valid bundle of this member that a peer sends, unless it is the current one."""
        self._services = services
        shards = services.roster.shard_assignment.shards
        self._holders = frozenset(holder for shard in shards for holder in shard.share_indexes)
        self._window_started_at_seconds = services.clock.get_seconds()
        self._generation_times = dict.fromkeys(self.bundles, self._window_started_at_seconds)
        """Per holder, since when this process knows its current generation, until that revokes the others."""
        self._revocation_slot_numbers: dict[int, int] = {}
        """Per holder, the first slot for whose sessions only the current generation is valid."""
        self._update_counts: Counter[int] = Counter()
        self._unsent_holders: defaultdict[int, set[int]] = defaultdict(set)
        """Per neighbor."""
        self._is_forwarding_scheduled = False
        self._unsynchronized_neighbors = set(services.neighbors)
        self._is_synchronized = host.read(_SYNCHRONIZED_KEY) is not None
        """Whether an honest member has ever sent this disk its whole directory."""
        self._answering_neighbors: set[int] = set()
        self._answered_peers: set[int] = set()
        self._waiting_queries: dict[int, PrekeyQuery] = {}

    def is_ready(self, shard: Shard) -> bool:
        """Return False while a cheater may be withholding a bundle, or too few holders have ever started."""
        index_count = shard.count_share_indexes(self.bundles.keys() & shard.share_indexes.keys())
        return index_count >= (READ_QUORUM if self._is_synchronized else len(shard.holders))

    def select_prekeys(self, shard: Shard, slot_number: int) -> dict[int, Prekey]:
        """Return a prekey by share index. A holder without one gets its stream under its roster key."""
        prekeys: dict[int, Prekey] = {}
        for holder, indexes in shard.share_indexes.items():
            if (bundle := self.bundles.get(holder)) and (key := bundle.select_key(slot_number)):
                prekeys.update(dict.fromkeys(indexes, Prekey(key, bundle)))
            else:
                self._services.counters["entry_missing_prekeys"] += 1
        return prekeys

    def verify_prekeys(
        self, shard: Shard, slot_number: int, offsets: Mapping[int, Offset], bundles: Iterable[PrekeyBundle]
    ) -> None:
        """Raise ProtocolViolationError unless each holder keeps its offset's prekey for `slot_number`."""
        shown = {bundle.holder: bundle for bundle in bundles}
        for index, offset in offsets.items():
            if not offset.prekey:
                continue
            bundle = shown.get(shard.holders[index]) if index in range(len(shard.holders)) else None
            if bundle is None or bundle.select_key(slot_number) != offset.prekey:
                raise ProtocolViolationError(f"no bundle has the prekey of share index {index} for this slot")
            if bundle != self.bundles.get(bundle.holder):
                self._verify_bundle(bundle)
                if self._is_revoked(bundle, slot_number):
                    raise ProtocolViolationError(f"the holder has revoked the prekey of share index {index}")

    def add_bundle(self, bundle: PrekeyBundle) -> None:
        """Store and forward a valid `bundle` that is greater than the current one."""
        holder, current = bundle.holder, self.bundles.get(bundle.holder)
        if current is None or current.generation != bundle.generation:
            self._generation_times[holder] = self._services.clock.get_seconds()
            self._revocation_slot_numbers.pop(holder, None)
        self.bundles[holder] = bundle
        self._services.host.write(f"{_BUNDLE_PREFIX}{holder}/", encode(bundle))
        self._update_counts[holder] += 1
        for neighbor in self._services.neighbors:
            self._unsent_holders[neighbor].add(holder)
        self._schedule_forwarding()

    def apply_revocations(self, head_slot_number: int) -> None:
        for holder, known_at_seconds in list(self._generation_times.items()):
            if self._services.clock.get_seconds() - known_at_seconds > REVOCATION_DELAY_SECONDS:
                del self._generation_times[holder]
                self._revocation_slot_numbers[holder] = head_slot_number

    def handle_query(self, peer: int, query: PrekeyQuery) -> None:
        """Any member may ask, so one without neighbors or state needs one request. It gets one per round."""
        if peer in self._answered_peers:
            self._waiting_queries[peer] = query
            return
        self._answered_peers.add(peer)
        roster = self._services.roster
        if roster.is_light(peer):  # It deals only to its own two shards, however large the roster is.
            placement, shards = roster.placements[peer], roster.shard_assignment.shards
            holders = {
                *shards[placement.home_shard_index].holders,
                *shards[placement.mask_shard_index].holders,
            }
            bundles = tuple(self.bundles[holder] for holder in sorted(holders & self.bundles.keys()))
            self._services.send_frame(peer, PrekeyNotice(bundles, is_complete=True))
        elif query.directory_digest != self._compute_digest():
            self._services.send_frame(peer, PrekeyNotice(tuple(self.bundles.values()), is_complete=True))

    def handle_notice(self, peer: int, notice: PrekeyNotice) -> None:
        if len(notice.bundles) > len(self._holders):
            raise ProtocolViolationError(f"a notice has more than {len(self._holders)} prekey bundles")
        for bundle in notice.bundles:
            current = self.bundles.get(bundle.holder)
            is_greater, is_own = (
                current is None or bundle > current,
                bundle.holder == self._services.own_index,
            )
            if is_greater or (is_own and bundle != current):
                self._verify_bundle(bundle)
                if is_greater:
                    self.add_bundle(bundle)
                for listener in self.own_bundle_listeners if is_own else ():
                    listener(bundle)
        if peer in self._services.neighbors:
            if notice.is_complete:
                self._record_answer(peer)
                self._unsent_holders[peer].update(self.bundles)
                self._schedule_forwarding()
            known = (item.holder for item in notice.bundles if item == self.bundles[item.holder])
            self._unsent_holders[peer].difference_update(known)

    def handle_link_loss(self, peer: int) -> None:
        if peer in self._services.neighbors:
            self._unsynchronized_neighbors.add(peer)

    def synchronize_neighbors(self) -> None:
        """Query the connected neighbors with which bundles may have been lost, in either direction."""
        states = self._services.failure_detector.peers
        peers = sorted(peer for peer in self._unsynchronized_neighbors if states[peer].is_connected)
        if peers:
            self._unsynchronized_neighbors.difference_update(peers)
            digest = self._compute_digest() if self._is_synchronized else b""
            self._services.multicast_frame(peers, PrekeyQuery(digest))

    def handle_round(self) -> None:
        self._answered_peers.clear()
        while self._waiting_queries:
            self.handle_query(*self._waiting_queries.popitem())
        self.synchronize_neighbors()
        if self._services.clock.get_seconds() - self._window_started_at_seconds > WINDOW_SECONDS:
            self._window_started_at_seconds = self._services.clock.get_seconds()
            self._update_counts.clear()
            self._forward_bundles()

    def _record_answer(self, neighbor: int) -> None:
        self._answering_neighbors.add(neighbor)
        if not self._is_synchronized and len(self._answering_neighbors) > FAULT_BOUND:
            self._is_synchronized = True
            self._services.host.write(_SYNCHRONIZED_KEY, b"")

    def _schedule_forwarding(self) -> None:
        if not self._is_forwarding_scheduled:
            self._is_forwarding_scheduled = True
            self._services.host.call_later(FORWARD_DELAY_SECONDS, self._forward_bundles)

    def _forward_bundles(self) -> None:
        self._is_forwarding_scheduled = False
        for neighbor, holders in self._unsent_holders.items():
            due = sorted(
                holder for holder in holders if self._update_counts[holder] <= MAX_UPDATES_PER_WINDOW
            )
            holders.difference_update(due)
            if not self._services.failure_detector.peers[neighbor].is_connected:
                self._unsynchronized_neighbors.add(neighbor)
            elif due:
                self._services.send_frame(neighbor, PrekeyNotice(tuple(map(self.bundles.__getitem__, due))))

    def _verify_bundle(self, bundle: PrekeyBundle) -> None:
        if bundle.holder not in self._holders:
            raise ProtocolViolationError(f"member {bundle.holder} has a prekey bundle but is no holder")
        roster = self._services.roster
        bundle.verify_signature(roster.roster_id, roster.members[bundle.holder].signing_key)

    def _is_revoked(self, bundle: PrekeyBundle, slot_number: int) -> bool:
        if slot_number < self._revocation_slot_numbers.get(bundle.holder, math.inf):
            return False
        return bundle.generation < self.bundles[bundle.holder].generation

    def _compute_digest(self) -> bytes:
        return compute_digest("prekey directory", sorted(self.bundles.values()))
