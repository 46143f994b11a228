"""Derives the status of a session, and the reason for a delay, from its record and its running steps."""

from functools import partial

from peermean.protocol.chain.replica import Chain
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.protocol.engine.status import (
    RunningState,
    build_status,
    describe_delay,
    describe_missing_clocks,
)
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.status import SessionStatus


def describe_session(
    services: Services, record: SessionRecord, chain: Chain, is_outcome_durable: bool
) -> SessionStatus:
    get_running_state = partial(_get_running_state, services, record, chain)
    status = build_status(services, record, chain, is_outcome_durable, get_running_state)
    if status.status == "open":
        chain.delay_reasons.pop(record.session_id, None)  # The own clock may have been corrected.
    return status


def _get_running_state(services: Services, record: SessionRecord, chain: Chain) -> RunningState:
    reason, slot = None, chain.find_slot(record.session_id)
    closed_seconds = chain.queue.get_closed_seconds(record.session_id)
    if cause := chain.failure_reasons.get(record.session_id):
        reason = f"an attempt opened nothing, and the next starts by itself: {cause}"
    elif slot is None and record.is_open and record.closes_at and not chain.eligibility.is_closed(record):
        closed_seconds = max(services.host.get_unix_seconds() - record.closes_at, 0.0)
        reason = describe_missing_clocks(services) if closed_seconds >= MAX_LAG_SECONDS else None
    elif slot is not None or chain.is_head_active:
        reason = _describe_delay(services, slot or chain.head, closed_seconds)
    if slot is not None and slot.decided is not None:
        chain.delay_reasons.pop(record.session_id, None)
    elif reason := reason or chain.delay_reasons.get(record.session_id):
        chain.delay_reasons[record.session_id] = reason  # Only a decision shows that the delay has ended.
    phase = slot.instance.phase.value if slot and slot.instance else "queued"
    slot = slot or chain.head
    return RunningState(phase, reason, closed_seconds, filter(None, (slot.instance, slot)))


def _describe_delay(services: Services, slot: Slot, closed_seconds: float) -> str | None:
    instance, elapsed_seconds = slot.instance, closed_seconds
    if instance is not None:
        elapsed_seconds = services.host.get_unix_seconds() - instance.phase_started_at_seconds
    step_reason = (instance.describe_delay() if instance else None) or slot.describe_delay()
    return describe_delay(services, step_reason, elapsed_seconds)
