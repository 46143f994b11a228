"""One member's traffic for all sessions: shared frames, and which peers are not worth waiting for.

A value can be late for a good reason, such as a repair, so no timer runs against a peer that replies.
The manifest lists the holders that were running at the close, so only the others must acknowledge a
subscription. An awaited source is polled after a silence, which finds later failures.

A false failure makes further members decode, so under overload it would cause more of them. Frames therefore
overtake the queued jobs, and a peer must be much slower than most to have failed. The timeouts grow with the
delay of the median source's payloads, so slower or busier uplinks postpone the replacements. A member with
few sources may have measured only cheaters, so that growth has a limit.

A frame costs more than its contents, and any frame is an acknowledgement. So two requests that cross answer
each other, and a subscription that precedes the manifest is answered by the first frame after the manifest.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import filterfalse

from peermean.protocol.core.timeouts import (
    MIN_UPLINK_BYTES_PER_SECOND,
    PROBE_INTERVAL_SECONDS,
    REQUEST_ROUND_TRIPS,
    STALL_ROUND_TRIPS,
)
from peermean.protocol.liveness.clock import Clock
from peermean.protocol.services import Services
from peermean.protocol.summation.frames import (
    SHARE_KINDS,
    Key,
    Payload,
    Subscription,
    SummationPayloads,
    SummationUpdate,
    ValueDigest,
)

JOB_PRIORITY = 0
FLUSH_PRIORITY = JOB_PRIORITY - 1
IDLE_PRIORITY = 2**62
"""After the work on the manifest."""
MAX_FRAME_BYTES = 2**20
"""A frame ends with the payload that exceeds this size."""
SMALL_BATCH_BYTES = 2**15
"""Up to this size of all vectors of a manifest, redundant uploads take less time than a timeout."""
LARGE_BATCH_BYTES = 2**17
UPLOAD_VECTOR_COUNT = 8
"""The vectors per session that a holder uploads in its longest step."""
ALLOWANCE_SHARE = 0.5
UPLOAD_GROWTH_FACTOR = 3
"""A payload may take this many times `BatchTimer.payload_seconds`."""
LAG_FACTOR = 2
"""Likewise for a replica's lag behind its group. Each one awaits other uplinks."""
MAX_DELAY_FACTOR = 3
"""A measured delay counts up to this many times a holder's longest step at 20 Mbit/s, plus a request."""
POLL_INTERVAL_SHARE = 0.25
LARGE_BATCH_POLL_FACTOR = 2
"""Its members are busy, so an awaited peer is polled only after this many reply timeouts of silence."""
MEDIAN_DELAY_FACTOR = 3
"""A reply is late after this many times the median peer's delay, but at most `STALL_ROUND_TRIPS`."""


