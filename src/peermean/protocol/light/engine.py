"""A light member under one chain's roster, for the life of one process.

The caller fetches announcements, admissions and outcomes from anywhere, and this engine verifies them.
Requests, locks and the exposure budget are those of a node. Methods raise the classes of `peermean.errors`
for the owner's requests, and ProtocolViolationError for invalid data of a peer.
"""

import operator
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from functools import partial, reduce
from typing import Any, cast

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.chain.admission import AdmissionRequests
from peermean.protocol.chain.inputs import InputQueue
from peermean.protocol.chain.refusals import HALF_OPENED_REASON, LOST_SESSION_REASON
from peermean.protocol.chain.request_status import find_repeat_error
from peermean.protocol.chain.request_waiters import ConfirmationCallback
from peermean.protocol.components.component import FrameHandler
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.frames import BaseFrame, ProbeReply
from peermean.protocol.core.host import Host
from peermean.protocol.core.job_queue import JobQueue
from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS
from peermean.protocol.delivery.fragments import Fragment, Reassembler
from peermean.protocol.delivery.receipts import DeliveryReceipt
from peermean.protocol.delivery.tunnel import Tunnel
from peermean.protocol.instance.session_part import create_plan
from peermean.protocol.light.proofs import AdmissionProof, verify_admission_proof
from peermean.protocol.light.roles import (
    LightEntry,
    LightServices,
    ListedKeyLineage,
    NoWitnesses,
    TunneledHost,
)
from peermean.protocol.liveness.clock import Clock
from peermean.protocol.liveness.failure_detector import FailureDetector
from peermean.protocol.register.versions import Rank
from peermean.protocol.sessions.announcement import Announcement, verify_announcement
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.protocol.sessions.history import HistoryRecord, merge_records
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.request_rules import (
    check_input_structure,
    create_closed_error,
    is_stored_request,
)
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.protocol.status import InputStatus
from peermean.statistics.plan import Plan
from peermean.statistics.repeats.exposure_report import Exposure
from peermean.statistics.submission import Submission


class _SparseRegistry(Registry):
    """It has only the sessions that the owner has used, so each is stored under its ID, as a fork is."""

    def add_session(self, roster: Roster, announcement: Announcement, announced_at: float) -> SessionRecord:
        spec = verify_announcement(roster, announcement)
        self.announcement_counts[announcement.organizer] = announcement.sequence + 1
        record = self.add_announcement(announcement, spec, b"")
        record.announced_at = announced_at
        self.save_record(record)
        return record

    def _record_fork(self, record: SessionRecord) -> None:
        return


