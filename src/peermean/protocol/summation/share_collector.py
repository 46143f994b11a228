"""A replica's opening of one shared vector: 36 shares on one polynomial, despite 16 false ones.

Every holder sends the digests of its shares. Only the *sources* send the shares themselves: enough to
determine the polynomial, and a few spare ones. Late sources are replaced once. After a second timeout, or if
a share is false, all holders become sources.
"""

import math
from collections.abc import Callable, Iterable
from functools import lru_cache

from peermean.crypto.field import FieldVector, encode_vector
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.opening import ShareDecoder
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, READ_QUORUM, ROW_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import Group, Shard
from peermean.protocol.summation.frames import Key, Kind, Payload
from peermean.protocol.summation.receiver import LATE_SOURCE_ROUND_TRIPS, Receiver, SessionContext
from peermean.protocol.summation.topology import order_holders

SPARE_SHARE_COUNT = 4
"""They replace 4 late shares, or correct 2 false ones, without a further hop."""
PUSH_TIMEOUT_FACTOR = 2
"""After this many reply timeouts without a quorum, a replica subscribes to the shares that it expected."""


def select_sources(shard: Shard, holders: Iterable[int], row_count: int) -> list[int]:
    """Return the first of `holders` whose shares determine a polynomial, and the spare ones."""
    basis_size, sources, share_count = PRIVACY_THRESHOLD + row_count, [], 0
    for holder in holders:
        weight = len(shard.share_indexes[holder])
        if share_count >= basis_size and share_count + weight > basis_size + SPARE_SHARE_COUNT:
            break
        sources.append(holder)
        share_count += weight
    return sources


def list_push_sources(context: SessionContext, key: Key, replica: int) -> Iterable[int]:
    """Return the holders that send their shares `key` to `replica` unasked. The others send digests."""
    shard = context.topology.select_shard(key)
    if context.timer.is_small:
        return shard.share_indexes
    return _select_default_sources(shard, replica, context.get_replicas(key), context.reporters)


@lru_cache(maxsize=128)
def _select_default_sources(
    shard: Shard, replica: int, replicas: Group, reporters: frozenset[int]
) -> frozenset[int]:
    return frozenset(select_sources(shard, order_holders(shard, replica, replicas, reporters), ROW_COUNT))


