"""Routes frames to the running slots and result runs within a quota per peer, and requests dropped ones."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable
from functools import partial

from peermean.protocol.core.frames import Direct, Gossip, InstanceFrame, Relayed, Resend, encode
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, INSTANCE_ID_SIZE
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import MIN_ROUND_TRIP_SECONDS
from peermean.protocol.delivery.compression import MAX_PLAIN_BYTES, read_plain_size
from peermean.protocol.instance.endpoint import Endpoint
from peermean.protocol.services import Services

COLLECTOR_PRIORITY = -1
MAX_QUEUED_BYTES_PER_PEER = 64 * 2**20
MAX_QUEUED_BYTES = 512 * 2**20
GUARANTEED_BYTES_PER_PEER = 512 * 2**10
"""The quota of each peer while all peers together exceed `MAX_QUEUED_BYTES`."""
QUEUED_FRAME_OVERHEAD_BYTES = 512
MAX_REMEMBERED_INSTANCES_PER_PEER = 1024
MAX_FRAMES_PER_JOB = 16
MAX_FREE_VIOLATIONS = 32
"""An invalid frame can cost a pairing. After each further one, its sender's frames wait for a round."""
PLAIN_BYTES_PER_SECOND = 2**20
PLAIN_BURST_SECONDS = MAX_PLAIN_BYTES / PLAIN_BYTES_PER_SECOND
"""Per sender, of its compressed messages. The transport's rate limit sees only their compressed size."""

_Inbox = deque[tuple[int, InstanceFrame | Relayed, int]]
"""Sender, frame, and the size that is charged to the sender's quota."""


