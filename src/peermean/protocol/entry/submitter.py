"""The owner's side: it batches the calls into attempts, and drives each to its result without any deadline.

It needs no role of a holder, so a member without shares can run it. A failed issuer, a shown version, or a
closed session or replaced call of the batch ends an attempt, and its calls begin another with new secrets.
Only an entry with a certificate is stored, and is registered again after a restart. So is one whose request
is repeated.

An owner has one dealing at a time, so a backlog forms larger batches, and no further entries. A slow attempt
is never ended. But one session without a quorum must block no other. So a batch that holders *refuse* is
halved until that session is alone, and it then yields to waiting calls, at intervals that double.
"""

import itertools
from collections.abc import Callable
from functools import partial

from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, LimitExceededError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.timeouts import (
    INPUT_CALL_SECONDS,
    OUTAGE_SECONDS,
    REQUEST_ROUND_TRIPS,
    STALL_ROUND_TRIPS,
    VIEW_ROUND_TRIPS,
)
from peermean.protocol.delivery.receipts import Recipients
from peermean.protocol.entry import frames
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.calls import Call, Operation, RequestKey, count_unrefused_calls, is_burst
from peermean.protocol.entry.certification import LOAD_FACTOR
from peermean.protocol.entry.context import MAX_BATCH_LENGTH, EntryContext
from peermean.protocol.entry.debouncer import Debouncer
from peermean.protocol.entry.distribution import MAX_LOAD_SECONDS, Distributions
from peermean.protocol.entry.floor_rounds import FloorRounds
from peermean.protocol.entry.frames import Cause
from peermean.protocol.entry.header import create_register_shard
from peermean.protocol.entry.input_dealing import InputDealing, is_offer_valid
from peermean.protocol.entry.issuer_order import IssuerOrder
from peermean.protocol.entry.issuer_timeouts import compute_issuer_timeout, has_issuer_stopped
from peermean.protocol.entry.load import EntryLoad
from peermean.protocol.entry.register_reader import RegisterReader
from peermean.protocol.entry.replacement_check import ReplacementCheck
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.attempts import Attempt, Stage, WriteResult
from peermean.protocol.register.replies import Phase
from peermean.protocol.register.versions import Entry, Rank, Version
from peermean.protocol.register.writer import InputState, Writer, WriterEffects

