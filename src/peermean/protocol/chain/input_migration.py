"""Writes the submissions and withdrawals that an earlier release stored to the home shard (model rule 40).

A request is written once its session is admitted and the disk has passed its check. Until that has ended, the
session takes no other request: one that is abandoned after its first phase would block the migrated one.
"""

from collections.abc import Callable
from functools import partial

from peermean.protocol.chain.inputs import InputQueue
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.step import Callback
from peermean.protocol.register.versions import Rank
from peermean.protocol.services import Services
from peermean.protocol.sessions.migration import UNSHARED_REQUEST_PREFIX, list_marked_sessions
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.protocol.status import Observation
from peermean.statistics.validation import exposes_highest_cost

_STARTED = b"started"


class InputMigration:
    """`find_session` returns a session once it takes inputs. `on_change` is called when a write has ended."""

    def __init__(
        self,
        services: Services,
        registry: Registry,
        submissions: SubmissionStore,
        inputs: InputQueue,
        find_session: Callable[[bytes], AdmittedSession | None],
        on_change: Callback,
    ) -> None:
        self.unshared_ids = set(list_marked_sessions(services.host, UNSHARED_REQUEST_PREFIX))
        """The sessions whose stored request is neither committed nor given up."""
        self._services = services
        self._registry = registry
        self._submissions = submissions
        self._inputs = inputs
        self._find_session = find_session
        self._on_change = on_change

    def is_started(self, session_id: bytes) -> bool:
        return self._services.host.read(UNSHARED_REQUEST_PREFIX + session_id.hex()) == _STARTED

    def update_state(self) -> None:
        """Take every step that has become possible. It is idempotent."""
        services = self._services
        for session_id in sorted(self.unshared_ids):
            record = self._registry.unfinished.get(session_id)
            if record is None or (self.is_started(session_id) and self._inputs.is_settled(session_id)):
                self._end_migration(session_id)
            elif (
                not self.is_started(session_id)
                and self._find_session(session_id) is not None
                and services.rollback_detector.is_ready
            ):
                services.host.job_guard.run_job(partial(self._start_write, record), ("session", session_id))

    def _start_write(self, record: SessionRecord) -> None:
        services, submissions, session_id = self._services, self._submissions, record.session_id
        if not record.has_input and not submissions.is_withdrawn(record):  # The disk check has discarded it.
            self._end_migration(session_id)
        elif record.has_input and (reason := self._find_withholding_reason(record)):
            description = f"withheld its submission to session {session_id.hex()}, because {reason}"
            record.add_observations([Observation(services.identity.name, description)])
            self._registry.save_record(record)
            self._end_migration(session_id)
        else:
            rank = Rank.STANDING if submissions.accepts_automatic_input(record) else Rank.MIGRATED
            # The repeat may have ended before the upgrade, so the original needs its consent too.
            is_exact = self._registry.get_spec(record).mode == "exact"
            allows_repeat = is_exact and record.has_input and submissions.locks.has_repeat_consent(record)
            services.host.write(UNSHARED_REQUEST_PREFIX + session_id.hex(), _STARTED)
            self._inputs.add_request(record, lambda: None, rank, allows_repeat)
            self._inputs.add_callback(session_id, lambda _: self._on_change())

    def _find_withholding_reason(self, record: SessionRecord) -> str | None:
        if exposes_highest_cost(self._registry.get_spec(record)):  # Release 0.3.0 accepted such an input.
            return "the session would expose a cost"
        conflict = self._submissions.locks.find_late_conflict(record)
        # Within this roster version, the chain drops a member that the other session has counted.
        if conflict is not None and self._registry.get_record(bytes.fromhex(conflict)) is None:
            return f"session {conflict} has the same topic and period"
        try:
            self._submissions.read_submission(record)
        except ValueError as error:
            return f"it is invalid: {error}"
        return None

    def _end_migration(self, session_id: bytes) -> None:
        self.unshared_ids.remove(session_id)
        self._services.host.delete_prefix(UNSHARED_REQUEST_PREFIX + session_id.hex())
