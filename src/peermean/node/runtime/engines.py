"""The engines of a node, and the routing between them and the transport.

The newest version takes announcements. An older one finishes its sessions within the limits of
`roster_transition`, and serves its results to the owner and to the members that remain.

A frame for a version that has not started is dropped. Once a version starts, each sender of a dropped frame
receives an empty batch, which it treats as a link loss, so it resends.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import product

from peermean.decoding import ProtocolViolationError
from peermean.errors import UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.network.framing import Payload
from peermean.network.rotating_transport import RotatingTransport
from peermean.node.runtime.admission import Admission
from peermean.node.runtime.batches import Batch, Batcher, decode_batch, get_roster_tag
from peermean.node.runtime.host import NodeHost, get_key_prefix
from peermean.node.runtime.peer_requests import PEER_REQUEST_TAG, PeerRequests
from peermean.node.runtime.roster_transition import RosterTransition
from peermean.node.runtime.scheduler import Scheduler
from peermean.node.runtime.session_log import SessionLog
from peermean.node.workers.solver_worker import SolverWorker
from peermean.protocol.core.frames import encode
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.engine.engine import Engine
from peermean.protocol.engine.engine_set import STARTED_KEY as STARTED_KEY
from peermean.protocol.engine.engine_set import EngineSet
from peermean.protocol.lineage.roster_exchange import ROSTER_EXCHANGE_TAG
from peermean.protocol.sessions.outcome import StatisticsListener
from peermean.protocol.status import LossCause, SessionStatus
from peermean.statistics.submission import Submission
from peermean.storage.store import NEW_MEMBER_KEY, Store
from peermean.store_keys import RESTORED_KEY

UNCHECKED_MEMBERSHIP_KEY = "node/unchecked-membership"
"""Present on a new member's store until it knows whether an earlier version lists it with another key."""

VIOLATION_FRAME_COUNT = 20
"""An invalid frame can cost a signature check, so it is charged to its sender like this many frames."""
PEER_REQUEST_FRAME_COUNT = 200
"""The charge for a peer request, whose answer can list every stored session."""

logger = logging.getLogger(__name__)


@dataclass
class RosterEngine:
    """A running engine and its roster."""

    roster: Roster
    engine: Engine
    transition: RosterTransition | None = None
    """Set once a later version is installed."""
    is_first_run: bool = False
    """Whether this process has started the version with genesis records."""
    may_have_lost_state: bool = False
    is_membership_unchecked: Callable[[], bool] = lambda: False

    @property
    def is_ready(self) -> bool:
        """A retired engine has every session, and checks no disk."""
        return self.engine.is_retired or self.engine.owner.is_ready

    @property
    def is_key_replaced(self) -> bool:
        return self.engine.services.rollback_detector.is_key_replaced

    @property
    def has_passed_check(self) -> bool:
        detector = self.engine.services.rollback_detector
        return detector.is_ready and not (detector.is_unconfirmed or self.may_have_lost_state)

    @property
    def is_fetching_sessions(self) -> bool:
        """A superseded version whose neighbors have left never catches up, so it does not count."""
        owner = self.engine.owner
        if self.transition is not None and len(self.list_live_neighbors()) <= 2 * FAULT_BOUND:
            return False
        return owner.skipped_session_count > 0 or not (self.is_ready or self.engine.lifecycle.is_caught_up())

    def list_live_neighbors(self) -> set[str]:
        health = self.engine.owner.get_neighbor_health()
        return {self.roster.members[index].name for index in health if health[index] != "down"}

    def check_input_allowed(
        self, session_id: str, is_standing: bool = False, submission: Submission | None = None
    ) -> None:
        """Raise ConflictError if a later version forbids new input. A resent `submission` is not new."""
        if is_standing and self.is_membership_unchecked():
            raise UnavailableError("this node is checking whether it had another key before; retry")
        if self.transition is not None:
            stored = self.engine.owner.get_submission(session_id) if submission else None
            is_resent = stored and submission and stored.to_bytes() == submission.to_bytes()
            if not (is_resent and self.engine.owner.get_status(session_id).has_input):
                self.transition.check_input_allowed(session_id, is_standing)


