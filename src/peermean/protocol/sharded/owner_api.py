"""The owner's inputs and a session's status, in the engine that shares each input at its submission."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from peermean.errors import ConflictError, UnavailableError
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.protocol.engine.owner_api import ConfirmationCallback, OwnerApi
from peermean.protocol.engine.status import (
    RunningState,
    build_status,
    describe_delay,
    describe_missing_clocks,
)
from peermean.protocol.instance.endpoint import Endpoint
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import NO_VERSION, Rank
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sharded.chain import ShardedChain
from peermean.protocol.sharded.inputs import create_error
from peermean.protocol.sharded.transitions import SessionStage
from peermean.protocol.status import InputStatus, SessionStatus
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.repeats.exposure_report import Exposure
from peermean.statistics.submission import Submission

UNKNOWN_INPUT_REASON = (
    "this node may lack its latest submission or withdrawal, which still holds; "
    "submit or withdraw to replace it"
)
_DAMAGED_INPUT_REASON = (
    "this node's copy of its submission was damaged on its disk; what was acknowledged still holds"
)
_MIGRATION_REASON = "it waits for members to share the inputs that they stored before the upgrade"
_UNRESOLVED_VERSION_MESSAGE = "this node is asking the holders which of its submissions was counted; retry"


class ShardedOwnerApi(OwnerApi):
    _chain: ShardedChain

    @property
    def _is_exempt_from_checks(self) -> bool:
        """A version's first process has lost nothing. The registers order any request of a running copy."""
        return self._services.vote_witnesses.is_first_process

    def needs_confirmation(self, session_id: str) -> bool:
        return True

    def call_when_input_confirmed(self, session_id: str, callback: ConfirmationCallback) -> None:
        """Without a live call, as for a repeated request after the close, the stored state is the verdict."""
        record = self._find_record(session_id)
        if not self._chain.inputs.add_callback(record.session_id, callback):
            input_state = self._get_input_status(record)
            is_counted = record.is_counted if record.finished_at is not None else input_state == "committed"
            if input_state == "pending":
                callback(create_error(record.session_id, WriteResult.UNDECIDED))
            elif is_counted is not None and is_counted != record.has_input:
                callback(create_error(record.session_id, WriteResult.CLOSED))
            else:
                callback(None)

    def has_automatic_call(self, session_id: str) -> bool:
        return (
            self._chain.inputs.find_automatic_savepoint(self._find_record(session_id).session_id) is not None
        )

    def list_pending_inputs(self) -> list[str]:
        records = self._registry.unfinished.values()
        return [record.session_id.hex() for record in records if self._get_input_status(record) == "pending"]

    def get_submission(self, session_id: str) -> Submission | None:
        """Nobody awaits the answer to an automatic request, so it shows only once its call has ended."""
        savepoint = self._chain.inputs.find_automatic_savepoint(self._find_record(session_id).session_id)
        return savepoint.decode_submission() if savepoint else super().get_submission(session_id)

    def prepare_contribution_report(self, session_id: str) -> Callable[[], ContributionReport]:
        if self._chain.inputs.counted_versions.is_resolving(self._find_record(session_id).session_id):
            raise UnavailableError(_UNRESOLVED_VERSION_MESSAGE)
        return super().prepare_contribution_report(session_id)

    def _create_closed_error(self, record: SessionRecord) -> ConflictError | UnavailableError:
        if self._chain.inputs.counted_versions.is_resolving(record.session_id):
            return UnavailableError(_UNRESOLVED_VERSION_MESSAGE)
        return super()._create_closed_error(record)

    def is_period_unchecked(self, session_id: str) -> bool:
        """A request also waits until the one that an earlier release has stored is migrated."""
        record = self._find_record(session_id)
        is_migrating = record.session_id in self._chain.migration.unshared_ids
        return (is_migrating and self._is_input_mutable(record)) or super().is_period_unchecked(session_id)

    def holds_input(self, session_id: str, member: int) -> bool:
        record = self._find_record(session_id)
        home_shard_index = self._roster.shard_assignment.placements[member].home_shard_index
        holder = self._chain.pipeline.entry.registers.holders.get(home_shard_index)
        version = holder.find_registered(record.session_id, member) if holder else None
        return version is not None and version != NO_VERSION and not version.is_withdrawal

    def check_lost_guest_entries(self, period_digest: bytes) -> None:
        self._restore_period_locks(period_digest, submitted_record=None)

    def _check_lost_inputs(self, record: SessionRecord) -> None:
        self._restore_period_locks(record.compute_period_digest(), record)

    def _restore_period_locks(self, period_digest: bytes, submitted_record: SessionRecord | None) -> None:
        """Make the locks of the period's other sessions follow their registers, where this disk lacks those.

        Otherwise an input would be acknowledged, and then dropped from its manifest as a repeat.
        """
        for record in self._registry.unfinished.values():
            if (
                record is submitted_record
                or record.has_input
                or not self._chain.inputs.is_input_unknown(record)
                or record.compute_period_digest() != period_digest
            ):
                continue
            slot, input_state = self._chain.find_slot(record.session_id), self._get_input_status(record)
            if record.is_half_opened or (slot and slot.decided):
                continue  # The chain has restored its lock, if the manifest counts this member.
            if input_state == "committed":
                self._submissions.restore_lock(record)
            elif input_state == "none":
                self._submissions.release_lock(record)
            else:
                raise UnavailableError(
                    f"this node has yet to learn whether session {record.session_id.hex()}, which has the "
                    "same topic and period, counts it; retry"
                )

    def _store_submission(
        self,
        record: SessionRecord,
        save: Callable[[], Exposure | None],
        is_automatic: bool,
        allows_repeat: bool,
    ) -> Exposure | None:
        rank = Rank.STANDING if is_automatic else Rank.MANUAL
        exposure = self._chain.inputs.add_request(record, save, rank, allows_repeat)
        self._record_input_change(record, has_input=True)
        return exposure

    def _store_withdrawal(self, record: SessionRecord) -> None:
        withdraw = partial(self._submissions.withdraw_submission, record, keeps_lock=True)
        self._chain.inputs.add_request(record, withdraw, Rank.MANUAL)
        self._record_input_change(record, has_input=False)

    def _annotate_input(self, record: SessionRecord, status: SessionStatus) -> SessionStatus:
        input_state = self._get_input_status(record)
        if record.finished_at is None:
            reasons = [status.reason]
            if input_state != "none" and self._chain.inputs.is_input_unknown(record):
                reasons.append(UNKNOWN_INPUT_REASON)
            if not record.has_input and self._submissions.is_damaged(record):
                reasons.append(_DAMAGED_INPUT_REASON)
            status = replace(status, reason="; ".join(filter(None, reasons)) or None)
        if savepoint := self._chain.inputs.find_automatic_savepoint(record.session_id):
            status = replace(status, has_input=savepoint.has_input)
        return replace(status, input_state=input_state)

    def _get_input_status(self, record: SessionRecord) -> InputStatus:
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
            or not (self.is_ready or inputs.has_certified_version(record.session_id))
        ):
            return "pending"
        return reader.get_input_state(record.session_id).value

    def _follows_register(self, record: SessionRecord) -> bool:
        """Return whether the holders have answered, and no stored request could be taken for theirs."""
        return (
            self._chain.pipeline.entry.reader.is_register_known(record.session_id)
            and not self._submissions.is_withdrawn(record)
            and self._submissions.read_submission(record) is None
        )

    def _describe_progress(self, record: SessionRecord, is_outcome_durable: bool) -> SessionStatus:
        get_running_state = partial(self._get_running_state, record)
        return build_status(self._services, record, self._chain, is_outcome_durable, get_running_state)

    def _get_running_state(self, record: SessionRecord) -> RunningState:
        chain, services, session_id = self._chain, self._services, record.session_id
        state, slot = chain.sessions.states.get(session_id), chain.find_slot(session_id)
        if slot is None and record.is_open and record.closes_at:
            closed_seconds = max(services.host.get_unix_seconds() - record.closes_at, 0.0)
            reason = describe_missing_clocks(services) if closed_seconds >= MAX_LAG_SECONDS else None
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
            phase, describe_delay(services, reason, closed_seconds), closed_seconds, endpoints
        )

    def _describe_missing_snapshots(self, session_id: bytes) -> str | None:
        if missing_count := len(self._chain.pool.list_missing_shards(session_id)):
            shard_count = len(self._roster.shard_assignment.shards)
            return (
                f"no quorum: too few holders have reported in {missing_count} of {shard_count} shards; "
                "if they have lost or restored their disks, the organizer must cancel the session"
            )
        return None
