"""The instances that one member is running: their admission, the routing of their frames, and their end."""

import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from functools import partial

from peermean.protocol.core.frames import CONSENSUS_ID_SIZE, Finished, InstanceFrame, Relayed, Resend, encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import LINGER_TICKS
from peermean.protocol.dealing.records import DEALING_KEY_PREFIX
from peermean.protocol.instance.composition import InstanceKey, SessionPart
from peermean.protocol.instance.context import Services, get_scratch_prefix
from peermean.protocol.instance.results import InstanceResult
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.instance.transitions import Phase
from peermean.protocol.liveness.rollback_detector import SequenceSpans
from peermean.protocol.phases.agreement.cancellations import Cancellations
from peermean.protocol.sessions.registry import Registry

MAX_RUNNING_INSTANCES = 64
MAX_RUNNING_ELEMENTS = 300_000
"""No instance starts while earlier ones have this many vector elements together."""
SLOT_SECONDS = 120.0
"""An instance that stays in one phase for this long no longer counts toward the two limits."""
COLLECTOR_PRIORITY = -1
MAX_QUEUED_BYTES_PER_PEER = 64 * 2**20
QUEUED_FRAME_OVERHEAD_BYTES = 512
MAX_REMEMBERED_INSTANCES_PER_PEER = 1024
MAX_FRAMES_PER_JOB = 16
MAX_FREE_VIOLATIONS = 32
VIOLATION_PAUSE_SECONDS = 0.05
"""An invalid frame can cost a pairing. After each further one, its sender's frames wait for this long."""

_Inbox = deque[tuple[int, InstanceFrame | Relayed, int]]
"""Sender, frame, and the size that is charged to the sender's quota."""


