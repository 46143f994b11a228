"""Derives the status of a session, and the reason for a delay, from its record and its running steps."""

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.engine.batch_runner import BatchRunner
from peermean.protocol.instance.context import Services
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.sessions.batches import BatchRecord
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.status import SessionStatus, Status

DELAYED_AFTER_SECONDS = 5.0
UNEXPLAINED_DELAY_SECONDS = 120.0


def describe_session(
    services: Services,
    registry: Registry,
    record: SessionRecord,
    runner: BatchRunner,
    is_outcome_durable: bool,
) -> SessionStatus:
    status: Status
    reason, instance = None, runner.get_instance(record)
    if is_outcome_durable:
        status, reason, phase = "refused" if record.refusal else "done", record.refusal, "finished"
    elif record.finished_at is not None:
        status, phase = "running", "finished"
    elif record.close is None and not record.is_open:
        status, reason, phase = "delayed", _describe_version1_close(registry, record), "queued"
    elif not record.is_open:
        reason = _describe_failure(runner.get_batch(record), instance)
        reason = reason or (_describe_delay(services, instance) if instance else None)
        if reason and record.cancellation is not None:
            reason += "; the organizer's cancellation takes effect when a quorum agrees before any opening"
        status, phase = "delayed" if reason else "running", instance.phase.value if instance else "queued"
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
        list(dict.fromkeys([*record.observations, *(instance.context.observations if instance else ())])),
        is_cancellation_pending=record.cancellation is not None and not is_outcome_durable,
        is_counted=record.is_counted if is_outcome_durable else None,
        exclusion_reason=record.exclusion_reason if is_outcome_durable else None,
    )


def _describe_version1_close(registry: Registry, record: SessionRecord) -> str:
    """Return why a session that was closed before the upgrade has no instance."""
    if not registry.has_version1_lock(record):
        return (
            "it was closed under version 0.1.0, and waits for its organizer's upgraded node to close it again"
        )
    return (
        "version 0.1.0 had begun to open its sums, so a second run could reveal a member's costs. It ends "
        "only if a member already has its result; otherwise the organizer must announce another period"
    )


def _describe_failure(batch: BatchRecord | None, instance: Instance | None) -> str | None:
    """Return why the batch's last instance opened nothing, until a later one has a manifest."""
    if (
        batch is None
        or not batch.failure_count
        or (instance and instance.decision and not instance.failure_reason)
    ):
        return None
    cause = batch.failure_reason or "too many members were absent"
    return f"attempt {batch.instance_index} opened nothing, and the next starts by itself: {cause}"


def _describe_delay(services: Services, instance: Instance) -> str | None:
    elapsed_seconds = services.host.get_unix_seconds() - instance.phase_started_at_seconds
    if elapsed_seconds < DELAYED_AFTER_SECONDS:
        return None
    neighbors = instance.context.neighbors
    absent = [peer for peer in neighbors if services.failure_detector.is_unreachable(peer)]
    reasons = [instance.describe_delay()]
    if len(absent) > FAULT_BOUND:
        names = format_member_names(services.roster, absent)
        reasons.append(f"{len(absent)} of {len(neighbors)} neighbors are unreachable: {names}")
    if not any(reasons) and elapsed_seconds > UNEXPLAINED_DELAY_SECONDS:
        reasons.append(
            f"the {instance.phase} phase is waiting for members that are not neighbors of this node"
        )
    return "; ".join(filter(None, reasons)) or None
