"""Derives the status of a session, and the reason for a delay, from its record and its running steps."""

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.instance.context import Services
from peermean.protocol.instance.state_machine import Session
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.status import SessionStatus, Status

DELAYED_AFTER_SECONDS = 5.0
UNEXPLAINED_DELAY_SECONDS = 120.0


def describe_session(
    services: Services, record: SessionRecord, session: Session | None, is_outcome_durable: bool
) -> SessionStatus:
    status: Status
    reason = None
    if is_outcome_durable:
        status, reason, phase = "refused" if record.refusal else "done", record.refusal, "finished"
    elif record.finished_at is not None:
        status, phase = "running", "finished"
    elif session is not None:
        reason = _describe_delay(services, session)
        status, phase = "delayed" if reason else "running", session.phase
    elif record.close_signature is not None:
        status, phase = "running", "queued"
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
        list(record.observations),
    )


def _describe_delay(services: Services, session: Session) -> str | None:
    elapsed_seconds = services.host.get_unix_seconds() - session.phase_started_at_seconds
    if elapsed_seconds < DELAYED_AFTER_SECONDS:
        return None
    neighbors = session.context.neighbors
    absent = [peer for peer in neighbors if services.clock.is_unreachable(peer)]
    reasons = [session.describe_delay()]
    if len(absent) > FAULT_BOUND:
        names = format_member_names(services.roster, absent)
        reasons.append(f"{len(absent)} of {len(neighbors)} neighbors are unreachable: {names}")
    if not any(reasons) and elapsed_seconds > UNEXPLAINED_DELAY_SECONDS:
        reasons.append(
            f"the {session.phase} phase is waiting for members that are not neighbors of this node"
        )
    return "; ".join(filter(None, reasons)) or None
