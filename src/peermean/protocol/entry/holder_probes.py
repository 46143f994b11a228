"""Finds the slowest holders of a shard before a long sharing, whose offsets they then need not get.

The offset of a holder without a receipt goes to 6 verifiers and to their disks. A probe is a key offer.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD
from peermean.membership.shards import Shard
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS
from peermean.protocol.entry.channel import EncryptedChannel
from peermean.protocol.services import Services

MIN_PROBED_LENGTH = 2**14
"""In elements. For a shorter sharing, the probes would cost more than the offsets."""
TUNNEL_FACTOR = 4
"""A light member's probe takes two hops, after an exchange that opens its tunnel."""


class _Waiter(NamedTuple):
    shards: Sequence[Shard]
    callback: Callback


class HolderProbes:
    def __init__(self, services: Services, channel: EncryptedChannel) -> None:
        self.unanswered_holders: set[int] = set()
        self.answer_times: defaultdict[int, float] = defaultdict(float)
        """By full member, the clock's time of its latest key offer or receipt."""
        self._services = services
        self._channel = channel
        self._waiters: list[_Waiter] = []

    def probe_holders(self, shard: Shard, length: int) -> None:
        """Prepare a sharing of `length` elements. That also requests the missing channel keys."""
        for holder in shard.share_indexes:
            if length >= MIN_PROBED_LENGTH:
                self.unanswered_holders.add(holder)
                self._channel.offer_key(holder, needs_reply=True)
            else:
                self._channel.request_key(holder)

    def call_when_probed(self, shards: Sequence[Shard], length: int, callback: Callback) -> None:
        """Call `callback` once at most 16 indexes of each shard are silent, or after a timeout.

        For a short sharing, that happens synchronously.
        """
        for shard in shards:
            self.probe_holders(shard, length)
        if length < MIN_PROBED_LENGTH:
            callback()
            return
        self._waiters.append(waiter := _Waiter(shards, callback))
        clock, is_light = self._services.clock, self._services.roster.is_light(self._services.own_index)
        round_trip_count = REQUEST_ROUND_TRIPS * (TUNNEL_FACTOR if is_light else 1)
        clock.call_later(round_trip_count * clock.round_trip_seconds, partial(self._end_wait, waiter))

    def record_answer(self, holder: int) -> None:
        if not self._services.roster.is_light(holder):
            self.answer_times[holder] = self._services.clock.get_seconds()
        if holder in self.unanswered_holders:
            self.unanswered_holders.remove(holder)
            for waiter in list(filter(self._has_enough_answers, self._waiters)):
                self._services.host.call_later(0.0, partial(self._end_wait, waiter))

    def _has_enough_answers(self, waiter: _Waiter) -> bool:
        return all(
            shard.count_share_indexes(self.unanswered_holders & shard.share_indexes.keys())
            <= PRIVACY_THRESHOLD
            for shard in waiter.shards
        )

    def _end_wait(self, waiter: _Waiter) -> None:
        if waiter in self._waiters:
            self._waiters.remove(waiter)
            waiter.callback()
