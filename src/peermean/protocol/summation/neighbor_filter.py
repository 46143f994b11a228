"""The neighbor filter: W-MSR over the copies of a value that the 8 members of a group send.

Honest copies are equal, so discarding the F highest and the F lowest leaves the true value, and no band is
left in which a cheater could drift. The filter demands 6 equal copies, which also stops 5 cheaters. Digests
decide that, so one member sends the payload, and another one does if that is late or false.

A group has failed if 6 equal copies cannot arrive, or if a hedge has passed since F + 1 of it answered.
It counts again once its silent members reply, so that a series of slow groups does not exhaust the filter.
"""

import math
from collections.abc import Callable
from itertools import islice

from peermean.crypto.sharing.opening import hash_value
from peermean.crypto.sharing.parameters import GROUP_THRESHOLD
from peermean.membership.roster import FAULT_BOUND
from peermean.membership.shards import Group
from peermean.protocol.summation.frames import Key, Payload
from peermean.protocol.summation.receiver import LATE_SOURCE_ROUND_TRIPS, Receiver, SessionContext

LARGE_BATCH_POLLED_GROUP_COUNT = 3
"""After a failure. Its members are busy, so more polls would delay the values."""
SPREAD_FACTOR = 2
"""A source whose digest is this many spreads behind the quorum's is late, however slow the uplinks are."""
LAST_DIGEST_SPREAD_FACTOR = 3
"""Likewise for the digest that a quorum lacks. It is larger, because a failed group costs more."""


