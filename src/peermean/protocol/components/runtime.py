"""One member without sessions: its liveness services, and the routing of frames, events and jobs."""

import operator
from collections import Counter
from collections.abc import Iterable
from functools import cache, partial, reduce
from typing import Any

import msgspec

from peermean.decoding import ProtocolViolationError, UnknownKeyError, decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.components.component import Component, FrameHandler, FrameHandlers
from peermean.protocol.core import frames
from peermean.protocol.core.host import Host
from peermean.protocol.core.job_guard import Scope
from peermean.protocol.core.job_queue import JobQueue
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS, INVENTORY_INTERVAL_SECONDS
from peermean.protocol.delivery.fragments import Fragment, Reassembler
from peermean.protocol.delivery.receipts import DeliveryQuery, DeliveryReceipt
from peermean.protocol.delivery.relay import Relay
from peermean.protocol.delivery.tunnel import Tunnel, Tunneled
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.liveness.clock import Clock
from peermean.protocol.liveness.epoch import Epoch
from peermean.protocol.liveness.failure_detector import FailureDetector
from peermean.protocol.liveness.record_recovery import RecordRecovery
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.protocol.liveness.vote_witnesses import VoteWitnesses
from peermean.protocol.liveness.witness import Witness, list_witness_groups
from peermean.protocol.services import Services

MAX_REQUESTS_PER_ROUND = 512
"""Per peer, of the frames that cause a long reply or much work."""
OWN_FRAME_PRIORITY = -1
_FRAMES_KIND = "frames"
"""The scope of all frames of one peer. A handler's job has the scope of the peer and its type of frame."""
UNEVENTFUL_ROUND_COUNT = round(INVENTORY_INTERVAL_SECONDS / IDLE_ROUND_SECONDS) + 3
"""After this many idle rounds with only heartbeats, a member that has finished all work becomes quiet.
By then an inventory has reported its last change, even if the first of these rounds were short."""
_HEARTBEAT_TYPES = frozenset((frames.Probe, frames.ProbeReply, frames.Inventory))


