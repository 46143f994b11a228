"""One member under one roster: the entry point for frames from peers and requests from the owner."""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.errors import ConflictError, ForbiddenError, LimitExceededError, NotFoundError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core import frames
from peermean.protocol.core.host import Host
from peermean.protocol.core.job_queue import JobQueue
from peermean.protocol.core.step import PeerMemory, ProtocolViolationError
from peermean.protocol.delivery.relay import Relay
from peermean.protocol.engine.instance_pool import SessionPool
from peermean.protocol.engine.progress import describe_session
from peermean.protocol.engine.repair import StoreRepair, reset_unrepairable_store
from peermean.protocol.instance.context import Services
from peermean.protocol.instance.state_machine import Session
from peermean.protocol.liveness.clock import LogicalClock
from peermean.protocol.liveness.rollback_detector import Witness
from peermean.protocol.sessions.announcement import Announcement, compute_close_statement, sign_announcement
from peermean.protocol.sessions.catch_up import CatchUp
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.protocol.sessions.registry import MAX_UNFINISHED_SESSIONS, Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.protocol.status import SessionStatus
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.submission import Submission, validate_submission
from peermean.statistics.validation import validate_spec

STORAGE_CHECK_ROUNDS = 4
"""How long the disk check waits for neighbors that still have their records."""
_NOT_READY_MESSAGE = "this node has not caught up with its neighbors since it started; retry"