class InstancePool:
    def __init__(self, services: Services, registry: Registry, instance_class: type[Instance]) -> None:
        self.instances: dict[bytes, Instance] = {}
        """By consensus ID."""
        self._services = services
        self._registry = registry
        self._instance_class = instance_class
        self._priorities = itertools.count()
        self._queued_bytes: defaultdict[int, int] = defaultdict(int)
        self._inboxes: dict[int, _Inbox] = {}
        """Per priority, the frames of the newest queued job."""
        self._dropped: defaultdict[int, dict[bytes, None]] = defaultdict(dict)
        """Per peer, the instances of which a frame was dropped, oldest first."""
        self.violation_counts: Counter[int] = Counter()
        """Per peer, since an instance last ended."""
        self._paused_inboxes: dict[int, _Inbox] = {}

    def count_unfinished_instances(self) -> int:
        return sum(instance.phase is not Phase.FINISHED for instance in self.instances.values())

    def count_waiting_neighbors(self, key: InstanceKey) -> int:
        """Return how many neighbors run the instance of `key`, which this member has not started."""
        consensus_id = key.compute_consensus_id(self._services.roster)
        return sum(consensus_id in self._dropped[neighbor] for neighbor in self._services.neighbors)

    def has_room(self, key: InstanceKey) -> bool:
        """Only earlier instances count, so every member runs the earliest one, whatever arrived first."""
        cutoff_seconds = self._services.host.get_unix_seconds() - SLOT_SECONDS
        lengths = [
            instance.context.layout.length
            for instance in self.instances.values()
            if instance.key < key
            and instance.phase is not Phase.FINISHED
            and instance.phase_started_at_seconds > cutoff_seconds
        ]
        return len(lengths) < MAX_RUNNING_INSTANCES and sum(lengths) < MAX_RUNNING_ELEMENTS

    def start_instance(
        self,
        key: InstanceKey,
        parts: Sequence[SessionPart],
        spans: SequenceSpans,
        closed_at_seconds: float,
        on_result: Callable[[InstanceResult], None],
    ) -> Instance:
        instance = self._instance_class(self._services, key, parts, spans, next(self._priorities), on_result)
        self.instances[instance.context.consensus_id] = instance
        instance.agreement.cancellations = self._read_cancellations(parts)
        self._services.clock.set_active(True)
        grace_seconds = max(part.plan.spec.grace_seconds for part in parts)
        on_end = partial(instance.handle_peer_change, self._services.own_index)
        instance.context.start_grace_period(closed_at_seconds, grace_seconds, on_end)
        instance.context.call_soon(instance.start)
        self._request_resends()
        return instance

    def finish_instance(self, key: InstanceKey) -> None:
        """Let the instance of `key` end, and offer its result to the neighbors if its batch continues."""
        services, consensus_id = self._services, key.compute_consensus_id(self._services.roster)
        if instance := self.instances.get(consensus_id):
            instance.mark_finished()
            instance.context.extend_lifetime(LINGER_TICKS)
        else:
            services.host.delete_prefix(get_scratch_prefix(consensus_id))
        if self._registry.has_result(consensus_id):
            for neighbor in services.neighbors:
                services.host.send_frame(neighbor, encode(Finished(consensus_id)))

    def abandon_instance(self, key: InstanceKey) -> None:
        """End the instance of `key`, which has no result. Its votes and lock stay, because it may resume."""
        consensus_id = key.compute_consensus_id(self._services.roster)
        if instance := self.instances.get(consensus_id):
            self._end_instance(instance, DEALING_KEY_PREFIX)
        else:
            self._services.host.delete_prefix(get_scratch_prefix(consensus_id) + DEALING_KEY_PREFIX)

    def handle_frame(self, sender: int, frame: InstanceFrame | Relayed, size: int) -> None:
        consensus_id = frame.instance_id[:CONSENSUS_ID_SIZE]
        instance = self.instances.get(consensus_id)
        if instance is not None and self._queued_bytes[sender] < MAX_QUEUED_BYTES_PER_PEER:
            size += QUEUED_FRAME_OVERHEAD_BYTES
            self._queued_bytes[sender] += size
            # Every member waits for a collector, so its reports and votes precede older instances' work.
            priority = COLLECTOR_PRIORITY if type(frame) is Relayed else instance.context.priority
            inbox = self._inboxes.get(priority)
            if not inbox or len(inbox) == MAX_FRAMES_PER_JOB:
                inbox = self._inboxes[priority] = deque()
                self._queue_inbox(priority, inbox)
            inbox.append((sender, frame, size))
        elif not isinstance(frame, Relayed):
            self._record_dropped_frame(sender, consensus_id)

    def handle_link_loss(self, peer: int) -> None:
        for instance in self.instances.values():
            instance.context.outbox.rewind(peer)

    def handle_peer_change(self, peer: int) -> None:
        for instance in self.instances.values():
            instance.handle_peer_change(peer)

    def handle_round(self) -> None:
        clock, detector = self._services.clock, self._services.failure_detector
        for instance in list(self.instances.values()):
            context = instance.context
            if instance.phase is Phase.FINISHED and context.alive_until_ticks < clock.now_ticks:
                self._end_instance(instance)
                continue
            for peer in context.watched_peers:
                detector.watch_peer(peer)
            for peer in context.outbox.list_waiting_peers():
                detector.watch_peer(peer)
                context.outbox.flush(peer)
        self._watch_mask_peers()
        self._request_resends()

    def _read_cancellations(self, parts: Sequence[SessionPart]) -> Cancellations:
        members = self._services.roster.members
        records = [self._registry.read_required_record(part.progress.session_id) for part in parts]
        cancellations = Cancellations(
            {record.session_id: members[record.organizer].signing_key for record in records}
        )
        for cancellation in filter(None, (record.cancellation for record in records)):
            cancellations.add_cancellation(cancellation)
        return cancellations

    def _watch_mask_peers(self) -> None:
        """Know at the start of an instance which are down. In short rounds, spare the others the probes."""
        roster, own_index = self._services.roster, self._services.own_index
        detector = self._services.failure_detector
        for peer in (*roster.mask_issuers[own_index], *roster.mask_users[own_index]):
            if not self.instances or (peer in detector.peers and detector.peers[peer].is_down):
                detector.watch_peer(peer, round_count=1)

    def _record_dropped_frame(self, peer: int, consensus_id: bytes) -> None:
        """Arrange to ask for a resend once the instance runs. If it is past, offer its result."""
        dropped_ids = self._dropped[peer]
        if consensus_id not in dropped_ids:
            dropped_ids[consensus_id] = None
            if len(dropped_ids) > MAX_REMEMBERED_INSTANCES_PER_PEER:
                del dropped_ids[next(iter(dropped_ids))]
            if self._registry.has_result(consensus_id):
                self._services.host.send_frame(peer, encode(Finished(consensus_id)))

    def _end_instance(self, instance: Instance, erased_prefix: str = "") -> None:
        context = instance.context
        del self.instances[context.consensus_id]
        for part in instance.parts if context.observations else ():
            record = self._registry.read_required_record(part.progress.session_id)
            record.add_observations(context.observations)
            self._registry.save_record(record)
        self._inboxes.pop(context.priority, None)
        self.violation_counts.clear()
        context.end(erased_prefix)
        self._services.counters["ended_instances"] += 1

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
        instance = self.instances.get(frame.instance_id[:CONSENSUS_ID_SIZE])
        if instance is None:
            return
        try:
            instance.handle_frame(sender, frame)
        except ProtocolViolationError as error:
            self._services.counters["protocol_violations"] += 1
            instance.context.record_observation(sender, str(error))
            self.violation_counts[sender] += 1
            if self.violation_counts[sender] > MAX_FREE_VIOLATIONS:
                self._pause_sender(sender, deque())

    def _pause_sender(self, sender: int, inbox: _Inbox) -> None:
        if sender not in self._paused_inboxes:
            self._services.host.call_later(VIOLATION_PAUSE_SECONDS, partial(self._resume_sender, sender))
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
            if self._queued_bytes[peer] < MAX_QUEUED_BYTES_PER_PEER // 2:
                for consensus_id in [key for key in self.instances if key in dropped_ids]:
                    del dropped_ids[consensus_id]
                    context = self.instances[consensus_id].context
                    context.outbox.send(peer, Resend, encode(Resend(context.instance_id)))
