"""The owner's side: it batches the live calls into attempts, and drives each to its result.

It needs no role of a holder, so a member without shares can run it. A failed issuer, a shown version or a
closed session of the batch ends an attempt, and its calls begin another with new secrets. Only an entry with
a certificate is stored, and is registered again after a restart.

One session without a quorum must block no other. So a stalled batch is halved until that session is alone,
and a stalled dealing yields its mask to a waiting call, at intervals that double. Under overload, a batch
that keeps losing its oldest call is retried without its older half.

An owner has one dealing at a time, unless that has stalled, and `load` paces them. So a backlog forms larger
batches, and no further entries.

A long dealing can take more than one call. So it is *suspended* at the end of any of its calls: it continues,
but its certificate stays in memory until repeats of all those requests have resumed it.
A repeat that arrives after the certificate deals nothing, and registers the same entry again.
"""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, LimitExceededError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.timeouts import (
    IDLE_ROUND_SECONDS,
    INPUT_CALL_SECONDS,
    MIN_ROUND_TRIP_SECONDS,
    OUTAGE_SECONDS,
    REPORT_ROUND_TRIPS,
    REQUEST_ROUND_TRIPS,
    STALL_ROUND_TRIPS,
    VIEW_ROUND_TRIPS,
)
from peermean.protocol.delivery.receipts import Recipients
from peermean.protocol.entry import frames
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.calls import Call, CallQueue, RequestKey, is_burst, shed_oldest_calls
from peermean.protocol.entry.certification import LOAD_FACTOR
from peermean.protocol.entry.context import (
    CONCURRENT_SHARING_COUNT,
    MAX_BATCH_LENGTH,
    EntryContext,
    is_long_upload,
)
from peermean.protocol.entry.debouncer import Debouncer
from peermean.protocol.entry.distribution import MAX_LOAD_SECONDS, Distributions
from peermean.protocol.entry.floor_rounds import FloorRounds
from peermean.protocol.entry.frames import Cause
from peermean.protocol.entry.header import create_register_shard
from peermean.protocol.entry.input_dealing import InputDealing, is_offer_valid
from peermean.protocol.entry.issuer import MAX_MASKS_PER_OWNER
from peermean.protocol.entry.issuer_order import IssuerOrder
from peermean.protocol.entry.issuer_timeouts import compute_issuer_timeout, has_issuer_stopped
from peermean.protocol.entry.load import EntryLoad
from peermean.protocol.entry.register_reader import RegisterReader
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.attempts import Attempt, Stage, WriteResult
from peermean.protocol.register.versions import Entry, Rank
from peermean.protocol.register.writer import InputState, Writer, WriterEffects

MAX_SUSPENSION_SECONDS = 3 * INPUT_CALL_SECONDS
"""For a suspended dealing to get its certificate. That then costs nothing, and has no timeout."""
MIN_BLOCKING_SECONDS = 2 * IDLE_ROUND_SECONDS
"""Live calls wait this long for a suspended attempt, or half as long as it had run before."""
MAX_COMMON_SILENCE_SECONDS = INPUT_CALL_SECONDS / 2
"""A silent issuer is kept for this long while most others are silent too."""
_NONCE_SIZE = 7
_CAUSE_RESULTS = {Cause.INVALID: WriteResult.UNAVAILABLE, Cause.OVER_BUDGET: WriteResult.OVER_BUDGET}


@dataclass(eq=False)
class _Operation:
    attempt: Attempt
    backoff: Backoff
    """It restarts with each stage."""
    started_at_seconds: float
    """Monotonic."""
    dealing: InputDealing | None = None
    """None for a withdrawal, and from the certificate on."""
    certificate: bytes | None = None
    """Until the writer stores it."""
    is_durable: bool = False
    """Whether the writes of the current stage are durable, so that its requests may leave."""
    refusing_holders: set[int] = field(default_factory=set)
    """Those whose latest answer in the first phase was no promise."""
    promising_holders: set[int] = field(default_factory=set)
    promised_at_round_trips: float = 0.0
    """When the shares left, or the latest of `promising_holders` answered."""
    recipients: Recipients = field(init=False)
    """Of the current stage's request, if there is no dealing."""
    load_seconds: float = 0.0
    """The time that the receipts took. A `Register` waits in the same queues."""
    ended_calls: dict[Call, float] = field(default_factory=dict)
    """Those that keep the dealing suspended, each with the monotonic time of its end."""
    unawaited_at_seconds: float = 0.0
    """The monotonic time at which it was last suspended without blocking a live call."""


