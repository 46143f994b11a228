"""A finished session's history counts as its topic's at once, but is computed after a batch's results."""

from collections.abc import Callable
from functools import partial

from peermean.protocol.core.timeouts import LINGER_SECONDS, MAX_LAG_SECONDS, PROPAGATION_SECONDS
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.services import Services
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.outcome import (
    StatisticsListener,
    VerifiedOutcome,
    verify_outcome,
)
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.protocol.sessions.registry import Registry, SessionRecord

HISTORY_PRIORITY = 2**63
"""After the jobs of every slot."""
MAX_HISTORY_DELAY_SECONDS = 3 * MAX_LAG_SECONDS
"""While other sessions are closed. It outlasts a burst whose closes are spread over 10 s."""


class HistoryScheduler:
    def __init__(
        self, services: Services, registry: Registry, histories: HistoryStore, outcomes: OutcomeStore
    ) -> None:
        self.statistics_listener: StatisticsListener | None = None
        self._services = services
        self._registry = registry
        self._histories = histories
        self._outcomes = outcomes

    def defer_history(
        self, record: SessionRecord, verified: VerifiedOutcome, part: SessionPart | None
    ) -> None:
        roster, host = self._services.roster, self._services.host
        if rank := verified.find_history_rank(roster):
            summarize = partial(verified.compute_summary, roster, part, self.statistics_listener)
            self._histories.defer_history(record.topic, rank, summarize)
            if self._has_later_chain():
                self._histories.write_deferred_history(record.session_id)
                return
            deadline_seconds = host.get_monotonic_seconds() + MAX_HISTORY_DELAY_SECONDS
            host.call_later(LINGER_SECONDS, partial(self._queue_history, record.session_id, deadline_seconds))

    def resume_histories(self) -> None:
        for session_id in self._histories.list_interrupted_ids():
            self._run_session_job(session_id, partial(self._resume_history, session_id))

    def _queue_history(self, session_id: bytes, deadline_seconds: float) -> None:
        """Wait for later slots too: a priority orders only this member's jobs, and cores may be shared."""
        host = self._services.host
        has_closed_session = not all(record.is_open for record in self._registry.unfinished.values())
        is_due = host.get_monotonic_seconds() >= deadline_seconds or self._has_later_chain()
        if has_closed_session and not is_due:
            host.call_later(PROPAGATION_SECONDS, partial(self._queue_history, session_id, deadline_seconds))
        else:
            write_history = partial(self._histories.write_deferred_history, session_id)
            job = partial(self._run_session_job, session_id, write_history)
            self._services.job_queue.add_job(HISTORY_PRIORITY, job)

    def _has_later_chain(self) -> bool:
        """Its engine sees only written histories, and would admit sessions with older bands."""
        return self._services.lineage.find_next_chain_version(self._services.roster.version) is not None

    def _resume_history(self, session_id: bytes) -> None:
        record = self._registry.read_required_record(session_id)
        if outcome := self._outcomes.read_outcome(session_id):
            self.defer_history(record, verify_outcome(self._services.roster, outcome), None)

    def _run_session_job(self, session_id: bytes, job: Callable[[], None]) -> None:
        self._services.host.job_guard.run_job(job, ("session", session_id), expected_errors=())