class FrameRouter:
    """Calls `on_unknown_id(peer, consensus_id)` at a peer's first frame for an ID without an endpoint."""

    def __init__(self, services: Services, on_unknown_id: Callable[[int, bytes], None]) -> None:
        self.endpoints: dict[bytes, Endpoint] = {}
        """By instance ID."""
        self._services = services
        self._on_unknown_id = on_unknown_id
        self._queued_bytes: defaultdict[int, int] = defaultdict(int)
        self._inboxes: dict[int, _Inbox] = {}
        """Per priority, the frames of the newest queued job."""
        self._dropped: defaultdict[int, dict[bytes, None]] = defaultdict(dict)
        """Per peer, the instances of which a frame was dropped, oldest first."""
        self.violation_counts: Counter[int] = Counter()
        """Per peer, since an instance last ended."""
        self._paused_inboxes: dict[int, _Inbox] = {}
        self._refill_times: defaultdict[int, float] = defaultdict(float)
        """Per peer, the monotonic time at which its quota of decompressed bytes is whole again."""

    def add_endpoint(self, endpoint: Endpoint) -> None:
        self.endpoints[endpoint.context.instance_id] = endpoint
        self._request_resends()

    def remove_endpoint(self, endpoint: Endpoint) -> None:
        context = endpoint.context
        del self.endpoints[context.instance_id]
        self._inboxes.pop(context.priority, None)
        self.violation_counts.clear()
        context.end()

    def handle_frame(self, sender: int, frame: InstanceFrame | Relayed, size: int) -> None:
        """A queued decision may start the frame's result run, so only its slot must be running."""
        slot = self.endpoints.get(frame.instance_id[:CONSENSUS_ID_SIZE])
        if slot is not None and self._is_below_quota(sender):
            size += QUEUED_FRAME_OVERHEAD_BYTES
            self._queued_bytes[sender] += size
            # Every member waits for a leader, so frames to and from it precede older instances' work.
            is_urgent = (type(frame) is Relayed and frame.instance_id in self.endpoints) or (
                type(frame) is Gossip and len(frame.instance_id) == CONSENSUS_ID_SIZE
            )
            priority = COLLECTOR_PRIORITY if is_urgent else slot.context.priority
            inbox = self._inboxes.get(priority)
            if not inbox or len(inbox) == MAX_FRAMES_PER_JOB:
                inbox = self._inboxes[priority] = deque()
                self._queue_inbox(priority, inbox)
            inbox.append((sender, frame, size))
        else:
            self._record_dropped_frame(sender, frame)

    def handle_link_loss(self, peer: int) -> None:
        for endpoint in self.endpoints.values():
            endpoint.context.outbox.rewind(peer)

    def handle_peer_change(self, peer: int) -> None:
        for endpoint in self.endpoints.values():
            endpoint.handle_peer_change(peer)

    def handle_round(self) -> None:
        detector = self._services.failure_detector
        for endpoint in self.endpoints.values():
            context = endpoint.context
            for peer in endpoint.list_awaited_peers():
                detector.watch_peer(peer)
            for peer in context.outbox.list_waiting_peers():
                detector.watch_peer(peer)
                context.outbox.flush(peer)
        self._request_resends()

    def _is_below_quota(self, peer: int, share: float = 1.0) -> bool:
        """Return whether the queued frames of `peer` take less than `share` of its quota."""
        byte_count = self._queued_bytes[peer]
        return byte_count < share * MAX_QUEUED_BYTES_PER_PEER and (
            byte_count < share * GUARANTEED_BYTES_PER_PEER
            or sum(self._queued_bytes.values()) < share * MAX_QUEUED_BYTES
        )

    def _record_dropped_frame(self, peer: int, frame: InstanceFrame | Relayed) -> None:
        """Arrange to ask for a resend once the frame's instance runs."""
        instance_id = frame.instance_id[:INSTANCE_ID_SIZE]
        if type(frame) is not Relayed and instance_id not in (dropped_ids := self._dropped[peer]):
            dropped_ids[instance_id] = None
            if len(dropped_ids) > MAX_REMEMBERED_INSTANCES_PER_PEER:
                del dropped_ids[next(iter(dropped_ids))]
            self._on_unknown_id(peer, instance_id[:CONSENSUS_ID_SIZE])

    def _queue_inbox(self, priority: int, inbox: _Inbox) -> None:
        self._services.job_queue.add_job(priority, partial(self._deliver_frames, priority, inbox))

    def _deliver_frames(self, priority: int, inbox: _Inbox) -> None:
        while inbox:
            item = inbox.popleft()
            if item[0] in self._paused_inboxes:
                self._paused_inboxes[item[0]].append(item)
                continue
            try:
                self._deliver_frame(*item)
            except Exception:
                self._queue_inbox(priority, inbox)  # A defect in one handler must not drop the other frames.
                raise

    def _deliver_frame(self, sender: int, frame: InstanceFrame | Relayed, size: int) -> None:
        self._queued_bytes[sender] -= size
        endpoint = self.endpoints.get(frame.instance_id)
        if endpoint is None:
            self._record_dropped_frame(sender, frame)
            return
        if isinstance(frame, Direct | Gossip | Relayed) and (plain_size := read_plain_size(frame.body)):
            self._charge_plain_bytes(sender, plain_size)
        try:
            self._services.host.job_guard.run_job(
                partial(endpoint.handle_frame, sender, frame),
                endpoint.context.scope,
                ("instance frames", self._services.roster.members[sender].name),
            )
        except ProtocolViolationError as error:
            self._services.counters["protocol_violations"] += 1
            endpoint.context.record_observation(sender, str(error))
            self.violation_counts[sender] += 1
            if self.violation_counts[sender] > MAX_FREE_VIOLATIONS:
                self._pause_sender(sender, deque())

    def _charge_plain_bytes(self, sender: int, byte_count: int) -> None:
        now_seconds = self._services.host.get_monotonic_seconds()
        debt_seconds = max(self._refill_times[sender] - now_seconds, 0) + byte_count / PLAIN_BYTES_PER_SECOND
        self._refill_times[sender] = now_seconds + debt_seconds
        if debt_seconds > PLAIN_BURST_SECONDS:
            self._pause_sender(sender, deque(), debt_seconds - PLAIN_BURST_SECONDS)

    def _pause_sender(self, sender: int, inbox: _Inbox, seconds: float = MIN_ROUND_TRIP_SECONDS) -> None:
        if sender not in self._paused_inboxes:
            self._services.host.call_later(seconds, partial(self._resume_sender, sender))
        self._paused_inboxes[sender] = inbox

    def _resume_sender(self, sender: int) -> None:
        inbox = self._paused_inboxes.pop(sender)
        try:
            while inbox and sender not in self._paused_inboxes:
                self._deliver_frame(*inbox.popleft())
        finally:
            if inbox:
                self._pause_sender(sender, inbox)

    def _request_resends(self) -> None:
        for peer, dropped_ids in self._dropped.items():
            if dropped_ids and self._is_below_quota(peer, share=0.5):
                for instance_id in [key for key in self.endpoints if key in dropped_ids]:
                    del dropped_ids[instance_id]
                    self.endpoints[instance_id].context.outbox.send(peer, encode(Resend(instance_id)))