class Submitter:
    dealing_class = InputDealing
    floor_rounds_class = FloorRounds

    def __init__(self, context: EntryContext, distributions: Distributions) -> None:
        services = self._services = context.services
        shard_index = context.roster.placements[services.own_index].home_shard_index
        shard = create_register_shard(context.roster, shard_index, services.lineage)
        identity, key_generation = services.lineage.select_writer(context.roster, services.identity)
        self.writer = Writer(shard, services.own_index, identity.sign, services.host, key_generation)
        self.reader = RegisterReader(context, self.writer)
        self.floor_rounds = self.floor_rounds_class(context, self.writer, self._schedule_attempts)
        self._context = context
        self._distributions = distributions
        self._calls = CallQueue()
        self.load = EntryLoad(services, self._calls)
        self._debouncer = Debouncer(services.clock, gap_round_trips=1)
        self._partition_numbers = itertools.count(1)
        self._issuers = IssuerOrder(context)
        self._operations: dict[Attempt, _Operation] = {}
        self._closed_ids: set[bytes] = set()
        self._repeatable_entries: dict[bytes, tuple[RequestKey, Entry]] = {}
        """Per session, the entry of the latest attempt, if that was a manual one of this process."""

    @property
    def is_active(self) -> bool:
        backoffs = [item.backoff for item in self._operations.values()] + self.floor_rounds.list_backoffs()
        return self._debouncer.is_holding or any(
            item.elapsed_round_trips < VIEW_ROUND_TRIPS for item in backoffs
        )

    @property
    def is_overloaded(self) -> bool:
        """Whether further sessions would wait too long for their entries. Stalled ones do not count."""
        call_count, dealing_count, dealing_seconds = self._calls.count_unstalled_sessions(), 0, 0.0
        if running := next((item for item in self._operations.values() if item.dealing), None):
            dealing_count = len(running.attempt.session_ids)
            dealing_seconds = self._services.host.get_monotonic_seconds() - running.started_at_seconds
        return dealing_seconds < OUTAGE_SECONDS / 2 and self.load.exceeds_capacity(
            call_count, dealing_count, dealing_seconds
        )

    def start(self) -> None:
        for attempt in self.writer.attempts:
            if attempt not in self._operations:
                self._add_operation(attempt)

    def add_call(self, call: Call) -> Callable[[], None]:
        """Return a function that ends `call` without a result. `on_result` is never called synchronously."""
        call.added_at_round_trips = self._services.clock.count_round_trips()
        self._calls.add_call(call)
        if call.session_id in self._context.sessions:
            if not self._resume_operation(call):
                self._detect_burst(call)
                self._schedule_attempts()
        else:
            self._finish_call(call, WriteResult.CLOSED)
        return partial(self._finish_call, call, None)

    def has_repeatable_entry(self, session_id: bytes) -> bool:
        return session_id in self._repeatable_entries

    def is_awaiting_entries(self, session_id: bytes) -> bool:
        """Return whether this member's own request, or probably another's, is still to be registered."""
        return bool(self._calls.list_calls(session_id)) or self.load.has_recent_share(session_id)

    def close_session(self, session_id: bytes) -> None:
        """Begin no further sharing for a session whose holders freeze. They would refuse its whole batch."""
        self._closed_ids.add(session_id)
        for attempt, operation in list(self._operations.items()):
            if attempt.stage is Stage.NUMBERED and session_id in attempt.session_ids:
                self._record_interruption(attempt)
                self._remove_operation(operation)
        if self._calls.list_calls(session_id):
            self._schedule_attempts()

    def finish_session(self, session_id: bytes) -> None:
        self._closed_ids.discard(session_id)
        self._repeatable_entries.pop(session_id, None)
        self.load.finish_session(session_id)
        self.floor_rounds.end_round(session_id)
        for call in self._calls.list_calls(session_id):
            self._fail_call(call, WriteResult.CLOSED)
        for operation in list(self._operations.values()):
            if operation.dealing and session_id in operation.attempt.session_ids:
                self._remove_operation(operation)  # No verifier has the joint circuit any longer.
        self._apply_effects(self.writer.finish_session(session_id))
        self._issuers.finish_session(session_id)

    def handle_round(self) -> None:
        self._debouncer.handle_round()
        self.floor_rounds.handle_round({call.session_id for call in self._calls.list_first_calls(None)})
        scopes = (item.dealing.scope for item in self._operations.values() if item.dealing)
        if self._debouncer.is_holding or any(map(is_long_upload, scopes)):
            self._context.record_long_entry()
        if self._services.own_index in self._context.fraudulent_dealers:
            self._fail_uncertified_inputs()
        for operation in list(self._operations.values()):
            if operation.ended_calls:
                self._check_suspension(operation)
            elif len(operation.attempt.session_ids) > 1 and self._is_stalled(operation):
                self._split_operation(operation)
            else:
                self._check_timeouts(operation)
        for operation in [item for item in self._operations.values() if item.certificate is None]:
            certification = operation.dealing and operation.dealing.certification
            backoff, load_seconds = operation.backoff, LOAD_FACTOR * operation.load_seconds
            if certification.widen_if_due() if certification else backoff.consume_expiry(load_seconds):
                self._send_requests(operation)
            elif operation.dealing is None:
                self._send_due_copies(operation)
        self._begin_attempts()

    def handle_offer(self, issuer: int, offer: frames.MaskOffer) -> None:
        operation = self._find_issued_operation(issuer, offer.request_id)
        if operation is None or operation.dealing is None or operation.attempt.stage is not Stage.NUMBERED:
            return
        if not is_offer_valid(self._context, issuer, offer):
            self._replace_issuer(operation, operation.dealing, Cause.INVALID)
            raise ProtocolViolationError("the mask offer is malformed or lacks the issuer's signature")
        calls = sorted(self._calls.list_first_calls(operation.attempt), key=lambda call: call.session_id)
        witnesses = [call.build_witness() for call in calls if call.build_witness]
        sign_version = partial(
            self.writer.sign_version, operation.attempt, allows_repeat=calls[0].allows_repeat
        )
        operation.dealing.share_input(offer, witnesses, sign_version)
        operation.promised_at_round_trips = self._services.clock.count_round_trips()
        operation.backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)

    def handle_reply(self, holder: int, frame: frames.RegisterReply | frames.Receipt) -> None:
        if frame.reply is not None:
            self.reader.handle_reply(holder, frame.reply)
            nonce = frame.nonce if isinstance(frame, frames.RegisterReply) else 0
            self._apply_effects(self.writer.handle_reply(holder, frame.reply, nonce))
            if operation := self._find_operation(frame.reply.version_digest):
                if not frame.reply.is_accepted:
                    operation.refusing_holders.add(holder)
                elif holder not in operation.promising_holders:
                    operation.refusing_holders.discard(holder)
                    operation.promising_holders.add(holder)
                    operation.promised_at_round_trips = self._services.clock.count_round_trips()
                self._certify_if_promised(operation.attempt)

    def handle_signature(self, verifier: int, frame: frames.Signature) -> None:
        operation = self._find_operation(frame.version_digest)
        if operation and operation.dealing and (certification := operation.dealing.certification):
            certification.collector.add_signature(verifier, frame.signature)
            self._register_if_certified(operation)

    def handle_rejection(self, peer: int, rejection: frames.Rejection) -> None:
        if rejection.cause is Cause.UNAVAILABLE:
            if operation := self._find_operation(rejection.subject):
                operation.refusing_holders.add(peer)
            return
        if rejection.frame_name == frames.Certify.__name__:
            operation = self._find_operation(rejection.subject)
            certification = operation and operation.dealing and operation.dealing.certification
            if not (certification and certification.record_rejection(peer, rejection.cause)):
                return
            if rejection.cause is Cause.INVALID and operation and operation.dealing:
                issuer = operation.dealing.scope.issuer
                self._services.record_observation(issuer, "issued a mask that fails the verifiers' check")
        else:
            operation = self._find_issued_operation(peer, rejection.subject)
        if operation and operation.dealing:
            self._replace_issuer(operation, operation.dealing, rejection.cause)

    def _register_if_certified(self, operation: _Operation) -> None:
        dealing = operation.dealing
        if dealing and dealing.certification and (certificate := dealing.certification.collector.certificate):
            dealing.release_secrets()
            operation.dealing, operation.certificate = None, certificate
            self.load.record_entry(operation.started_at_seconds, len(operation.attempt.session_ids))
            self._schedule_attempts()
        if operation.certificate and not operation.ended_calls:
            effects = self.writer.register_entry(operation.attempt, operation.certificate)
            operation.certificate = None
            self._begin_registration(operation, effects)

    def _begin_registration(self, operation: _Operation, effects: WriterEffects) -> None:
        self._apply_effects(effects)
        for call in self._calls.list_first_calls(operation.attempt):
            if call.input_digest and call.rank is Rank.MANUAL:
                self._repeatable_entries[call.session_id] = call.request_key, operation.attempt.entry
        self._begin_stage(operation)

    def _find_repeated_entry(self, call: Call) -> Entry | None:
        request_key, entry = self._repeatable_entries.get(call.session_id, (None, None))
        is_superseded = self.writer.get_input(call.session_id).is_superseded
        return entry if request_key == call.request_key and not is_superseded else None

    def _repeat_entry(self, entry: Entry, calls: list[Call]) -> None:
        nonce = int.from_bytes(self._services.host.generate_random_bytes(_NONCE_SIZE))
        attempt = self.writer.repeat_entry(entry, {call.session_id for call in calls}, nonce)
        for call in calls:
            call.attempt = attempt
        if attempt in self._operations:
            self._begin_stage(self._operations[attempt])
        else:
            self._add_operation(attempt)

    def _suspend_operation(self, operation: _Operation, call: Call) -> bool:
        """Return whether the dealing of the ended `call` continues."""
        has_shares = operation.certificate or (operation.dealing and operation.dealing.distribution)
        if not (has_shares and call.input_digest):
            return False
        operation.ended_calls[call] = self._services.host.get_monotonic_seconds()
        return True

    def _check_suspension(self, operation: _Operation) -> None:
        now_seconds = self._services.host.get_monotonic_seconds()
        ended_at_seconds = min(operation.ended_calls.values())
        if not (
            self._calls.has_calls if operation.dealing else self._calls.list_first_calls(operation.attempt)
        ):
            operation.unawaited_at_seconds = now_seconds
        blocking_seconds = now_seconds - max(ended_at_seconds, operation.unawaited_at_seconds)
        run_seconds = min(ended_at_seconds - operation.started_at_seconds, INPUT_CALL_SECONDS)
        is_expired = operation.dealing and now_seconds > ended_at_seconds + MAX_SUSPENSION_SECONDS
        if is_expired or blocking_seconds > max(MIN_BLOCKING_SECONDS, run_seconds / 2):
            self._record_interruption(operation.attempt)
            self._remove_operation(operation)

    def _resume_operation(self, call: Call) -> bool:
        """Return whether `call` continues a suspended dealing. Its acknowledgements are all still to come.

        Any other request to a session of that dealing ends it.
        """
        for operation in list(self._operations.values()):
            for ended_call in [item for item in operation.ended_calls if item.session_id == call.session_id]:
                is_repeat = call.request_key == ended_call.request_key
                if not (is_repeat and self._calls.list_calls(call.session_id) == [call]):
                    self._remove_operation(operation)
                    return False
                del operation.ended_calls[ended_call]
                call.attempt = operation.attempt
                self._register_if_certified(operation)
                return True
        return False

    def _detect_burst(self, call: Call) -> None:
        """Nobody awaits a standing submission. Any other call waits only if it overlaps a recent one."""
        is_overlapping = self._debouncer.has_recent_arrival and self._calls.has_other_sessions(
            call.session_id
        )
        self._debouncer.record_arrival(is_overlapping or call.rank is Rank.STANDING)
        if not is_overlapping:
            return
        for attempt, operation in list(self._operations.items()):
            calls = self._calls.list_first_calls(attempt)
            is_mergeable = all(  # A merge would add the calls that `shed_oldest_calls` has left out.
                item.batch_key == call.batch_key and not (item.was_held or item.interruption_count)
                for item in calls
            )
            if attempt.stage is Stage.NUMBERED and is_mergeable:
                self._remove_operation(operation)  # It has cost only the issuer's mask so far.

    def _fail_uncertified_inputs(self) -> None:
        for attempt in (None, *(item.attempt for item in self._operations.values() if item.dealing)):
            for call in self._calls.list_first_calls(attempt):
                if call.build_witness:
                    self._fail_call(call, WriteResult.FRAUDULENT)

    def _schedule_attempts(self) -> None:
        """Begin attempts after the current job, whose further calls then share them."""
        self._services.host.call_later(0.0, self._begin_attempts)

    def _begin_attempts(self) -> None:
        """Let inputs accumulate while another attempt deals, unless that has stalled."""
        batches: dict[tuple[object, ...], list[Call]] = {}
        repeats: dict[Entry, list[Call]] = {}
        ready_calls = self._calls.list_first_calls(None)
        is_holding = self._debouncer.is_holding and is_burst(
            ready_calls, self._services.clock.count_round_trips()
        )
        for call in ready_calls:
            if call.session_id in self._closed_ids and call.rank is not Rank.MIGRATED:
                self._fail_call(call, WriteResult.CLOSED)
            elif is_holding:
                call.was_held = True
            elif entry := self._find_repeated_entry(call):
                repeats.setdefault(entry, []).append(call)
            elif call.build_witness is None or self.floor_rounds.request_attempt(call.session_id):
                record = self.writer.get_input(call.session_id)
                needs_manual_rank = call.rank is Rank.STANDING and record.needs_manual_rank
                batches.setdefault((call.batch_key, needs_manual_rank), []).append(call)
        for entry, calls in repeats.items():
            self._repeat_entry(entry, calls)
        for calls in sorted(batches.values(), key=lambda calls: calls[0].preemption_count):
            if calls[0].build_witness is None or self._reserve_dealing(calls):
                self._begin_attempt(shed_oldest_calls(calls))

    def _reserve_dealing(self, calls: list[Call]) -> bool:
        """Return whether the batch `calls` may deal now. At the limit, a stalled dealing ends for it."""
        call, operations = calls[0], [item for item in self._operations.values() if item.dealing]
        if not (call.partition_number or all(map(self._is_stalled, operations))):
            return False
        if self.load.is_pausing and self.load.may_wait([item.session_id for item in calls]):
            return False
        if len(operations) < MAX_MASKS_PER_OWNER:
            return True
        now = self._services.clock.count_round_trips()
        stalled = next(filter(self._is_stalled, operations), None)
        if stalled is None or now < call.preempts_at_round_trips:
            return False
        for preempted in self._calls.list_first_calls(stalled.attempt):
            preempted.preemption_count += 1
            preempted.preempts_at_round_trips = now + VIEW_ROUND_TRIPS * 2**preempted.preemption_count
        self._split_operation(stalled)
        return True

    def _is_stalled(self, operation: _Operation) -> bool:
        """Return whether the attempt may be waiting for one of its sessions. Silence affects all alike."""
        dealing, backoff, clock = operation.dealing, operation.backoff, self._services.clock
        length = sum(dealing.scope.aligned_lengths) if dealing else 0
        upload_seconds = self._context.estimate_upload_round_trips(length) * clock.round_trip_seconds
        if operation.attempt.stage is Stage.PREPARING:
            is_refused = bool(operation.refusing_holders) and not operation.attempt.is_promised
            age = min(
                backoff.elapsed_round_trips, clock.count_round_trips() - operation.promised_at_round_trips
            )
            return is_refused and age > STALL_ROUND_TRIPS and backoff.elapsed_seconds > 2 * upload_seconds
        max_seconds = VIEW_ROUND_TRIPS * MIN_ROUND_TRIP_SECONDS + CONCURRENT_SHARING_COUNT * upload_seconds
        is_late = backoff.elapsed_round_trips > VIEW_ROUND_TRIPS and backoff.elapsed_seconds > max_seconds
        return dealing is not None and is_late

    def _split_operation(self, operation: _Operation) -> None:
        calls = self._calls.list_first_calls(operation.attempt)
        numbers = next(self._partition_numbers), next(self._partition_numbers)
        for index, call in enumerate(calls):
            call.partition_number = numbers[index % 2]
        self._services.counters["entry_stalled_attempts"] += 1
        self._remove_operation(operation)

    def _begin_attempt(self, calls: list[Call]) -> None:
        session_ids = self._context.select_batch([call.session_id for call in calls], MAX_BATCH_LENGTH)
        calls, issuer = calls[: len(session_ids)], None
        if calls[0].build_witness and (issuer := self._issuers.select_issuer(session_ids)) is None:
            return
        try:
            attempt, effects = self.writer.begin_attempt(session_ids, calls[0].rank)
        except (ConflictError, LimitExceededError):
            self._finish_refused_calls(calls)
            return
        self._apply_effects(effects)
        for call in calls:
            call.attempt = attempt
            self.floor_rounds.end_round(call.session_id)
            self._repeatable_entries.pop(call.session_id, None)
        operation = self._add_operation(attempt)
        if issuer is None:
            self.writer.sign_version(attempt, self._context.generate_seed(), is_withdrawal=True)
        else:
            self._services.counters["entry_self_issued_masks"] += issuer == self._services.own_index
            scope = self._context.create_scope(session_ids, issuer, attempt.number)
            on_receipts = partial(self._certify_if_promised, attempt)
            operation.dealing = self.dealing_class(self._context, self._distributions, scope, on_receipts)

    def _finish_refused_calls(self, calls: list[Call]) -> None:
        for call in calls:
            try:
                attempt, effects = self.writer.begin_attempt([call.session_id], call.rank)
            except ConflictError:
                self._fail_call(call, WriteResult.SUPERSEDED)
            except LimitExceededError:
                self._fail_call(call, WriteResult.OVER_BUDGET)
            else:
                self._repeatable_entries.pop(call.session_id, None)
                self._apply_effects(effects)
                self.writer.detach_call(attempt)

    def _add_operation(self, attempt: Attempt) -> _Operation:
        self._services.counters["entry_attempts"] += 1
        backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
        self._operations[attempt] = _Operation(attempt, backoff, self._services.host.get_monotonic_seconds())
        self._begin_stage(self._operations[attempt])
        return self._operations[attempt]

    def _remove_operation(self, operation: _Operation) -> None:
        """Stop driving the attempt. Its remaining calls begin another one."""
        del self._operations[operation.attempt]
        self.writer.detach_call(operation.attempt)
        if operation.dealing:
            operation.dealing.release_secrets()
        for call in self._calls.list_first_calls(operation.attempt):
            call.attempt = None
        self._schedule_attempts()

    def _begin_stage(self, operation: _Operation) -> None:
        def send_first_requests() -> None:
            if operation.attempt in self._operations:
                operation.is_durable = True
                self._send_requests(operation)

        operation.is_durable, operation.backoff = False, Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
        operation.recipients = Recipients(self._services.delivery_tracker)
        self._services.clock.set_active(True)
        self._services.clock.call_when_durable(send_first_requests)

    def _send_requests(self, operation: _Operation) -> None:
        if not operation.is_durable:
            return
        if operation.dealing:
            operation.dealing.send_frames()
        else:
            operation.recipients.schedule_copies(operation.attempt.list_unanswered_holders())
            self._send_due_copies(operation)

    def _send_due_copies(self, operation: _Operation) -> None:
        attempt = operation.attempt
        if not operation.recipients.has_scheduled_peers:
            return
        answered_holders = self.writer.shard.holder_weights.keys() - attempt.list_unanswered_holders()
        self._services.multicast_frame(
            operation.recipients.take_due_peers(answered_holders),
            frames.Register(attempt.entry, attempt.nonce)
            if attempt.can_count
            else frames.PrepareWithdrawal(attempt.signed),
        )

    def _certify_if_promised(self, attempt: Attempt) -> None:
        operation = self._operations.get(attempt)
        if operation is None or not attempt.is_promised:
            return
        if operation.dealing is None:
            self._begin_registration(operation, self.writer.register_withdrawal(attempt))
        elif operation.dealing.distribution and operation.dealing.distribution.is_complete:
            self.writer.begin_certification(attempt)
            operation.load_seconds = min(operation.dealing.distribution.quorum_seconds, MAX_LOAD_SECONDS)
            operation.backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
            scope = operation.dealing.scope
            failed_count = len(self._issuers.find_failed_issuers(scope.session_ids))
            operation.dealing.begin_certification(scope.issuer != scope.owner and failed_count < FAULT_BOUND)
            self._send_requests(operation)

    def _check_timeouts(self, operation: _Operation) -> None:
        attempt, dealing, age = operation.attempt, operation.dealing, operation.backoff.elapsed_round_trips
        calls = self._calls.list_first_calls(attempt)
        if attempt.stage is Stage.REGISTERING and age > REPORT_ROUND_TRIPS:
            for call in calls:  # Without a write quorum, a later call can still become pending.
                if len(self._calls.list_calls(call.session_id)) > 1:
                    self._finish_call(call, WriteResult.UNDECIDED)
        if dealing and dealing.scope.issuer != self._services.own_index:
            self._check_issuer(operation, dealing)

    def _check_issuer(self, operation: _Operation, dealing: InputDealing) -> None:
        context, scope, distribution = self._context, dealing.scope, dealing.distribution
        failed_count = len(self._issuers.find_failed_issuers(scope.session_ids))
        state = self._services.failure_detector.watch_peer(scope.issuer)
        silent_seconds = self._services.clock.get_seconds() - state.heard_at_seconds
        if (
            state.is_suspected
            and self._issuers.are_most_silent()
            and silent_seconds < MAX_COMMON_SILENCE_SECONDS
        ):
            return
        if has_issuer_stopped(context, dealing, failed_count):
            self._replace_issuer(operation, dealing, Cause.INVALID)
        elif state.is_down and distribution is None:
            self._issuers.record_outage(scope)
            self._remove_operation(operation)
        # The first phase waits for the home shard, whoever the issuer is.
        elif operation.attempt.stage is not Stage.PREPARING and (
            dealing.get_awaited_seconds() > compute_issuer_timeout(context, dealing, failed_count)
        ):
            if not (state.is_suspected or distribution):  # After the offer, the holders can be the cause too.
                self._services.delays.append((scope.issuer, "mask issuer"))
            self._replace_issuer(operation, dealing, Cause.INVALID)

    def _replace_issuer(self, operation: _Operation, dealing: InputDealing, cause: Cause) -> None:
        calls = self._calls.list_first_calls(operation.attempt)
        self._services.counters["entry_failed_issuers"] += 1
        self._issuers.record_failure(dealing.scope)
        self._remove_operation(operation)
        if dealing.scope.issuer == self._services.own_index:
            for call in calls:
                self._fail_call(call, _CAUSE_RESULTS[cause])

    def _apply_effects(self, effects: WriterEffects) -> None:
        apply_writes(self._services.host, effects.writes)
        for attempt in {item.attempt for item in effects.results if item.result is WriteResult.CLOSED}:
            self._record_interruption(attempt)
        for attempt, session_id, result in effects.results:
            if result is WriteResult.COMMITTED:
                self.reader.record_commit(session_id)
            for call in self._calls.list_calls(session_id):
                if call.attempt is attempt:
                    call.attempt = None
                    if result is not WriteResult.RETRY:
                        self._finish_call(call, result)
        for attempt in dict.fromkeys(item.attempt for item in effects.results):
            if attempt in self._operations and not attempt.active_session_ids:
                self._remove_operation(self._operations[attempt])

    def _record_interruption(self, attempt: Attempt) -> None:
        for call in () if attempt.can_count else self._calls.list_first_calls(attempt):
            call.interruption_count += 1

    def _fail_call(self, call: Call, result: WriteResult) -> None:
        is_pending = self.writer.get_input(call.session_id).state is InputState.PENDING
        self._finish_call(call, WriteResult.UNDECIDED if is_pending else result)

    def _finish_call(self, call: Call, result: WriteResult | None) -> None:
        if not self._calls.remove_call(call):
            return
        if call.attempt is not None and (
            result or not self._suspend_operation(self._operations[call.attempt], call)
        ):
            self._record_interruption(call.attempt)
            self.writer.detach_call(call.attempt)
            if not call.attempt.active_session_ids:
                self._remove_operation(self._operations[call.attempt])
        if result is not None:
            self._services.host.call_later(0.0, partial(call.on_result, result))
        self._schedule_attempts()

    def _find_operation(self, version_digest: bytes) -> _Operation | None:
        attempt = self.writer.find_attempt(version_digest)
        return self._operations.get(attempt) if attempt else None

    def _find_issued_operation(self, issuer: int, request_id: bytes) -> _Operation | None:
        for operation in self._operations.values():
            dealing = operation.dealing
            if dealing and (dealing.scope.issuer, dealing.request_id) == (issuer, request_id):
                return operation
        return None
