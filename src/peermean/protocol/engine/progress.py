"""Derives the status of a session, and the reason for a delay, from its record and its running steps."""

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.replica import Chain
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import get_member
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS, OUTAGE_SECONDS
from peermean.protocol.instance.context import Services
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.status import SessionStatus, Status

MAX_AWAITED_MEMBER_COUNT = 20
_HALF_OPENED_REASON = (
    "an earlier release had begun to open or cancel it, so a second run could reveal costs or change its "
    "outcome. It ends when a member supplies that outcome, or all have told its organizer that they have none"
)


def describe_session(
    services: Services, record: SessionRecord, chain: Chain, is_outcome_durable: bool
) -> SessionStatus:
    status: Status
    age_seconds, awaited_names = None, []
    reason, slot = (
        None,
        None if is_outcome_durable and not chain.is_active else chain.find_slot(record.session_id),
    )
    if is_outcome_durable:
        status, reason, phase = "refused" if record.refusal else "done", record.refusal, "finished"
    elif record.finished_at is not None:
        status, phase = "running", "finished"
    elif record.is_half_opened:
        status, reason, phase = "delayed", _HALF_OPENED_REASON, "queued"
    elif chain.is_session_closed(record):
        closed_seconds = chain.queue.get_closed_seconds(record.session_id)
        if cause := chain.failure_reasons.get(record.session_id):
            reason = f"an attempt opened nothing, and the next starts by itself: {cause}"
        elif slot is None and record.is_open and record.closes_at and not chain.eligibility.is_closed(record):
            closed_seconds = max(services.host.get_unix_seconds() - record.closes_at, 0.0)
            reason = _describe_missing_clocks(services) if closed_seconds >= MAX_LAG_SECONDS else None
        elif slot is not None or chain.is_head_active:
            reason = _describe_delay(services, slot or chain.head, closed_seconds)
        if slot is not None and slot.decided is not None:
            chain.delay_reasons.pop(record.session_id, None)
        elif reason := reason or chain.delay_reasons.get(record.session_id):
            chain.delay_reasons[record.session_id] = reason  # Only a decision shows that the delay has ended.
        if reason and record.signed_cancellation is not None:
            reason += "; the organizer's cancellation takes effect when a quorum agrees before any opening"
        age_seconds = int(closed_seconds)
        awaited_names = _list_awaited_names(services, slot or chain.head)
        status = "delayed" if reason else "running"
        phase = slot.instance.phase.value if slot and slot.instance else "queued"
    else:
        status, phase = "open", "submission"
        chain.delay_reasons.pop(record.session_id, None)  # The own clock may have been corrected.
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
    )


def _list_awaited_names(services: Services, slot: Slot) -> list[str]:
    """Every dealing and vote also awaits the neighbors that are down, if too few others can witness it."""
    down_neighbors = services.failure_detector.list_down_neighbors()
    members = down_neighbors if len(services.neighbors) - len(down_neighbors) < RECEIPT_THRESHOLD else []
    for endpoint in filter(None, (slot.instance, slot)):
        members += [get_member(services.roster, member) for member in endpoint.list_missing_members()]
    members = [member for member in dict.fromkeys(members) if member != services.own_index]
    return [services.roster.members[member].name for member in members[:MAX_AWAITED_MEMBER_COUNT]]


def _describe_missing_clocks(services: Services) -> str:
    reason = "no quorum of clocks: closes_at has passed on this node, but on too few of its neighbors"
    if absent := services.failure_detector.list_down_neighbors():
        reason += f"; unreachable neighbors: {format_member_names(services.roster, absent)}"
    return reason


def _describe_delay(services: Services, slot: Slot, closed_seconds: float) -> str | None:
    instance, elapsed_seconds = slot.instance, closed_seconds
    if instance is not None:
        elapsed_seconds = services.host.get_unix_seconds() - instance.phase_started_at_seconds
    if elapsed_seconds < MAX_LAG_SECONDS:
        return None
    neighbors = services.neighbors
    absent = services.failure_detector.list_down_neighbors()
    reasons = [(instance.describe_delay() if instance else None) or slot.describe_delay()]
    if len(absent) > FAULT_BOUND:
        names = format_member_names(services.roster, absent)
        reasons.append(f"{len(absent)} of {len(neighbors)} neighbors are unreachable: {names}")
    if not any(reasons) and elapsed_seconds > OUTAGE_SECONDS:
        reasons.append("it is waiting for members that are not neighbors of this node")
    return "; ".join(filter(None, reasons)) or None