class LightEngine:
    """`identity` has the member's newest keys, which open its tunnels. It signs with those in `roster`."""

    def __init__(self, roster: Roster, identity: Identity, host: Host) -> None:
        self.roster = roster
        own_index = roster.get_any_index(identity.name)
        signer = identity.find_identity(roster.all_members[own_index].signing_key)
        self.has_listed_key = signer is not None
        """Without it, the member can only verify outcomes."""
        self._host = host
        self._job_queue = JobQueue()
        issuers = roster.placements[own_index].issuers
        clock = self._clock = Clock(host, issuers, self._handle_round)
        tunnel = Tunnel(roster, identity, host, clock, self._receive_tunneled_frame, self._handle_loss)
        probe_host = cast(Host, TunneledHost(host, tunnel.send_frame))
        unused: Any = None
        self.services = LightServices(
            roster=roster,
            identity=signer or identity,
            host=host,
            clock=clock,
            failure_detector=FailureDetector(probe_host, clock, issuers, lambda peer: None),
            job_queue=self._job_queue,
            relay=unused,
            tunnel=tunnel,
            rollback_detector=cast(Any, NoWitnesses()),
            vote_witnesses=unused,
            counters=Counter(),
            queue_own_frame=self._queue_own_frame,
            lineage=ListedKeyLineage(identity, lambda _: None, [roster]),
        )
        tunnel.on_progress = self.services.failure_detector.record_frame
        self.registry = _SparseRegistry(roster, host)
        self.submissions = SubmissionStore(host, roster)
        self.entry = LightEntry(self.services)
        self.inputs = InputQueue(
            self.services,
            self.registry,
            self.submissions,
            self.entry,
            lambda session_id: self.entry.context.sessions.get(session_id) if self.is_ready else None,
            lambda record: False,
        )
        self.plans: dict[bytes, Plan] = {}
        """Those of the open sessions."""
        self._handlers: dict[type[BaseFrame], FrameHandler] = {
            **self.entry.get_frame_handlers(),
            **self.inputs.counted_versions.get_frame_handlers(),
            DeliveryReceipt: self.services.delivery_tracker.handle_receipt,
            ProbeReply: self._handle_probe_reply,
        }
        self._decoder: msgspec.msgpack.Decoder[BaseFrame] = msgspec.msgpack.Decoder(
            reduce(operator.or_, self._handlers, Fragment)
        )
        self._reassembler = Reassembler(self._handle_loss)
        self._is_clock_running = False
        self._merged_at_round_trips: float | None = None

    def start(self) -> None:
        """Register pending entries again. A queued request continues once its session is opened."""
        self.entry.start()
        self.inputs.start()
        self.inputs.counted_versions.start()
        if self.entry.is_active:
            self._start_clock()

    def receive_frames(self, gateway: int, encoded_frames: Iterable[bytes]) -> None:
        for data in encoded_frames:
            self.services.tunnel.receive_encoded_frame(gateway, data)

    def handle_link_loss(self, gateway: int) -> None:
        """Do nothing: each tunnel repeats its segments through another gateway."""

    def has_jobs(self) -> bool:
        return self._job_queue.has_jobs()

    def run_job(self) -> bool:
        if job := self._job_queue.pop_job():
            job()
        return job is not None

    def add_announcement(self, announcement: Announcement, announced_at: float) -> SessionRecord:
        """`announced_at` is the Unix time of its arrival at the gateways, for `min_period_hours`."""
        record = self.registry.get_record(announcement.compute_session_id(self.roster))
        return record or self.registry.add_session(self.roster, announcement, announced_at)

    def request_admission(self, record: SessionRecord) -> None:
        """Ask for the admission of a session that waits for an earlier one of its topic."""
        self._start_clock()
        AdmissionRequests(self.services, lambda _: True, lambda: None).request_admission(record.session_id)

    def resume_requests(self) -> None:
        """Probe the holders of the stored requests, which then continue or become blocked."""
        self._start_clock()

    def read_register(self, session_id: bytes) -> None:
        """Ask the home shard for the latest request, which `entry.reader` then reports."""
        self._start_clock()
        self.entry.reader.read_register(session_id)

    def open_session(self, record: SessionRecord, proof: AdmissionProof) -> None:
        """Fix the session's terms. With several histories, the caller has confirmed `proof.generations`."""
        admission = verify_admission_proof(self.roster, record.session_id, proof)
        history = merge_records(proof.histories or [HistoryRecord()], admission.format_version)
        plan = self.plans[record.session_id] = create_plan(
            self.roster, self.registry.get_spec(record), history, admission.format_version
        )
        self._start_clock()
        self.entry.open_session(
            AdmittedSession(
                record.session_id,
                admission.slot_number,
                admission.compute_terms_digest(),
                lambda: plan.layout,
            )
        )

    @property
    def is_ready(self) -> bool:
        """Whether the prekeys are known, and the first issuer has answered or has had time to.

        An earlier dealing could take a further issuer for no reason, and each one adds exposure.
        """
        if not self.entry.prekeys.is_merged:
            return False
        now = self._clock.count_round_trips()
        self._merged_at_round_trips = self._merged_at_round_trips or now
        first_issuer = self.services.failure_detector.peers[self.services.neighbors[0]]
        return first_issuer.is_connected or now - self._merged_at_round_trips > DOWN_ROUND_TRIPS

    def check_input(
        self,
        record: SessionRecord,
        submission: Submission,
        allow_repeat: bool,
        standing: StandingRequest | None = None,
    ) -> Exposure | None:
        """Raise what `submit_input` would, and store nothing."""
        spec = self.registry.get_spec(record)
        _check_unfinished(record)
        check_input_structure(spec, submission, is_automatic=standing is not None)
        return self.submissions.save_submission(record, spec, submission, allow_repeat, True, standing)

    def submit_input(
        self,
        record: SessionRecord,
        submission: Submission,
        allow_repeat: bool,
        on_done: ConfirmationCallback | None,
        standing: StandingRequest | None = None,
        file_name: str | None = None,
    ) -> Exposure | None:
        """Queue an input, which is written once its session is opened. See `InputQueue.add_callback`."""
        self.check_input(record, submission, allow_repeat, standing)
        spec = self.registry.get_spec(record)
        allows_repeat, rank = (
            allow_repeat and spec.mode == "exact",
            Rank.STANDING if standing else Rank.MANUAL,
        )
        is_stored = standing is None and self.inputs.is_queued(record, submission, allows_repeat)
        save = partial(
            self.submissions.save_submission, record, spec, submission, allow_repeat, is_stored, standing
        )
        exposure = self.inputs.add_request(record, save, rank, allows_repeat, file_name)
        self._await_request(record, True, on_done)
        return exposure

    def withdraw_input(self, record: SessionRecord, on_done: ConfirmationCallback | None) -> None:
        _check_unfinished(record)
        withdraw = partial(self.submissions.withdraw_submission, record)
        self.inputs.add_request(record, withdraw, Rank.MANUAL)
        self._await_request(record, False, on_done)

    def check_repeat(self, record: SessionRecord, submission: Submission | None) -> None:
        """Raise unless the closed session has `submission`, or for None a withdrawal."""
        if not is_stored_request(self.submissions, record, submission):
            raise create_closed_error(record)
        if error := find_repeat_error(record, self.get_input_status(record)):
            raise error

    def is_resolving(self, session_id: bytes) -> bool:
        """Return whether the holders have yet to tell which version the result counts, and keep asking."""
        if is_resolving := self.inputs.counted_versions.is_resolving(session_id):
            self._start_clock()
        return is_resolving

    def get_input_status(self, record: SessionRecord) -> InputStatus:
        """Return what this disk knows."""
        if record.finished_at is not None:
            return "committed" if record.is_counted else "none"
        if not self.inputs.is_settled(record.session_id):
            return "pending"
        return self.entry.reader.get_input_state(record.session_id).value

    def add_outcome(
        self, record: SessionRecord, outcome: bytes, may_be_outdated: bool = False, status: str | None = None
    ) -> None:
        """Verify `outcome`, and settle the locks and the exposure of the session, once.

        With `may_be_outdated`, another copy of the store may have replaced the stored request.
        `status` is the final one on which the gateways agree. After a joint restore, a cheater may have a
        valid result of a session that the others have forgotten and refused.
        """
        verified, own_index = verify_outcome(self.roster, outcome), self.services.own_index
        if verified.session_id != record.session_id:
            raise ProtocolViolationError("the outcome belongs to another session")
        if status not in (None, "done" if verified.refusal is None else "refused"):
            raise ProtocolViolationError(f"the outcome contradicts the session's status {status}")
        if record.finished_at is not None:
            return
        if verified.refusal is None:
            record.exclusion_reason = verified.find_exclusion_reason(self.roster, own_index)
            record.is_counted = record.exclusion_reason is None
        self._finish_session(record, verified.refusal, may_be_outdated)

    def finish_lost_session(self, record: SessionRecord) -> None:
        """Release the lock of a session that no node knows. It may have had a result, so it stays charged."""
        is_charged = self.submissions.locks.get_lock(record).charge is not None
        self._finish_session(record, LOST_SESSION_REASON, may_be_outdated=False)
        if is_charged:
            self.submissions.exposure.record_lost_contribution(record.topic, record.closes_at)

    def _finish_session(self, record: SessionRecord, refusal: str | None, may_be_outdated: bool) -> None:
        self.registry.finish_session(record, refusal)
        self.inputs.finish_session(record, may_be_outdated)
        self.submissions.locks.settle_lock(record, bool(record.is_counted), refusal == HALF_OPENED_REASON)
        self.entry.finish_session(record.session_id)

    def _await_request(
        self, record: SessionRecord, has_input: bool, on_done: ConfirmationCallback | None
    ) -> None:
        self._start_clock()
        record.has_input = has_input
        self.registry.save_record(record)
        if on_done:
            self.inputs.add_callback(record.session_id, on_done)

    def _start_clock(self) -> None:
        if not self._is_clock_running:
            self._is_clock_running = True
            self._clock.start()
            self._clock.set_active(True)

    def _queue_own_frame(self, frame: BaseFrame) -> None:
        self._job_queue.add_job(0, partial(self._handlers[type(frame)], self.services.own_index, frame))

    def _receive_tunneled_frame(self, source: int, data: bytes) -> None:
        self.services.failure_detector.record_frame(source)
        with suppress(ProtocolViolationError):
            frame = decode_peer_data(data, self._decoder, "frame")
            if isinstance(frame, Fragment) and (assembled := self._reassembler.add_fragment(source, frame)):
                frame = decode_peer_data(assembled, self._decoder, "frame")
            if not isinstance(frame, Fragment):
                self._handlers[type(frame)](source, frame)

    def _handle_probe_reply(self, peer: int, reply: ProbeReply) -> None:
        self.services.failure_detector.handle_probe(peer, reply)

    def _handle_loss(self, peer: int) -> None:
        self.services.failure_detector.record_link_loss(peer)
        self._reassembler.discard_fragments(peer)
        self.services.delivery_tracker.handle_link_loss(peer)
        self.entry.handle_link_loss(peer)

    def _handle_round(self) -> None:
        self.services.tunnel.handle_round()
        self.entry.handle_round()
        self.inputs.handle_round()
        self.services.failure_detector.handle_round()


def _check_unfinished(record: SessionRecord) -> None:
    if record.finished_at is not None:
        raise create_closed_error(record)