class ShareCollector(Receiver):
    """Calls `on_value` with the encoded vector of `length` elements whose shares have `key`."""

    def __init__(
        self, context: SessionContext, key: Key, length: int, on_value: Callable[[bytes], None]
    ) -> None:
        super().__init__(context, key)
        services, is_packed = context.exchange.services, key.kind is Kind.SUM_SHARE
        shard = self._shard = context.topology.select_shard(key)
        self._holders = order_holders(shard, services.own_index, context.get_replicas(key), context.reporters)
        self._on_value = on_value
        self._row_count = ROW_COUNT if is_packed else 1
        self.decoder = ShareDecoder(length, self._row_count, services.host.generate_random_bytes(DIGEST_SIZE))
        self._sources: set[int] = set()
        self._quorum_at_seconds = self._half_basis_at_seconds = math.inf
        """When 36 indexes had answered, and when half of the necessary shares had arrived."""
        self._replaced_at_seconds: float | None = None
        self._is_pushed = is_packed and services.own_index in context.get_replicas(key)
        if self._is_pushed:
            self._sources.update(list_push_sources(context, key, services.own_index))
            self._subscriptions = {holder: holder in self._sources for holder in self._holders}
            for holder in self._sources:
                self._timer.expect_payload(holder, self._session_id, key)
        else:
            self._request_shares(self._select_sources())
            for holder in self._holders:
                if holder not in self._sources:
                    self._subscribe_to_peer(holder, needs_payload=False)

    def add_digest(self, peer: int, digest: bytes) -> None:
        share_indexes = self._shard.share_indexes[peer]
        if peer not in self._sources:
            self._subscriptions.pop(peer, None)
        for start, share_index in zip(range(0, len(digest), DIGEST_SIZE), share_indexes, strict=True):
            vector = self.decoder.add_digest(share_index, digest[start : start + DIGEST_SIZE])
        self._handle_answer(vector)

    def add_payload(self, peer: int, payload: Payload) -> None:
        share_indexes = self._shard.share_indexes.get(peer, ())
        if payload.share_index not in share_indexes:
            raise ProtocolViolationError(f"member {peer} does not hold share_index {payload.share_index}")
        vector = self.decoder.add_share(payload.share_index, payload.data)
        if all(map(self.decoder.shares.__contains__, share_indexes)):
            self._sources.add(peer)
            self._subscriptions.pop(peer, None)
        self._handle_answer(vector)

    def update_sources(self) -> None:
        timer = self._timer
        if len(self._sources) < len(self._holders) and self._has_hedge_expired():
            for holder in self._list_awaited_sources():
                self._exchange.record_overdue_payload(holder)
            if self._replaced_at_seconds is None:
                self._replaced_at_seconds = timer.clock.get_seconds()
                self._exchange.services.counters["summation_share_hedges"] += 1
                self._request_shares(self._select_sources())
            else:
                self.subscribe_to_all()
        elif self._have_verdicts_changed():
            self._request_shares(self._select_sources())
        if (
            self._is_pushed
            and self._quorum_at_seconds == math.inf
            and timer.get_elapsed_seconds() > PUSH_TIMEOUT_FACTOR * timer.reply_timeout_seconds
        ):
            self._is_pushed = False  # The frames may have preceded this member's start.
            self.repeat_subscriptions()

    def list_awaited_peers(self) -> Iterable[int]:
        """A holder's failure matters only if it is a source that another could replace."""
        return self._list_awaited_sources() if len(self._sources) < len(self._holders) else ()

    def subscribe_to_all(self) -> None:
        if len(self._sources) < len(self._holders):
            self._exchange.services.counters["summation_share_hedges"] += 1
            self._request_shares(self._holders)

    def _select_sources(self) -> Iterable[int]:
        if self._timer.is_small:
            return self._holders
        return select_sources(self._shard, filter(self._is_usable_source, self._holders), self._row_count)

    def _request_shares(self, holders: Iterable[int]) -> None:
        for holder in holders:
            if holder not in self._sources:
                self._sources.add(holder)
                self._subscribe_to_peer(holder, needs_payload=True)

    def _handle_answer(self, vector: FieldVector | None) -> None:
        decoder = self.decoder
        if vector is not None:
            for index in decoder.false_indexes:
                self._exchange.record_lie(
                    self._shard.holders[index], "summation_false_shares", "opened a false share"
                )
            self._on_value(encode_vector(vector))
            return
        if self._quorum_at_seconds == math.inf and len(decoder.answered_indexes) >= READ_QUORUM:
            clock = self._timer.clock
            self._quorum_at_seconds = clock.get_seconds()
            if len(self._sources) < len(self._holders):
                clock.call_later(
                    LATE_SOURCE_ROUND_TRIPS * clock.round_trip_seconds, self._replace_late_sources
                )
        if self._half_basis_at_seconds == math.inf and 2 * len(decoder.shares) >= decoder.basis_size:
            self._half_basis_at_seconds = self._timer.clock.get_seconds()
        if decoder.is_disputed and not any(map(self._is_usable_source, self._list_awaited_sources())):
            self.subscribe_to_all()

    def _replace_late_sources(self) -> None:
        """Ask for the shares that the basis lacks. A source that is uploading will answer afterwards."""
        if self.decoder.vector is not None:
            return
        shard = self._shard
        answered = {shard.holders[index] for index in self.decoder.answered_indexes}
        responsive = answered.union(filter(self._is_uploading, self._sources))
        for holder in filter(self._is_usable_source, filter(answered.__contains__, self._holders)):
            if shard.count_share_indexes(self._sources & responsive) >= self.decoder.basis_size:
                return
            self._request_shares([holder])

    def _list_awaited_sources(self) -> set[int]:
        return self._sources & self._subscriptions.keys()

    def _has_hedge_expired(self) -> bool:
        """The second half of the shares may take as long as the first, which shows the uplinks' speed."""
        timer = self._timer
        if self._quorum_at_seconds == math.inf:
            return False
        half_basis_seconds = max(self._half_basis_at_seconds - self._quorum_at_seconds, 0)
        upload_seconds = min(2 * half_basis_seconds, timer.upload_seconds)
        since_seconds = self._replaced_at_seconds or self._quorum_at_seconds
        return timer.clock.get_seconds() - since_seconds > timer.hedge_seconds + upload_seconds
