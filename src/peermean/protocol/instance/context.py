"""The `Context` that a slot or a result run gives to its steps, on top of the services of its engine."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial

from peermean.protocol.core.frames import LazyFrame, Poll, encode, encode_direct_prefix
from peermean.protocol.core.host import DeferrableFrame
from peermean.protocol.core.job_guard import SLOT_KIND, Scope
from peermean.protocol.core.job_queue import JobQueue
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, compute_rotation_seed
from peermean.protocol.core.step import Callback, Message
from peermean.protocol.delivery.collector import MAX_EARLY_VOTES
from peermean.protocol.delivery.gossip import Broadcaster
from peermean.protocol.delivery.outbox import Outbox
from peermean.protocol.delivery.relay import MAX_RELAYED_BYTES
from peermean.protocol.services import MAX_OBSERVATIONS, Services
from peermean.protocol.status import Observation

SCRATCH_PREFIX = "scratch/"


def get_scratch_prefix(instance_id: bytes) -> str:
    """Return the prefix of the keys, such as shares and votes, that are erased when the slot ends."""
    return f"{SCRATCH_PREFIX}{instance_id.hex()}/"


class InstanceContext:
    """See `Context` for the meaning of the methods."""

    def __init__(
        self,
        services: Services,
        slot_number: int,
        instance_id: bytes,
        dispatch: Callable[[int, Message], None],
    ) -> None:
        self.roster = services.roster
        self.identity = services.identity
        self.own_index = self.roster.get_index(self.identity.name)
        self.neighbors = self.roster.neighbors[self.own_index]
        self.instance_id = instance_id
        self.consensus_id = instance_id[:CONSENSUS_ID_SIZE]
        self._is_result_run = instance_id != self.consensus_id
        """The only witnessed votes of a result run are those on prices."""
        self.scope: Scope = SLOT_KIND, self.consensus_id
        self.rotation_seed = compute_rotation_seed(self.roster, slot_number)
        self.slot_number = self.priority = slot_number
        self._services = services
        self.outbox = Outbox(services.host, services.failure_detector)
        self.broadcaster = Broadcaster(self, self.outbox)
        self.observations: list[Observation] = []
        self._dispatch = dispatch
        self._direct_prefix = encode_direct_prefix(instance_id)
        self._scratch_prefix = get_scratch_prefix(instance_id)
        self._stored_keys = set(services.host.list_keys(self._scratch_prefix))
        """Most loads only look for a record from before a restart, and need not reach the store."""
        self._relayed_messages: defaultdict[int, list[Message]] = defaultdict(list)
        self._polling_collectors: set[int] = set()
        self._polled_members: set[int] = set()
        self._deferred_callbacks: dict[object, Callback] = {}
        self._solve_cancellers: list[Callable[[], object]] = []
        self._has_ended = False

    def end(self) -> None:
        """Cancel every callback and solve."""
        self._has_ended = True
        self._deferred_callbacks.clear()
        while self._solve_cancellers:
            self._solve_cancellers.pop()()

    def send(self, peer: int, message: Message) -> None:
        self.multicast((peer,), message)

    def multicast(self, peers: Iterable[int], message: Message) -> None:
        peers = tuple(peers)
        if self.own_index in peers:
            self.call_soon(partial(self._dispatch, self.own_index, message))
            peers = tuple(peer for peer in peers if peer != self.own_index)
        if peers:
            frame = LazyFrame(self._direct_prefix, message)
            size = self.outbox.multicast(peers, DeferrableFrame(frame) if message.is_deferrable else frame)
            self._services.counters[f"bytes_{type(message).__name__}"] += size * len(peers)

    def send_to_collector(self, collector: int, message: Message) -> None:
        body = encode(message)
        if collector == self.own_index or collector in self.neighbors or len(body) > MAX_RELAYED_BYTES:
            self.send(collector, message)
            return
        self._relayed_messages[collector].append(message)
        if collector in self._polling_collectors:
            self.send(collector, message)
        else:
            self._services.relay.send(self.instance_id, collector, body)

    def poll_member(self, member: int) -> None:
        if member != self.own_index and member not in self.neighbors and member not in self._polled_members:
            self._polled_members.add(member)
            self._services.counters["polls"] += 1
            self.outbox.send(member, encode(Poll(self.instance_id)))

    def handle_poll(self, collector: int) -> None:
        """A collector that restarts after its idle link has closed polls again, without a link loss."""
        messages = self._relayed_messages.get(collector, [])
        if collector in self._polling_collectors:
            for message in messages[-MAX_EARLY_VOTES:]:
                self.outbox.send_once(collector, self._direct_prefix + encode(message))
            return
        self._polling_collectors.add(collector)
        for message in messages:
            self.send(collector, message)

    def broadcast(self, message: Message, origin: int) -> None:
        self.broadcaster.broadcast(message, origin)

    def start_generation(self) -> None:
        self.outbox.start_generation()
        self.broadcaster.start_generation()
        self._polled_members.clear()
        for messages in self._relayed_messages.values():
            del messages[:-MAX_EARLY_VOTES]

    def is_down(self, peer: int) -> bool:
        return peer != self.own_index and self._services.failure_detector.watch_peer(peer).is_down

    def is_suspected(self, peer: int) -> bool:
        return peer != self.own_index and self._services.failure_detector.watch_peer(peer).is_suspected

    def list_down_neighbors(self) -> list[int]:
        return self._services.failure_detector.list_down_neighbors()

    def get_monotonic_seconds(self) -> float:
        return self._services.host.get_monotonic_seconds()

    def get_round_trip_seconds(self) -> float:
        return self._services.clock.round_trip_seconds

    def call_later(self, delay_seconds: float, callback: Callback) -> None:
        self._services.clock.call_later(delay_seconds, self._defer_callback(callback))

    def call_after_round_trips(self, round_trip_count: float, callback: Callback) -> None:
        self._services.clock.call_after_round_trips(round_trip_count, self._defer_callback(callback))

    def call_soon(self, callback: Callback) -> None:
        self._services.job_queue.add_job(self.priority, partial(self._run_job, callback))

    def call_when_solved(self, solve: Callable[[], bytes], callback: Callable[[bytes], None]) -> None:
        self._solve_cancellers.append(
            self._services.host.call_when_solved(
                solve, lambda result: self.call_soon(partial(callback, result))
            )
        )

    def store(self, key: str, value: bytes) -> None:
        key = self._scratch_prefix + key
        self._stored_keys.add(key)
        self._services.host.write(key, value)

    def load(self, key: str) -> bytes | None:
        key = self._scratch_prefix + key
        return self._services.host.read(key) if key in self._stored_keys else None

    def call_when_durable(self, callback: Callback) -> None:
        self._services.clock.call_when_durable(self._defer_callback(callback))

    def can_vote(self) -> bool:
        witnesses = self._services.vote_witnesses
        return witnesses.can_vote and not witnesses.is_state_lost(self.slot_number, self._is_result_run)

    def call_when_vote_witnessed(self, callback: Callback) -> None:
        witnesses = self._services.vote_witnesses
        witnesses.call_when_witnessed(self.slot_number, self._defer_callback(callback), self._is_result_run)

    def generate_random_bytes(self, size: int) -> bytes:
        return self._services.host.generate_random_bytes(size)

    def record_observation(self, member: int, description: str) -> None:
        observation = Observation(self.roster.members[member].name, description)
        observations = self.observations
        if observation not in observations and len(observations) < MAX_OBSERVATIONS:
            observations.append(observation)

    def _defer_callback(self, callback: Callback) -> Callback:
        """Return a trigger that queues `callback` as a job, and does not keep it alive after `end`."""
        key = object()
        self._deferred_callbacks[key] = partial(self._run_job, callback)
        return partial(
            _queue_deferred, self._services.job_queue, self.priority, self._deferred_callbacks, key
        )

    def _run_job(self, callback: Callback) -> None:
        if not self._has_ended:
            self._services.host.job_guard.run_job(callback, self.scope)


def _queue_deferred(
    job_queue: JobQueue, priority: int, callbacks: dict[object, Callback], key: object
) -> None:
    if key in callbacks:
        job_queue.add_job(priority, partial(_run_deferred, callbacks, key))


def _run_deferred(callbacks: dict[object, Callback], key: object) -> None:
    callback = callbacks.pop(key, None)
    if callback is not None:
        callback()