def _find_median(values: list[float]) -> float:
    """Return the lower median of the non-empty `values`."""
    return sorted(values)[(len(values) - 1) // 2]


class BatchTimer:
    """The timeouts of the sessions of one manifest, whose vectors have `vector_bytes` together.

    In a small roster a member holds many share indexes, and the caller scales `vector_bytes` accordingly.
    """

    def __init__(
        self, clock: Clock, slot_number: int, vector_bytes: float, reporters: frozenset[int]
    ) -> None:
        self.clock = clock
        self.slot_number = slot_number
        self.reporters = reporters
        """The holders that were running at the close."""
        self.is_small = vector_bytes <= SMALL_BATCH_BYTES
        self.is_large = vector_bytes >= LARGE_BATCH_BYTES
        self.started_at_seconds = clock.get_seconds()
        self.idle_seconds = 0.0
        """The length of the rounds in which this member, if it is a holder, has received no payload."""
        self.reply_timeout_seconds = REQUEST_ROUND_TRIPS * clock.round_trip_seconds
        self.late_peers: set[int] = set()
        """Those that reply, but have not started this manifest in time."""
        self.payload_seconds: float | None = None
        """The usual time from a source's digest to its last payload, or None before the first one."""
        self.request_times: dict[tuple[int, bytes, Key], float] = {}
        """By source, bundle ID and key, for each expected payload. No other payload is measured."""
        self._min_upload_seconds = UPLOAD_VECTOR_COUNT * vector_bytes / MIN_UPLINK_BYTES_PER_SECOND

    @property
    def upload_seconds(self) -> float:
        """The limit for a holder's longest step."""
        return max(self._min_upload_seconds, UPLOAD_GROWTH_FACTOR * (self.payload_seconds or 0.0))

    @property
    def extension_seconds(self) -> float:
        """What the measured delays have added to `upload_seconds`."""
        return self.upload_seconds - self._min_upload_seconds

    @property
    def hedge_seconds(self) -> float:
        return self.reply_timeout_seconds / REQUEST_ROUND_TRIPS

    def expect_payload(self, peer: int, bundle_id: bytes, key: Key) -> None:
        self.request_times.setdefault((peer, bundle_id, key), self.clock.get_seconds())

    def update_payload_seconds(self, delays: list[float]) -> None:
        """TCP's delays have a long tail, so the longest counts too, with a lower limit than the median."""
        if not delays:
            self.payload_seconds = None
            return
        request_seconds = REQUEST_ROUND_TRIPS * self.clock.round_trip_seconds
        max_seconds = request_seconds + MAX_DELAY_FACTOR * self._min_upload_seconds
        longest_seconds = min(max(delays), self._min_upload_seconds / UPLOAD_GROWTH_FACTOR)
        self.payload_seconds = max(min(_find_median(delays), max_seconds), longest_seconds)

    def get_elapsed_seconds(self) -> float:
        return self.clock.get_seconds() - self.started_at_seconds

    def get_allowance_seconds(self, max_seconds: float = math.inf) -> float:
        """Return how long a live peer may be uploading. The earlier steps show how slow the links are.

        `max_seconds` does not limit the part that follows the measured delays.
        """
        elapsed_seconds = self.get_elapsed_seconds()
        lag_seconds = min(LAG_FACTOR * (self.payload_seconds or 0.0), elapsed_seconds)
        step_seconds = ALLOWANCE_SHARE * (elapsed_seconds - self.idle_seconds)
        return max(min(self.upload_seconds, step_seconds, max_seconds), lag_seconds)

    def estimate_payload_seconds(self) -> float:
        """Return how long a payload may follow its digest, given the earlier payloads or else steps."""
        if self.payload_seconds is None:
            return min(ALLOWANCE_SHARE * self.get_elapsed_seconds(), self.upload_seconds)
        return UPLOAD_GROWTH_FACTOR * self.payload_seconds

    def get_stall_seconds(self) -> float:
        return STALL_ROUND_TRIPS * self.clock.round_trip_seconds + self.upload_seconds

    def has_hedge_expired(self, since_seconds: float, max_allowance_seconds: float = math.inf) -> bool:
        allowance_seconds = self.get_allowance_seconds(max_allowance_seconds)
        return self.clock.get_seconds() - since_seconds > self.hedge_seconds + allowance_seconds


@dataclass(slots=True)
class PeerRecord:
    slot_number: int = -1
    heard_at_seconds: float = -math.inf
    awaited_since_seconds: float = math.inf
    """When the oldest update that it has not acknowledged was sent."""
    upload_since_seconds: float = math.inf
    """When its latest digest arrived, or a later request for a payload left, with no payload pending."""
    payload_seconds: float | None = None
    """The longest time from then to a payload."""
    reply_seconds: float = 0.0
    """The delay of its latest acknowledgement."""
    pending_payload_count: int = 0
    """Those that its updates have announced, and that have not arrived."""
    is_request_in_flight: bool = False
    """Whether a request for a reply has left since its last frame, and since the last link loss."""
    is_silent: bool = False
    """Whether a request has timed out since its last frame."""
    is_overdue: bool = False
    """Whether a filter has timed out on it since its last digest."""
    is_payload_overdue: bool = False
    """Whether a payload has timed out since its last one. Other sources are then preferred."""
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
        self.verdict_revision = 0
        """It rises whenever `has_failed` or `is_payload_overdue` may have become true for a peer."""
        self._outboxes: defaultdict[int, _Outbox] = defaultdict(_Outbox)
        self._unanswered_peers: set[int] = set()
        """Those whose request for a reply has arrived since the last update to them."""

    def send_subscription(self, peer: int, subscription: Subscription, timer: BatchTimer) -> None:
        """A peer that is known to run need not acknowledge it. A poll follows a silence."""
        record = self.peers[peer]
        outbox = self._queue_update(peer)
        outbox.subscriptions.append(subscription)
        if subscription.needs_payload:
            timer.expect_payload(peer, subscription.session_id, subscription.key)
            if record.pending_payload_count <= 0:
                record.upload_since_seconds = self.services.clock.get_seconds()
        if not self.is_known_to_run(peer, timer):
            is_sole_source = subscription.needs_payload and subscription.key.kind not in SHARE_KINDS
            outbox.needs_reply |= timer.is_large or is_sole_source

    def send_digest(self, peer: int, digest: ValueDigest) -> None:
        self._queue_update(peer).digests.append(digest)

    def send_payloads(self, peer: int, payloads: list[Payload]) -> None:
        self._get_outbox(peer).payloads += payloads

    def record_frame(self, peer: int, slot_number: int) -> None:
        record, now_seconds = self.peers[peer], self.services.clock.get_seconds()
        if record.awaited_since_seconds < math.inf:
            record.reply_seconds = now_seconds - record.awaited_since_seconds
        record.slot_number, record.is_silent, record.is_request_in_flight = slot_number, False, False
        record.heard_at_seconds, record.awaited_since_seconds = now_seconds, math.inf

    def record_update(self, peer: int, update: SummationUpdate, is_early: bool) -> None:
        """`is_early` if `update` has subscriptions, but none to a session that this member is summing."""
        record = self.peers[peer]
        if update.needs_reply and not record.is_request_in_flight:
            self._unanswered_peers.add(peer)
            if not is_early:
                self._queue_update(peer)
        self.record_frame(peer, update.slot_number)
        if update.digests:
            record.is_overdue = False
            if record.pending_payload_count <= 0:
                record.upload_since_seconds = record.heard_at_seconds
        record.pending_payload_count = max(record.pending_payload_count, 0) + update.payload_count

    def start_slot(self, timer: BatchTimer) -> None:
        self.update_late_peers(timer)
        self.slot_number = max(self.slot_number, timer.slot_number)
        for peer in sorted(self._unanswered_peers):
            self._queue_update(peer)

    def record_payloads(self, peer: int, frame: SummationPayloads) -> None:
        record = self.peers[peer]
        self.record_frame(peer, max(frame.slot_number, record.slot_number))  # Later updates can overtake it.
        record.is_payload_overdue = False
        record.pending_payload_count -= len(frame.payloads)

    def record_payload_delay(self, peer: int, payload: Payload, timer: BatchTimer) -> None:
        requested_at_seconds = timer.request_times.pop((peer, payload.session_id, payload.key), None)
        if requested_at_seconds is not None and peer != self.services.own_index:
            record = self.peers[peer]
            upload_seconds = record.heard_at_seconds - max(record.upload_since_seconds, requested_at_seconds)
            record.payload_seconds = max(record.payload_seconds or 0.0, upload_seconds)

    def clear_records(self) -> None:
        self.peers.clear()

    def record_lie(self, peer: int, counter_name: str, description: str) -> None:
        self.peers[peer].has_lied = True
        self.verdict_revision += 1
        self.services.counters[counter_name] += 1
        self.services.record_observation(peer, description)

    def record_overdue_peer(self, peer: int) -> None:
        self.peers[peer].is_overdue = True
        self.verdict_revision += 1

    def record_overdue_payload(self, peer: int) -> None:
        self.verdict_revision += not self.peers[peer].is_payload_overdue
        self.peers[peer].is_payload_overdue = True

    def handle_link_loss(self, peer: int) -> None:
        if peer in self.peers:
            self.peers[peer].is_request_in_flight, self.peers[peer].pending_payload_count = False, 0

    def repeat_poll(self, peer: int) -> None:
        """Call it after a link loss, which may have dropped the request or its reply."""
        if peer in self.peers and self.peers[peer].awaited_since_seconds < math.inf:
            self._request_reply(peer)

    def poll_awaited_peers(self, peers: Iterable[int], timer: BatchTimer) -> None:
        """Ask each of the awaited `peers` for a reply if it has been silent for a while."""
        interval_seconds = max(
            (LARGE_BATCH_POLL_FACTOR if timer.is_large else 1) * timer.reply_timeout_seconds,
            min(POLL_INTERVAL_SHARE * timer.get_elapsed_seconds(), PROBE_INTERVAL_SECONDS),
        )
        if timer.get_elapsed_seconds() < interval_seconds:
            peers = filterfalse(timer.reporters.__contains__, peers)
        if timer.get_elapsed_seconds() >= timer.hedge_seconds:
            self.poll_peers(peers, interval_seconds)

    def poll_peers(self, peers: Iterable[int], min_silent_seconds: float) -> None:
        silent_before_seconds = self.services.clock.get_seconds() - min_silent_seconds
        for peer in peers:
            record = self.peers[peer]
            if record.awaited_since_seconds == math.inf and record.heard_at_seconds < silent_before_seconds:
                self._request_reply(peer)

    def update_late_peers(self, timer: BatchTimer) -> None:
        """Judge each peer once per round. All receivers of the batch share the verdicts."""
        self._update_reply_timeout(timer)
        delays = [item.payload_seconds for item in self.peers.values() if item.payload_seconds is not None]
        timer.update_payload_seconds(delays)
        now_seconds, allowance_seconds = self.services.clock.get_seconds(), timer.get_allowance_seconds()
        start_deadline_seconds = timer.started_at_seconds + timer.hedge_seconds
        late_peers = set()
        for peer, record in self.peers.items():
            timeout_seconds = timer.reply_timeout_seconds
            if record.pending_payload_count > 0:
                timeout_seconds += timer.upload_seconds
            elif self.has_responded(peer, timer):
                timeout_seconds += allowance_seconds
            elif timer.is_large and record.awaited_since_seconds >= timer.started_at_seconds:
                # Its reply waits until it has started the sessions too, which may take it a hedge.
                timeout_seconds += max(start_deadline_seconds - record.awaited_since_seconds, 0)
            if not record.is_silent and now_seconds - record.awaited_since_seconds > timeout_seconds:
                record.is_silent = True
                self.verdict_revision += 1
            if (
                record.slot_number < timer.slot_number
                and record.heard_at_seconds - timer.started_at_seconds > timeout_seconds
            ):
                late_peers.add(peer)
        self.verdict_revision += not late_peers <= timer.late_peers
        timer.late_peers = late_peers

    def has_responded(self, peer: int, timer: BatchTimer) -> bool:
        record = self.peers[peer]
        return record.slot_number >= timer.slot_number or record.heard_at_seconds >= timer.started_at_seconds

    def is_known_to_run(self, peer: int, timer: BatchTimer) -> bool:
        return peer in timer.reporters or self.has_responded(peer, timer)

    def has_failed(self, peer: int, timer: BatchTimer) -> bool:
        """Return whether other sources should replace `peer`. A wrong answer costs only bytes or time."""
        record = self.peers[peer]
        return (
            record.has_lied
            or record.is_silent
            or record.is_overdue
            or peer in timer.late_peers
            or not self.services.can_reach(peer)
        )

    def _update_reply_timeout(self, timer: BatchTimer) -> None:
        """Stretch it while most peers are slow, silent or without the manifest."""
        clock = self.services.clock
        now_seconds, elapsed_seconds = clock.get_seconds(), timer.get_elapsed_seconds()
        delays = [
            elapsed_seconds
            if record.slot_number < timer.slot_number and record.heard_at_seconds >= timer.started_at_seconds
            else max(record.reply_seconds, now_seconds - record.awaited_since_seconds)
            for record in self.peers.values()
        ]
        seconds = MEDIAN_DELAY_FACTOR * _find_median(delays or [0.0])
        timer.reply_timeout_seconds = min(
            max(seconds, REQUEST_ROUND_TRIPS * clock.round_trip_seconds),
            STALL_ROUND_TRIPS * clock.round_trip_seconds,
        )

    def _request_reply(self, peer: int) -> None:
        self._queue_update(peer).needs_reply = True

    def _queue_update(self, peer: int) -> _Outbox:
        outbox = self._get_outbox(peer)
        outbox.has_update = True
        return outbox

    def _get_outbox(self, peer: int) -> _Outbox:
        if not self._outboxes:
            self.services.job_queue.add_job(FLUSH_PRIORITY, self._flush_outboxes)
        return self._outboxes[peer]

    def _send_update(self, peer: int, outbox: _Outbox) -> None:
        """A reply requests none, because `peer` would take that for a request that has crossed its own."""
        needs_reply = outbox.needs_reply and peer not in self._unanswered_peers
        self._unanswered_peers.discard(peer)
        if needs_reply:
            record, now_seconds = self.peers[peer], self.services.clock.get_seconds()
            record.awaited_since_seconds = min(record.awaited_since_seconds, now_seconds)
            record.is_request_in_flight = True
        update = SummationUpdate(
            self.slot_number, needs_reply, outbox.subscriptions, outbox.digests, len(outbox.payloads)
        )
        self.services.send_frame(peer, update)

    def _flush_outboxes(self) -> None:
        outboxes, self._outboxes = self._outboxes, defaultdict(_Outbox)
        for peer, outbox in outboxes.items():
            if outbox.has_update:
                self._send_update(peer, outbox)
        for peer, outbox in outboxes.items():
            start = size = 0
            for stop, payload in enumerate(outbox.payloads, 1):
                size += len(payload.data)
                if size >= MAX_FRAME_BYTES or stop == len(outbox.payloads):
                    frame = SummationPayloads(self.slot_number, outbox.payloads[start:stop])
                    self.services.send_frame(peer, frame)
                    start, size = stop, 0
