"""A session's status: its phase, the reason for a delay, and the state of this member's input."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS, OUTAGE_SECONDS
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.instance.endpoint import Endpoint
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.status import InputStatus, SessionStatus, Status

MAX_AWAITED_MEMBER_COUNT = 20
_CANNOT_VOTE_REASON = "since its start, this node has reached too few members within two hops to vote"
RECOVERY_MESSAGE = (
    "many members have lost or restored their disks, so sessions wait until a quorum has recovered"
)
MISSING_VOTE_MESSAGE = (
    "sessions wait for a quorum in which this node cannot vote, because it may have lost an earlier vote or "
    "has too few witnesses; start the absent nodes"
)
UNWRITABLE_REASON = (
    "too many holders have lost or restored their disks, so submissions to it can fail; its acknowledged "
    "inputs still count. For further ones, its organizer must cancel it and announce it again"
)
_FORK_LIMIT_REASON = (
    "its organizer has signed too many announcements with equal sequence numbers, so none of its sessions "
    "runs under this roster version; amend the roster and announce it again"
)
UNKNOWN_INPUT_REASON = (
    "this node may lack its latest submission or withdrawal, which still holds; "
    "submit or withdraw to replace it"
)
_DAMAGED_INPUT_REASON = (
    "this node's copy of its submission was damaged on its disk; what was acknowledged still holds"
)
_EXTENDED_REASON = (
    "the policy's min_open_hours count from the announcement, so it may take inputs even after closes_at"
)
_MIGRATION_REASON = "it waits for members to share the inputs that they stored before the upgrade"
_HALF_OPENED_REASON = (
    "an earlier release had begun to open or cancel it, so a second run could reveal costs or change its "
    "outcome. It ends when a member supplies that outcome, or all have confirmed that they have none. "
    "Start the absent nodes, or expel the members that will not return"
)


class RunningState(NamedTuple):
    """The progress of a session between its close and its outcome."""

    phase: str
    delay_reason: str | None
    closed_seconds: float
    endpoints: Iterable[Endpoint]
    """The slot and the result runs for whose steps the session waits."""


class StatusBuilder:
    def __init__(self, services: Services, lifecycle: SessionLifecycle, is_ready: Callable[[], bool]) -> None:
        self._services = services
        self._roster = services.roster
        self._own_index = services.own_index
        self._lifecycle = lifecycle
        self._registry = lifecycle.registry
        self._chain = lifecycle.chain
        self._submissions = lifecycle.submissions
        self._is_ready = is_ready

    def build_status(self, record: SessionRecord) -> SessionStatus:
        lifecycle = self._lifecycle
        is_outcome_durable = record.session_id not in lifecycle.unreported_ids
        status = self._describe_progress(record, is_outcome_durable)
        poll = lifecycle.outcome_poll
        if record.is_half_opened and not status.is_final and poll.find_collector(record) == self._own_index:
            members = poll.list_awaited_members(record)[:MAX_AWAITED_MEMBER_COUNT]
            status = replace(status, awaited_members=[self._roster.members[item].name for item in members])
        is_unproposed = status.phase == "queued" and not self._chain.eligibility.may_be_consumed(record)
        if is_unproposed and not self._registry.is_below_fork_limit(record.organizer):
            status = replace(status, status="delayed", reason=_FORK_LIMIT_REASON)
        if status.status == "delayed" and not self._services.vote_witnesses.can_vote:
            status = replace(status, reason=f"{status.reason}; {_CANNOT_VOTE_REASON}")
        return self._annotate_input(record, status)

    def get_input_status(self, record: SessionRecord) -> InputStatus:
        """A disk that may be old shows `pending`, until it has read its register from the holders."""
        inputs, reader = self._chain.inputs, self._chain.pipeline.entry.reader
        if record.finished_at is not None:
            is_counted = record.is_counted
            if is_counted is None:  # Releases before 0.3.0 did not store it.
                is_counted = record.has_input and record.refusal is None
            return "committed" if is_counted else "none"
        if (
            not inputs.is_settled(record.session_id)
            or record.session_id in self._chain.migration.unshared_ids
            or (inputs.is_input_unknown(record) and not self._follows_register(record))
            or self._lifecycle.repair.is_input_unchecked(record)
            or self._may_have_forgotten_admission(record)
            or not (self._is_ready() or inputs.has_certified_version(record.session_id))
        ):
            return "pending"
        return reader.get_input_state(record.session_id).value

    def _describe_progress(self, record: SessionRecord, is_outcome_durable: bool) -> SessionStatus:
        services, chain = self._services, self._chain
        status: Status
        reason, age_seconds, awaited_names = None, None, []
        slot = None if is_outcome_durable and not chain.is_active else chain.find_slot(record.session_id)
        if is_outcome_durable:
            status, reason, phase = "refused" if record.refusal else "done", record.refusal, "finished"
        elif record.finished_at is not None:
            status, phase = ("open", "submission") if self._may_reopen(record) else ("running", "finished")
        elif record.is_half_opened:
            status, reason, phase = "delayed", _HALF_OPENED_REASON, "queued"
        elif members := chain.loss_confirmations.list_missing_members(record.session_id):
            status, reason, phase = "delayed", chain.loss_confirmations.describe_delay(members), "queued"
            awaited_names = [self._roster.members[item].name for item in members[:MAX_AWAITED_MEMBER_COUNT]]
        elif chain.skips.is_resuming and slot is None:
            status, reason, phase = "delayed", RECOVERY_MESSAGE, "queued"
        elif chain.is_session_closed(record) and not self._may_reopen(record):
            phase, reason, closed_seconds, endpoints = self._get_running_state(record)
            if reason and record.signed_cancellation is not None:
                reason += (
                    "; the organizer's cancellation takes effect when a quorum agrees before any opening"
                )
            age_seconds, awaited_names = (
                int(closed_seconds),
                _list_awaited_names(services, endpoints, bool(reason)),
            )
            status = "delayed" if reason else "running"
        elif self._awaits_recovery(record):
            status, reason, phase = "delayed", RECOVERY_MESSAGE, "queued"
        else:
            status, phase = "open", "submission"
            state = chain.sessions.states.get(record.session_id)
            if state and state.admission.slot_number <= chain.abstentions.unwritable_slot_number:
                reason = UNWRITABLE_REASON
            elif not state and (awaited := chain.eligibility.find_awaited_session(self._roster, record)):
                reason = (
                    f"its inputs stay pending until session {awaited.session_id.hex()} has ended, whose "
                    "result centers its bands"
                )
            elif record.closes_at is not None and record.closes_at < record.earliest_close_at:
                reason = _EXTENDED_REASON
        return SessionStatus(
            record.session_id.hex(),
            record.topic,
            record.period,
            status,
            reason,
            phase,
            record.has_input,
            record.finished_at if is_outcome_durable else None,
            list(dict.fromkeys([*record.observations, *(slot.observations if slot else ())])),
            is_cancellation_pending=record.signed_cancellation is not None and not is_outcome_durable,
            is_counted=record.is_counted if is_outcome_durable else None,
            exclusion_reason=record.exclusion_reason if is_outcome_durable else None,
            age_seconds=age_seconds,
            awaited_members=awaited_names,
            early_submitter=record.early_submitter,
        )

    def _may_reopen(self, record: SessionRecord) -> bool:
        """Return whether the session is closed only in memory, so that a crash would take that back."""
        is_due = record.is_past_deadline(self._services.host.get_unix_seconds())
        is_closed = record.is_closed or record.signed_cancellation is not None
        return is_closed and not is_due and record.session_id in self._registry.stored_open_ids

    def _awaits_recovery(self, record: SessionRecord) -> bool:
        """Return whether a slot has yet to confirm the gap, or to refuse the session as lost."""
        chain, session_id = self._chain, record.session_id
        if chain.succession.unconfirmed_gap:
            return True
        if state := chain.sessions.states.get(session_id):
            return chain.abstentions.is_session_lost(session_id, state.admission.slot_number)
        gap = chain.succession.gap
        return bool(
            gap and session_id in gap.unadmitted_ids and session_id not in chain.barrier.confirmed_ids
        )

    def _may_have_forgotten_admission(self, record: SessionRecord) -> bool:
        """Return whether a skipped slot may have admitted the session, and counted this member's input."""
        chain = self._chain
        return record.session_id not in chain.sessions.states and (
            chain.is_recovering or chain.succession.unconfirmed_gap is not None
        )

    def _annotate_input(self, record: SessionRecord, status: SessionStatus) -> SessionStatus:
        input_state = self.get_input_status(record)
        if record.finished_at is None:
            reasons = [status.reason]
            if input_state != "none" and self._chain.inputs.is_input_unknown(record):
                reasons.append(UNKNOWN_INPUT_REASON)
            if not record.has_input and self._submissions.is_damaged(record):
                reasons.append(_DAMAGED_INPUT_REASON)
            status = replace(status, reason="; ".join(filter(None, reasons)) or None)
        if savepoint := self._chain.inputs.find_automatic_savepoint(record.session_id):
            status = replace(status, has_input=savepoint.has_input)
        latest, committed = self._chain.inputs.describe_requests(record)
        return replace(status, input_state=input_state, latest_request=latest, committed_request=committed)

    def _follows_register(self, record: SessionRecord) -> bool:
        """Return whether the holders have answered, and no stored request could be taken for theirs."""
        reader = self._chain.pipeline.entry.reader
        # Until the close, the owner can read a discarded submission, which may precede the committed one.
        includes_discarded = record.is_open and reader.get_input_state(record.session_id).value == "committed"
        return (
            reader.is_register_known(record.session_id)
            and not self._submissions.is_withdrawn(record)
            and self._submissions.read_submission(record, includes_discarded) is None
        )

    def _get_running_state(self, record: SessionRecord) -> RunningState:
        chain, services, session_id = self._chain, self._services, record.session_id
        state, slot = chain.sessions.states.get(session_id), chain.find_slot(session_id)
        if slot is None and record.is_open and record.closes_at:
            due_at_seconds = max(record.closes_at, record.earliest_close_at)
            closed_seconds = max(services.host.get_unix_seconds() - due_at_seconds, 0.0)
            reason = _describe_missing_clocks(services) if closed_seconds >= MAX_LAG_SECONDS else None
            return RunningState("queued", reason, closed_seconds, ())
        stage, closed_seconds = state.stage if state else None, chain.get_closed_seconds(session_id)
        runs = [run for run in slot.runs if session_id in run.session_ids] if slot else []
        endpoints: list[Endpoint] = [*runs] if slot else [chain.head]
        reason = next(filter(None, (endpoint.describe_delay() for endpoint in endpoints)), None)
        if stage is SessionStage.SUMMING:
            phase, reason = "mixing", chain.pipeline.summation.describe_delay(session_id)
        elif slot is not None and runs:
            phase = "certification" if runs[0].results else "prices"
        elif stage is SessionStage.FROZEN:
            phase, reason = (
                "agreement",
                self._describe_missing_snapshots(session_id) or chain.others.describe_wait(record) or reason,
            )
        elif session_id in chain.barrier.distances:
            phase, reason = "queued", _MIGRATION_REASON
        else:
            phase = "queued"
        return RunningState(
            phase, _describe_delay(services, reason, closed_seconds), closed_seconds, endpoints
        )

    def _describe_missing_snapshots(self, session_id: bytes) -> str | None:
        if missing_count := len(self._chain.pool.list_missing_shards(session_id)):
            shard_count = len(self._roster.shard_assignment.shards)
            return f"no quorum: too few holders have reported in {missing_count} of {shard_count} shards"
        return None


