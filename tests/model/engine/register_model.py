"""One member's register for one session on its home shard, up to the merge of the holders' reports.

A *call* serves one request, and makes one *attempt* per version. A call's first attempt may take any position
in the order of its rank and key generation. That covers every old or empty disk of the member, and every
tie-break by header hash. Overlapping calls are running copies. Every message stays deliverable forever.

An attempt is `CERTIFIED` from the moment when its writer sends `Certify`, or signs a withdrawal's second
phase: the cheaters are assumed to have the certificate from then on. Snapshots and the answers "closed" and
"superseded" are not transitions. Each state is checked against all of them that it permits.
"""

import itertools
from enum import Enum, IntEnum, auto
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, insert_sorted, iterate_distinct, replace_item

MAX_COUNTER = 2**16
NO_VERSION = ()
LOST_REQUEST = "an acknowledged request does not hold"
FALSE_CLOSED = "a request counts after the answer 'closed'"
FALSE_SUPERSEDED = "a request counts after the answer 'superseded'"


class RegisterRule(Enum):
    RECEIPT_STORES_A_PROMISE = auto()
    REGISTER_REFUSES_BELOW_THE_PROMISE = auto()
    STORED_ENTRY_IS_REFUSED_BELOW_THE_PROMISE = auto()
    REPAIR_ONLY_RAISES_THE_ENTRY = auto()
    FROZEN_HOLDER_ACKNOWLEDGES_ONLY_ITS_TABLE = auto()
    REPAIR_KEEPS_A_FROZEN_TABLE = auto()
    FREEZE_OUTLIVES_THE_OUTCOME = auto()
    WITHDRAWAL_HAS_A_FIRST_PHASE = auto()
    WITHDRAWAL_HAS_A_SECOND_SIGNATURE = auto()
    WITHDRAWAL_HAS_A_NONCE = auto()
    FIRST_PHASE_ENDS_WITH_THE_CALL = auto()
    ONLY_A_LIVE_CALL_RAISES_ITS_VERSION = auto()
    REFUSAL_SHOWS_THE_PROMISE = auto()
    VERSION_HAS_A_RANK = auto()
    VERSION_HAS_A_KEY_GENERATION = auto()
    RANK_PRECEDES_THE_KEY_GENERATION = auto()
    CLOSED_CONSIDERS_EVERY_ATTEMPT = auto()
    SUPERSEDED_NEEDS_A_COMMITTED_VERSION = auto()


class Request(NamedTuple):
    is_manual: bool = True
    key_generation: int = 0
    is_withdrawal: bool = False
    exhausts_counter: bool = False

    @property
    def priority(self):
        return self.is_manual, self.key_generation


class Phase(IntEnum):
    SHARING = auto()
    CERTIFIED = auto()
    COMMITTED = auto()


class Attempt(NamedTuple):
    call_index: int
    version: tuple
    phase: Phase = Phase.SHARING
    is_background: bool = False


class Call(NamedTuple):
    is_live: bool
    earlier_calls: tuple
    """The indexes of the calls that had returned, with any answer, when this one began."""


class Register(NamedTuple):
    promise: tuple = NO_VERSION
    entry: tuple = NO_VERSION
    is_frozen: bool = False


class Holder(NamedTuple):
    """An honest index. `receipts`, `acknowledgements` and `reports` are the versions in its sent messages."""

    register: Register = Register()
    receipts: tuple = ()
    acknowledgements: tuple = ()
    reports: tuple = ()
    storage: tuple = ()
    """The disks of `storage_model`."""

    def record_answer(self, field, version):
        return self._replace(**{field: tuple(sorted({*getattr(self, field), version}))})


class State(NamedTuple):
    calls: tuple
    attempts: tuple
    holders: tuple