class EngineGroup(EngineSet):
    """The engines of one node, oldest first in `versions`, with their transport and scheduler."""

    def __init__(
        self,
        identity: Identity,
        listen_address: str | None,
        store: Store,
        engine_class: type[Engine],
    ) -> None:
        super().__init__(identity, engine_class)
        self.own_name = identity.name
        self.roster_listeners: list[Callable[[Roster], None]] = []
        """Called with each version that arrives from the chain or a peer, to store it and start it."""
        self.versions: list[RosterEngine] = []
        self.statistics_listener: StatisticsListener | None = None
        self.status_listeners: list[Callable[[str], None]] = []
        self.commit_listeners: list[Callable[[str], None]] = []
        """Each gets the ID of a session whose manual request has committed."""
        self.loss_listeners: list[Callable[[LossCause], None]] = []
        self.transport = RotatingTransport(
            identity,
            listen_address,
            self._receive_batch,
            self._handle_link_loss,
            on_progress=self._handle_progress,
        )
        self.peer_requests = PeerRequests(self.transport, self._is_current_member)
        self.session_log = SessionLog()
        self.scheduler = Scheduler(self._flush_batches, store)
        self.scheduler.sources = self.polled_engines
        self.store = store
        store.load_secrets(identity.store_secrets)
        self._solver = SolverWorker()
        self._versions_by_tag: dict[bytes, RosterEngine] = {}
        self._batchers: dict[bytes, Batcher] = {}
        self.installed_rosters: list[Roster] = []
        """Oldest first. It includes the versions that omit this member, or have not started yet."""
        self._install_times: dict[int, float] = {}
        self._previously_installed_versions: set[int] = set()
        self.admission = Admission(identity, self.transport)
        self.is_loaded = False
        """Whether the versions that existed at the start are running. Until then, sessions are missing."""
        self.is_membership_unchecked = store.read(UNCHECKED_MEMBERSHIP_KEY) is not None
        """Whether `earlier_versions` still awaits the answers that resolve UNCHECKED_MEMBERSHIP_KEY."""
        self._dropped_frame_senders: set[str] = set()

    @property
    def current(self) -> RosterEngine | None:
        """The engine of the newest roster, unless that roster omits this member."""
        return self.versions[-1] if self.current_engine is not None else None

    @property
    def is_suspended(self) -> bool:
        """Its inputs to the sessions of earlier versions still count."""
        return any(
            item.name == self.own_name
            for roster in self.installed_rosters[-1:]
            for item in roster.draft.suspended
        )

    @property
    def is_superseded(self) -> bool:
        """Whether a copy of this member has run since the engines started, so that they must start again."""
        return any(version.engine.services.vote_witnesses.is_superseded for version in self.versions)

    def set_installed_rosters(self, rosters: Sequence[Roster], file_times: Mapping[int, float]) -> None:
        """Apply the keys, removals and policy of `rosters` at once, because starting them can take long."""
        self.installed_rosters = list(rosters)
        for index, roster in enumerate(rosters):
            if roster.version not in self._install_times:
                is_new = self._is_new_version(rosters[:index], rosters[index:])
                if self._may_have_installed(rosters[:index], rosters[index:]):
                    self._previously_installed_versions.add(roster.version)
                self._install_times[roster.version] = time.time() if is_new else file_times[roster.version]
        self.lineage.set_rosters(rosters)
        self._update_members()

    async def install_rosters(self, rosters: Sequence[Roster]) -> None:
        """Start the versions in `rosters`, oldest first, that are newer than the installed ones."""
        self.lineage.set_rosters(rosters)
        is_new_member = self.store.read(NEW_MEMBER_KEY) is not None
        running_count = len(self.versions)
        self.start_engines(is_new_member)
        self._update_members()
        for version, name in product(self.versions[running_count:], self._dropped_frame_senders):
            self.transport.send_frames(name, [encode(Batch(get_roster_tag(version.roster), []))])
        if is_new_member and self.versions:
            self.store.delete_prefix(NEW_MEMBER_KEY)
            if self.versions[0].roster.version > 1 or self.versions[0].is_key_replaced:
                self.store.write(UNCHECKED_MEMBERSHIP_KEY, b"")
                self.is_membership_unchecked = True
        if not self.is_loaded:
            self.is_loaded = True
            self._run_exchange_round()

    def list_running_sessions(self) -> list[SessionStatus]:
        return [status for item in self.versions for status in item.engine.owner.list_running_sessions()]

    async def close(self) -> None:
        """Stop the engines, send their last frames, and disconnect."""
        self.scheduler.stop()
        self._flush_batches()
        await self.transport.close()

    def _is_current_member(self, name: str) -> bool:
        return any(roster.find_index(name) is not None for roster in self.installed_rosters[-1:])

    def _store_roster(self, roster: Roster) -> None:
        for listener in self.roster_listeners:
            listener(roster)

    def _send_roster_frame(self, name: str, frame: bytes) -> None:
        self.transport.send_frames(name, [encode(Batch(ROSTER_EXCHANGE_TAG, [frame]))])

    def _run_exchange_job(self, job: Callable[[], None]) -> None:
        if self.is_loaded and self.lineage.rosters:
            self.scheduler.wake()
            self.scheduler.guard.run_job(job, ("roster exchange", ""), is_repeated=True)

    def _run_exchange_round(self) -> None:
        asyncio.get_running_loop().call_later(
            IDLE_ROUND_SECONDS, self.scheduler.run_callback, self._run_exchange_round
        )
        self._run_exchange_job(self.roster_exchange.handle_round)

    def _create_host(self, roster: Roster) -> NodeHost:
        def send_batches(name: str, batches: Sequence[Payload]) -> None:
            links = self.transport if roster.find_light_index(name) is None else self.transport.light_links
            links.send_frames(name, batches)

        if roster.protocol.has_encrypted_store:
            self.store.enable_encryption()
        batcher = self._batchers.setdefault(
            roster.roster_id, Batcher(roster, send_batches, self.scheduler.wake)
        )
        return NodeHost(roster, self.store, self.scheduler, batcher.send_frame, self._solver)

    def _flush_batches(self) -> None:
        # The frames of an aborted job may report writes that never commit.
        for batcher in () if self.store.is_stopped else self._batchers.values():
            batcher.flush()

    def _has_started(self, roster: Roster) -> bool:
        return self.store.read(get_key_prefix(roster) + STARTED_KEY) is not None

    def _may_have_installed(self, earlier_rosters: Sequence[Roster], rosters: Sequence[Roster]) -> bool:
        """Return whether an earlier run may have had `rosters[0]`. 0.3.0 recorded only those that it ran."""
        markers = (self.store.read(get_key_prefix(item) + STARTED_KEY) for item in earlier_rosters[-1:])
        is_unrecorded = b"" in markers and self._find_identity(rosters[0]) is None
        return is_unrecorded or any(map(self._has_started, rosters))

    def _is_new_version(self, earlier_rosters: Sequence[Roster], rosters: Sequence[Roster]) -> bool:
        """Return whether the store shows that `rosters[0]` is installed now, whatever its file's time is."""
        previous = next(filter(self._has_started, reversed(earlier_rosters)), None)
        if previous is None or self._may_have_installed(earlier_rosters, rosters):
            return False
        return self.store.read(get_key_prefix(previous) + RESTORED_KEY) is None

    def _run_engine(self, engine: Engine, is_first_run: bool) -> None:
        roster = engine.services.roster
        engine.owner.add_status_listener(partial(self.session_log.schedule_change, engine))
        engine.owner.set_statistics_listener(self.statistics_listener)
        for listener in self.status_listeners:
            engine.owner.add_status_listener(listener)
        version = RosterEngine(roster, engine, is_first_run=is_first_run)
        version.is_membership_unchecked = lambda: self.is_membership_unchecked
        engine.owner.add_status_listener(partial(self._handle_status_change, version))
        engine.owner.add_loss_listener(partial(self._handle_loss, version))
        engine.owner.add_commit_listener(self._handle_commit)
        engine.owner.input_listeners.append(partial(self._handle_input_change, version))
        self.versions.append(version)
        self._versions_by_tag[get_roster_tag(roster)] = version
        engine.start()
        self.scheduler.wake()
        logger.info("roster version started", extra={"version": roster.version})

    def _handle_status_change(self, version: RosterEngine, _session_id: str) -> None:
        """A late announcement needs the removed members before it closes."""
        if version.transition is not None:
            self._update_members()

    def _handle_commit(self, session_id: str) -> None:
        for listener in self.commit_listeners:
            listener(session_id)

    def _handle_input_change(self, version: RosterEngine) -> None:
        """Let the newest version expose a disk without the change, because older witnesses can leave."""
        if version is not self.versions[-1]:
            self.versions[-1].engine.services.rollback_detector.record_action(None)

    def _handle_loss(self, version: RosterEngine, cause: LossCause) -> None:
        """The witnesses of a superseded version may have left, which matters only to its own sessions.

        A version's first run has nothing to lose if the previous version has passed its check.
        """
        is_idle = version.transition is not None and not version.engine.lifecycle.registry.unfinished
        earlier_versions = [item for item in self.versions if item.roster.version < version.roster.version]
        is_unused = version.is_first_run and all(item.has_passed_check for item in earlier_versions[-1:])
        version.may_have_lost_state = cause != "unverified-disk" or not is_unused
        if cause != "unverified-disk" or not (is_idle or is_unused):
            for listener in self.loss_listeners:
                listener(cause)

    def _update_members(self) -> None:
        if not self.installed_rosters:
            return
        latest_roster = self.installed_rosters[-1]
        for version in self.versions:
            successor = self.lineage.find_next_chain_version(version.roster.version)
            if successor in self._install_times and (
                version.transition is None or version.transition.latest_roster is not latest_roster
            ):
                version.transition = RosterTransition(
                    version.engine,
                    latest_roster,
                    self._install_times[successor],
                    has_run_successor=successor in self._previously_installed_versions,
                )
        running_versions = [(version.engine.services, version.transition) for version in self.versions]
        self.admission.update_members(self.installed_rosters, running_versions)

    def _receive_batch(self, name: str, data: bytes) -> int:
        """Return for how many frames `name` is charged. Immediate replies to it are charged as bytes."""
        try:
            batch = decode_batch(data)
            if batch.roster_tag not in self._versions_by_tag:
                return self._receive_other_batch(name, batch)
        except ProtocolViolationError:
            logger.debug("dropped a malformed batch from %s", name)
            return VIOLATION_FRAME_COUNT
        version, violation_count = self._versions_by_tag[batch.roster_tag], 0
        if (peer := version.roster.find_index(name)) is not None:
            engine, sent_counts = version.engine, self._batchers[version.roster.roster_id].sent_byte_counts
            violation_count, sent_count = -engine.counters.get("protocol_violations", 0), sent_counts[peer]
            if batch.frames:
                self.scheduler.run_callback(engine.receive_frames, peer, batch.frames)
            else:
                self.scheduler.run_callback(engine.handle_link_loss, peer)
            violation_count += engine.counters.get("protocol_violations", 0)
            if sent_counts[peer] > sent_count:
                self.transport.charge_bytes(name, sent_counts[peer] - sent_count)
        self.scheduler.flush_overdue_output()
        return len(batch.frames) + VIOLATION_FRAME_COUNT * violation_count

    def _receive_other_batch(self, name: str, batch: Batch) -> int:
        """Like `_receive_batch`, for a tag that is not that of a running version."""
        if batch.roster_tag == ROSTER_EXCHANGE_TAG:
            self._run_exchange_job(partial(self.roster_exchange.receive_frame, name, b"".join(batch.frames)))
            return VIOLATION_FRAME_COUNT
        if batch.roster_tag == PEER_REQUEST_TAG:
            job = partial(self.peer_requests.handle_frame, name, b"".join(batch.frames))
            with suppress(ProtocolViolationError):
                self.scheduler.guard.run_job(job, ("peer requests", name), is_repeated=True)
            return PEER_REQUEST_FRAME_COUNT
        self._dropped_frame_senders.add(name)
        self._run_exchange_job(partial(self.roster_exchange.handle_unknown_version, name))
        return len(batch.frames)

    def _handle_progress(self, name: str) -> None:
        for version in self.versions:
            if (peer := version.roster.find_index(name)) is not None:
                self.scheduler.run_callback(version.engine.receive_frames, peer, ())

    def _handle_link_loss(self, name: str) -> None:
        self._run_exchange_job(partial(self.roster_exchange.handle_link_loss, name))
        for version in self.versions:
            if (peer := version.roster.find_index(name)) is not None:
                self.scheduler.run_callback(version.engine.handle_link_loss, peer)