class NeighborFilter(Receiver):
    """Calls `on_value` with the true value and its digest.

    Before that, it calls `on_exhausted` once if this member must compute the value: all groups before its own
    have failed. It still accepts the value from any group that it has asked.
    """

    def __init__(
        self,
        context: SessionContext,
        key: Key,
        on_value: Callable[[bytes, bytes], None],
        on_exhausted: Callable[[], None],
    ) -> None:
        super().__init__(context, key)
        self._services = context.exchange.services
        self._groups = context.list_groups(key)
        self._on_value = on_value
        self._on_exhausted = on_exhausted
        self._failed_group_count = 0
        """The most groups that have counted as failed at one time."""
        self._is_exhausted = False
        self._answer_times: dict[Group, float] = {}
        """When each group had sent F + 1 digests."""
        self._digests: dict[int, bytes] = {}
        self._accepted_digest: bytes | None = None
        self._first_digest_at_seconds = self._spread_seconds = 0.0
        """The spread lasts from the first digest to the latest one, and ends with the accepted one."""
        self._upload_seconds = 0.0
        """How long a payload may follow the accepted digest."""
        self._payload_sources: dict[int, float] = {}
        """The peers that were asked for the payload, with the start of each one's hedge."""
        self._canceled_sources: set[int] = set()
        """Their payload may have left before the cancellation arrived."""
        self._payloads: dict[int, tuple[bytes, bytes]] = {}
        """By sender, with their digests."""

    def add_digest(self, peer: int, digest: bytes) -> None:
        if peer not in self._subscriptions or peer in self._digests:
            return
        self._digests[peer] = digest
        if not self._subscriptions[peer]:
            del self._subscriptions[peer]
        if self._accepted_digest is not None:
            return
        now_seconds = self._timer.clock.get_seconds()
        if len(self._digests) == 1:
            self._first_digest_at_seconds = now_seconds
        self._spread_seconds = now_seconds - self._first_digest_at_seconds
        if self._has_quorum(peer, digest):
            self._accepted_digest = digest
            self._upload_seconds = self._timer.estimate_payload_seconds()
            self._payload_sources = dict.fromkeys(self._payload_sources, now_seconds)
            if self._digests.keys().isdisjoint(self._payload_sources):
                clock = self._timer.clock
                delay_seconds = LATE_SOURCE_ROUND_TRIPS * clock.round_trip_seconds + self._spread_seconds
                clock.call_later(delay_seconds, self._replace_late_sources)
            self._deliver_value()

    def add_payload(self, peer: int, payload: Payload) -> None:
        is_requested = peer in self._payload_sources or peer in self._canceled_sources
        if is_requested and peer in self._digests and peer not in self._payloads:
            self._subscriptions.pop(peer, None)
            self._payloads[peer] = payload.data, hash_value(payload.data)
            if self._accepted_digest is not None:
                self._deliver_value()

    def update_sources(self) -> None:
        if self._accepted_digest is not None:
            self._fetch_payload()
            return
        if not self._have_verdicts_changed() and not self._digests:
            return
        for index, group in enumerate(self._groups):
            if self._services.own_index in group:
                break
            self._subscribe_to_group(group)
            if not self._has_group_failed(group):
                usable_peers = filter(self._is_usable_source, group)
                for peer in islice(usable_peers, 2 if self._timer.is_small else 1):
                    self._request_payload(peer)
                return
            if index == self._failed_group_count:
                self._failed_group_count += 1
                self._services.counters["summation_failed_groups"] += 1
                self._poll_remaining_groups()
        self._report_exhaustion()

    def subscribe_to_all(self) -> None:
        for group in self._groups:
            self._subscribe_to_group(group)

    def _poll_remaining_groups(self) -> None:
        """Find all absent members in one timeout, instead of one timeout per group."""
        group_count = LARGE_BATCH_POLLED_GROUP_COUNT if self._timer.is_large else None
        for group in self._groups[self._failed_group_count :][:group_count]:
            if self._services.own_index in group:
                return
            self._exchange.poll_peers(group, self._timer.reply_timeout_seconds)

    def _subscribe_to_group(self, group: Group) -> None:
        for peer in group:
            if peer not in self._subscriptions and peer not in self._digests:
                self._subscribe_to_peer(peer, needs_payload=False)

    def _request_payload(self, peer: int) -> None:
        if peer not in self._payload_sources:
            self._payload_sources[peer] = self._timer.clock.get_seconds()
            self._subscribe_to_peer(peer, needs_payload=True)

    def _has_quorum(self, peer: int, digest: bytes) -> bool:
        """Count each group by itself, because the cheaters of several could add up to the threshold."""
        return len(self._digests) >= GROUP_THRESHOLD and any(
            list(map(self._digests.get, group)).count(digest) >= GROUP_THRESHOLD
            for group in self._groups
            if peer in group
        )

    def _has_group_failed(self, group: Group) -> bool:
        digests = [self._digests[peer] for peer in group if peer in self._digests]
        awaited_peers = [peer for peer in group if peer not in self._digests and not self._has_failed(peer)]
        if max(map(digests.count, digests), default=0) + len(awaited_peers) < GROUP_THRESHOLD:
            return True
        if len(digests) <= FAULT_BOUND:
            return False
        answered_at_seconds = self._answer_times.setdefault(group, self._timer.clock.get_seconds())
        max_allowance_seconds = math.inf
        if len(digests) >= GROUP_THRESHOLD - 1:  # Enough to show how slow the group's members are.
            max_allowance_seconds = LAST_DIGEST_SPREAD_FACTOR * self._spread_seconds
        if not self._timer.has_hedge_expired(answered_at_seconds, max_allowance_seconds):
            return False
        for peer in awaited_peers:
            self._exchange.record_overdue_peer(peer)
        return True

    def _deliver_value(self) -> None:
        """Discard the false copies, and deliver the true one or fetch it."""
        payload_digests = {peer: digest for peer, (_, digest) in self._payloads.items()}
        for peer, digest in (*self._digests.items(), *payload_digests.items()):
            if digest != self._accepted_digest:
                self._exchange.record_lie(peer, "summation_discarded_copies", "the filter discarded its copy")
        for data, digest in self._payloads.values():
            if digest == self._accepted_digest:
                self._on_value(data, digest)
                return
        self._fetch_payload()

    def _replace_late_sources(self) -> None:
        sources = self._payload_sources
        if self._digests.keys().isdisjoint(sources) and not any(map(self._is_uploading, sources)):
            self._request_next_source()

    def _fetch_payload(self) -> None:
        if not any(map(self._is_payload_expected, self._payload_sources)):
            self._request_next_source()

    def _request_next_source(self) -> None:
        peers = [
            peer
            for group in self._groups
            for peer in group
            if self._digests.get(peer) == self._accepted_digest and peer not in self._payload_sources
        ]
        if peers:
            self._services.counters["summation_payload_hedges"] += 1
            self._request_payload(next(filter(self._is_usable_source, peers), peers[0]))
            self._cancel_unanswered_payloads()
            return
        self.subscribe_to_all()
        self._report_exhaustion()

    def _cancel_unanswered_payloads(self) -> None:
        """A source that lacks the value so far would otherwise upload a second copy later."""
        for peer in sorted(self._payload_sources.keys() - self._digests.keys()):
            del self._payload_sources[peer]
            self._canceled_sources.add(peer)
            self._subscribe_to_peer(peer, needs_payload=False)

    def _is_payload_expected(self, peer: int) -> bool:
        if peer in self._payloads or not self._exchange.is_known_to_run(peer, self._timer):
            return False
        since_seconds = self._payload_sources[peer]
        if peer in self._digests:
            if self._timer.payload_seconds is not None:
                self._upload_seconds = self._timer.estimate_payload_seconds()
            timeout_seconds = self._timer.hedge_seconds + self._upload_seconds
            is_late = self._timer.clock.get_seconds() - since_seconds > timeout_seconds
        else:
            is_late = self._timer.has_hedge_expired(since_seconds, SPREAD_FACTOR * self._spread_seconds)
        if is_late:
            self._exchange.record_overdue_payload(peer)
        return not (is_late or self._has_failed(peer))

    def _report_exhaustion(self) -> None:
        if not self._is_exhausted:
            self._is_exhausted = True
            self._on_exhausted()
