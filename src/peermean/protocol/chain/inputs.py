"""The queue of this member's submissions and withdrawals, from the owner's request to the write quorum.

A request changes the stored submission, its locks and its exposure at once, so that concurrent requests see
them. The queue then drives it until it commits, a later one replaces it, or its session closes, also across
restarts. A caller only waits for it, and stops waiting if it is blocked (`request_delays`). A savepoint
undoes a request that can no longer count. If the close interrupts a registration, the outcome gives the
verdict, and `counted_versions` settles the stored input. A withdrawal releases its locks only when it is
committed.

A session has at most one request. A later one takes its callers over, and its commit also acknowledges the
earlier one, as a write that was replaced at once. A repeat joins a request that has no certificate yet. After
the certificate it registers the same entry again, because the holders' earlier acknowledgements may precede a
request of another copy.

A manual request is *attended* until it is first blocked, or its process ends or sleeps. Until then it
replaces whatever another disk has written. Afterwards that may be a later request, so it replaces only what
it has seen before (`entry.replacement_check`).
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import filterfalse
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from peermean.crypto.circuit import Witness
from peermean.crypto.hashing import compute_digest
from peermean.protocol.chain.admission import find_awaited_session
from peermean.protocol.chain.counted_versions import MAX_CANDIDATE_COUNT, Candidates, CountedVersions
from peermean.protocol.chain.request_delays import ADMISSION_REASON, Delay, RequestDelays
from peermean.protocol.chain.request_status import create_error, describe_request
from peermean.protocol.chain.request_waiters import ConfirmationCallback, RequestWaiters
from peermean.protocol.chain.transitions import (
    REQUEST_TRANSITIONS,
    RequestEvent,
    RequestStage,
    get_next_stage,
)
from peermean.protocol.components.component import Component
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.frames import encode
from peermean.protocol.core.input_secrets import derive_input_secrets
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS, INPUT_CALL_SECONDS, MAX_LAG_SECONDS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.liveness.clock import TIMER_PRECISION_SECONDS
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import NO_VERSION, Rank, Version
from peermean.protocol.register.writer import InputState
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import OwnerRequest, Registry, SessionRecord
from peermean.protocol.sessions.submissions import Savepoint, SubmissionStore
from peermean.protocol.status import RequestKind, RequestStatus
from peermean.statistics.submission import Submission

AUTOMATIC_RETRY_SECONDS = 3 * INPUT_CALL_SECONDS
"""After an automatic call has failed, further ones get its error for this long."""
BACKLOG_SECONDS = 3 * IDLE_ROUND_SECONDS
"""A request that waits longer shows an overload. Entries then precede closes."""
MAX_WAITING_SESSION_COUNT = 12
"""Those that lack their admission, own entry or lane masks. An entry's duration shows only a part of that."""
REQUEST_PREFIX = "input-request/"
_WITHDRAWAL_DIGEST = compute_digest("withdrawal")
_Result = TypeVar("_Result")


class _Request(msgspec.Struct, array_like=True):
    stage: RequestStage = RequestStage.SETTLED
    rank: Rank = Rank.MANUAL
    allows_repeat: bool = False
    base_version: Version = NO_VERSION
    """The latest certified version before the request. Only a later one can make the request count."""
    savepoint: Savepoint | None = None
    """The stored input of `base_version`. None if the disk may not have described that."""
    is_ambiguous: bool = False
    """Whether the session can count another input than the stored one while that is not committed."""
    is_savepoint_ambiguous: bool = False
    earlier_inputs: Candidates = {}
    """The latest committed input and the pending ones after it, up to `base_version`."""
    replaceable_version: Version = NO_VERSION
    """The highest version of another disk that was known while the request was attended."""

    def list_replaced_inputs(self) -> list[Savepoint]:
        """Return those that can count until the request is committed."""
        return [item for item in (*self.earlier_inputs.values(), self.savepoint) if item and item.has_input]

    def retain_savepoint(self) -> None:
        """Call it once a later version than `base_version` can count. One candidate remains for that."""
        if self.savepoint and self.savepoint.has_input:
            self.earlier_inputs[self.base_version.digest] = self.savepoint
        if len(self.earlier_inputs) == MAX_CANDIDATE_COUNT:
            del self.earlier_inputs[list(self.earlier_inputs)[1]]


