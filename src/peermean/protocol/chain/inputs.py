"""This member's submissions and withdrawals, from the owner's request to the write quorum.

A request changes the stored submission, its locks and its exposure at once, so that concurrent requests see
them. If its call ends before it can count, a savepoint undoes that. So the disk describes the input that
counts, unless it has lost data, or a correction never gets its write quorum: `counted_versions` then settles
that after the outcome. A withdrawal releases its locks only when it is committed.

A session has at most one call. A later request takes it over, and its commit also acknowledges the earlier
one, as a write that was replaced at once. A repeat of a request that has no certificate yet continues its
attempt, and restarts its timeout. After the certificate it needs a new call, because the holders' earlier
acknowledgements may precede a request of another copy. That call registers the same entry again.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

import msgspec

from peermean.crypto.circuit import Witness
from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError, LimitExceededError, PeermeanError, UnavailableError
from peermean.protocol.chain.counted_versions import MAX_CANDIDATE_COUNT, Candidates, CountedVersions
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
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import NO_VERSION, Rank, Version
from peermean.protocol.register.writer import InputState
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import Savepoint, SubmissionStore
from peermean.protocol.status import InputStatus
from peermean.statistics.submission import Submission

AUTOMATIC_RETRY_SECONDS = 3 * INPUT_CALL_SECONDS
"""After an automatic call has failed, further ones get its error for this long."""
BACKLOG_SECONDS = 3 * IDLE_ROUND_SECONDS
"""A request that waits longer shows an overload. Entries then precede closes and lane masks."""
MAX_WAITING_SESSION_COUNT = 12
"""Those that lack their admission, own entry or lane masks. An entry's duration shows only a part of that."""
_REQUEST_PREFIX = "input-request/"
_WITHDRAWAL_DIGEST = compute_digest("withdrawal")
_Result = TypeVar("_Result")
ConfirmationCallback = Callable[[PeermeanError | None], None]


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

    def retain_savepoint(self) -> None:
        """Call it once a later version than `base_version` can count. One candidate remains for that."""
        if self.savepoint and self.savepoint.has_input:
            self.earlier_inputs[self.base_version.digest] = self.savepoint
        if len(self.earlier_inputs) == MAX_CANDIDATE_COUNT:
            del self.earlier_inputs[list(self.earlier_inputs)[1]]


@dataclass
class _Call:
    end: Callback = lambda: None
    requested_at_seconds: float = math.inf
    """The monotonic time of the latest manual request."""
    request_count: int = 0
    callbacks: list[ConfirmationCallback] = field(default_factory=list)
    replaced_callbacks: list[ConfirmationCallback] = field(default_factory=list)
    """Those of earlier requests. One of these may count although this call fails."""