class HolderRules(Model):
    """The reactions of an honest holder. `test_register_conformance` compares the production code to them."""

    def handle_share(self, register, version):
        """Return the next register, and whether the holder answers `Receipt`."""
        if register.is_frozen or version < register.promise:
            return register, False
        if self.enforces(RegisterRule.RECEIPT_STORES_A_PROMISE):
            register = register._replace(promise=version)
        return register, True

    def handle_register(self, register, version):
        """Return the next register, and whether the holder answers `Registered`."""
        promise, entry, is_frozen = register
        if version == entry:
            rule = RegisterRule.STORED_ENTRY_IS_REFUSED_BELOW_THE_PROMISE
            return register, self.allows(rule, version >= promise)
        if not self.allows(RegisterRule.REGISTER_REFUSES_BELOW_THE_PROMISE, version >= promise):
            return register, False
        if is_frozen:
            return register, self.allows(RegisterRule.FROZEN_HOLDER_ACKNOWLEDGES_ONLY_ITS_TABLE)
        return Register(max(promise, version), max(entry, version)), True

    def handle_repair(self, register, version):
        """Return the register after it learns the certified `version` without answering."""
        register = register._replace(promise=max(register.promise, version))
        if not self.allows(RegisterRule.REPAIR_KEEPS_A_FROZEN_TABLE, not register.is_frozen):
            return register
        if not self.allows(RegisterRule.REPAIR_ONLY_RAISES_THE_ENTRY, version > register.entry):
            return register
        return register._replace(entry=version)