MAX_COMMON_SILENCE_SECONDS = INPUT_CALL_SECONDS / 2
"""A silent issuer is kept for this long while most others are silent too."""
_NONCE_SIZE = 7
_CORRECTION_PARTITION = -1
_CAUSE_RESULTS = {Cause.INVALID: WriteResult.UNAVAILABLE, Cause.OVER_BUDGET: WriteResult.OVER_BUDGET}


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
        self.find_replaceable_version: Callable[[bytes], Version | None] = lambda session_id: None
        """For an unattended request, the highest version of another disk that it may replace."""
        self.reader.answer_listeners.append(self._handle_answer)
        self._context = context
        self._distributions = distributions
        self._calls: dict[bytes, Call] = {}
        """By session ID, the oldest first."""
        self.load = EntryLoad(services, self._calls)
        self._debouncer = Debouncer(services.clock, gap_round_trips=1)
        self._partition_numbers = itertools.count(1)
        self._issuers = IssuerOrder(context)
        self._operations: dict[Attempt, Operation] = {}
        self._closed_ids: set[bytes] = set()
        self._corrected_ids: set[bytes] = set()
        """The sessions whose replaced call has ended a batch's dealing. Their next ones get another batch."""
        self._closed_attempt_count = 0
        """The attempts that a close has ended since the latest certificate."""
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
        """Whether further sessions would wait too long for their entries. Refused ones do not count."""
        call_count, dealing_count, dealing_seconds = count_unrefused_calls(self._calls.values()), 0, 0.0
        if running := self.find_dealing_operation():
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
        """Replace the session's call, and return a function that ends `call` without a result.

        `on_result` is never called synchronously.
        """
        if earlier := self._calls.get(call.session_id):
            self._finish_call(earlier, WriteResult.SUPERSEDED)
        call.added_at_round_trips = self._services.clock.count_round_trips()
        self._calls[call.session_id] = call
        if call.session_id in self._corrected_ids:
            call.partition_number = _CORRECTION_PARTITION
        if call.session_id in self._context.sessions:
            self._detect_burst(call)
            self._schedule_attempts()
        else:
            self._finish_call(call, WriteResult.CLOSED)
        return partial(self._finish_call, call, None)

    def find_session_operation(self, session_id: bytes) -> Operation | None:
        """Return the one that serves the session's call, or without a call its pending entry."""
        if call := self._calls.get(session_id):
            return self._operations[call.attempt] if call.attempt else None
        operations = self._operations.values()
        return next((item for item in operations if session_id in item.attempt.active_session_ids), None)

    def find_dealing_operation(self) -> Operation | None:
        return next((item for item in self._operations.values() if item.dealing), None)

    def has_repeatable_entry(self, session_id: bytes) -> bool:
        return session_id in self._repeatable_entries

    def has_call(self, session_id: bytes) -> bool:
        return session_id in self._calls

    def is_awaiting_entries(self, session_id: bytes) -> bool:
        """Return whether this member's own request, or probably another's, is still to be registered."""
        return session_id in self._calls or self.load.has_recent_share(session_id)

    def close_session(self, session_id: bytes) -> None:
        """Begin no further sharing for a session whose holders freeze. They would refuse its whole batch."""
        self._closed_ids.add(session_id)
        for attempt, operation in list(self._operations.items()):
            if attempt.stage is Stage.NUMBERED and session_id in attempt.session_ids:
                self._closed_attempt_count += 1
                self._remove_operation(operation)
        if session_id in self._calls:
            self._schedule_attempts()

    def finish_session(self, session_id: bytes) -> None:
        self._closed_ids.discard(session_id)
        self._corrected_ids.discard(session_id)
        self._repeatable_entries.pop(session_id, None)
        self.load.finish_session(session_id)
        self.floor_rounds.end_round(session_id)
        if call := self._calls.get(session_id):
            self._fail_call(call, WriteResult.CLOSED)
        for operation in list(self._operations.values()):
            if operation.dealing and session_id in operation.attempt.session_ids:
                self._remove_operation(operation)  # No verifier has the joint circuit any longer.
        self._apply_effects(self.writer.finish_session(session_id))
        self._issuers.finish_session(session_id)

    def handle_round(self) -> None:
        self._debouncer.handle_round()
        self.floor_rounds.handle_round({call.session_id for call in self._list_calls(None)})
        if self._services.own_index in self._context.fraudulent_dealers:
            self._fail_uncertified_inputs()
        for operation in list(self._operations.values()):
            if len(operation.attempt.session_ids) > 1 and self._is_refused(operation):
                self._split_operation(operation)
            elif operation.dealing and not operation.certificate:
                self._check_issuer(operation, operation.dealing)
        for operation in list(self._operations.values()):
            certification = (
                not operation.certificate and operation.dealing and operation.dealing.certification
            )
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
        calls = sorted(self._list_calls(operation.attempt), key=lambda call: call.session_id)
        witnesses = [call.build_witness() for call in calls if call.build_witness]
        sign_version = partial(
            self.writer.sign_version, operation.attempt, allows_repeat=calls[0].allows_repeat
        )
        operation.dealing.share_input(offer, witnesses, sign_version)
        self._record_advance(operation)
        operation.backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)

    def handle_reply(self, holder: int, frame: frames.RegisterReply | frames.Receipt) -> None:
        if frame.reply is not None:
            self.reader.handle_reply(holder, frame.reply)
            nonce = frame.nonce if isinstance(frame, frames.RegisterReply) else 0
            self._apply_effects(self.writer.handle_reply(holder, frame.reply, nonce))
            if operation := self._find_operation(frame.reply.version_digest):
                if not frame.reply.is_accepted:
                    operation.refusing_holders.add(holder)
                elif operation.attempt.can_count == (frame.reply.phase is Phase.REGISTER):
                    operation.refusing_holders.discard(holder)
                    if holder not in operation.accepting_holders:
                        operation.accepting_holders.add(holder)
                        self._record_advance(operation)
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
        if rejection.frame_name == frames.Share.__name__:
            self._handle_invalid_share(peer, rejection)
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

    def _handle_invalid_share(self, holder: int, rejection: frames.Rejection) -> None:
        """Fail the calls once the final rejections of their shares rule out a quorum."""
        if self._services.own_index in self._context.fraudulent_dealers:
            return  # `handle_round` fails them with that cause.
        operation, shard = self._find_operation(rejection.subject), self.writer.shard
        if operation and operation.attempt.stage is Stage.PREPARING:
            operation.refusing_holders.add(holder)
            operation.rejecting_holders.add(holder)
            if (
                shard.count_share_indexes(shard.holder_weights.keys() - operation.rejecting_holders)
                < shard.read_quorum
            ):
                for call in self._list_calls(operation.attempt):
                    self._fail_call(call, WriteResult.UNAVAILABLE)

    def _handle_answer(self, holder: int, answer: frames.RegisterAnswer) -> None:
        for operation in list(self._operations.values()):
            if (check := operation.replacement_check) and check.nonce == answer.nonce:
                check.handle_answer(holder, answer)
                self._register_if_certified(operation)

    def _register_if_certified(self, operation: Operation) -> None:
        attempt, dealing, certificate = operation.attempt, operation.dealing, operation.certificate
        if dealing is None and attempt.is_promised and self._check_replacements(operation):
            self._begin_registration(operation, self.writer.register_withdrawal(attempt))
        elif dealing and certificate and self._check_replacements(operation):
            dealing.release_secrets()
            operation.dealing, self._closed_attempt_count = None, 0
            self._corrected_ids.difference_update(attempt.session_ids)
            self.load.record_entry(operation.started_at_seconds, len(attempt.session_ids))
            self._schedule_attempts()
            self._begin_registration(operation, self.writer.register_entry(attempt, certificate))

    def _check_replacements(self, operation: Operation) -> bool:
        """Return whether the promised attempt may count. End its calls that another copy has replaced."""
        attempt = operation.attempt
        if all(self.find_replaceable_version(key) is None for key in attempt.session_ids):
            return True
        if operation.replacement_check is None:
            operation.replacement_check = ReplacementCheck(self._context, self.writer, attempt.session_ids)
            operation.replacement_check.query_holders(operation.accepting_holders)
            operation.backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
        for call in filter(self._is_replaced, self._list_calls(attempt)):
            self._fail_call(call, WriteResult.SUPERSEDED)
        return attempt in self._operations and operation.replacement_check.is_complete

    def _is_replaced(self, call: Call) -> bool:
        version = self.find_replaceable_version(call.session_id)
        return version is not None and self.writer.get_input(call.session_id).shown > version

    def _record_advance(self, operation: Operation) -> None:
        operation.advanced_at_seconds = self._services.clock.get_seconds()

    def _list_calls(self, attempt: Attempt | None) -> list[Call]:
        """Return the calls that `attempt` serves, or for None those that are ready for an attempt."""
        return [call for call in self._calls.values() if call.attempt is attempt]

    def _begin_registration(self, operation: Operation, effects: WriterEffects) -> None:
        self._apply_effects(effects)
        for call in self._list_calls(operation.attempt):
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

    def _detect_burst(self, call: Call) -> None:
        """Nobody awaits a standing submission. Any other call waits only if it overlaps a recent one."""
        is_overlapping = self._debouncer.has_recent_arrival and len(self._calls) > 1
        self._debouncer.record_arrival(is_overlapping or call.rank is Rank.STANDING)
        if not is_overlapping:
            return
        for attempt, operation in list(self._operations.items()):
            calls = self._list_calls(attempt)
            is_mergeable = all(item.batch_key == call.batch_key and not item.was_held for item in calls)
            if attempt.stage is Stage.NUMBERED and is_mergeable and not self._closed_attempt_count:
                self._remove_operation(operation)  # It has cost only the issuer's mask so far.

    def _fail_uncertified_inputs(self) -> None:
        for attempt in (None, *(item.attempt for item in self._operations.values() if item.dealing)):
            for call in self._list_calls(attempt):
                if call.build_witness:
                    self._fail_call(call, WriteResult.FRAUDULENT)

    def _schedule_attempts(self) -> None:
        """Begin attempts after the current job, whose further calls then share them."""
        self._services.host.call_later(0.0, self._begin_attempts)

    def _begin_attempts(self) -> None:
        """Let inputs accumulate while another attempt deals, unless holders refuse that."""
        batches: dict[tuple[object, ...], list[Call]] = {}
        repeats: dict[Entry, list[Call]] = {}
        ready_calls = self._list_calls(None)
        is_holding = self._debouncer.is_holding and is_burst(
            ready_calls, self._services.clock.count_round_trips()
        )
        for call in ready_calls:
            if call.session_id in self._closed_ids and call.rank is not Rank.MIGRATED:
                self._fail_call(call, WriteResult.CLOSED)
            elif self._is_replaced(call):
                self._fail_call(call, WriteResult.SUPERSEDED)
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
                # In a backlog, the oldest session is the next to close, and would end each attempt in turn.
                self._begin_attempt(calls[len(calls) // 2 :] if self._closed_attempt_count > 1 else calls)

    def _reserve_dealing(self, calls: list[Call]) -> bool:
        """Return whether the batch `calls` may deal now. A refused dealing ends for it."""
        if self.load.is_pausing and self.load.may_wait([item.session_id for item in calls]):
            return False
        running, now = self.find_dealing_operation(), self._services.clock.count_round_trips()
        if running is None:
            return True
        if not self._is_refused(running) or now < calls[0].preempts_at_round_trips:
            return False
        for preempted in self._list_calls(running.attempt):
            preempted.preemption_count += 1
            preempted.preempts_at_round_trips = now + VIEW_ROUND_TRIPS * 2**preempted.preemption_count
        self._split_operation(running)
        return True

    def _is_refused(self, operation: Operation) -> bool:
        """Return whether the attempt may be waiting for one of its sessions. Silence affects all alike.

        Cheaters can refuse any attempt. So unless the refusals rule out a quorum, its upload has time to end.
        """
        attempt, dealing, clock = operation.attempt, operation.dealing, self._services.clock
        idle_seconds, shard = clock.get_seconds() - operation.advanced_at_seconds, self.writer.shard
        if attempt.stage is Stage.PREPARING and operation.refusing_holders and not attempt.is_promised:
            other_holders = shard.holder_weights.keys() - operation.refusing_holders
            if shard.count_share_indexes(other_holders) >= shard.read_quorum:
                idle_seconds -= operation.max_upload_seconds
            return idle_seconds > STALL_ROUND_TRIPS * clock.round_trip_seconds
        if attempt.stage is Stage.PREPARING or dealing is None:
            return False
        # The refusals of the mask shard go to the issuer. They show only in the failure of an honest one.
        failed_count = len(self._issuers.find_failed_issuers(attempt.session_ids))
        is_last_resort = failed_count > FAULT_BOUND or dealing.scope.issuer == dealing.scope.owner
        timeout_seconds = VIEW_ROUND_TRIPS * clock.round_trip_seconds + 2 * operation.max_upload_seconds
        return is_last_resort and idle_seconds > timeout_seconds

    def _split_operation(self, operation: Operation) -> None:
        calls = self._list_calls(operation.attempt)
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

    def _add_operation(self, attempt: Attempt) -> Operation:
        self._services.counters["entry_attempts"] += 1
        backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
        self._operations[attempt] = Operation(attempt, backoff, self._services.host.get_monotonic_seconds())
        self._begin_stage(self._operations[attempt])
        return self._operations[attempt]

    def _remove_operation(self, operation: Operation) -> None:
        """Stop driving the attempt. Its remaining calls begin another one."""
        del self._operations[operation.attempt]
        self.writer.detach_call(operation.attempt)
        if operation.dealing:
            operation.dealing.release_secrets()
        for call in self._list_calls(operation.attempt):
            call.attempt = None
        self._schedule_attempts()

    def _begin_stage(self, operation: Operation) -> None:
        def send_first_requests() -> None:
            if operation.attempt in self._operations:
                operation.is_durable = True
                self._send_requests(operation)

        operation.is_durable, operation.backoff = False, Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
        operation.accepting_holders, operation.replacement_check = set(), None
        self._record_advance(operation)
        operation.recipients = Recipients(self._services.delivery_tracker)
        self._services.clock.set_active(True)
        self._services.clock.call_when_durable(send_first_requests)

    def _send_requests(self, operation: Operation) -> None:
        if not operation.is_durable:
            return
        if operation.replacement_check:
            operation.replacement_check.query_holders(operation.accepting_holders)
        if operation.dealing:
            operation.dealing.send_frames()
        else:
            operation.recipients.schedule_copies(operation.attempt.list_unanswered_holders())
            self._send_due_copies(operation)

    def _send_due_copies(self, operation: Operation) -> None:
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
            self._register_if_certified(operation)
        elif operation.dealing.distribution and operation.dealing.distribution.is_complete:
            self.writer.begin_certification(attempt)
            self._record_advance(operation)
            operation.load_seconds = min(operation.dealing.distribution.quorum_seconds, MAX_LOAD_SECONDS)
            operation.backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
            scope = operation.dealing.scope
            failed_count = len(self._issuers.find_failed_issuers(scope.session_ids))
            operation.dealing.begin_certification(scope.issuer != scope.owner and failed_count < FAULT_BOUND)
            self._send_requests(operation)

    def _check_issuer(self, operation: Operation, dealing: InputDealing) -> None:
        context, scope, distribution = self._context, dealing.scope, dealing.distribution
        if scope.issuer == scope.owner:
            return
        if dealing.is_issuer_busy:
            self._record_advance(operation)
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

    def _replace_issuer(self, operation: Operation, dealing: InputDealing, cause: Cause) -> None:
        calls = self._list_calls(operation.attempt)
        self._services.counters["entry_failed_issuers"] += 1
        self._issuers.record_failure(dealing.scope)
        self._remove_operation(operation)
        if dealing.scope.issuer == self._services.own_index:
            for call in calls:
                self._fail_call(call, _CAUSE_RESULTS[cause])

    def _apply_effects(self, effects: WriterEffects) -> None:
        apply_writes(self._services.host, effects.writes)
        results = {item.result for item in effects.results if not item.attempt.can_count}
        self._closed_attempt_count += WriteResult.CLOSED in results
        for attempt, session_id, result in effects.results:
            if result is WriteResult.COMMITTED:
                self.reader.record_commit(session_id)
            if (call := self._calls.get(session_id)) and call.attempt is attempt:
                call.attempt = None
                if result is not WriteResult.RETRY:
                    self._finish_call(call, result)
        for attempt in dict.fromkeys(item.attempt for item in effects.results):
            if attempt in self._operations and not attempt.active_session_ids:
                self._remove_operation(self._operations[attempt])

    def _fail_call(self, call: Call, result: WriteResult) -> None:
        is_pending = self.writer.get_input(call.session_id).state is InputState.PENDING
        self._finish_call(call, WriteResult.UNDECIDED if is_pending else result)

    def _finish_call(self, call: Call, result: WriteResult | None) -> None:
        if self._calls.get(call.session_id) is not call:
            return
        del self._calls[call.session_id]
        if call.attempt is not None:
            if (
                call.attempt.stage in (Stage.PREPARING, Stage.CERTIFYING)
                and len(call.attempt.session_ids) > 1
            ):
                self._corrected_ids.add(call.session_id)
            self.writer.detach_call(call.attempt)
            if not call.attempt.active_session_ids:
                self._remove_operation(self._operations[call.attempt])
        if result is not None:
            self._services.host.call_later(0.0, partial(call.on_result, result))
        self._schedule_attempts()

    def _find_operation(self, version_digest: bytes) -> Operation | None:
        attempt = self.writer.find_attempt(version_digest)
        return self._operations.get(attempt) if attempt else None

    def _find_issued_operation(self, issuer: int, request_id: bytes) -> Operation | None:
        for operation in self._operations.values():
            dealing = operation.dealing
            if dealing and (dealing.scope.issuer, dealing.request_id) == (issuer, request_id):
                return operation
        return None
