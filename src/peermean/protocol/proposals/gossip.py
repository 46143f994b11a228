"""Sends each neighbor what it lacks: news at once, and the rest after a comparison of inventories.

A member without proposals sends nothing, so the neighbors that have some start each comparison.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import islice

import numpy as np
from msgspec.structs import replace

from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.proposals.frames import (
    MAX_INVENTORY_LENGTH,
    MAX_OPINIONS_PER_UPDATE,
    Holding,
    ProposalInventory,
    ProposalUpdate,
    Verdict,
)
from peermean.protocol.proposals.tally import Tally
from peermean.protocol.services import Services

FLUSH_DELAY_SECONDS = 0.05
MIN_SYNC_INTERVAL_SECONDS = 1.0
"""Between two exchanges of inventories with each neighbor. With `MAX_REPLY_BYTES`, it bounds the upload."""
MAX_REPLY_BYTES = 2**19
BACKGROUND_SYNC_INTERVAL_SECONDS = 30.0
"""For one neighbor at a time. It repairs what a neighbor has ignored because its clock or roster lagged."""

Item = tuple[Verdict | str, int]
"""An opinion's verdict or `SEED`, with the signer's index; or `PROPOSAL`; or `CERTIFICATE`."""
SEED = "seed"
PROPOSAL: Item = "proposal", 0
CERTIFICATE: Item = "certificate", 0


class ProposalGossip:
    def __init__(self, services: Services, tallies: dict[bytes, Tally]) -> None:
        self._services = services
        self._tallies = tallies
        self._news: defaultdict[bytes, dict[Item, set[int]]] = defaultdict(dict)
        """Per proposal and unsent item, the neighbors that have it."""
        self._unsynchronized_peers: set[int] = set()
        self._inventories: dict[int, ProposalInventory] = {}
        self._synced_at_seconds = self._background_synced_at_seconds = services.host.get_monotonic_seconds()
        self._sync_count = self._background_sync_count = 0

    def add_news(self, tally: Tally, item: Item, sender: int) -> None:
        host = self._services.host
        if not self._news:
            host.call_later(FLUSH_DELAY_SECONDS, lambda: host.call_when_durable(self._send_news))
        self._news[tally.proposal_id][item] = {sender}

    def record_duplicate(self, tally: Tally, item: Item, sender: int) -> None:
        self._news.get(tally.proposal_id, {}).get(item, set()).add(sender)

    def request_sync(self, peer: int) -> None:
        if peer in self._services.neighbors:
            self._unsynchronized_peers.add(peer)

    def add_inventory(self, peer: int, inventory: ProposalInventory) -> None:
        """Raise ProtocolViolationError if a bitmap is malformed."""
        for holding in inventory.holdings.values():
            for bitmap in holding.opinions:
                decode_bitmap(bitmap, self._services.roster.member_count)
        earlier = self._inventories.get(peer, inventory)
        self._inventories[peer] = replace(inventory, is_reply=inventory.is_reply and earlier.is_reply)

    def handle_round(self) -> None:
        now_seconds, neighbors = self._services.host.get_monotonic_seconds(), self._services.neighbors
        if (
            self._tallies
            and now_seconds > self._background_synced_at_seconds + BACKGROUND_SYNC_INTERVAL_SECONDS
        ):
            self._background_synced_at_seconds = now_seconds
            self._background_sync_count += 1
            self.request_sync(neighbors[self._background_sync_count % len(neighbors)])
        peers = [peer for peer in self._list_live_neighbors() if peer in self._unsynchronized_peers]
        if now_seconds < self._synced_at_seconds + MIN_SYNC_INTERVAL_SECONDS or not (
            peers or self._inventories
        ):
            return
        self._synced_at_seconds = now_seconds
        self._sync_count += 1
        tallies = islice(self._tallies.items(), MAX_INVENTORY_LENGTH)
        holdings = {key: tally.create_holding() for key, tally in tallies}
        self._unsynchronized_peers.difference_update(peers)
        self._services.multicast_frame(peers, ProposalInventory(holdings, is_reply=False))
        inventories, self._inventories = self._inventories, {}
        for peer, inventory in inventories.items():
            self._answer_inventory(peer, inventory.holdings)
            if not inventory.is_reply and peer not in peers:
                self._services.send_frame(peer, ProposalInventory(holdings, is_reply=True))

    def _send_news(self) -> None:
        news, self._news = self._news, defaultdict(dict)
        for proposal_id, senders in news.items():
            if tally := self._tallies.get(proposal_id):
                for peer in self._list_live_neighbors():
                    items = [item for item in senders if peer not in senders[item]]
                    for update in _create_updates(tally, items):
                        self._services.send_frame(peer, update)

    def _answer_inventory(self, peer: int, holdings: dict[bytes, Holding]) -> None:
        """The first proposal varies, so that neighbors send different ones, and none displaces the others."""
        missing = [
            (tally, items)
            for key, tally in self._tallies.items()
            if (items := _list_missing_items(tally, holdings.get(key)))
        ]
        start, byte_count = (self._sync_count + self._services.own_index) % max(len(missing), 1), 0
        for tally, items in missing[start:] + missing[:start]:
            for update in _create_updates(tally, items):
                byte_count += len(encode(update))
                self._services.send_frame(peer, replace(update, has_more=byte_count >= MAX_REPLY_BYTES))
                if byte_count >= MAX_REPLY_BYTES:
                    return

    def _list_live_neighbors(self) -> list[int]:
        states = self._services.failure_detector.peers
        return [peer for peer in self._services.neighbors if not states[peer].is_down]


def _list_missing_items(tally: Tally, holding: Holding | None) -> list[Item]:
    items: list[Item] = [] if holding else [PROPOSAL]
    if tally.certificate and not (holding and holding.has_certificate):
        items.append(CERTIFICATE)
    member_count = tally.roster.member_count
    for verdict in [Verdict.VETO] if holding and holding.has_certificate else Verdict:
        is_held = (
            decode_bitmap(holding.opinions[verdict], member_count) if holding else np.zeros(member_count)
        )
        items += [(verdict, index) for index in tally.opinions[verdict] if not is_held[index]]
    return items + [(SEED, index) for index in tally.seeds if not (holding and index in holding.seed_signers)]


def _create_updates(tally: Tally, items: list[Item]) -> Iterator[ProposalUpdate]:
    """A certificate makes further approvals redundant."""
    verdicts = [Verdict.VETO] if tally.certificate else list(Verdict)
    opinions = [
        (index, tally.opinions[kind][index])
        for kind, index in items
        if isinstance(kind, Verdict) and kind in verdicts
    ]
    update = ProposalUpdate(
        tally.proposal_id,
        tally.proposal if PROPOSAL in items else None,
        opinions[:MAX_OPINIONS_PER_UPDATE],
        tally.certificate if CERTIFICATE in items else None,
        tally.roster.roster_id,
        {index: tally.seeds[index] for kind, index in items if kind == SEED and index in tally.seeds},
    )
    if update.proposal or update.opinions or update.certificate or update.seeds:
        yield update
    for start in range(MAX_OPINIONS_PER_UPDATE, len(opinions), MAX_OPINIONS_PER_UPDATE):
        yield ProposalUpdate(
            tally.proposal_id, None, opinions[start : start + MAX_OPINIONS_PER_UPDATE], None, b"", {}
        )