class InputRequests(Component):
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
        self._calls: dict[bytes, _Call] = {}
        self._backlog_at_seconds = -math.inf
        self._automatic_failures: dict[bytes, tuple[float, WriteResult | None]] = {}
        """Per session, the monotonic time and the result of an automatic call that was undone."""
        self._requests: dict[bytes, _Request] = {}
        """Per session, the latest request unless it is settled."""
        for key in self._host.list_keys(_REQUEST_PREFIX):
            request = msgspec.msgpack.decode(self._host.read(key) or b"", type=_Request)
            self._requests[bytes.fromhex(key.removeprefix(_REQUEST_PREFIX))] = request
        services.rollback_detector.check_listeners.append(self._discard_stale_savepoints)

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
        """A manual call ends with its process. Nobody repeats an automatic one, so that starts again.

        A light member of release 0.5.0 can have stored a request to a finished session, which is undone.
        """
        for session_id, request in list(self._requests.items()):
            if request.stage is RequestStage.UNCONFIRMED:
                continue
            is_committed = self._can_count(session_id) and not self._is_pending(session_id)
            if request.rank is Rank.MANUAL or is_committed:
                self._conclude_request(session_id)
            else:
                self._calls[session_id] = _Call()
                self._apply_event(session_id, RequestEvent.REQUESTED)

    def handle_round(self) -> None:
        if has_late_request := self._has_late_request():
            self._backlog_at_seconds = self._host.get_monotonic_seconds()
        self._entry.context.has_backlog = has_late_request
        for session_id in list(self._requests):
            self.advance_request(session_id)

    def is_settled(self, session_id: bytes) -> bool:
        return session_id not in self._requests

    def find_automatic_savepoint(self, session_id: bytes) -> Savepoint | None:
        """Return the input before the session's automatic request, while the call for that is live."""
        request = self._requests.get(session_id)
        is_automatic = request is not None and request.rank is Rank.STANDING and session_id in self._calls
        return request.savepoint if request and is_automatic else None

    def add_request(
        self, record: SessionRecord, store: Callable[[], _Result], rank: Rank, allows_repeat: bool = False
    ) -> _Result:
        """Call `store`, which changes the stored submission or raises, and write that to the home shard."""
        session_id, savepoint = record.session_id, self._submissions.create_savepoint(record)
        if rank is Rank.STANDING and (failure := self._automatic_failures.get(session_id)):
            failed_at_seconds, failed_result = failure
            if self._host.get_monotonic_seconds() < failed_at_seconds + AUTOMATIC_RETRY_SECONDS:
                raise create_error(session_id, failed_result)
        earlier_input, is_unknown = self._read_encoded_input(record), self.is_input_unknown(record)
        result = store()
        request = self._requests.setdefault(session_id, _Request())
        is_changed = earlier_input != self._read_encoded_input(record)
        is_uncertified = session_id in self._calls and not self._can_count(session_id)
        is_repeat = not (is_changed or is_unknown) and (rank, allows_repeat) == (
            request.rank,
            request.allows_repeat,
        )
        if is_uncertified and is_repeat and not self._entry.submitter.has_repeatable_entry(session_id):
            self._restart_timeout(session_id, rank)
            return result
        earlier_call = self._calls.get(session_id) or _Call()
        earlier_call.end()
        if not is_uncertified:
            request.retain_savepoint()
            request.base_version = self._entry.get_input(session_id).certified
            request.savepoint, request.is_savepoint_ambiguous = savepoint, request.is_ambiguous
        request.rank, request.allows_repeat = rank, allows_repeat
        request.is_ambiguous |= is_unknown or (is_changed and earlier_input is not None)
        call = self._calls[session_id] = _Call()
        call.replaced_callbacks = earlier_call.replaced_callbacks + earlier_call.callbacks
        self._restart_timeout(session_id, rank)
        self._apply_event(session_id, RequestEvent.REQUESTED)
        self.advance_request(session_id)
        return result

    def add_callback(self, session_id: bytes, callback: ConfirmationCallback) -> bool:
        """Give `callback` the verdict of the session's live call. Return False if it has none."""
        if call := self._calls.get(session_id):
            call.callbacks.append(callback)
        return call is not None

    def end_call(self, session_id: bytes) -> None:
        """End the session's live call, if it has one, as its timeout would."""
        if call := self._calls.get(session_id):
            self._end_call(session_id, call, None)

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
        if request is None or session is None:
            return
        if request.stage is RequestStage.QUEUED:
            if request.rank is Rank.MANUAL or self.services.rollback_detector.is_ready:
                self._start_call(session, request)
        elif request.stage is RequestStage.UNCONFIRMED and not self._is_pending(session_id):
            self._settle_request(session_id)

    def finish_session(self, record: SessionRecord, may_be_outdated: bool = False) -> None:
        """End the request at the outcome. With `may_be_outdated`, another disk may have replaced it."""
        session_id = record.session_id
        if call := self._calls.get(session_id):
            self._end_call(session_id, call, WriteResult.CLOSED, record)
        self._automatic_failures.pop(session_id, None)
        request, own_input = self._requests.get(session_id), self._entry.get_input(session_id)
        is_ambiguous = request is not None and request.is_ambiguous and self._is_pending(session_id)
        may_be_outdated |= own_input.is_superseded
        is_refused_while_pending = (
            record.refusal is not None and record.has_input and self._is_pending(session_id)
        )
        if record.is_counted and (is_ambiguous or (may_be_outdated and record.has_input)):
            candidates = dict(request.earlier_inputs) if request else {}
            if record.has_input:
                candidates[own_input.certified.digest] = self._submissions.create_savepoint(record)
            self.counted_versions.resolve_input(record, candidates)
        elif is_refused_while_pending and not record.is_lost_input_current:
            # The owner would otherwise read the stored request as its input, although it never committed.
            # A lost session keeps the latest request, which the node submits to its replacement.
            self._submissions.discard_stale_submission(record, stays_readable=False)
            record.has_input = bool(request and request.earlier_inputs)
            self._registry.save_record(record)
        if request:
            self._apply_event(session_id, RequestEvent.RESOLVED)

    def retain_counted_versions(
        self, session_id: bytes, shard_index: int, sharings: Sequence[SharingId]
    ) -> None:
        if session := self._find_session(session_id):
            self.counted_versions.retain_list(session, shard_index, sharings)

    def _has_late_request(self) -> bool:
        """An organizer can keep its own session from being admitted, which must not delay other closes."""
        limit_seconds = self._host.get_monotonic_seconds() - BACKLOG_SECONDS
        return any(
            call.requested_at_seconds < limit_seconds and self._find_session(session_id) is not None
            for session_id, call in self._calls.items()
        )

    def _restart_timeout(self, session_id: bytes, rank: Rank) -> None:
        """An automatic call has none."""
        call = self._calls[session_id]
        call.request_count += 1
        request_count = call.request_count

        def end_unless_repeated() -> None:
            if call.request_count == request_count:
                self._end_call(session_id, call, None)

        if rank is Rank.MANUAL:
            call.requested_at_seconds = self._host.get_monotonic_seconds()
            self._host.call_later(INPUT_CALL_SECONDS, end_unless_repeated)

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
        self, session_id: bytes, call: _Call, result: WriteResult | None, record: SessionRecord | None = None
    ) -> None:
        """`result` is None after a timeout."""
        if self._calls.get(session_id) is not call:
            return
        del self._calls[session_id]
        call.end()
        if self._is_pending(session_id):
            result = WriteResult.UNDECIDED
        elif self._can_count(session_id):
            result = WriteResult.COMMITTED
        if self._requests[session_id].rank is Rank.STANDING and not self._can_count(session_id):
            self._automatic_failures[session_id] = self._host.get_monotonic_seconds(), result
        self._conclude_request(session_id, record, is_committed=result is WriteResult.COMMITTED)
        for callback in call.replaced_callbacks:
            callback(
                None if result is WriteResult.COMMITTED else create_error(session_id, WriteResult.UNDECIDED)
            )
        for callback in call.callbacks:
            callback(None if result is WriteResult.COMMITTED else create_error(session_id, result))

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
        if is_committed or self._can_count(session_id):
            # A backup from during the call would undo the request, so the witnesses must expose it as old.
            self.services.rollback_detector.record_action(on_witnessed=None)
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

    def _discard_stale_savepoints(self) -> None:
        if self.services.rollback_detector.loss_cause is not None:
            for session_id, request in self._requests.items():
                request.savepoint, request.is_ambiguous = None, True
                self._host.write(_REQUEST_PREFIX + session_id.hex(), encode(request))

    def _apply_event(self, session_id: bytes, event: RequestEvent) -> None:
        request, key = self._requests[session_id], _REQUEST_PREFIX + session_id.hex()
        request.stage = get_next_stage(REQUEST_TRANSITIONS, request.stage, event)
        if request.stage is RequestStage.SETTLED:
            del self._requests[session_id]
            self._host.delete_prefix(key)
        else:
            self._host.write(key, encode(request))

    def _can_count(self, session_id: bytes) -> bool:
        return self._entry.get_input(session_id).certified != self._requests[session_id].base_version

    def _is_pending(self, session_id: bytes) -> bool:
        return self._entry.get_input(session_id).state is InputState.PENDING

    def _read_encoded_input(self, record: SessionRecord) -> bytes | None:
        submission = self._submissions.read_submission(record)
        return submission.to_bytes() if submission else None