class Engine:
    session_class = Session

    def __init__(self, roster: Roster, identity: Identity, host: Host) -> None:
        self.accepts_announcements = True
        self.counters: Counter[str] = Counter()
        self._roster = roster
        self._identity = identity
        self._host = host
        self._own_index = roster.get_index(identity.name)
        self._neighbors = roster.neighbors[self._own_index]
        self._status_listeners: list[Callable[[str], None]] = []
        self._unsynchronized_neighbors = set(self._neighbors)
        self._is_caught_up = False
        reset_unrepairable_store(host)
        memory = PeerMemory()
        job_queue = self._job_queue = JobQueue(host)
        clock = self._clock = LogicalClock(
            host,
            self._neighbors,
            memory.late_members,
            job_queue.get_backlog_seconds,
            self._handle_round,
            self._handle_peer_change,
        )
        self._relay = Relay(roster, identity, host, clock, memory)
        self._witness = Witness(roster, identity, host, job_queue, self._handle_storage_checked)
        self._services = Services(
            roster, identity, host, clock, job_queue, self._relay, self._witness, memory, self.counters
        )
        self._registry = Registry(roster, host)
        self._unreported_ids = set(self._registry.unfinished)
        """Sessions whose outcome is not durable yet."""
        self._submissions = SubmissionStore(host)
        self._repair = StoreRepair(roster, self._neighbors, host, self._registry, self._witness)
        self._catch_up = CatchUp(roster, self._neighbors, host, clock, self._registry, self._add_announcement)
        self._pool = SessionPool(
            self._services,
            self._registry,
            self._submissions,
            self.session_class,
            self._handle_finished_session,
        )
        self._control_handlers: dict[type, Callable[[int, Any], None]] = {
            frames.Probe: self._handle_probe,
            frames.ProbeReply: self._handle_probe,
            frames.LoadReport: self._handle_probe,
            frames.Close: self._handle_close,
            frames.Finished: self._handle_finished,
            frames.OutcomeRequest: self._catch_up.handle_outcome_request,
            frames.OutcomeReply: self._handle_outcome_reply,
            frames.Inventory: self._catch_up.handle_inventory,
            frames.AnnouncementRequest: self._catch_up.handle_announcement_request,
            frames.AnnouncementReply: self._catch_up.handle_announcement_reply,
            frames.ForkRequest: self._catch_up.handle_fork_request,
            frames.RouteUpdate: self._relay.handle_route_update,
            frames.WitnessStore: self._witness.handle_store,
            frames.WitnessAcknowledgement: self._witness.handle_acknowledgement,
            frames.WitnessQuery: self._witness.handle_query,
            frames.WitnessAnswer: self._witness.handle_answer,
        }

    # Calls from the host

    def start(self) -> None:
        self._registry.erase_stale_scratch()
        self._repair.start()
        self._clock.start()
        for record in list(self._registry.unfinished.values()):
            if record.close_signature is not None:
                self._pool.add_closed_session(record)

    def receive_frames(self, peer: int, encoded_frames: Iterable[bytes]) -> None:
        """Handle every frame, even if an earlier one raises an exception: none would be resent."""
        self._clock.record_frame(peer)
        failure = None
        for data in encoded_frames:
            try:
                frame: Any = frames.decode_frame(data)
                handler = self._control_handlers.get(type(frame))
                if handler is not None:
                    handler(peer, frame)
                elif type(frame) is not frames.Relayed:
                    self._pool.handle_frame(peer, frame, len(data))
                elif self._relay.handle_frame(peer, frame):
                    self._pool.handle_frame(frame.source, frame, len(data))
            except ProtocolViolationError:
                self.counters["protocol_violations"] += 1
            except Exception as error:
                failure = error
        if failure is not None:
            raise failure

    def handle_link_loss(self, peer: int) -> None:
        self._clock.record_link_loss(peer)
        self._pool.handle_link_loss(peer)
        if peer in self._neighbors:
            self._unsynchronized_neighbors.add(peer)

    @property
    def running_session_count(self) -> int:
        return len(self._pool.sessions)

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

    # Requests from the owner

    @property
    def is_ready(self) -> bool:
        """Whether the disk has been checked against the neighbors, and the announcements are current."""
        self._is_caught_up = self._is_caught_up or self._has_all_announcements()
        return self._witness.is_ready and self._is_caught_up

    @property
    def is_storage_intact(self) -> bool:
        return self._witness.is_storage_intact

    def add_status_listener(self, listener: Callable[[str], None]) -> None:
        """Call `listener` with a session's ID when it is announced, closed or finished."""
        self._status_listeners.append(listener)

    def announce_session(self, spec: SessionSpec, on_done: Callable[[str], None]) -> None:
        """Announce `spec`, unless it already has a session that is not refused, and report the ID."""
        if self._own_index not in self._roster.organizers:
            raise ForbiddenError(f"{self._identity.name} is not an organizer in the roster")
        validate_spec(spec, self._roster.member_count)
        encoded_spec = encode_spec(spec)
        session_id = self._host.read(_get_spec_key(encoded_spec))
        record = self._registry.get_record(session_id) if session_id else None
        if record is None or record.refusal is not None:
            self._check_announcement_allowed()
            sequence = self._registry.announcement_counts.get(self._own_index, 0)
            announcement = sign_announcement(self._roster, self._identity, sequence, encoded_spec)
            record = self._add_announcement(announcement, spec)
        self._host.call_when_durable(partial(on_done, record.session_id.hex()))

    def submit_input(
        self, session_id: str, submission: Submission, allow_repeat: bool, is_dry_run: bool = False
    ) -> None:
        record = self._find_record(session_id)
        self._check_submission_allowed(record)
        if record.close_signature is not None or record.finished_at is not None:
            stored = self._submissions.read_submission(record)
            if stored is not None and stored.to_bytes() == submission.to_bytes():
                return
            raise ConflictError(f"session {session_id} is closed, so its input can no longer change")
        spec = self.get_spec(session_id)
        validate_submission(spec, submission)
        if is_dry_run:
            self._submissions.check_locks(record, spec, submission, allow_repeat)
            return
        self._submissions.save_submission(record, spec, submission, allow_repeat)
        record.has_input = True
        self._registry.save_record(record)

    def close_session(self, session_id: str) -> None:
        record = self._find_record(session_id)
        if record.organizer != self._own_index:
            organizer_name = self._roster.members[record.organizer].name
            raise ForbiddenError(f"only the organizer {organizer_name} can close session {session_id}")
        if record.close_signature is None and record.finished_at is None:
            self._apply_close(record, self._identity.sign(compute_close_statement(record.session_id)))

    def get_spec(self, session_id: str) -> SessionSpec:
        return self._registry.get_spec(self._find_record(session_id))

    def get_submission(self, session_id: str) -> Submission | None:
        return self._submissions.read_submission(self._find_record(session_id))

    def get_status(self, session_id: str) -> SessionStatus:
        return self._describe_record(self._find_record(session_id))

    def list_sessions(self) -> list[SessionStatus]:
        return [self._describe_record(record) for record in self._registry.list_records()]

    def get_outcome(self, session_id: str) -> bytes:
        record = self._find_record(session_id)
        self._repair.check_outcome_available(record)
        outcome = self._registry.read_outcome(record.session_id)
        if outcome is None or record.session_id in self._unreported_ids:
            raise ConflictError(
                f"session {session_id} is {self._describe_record(record).status}, and has no result yet"
            )
        return outcome

    def get_neighbor_health(self) -> dict[int, str]:
        """Return `up`, `down`, `late` or `distrusted` for each neighbor."""
        memory = self._services.memory
        health = dict.fromkeys(self._neighbors, "up")
        for neighbor in self._neighbors:
            if self._clock.is_unreachable(neighbor):
                health[neighbor] = "down"
            elif neighbor in memory.distrusted_members:
                health[neighbor] = "distrusted"
            elif neighbor in memory.late_members:
                health[neighbor] = "late"
        return health

    def _find_record(self, session_id: str) -> SessionRecord:
        try:
            record = self._registry.get_record(bytes.fromhex(session_id))
        except ValueError:
            record = None
        if record is None:
            raise NotFoundError(f"session {session_id[:80]!r} is not known to this node")
        return record

    def _describe_record(self, record: SessionRecord) -> SessionStatus:
        session = self._pool.sessions.get(record.session_id)
        is_outcome_durable = record.session_id not in self._unreported_ids
        status = describe_session(self._services, record, session, is_outcome_durable)
        return self._repair.annotate_status(record, status)

    def _check_submission_allowed(self, record: SessionRecord) -> None:
        """On an old disk, a session can look open although it has counted an earlier input."""
        if not self.is_ready:
            raise UnavailableError(_NOT_READY_MESSAGE)
        if self._witness.may_have_forgotten(record.organizer, record.sequence):
            raise ConflictError(
                f"this node lost data after it may have joined session {record.session_id.hex()}, "
                "so it accepts no input for it"
            )

    def _check_announcement_allowed(self) -> None:
        if not self.accepts_announcements:
            raise ConflictError(f"roster version {self._roster.version} is superseded")
        if not self._witness.is_ready or not self._catch_up.has_all_announcements(self._own_index):
            raise UnavailableError(_NOT_READY_MESSAGE)
        if not self._registry.has_room(self._own_index):
            raise LimitExceededError(
                f"this organizer already has {MAX_UNFINISHED_SESSIONS} unfinished sessions"
            )

    # Events

    def _has_all_announcements(self) -> bool:
        return all(map(self._catch_up.has_all_announcements, self._roster.organizers))

    def _notify_listeners(self, record: SessionRecord) -> None:
        for listener in self._status_listeners:
            listener(record.session_id.hex())

    def _add_announcement(self, announcement: Announcement, spec: SessionSpec) -> SessionRecord:
        record = self._registry.add_announcement(announcement, spec)
        self._unreported_ids.add(record.session_id)
        if record.organizer == self._own_index:
            self._host.write(_get_spec_key(announcement.encoded_spec), record.session_id)
        self._lock_if_forgotten(record)
        self._catch_up.publish_inventory()
        self._pool.handle_announcement(record.session_id)
        self._notify_listeners(record)
        return record

    def _lock_if_forgotten(self, record: SessionRecord) -> None:
        if self._witness.may_have_forgotten(record.organizer, record.sequence):
            self._submissions.restore_lock(record)

    def _apply_close(self, record: SessionRecord, signature: bytes) -> None:
        record.close_signature = signature
        self._registry.save_record(record)
        self._pool.add_closed_session(record)
        self._notify_listeners(record)

    def _handle_close(self, peer: int, frame: frames.Close) -> None:
        record = self._registry.unfinished.get(frame.session_id)
        if record is None:
            self._pool.handle_unexpected_frame(peer, frame.session_id)
        elif record.close_signature is None:
            signing_key = self._roster.members[record.organizer].signing_key
            if not verify_signature(signing_key, compute_close_statement(record.session_id), frame.signature):
                raise ProtocolViolationError("the close is not signed by the organizer")
            self._apply_close(record, frame.signature)

    def _handle_finished(self, peer: int, frame: frames.Finished) -> None:
        self._catch_up.handle_finished(peer, frame, is_running=frame.session_id in self._pool.sessions)

    def _handle_outcome_reply(self, peer: int, frame: frames.OutcomeReply) -> None:
        self._repair.handle_outcome_reply(peer, frame)
        record = self._registry.unfinished.get(frame.session_id)
        if record is not None and self._catch_up.accept_outcome_reply(peer, frame):
            verified = verify_outcome(self._roster, frame.outcome)
            if verified.session_id != record.session_id:
                raise ProtocolViolationError("the outcome belongs to another session")
            self.counters["fetched_outcomes"] += 1
            self._pool.finish_session(record, verified.outcome, verified.manifest)

    def _handle_finished_session(self, record: SessionRecord) -> None:
        self._unreported_ids.discard(record.session_id)
        self.counters["refused_sessions" if record.refusal else "completed_sessions"] += 1
        self._catch_up.handle_session_finished(record.session_id, record.organizer)
        self._notify_listeners(record)

    def _handle_probe(self, peer: int, frame: frames.ProbeFrame) -> None:
        if self._clock.handle_probe(peer, frame):
            self.handle_link_loss(peer)
            self._clock.record_frame(peer)

    def _handle_peer_change(self, peer: int) -> None:
        state = self._clock.peers[peer]
        if state.is_suspected:
            self.counters["peers_marked_down" if state.is_down else "peers_suspected"] += 1
            if state.is_down and peer in self._neighbors:
                self._unsynchronized_neighbors.add(peer)  # It gets no inventories until it returns.
        elif peer in self._unsynchronized_neighbors:
            self._unsynchronized_neighbors.remove(peer)
            self._witness.handle_link_restored(peer)
            self._relay.send_route_update(peer)
            self._catch_up.send_inventory(peer)
        self._pool.handle_peer_change(peer)

    def _handle_storage_checked(self) -> None:
        for record in self._registry.unfinished.values():
            self._lock_if_forgotten(record)
        self._pool.handle_storage_checked()

    def _handle_round(self) -> None:
        is_check_overdue = not self._witness.is_ready and self._clock.round_count > STORAGE_CHECK_ROUNDS
        if is_check_overdue and self._has_all_announcements():
            counts = self._registry.announcement_counts
            self._witness.abandon_check({organizer: count - 1 for organizer, count in counts.items()})
        if self._own_index in self._roster.organizers:
            self._close_due_sessions()
        self._relay.handle_round()
        if not self._pool.sessions and self._clock.round_count > STORAGE_CHECK_ROUNDS:
            self._relay.derive_keys()
        self._catch_up.handle_round()
        self._repair.handle_round()
        self._pool.handle_round()
        self._clock.set_active(bool(self._pool.sessions) or self._catch_up.is_fetching)

    def _close_due_sessions(self) -> None:
        now_seconds = self._host.get_unix_seconds()
        for record in list(self._registry.unfinished.values()):
            is_due = record.closes_at is not None and record.closes_at <= now_seconds
            if is_due and record.organizer == self._own_index:
                self.close_session(record.session_id.hex())


def _get_spec_key(encoded_spec: bytes) -> str:
    return f"announced-spec/{compute_digest('specification', encoded_spec).hex()}"
