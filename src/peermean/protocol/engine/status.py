"""The parts of a session's status that are the same in every engine."""

from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.base import BaseChain
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS, OUTAGE_SECONDS
from peermean.protocol.instance.endpoint import Endpoint
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.status import SessionStatus, Status

MAX_AWAITED_MEMBER_COUNT = 20
_HALF_OPENED_REASON = (
    "an earlier release had begun to open or cancel it, so a second run could reveal costs or change its "
    "outcome. It ends when a member supplies that outcome, or all have told its organizer that they have none"
)


class RunningState(NamedTuple):
    """The progress of a session between its close and its outcome."""

    phase: str
    delay_reason: str | None
    closed_seconds: float
    endpoints: Iterable[Endpoint]
    """The slot and the instances for whose steps the session waits."""


def build_status(
    services: Services,
    record: SessionRecord,
    chain: BaseChain[Any],
    is_outcome_durable: bool,
    get_running_state: Callable[[], RunningState],
) -> SessionStatus:
    status: Status
    reason, age_seconds, awaited_names = None, None, []
    slot = None if is_outcome_durable and not chain.is_active else chain.find_slot(record.session_id)
    if is_outcome_durable:
        status, reason, phase = "refused" if record.refusal else "done", record.refusal, "finished"
    elif record.finished_at is not None:
        status, phase = "running", "finished"
    elif record.is_half_opened:
        status, reason, phase = "delayed", _HALF_OPENED_REASON, "queued"
    elif chain.is_session_closed(record):
        phase, reason, closed_seconds, endpoints = get_running_state()
        if reason and record.signed_cancellation is not None:
            reason += "; the organizer's cancellation takes effect when a quorum agrees before any opening"
        age_seconds, awaited_names = (
            int(closed_seconds),
            _list_awaited_names(services, endpoints, bool(reason)),
        )
        status = "delayed" if reason else "running"
    else:
        status, phase = "open", "submission"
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


def describe_delay(services: Services, step_reason: str | None, elapsed_seconds: float) -> str | None:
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


def describe_missing_clocks(services: Services) -> str:
    reason = "no quorum of clocks: closes_at has passed on this node, but on too few of its neighbors"
    if absent := services.failure_detector.list_down_neighbors():
        reason += f"; unreachable neighbors: {format_member_names(services.roster, absent)}"
    return reason
