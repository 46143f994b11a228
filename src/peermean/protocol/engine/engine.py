"""One member under one roster: it routes the host's frames, timers and jobs. `owner` takes the requests."""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core import frames
from peermean.protocol.core.host import Host
from peermean.protocol.core.job_queue import JobQueue
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.delivery.relay import Relay
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.engine.repair import reset_unrepairable_store
from peermean.protocol.instance.context import Services
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.liveness.clock import Clock
from peermean.protocol.liveness.epoch import Epoch
from peermean.protocol.liveness.failure_detector import FailureDetector
from peermean.protocol.liveness.record_recovery import RecordRecovery
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.protocol.liveness.vote_witnesses import VoteWitnesses
from peermean.protocol.liveness.witness import Witness, list_witness_groups

MAX_REQUESTS_PER_ROUND = 512
"""Per peer, of the frames that cause a long reply or much work."""


class Engine:
    slot_class: type[Slot] = Slot
    instance_class: type[Instance] = Instance
    lifecycle_class = SessionLifecycle
    owner_class = OwnerApi

    def __init__(self, roster: Roster, identity: Identity, host: Host) -> None:
        self.counters: Counter[str] = Counter()
        own_index = roster.get_index(identity.name)
        self._neighbors = roster.neighbors[own_index]
        self._unsynchronized_neighbors = set(self._neighbors)
        reset_unrepairable_store(host)
        job_queue = self._job_queue = JobQueue()
        clock = self._clock = Clock(host, self._neighbors, self._handle_round)
        detector = self._failure_detector = FailureDetector(
            host, clock, self._neighbors, self._handle_peer_change
        )
        relay = self._relay = Relay(roster, identity, host, clock, detector)
        witness, epoch = Witness(roster, own_index, host), Epoch(roster, identity, host)
        rollback_detectors = [
            RollbackDetector(
                roster, identity, host, job_queue, witness, epoch, index, self._handle_storage_checked
            )
            for index in range(len(list_witness_groups(roster, own_index)))
        ]
        recovery = self._record_recovery = RecordRecovery(roster, own_index, host, witness, epoch.value)
        vote_witnesses = self._vote_witnesses = VoteWitnesses(host, detector, epoch, rollback_detectors)
        self.services = Services(
            roster,
            identity,
            host,
            clock,
            detector,
            job_queue,
            relay,
            rollback_detectors[0],
            vote_witnesses,
            self.counters,
            lambda frame: None,
        )
        lifecycle = self.lifecycle = self.lifecycle_class(self.services, self.slot_class, self.instance_class)
        self.owner = self.owner_class(self.services, lifecycle)
        self.router, self.chain = lifecycle.router, lifecycle.chain
        self._request_counts: Counter[int] = Counter()
        request_handlers: dict[type, Callable[[int, Any], None]] = {
            frames.OutcomeRequest: lifecycle.catch_up.handle_outcome_request,
            frames.HistoryRequest: lifecycle.histories.handle_request,
            frames.HistoryRecordRequest: lifecycle.histories.handle_request,
            frames.Inventory: lifecycle.catch_up.handle_inventory,
            frames.AnnouncementRequest: lifecycle.catch_up.handle_announcement_request,
            frames.AnnouncementReply: lifecycle.handle_announcement_reply,
            frames.PeriodRequest: lifecycle.backfill.handle_request,
            frames.PeriodReply: lifecycle.handle_period_reply,
            frames.ForkRequest: lifecycle.catch_up.handle_fork_request,
            frames.HeadQuery: lifecycle.guest_check.handle_query,
            frames.OutcomeQuery: lifecycle.outcome_poll.handle_query,
            frames.MissingOutcome: lifecycle.outcome_poll.handle_report,
            frames.RecordQuery: recovery.handle_query,
            frames.RecordReply: recovery.handle_reply,
        }
        self._request_types = request_handlers.keys()
        self._control_handlers: dict[type, Callable[[int, Any], None]] = {
            **{key: partial(self._handle_request, handler) for key, handler in request_handlers.items()},
            frames.Probe: self._handle_probe,
            frames.ProbeReply: self._handle_probe,
            frames.Close: lifecycle.handle_close,
            frames.Finished: lifecycle.handle_finished,
            frames.OutcomeReply: lifecycle.handle_outcome_reply,
            frames.HistoryReply: lifecycle.histories.handle_reply,
            frames.HistoryOffer: lifecycle.histories.handle_offer,
            frames.ReplyChunk: lifecycle.downloader.handle_chunk,
            frames.ChunkAcknowledgement: lifecycle.uploader.handle_acknowledgement,
            frames.HeadAnswer: lifecycle.guest_check.handle_answer,
            frames.ReplicationQuery: lifecycle.replication.handle_query,
            frames.ReplicationAnswer: lifecycle.replication.handle_answer,
            frames.RouteUpdate: relay.handle_route_update,
            frames.WitnessStore: witness.handle_store,
            frames.WitnessAcknowledgement: vote_witnesses.handle_frame,
            frames.WitnessConflict: vote_witnesses.handle_frame,
            frames.WitnessQuery: witness.handle_query,
            frames.WitnessAnswer: vote_witnesses.handle_frame,
        }

    @property
    def running_instance_count(self) -> int:
        return len(self.chain.list_instances())

    def start(self) -> None:
        self.lifecycle.start()
        self._clock.start()

    def receive_frames(self, peer: int, encoded_frames: Iterable[bytes]) -> None:
        """Handle every frame, even if an earlier one raises an exception: none would be resent."""
        self._failure_detector.record_frame(peer)
        if self._vote_witnesses.is_superseded:
            return  # Until the node restarts it, a guest dealing could still count a withdrawn input.
        failure = None
        guard, name = self.services.host.job_guard, self.services.roster.members[peer].name
        for data in encoded_frames:
            try:
                guard.run_job(partial(self._receive_frame, peer, name, data), ("frames", name))
            except ProtocolViolationError:
                self.counters["protocol_violations"] += 1
            except Exception as error:
                failure = error
        if failure is not None:
            raise failure

    def handle_link_loss(self, peer: int) -> None:
        self._failure_detector.record_link_loss(peer)
        self.router.handle_link_loss(peer)
        self.lifecycle.catch_up.handle_link_loss(peer)
        self._vote_witnesses.handle_link_loss(peer)
        if peer in self._neighbors:
            self._unsynchronized_neighbors.add(peer)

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

    def _receive_frame(self, peer: int, name: str, data: bytes) -> None:
        frame: Any = frames.decode_frame(data)
        handler = self._control_handlers.get(type(frame))
        if handler is not None:
            scope, is_request = (type(frame).__name__, name), type(frame) in self._request_types
            self.services.host.job_guard.run_job(partial(handler, peer, frame), scope, is_repeated=is_request)
        elif type(frame) is not frames.Relayed:
            self.router.handle_frame(peer, frame, len(data))
        elif self._relay.handle_frame(peer, frame):
            self.router.handle_frame(frame.source, frame, len(data))

    def _handle_request(self, handler: Callable[[int, Any], None], peer: int, frame: object) -> None:
        self._request_counts[peer] += 1
        if self._request_counts[peer] > MAX_REQUESTS_PER_ROUND:
            raise ProtocolViolationError(f"more than {MAX_REQUESTS_PER_ROUND} catch-up frames in one round")
        handler(peer, frame)

    def _handle_probe(self, peer: int, frame: frames.ProbeFrame) -> None:
        if self._failure_detector.handle_probe(peer, frame):
            self.handle_link_loss(peer)
            self._failure_detector.record_frame(peer)

    def _handle_peer_change(self, peer: int) -> None:
        state = self._failure_detector.peers[peer]
        if state.is_suspected:
            self.counters["peers_marked_down" if state.is_down else "peers_suspected"] += 1
            self._relay.reroute_frames({peer})
            if state.is_down and peer in self._neighbors:
                self._unsynchronized_neighbors.add(peer)  # It gets no inventories until it returns.
        elif peer in self._unsynchronized_neighbors:
            self._unsynchronized_neighbors.remove(peer)
            self.services.rollback_detector.handle_link_restored(peer)
            self._relay.send_route_update(peer)
            self.lifecycle.catch_up.send_inventory(peer)
            self.lifecycle.replication.repeat_queries(peer)
        self.router.handle_peer_change(peer)

    def _handle_storage_checked(self) -> None:
        self._vote_witnesses.update_votes()
        self.chain.queue_update()

    def _handle_round(self) -> None:
        lifecycle, has_settled = self.lifecycle, self.services.rollback_detector.has_settled
        for detector in self._vote_witnesses.detectors:
            if not detector.is_checked and has_settled and lifecycle.is_caught_up():
                # Nobody acts in a slot before a session or a proposal has reached it.
                begun_slot_number = self.chain.head.number - (not self.chain.is_head_active)
                detector.abandon_check(
                    begun_slot_number,
                    self.chain.unfinished_slot_number,
                    lifecycle.repair.has_unchecked_inputs,
                )
        self._record_recovery.handle_round()
        self._vote_witnesses.handle_round()
        self._relay.handle_round()
        if not self.chain.is_active and has_settled:
            self._relay.derive_keys()
        self._request_counts.clear()
        lifecycle.handle_round()
        self.owner.mark_sessions_without_input()
        self._failure_detector.handle_round()
        self._clock.set_active(self.chain.is_active or lifecycle.catch_up.is_fetching)
