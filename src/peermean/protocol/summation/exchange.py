"""One member's traffic for all sessions: shared frames, and which peers are not worth waiting for.

A value can be late for a good reason, such as a repair, so no timer runs against a peer that replies. Each
subscription is acknowledged at once, which finds absent peers while the value is still being computed.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from peermean.protocol.core.timeouts import (
    MIN_UPLINK_BYTES_PER_SECOND,
    PROBE_INTERVAL_SECONDS,
    REQUEST_ROUND_TRIPS,
    STALL_ROUND_TRIPS,
)
from peermean.protocol.liveness.clock import Clock
from peermean.protocol.services import Services
from peermean.protocol.summation.frames import (
    Payload,
    Subscription,
    SummationPayloads,
    SummationUpdate,
    ValueDigest,
)

JOB_PRIORITY = 0
MAX_FRAME_BYTES = 2**20
"""A frame ends with the payload that exceeds this size."""
SMALL_BATCH_BYTES = 2**15
"""Up to this size of all vectors of a manifest, redundant uploads take less time than a timeout."""
UPLOAD_VECTOR_COUNT = 8
"""The vectors per session that a holder uploads in its longest step."""
ALLOWANCE_SHARE = 0.5
POLL_INTERVAL_SHARE = 0.25


class BatchTimer:
    """The timeouts of the sessions of one manifest, whose vectors have `vector_bytes` together."""

    def __init__(self, clock: Clock, slot_number: int, vector_bytes: int) -> None:
        self.clock = clock
        self.slot_number = slot_number
        self.is_small = vector_bytes <= SMALL_BATCH_BYTES
        self.started_at_seconds = clock.get_seconds()
        self.idle_seconds = 0.0
        """The length of the rounds in which this member, if it is a holder, has received no payload."""
        self.upload_seconds = UPLOAD_VECTOR_COUNT * vector_bytes / MIN_UPLINK_BYTES_PER_SECOND

    def get_elapsed_seconds(self) -> float:
        return self.clock.get_seconds() - self.started_at_seconds

    def get_allowance_seconds(self) -> float:
        """Return how long a live peer may be uploading. The earlier steps show how slow the links are."""
        return min(self.upload_seconds, ALLOWANCE_SHARE * (self.get_elapsed_seconds() - self.idle_seconds))

    def get_stall_seconds(self) -> float:
        return STALL_ROUND_TRIPS * self.clock.round_trip_seconds + self.upload_seconds

    def has_hedge_expired(self, since_seconds: float) -> bool:
        hedge_seconds = self.clock.round_trip_seconds + self.get_allowance_seconds()
        return self.clock.get_seconds() - since_seconds > hedge_seconds


@dataclass(slots=True)
class PeerRecord:
    slot_number: int = -1
    heard_at_seconds: float = -math.inf
    awaited_since_seconds: float = math.inf
    """The time of the oldest update that it has not acknowledged."""
    is_overdue: bool = False
    """Whether a filter has timed out on it since its last digest."""
    has_lied: bool = False


@dataclass(slots=True)
class _Outbox:
    has_update: bool = False
    needs_reply: bool = False
    subscriptions: list[Subscription] = field(default_factory=list)
    digests: list[ValueDigest] = field(default_factory=list)
    payloads: list[Payload] = field(default_factory=list)


class Exchange:
    def __init__(self, services: Services) -> None:
        self.services = services
        self.slot_number = -1
        self.peers: defaultdict[int, PeerRecord] = defaultdict(PeerRecord)
        self._outboxes: defaultdict[int, _Outbox] = defaultdict(_Outbox)

    def send_subscription(self, peer: int, subscription: Subscription) -> None:
        self._request_reply(peer)
        self._get_outbox(peer).subscriptions.append(subscription)

    def send_digest(self, peer: int, digest: ValueDigest) -> None:
        outbox = self._get_outbox(peer)
        outbox.has_update = True
        outbox.digests.append(digest)

    def send_payloads(self, peer: int, payloads: list[Payload]) -> None:
        self._get_outbox(peer).payloads += payloads

    def record_frame(self, peer: int, slot_number: int) -> None:
        record = self.peers[peer]
        record.slot_number = slot_number
        record.heard_at_seconds, record.awaited_since_seconds = self.services.clock.get_seconds(), math.inf

    def record_update(self, peer: int, update: SummationUpdate) -> None:
        self.record_frame(peer, update.slot_number)
        if update.digests:
            self.peers[peer].is_overdue = False
        if update.needs_reply:
            self._get_outbox(peer).has_update = True

    def record_lie(self, peer: int, counter_name: str, description: str) -> None:
        self.peers[peer].has_lied = True
        self.services.counters[counter_name] += 1
        self.services.record_observation(peer, description)

    def poll_peer(self, peer: int, timer: BatchTimer) -> None:
        """Ask an awaited `peer` for a reply if it has been silent for a while."""
        record, clock = self.peers[peer], self.services.clock
        interval_seconds = max(
            REQUEST_ROUND_TRIPS * clock.round_trip_seconds,
            min(POLL_INTERVAL_SHARE * timer.get_elapsed_seconds(), PROBE_INTERVAL_SECONDS),
        )
        is_awaited = record.awaited_since_seconds < math.inf
        if not is_awaited and clock.get_seconds() - record.heard_at_seconds > interval_seconds:
            self._request_reply(peer)

    def has_responded(self, peer: int, timer: BatchTimer) -> bool:
        return self.peers[peer].heard_at_seconds >= timer.started_at_seconds

    def has_failed(self, peer: int, timer: BatchTimer) -> bool:
        """Return whether other sources should replace `peer`. A wrong answer costs only bytes or time."""
        record, clock = self.peers[peer], self.services.clock
        if record.has_lied or record.is_overdue or not self.services.can_reach(peer):
            return True
        timeout_seconds = REQUEST_ROUND_TRIPS * clock.round_trip_seconds
        if self.has_responded(peer, timer):
            timeout_seconds += timer.get_allowance_seconds()
            lag_seconds = record.heard_at_seconds - timer.started_at_seconds
            if record.slot_number < timer.slot_number and lag_seconds > timeout_seconds:
                return True
        return clock.get_seconds() - record.awaited_since_seconds > timeout_seconds

    def _request_reply(self, peer: int) -> None:
        outbox, record = self._get_outbox(peer), self.peers[peer]
        if not outbox.needs_reply:
            outbox.has_update = outbox.needs_reply = True
            now_seconds = self.services.clock.get_seconds()
            record.awaited_since_seconds = min(record.awaited_since_seconds, now_seconds)

    def _get_outbox(self, peer: int) -> _Outbox:
        if not self._outboxes:
            self.services.job_queue.add_job(JOB_PRIORITY, self._flush_outboxes)
        return self._outboxes[peer]

    def _flush_outboxes(self) -> None:
        outboxes, self._outboxes = self._outboxes, defaultdict(_Outbox)
        for peer, outbox in outboxes.items():
            if outbox.has_update:
                update = SummationUpdate(
                    self.slot_number, outbox.needs_reply, outbox.subscriptions, outbox.digests
                )
                self.services.send_frame(peer, update)
        for peer, outbox in outboxes.items():
            start = size = 0
            for stop, payload in enumerate(outbox.payloads, 1):
                size += len(payload.data)
                if size >= MAX_FRAME_BYTES or stop == len(outbox.payloads):
                    frame = SummationPayloads(self.slot_number, outbox.payloads[start:stop])
                    self.services.send_frame(peer, frame)
                    start, size = stop, 0
