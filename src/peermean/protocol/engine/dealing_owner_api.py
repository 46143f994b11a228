"""The owner's inputs in the engine that deals after the close. Until then they stay on this disk."""

from collections.abc import Callable
from functools import partial

from peermean.errors import (
    ConflictError,
    UnavailableError,
)
from peermean.protocol.chain.replica import Chain
from peermean.protocol.core.input_secrets import derive_input_secrets
from peermean.protocol.engine.dealing_lifecycle import DealingLifecycle
from peermean.protocol.engine.owner_api import ConfirmationCallback, OwnerApi
from peermean.protocol.engine.progress import describe_session
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.status import SessionStatus
from peermean.statistics.repeats.exposure_report import Exposure

PREPARATION_PRIORITY = 2**63
"""After the jobs of every slot."""


class DealingOwnerApi(OwnerApi):
    _lifecycle: DealingLifecycle
    _chain: Chain

    def __init__(self, services: Services, lifecycle: DealingLifecycle) -> None:
        super().__init__(services, lifecycle)
        lifecycle.histories.listeners.append(self._queue_preparation)

    def needs_confirmation(self, session_id: str) -> bool:
        return self.may_have_earlier_input(session_id)

    def call_when_input_confirmed(self, session_id: str, callback: ConfirmationCallback) -> None:
        self.call_when_input_witnessed(session_id, partial(callback, None))

    def may_have_earlier_input(self, session_id: str) -> bool:
        """Return whether a submission may replace one that a copy of the disk holds."""
        return self.has_owner_request(session_id) or self._services.rollback_detector.may_lack_requests

    def call_when_input_witnessed(self, session_id: str, callback: Callable[[], None]) -> None:
        """Call `callback` once no copy of the disk can make the session count an earlier input."""
        if (record := self._find_record(session_id)).finished_at is None:
            record_action = partial(self._services.rollback_detector.record_action, callback)
            self._lifecycle.guest_check.call_when_confirmed(record, record_action)
        else:
            self._services.host.call_when_durable(callback)

    def release_discarded_locks(self, period_digest: bytes, is_standing: bool) -> None:
        """Release the locks of the period's discarded inputs whose sessions are still open.

        If a lost guest entry counts one after all, its decision locks the period again, as on an empty disk.
        Raise ConflictError for a standing submission, because the disk may lack a withdrawal of that input.
        """
        for record in self._registry.unfinished.values() if self.is_ready else ():
            if (
                record.compute_period_digest() == period_digest
                and self._is_input_mutable(record)
                and self._submissions.is_discarded(record)
                and not self._chain.may_count_lost_input(record)
            ):
                if is_standing:
                    raise ConflictError(
                        f"the input to session {record.session_id.hex()}, which has the same topic and "
                        "period, was discarded and may have been withdrawn; submit yourself to be counted"
                    )
                self._submissions.release_lock(record)

    def check_lost_guest_entries(self, period_digest: bytes) -> None:
        may_lack_requests = self._services.rollback_detector.may_lack_requests
        for record in self._registry.unfinished.values() if may_lack_requests else ():
            if (
                record.compute_period_digest() == period_digest
                and not self._chain.eligibility.may_be_consumed(record)
                and not self._lifecycle.guest_check.is_confirmed(record)
            ):
                self._lifecycle.guest_check.send_queries()
                raise UnavailableError(
                    f"this node has yet to learn whether session {record.session_id.hex()}, which has the "
                    "same topic and period, counts it; retry"
                )

    def mark_sessions_without_input(self) -> None:
        """Store what a later process cannot find out if the witnesses of this roster version have left."""
        for record in self._registry.unfinished.values():
            if (
                not (record.is_open or record.has_input or record.is_closed_without_input)
                and not self._chain.eligibility.may_be_consumed(record)
                and self.is_ready
                and not self._chain.may_count_lost_input(record)
            ):
                record.is_closed_without_input = True
                self._registry.save_record(record)

    def _store_submission(
        self,
        record: SessionRecord,
        save: Callable[[], Exposure | None],
        is_automatic: bool,
        allows_repeat: bool,
    ) -> Exposure | None:
        is_replacement = self.may_have_earlier_input(record.session_id.hex())
        exposure = save()
        self._record_input_change(record, has_input=True)
        if is_replacement:
            self._lifecycle.guest_check.add_change(record)
        return exposure

    def _store_withdrawal(self, record: SessionRecord) -> None:
        self._submissions.withdraw_submission(record, keeps_lock=True)
        self._record_input_change(record, has_input=False)
        self._lifecycle.guest_check.add_change(record)

    def _record_input_change(self, record: SessionRecord, has_input: bool) -> None:
        super()._record_input_change(record, has_input)
        self._queue_preparation(record.topic)

    def _describe_progress(self, record: SessionRecord, is_outcome_durable: bool) -> SessionStatus:
        return describe_session(self._services, record, self._chain, is_outcome_durable)

    def _annotate_input(self, record: SessionRecord, status: SessionStatus) -> SessionStatus:
        return self._lifecycle.repair.annotate_status(
            record, status, self._chain.may_count_lost_input(record)
        )

    def _queue_preparation(self, topic: str) -> None:
        self._services.job_queue.add_job(PREPARATION_PRIORITY, partial(self._prepare_witness, topic))

    def _prepare_witness(self, topic: str) -> None:
        """Encode the input of the topic's next session before its slot. Later ones will get other bands."""
        record = next(
            (item for item in self._registry.unfinished.values() if item.topic == topic and item.has_input),
            None,
        )
        if (
            record is None
            or self._chain.eligibility.may_be_consumed(record)
            or self._chain.find_slot(record.session_id)
        ):
            return
        if submission := self._submissions.read_submission(record):
            layout = self._chain.queue.parts.build_latest_part(record).layout
            layout.prepare_witness(
                submission, *derive_input_secrets(self._services.identity, record.session_id)
            )