def find_repeat_error(record: SessionRecord, input_state: InputStatus) -> PeermeanError | None:
    """Return the verdict for a repeat of the stored request that has no call, as after the close."""
    if input_state == "pending":
        return create_error(record.session_id, WriteResult.UNDECIDED)
    is_counted = record.is_counted if record.finished_at is not None else input_state == "committed"
    if is_counted is not None and is_counted != record.has_input:
        return create_error(record.session_id, WriteResult.CLOSED)
    return None


def create_error(session_id: bytes, result: WriteResult | None) -> PeermeanError:
    """Return the owner's error for a call that has not committed. `result` is None after a timeout."""
    session = f"session {session_id.hex()}"
    match result:
        case WriteResult.CLOSED:
            return ConflictError(f"{session} closed before the request was shared, so its input is unchanged")
        case WriteResult.SUPERSEDED:
            return ConflictError(f"{session} has a later request from another copy of this node")
        case WriteResult.OVER_BUDGET:
            return LimitExceededError(
                f"{session} takes no further correction from this member, because the holders keep too many "
                "of its unfinished attempts; withdraw the input, which frees them, and submit it again"
            )
        case WriteResult.FRAUDULENT:
            return ConflictError(
                f"{session} takes no input from this member, because a proof shows that its key signed a "
                "false share; check the node, and replace its key with a roster amendment"
            )
        case WriteResult.UNDECIDED:
            return UnavailableError(
                f"a request to {session} is pending: too few holders have registered it, so it may or "
                "may not count; keep the node running, and retry"
            )
        case _:
            return UnavailableError(
                f"too few members answered within {INPUT_CALL_SECONDS:g} s, so the input to {session} is "
                "unchanged; retry"
            )
