"""Moves each session from its announcement through its close to its stored outcome."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import filterfalse

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.refusals import HALF_OPENED_REASON, LOST_SESSION_REASON
from peermean.protocol.core.frames import (
    MAX_FINISHED_COUNT,
    AnnouncementReply,
    Close,
    Finished,
    Frame,
    HistoryReply,
    JointClose,
    OutcomeReply,
    PeriodReply,
    encode,
)
from peermean.protocol.core.host import DeferrableFrame
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, find_slot_number
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.delivery.downloader import Downloader
from peermean.protocol.delivery.uploader import Uploader
from peermean.protocol.engine.history_scheduler import HistoryScheduler
from peermean.protocol.engine.repair import StoreRepair
from peermean.protocol.instance.certificate import ResultCertificate
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.instance.router import FrameRouter
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.services import Services
from peermean.protocol.sessions.announcement import Announcement, verify_close
from peermean.protocol.sessions.backfill import MIN_SKIPPED_COUNT, Backfill
from peermean.protocol.sessions.catch_up import CatchUp
from peermean.protocol.sessions.close_flood import CloseFlood
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.history_exchange import HistoryExchange
from peermean.protocol.sessions.inventory_publisher import InventoryPublisher
from peermean.protocol.sessions.migration import migrate_store
from peermean.protocol.sessions.outcome import (
    Outcome,
    VerifiedOutcome,
    describe_outcome,
    is_frozen_outcome,
    verify_outcome,
)
from peermean.protocol.sessions.outcome_exchange import OutcomeExchange
from peermean.protocol.sessions.outcome_poll import OutcomePoll
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.replication import Replication
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.spec import SessionSpec


class SessionLifecycle:
    chain_class = Chain

    def __init__(self, services: Services) -> None:
        roster, host, neighbors = services.roster, services.host, services.neighbors
        self._services = services
        self._maintenance_due_at_seconds = host.get_monotonic_seconds()
        self._maintenance_count = 0
        self.status_listeners: list[Callable[[str], None]] = []
        registry = self.registry = Registry(roster, host)
        self.submissions = SubmissionStore(host, roster)
        migrate_store(roster, services.identity, host, registry, self.submissions)
        self.unreported_ids = set(registry.unfinished)
        """Sessions whose outcome is not durable yet."""
        self._unannounced_ids: list[bytes] = []
        """Sessions with a durable outcome, for the next `Finished` frame to the neighbors."""
        self._deadlines = Deadlines(services, registry)
        self._close_flood = CloseFlood(services, registry)
        self._clock_readings: dict[bytes, bool] = {}
        """True for the inventory's `due_ids`, and False for its `set_back_ids`."""
        uploader = self.uploader = Uploader(
            host, services.clock, neighbors, lambda: self.chain.is_head_active
        )
        downloader = self.downloader = Downloader(host, services.clock, self._handle_chunked_reply)
        self.histories = HistoryStore(host, roster.version)
        self.history_exchange = HistoryExchange(
            services, self.histories, uploader, downloader, lambda: self.chain.queue_update()
        )
        self.outcomes = OutcomeStore(roster, host, registry, self.histories)
        self.repair = StoreRepair(services, registry, self.submissions)
        self.router = FrameRouter(services, self._offer_decision)
        self.chain: Chain = self.chain_class(
            services,
            registry,
            self.submissions,
            self.histories,
            self.history_exchange,
            self.outcomes,
            self._deadlines,
            self.router,
            self._finish_part,
        )
        self.chain.skips.is_caught_up = self.is_caught_up
        self.outcome_exchange = OutcomeExchange(
            services, registry, self.outcomes, uploader, downloader, self.chain
        )
        self.inventory = InventoryPublisher(services, registry, self.chain, self._deadlines)
        self.catch_up = CatchUp(
            services,
            registry,
            uploader,
            downloader,
            self.add_announcement,
            self.chain,
            self.inventory,
            self._handle_deadlines,
        )
        self.history_scheduler = HistoryScheduler(services, registry, self.histories, self.outcomes)
        self.replication = Replication(services, registry, self.inventory.send_inventory)
        self.backfill = Backfill(
            services, registry, self.history_exchange, downloader, self.chain, self.chain.queue_update
        )
        self.outcome_poll = OutcomePoll(services, registry, self._cancel_half_opened_session)

    @property
    def is_fetching(self) -> bool:
        return self.catch_up.is_fetching or self.outcome_exchange.is_fetching

    def start(self) -> None:
        self.repair.start()
        self.histories.migrate_indexes(lambda session_id: self.registry.get_record(session_id) is not None)
        self.history_scheduler.resume_histories()
        self.chain.start()

    def is_caught_up(self) -> bool:
        has_announcements = all(map(self.catch_up.has_all_announcements, self._services.roster.organizers))
        is_checked = all(map(self.registry.is_period_checked, self._list_pending_records()))
        return (
            has_announcements and is_checked and self.catch_up.has_all_decisions(self.chain.next_slot_number)
        )

    def check_own_period(self, spec: SessionSpec) -> bool:
        """Return whether this member knows the state of its own sessions in that period, or else fetch it."""
        own_index = self._services.own_index
        if any(item.organizer == own_index for item in self.registry.skipped.ranges) and (
            not self.backfill.check_announced_period(spec.topic, spec.period)
        ):
            self._update_backfill()
            return False
        record = self.registry.find_own_session(own_index, spec)
        return record is None or record.finished_at is not None or not record.is_backfilled

    def add_announcement(self, announcement: Announcement, spec: SessionSpec) -> SessionRecord:
        services, history_id = self._services, self.histories.get_latest_id(spec.topic)
        is_own = announcement.organizer == services.own_index
        record = self.registry.add_announcement(announcement, spec, history_id)
        if not history_id and services.roster.version > 1:
            self.history_exchange.request_history(spec.topic, b"")
        if is_own and not record.is_backfilled:
            self._update_backfill()
        self.unreported_ids.add(record.session_id)
        self._deadlines.add_session(record, spec)
        self.confirm_outdated_sessions([record])
        self.inventory.publish_inventory()
        self.chain.queue_update()
        self._notify_listeners(record)
        return record

    def handle_close(self, peer: int, close: Close) -> None:
        """A close that precedes its announcement is dropped. The next inventory asks for it again."""
        self.inventory.interrupt_grouping()
        records = map(self.registry.unfinished.get, close.session_ids)
        records_to_close = [record for record in records if record and self._needs_close(record, close)]
        if not records_to_close:
            return
        organizer, flood = records_to_close[0].organizer, self._close_flood
        verify_close(self._services.roster, organizer, close, self._services.lineage)
        if flood.is_key_replaced(organizer, close):
            records_to_close = [
                record
                for record in records_to_close
                if _get_stored_close(record, close) is None and flood.add_attester(peer, record, close)
            ]
        if not close.is_cancellation:
            is_early = partial(self._deadlines.is_close_early, self.catch_up.peer_inventories.values())
            records_to_close = list(filterfalse(is_early, records_to_close))
        if records_to_close:
            flood.forward_close(close, organizer, peer)
        for record in records_to_close:
            self._apply_close(record, close)

    def _needs_close(self, record: SessionRecord, close: Close) -> bool:
        if isinstance(close, JointClose) and close.organizer != record.organizer:
            return False
        if close.is_cancellation and bool(close.denial) != record.is_half_opened:
            return False
        stored = _get_stored_close(record, close)
        return stored is None or (
            stored != close and self._close_flood.is_key_replaced(record.organizer, stored)
        )

    def _sign_closes_again(self) -> None:
        """Sign this organizer's closes and cancellations with its newest key; see `close_flood`."""
        flood, own_index = self._close_flood, self._services.own_index
        for record in [item for item in self.registry.unfinished.values() if item.organizer == own_index]:
            for stored in filter(None, (record.signed_close, record.signed_cancellation)):
                unsigned = Close(record.session_id, stored.is_cancellation, denial=stored.denial)
                if flood.is_key_replaced(own_index, stored) and not flood.is_key_replaced(
                    own_index, flood.sign_close(unsigned)
                ):
                    self._publish_close(record, unsigned)

    def handle_joint_close(self, peer: int, close: JointClose) -> None:
        if close.is_cancellation or close.denial or set(map(len, close.session_ids)) != {DIGEST_SIZE}:
            raise ProtocolViolationError("a joint close is a cancellation, or has a malformed session ID")
        self.handle_close(peer, close)

    def close_session(self, record: SessionRecord, is_cancellation: bool = False) -> None:
        """Close or cancel a session of this member."""
        self._publish_close(record, Close(record.session_id, is_cancellation))

    def _cancel_half_opened_session(self, record: SessionRecord, denial: bytes) -> None:
        self._publish_close(record, Close(record.session_id, is_cancellation=True, denial=denial))

    def _publish_close(self, record: SessionRecord, unsigned: Close) -> None:
        close = self._close_flood.sign_close(unsigned)
        self._apply_close(record, close)
        self._close_flood.publish_close(close)

    def handle_finished(self, peer: int, frame: Finished) -> None:
        for result_id in (frame.result_id, *frame.further_ids):
            if result_id in self.registry.unfinished:
                self.outcome_exchange.add_source(
                    peer, result_id, is_running=bool(self.chain.find_slot(result_id))
                )
            elif len(result_id) == CONSENSUS_ID_SIZE and self.chain.needs_decision(result_id):
                self.outcome_exchange.add_source(peer, result_id, is_running=self.chain.has_head_proposal)

    def handle_outcome_reply(self, peer: int, frame: OutcomeReply) -> None:
        if not self.outcome_exchange.accept_reply(peer, frame.result_id):
            return
        if self.chain.needs_decision(frame.result_id):
            slot_numbers = self.chain.list_slot_numbers()
            self._services.host.job_guard.run_job(
                partial(self.chain.add_fetched_decision, frame.outcome),
                ("decision", compute_digest("fetched decision", frame.outcome)),
                ("decisions of", self._services.roster.members[peer].name),
            )
            if self.chain.list_slot_numbers() == slot_numbers:
                return  # An inventory per replayed decision would make the neighbors throttle this member.
            self._update_backfill()
            self.outcome_exchange.cancel_obsolete_fetches()
            self.inventory.publish_inventory()  # The neighbors may have further decisions.
        elif record := self.registry.unfinished.get(frame.result_id):
            verified = self._verify_reply(frame)
            store_outcome = partial(self._store_fetched_outcome, verified)
            if verified.outcome is None or is_frozen_outcome(frame.outcome):
                is_final = self.outcome_poll.accept_earlier_outcome(peer, record)
            elif not (is_final := self.chain.is_recovered(record)):
                is_final = self.chain.reopening.accept_outcome(peer, verified.outcome, store_outcome)
            if is_final:
                store_outcome()
            else:
                self.outcome_exchange.request_next_source(record.session_id)
        elif frame.result_id in self.outcomes.list_lost_ids():
            verified = self._verify_reply(frame)
            if verified.refusal == self.registry.read_required_record(frame.result_id).refusal:
                self._run_session_job(frame.result_id, partial(self._restore_outcome, verified))
                self.outcome_exchange.fetch_damaged_outcomes()

    def _store_fetched_outcome(self, verified: VerifiedOutcome) -> None:
        if record := self.registry.unfinished.get(verified.session_id):
            self._services.counters["fetched_outcomes"] += 1
            self._run_session_job(record.session_id, partial(self._finish_session, record, verified, None))

    def _adopt_earlier_results(self) -> None:
        """One from `fetch-earlier` may be a cheater's, so it counts as the offer of a single peer."""
        services = self._services
        for session_id in self.chain.loss_confirmations.session_ids:
            encoded = services.lineage.read_earlier_result(session_id)
            if encoded and not is_frozen_outcome(encoded):
                verified = verify_outcome(services.roster, encoded)
                store_outcome = partial(self._store_fetched_outcome, verified)
                if verified.outcome and self.chain.reopening.accept_outcome(
                    services.own_index, verified.outcome, store_outcome
                ):
                    store_outcome()

    def _restore_outcome(self, verified: VerifiedOutcome) -> None:
        is_unsettled = verified.session_id in self.outcomes.missing_ids
        self.outcomes.write_whole_outcome(verified)
        if is_unsettled:
            self._settle_outcome(self.registry.read_required_record(verified.session_id), verified, None)

    def _run_session_job(self, session_id: bytes, job: Callable[[], None]) -> None:
        self._services.host.job_guard.run_job(job, ("session", session_id), expected_errors=())

    def _verify_reply(self, frame: OutcomeReply) -> VerifiedOutcome:
        verified = verify_outcome(self._services.roster, frame.outcome)
        if verified.session_id != frame.result_id:
            raise ProtocolViolationError("the outcome belongs to another session")
        return verified

    def handle_announcement_reply(self, peer: int, reply: AnnouncementReply) -> None:
        try:
            self.catch_up.handle_announcement_reply(peer, reply)
        finally:  # A reply with a violation can still have added announcements.
            self._update_backfill()

    def _handle_chunked_reply(self, peer: int, reply: Frame) -> None:
        if isinstance(reply, AnnouncementReply):
            self.handle_announcement_reply(peer, reply)
        elif isinstance(reply, OutcomeReply):
            self.handle_outcome_reply(peer, reply)
        elif isinstance(reply, HistoryReply):
            self.history_exchange.handle_reply(peer, reply)
        else:
            raise ProtocolViolationError(f"the chunks form a {type(reply).__name__} frame, which is no reply")

    def handle_period_reply(self, peer: int, reply: PeriodReply) -> None:
        self.backfill.handle_reply(peer, reply)
        self._update_backfill()

    def handle_link_loss(self, peer: int) -> None:
        self.router.handle_link_loss(peer)
        self.uploader.handle_link_loss(peer)
        self.downloader.handle_link_loss(peer)

    def handle_round(self) -> None:
        self.uploader.handle_round()
        self.downloader.handle_round()
        self.outcome_exchange.cancel_obsolete_fetches()
        self.catch_up.handle_round()
        self.inventory.handle_round()
        self.router.handle_round()
        if (now_seconds := self._services.host.get_monotonic_seconds()) >= self._maintenance_due_at_seconds:
            self._maintenance_due_at_seconds = now_seconds + IDLE_ROUND_SECONDS / 2
            self._run_maintenance()

    def _run_maintenance(self) -> None:
        """Each step is a job of its own, so that a defect in one leaves the others running."""
        self._maintenance_count += 1
        chain, count = self.chain, self._maintenance_count
        steps: tuple[Callable[[], None], ...] = (
            self._handle_deadlines,
            self._schedule_deadlines,
            partial(self.confirm_outdated_sessions, self.registry.unfinished.values()),
            lambda: self.backfill.handle_round(chain.list_missing_sessions(), chain.is_active),
            self._update_backfill,
            self.outcome_exchange.fetch_damaged_outcomes,
            partial(self.history_exchange.request_lost_histories, count),
            self.history_exchange.retry_fetches,
            self.outcome_poll.handle_round,
            self.history_scheduler.resume_histories,  # An outcome may have been damaged at the start.
            self._sign_closes_again,
            self._adopt_earlier_results,
        )
        for index, step in enumerate(steps):
            scope = "maintenance", (self._services.roster.roster_id, index)
            self._services.host.job_guard.run_job(step, scope)

    def _schedule_deadlines(self) -> None:
        host = self._services.host
        now_seconds = host.get_unix_seconds()
        deadlines = (record.closes_at for record in self.registry.unfinished.values())
        for closes_at in {
            item for item in deadlines if item and 0 < item - now_seconds < 2 * IDLE_ROUND_SECONDS
        }:
            host.call_later(closes_at - now_seconds, self._handle_deadlines)

    def confirm_outdated_sessions(self, records: Iterable[SessionRecord]) -> None:
        """After a lost disk, only the neighbors know that a session of 0.1.0 preceded the upgrade."""
        for record in records:
            if record.is_outdated and self.catch_up.predates_upgrade(record.session_id):
                record.is_outdated = False
                self.registry.save_record(record)

    def _list_pending_records(self) -> Iterator[SessionRecord]:
        return filterfalse(self.chain.eligibility.may_be_consumed, self.registry.unfinished.values())

    def _update_backfill(self) -> None:
        for item in self.chain.eligibility.checkpoint.consumed_ranges:
            if (
                item.start
                <= self.registry.announcement_counts.get(item.organizer, 0)
                <= item.stop - MIN_SKIPPED_COUNT
            ):
                self.registry.skip_announcements(item.organizer, item.stop)
        self.backfill.check_periods(self._list_pending_records())

    def _handle_deadlines(self) -> None:
        """A due session needs no close, but members with slow clocks follow a close or their neighbors."""
        deadlines, unfinished = self._deadlines, self.registry.unfinished
        for record in self.chain.head.agreement.rules.list_sessions_without_capacity():
            deadlines.restart_open_time(record)
        deadlines.count_readings(self.catch_up.peer_inventories)
        due_ids = deadlines.list_due_ids()
        for record in [unfinished[session_id] for session_id in due_ids]:
            if (
                record.organizer == self._services.own_index
                and record.signed_cancellation is None
                and deadlines.may_sign_close(record)
            ):
                self._run_session_job(record.session_id, partial(self.close_session, record))
        earlier_readings = self._clock_readings
        self._clock_readings = dict.fromkeys(due_ids, True) | dict.fromkeys(
            deadlines.list_set_back_ids(), False
        )
        changed_ids = (
            session_id for session_id, _ in earlier_readings.items() ^ self._clock_readings.items()
        )
        if any(record.signed_close is None for record in filter(None, map(unfinished.get, changed_ids))):
            self.inventory.publish_inventory()
        self.chain.queue_update()

    def _offer_decision(self, peer: int, consensus_id: bytes) -> None:
        if self.chain.is_decided(consensus_id):
            self._services.host.send_frame(peer, encode(Finished(consensus_id)))

    def _notify_listeners(self, record: SessionRecord) -> None:
        self.replication.handle_record_change(record)
        for listener in self.status_listeners:
            listener(record.session_id.hex())

    def _apply_close(self, record: SessionRecord, close: Close) -> None:
        if close.is_cancellation:
            record.signed_cancellation = close
        else:
            record.signed_close, record.is_closed = close, True
        self.registry.save_record(record)
        self.inventory.interrupt_grouping()
        self.chain.queue_update()
        self._services.host.call_when_durable(partial(self._notify_listeners, record))

    def _finish_part(
        self, progress: SessionProgress, part: SessionPart | None, certificate: ResultCertificate
    ) -> None:
        self._run_session_job(progress.session_id, partial(self._store_part, progress, part, certificate))

    def _store_part(
        self, progress: SessionProgress, part: SessionPart | None, certificate: ResultCertificate
    ) -> None:
        roster, record = self._services.roster, self.registry.unfinished.get(progress.session_id)
        if record is None:
            return
        announcement = self.registry.read_announcement(record)
        outcome = Outcome(roster.roster_id, announcement, progress, certificate)
        self._finish_session(record, describe_outcome(roster, outcome), part)

    def _finish_session(
        self, record: SessionRecord, verified: VerifiedOutcome, part: SessionPart | None
    ) -> None:
        """Store the outcome and its history, and settle the differencing lock."""
        services = self._services
        if slot := self.chain.find_slot(record.session_id):
            record.add_observations(slot.observations)
        if verified.outcome is not None:
            record.slot_number = find_slot_number(services.roster, verified.outcome.certificate.consensus_id)
        if verified.refusal is None:
            record.exclusion_reason = verified.find_exclusion_reason(services.roster, services.own_index)
            record.is_counted = record.exclusion_reason is None
        elif verified.refusal == LOST_SESSION_REASON:
            record.may_have_lost_input = self.chain.may_have_lost_input(record)
            record.is_lost_input_current = self.chain.pipeline.entry.reader.is_disk_current(record.session_id)
        self.chain.pipeline.entry.registers.save_withdrawals(record.session_id)
        own_input = self.chain.pipeline.entry.get_input(record.session_id)
        record.is_request_superseded = own_input.is_superseded
        self.registry.finish_session(record, verified.refusal)
        self.outcomes.add_outcome(record, verified)
        self.repair.record_version(record, own_input.certified.digest)
        self.chain.inputs.finish_session(record)  # Before the outcome settles the locks.
        self._settle_outcome(record, verified, part)
        self._deadlines.remove_session(record.session_id)
        self._close_flood.remove_session(record.session_id)
        self.chain.handle_session_finished(record.session_id)
        self._run_when_durable(self._store_finish_time, record.session_id)

    def _run_when_durable(self, job: Callable[[SessionRecord], None], session_id: bytes) -> None:
        """`job` gets the record as it is after the commit, because the disk check may have changed it."""

        def run_job() -> None:
            job(self.registry.read_required_record(session_id))

        self._services.host.call_when_durable(partial(self._run_session_job, session_id, run_job))

    def _settle_outcome(
        self, record: SessionRecord, verified: VerifiedOutcome, part: SessionPart | None
    ) -> None:
        is_counted = verified.is_counted(self._services.own_index)
        self.submissions.locks.settle_lock(record, is_counted, verified.refusal == HALF_OPENED_REASON)
        self.history_scheduler.defer_history(record, verified, part)

    def _store_finish_time(self, record: SessionRecord) -> None:
        record.finished_at = self._services.host.get_unix_seconds()  # Now it includes the outcome's commit.
        self.registry.save_record(record)
        self._run_when_durable(self._publish_finish, record.session_id)

    def _publish_finish(self, record: SessionRecord) -> None:
        services = self._services
        if not self._unannounced_ids:
            services.host.call_later(0.0, self._announce_outcomes)
        self._unannounced_ids.append(record.session_id)
        self.unreported_ids.discard(record.session_id)
        services.counters["refused_sessions" if record.refusal else "completed_sessions"] += 1
        self.outcome_exchange.cancel_fetch(record.session_id)
        self.catch_up.fetch_announcements(record.organizer)
        if record.is_backfilled and not self.chain.is_active:
            self.backfill.continue_batches()
        self._notify_listeners(record)

    def _announce_outcomes(self) -> None:
        session_ids, self._unannounced_ids = self._unannounced_ids, []
        for start in range(0, len(session_ids), MAX_FINISHED_COUNT):
            first_id, *further_ids = session_ids[start : start + MAX_FINISHED_COUNT]
            frame = DeferrableFrame(encode(Finished(first_id, tuple(further_ids))))
            for neighbor in self._services.neighbors:
                self._services.host.send_frame(neighbor, frame)


def _get_stored_close(record: SessionRecord, close: Close) -> Close | None:
    return record.signed_cancellation if close.is_cancellation else record.signed_close
