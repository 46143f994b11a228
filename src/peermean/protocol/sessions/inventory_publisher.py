"""Sends the own `Inventory` to the neighbors: when it changes, when a link returns, and periodically.

An inventory leaves once what it lists is durable. While commits fail, the last such one is repeated: it makes
the neighbors report finished sessions, and deleting their shares frees a full disk.
"""

import math
from functools import partial

from peermean.protocol.core.frames import (
    Inventory,
    encode,
)
from peermean.protocol.core.timeouts import (
    GROUPED_INVENTORY_INTERVAL_SECONDS,
    INVENTORY_INTERVAL_SECONDS,
    QUIET_INTERVAL_FACTOR,
)
from peermean.protocol.services import Services
from peermean.protocol.sessions.chain_view import ChainView
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.registry import (
    Registry,
)

INVENTORY_BURST_COUNT = 4


class InventoryPublisher:
    def __init__(
        self, services: Services, registry: Registry, chain: ChainView, deadlines: Deadlines
    ) -> None:
        host = self._host = services.host
        self._neighbors = services.neighbors
        self._clock = services.clock
        self._failure_detector = services.failure_detector
        self._registry = registry
        self._chain = chain
        self._deadlines = deadlines
        self._is_inventory_scheduled = False
        self._inventory_sent_at_seconds = host.get_monotonic_seconds()
        self._inventory_refill_time = -math.inf
        """The monotonic time from which INVENTORY_BURST_COUNT inventories may follow each other at once."""
        self._last_grouped_inventory: bytes | None = None
        """The sent inventory, while the next one waits for GROUPED_INVENTORY_INTERVAL_SECONDS."""
        self._durable_inventory = self._encode_inventory()

    def handle_round(self) -> None:
        interval_seconds = INVENTORY_INTERVAL_SECONDS * (QUIET_INTERVAL_FACTOR if self._clock.is_quiet else 1)
        elapsed_seconds = self._host.get_monotonic_seconds() - self._inventory_sent_at_seconds
        if elapsed_seconds > interval_seconds + INVENTORY_INTERVAL_SECONDS and self._is_inventory_scheduled:
            self._multicast_inventory()
        elif elapsed_seconds > interval_seconds:
            self.publish_inventory()

    def publish_inventory(self) -> None:
        """Send the inventory to every neighbor, once what it lists is durable."""
        if not self._is_inventory_scheduled:
            self._is_inventory_scheduled = True
            self._host.call_when_durable(partial(self._send_inventories, self._encode_inventory()))

    def send_inventory(self, peer: int) -> None:
        self._host.call_when_durable(partial(self._send_durable_inventory, peer, self._encode_inventory()))

    def interrupt_grouping(self) -> None:
        """Let announcements spread at once, because a close is waiting for one."""
        self._inventory_refill_time = -math.inf
        self._end_inventory_delay(self._last_grouped_inventory)

    def _encode_inventory(self) -> bytes:
        registry = self._registry
        open_ids = tuple(key for key, record in registry.unfinished.items() if record.signed_close is None)
        closed_ids = tuple(
            key for key, record in registry.unfinished.items() if record.signed_close is not None
        )
        half_opened_ids = tuple(key for key, record in registry.unfinished.items() if record.is_half_opened)
        slot_numbers, forked_ids = tuple(self._chain.list_slot_numbers()), tuple(registry.forked_ids)
        return encode(
            Inventory(
                registry.announcement_counts,
                open_ids,
                closed_ids,
                slot_numbers,
                forked_ids,
                self._deadlines.list_due_ids(),
                half_opened_ids,
                tuple(key for key in open_ids if registry.unfinished[key].is_outdated),
                self._deadlines.list_set_back_ids(),
            )
        )

    def _send_durable_inventory(self, peer: int, frame: bytes) -> None:
        self._durable_inventory = frame
        self._host.send_frame(peer, frame)

    def _multicast_inventory(self) -> None:
        self._inventory_sent_at_seconds = self._host.get_monotonic_seconds()
        for neighbor in self._neighbors:
            if not self._failure_detector.peers[neighbor].is_down:
                self._host.send_frame(neighbor, self._durable_inventory)

    def _send_inventories(self, frame: bytes) -> None:
        self._durable_inventory = frame
        self._multicast_inventory()
        now_seconds = self._inventory_sent_at_seconds
        interval_seconds = GROUPED_INVENTORY_INTERVAL_SECONDS
        self._inventory_refill_time = max(self._inventory_refill_time, now_seconds) + interval_seconds
        delay_seconds = self._inventory_refill_time - now_seconds - INVENTORY_BURST_COUNT * interval_seconds
        if delay_seconds > 0:
            self._last_grouped_inventory = frame
            self._host.call_later(delay_seconds, partial(self._end_inventory_delay, frame))
        else:
            self._publish_if_changed(frame)

    def _end_inventory_delay(self, sent_frame: bytes | None) -> None:
        if sent_frame is not None and sent_frame is self._last_grouped_inventory:
            self._last_grouped_inventory = None
            self._publish_if_changed(sent_frame)

    def _publish_if_changed(self, sent_frame: bytes) -> None:
        self._is_inventory_scheduled = False
        if sent_frame != self._encode_inventory():
            self.publish_inventory()
