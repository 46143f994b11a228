"""The sessions that one member is running: admission, the routing of their frames, and their end."""

import itertools
from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial

from peermean.protocol.core.frames import Close, Finished, Relayed, Resend, SessionFrame, encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.context import Services
from peermean.protocol.instance.state_machine import Session
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.sessions.outcome import Outcome
from peermean.protocol.sessions.registry import Registry, SessionRecord, get_scratch_prefix
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.layout import build_layout
from peermean.statistics.spec import decode_encoded_spec

MAX_RUNNING_SESSIONS = 64
SLOT_SECONDS = 120.0
"""A session that stays in one phase for this long no longer counts toward `MAX_RUNNING_SESSIONS`."""
COLLECTOR_PRIORITY = -1
LINGER_TICKS = 3
"""How long a finished session keeps serving, so that slower neighbors need not fetch the whole outcome."""
MAX_QUEUED_BYTES_PER_PEER = 64 * 2**20
QUEUED_FRAME_OVERHEAD_BYTES = 512
MAX_REMEMBERED_SESSIONS_PER_PEER = 1024
MAX_FRAMES_PER_JOB = 16
SESSIONS_PER_PRIORITY = 8
"""They advance together, and so share commits, packets and signatures (journal/speed-contribution.md)."""

_Inbox = deque[tuple[int, SessionFrame | Relayed, int]]
"""Sender, frame, and the size that is charged to the sender's quota."""