def _describe_delay(services: Services, step_reason: str | None, elapsed_seconds: float) -> str | None:
    """Return `step_reason` with the unreachable neighbors, once a phase has taken `MAX_LAG_SECONDS`."""
    if elapsed_seconds < MAX_LAG_SECONDS:
        return None
    neighbors = services.neighbors
    absent = services.failure_detector.list_down_neighbors()
    reasons = [step_reason]
    if len(absent) > FAULT_BOUND:
        names = format_member_names(services.roster, absent)
        reasons.append(f"{len(absent)} of {len(neighbors)} neighbors are unreachable: {names}")
    if not any(reasons) and elapsed_seconds > OUTAGE_SECONDS:
        reasons.append("it is waiting for members that are not neighbors of this node")
    return "; ".join(filter(None, reasons)) or None


def _list_awaited_names(services: Services, endpoints: Iterable[Endpoint], is_delayed: bool) -> list[str]:
    """A delayed session names only members that are down, because the live ones are waiting too."""
    if is_delayed:
        members = [member for member, state in services.failure_detector.peers.items() if state.is_down]
    else:
        members = [member for endpoint in endpoints for member in endpoint.list_missing_members()]
    members = [member for member in dict.fromkeys(members) if member != services.own_index]
    return [services.roster.members[member].name for member in members[:MAX_AWAITED_MEMBER_COUNT]]


def _describe_missing_clocks(services: Services) -> str:
    reason = "no quorum of clocks: closes_at has passed on this node, but on too few of its neighbors"
    if absent := services.failure_detector.list_down_neighbors():
        reason += f"; unreachable neighbors: {format_member_names(services.roster, absent)}"
    return reason
