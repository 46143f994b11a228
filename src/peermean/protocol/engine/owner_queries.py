"""What a member's owner reads about its node and its sessions."""

from collections.abc import Callable

from peermean.errors import (
    ConflictError,
    NotFoundError,
    UnavailableError,
)
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.engine.status import StatusBuilder
from peermean.protocol.register.versions import NO_VERSION, Version
from peermean.protocol.services import Services
from peermean.protocol.sessions.outcome import StatisticsListener
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.status import LossCause, SessionStatus
from peermean.statistics.spec import SessionSpec

UNKNOWN_VERDICT_MESSAGE = "this node awaits an outcome that shows whether the session has run; retry"
NOT_READY_MESSAGE = "this node has not caught up with its neighbors since it started; retry"


class OwnerQueries:
    def __init__(self, services: Services, lifecycle: SessionLifecycle) -> None:
        self._services = services
        self._roster = services.roster
        self._own_index = services.own_index
        self._lifecycle = lifecycle
        self._registry = lifecycle.registry
        self._chain = lifecycle.chain
        self._is_caught_up = False
        self._statuses = StatusBuilder(services, lifecycle, lambda: self.is_ready)

    @property
    def is_ready(self) -> bool:
        """Whether the disk has been checked against the neighbors, and the node has caught up."""
        self._is_caught_up = self._is_caught_up or self._lifecycle.is_caught_up()
        is_checked = self._services.rollback_detector.is_ready and self._chain.has_reached_lost_slot
        return is_checked and self._is_caught_up

    @property
    def accepts_submissions(self) -> bool:
        """It also holds while the check of the disk waits for one neighbor to return."""
        is_current = (
            self._services.rollback_detector.is_probably_current and self._chain.has_reached_lost_slot
        )
        return self.is_ready or (self._is_caught_up and is_current) or self._is_exempt_from_checks

    @property
    def is_storage_intact(self) -> bool:
        return self._services.rollback_detector.is_storage_intact

    @property
    def accepts_standing_submissions(self) -> bool:
        """A disk without a verdict may lack a withdrawal, which a standing submission would undo."""
        return self.is_ready and not self._services.rollback_detector.is_unconfirmed

    @property
    def skipped_session_count(self) -> int:
        return len(self._registry.skipped)

    @property
    def lacks_own_sessions(self) -> bool:
        return any(item.organizer == self._own_index for item in self._registry.skipped.ranges)

    @property
    def _is_exempt_from_checks(self) -> bool:
        """A version's first process has lost nothing. The registers order any request of a running copy."""
        return self._services.vote_witnesses.is_first_process

    def describe_open_disk_check(self) -> str | None:
        """Return which neighbors to start, if this node takes no request for lack of their answers."""
        witnesses = self._services.rollback_detector.list_awaited_witnesses()
        if not witnesses or self.accepts_submissions:
            return None
        return (
            "this node has not caught up with its neighbors since it started, because the check of its disk "
            f"has no answer from {format_member_names(self._roster, witnesses)}; start those nodes, and retry"
        )

    def add_status_listener(self, listener: Callable[[str], None]) -> None:
        """Call `listener` with a session's ID when it is announced, closed or finished."""
        self._lifecycle.status_listeners.append(listener)

    def set_statistics_listener(self, listener: StatisticsListener | None) -> None:
        self._lifecycle.history_scheduler.statistics_listener = listener

    def add_loss_listener(self, listener: Callable[[LossCause], None]) -> None:
        """Call `listener` if the disk fails its check. Its writes commit atomically with that verdict."""
        neighbors, *other_groups = self._services.vote_witnesses.detectors

        def report_other_verdict() -> None:
            """A process that the neighbors did not answer has left its records only with another group."""
            is_old = any(detector.loss_cause == "old-disk" for detector in other_groups)
            if is_old and neighbors.is_ready and neighbors.loss_cause is None:
                listener("old-disk")

        neighbors.check_listeners.append(
            lambda: listener(neighbors.loss_cause) if neighbors.loss_cause else report_other_verdict()
        )
        for detector in other_groups:
            detector.check_listeners.append(report_other_verdict)

    def has_session(self, session_id: str) -> bool:
        try:
            self._find_record(session_id)
        except NotFoundError:
            return False
        return True

    def is_session_open(self, session_id: str) -> bool:
        """It is much cheaper than `get_status`."""
        record = self._find_record(session_id)
        return record.finished_at is None and not self._chain.is_session_closed(record)

    def get_organizer(self, session_id: str) -> str:
        return self._roster.members[self._find_record(session_id).organizer].name

    def get_spec(self, session_id: str) -> SessionSpec:
        return self._registry.get_spec(self._find_record(session_id))

    def get_status(self, session_id: str) -> SessionStatus:
        return self._describe_record(self._find_record(session_id))

    def list_sessions(self) -> list[SessionStatus]:
        return [self._describe_record(record) for record in self._registry.list_records()]

    def list_running_sessions(self) -> list[SessionStatus]:
        """Return the sessions that are closed and not final."""
        records = filter(self._chain.is_session_closed, self._registry.unfinished.values())
        return list(map(self._describe_record, records))

    def list_session_ages(self) -> dict[str, float]:
        """Return the seconds since the close of each unfinished session, without building its status."""
        return {key.hex(): self._chain.get_closed_seconds(key) for key in self._registry.unfinished}

    def list_unfinished_sessions(self) -> list[SessionStatus]:
        records = map(self._registry.read_required_record, self._lifecycle.unreported_ids)
        return list(map(self._describe_record, sorted(records, key=lambda record: record.announced_at)))

    def get_outcome(self, session_id: str) -> bytes:
        record = self._find_record(session_id)
        outcome = self._lifecycle.outcomes.read_outcome(record.session_id)
        if outcome is None and record.session_id in self._lifecycle.outcomes.list_lost_ids():
            raise UnavailableError(
                f"the outcome of session {session_id} was damaged on this node's disk and is being fetched "
                "from its neighbors; retry"
            )
        if outcome is None or record.session_id in self._lifecycle.unreported_ids:
            raise ConflictError(
                f"session {session_id} is {self._describe_record(record).status}, and has no result yet"
            )
        return outcome

    def get_neighbor_health(self) -> dict[int, str]:
        """Return `up`, `late` or `down` for each neighbor."""
        states = self._services.failure_detector.peers
        return {peer: states[peer].health for peer in self._services.neighbors}

    def holds_input(self, session_id: str, member: int) -> bool:
        """Return whether this member, as a holder, has registered an input of `member`."""
        version = self._find_registered_version(session_id, member)
        return version is not None and version != NO_VERSION and not version.is_withdrawal

    def has_empty_register(self, session_id: str, member: int) -> bool:
        """Return whether this member, as a holder that has lost no record, has no input of `member`."""
        version = self._find_registered_version(session_id, member)
        return version is not None and (version == NO_VERSION or version.is_withdrawal)

    def _find_registered_version(self, session_id: str, member: int) -> Version | None:
        record = self._find_record(session_id)
        home_shard_index = self._roster.placements[member].home_shard_index
        holder = self._chain.pipeline.entry.registers.holders.get(home_shard_index)
        return holder.find_registered(record.session_id, member) if holder else None

    def _find_record(self, session_id: str) -> SessionRecord:
        try:
            record = self._registry.get_record(bytes.fromhex(session_id))
        except ValueError:
            record = None
        if record is None:
            raise NotFoundError(f"session {session_id[:80]!r} is not known to this node")
        return record

    def _is_verdict_unknown(self, record: SessionRecord) -> bool:
        """The slot that consumed its sequence number may have opened it, refused it, or run a fork of it."""
        return (
            record.finished_at is None
            and self._chain.eligibility.may_be_in_checkpoint(record)
            and self._chain.find_slot(record.session_id) is None
        )

    def _describe_record(self, record: SessionRecord) -> SessionStatus:
        return self._statuses.build_status(record)
