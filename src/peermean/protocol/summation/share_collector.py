"""A replica's opening of one shared vector: 36 shares on one polynomial, despite 16 false ones."""

import math
from collections.abc import Callable

from peermean.crypto.field import encode_vector
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.opening import ShareDecoder
from peermean.crypto.sharing.parameters import READ_QUORUM, ROW_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.protocol.summation.frames import Key, Kind, Payload
from peermean.protocol.summation.receiver import Receiver, SessionContext

INITIAL_SHARE_COUNT = READ_QUORUM + 8
"""Unpacked shares are as large as their vector, so a replica first asks only for this many."""


class ShareCollector(Receiver):
    """Calls `on_value` with the encoded vector of `length` elements whose shares have `key`."""

    def __init__(
        self, context: SessionContext, key: Key, length: int, on_value: Callable[[bytes], None]
    ) -> None:
        super().__init__(context, key)
        services, is_packed = context.exchange.services, key.kind is Kind.SUM_SHARE
        self._shard = context.topology.select_shard(key)
        self._holders = context.topology.list_holders(self._shard)
        self._on_value = on_value
        random_seed = services.host.generate_random_bytes(DIGEST_SIZE)
        self._decoder = ShareDecoder(length, ROW_COUNT if is_packed else 1, random_seed)
        self.share_indexes: set[int] = set()
        """Those whose share has arrived."""
        self._is_pushed = is_packed and services.own_index in self._shard.groups[context.replica_group_index]
        self._needs_all = not self._is_pushed and (is_packed or self._timer.is_small)
        self._hedged_since_seconds = self._timer.started_at_seconds if self._is_pushed else math.inf

    def add_payload(self, peer: int, payload: Payload) -> None:
        if payload.share_index not in self._shard.share_indexes.get(peer, ()):
            raise ProtocolViolationError(f"member {peer} does not hold share_index {payload.share_index}")
        vector = self._decoder.add_share(payload.share_index, payload.data)
        self.share_indexes.add(payload.share_index)
        self._hedged_since_seconds = min(self._hedged_since_seconds, self._timer.clock.get_seconds())
        if self._has_answered(peer):
            self._subscriptions.pop(peer, None)
        if vector is not None:
            for index in self._decoder.false_indexes:
                self._exchange.record_lie(
                    self._shard.holders[index], "summation_false_shares", "opened a false share"
                )
            self._on_value(encode_vector(vector))
        elif len(self.share_indexes) == INITIAL_SHARE_COUNT and not self._is_pushed:
            self.subscribe_to_all()

    def update_sources(self) -> None:
        if self._needs_all or self._timer.has_hedge_expired(self._hedged_since_seconds):
            self.subscribe_to_all()
        elif not self._is_pushed:
            share_count = 0
            for holder in self._holders:
                self._request_shares(holder)
                if self._has_answered(holder) or not self._has_failed(holder):
                    share_count += len(self._shard.share_indexes[holder])
                if share_count >= INITIAL_SHARE_COUNT:
                    return

    def subscribe_to_all(self) -> None:
        for holder in self._holders:
            self._request_shares(holder)

    def _request_shares(self, holder: int) -> None:
        if holder not in self._subscriptions and not self._has_answered(holder):
            self._subscribe_to_peer(holder, needs_payload=True)

    def _has_answered(self, holder: int) -> bool:
        return self.share_indexes.issuperset(self._shard.share_indexes[holder])