class Runtime:
    """The host's entry point. An engine subclasses it, and adds its handlers and components."""

    def __init__(
        self, roster: Roster, identity: Identity, host: Host, lineage: Lineage | None = None
    ) -> None:
        """Without `lineage`, the member knows no other version, and stores none."""
        self.counters: Counter[str] = Counter()
        self.components: list[Component] = []
        self._job_guard = host.job_guard
        own_index = roster.get_index(identity.name)
        self._neighbors = roster.neighbors[own_index]
        self._unsynchronized_neighbors = set(self._neighbors)
        job_queue = self._job_queue = JobQueue()
        clock = self._clock = Clock(host, self._neighbors, self._handle_round)
        detector = self._failure_detector = FailureDetector(
            host, clock, self._neighbors, self._handle_peer_change
        )
        relay = self._relay = Relay(roster, identity, host, clock, detector)
        lineage = lineage or Lineage(identity, lambda _: None, [roster])
        tunnel = Tunnel(
            roster, identity, host, clock, self._receive_tunneled_frame, self.handle_link_loss, lineage
        )
        self.reassembler = Reassembler(self.handle_link_loss)
        witness, epoch = Witness(roster, own_index, host), Epoch(roster, identity, host)
        rollback_detectors = [
            RollbackDetector(
                roster, identity, host, job_queue, witness, epoch, index, self._handle_storage_checked
            )
            for index in range(len(list_witness_groups(roster, own_index)))
        ]
        rollback_detectors[0].check_listeners.append(self._notify_disk_check)  # It includes late verdicts.
        recovery = self._record_recovery = RecordRecovery(roster, own_index, host, witness, epoch.value)
        vote_witnesses = self._vote_witnesses = VoteWitnesses(
            roster, host, detector, epoch, rollback_detectors, self._handle_storage_checked
        )
        self.services = Services(
            roster,
            identity,
            host,
            clock,
            detector,
            job_queue,
            relay,
            tunnel,
            rollback_detectors[0],
            vote_witnesses,
            self.counters,
            self._queue_own_frame,
            lineage,
        )
        self._uneventful_round_count = 0
        self._request_counts: Counter[int] = Counter()
        self._request_types: set[type] = set()
        self._component_types: set[type] = set()
        """Those whose violations the owner sees as observations."""
        self._control_handlers: dict[type, FrameHandler] = {}
        self.add_request_handlers(
            {frames.RecordQuery: recovery.handle_query, frames.RecordReply: recovery.handle_reply}
        )
        self.add_frame_handlers(
            {
                Fragment: self._handle_fragment,
                Tunneled: tunnel.handle_frame,
                DeliveryQuery: self.services.delivery_tracker.handle_query,
                DeliveryReceipt: self.services.delivery_tracker.handle_receipt,
                frames.Probe: self._handle_probe,
                frames.ProbeReply: self._handle_probe,
                frames.RouteUpdate: relay.handle_route_update,
                frames.WitnessStore: witness.handle_store,
                frames.WitnessAcknowledgement: vote_witnesses.handle_frame,
                frames.WitnessConflict: vote_witnesses.handle_frame,
                frames.WitnessQuery: witness.handle_query,
                frames.WitnessAnswer: vote_witnesses.handle_frame,
            }
        )

    @property
    def is_active(self) -> bool:
        """Whether the clock must run short rounds."""
        return self.services.tunnel.is_active or any(component.is_active for component in self.components)

    @property
    def has_finished_all_work(self) -> bool:
        """Whether nothing depends on the rounds until a frame or a request of the owner arrives."""
        return False

    def add_components(self, *components: Component) -> None:
        """Route the frames of `components`. They get each event in the order in which they were added."""
        self.components += components
        for component in components:
            self.add_frame_handlers(handlers := component.get_frame_handlers())
            self._component_types.update(handlers)

    def add_frame_handlers(self, handlers: FrameHandlers) -> None:
        for frame_type, handler in handlers.items():
            if frame_type in self._control_handlers:
                raise ValueError(f"frame type {frame_type.__name__} already has a handler")
            self._control_handlers[frame_type] = handler
        self._frame_decoder = _create_frame_decoder(tuple(self._control_handlers))

    def add_request_handlers(self, handlers: FrameHandlers) -> None:
        """Like `add_frame_handlers`, for frames that senders repeat. `MAX_REQUESTS_PER_ROUND` limits them."""
        self._request_types.update(handlers)
        self.add_frame_handlers(handlers)

    def decode_frame(self, data: bytes) -> frames.BaseFrame:
        """Decode a frame of `core.frames` or of a component."""
        return decode_peer_data(data, self._frame_decoder, "frame")

    def start(self) -> None:
        for component in self.components:
            component.start()
        self._clock.start()

    def receive_frames(self, peer: int, encoded_frames: Iterable[bytes]) -> None:
        """Handle every frame, even if an earlier one raises an exception: none would be resent."""
        if self.services.roster.is_light(peer):
            for data in () if self._vote_witnesses.is_superseded else encoded_frames:
                self.services.tunnel.receive_encoded_frame(peer, data)
            return
        self._failure_detector.record_frame(peer)
        if self._vote_witnesses.is_superseded:
            return  # Another copy of this member has acted, so this one must not until the node restarts it.
        failure = None
        for data in encoded_frames:
            try:
                self._receive_frame(peer, data)
            except ProtocolViolationError:
                self.counters["protocol_violations"] += 1
            except Exception as error:
                failure = error
        if failure is not None:
            raise failure

    def handle_link_loss(self, peer: int) -> None:
        if peer in self._neighbors and not self._failure_detector.peers[peer].is_down:
            self._record_event()
        self._failure_detector.record_link_loss(peer)
        self.reassembler.discard_fragments(peer)
        self.services.delivery_tracker.handle_link_loss(peer)
        for component in self.components:
            component.handle_link_loss(peer)
        self._vote_witnesses.handle_link_loss(peer)
        if peer in self._neighbors:
            self._unsynchronized_neighbors.add(peer)

    @property
    def next_job_priority(self) -> float:
        return self._job_queue.next_priority

    def has_jobs(self) -> bool:
        return self._job_queue.has_jobs()

    def run_job(self) -> bool:
        """Run the next job, and return whether there was one."""
        job = self._job_queue.pop_job()
        if job is None:
            return False
        try:
            job()
        except ProtocolViolationError:
            self.counters["protocol_violations"] += 1
        return True

    def _route_instance_frame(
        self, sender: int, frame: frames.InstanceFrame | frames.Relayed, size: int
    ) -> None:
        """Deliver a frame of a slot or an instance. Without a chain, it is dropped."""

    def _synchronize_neighbor(self, neighbor: int) -> None:
        """Send what `neighbor` may have missed while it was down or disconnected."""
        self.services.rollback_detector.handle_link_restored(neighbor)
        self._relay.send_route_update(neighbor)

    def _abandon_check(self, detector: RollbackDetector) -> None:
        """Bound an inconclusive disk check by the chain. Without a chain, the check keeps waiting."""

    def _queue_own_frame(self, frame: frames.BaseFrame) -> None:
        handle_frame = partial(self._control_handlers[type(frame)], self.services.own_index, frame)
        scope = type(frame).__name__, self.services.identity.name
        self._job_queue.add_job(OWN_FRAME_PRIORITY, partial(self._job_guard.run_job, handle_frame, scope))

    def _receive_frame(self, peer: int, data: bytes, excluded_types: tuple[type, ...] = ()) -> None:
        """Run the frame as a job. `JobGuard.run_job` would need a closure and a scope for each frame."""
        guard = self._job_guard
        if guard.store.is_stopped or (guard.history.resume_times and self._is_suspended(_FRAMES_KIND, peer)):
            return
        write_count, handled_type = guard.store.write_count, None
        try:
            frame: Any = self.decode_frame(data)
            frame_type = type(frame)
            if frame_type in excluded_types:
                raise ProtocolViolationError(f"a {frame_type.__name__} frame must not be nested")
            if self._uneventful_round_count and frame_type not in _HEARTBEAT_TYPES:
                self._record_event()
            if frame_type not in self._control_handlers:
                self._receive_instance_frame(peer, frame, len(data))
            elif not (guard.history.resume_times and self._is_suspended(frame_type.__name__, peer)):
                handled_type = frame_type
                if frame_type in self._request_types:
                    self._count_request(peer)
                self._control_handlers[frame_type](peer, frame)
        except ProtocolViolationError as error:
            if handled_type in self._component_types and not isinstance(error, UnknownKeyError):
                self.services.record_observation(peer, str(error))
            raise
        except Exception as error:
            scopes = self._list_scopes(handled_type.__name__ if handled_type else _FRAMES_KIND, peer)
            guard.handle_failure(error, write_count, scopes, handled_type in self._request_types)

    def _list_scopes(self, kind: str, peer: int) -> list[Scope]:
        return [(kind, self.services.roster.members[peer].name)]

    def _is_suspended(self, kind: str, peer: int) -> bool:
        return self._job_guard.history.is_suspended(self._list_scopes(kind, peer))

    def _receive_instance_frame(self, peer: int, frame: frames.BaseFrame, size: int) -> None:
        if isinstance(frame, frames.InstanceFrame):
            self._route_instance_frame(peer, frame, size)
        elif type(frame) is not frames.Relayed:
            raise ProtocolViolationError(f"this engine has no handler for {type(frame).__name__} frames")
        elif self._relay.handle_frame(peer, frame):
            self._route_instance_frame(frame.source, frame, size)

    def _receive_tunneled_frame(self, source: int, data: bytes) -> None:
        self._failure_detector.record_frame(source)
        self._receive_frame(source, data, (Tunneled,))

    def _handle_fragment(self, peer: int, fragment: Fragment) -> None:
        if data := self.reassembler.add_fragment(peer, fragment):
            self._receive_frame(peer, data, (Fragment, Tunneled))

    def _count_request(self, peer: int) -> None:
        self._request_counts[peer] += 1
        if self._request_counts[peer] > MAX_REQUESTS_PER_ROUND:
            raise ProtocolViolationError(f"more than {MAX_REQUESTS_PER_ROUND} catch-up frames in one round")

    def _handle_probe(self, peer: int, frame: frames.ProbeFrame) -> None:
        if self._failure_detector.handle_probe(peer, frame):
            self.handle_link_loss(peer)
            self._failure_detector.record_frame(peer)

    def _handle_peer_change(self, peer: int) -> None:
        self._record_event()
        state = self._failure_detector.peers[peer]
        if state.is_suspected:
            self.counters["peers_marked_down" if state.is_down else "peers_suspected"] += 1
            self._relay.reroute_frames({peer})
            if state.is_down and peer in self._neighbors:
                self._unsynchronized_neighbors.add(peer)  # It gets no inventories until it returns.
        elif peer in self._unsynchronized_neighbors:
            self._unsynchronized_neighbors.remove(peer)
            self._synchronize_neighbor(peer)
        for component in self.components:
            component.handle_peer_change(peer)

    def _handle_storage_checked(self) -> None:
        self._vote_witnesses.update_votes()
        self._notify_disk_check()

    def _notify_disk_check(self) -> None:
        for component in self.components:
            component.handle_disk_check()

    def _notify_round(self) -> None:
        for component in self.components:
            component.handle_round()

    def _handle_round(self) -> None:
        has_settled = self.services.rollback_detector.has_settled
        for detector in self._vote_witnesses.detectors:
            if not detector.is_checked and has_settled:
                self._abandon_check(detector)
        self._record_recovery.handle_round()
        self._vote_witnesses.handle_round()
        self._relay.handle_round()
        self.services.tunnel.handle_round()
        if not self.is_active and has_settled:
            self._relay.derive_keys()
        self._request_counts.clear()
        self._notify_round()
        self._failure_detector.handle_round()
        self._clock.set_active(is_active := self.is_active)
        self._uneventful_round_count = 0 if is_active else self._uneventful_round_count + 1
        if self._uneventful_round_count >= UNEVENTFUL_ROUND_COUNT:
            if self.has_finished_all_work:
                self._clock.enter_quiet_mode()
            else:
                self._record_event()

    def _record_event(self) -> None:
        self._uneventful_round_count = 0
        self._clock.leave_quiet_mode()


@cache
def _create_frame_decoder(frame_types: tuple[type, ...]) -> msgspec.msgpack.Decoder[frames.BaseFrame]:
    """Raise TypeError if two frame types have the same tag."""
    return msgspec.msgpack.Decoder(reduce(operator.or_, frame_types, frames.Frame))