@dataclass
class _Call:
    """A request that this process drives."""

    end: Callback = lambda: None
    requested_at_seconds: float = -math.inf
    """When it was last made, on the clock. It is not finite if an earlier process has stored it."""
    answerable_at_seconds: float = -math.inf
    """The monotonic time from which its callers are told that it is blocked."""
    attended_until: float = -math.inf
    """In Unix seconds, which also pass while the computer sleeps. Each round extends it."""
    is_resumed: bool = False
    """Whether an earlier process has stored it. Another copy of the disk may then have sent it too."""


class InputQueue(Component):
    """`find_session` returns a session once it is open in `entry`."""

    def __init__(
        self,
        services: Services,
        registry: Registry,
        submissions: SubmissionStore,
        entry: EntryComponent,
        find_session: Callable[[bytes], AdmittedSession | None],
        may_count_lost_input: Callable[[SessionRecord], bool],
    ) -> None:
        super().__init__(services)
        self._host = services.host
        self._registry = registry
        self._submissions = submissions
        self._entry = entry
        self._find_session = find_session
        self._may_count_lost_input = may_count_lost_input
        self.counted_versions = CountedVersions(services, registry, submissions)
        self.commit_listeners: list[Callable[[SessionRecord], None]] = []
        """Called once a manual request has committed. Their writes commit atomically with that."""
        self._delays = RequestDelays(entry)
        self._waiters = RequestWaiters(services, lambda session_id: self._find_delay(session_id).reason)
        self._calls: dict[bytes, _Call] = {}
        self._backlog_at_seconds = -math.inf
        self._automatic_failures: dict[bytes, tuple[float, WriteResult]] = {}
        """Per session, the monotonic time and the result of an automatic call that was undone."""
        self._requests: dict[bytes, _Request] = {}
        """Per session, the latest request unless it is settled."""
        for key in self._host.list_keys(REQUEST_PREFIX):
            request = msgspec.msgpack.decode(self._host.read(key) or b"", type=_Request)
            self._requests[bytes.fromhex(key.removeprefix(REQUEST_PREFIX))] = request
        services.rollback_detector.check_listeners.append(self._discard_stale_savepoints)
        entry.submitter.find_replaceable_version = self._find_replaceable_version

    @property
    def has_backlog(self) -> bool:
        """Whether a manual request has recently been waiting for over `BACKLOG_SECONDS`, or is being paced.

        The other members' requests may take longer than this one's, so it outlasts the acknowledgement.
        """
        is_recent = self._host.get_monotonic_seconds() < self._backlog_at_seconds + MAX_LAG_SECONDS
        return is_recent or self._has_late_request() or self._entry.submitter.load.is_pausing

    @property
    def is_overloaded(self) -> bool:
        """Whether further sessions would make entries miss their closes."""
        if self._entry.submitter.is_overloaded:
            return True
        waiting_ids = self._entry.lane_masks.find_incomplete_sessions().union(self._calls)
        return self.has_backlog and len(waiting_ids) > MAX_WAITING_SESSION_COUNT

    def start(self) -> None:
        """Continue the requests that have no certificate, and the automatic ones.

        A manual request without `latest_request` is from an earlier release, whose calls ended with their
        process, so it is undone. A light member of release 0.5.0 can have stored one to a finished session.
        """
        for session_id in self._submissions.locks.list_replacing_sessions():
            if self.is_settled(session_id) and self._registry.get_record(session_id):  # By release 0.6.0.
                self._submissions.locks.retain_replaced_summaries(session_id, ())
        for session_id, request in list(self._requests.items()):
            if request.stage is RequestStage.UNCONFIRMED:
                continue
            is_earlier_release = self._registry.read_required_record(session_id).latest_request is None
            if request.rank is Rank.MANUAL:
                is_ended = is_earlier_release or self._can_count(session_id)
            else:
                is_ended = self._can_count(session_id) and not self._is_pending(session_id)
            if is_ended:
                self._conclude_request(session_id)
            else:
                self._calls[session_id] = _Call(is_resumed=True)
                self._apply_event(session_id, RequestEvent.REQUESTED)

    def handle_round(self) -> None:
        watched_ids = filterfalse(self._awaits_admission, self._requests)
        self._delays.handle_round({key: self._get_request_time(key) for key in watched_ids})
        for session_id in list(self._requests):
            self._update_callers(session_id)
            self.advance_request(session_id)
        for session_id in filterfalse(self._calls.__contains__, self._waiters.list_sessions()):
            self._report_outcome(session_id)
        if self._has_late_request():
            self._backlog_at_seconds = self._host.get_monotonic_seconds()

    def is_queued(self, record: SessionRecord, submission: Submission, allows_repeat: bool) -> bool:
        """Return whether the session's unsettled request is this manual one, and so is stored already."""
        request = self._requests.get(record.session_id)
        return (
            request is not None
            and (request.rank, request.allows_repeat) == (Rank.MANUAL, allows_repeat)
            and record.request_failure is None
            and self._read_encoded_input(record) == submission.to_bytes()
        )

    def is_settled(self, session_id: bytes) -> bool:
        return session_id not in self._requests

    def find_automatic_savepoint(self, session_id: bytes) -> Savepoint | None:
        """Return the input before the session's automatic request, while the call for that is live."""
        request = self._requests.get(session_id)
        is_automatic = request is not None and request.rank is Rank.STANDING and session_id in self._calls
        return request.savepoint if request and is_automatic else None

    def add_request(
        self,
        record: SessionRecord,
        store: Callable[[], _Result],
        rank: Rank,
        allows_repeat: bool = False,
        file_name: str | None = None,
    ) -> _Result:
        """Call `store`, which changes the stored submission or raises, and write that to the home shard."""
        session_id, savepoint = record.session_id, self._submissions.create_savepoint(record)
        if rank is Rank.STANDING and (failure := self._automatic_failures.get(session_id)):
            failed_at_seconds, failed_result = failure
            if self._host.get_monotonic_seconds() < failed_at_seconds + AUTOMATIC_RETRY_SECONDS:
                raise create_error(session_id, failed_result)
        earlier_input, is_unknown = self._read_encoded_input(record), self.is_input_unknown(record)
        result, encoded_input = store(), self._read_encoded_input(record)
        is_changed, is_unsettled = earlier_input != encoded_input, session_id in self._requests
        request = self._requests.setdefault(session_id, _Request())
        is_uncertified = session_id in self._calls and not self._can_count(session_id)
        is_repeat = is_unsettled and not (is_changed or is_unknown)
        is_repeat &= (rank, allows_repeat) == (request.rank, request.allows_repeat)
        if not (is_repeat and record.input_request and record.request_failure is None):
            kind: RequestKind = "correction" if earlier_input else "submission"
            self._describe_new_request(record, kind if encoded_input else "withdrawal", rank, file_name)
        if not (is_uncertified and is_repeat) or self._entry.submitter.has_repeatable_entry(session_id):
            self._calls.get(session_id, _Call()).end()
            if not is_uncertified:
                request.retain_savepoint()
                request.base_version = self._entry.get_input(session_id).certified
                request.savepoint, request.is_savepoint_ambiguous = savepoint, request.is_ambiguous
            request.rank, request.allows_repeat = rank, allows_repeat
            request.is_ambiguous |= is_unknown or (is_changed and earlier_input is not None)
            self._waiters.mark_replaced(session_id)
            self._calls[session_id] = _Call()
            self._apply_event(session_id, RequestEvent.REQUESTED)
        self._attend_request(session_id)
        self.advance_request(session_id)
        return result

    def add_callback(
        self, session_id: bytes, callback: ConfirmationCallback, timeout_seconds: float | None = None
    ) -> bool:
        """Give `callback` the verdict of the session's request. Return False if no call drives one.

        The verdict is a RequestQueuedError after `timeout_seconds`, or by default if a manual request is
        blocked after `INPUT_CALL_SECONDS`.
        """
        if session_id in self._calls:
            request = self._registry.read_required_record(session_id).latest_request
            requested_at = request.requested_at if request else None
            self._waiters.add_waiter(session_id, callback, timeout_seconds, requested_at)
        return session_id in self._calls

    def abandon_request(self, session_id: bytes, result: WriteResult) -> None:
        """End the session's request with `result`, unless it can count already."""
        if call := self._calls.get(session_id):
            self._end_call(session_id, call, result)

    def discard_savepoint(self, session_id: bytes) -> None:
        """Call it if another disk may have written to the session. Its request can then not be undone."""
        if request := self._requests.get(session_id):
            request.savepoint, request.is_ambiguous = None, True
            self._save_request(session_id)

    def describe_requests(self, record: SessionRecord) -> tuple[RequestStatus | None, RequestStatus | None]:
        """Return the latest request and the one that holds, as far as this disk knows them."""
        session_id, latest, stored = record.session_id, record.latest_request, record.input_request
        request = self._requests.get(session_id)
        if latest is None:
            return None, None
        if request is None:
            is_known = record.finished_at is not None or not self.is_input_unknown(record)
            committed = stored if is_known and not record.is_request_superseded else None
        else:
            own_input = self._entry.get_input(session_id)
            is_base_current = own_input.is_committed and not (
                own_input.is_superseded or self._can_count(session_id)
            )
            committed = request.savepoint.request if request.savepoint and is_base_current else None
        status = None
        if record.request_failure and latest != committed:
            status = describe_request(latest, WriteResult[record.request_failure])
        elif request or self.counted_versions.is_resolving(session_id):
            status = self._describe_unsettled_request(record, latest)
        elif committed:
            status = describe_request(
                latest, WriteResult.COMMITTED if latest == committed else WriteResult.CLOSED
            )
        return status, describe_request(committed) if committed else None

    def has_certified_version(self, session_id: bytes) -> bool:
        """A stored submission does not imply one: it survives the reset of a damaged store."""
        return self._entry.get_input(session_id).certified != NO_VERSION

    def is_input_unknown(self, record: SessionRecord) -> bool:
        """Return whether the unfinished session may count a request that this disk does not have."""
        return (
            (self._may_count_lost_input(record) and not self.has_certified_version(record.session_id))
            or self._submissions.is_discarded(record)
            or self._entry.get_input(record.session_id).is_superseded
        )

    def advance_request(self, session_id: bytes) -> None:
        """Start the session's queued request, or settle one that was committed in the background."""
        request, session = self._requests.get(session_id), self._find_session(session_id)
        if request is None:
            return
        if request.stage is RequestStage.QUEUED and session:
            # An attempt without a quorum would use up a version of the budget at each restart.
            is_ready = self.services.rollback_detector.is_ready and (
                request.rank is not Rank.MANUAL or self._delays.has_write_quorum
            )
            if is_ready or self._is_attended(session_id):
                self._start_call(session, request)
        elif request.stage is RequestStage.UNCONFIRMED and not self._is_pending(session_id):
            self._settle_request(session_id)

    def finish_session(self, record: SessionRecord, may_be_outdated: bool = False) -> None:
        """End the request at the outcome. With `may_be_outdated`, another disk may have replaced it."""
        session_id = record.session_id
        request, own_input = self._requests.get(session_id), self._entry.get_input(session_id)
        call, is_pending = self._calls.get(session_id), self._is_pending(session_id)
        # A lost session keeps the latest input, which the node submits to its replacement.
        is_kept = record.is_lost_input_current and record.has_input
        if call and is_kept and not self._can_count(session_id):
            self._calls.pop(session_id).end()
            is_pending = True
        elif call:
            savepoint = self._requests[session_id].savepoint
            is_foreign_input = record.is_counted and not (savepoint and savepoint.has_input)
            if call.is_resumed and (may_be_outdated or is_foreign_input) and not self._can_count(session_id):
                self.discard_savepoint(session_id)
            self._end_call(session_id, call, WriteResult.CLOSED, record)
        self._automatic_failures.pop(session_id, None)
        is_ambiguous = request is not None and request.is_ambiguous and is_pending
        may_be_outdated |= own_input.is_superseded
        if is_pending and bool(record.is_counted) != record.has_input:
            record.input_request = None
            self._record_failure(record, WriteResult.UNDECIDED if is_kept else WriteResult.CLOSED)
        if record.is_counted and (is_ambiguous or (may_be_outdated and record.has_input)):
            candidates = dict(request.earlier_inputs) if request else {}
            if record.has_input:
                candidates[own_input.certified.digest] = self._submissions.create_savepoint(record)
            self.counted_versions.resolve_input(record, candidates)
        elif is_pending and record.has_input and not (record.is_counted or record.is_lost_input_current):
            # The owner would otherwise read the stored request as its input, although it never committed.
            self._submissions.discard_stale_submission(record, stays_readable=False)
            record.has_input = bool(record.refusal and request and request.earlier_inputs)
            self._registry.save_record(record)
        if not self.is_settled(session_id):
            self._apply_event(session_id, RequestEvent.RESOLVED)
            self._host.call_later(0.0, partial(self._report_outcome, session_id))

    def retain_counted_versions(
        self, session_id: bytes, shard_index: int, sharings: Sequence[SharingId]
    ) -> None:
        if session := self._find_session(session_id):
            self.counted_versions.retain_list(session, shard_index, sharings)

    def _describe_new_request(
        self, record: SessionRecord, kind: RequestKind, rank: Rank, file_name: str | None
    ) -> None:
        number = record.latest_request.number + 1 if record.latest_request else 1
        described = OwnerRequest(
            number, kind, rank is Rank.STANDING, file_name, self._host.get_unix_seconds()
        )
        record.latest_request = record.input_request = None if rank is Rank.MIGRATED else described
        record.request_failure = None

    def _describe_unsettled_request(self, record: SessionRecord, request: OwnerRequest) -> RequestStatus:
        session_id = record.session_id
        is_sending = self._entry.submitter.find_session_operation(session_id) is not None
        if not (is_sending or session_id in self._calls):
            return replace(
                describe_request(request, WriteResult.UNDECIDED), is_blocked=not self._awaits_outcome(record)
            )
        delay = self._find_delay(session_id)
        return replace(
            describe_request(request),
            state="sending" if is_sending else "queued",
            reason=delay.reason,
            is_blocked=delay.is_blocked,
            progress=self._delays.estimate_progress(session_id),
            may_switch_off=False,
        )

    def _find_delay(self, session_id: bytes) -> Delay:
        records, requested_at_seconds = self._registry.unfinished, self._get_request_time(session_id)
        if (
            session_id in self._calls
            and session_id in records
            and session_id not in self._entry.context.sessions
        ):
            unix_seconds = self._host.get_unix_seconds()
            if find_awaited_session(
                self.services.roster, records.values(), records[session_id], unix_seconds
            ):
                return Delay("it waits for the end of the topic's earlier session", is_blocked=True)
        if self._awaits_admission(session_id):
            is_late = self.services.clock.get_seconds() - requested_at_seconds > INPUT_CALL_SECONDS
            return Delay(ADMISSION_REASON, is_blocked=is_late)
        return self._delays.find_delay(session_id, requested_at_seconds)

    def _awaits_admission(self, session_id: bytes) -> bool:
        """Return whether only that matters to the request. It can take days, without any probe."""
        is_unattended = session_id in self._calls and not self._is_attended(session_id)
        return is_unattended and session_id not in self._entry.context.sessions

    def _get_request_time(self, session_id: bytes) -> float:
        return call.requested_at_seconds if (call := self._calls.get(session_id)) else -math.inf

    def _has_late_request(self) -> bool:
        """An organizer can keep its own session from being admitted, which must not delay other closes."""
        limit_seconds = self._host.get_monotonic_seconds() + INPUT_CALL_SECONDS - BACKLOG_SECONDS
        return any(
            call.answerable_at_seconds < limit_seconds
            and self._is_attended(session_id)
            and self._find_session(session_id) is not None
            for session_id, call in self._calls.items()
        )

    def _is_attended(self, session_id: bytes) -> bool:
        return self._host.get_unix_seconds() < self._calls[session_id].attended_until

    def _find_replaceable_version(self, session_id: bytes) -> Version | None:
        """The ranks keep an automatic request from replacing anything."""
        request = self._requests.get(session_id)
        if request is None or request.rank is not Rank.MANUAL or session_id not in self._calls:
            return None
        return None if self._is_attended(session_id) else request.replaceable_version

    def _attend_request(self, session_id: bytes) -> None:
        call = self._calls[session_id]
        call.requested_at_seconds = self.services.clock.get_seconds()
        if self._requests[session_id].rank is Rank.MANUAL:
            call.answerable_at_seconds = self._host.get_monotonic_seconds() + INPUT_CALL_SECONDS
            call.attended_until = math.inf
            self._update_callers(session_id)
            self._host.call_later(INPUT_CALL_SECONDS, partial(self._update_callers, session_id))

    def _update_callers(self, session_id: bytes) -> None:
        """Keep the manual request attended, or tell its callers that it is blocked."""
        call, request = self._calls.get(session_id), self._requests.get(session_id)
        if call is None or request is None or request.rank is not Rank.MANUAL:
            return
        if self._is_attended(session_id):
            call.attended_until = self._host.get_unix_seconds() + INPUT_CALL_SECONDS
            if (shown := self._entry.get_input(session_id).shown) > request.replaceable_version:
                request.replaceable_version = shown
                self._save_request(session_id)
        if self._host.get_monotonic_seconds() < call.answerable_at_seconds - TIMER_PRECISION_SECONDS:
            return
        if self._find_delay(session_id).is_blocked:
            call.attended_until = -math.inf
            self._waiters.report_blocked(session_id)

    def _awaits_outcome(self, record: SessionRecord) -> bool:
        """Return whether the close has interrupted the request, and its outcome will soon decide it."""
        if record.finished_at is None:
            return not (record.is_open or self._find_delay(record.session_id).is_blocked)
        is_recent = self._host.get_unix_seconds() < record.finished_at + INPUT_CALL_SECONDS
        return is_recent and self.counted_versions.is_resolving(record.session_id)

    def _report_outcome(self, session_id: bytes) -> None:
        """Answer the callers of a request whose attempt has ended without a verdict, unless one is near."""
        record = self._registry.read_required_record(session_id)
        latest, _ = self.describe_requests(record)
        if latest and latest.state == "committed":
            is_refused = record.refusal is not None and record.has_input
            self._waiters.report_result(
                session_id, WriteResult.CLOSED if is_refused else WriteResult.COMMITTED
            )
        elif latest and latest.state == "dropped":
            self._waiters.report_result(session_id, WriteResult.CLOSED)
        elif not (latest and self._awaits_outcome(record)):
            self._waiters.report_result(session_id, WriteResult.UNDECIDED)

    def _start_call(self, session: AdmittedSession, request: _Request) -> None:
        session_id, call = session.session_id, self._calls[session.session_id]
        record, on_result = self._registry.unfinished[session_id], partial(self._end_call, session_id, call)
        self._apply_event(session_id, RequestEvent.CALL_STARTED)
        # After a lost disk, this record tells in which sessions the member may have an input.
        self.services.rollback_detector.call_when_witnessed(session.slot_number, lambda: None)
        if submission := self._submissions.read_submission(record):
            build_witness = partial(self._build_witness, session, submission)
            input_digest = compute_digest("submission", submission.to_bytes())
            call.end = self._entry.submit_input(
                session_id, build_witness, request.rank, on_result, request.allows_repeat, input_digest
            )
        elif self._submissions.is_withdrawn(record):
            call.end = self._entry.withdraw_input(session_id, on_result, request.rank, _WITHDRAWAL_DIGEST)
        else:  # The disk check has discarded it.
            on_result(WriteResult.SUPERSEDED)

    def _build_witness(self, session: AdmittedSession, submission: Submission) -> Witness:
        secrets = derive_input_secrets(self.services.identity, session.session_id)
        return session.layout.build_witness(submission, *secrets)

    def _end_call(
        self, session_id: bytes, call: _Call, result: WriteResult, record: SessionRecord | None = None
    ) -> None:
        if self._calls.get(session_id) is not call:
            return
        del self._calls[session_id]
        call.end()
        record = record or self._registry.read_required_record(session_id)
        if call.is_resumed and not (result is WriteResult.COMMITTED or self._can_count(session_id)):
            if self._entry.get_input(session_id).is_superseded:
                self.discard_savepoint(session_id)
            if self._requests[session_id].savepoint is None:
                result = WriteResult.SUPERSEDED
        savepoint = self._requests[session_id].savepoint
        is_repeat = savepoint is not None and savepoint.request == record.latest_request
        if not (result is WriteResult.COMMITTED or is_repeat or self._can_count(session_id)):
            is_closed = result is WriteResult.UNDECIDED and not record.is_open
            failure = WriteResult.UNAVAILABLE if result is WriteResult.UNDECIDED else result
            self._record_failure(record, WriteResult.CLOSED if is_closed else failure)
        if self._is_pending(session_id):
            result = WriteResult.UNDECIDED
        elif self._can_count(session_id):
            result = WriteResult.COMMITTED
        if self._requests[session_id].rank is Rank.STANDING and not self._can_count(session_id):
            self._automatic_failures[session_id] = self._host.get_monotonic_seconds(), result
        self._conclude_request(session_id, record, is_committed=result is WriteResult.COMMITTED)
        if result is not WriteResult.UNDECIDED or record.is_open:
            self._waiters.report_result(session_id, result)

    def _record_failure(self, record: SessionRecord, result: WriteResult) -> None:
        record.request_failure = result.name
        self._registry.save_record(record)

    def _conclude_request(
        self, session_id: bytes, record: SessionRecord | None = None, is_committed: bool = False
    ) -> None:
        """Undo a request without a call if it cannot count, and settle it unless a version is pending.

        A repeat can be committed without a new version.
        """
        request, record = (
            self._requests[session_id],
            record or self._registry.read_required_record(session_id),
        )
        # A backup from before now would drive the request again, so the witnesses must expose it as old.
        self.services.rollback_detector.record_action(on_witnessed=None)
        if is_committed or self._can_count(session_id):
            request.retain_savepoint()
        else:
            if request.savepoint is None:
                self._submissions.discard_stale_submission(record, stays_readable=False)
            else:
                self._submissions.restore_savepoint(record, request.savepoint)
            self._registry.save_record(record)
            request.is_ambiguous = request.is_savepoint_ambiguous
        request.savepoint = None
        if self._is_pending(session_id):
            self._apply_event(session_id, RequestEvent.CALL_ENDED_PENDING)
        else:
            self._settle_request(session_id)

    def _settle_request(self, session_id: bytes) -> None:
        self._apply_event(session_id, RequestEvent.RESOLVED)
        record = self._registry.unfinished.get(session_id)
        if record and self._submissions.is_withdrawn(record):
            self._submissions.locks.release_lock(record)
        if (
            record
            and (latest := record.latest_request)
            and not (latest.is_standing or record.request_failure)
        ):
            for listener in self.commit_listeners:
                listener(record)

    def _discard_stale_savepoints(self) -> None:
        if self.services.rollback_detector.loss_cause is not None:
            for session_id in self._requests:
                self.discard_savepoint(session_id)

    def _save_request(self, session_id: bytes) -> None:
        self._host.write(REQUEST_PREFIX + session_id.hex(), encode(self._requests[session_id]))

    def _apply_event(self, session_id: bytes, event: RequestEvent) -> None:
        request = self._requests[session_id]
        request.stage = get_next_stage(REQUEST_TRANSITIONS, request.stage, event)
        replaced_inputs = [] if request.stage is RequestStage.SETTLED else request.list_replaced_inputs()
        self._submissions.locks.retain_replaced_summaries(
            session_id, (item.values for item in replaced_inputs)
        )
        if request.stage is RequestStage.SETTLED:
            del self._requests[session_id]
            self._host.delete_prefix(REQUEST_PREFIX + session_id.hex())
        else:
            self._save_request(session_id)

    def _can_count(self, session_id: bytes) -> bool:
        return self._entry.get_input(session_id).certified != self._requests[session_id].base_version

    def _is_pending(self, session_id: bytes) -> bool:
        return self._entry.get_input(session_id).state is InputState.PENDING

    def _read_encoded_input(self, record: SessionRecord) -> bytes | None:
        submission = self._submissions.read_submission(record)
        return submission.to_bytes() if submission else None