class RegisterModel(HolderRules):
    """`requests` begin in their order, and make at most `attempt_limit` attempts together.

    Without `has_freeze`, each holder's current table counts as its report. That loses no behavior, because
    a frozen holder sends only what one that receives nothing new may send.
    """

    def __init__(
        self, quorums, requests, attempt_limit, has_freeze=False, has_copies=False, removed_rule=None
    ):
        super().__init__(removed_rule)
        self.quorums = quorums
        self._requests = requests
        self._attempt_limit = attempt_limit
        self._has_freeze = has_freeze
        self._has_copies = has_copies

    def list_initial_states(self):
        return [State((), (), (Holder(),) * self.quorums.honest_count)]

    def iterate_transitions(self, state):
        for label, successor, is_honest in self.iterate_writer_steps(state):
            yield Transition(label, self._drop_unused_answers(successor), is_honest)
        for holder, others in iterate_distinct(state.holders):
            for label, successor, is_honest in self.iterate_holder_steps(state, holder, others):
                if successor != holder:
                    holders = insert_sorted(others, successor)
                    yield Transition(label, State(state.calls, state.attempts, holders), is_honest)

    def find_violation(self, state):
        committed_calls = {item.call_index for item in state.attempts if item.phase is Phase.COMMITTED}
        for counted_call in self.list_countable_calls(state):
            if any(self._is_replaced_by(state, counted_call, index) for index in committed_calls):
                return LOST_REQUEST
            if counted_call is not None and not state.calls[counted_call].is_live:
                if self._may_answer_closed(state, counted_call):
                    return FALSE_CLOSED
                if self._may_answer_superseded(state, counted_call):
                    return FALSE_SUPERSEDED
        return None

    def is_goal(self, state):
        """Every live call is acknowledged, unless a close, a higher priority or `attempt_limit` stops it."""
        if any(holder.register.is_frozen for holder in state.holders):
            return True
        if not state.attempts:
            return True
        highest = max(state.attempts, key=lambda attempt: attempt.version)
        priority = max(request.priority for request in self._requests[: len(state.calls)])
        return not any(
            call.is_live
            and self._requests[index].priority == priority
            and (self._may_retry(state) or index == highest.call_index)
            for index, call in enumerate(state.calls)
        )

    def iterate_holder_steps(self, state, holder, others):
        for attempt in state.attempts:
            version = attempt.version
            register, is_accepted = self.handle_share(holder.register, version)
            if is_accepted:
                successor = self.store_before_answer(holder, register)
                if self._may_certify(state, attempt):
                    successor = successor.record_answer("receipts", version)
                yield Transition(("Receipt", version), successor)
            if not self._has_certificate(attempt):
                continue
            register, is_accepted = self.handle_register(holder.register, version)
            if is_accepted:
                successor = self.store_before_answer(holder, register)
                if attempt.phase is Phase.CERTIFIED:
                    successor = successor.record_answer("acknowledgements", version)
                yield Transition(("Registered", version), successor)
            register = self.handle_repair(holder.register, version)
            yield Transition(("repair", version), holder._replace(register=register))
        if self._has_freeze:
            successor = self.store_before_answer(holder, holder.register._replace(is_frozen=True))
            entry = holder.register.entry
            yield Transition(("freeze and report", entry), successor.record_answer("reports", entry))
        if self.allows(RegisterRule.FREEZE_OUTLIVES_THE_OUTCOME) and self.list_countable_calls(state):
            yield Transition(("delete the session",), holder._replace(register=Register()))

    def store_before_answer(self, holder, register):
        return holder._replace(register=register)

    def iterate_writer_steps(self, state):
        if len(state.calls) < len(self._requests):
            yield from self._iterate_new_calls(state)
        for index, call in enumerate(state.calls):
            if call.is_live:
                yield Transition(("timeout or crash", index), self._end_call(state, index), False)
            if self._may_retry(state) and self.allows(
                RegisterRule.ONLY_A_LIVE_CALL_RAISES_ITS_VERSION, call.is_live
            ):
                yield from self._iterate_retries(state, index)
        for index in range(len(state.attempts)):
            yield from self._iterate_phase_changes(state, index)

    def _iterate_new_calls(self, state):
        index = len(state.calls)
        earlier_calls = tuple(number for number, call in enumerate(state.calls) if not call.is_live)
        if len(earlier_calls) < index and not self._has_copies:
            return
        request = self._requests[index]
        attempts = [Attempt(index, version) for version in self._list_new_versions(state, request)]
        if request.is_withdrawal and self.allows(RegisterRule.WITHDRAWAL_HAS_A_NONCE):
            # An equal header makes the recorded answers to the earlier withdrawal valid for this one.
            attempts += [
                item._replace(call_index=index)
                for item in state.attempts
                if self._requests[item.call_index] == request
                and any(other.version > item.version for other in state.attempts)
            ]
        for attempt in attempts:
            calls = (*state.calls, Call(True, earlier_calls))
            successor = State(calls, (*state.attempts, attempt), state.holders)
            yield Transition(("call", index, attempt.version), successor, False)

    def _iterate_retries(self, state, call_index):
        own_version = self._list_attempts(state, call_index)[-1].version
        shown_versions = [item.version for item in state.attempts if item.version > own_version]
        is_honest = self.enforces(RegisterRule.REFUSAL_SHOWS_THE_PROMISE) and any(
            holder.register.promise > own_version for holder in state.holders
        )
        for version in self._list_new_versions(state, self._requests[call_index]):
            if shown_versions and version > min(shown_versions):
                attempt = Attempt(call_index, version, is_background=not state.calls[call_index].is_live)
                successor = state._replace(attempts=(*state.attempts, attempt))
                yield Transition(("retry", call_index, version), successor, is_honest)

    def _iterate_phase_changes(self, state, index):
        attempt = state.attempts[index]
        if self._may_certify(state, attempt):
            answer_count = sum(attempt.version in holder.receipts for holder in state.holders)
            phase, quorum = Phase.CERTIFIED, self.quorums.receipt_quorum
            if self._is_withdrawal(attempt) and self.allows(RegisterRule.WITHDRAWAL_HAS_A_FIRST_PHASE):
                quorum = 0
        elif attempt.phase is Phase.CERTIFIED:
            answer_count = sum(attempt.version in holder.acknowledgements for holder in state.holders)
            phase, quorum = Phase.COMMITTED, self.quorums.write_quorum
            state = self._end_call(state, attempt.call_index)
        else:
            return
        if answer_count + self.quorums.cheater_count >= quorum:
            successor = state._replace(
                attempts=replace_item(state.attempts, index, attempt._replace(phase=phase))
            )
            yield Transition((phase.name.lower(), attempt.version), successor, answer_count >= quorum)

    def _list_new_versions(self, state, request):
        """Return one version in each gap between the existing ones of the same rank and key generation."""
        rank = int(request.is_manual) if self.enforces(RegisterRule.VERSION_HAS_A_RANK) else 0
        generation = request.key_generation if self.enforces(RegisterRule.VERSION_HAS_A_KEY_GENERATION) else 0
        prefix = (rank, generation)
        if self.allows(RegisterRule.RANK_PRECEDES_THE_KEY_GENERATION):
            prefix = (generation, rank)
        if request.exhausts_counter:
            return [(*prefix, MAX_COUNTER)]
        counters = {item.version[2] for item in state.attempts if item.version[:2] == prefix}
        gaps = itertools.pairwise(sorted({0, MAX_COUNTER, *counters}))
        return [(*prefix, (lower + upper) // 2) for lower, upper in gaps]

    def _drop_unused_answers(self, state):
        """Merge states that differ only in answers which no writer will count."""
        sharing = {item.version for item in state.attempts if self._may_certify(state, item)}
        certified = {item.version for item in state.attempts if item.phase is Phase.CERTIFIED}
        holders = (
            holder._replace(
                receipts=tuple(item for item in holder.receipts if item in sharing),
                acknowledgements=tuple(item for item in holder.acknowledgements if item in certified),
            )
            for holder in state.holders
        )
        return state._replace(holders=tuple(sorted(holders)))

    def list_countable_calls(self, state):
        """Return the call that each possible snapshot counts, or None for a snapshot without an entry."""
        if self._has_freeze:
            reports = sorted(holder.reports[0] for holder in state.holders if holder.reports)
        else:
            reports = sorted(holder.register.entry for holder in state.holders)
        honest_report_count = self.quorums.report_quorum - self.quorums.cheater_count
        if len(reports) < honest_report_count:
            return []
        lowest_merge = max(reports[:honest_report_count], default=NO_VERSION)
        calls = {item.version: item.call_index for item in state.attempts if self._has_certificate(item)}
        return [index for version, index in {NO_VERSION: None, **calls}.items() if version >= lowest_merge]

    def _is_replaced_by(self, state, counted_call, committed_call):
        if counted_call is None or counted_call in state.calls[committed_call].earlier_calls:
            return True
        return self._requests[counted_call].priority < self._requests[committed_call].priority

    def _may_answer_closed(self, state, call_index):
        attempts = self._list_attempts(state, call_index)
        if self.allows(RegisterRule.CLOSED_CONSIDERS_EVERY_ATTEMPT):
            attempts = attempts[-1:]
        return self._has_freeze and all(attempt.phase is Phase.SHARING for attempt in attempts)

    def _may_answer_superseded(self, state, call_index):
        own_version = self._list_attempts(state, call_index)[-1].version
        return any(
            self.allows(RegisterRule.SUPERSEDED_NEEDS_A_COMMITTED_VERSION, item.phase is Phase.COMMITTED)
            for item in state.attempts
            if item.version > own_version
        )

    def _may_certify(self, state, attempt):
        is_running = state.calls[attempt.call_index].is_live or attempt.is_background
        return attempt.phase is Phase.SHARING and self.allows(
            RegisterRule.FIRST_PHASE_ENDS_WITH_THE_CALL, is_running
        )

    def _may_retry(self, state):
        return len(state.attempts) + len(self._requests) - len(state.calls) < self._attempt_limit

    def _has_certificate(self, attempt):
        if attempt.phase is not Phase.SHARING:
            return True
        return self._is_withdrawal(attempt) and self.allows(RegisterRule.WITHDRAWAL_HAS_A_SECOND_SIGNATURE)

    def _is_withdrawal(self, attempt):
        return self._requests[attempt.call_index].is_withdrawal

    @staticmethod
    def _list_attempts(state, call_index):
        return [attempt for attempt in state.attempts if attempt.call_index == call_index]

    @staticmethod
    def _end_call(state, index):
        return state._replace(
            calls=replace_item(state.calls, index, state.calls[index]._replace(is_live=False))
        )
