"""Moves each session from its announcement through its close to its stored outcome."""

from collections.abc import Callable
from functools import partial

from peermean.protocol.core.frames import Close, Finished, HistoryRequest, OutcomeReply, Seal, encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.engine.batch_former import BatchFormer
from peermean.protocol.engine.batch_runner import BatchRunner
from peermean.protocol.engine.instance_pool import InstancePool
from peermean.protocol.engine.repair import StoreRepair
from peermean.protocol.instance.composition import SessionPart
from peermean.protocol.instance.context import Services
from peermean.protocol.instance.results import InstanceResult, verify_instance_result
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.sessions.announcement import Announcement, verify_close, verify_seal
from peermean.protocol.sessions.catch_up import CatchUp
from peermean.protocol.sessions.history import HistoryStore, summarize_session
from peermean.protocol.sessions.outcome import Outcome, VerifiedOutcome, describe_outcome, verify_outcome
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.spec import SessionSpec


class SessionLifecycle:
    def __init__(self, services: Services, instance_class: type[Instance]) -> None:
        roster, host, neighbors = services.roster, services.host, services.neighbors
        self._services = services
        self.status_listeners: list[Callable[[str], None]] = []
        registry = self.registry = Registry(roster, host)
        self.unreported_ids = set(registry.unfinished)
        """Sessions whose outcome is not durable yet."""
        self.submissions = SubmissionStore(host, roster)
        self.submissions.migrate_locks(registry)
        self.repair = StoreRepair(
            roster, neighbors, host, registry, self.submissions, services.rollback_detector
        )
        self.histories = HistoryStore(host, neighbors, lambda: self.runner.start_due_instances())
        self.pool = InstancePool(services, registry, instance_class)
        self.runner: BatchRunner = BatchRunner(
            services, registry, self.submissions, self.histories, self.pool, self._finish_part
        )
        self.former = BatchFormer(
            services,
            registry,
            self.histories,
            self.runner,
            self.pool.count_unfinished_instances,
            self._apply_close,
            self._apply_seal,
        )
        self.catch_up = CatchUp(
            roster,
            neighbors,
            host,
            services.clock,
            registry,
            self.add_announcement,
            self.runner.list_consensus_ids,
        )

    def start(self) -> None:
        self.repair.start()
        for record in list(self.registry.unfinished.values()):
            if record.close is not None:
                self._add_closed_session(record, record.close)
        self.registry.erase_stale_scratch()

    def has_all_announcements(self) -> bool:
        return all(map(self.catch_up.has_all_announcements, self._services.roster.organizers))

    def add_announcement(self, announcement: Announcement, spec: SessionSpec) -> SessionRecord:
        services, history_id = self._services, self.histories.get_latest_id(spec.topic)
        is_own = announcement.organizer == services.own_index
        record = self.registry.add_announcement(announcement, spec, history_id, is_own)
        if not history_id and services.roster.version > 1:
            self.histories.request_history(spec.topic, b"")
        self.unreported_ids.add(record.session_id)
        self._lock_if_state_lost(record)
        self.catch_up.publish_inventory()
        self._notify_listeners(record)
        return record

    def handle_close(self, peer: int, close: Close) -> None:
        """A close that precedes its announcement is dropped. The next inventory asks for it again."""
        self.catch_up.interrupt_grouping()
        record = self.registry.unfinished.get(close.session_id)
        if record is None or (record.cancellation if close.is_cancellation else record.close) is not None:
            return
        if not self.registry.has_version1_lock(record):
            verify_close(self._services.roster, record.organizer, self.registry.get_batch_limit(), close)
            self._apply_close(record, close, sender=peer)

    def handle_seal(self, peer: int, seal: Seal) -> None:
        if self.runner.needs_seal(seal):
            verify_seal(self._services.roster, seal)
            self._apply_seal(seal, sender=peer)

    def handle_finished(self, peer: int, frame: Finished) -> None:
        record = self.registry.unfinished.get(frame.result_id)
        if record is not None:
            self.catch_up.add_source(peer, frame.result_id, is_running=bool(self.runner.get_instance(record)))
        elif self.runner.find_batch(frame.result_id) is not None:
            self.catch_up.add_source(peer, frame.result_id, is_running=frame.result_id in self.pool.instances)

    def handle_outcome_reply(self, peer: int, frame: OutcomeReply) -> None:
        self.repair.handle_outcome_reply(peer, frame)
        if not self.catch_up.accept_reply(peer, frame.result_id):
            return
        roster, record = self._services.roster, self.registry.unfinished.get(frame.result_id)
        if record is not None:
            verified = verify_outcome(roster, frame.outcome)
            if verified.session_id != record.session_id:
                raise ProtocolViolationError("the outcome belongs to another session")
            self._services.counters["fetched_outcomes"] += 1
            outcome = verified.outcome
            self._finish_session(record, verified, outcome.create_part(roster) if outcome else None)
            self.runner.handle_fetched_outcome(record, outcome)
        elif batch := self.runner.find_batch(frame.result_id):
            self.runner.apply_result(batch, verify_instance_result(roster, frame.result_id, frame.outcome))
            self.catch_up.publish_inventory()  # The neighbors may have further results of the batch.

    def handle_history_request(self, peer: int, request: HistoryRequest) -> None:
        """A short request gets a long reply, so it counts toward the peer's quota of catch-up frames."""
        self.catch_up.count_request(peer)
        self.histories.handle_request(peer, request)

    def handle_storage_checked(self) -> None:
        for record in self.registry.unfinished.values():
            self._lock_if_state_lost(record)
        self.runner.handle_storage_checked()

    def handle_round(self) -> None:
        if self._services.own_index in self._services.roster.organizers:
            self._close_due_sessions()
            self.former.seal_due_batches()
        self.catch_up.handle_round()
        self.repair.handle_round()
        self.pool.handle_round()
        self.runner.skip_superseded_instances()
        self.runner.start_due_instances()

    def _close_due_sessions(self) -> None:
        now_seconds = self._services.host.get_unix_seconds()
        for record in list(self.registry.unfinished.values()):
            if record.organizer != self._services.own_index or record.close is not None:
                continue
            is_due = record.closes_at is not None and record.closes_at <= now_seconds
            if (is_due or not record.is_open) and not self.registry.has_version1_lock(record):
                self.former.close_session(record)

    def _notify_listeners(self, record: SessionRecord) -> None:
        for listener in self.status_listeners:
            listener(record.session_id.hex())

    def _lock_if_state_lost(self, record: SessionRecord) -> None:
        if self._services.rollback_detector.is_state_lost(record.organizer, record.sequence):
            self.submissions.restore_lock(record)

    def _apply_close(self, record: SessionRecord, close: Close, sender: int | None = None) -> None:
        is_first_close = record.close is None
        record.close = record.close or close
        if close.is_cancellation:
            record.cancellation = close
        self.registry.save_record(record)
        self._flood_frame(close, sender)
        self.catch_up.interrupt_grouping()
        if is_first_close:
            self._add_closed_session(record, close)
        elif instance := self.runner.get_instance(record):
            instance.context.call_soon(partial(instance.agreement.add_cancellation, close))
        self._notify_listeners(record)

    def _add_closed_session(self, record: SessionRecord, close: Close) -> None:
        self.runner.add_closed_session(record, close)
        if self._services.own_index in self._services.roster.organizers:
            self.former.handle_close(close)

    def _apply_seal(self, seal: Seal, sender: int | None = None) -> None:
        self._flood_frame(seal, sender)
        self.runner.add_seal(seal)

    def _flood_frame(self, frame: Close | Seal, sender: int | None) -> None:
        """The organizer sends only what is durable, so that it never signs a second close after a crash."""
        if sender is None:
            self._services.host.call_when_durable(partial(self._send_to_neighbors, encode(frame), None))
        else:
            self._send_to_neighbors(encode(frame), sender)

    def _send_to_neighbors(self, frame: bytes, skipped_neighbor: int | None) -> None:
        for neighbor in self._services.neighbors:
            if neighbor != skipped_neighbor:
                self._services.host.send_frame(neighbor, frame)

    def _finish_part(self, record: SessionRecord, part: SessionPart, result: InstanceResult) -> None:
        roster = self._services.roster
        announcement = self.registry.read_announcement(record)
        instance = self.runner.get_instance(record)
        proofs = tuple(map(encode, instance.agreement.omitted_entries)) if instance else ()
        outcome = Outcome(
            roster.roster_id, announcement, part.progress, result.certificate, omission_proofs=proofs
        )
        self._finish_session(record, describe_outcome(roster, outcome), part)

    def _finish_session(
        self, record: SessionRecord, verified: VerifiedOutcome, part: SessionPart | None
    ) -> None:
        """Store the outcome and its history, and settle the differencing lock."""
        services = self._services
        if instance := self.runner.get_instance(record):
            record.add_observations(instance.context.observations)
        if verified.refusal is None:
            record.exclusion_reason = verified.find_exclusion_reason(services.roster, services.own_index)
            record.is_counted = record.exclusion_reason is None
        self.registry.finish_session(record, verified.encoded, verified.refusal)
        if services.own_index in verified.contributors:
            self.submissions.restore_lock(record)
        else:
            self.submissions.release_lock(record)
        if part is not None and (history := summarize_session(services.roster, record.sequence, part)):
            self.histories.add_history(record.topic, history)
        services.job_queue.call_when_durable(partial(self._publish_finish, record))

    def _publish_finish(self, record: SessionRecord) -> None:
        services = self._services
        record.finished_at = services.host.get_unix_seconds()  # Now it includes the commit.
        self.registry.save_record(record)
        self._send_to_neighbors(encode(Finished(record.session_id)), None)
        self.unreported_ids.discard(record.session_id)
        services.counters["refused_sessions" if record.refusal else "completed_sessions"] += 1
        self.catch_up.handle_session_finished(record.session_id, record.organizer)
        self._notify_listeners(record)
