"""Recovery from an old disk (journal/stale-inputs.md), and from damaged values (journal/store-damage.md).

At each start, unfinished sessions have their inputs and withdrawals marked as unchecked, until those change
or the disk has a verdict. If it fails the check they are discarded, because a later request may have replaced
them. A timeout discards nothing.

| Lost key      | Consequence                                                                         |
|---------------|-------------------------------------------------------------------------------------|
| `scratch/`    | It may be a vote, so the member abstains in the slots it has joined                 |
| `register/`   | Likewise, and in the sessions that it has joined as a holder                        |
| A share       | It counts as absent, and the other holders supply it if the opening needs it        |
| `outcome/`    | It is fetched from the neighbors and verified                                       |
| `submission/` | The session has no input, and says why. Its locks stay                              |
| `liars`       | Only release 0.2.0 reads it                                                         |
| A history     | It is fetched from F + 1 neighbors that agree                                       |
| Another lock  | `SubmissionStore` treats every submission as a possible repeat                      |
| any other     | The roster version starts as on an empty disk, but with the locks and submissions   |
"""

from functools import partial

from peermean.protocol.chain.counted_versions import CountedVersions
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.services import Services
from peermean.protocol.sessions.period_locks import delete_lost_summary
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore, set_submission_aside
from peermean.store_keys import RESTORED_KEY, LossAction, get_record_kind

_SCRATCH_PREFIX = "scratch/"
_SUBMISSION_PREFIX = "submission/"
_UNCHECKED_INPUT_PREFIX = "unchecked-input/"
_RETAINED_PREFIXES = ("node/", LOCK_PREFIX, _SUBMISSION_PREFIX)


def reset_unrepairable_store(host: Host) -> None:
    """Delete the dispensable lost keys, or all of the roster version if no component can handle one.

    No peer has the submissions, so they stay. Without their records, those to unfinished sessions cannot pass
    the disk check, and are set aside as discarded.

    A salvaged log still lists the summary that a later correction has replaced, and whose pages are reused.
    It then lacks that session's summary, as does a backup from before the submission.
    """
    for key in host.list_keys("unfinished/") if host.read(RESTORED_KEY) is not None else ():
        delete_lost_summary(host, _parse_id(key))
    actions = {key: get_record_kind(key).loss_action for key in host.list_lost_keys("")}
    for key, action in actions.items():
        if action is LossAction.DELETE:
            host.delete_prefix(key)
    if LossAction.RESET in actions.values():
        for key in [*actions, *host.list_keys("")]:
            if key.startswith("unfinished/"):
                set_submission_aside(host, _parse_id(key))
            if not key.startswith(_RETAINED_PREFIXES):
                host.delete_prefix(key)


class StoreRepair:
    def __init__(self, services: Services, registry: Registry, submissions: SubmissionStore) -> None:
        self._host = services.host
        self._registry = registry
        self._submissions = submissions
        self._rollback_detector = services.rollback_detector
        self._vote_witnesses = services.vote_witnesses

    @property
    def has_unchecked_inputs(self) -> bool:
        """Whether an unfinished session has a submission that waits for the disk check."""
        return any(map(self._is_input_suspended, self._registry.unfinished.values()))

    def start(self) -> None:
        """Call it before any session runs."""
        if lost_ids := self._list_lost_ids(_SCRATCH_PREFIX):
            self._vote_witnesses.mark_joined_slots_lost()
            for lost_id in lost_ids:
                self._host.delete_prefix(f"{_SCRATCH_PREFIX}{lost_id.hex()}/")
        for session_id in self._list_lost_ids(_SUBMISSION_PREFIX):
            if record := self._registry.get_record(session_id):
                record.has_input = False
                self._registry.save_record(record)
            if session_id not in self._registry.unfinished:
                self._host.delete_prefix(_SUBMISSION_PREFIX + session_id.hex())
        for record in self._registry.unfinished.values():
            if record.has_input or self._submissions.is_withdrawn(record):
                self._host.write(_UNCHECKED_INPUT_PREFIX + record.session_id.hex(), b"1")
        self.follow_disk_check(self._rollback_detector)

    def follow_disk_check(self, detector: RollbackDetector) -> None:
        """Let the verdict of `detector` resolve the unchecked inputs."""
        detector.check_listeners.append(partial(self._resolve_unchecked_inputs, detector))

    def is_input_unchecked(self, record: SessionRecord) -> bool:
        """Return whether a lost request may have replaced the stored submission or withdrawal."""
        return self._host.read(_UNCHECKED_INPUT_PREFIX + record.session_id.hex()) is not None

    def handle_input_change(self, record: SessionRecord) -> None:
        self._host.delete_prefix(_UNCHECKED_INPUT_PREFIX + record.session_id.hex())

    def record_version(self, record: SessionRecord, version_digest: bytes) -> None:
        """Keep the stored input's version beyond the session's end, for `resolve_finished_inputs`."""
        if self.is_input_unchecked(record):
            self._host.write(_UNCHECKED_INPUT_PREFIX + record.session_id.hex(), version_digest)

    def resolve_finished_inputs(self, counted_versions: CountedVersions) -> None:
        """Ask the holders whether the unchecked inputs were counted. A retired chain ends no disk check."""
        for key in self._host.list_keys(_UNCHECKED_INPUT_PREFIX):
            record, digest = self._registry.read_required_record(_parse_id(key)), self._host.read(key) or b""
            if (
                record.is_counted
                and record.has_input
                and not counted_versions.is_resolving(record.session_id)
            ):
                counted_versions.resolve_input(record, {digest: self._submissions.create_savepoint(record)})
            self._host.delete_prefix(key)

    def _is_input_suspended(self, record: SessionRecord) -> bool:
        return record.has_input and record.finished_at is None and self.is_input_unchecked(record)

    def _resolve_unchecked_inputs(self, detector: RollbackDetector) -> None:
        cause, is_unconfirmed = detector.loss_cause, detector.is_unconfirmed
        for key in self._host.list_keys(_UNCHECKED_INPUT_PREFIX):
            record = self._registry.read_required_record(_parse_id(key))
            is_confirmed = detector.is_start_confirmed and self._is_input_suspended(record)
            if cause is not None and not is_confirmed:
                stays_readable = cause == "unverified-disk" and record.has_input
                self._submissions.discard_stale_submission(record, stays_readable)
                if record.request_failure == WriteResult.CLOSED.name:  # The later disk may have sent it.
                    record.request_failure = WriteResult.SUPERSEDED.name
                self._registry.save_record(record)
            # No check ends without a verdict while an input is suspended, so a later one has confirmed it.
            if not is_unconfirmed or self._is_input_suspended(record):
                self._host.delete_prefix(key)

    def _list_lost_ids(self, prefix: str) -> list[bytes]:
        return sorted(set(map(_parse_id, self._host.list_lost_keys(prefix))))


def _parse_id(key: str) -> bytes:
    return bytes.fromhex(key.split("/")[1])