class SessionPool:
    def __init__(
        self,
        services: Services,
        registry: Registry,
        submissions: SubmissionStore,
        session_class: type[Session],
        on_finished: Callable[[SessionRecord], None],
    ) -> None:
        self.sessions: dict[bytes, Session] = {}
        self._services = services
        self._registry = registry
        self._submissions = submissions
        self._session_class = session_class
        self._on_finished = on_finished
        self._own_index = services.roster.get_index(services.identity.name)
        self._neighbors = services.roster.neighbors[self._own_index]
        self._priorities = (number // SESSIONS_PER_PRIORITY for number in itertools.count())
        self._waiting: dict[bytes, SessionRecord] = {}
        self._awaiting_storage_check: list[Session] = []
        self._queued_bytes: defaultdict[int, int] = defaultdict(int)
        self._inboxes: dict[int, _Inbox] = {}
        """Per priority, the frames of the newest queued job."""
        self._dropped: defaultdict[int, dict[bytes, None]] = defaultdict(dict)
        """Per peer, the sessions of which a frame was dropped, oldest first."""
        self._notified: defaultdict[int, dict[bytes, None]] = defaultdict(dict)
        """Per peer, the sessions that it was told are finished."""

    def add_closed_session(self, record: SessionRecord) -> None:
        self._waiting[record.session_id] = record
        self._admit_sessions()

    def handle_frame(self, sender: int, frame: SessionFrame | Relayed, size: int) -> None:
        session_id = frame.session_id
        session = self.sessions.get(session_id)
        if session is not None and self._queued_bytes[sender] < MAX_QUEUED_BYTES_PER_PEER:
            size += QUEUED_FRAME_OVERHEAD_BYTES
            self._queued_bytes[sender] += size
            # Every member waits for a collector, so its reports and votes precede older sessions' work.
            priority = COLLECTOR_PRIORITY if type(frame) is Relayed else session.context.priority
            inbox = self._inboxes.get(priority)
            if not inbox or len(inbox) == MAX_FRAMES_PER_JOB:
                inbox = self._inboxes[priority] = deque()
                self._queue_inbox(priority, inbox)
            inbox.append((sender, frame, size))
        elif not isinstance(frame, Relayed):
            self.handle_unexpected_frame(sender, session_id)

    def handle_unexpected_frame(self, peer: int, session_id: bytes) -> None:
        """Tell `peer` that the session is finished, or arrange to ask for a resend once it runs."""
        if len(session_id) != len(self._services.roster.roster_id):
            raise ProtocolViolationError(f"a session ID has {len(session_id)} bytes")
        if session_id in self._notified[peer] or session_id in self._dropped[peer]:
            return
        record = self._registry.get_record(session_id)
        if record is not None and record.finished_at is not None:
            self._notify_finished(peer, session_id)
        else:
            _record_session_id(self._dropped[peer], session_id)

    def handle_announcement(self, session_id: bytes) -> None:
        """Ask for the frames, such as the close, that arrived before the announcement."""
        for peer, session_ids in self._dropped.items():
            if session_id in session_ids:
                del session_ids[session_id]
                self._services.host.send_frame(peer, encode(Resend(session_id)))

    def handle_link_loss(self, peer: int) -> None:
        self._notified.pop(peer, None)
        for session in self.sessions.values():
            session.context.outbox.rewind(peer)

    def handle_peer_change(self, peer: int) -> None:
        for session in self.sessions.values():
            session.handle_peer_change(peer)

    def handle_storage_checked(self) -> None:
        sessions, self._awaiting_storage_check = self._awaiting_storage_check, []
        for session in sessions:
            session.context.call_soon(partial(self._contribute, session))

    def handle_round(self) -> None:
        clock = self._services.clock
        for session in list(self.sessions.values()):
            context = session.context
            if session.record.finished_at is not None and context.alive_until_ticks < clock.now_ticks:
                self._end_session(session)
                continue
            for peer in context.watched_peers:
                clock.watch_peer(peer)
            for peer in context.outbox.list_waiting_peers():
                clock.watch_peer(peer)
                context.outbox.flush(peer)
        self._request_resends()
        self._admit_sessions()

    def finish_session(self, record: SessionRecord, outcome: Outcome, manifest: Manifest) -> None:
        """Store the outcome, settle the differencing lock, and tell the neighbors."""
        if record.finished_at is not None:
            return
        self._registry.finish_session(record, encode(outcome), manifest.refusal)
        if manifest.refusal is None and self._own_index in manifest.counted:
            self._submissions.restore_lock(record)
        else:
            self._submissions.release_lock(record)
        self._waiting.pop(record.session_id, None)
        session = self.sessions.get(record.session_id)
        if session is None:
            self._services.host.delete_prefix(get_scratch_prefix(record.session_id))
        else:
            session.context.extend_lifetime(LINGER_TICKS)
        self._services.job_queue.call_when_durable(partial(self._publish_finish, record))
        self._admit_sessions()

    def _publish_finish(self, record: SessionRecord) -> None:
        record.finished_at = self._services.host.get_unix_seconds()  # Now it includes the commit.
        self._registry.save_record(record)
        for neighbor in self._neighbors:
            self._notify_finished(neighbor, record.session_id)
        self._on_finished(record)

    def _notify_finished(self, peer: int, session_id: bytes) -> None:
        _record_session_id(self._notified[peer], session_id)
        self._services.host.send_frame(peer, encode(Finished(session_id)))

    def _end_session(self, session: Session) -> None:
        del self.sessions[session.record.session_id]
        if session in self._awaiting_storage_check:
            self._awaiting_storage_check.remove(session)
        self._registry.save_record(session.record)  # It may have gained observations.
        self._inboxes.pop(session.context.priority, None)
        session.end()
        self._services.counters["ended_sessions"] += 1

    def _queue_inbox(self, priority: int, inbox: _Inbox) -> None:
        self._services.job_queue.add_job(priority, partial(self._deliver_frames, priority, inbox))

    def _deliver_frames(self, priority: int, inbox: _Inbox) -> None:
        while inbox:
            sender, frame, size = inbox.popleft()
            self._queued_bytes[sender] -= size
            session = self.sessions.get(frame.session_id)
            if session is None:
                continue
            try:
                session.handle_frame(sender, frame)
            except ProtocolViolationError as error:
                self._services.counters["protocol_violations"] += 1
                session.context.record_observation(sender, str(error))
            except Exception:
                self._queue_inbox(priority, inbox)  # A defect in one handler must not drop the other frames.
                raise

    def _request_resends(self) -> None:
        for peer, session_ids in list(self._dropped.items()):
            if self._queued_bytes[peer] < MAX_QUEUED_BYTES_PER_PEER // 2:
                for session_id in [session_id for session_id in session_ids if session_id in self.sessions]:
                    del session_ids[session_id]
                    self.sessions[session_id].context.outbox.send(peer, Resend, encode(Resend(session_id)))
            if not session_ids:
                del self._dropped[peer]

    def _admit_sessions(self) -> None:
        if not self._waiting:
            return
        cutoff_seconds = self._services.host.get_unix_seconds() - SLOT_SECONDS
        running_count = sum(
            session.record.finished_at is None and session.phase_started_at_seconds > cutoff_seconds
            for session in self.sessions.values()
        )
        # Every member admits in the same order, so that all work on the same sessions.
        records = sorted(self._waiting.values(), key=lambda record: (record.sequence, record.organizer))
        for record in records[: max(MAX_RUNNING_SESSIONS - running_count, 0)]:
            del self._waiting[record.session_id]
            self._start_session(record)
        self._request_resends()

    def _start_session(self, record: SessionRecord) -> None:
        services, roster = self._services, self._services.roster
        announcement = self._registry.read_announcement(record)
        spec = decode_encoded_spec(announcement.encoded_spec)
        session = self.sessions[record.session_id] = self._session_class(
            services,
            record,
            announcement,
            build_layout(spec, roster.member_count, roster.policy.contributor_threshold),
            next(self._priorities),
            partial(self.finish_session, record),
        )
        services.clock.set_active(True)
        assert record.close_signature is not None
        close_frame = encode(Close(record.session_id, record.close_signature))
        session.context.outbox.multicast(self._neighbors, Close, close_frame)
        session.context.call_soon(session.start)
        if record.has_started:
            session.context.call_soon(session.resume_without_contributing)
        elif services.witness.is_ready:
            session.context.call_soon(partial(self._contribute, session))
        else:
            self._awaiting_storage_check.append(session)

    def _contribute(self, session: Session) -> None:
        record = session.record
        record.has_started = True
        self._registry.save_record(record)
        if self._services.witness.may_have_forgotten(record.organizer, record.sequence):
            session.resume_without_contributing()
            return
        conflict = self._submissions.find_late_conflict(record)
        if conflict is not None:
            description = f"withheld its submission, because session {conflict} has the same topic and period"
            session.context.record_observation(self._own_index, description)
        session.contribute(None if conflict else self._submissions.read_submission(record))


def _record_session_id(session_ids: dict[bytes, None], session_id: bytes) -> None:
    session_ids[session_id] = None
    if len(session_ids) > MAX_REMEMBERED_SESSIONS_PER_PEER:
        del session_ids[next(iter(session_ids))]
