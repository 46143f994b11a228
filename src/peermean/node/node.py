"""A node's parts over one open store: the engines, the owner's session operations and the periodic tasks."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable
from importlib.metadata import version

from peermean.api.config import NodeConfig
from peermean.api.documents import Health, NodeInfo, RosterInfo
from peermean.errors import PeermeanError
from peermean.membership.identity import Identity
from peermean.membership.key_files import adopt_next_key, load_next_identity
from peermean.network.tls import VERSION_MISMATCH_MESSAGE
from peermean.node.archive.archiver import Archiver
from peermean.node.automation.runner import Automation
from peermean.node.automation.schedules import ScheduleStore
from peermean.node.automation.webhooks import WebhookSender
from peermean.node.light_gateway import LightGateway
from peermean.node.monitoring.alerts import AlertMonitor
from peermean.node.monitoring.clock_monitor import ClockMonitor
from peermean.node.monitoring.delay_log import DelayLog
from peermean.node.monitoring.forgotten_results import ForgottenResultMonitor
from peermean.node.monitoring.protocol_monitor import ProtocolMonitor
from peermean.node.monitoring.quorum_monitor import QuorumMonitor
from peermean.node.owner.earlier_results import EarlierResultExchange
from peermean.node.owner.proposals import list_veto_warnings
from peermean.node.owner.sessions import SessionService
from peermean.node.owner.turnout import TurnoutPoll
from peermean.node.passes.runner import PassRunner
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.memory import InstanceReclaimer
from peermean.node.runtime.roster_copies import RosterCopyStore
from peermean.node.runtime.roster_watcher import RosterWatcher
from peermean.node.runtime.state_loss import list_loss_warnings
from peermean.node.runtime.store_warnings import list_store_warnings
from peermean.owner.automation.export_store import ExportStore
from peermean.owner.private_text import render_message
from peermean.owner.result_figures import FigureCache
from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.engine.engine import Engine
from peermean.storage.database import Database
from peermean.storage.store import Store
from peermean.storage.store_format import CorruptionError

MAINTENANCE_INTERVAL_SECONDS = 2.0
SOFTWARE_VERSION = version("peermean")
STALE_ROSTER_WARNING = (
    "other members have a roster version that this node lacks; if it does not arrive, run `peermean doctor`"
)
_CLOSED_STAGES = SessionStage.CLOSING, SessionStage.FROZEN, SessionStage.SUMMING, SessionStage.SUMMED

logger = logging.getLogger(__name__)


class Node:
    """Create it inside the event loop. It owns `database`, which `close` releases."""

    def __init__(
        self,
        config: NodeConfig,
        identity: Identity,
        roster_watcher: RosterWatcher,
        database: Database,
        engine_class: type[Engine],
        on_corruption: Callable[[CorruptionError], None],
    ) -> None:
        self.config = config
        self.identity = identity
        self.store = Store(database, on_corruption)
        self.engines = EngineGroup(identity, config.listen_address, self.store, engine_class)
        self.sessions = SessionService(self.engines, self.store)
        self.figures = FigureCache(self.sessions, self.store, SOFTWARE_VERSION)
        self.engines.statistics_listener = self.figures.create_writer
        self.light_gateway = LightGateway(self.engines, self.sessions)
        self.turnout = TurnoutPoll(self.engines, self.sessions, identity.name)
        self.schedules = ScheduleStore(self.store, self.sessions, identity.name)
        self.earlier_results = EarlierResultExchange(
            self.engines, self.sessions, identity.name, lambda: roster_watcher.rosters
        )
        self.passes = PassRunner(
            config, identity, self.engines, self.sessions, self.turnout, self.earlier_results, self.store
        )
        self.engines.transport.release = SOFTWARE_VERSION
        self.engines.transport.is_node_ready = lambda: self.get_health().status == "ready"
        self.clock = ClockMonitor(self.engines)
        self.protocols = ProtocolMonitor(self.engines, self.clock)
        self.quorums = QuorumMonitor(self.engines, self.clock)
        self._forgotten_results = ForgottenResultMonitor()
        self.alerts = AlertMonitor(self.engines, self.sessions, self.clock, config.closing_alert_hours)
        self.delays = DelayLog(self.engines, self.store)
        self.webhooks = [
            WebhookSender(webhook, identity.name, self.sessions, self.store, self.engines, self.alerts)
            for webhook in config.webhooks
        ]
        self._database = database
        self._roster_watcher = roster_watcher
        self._roster_copies = RosterCopyStore(self.store)
        self._roster_event = asyncio.Event()
        self.engines.roster_listeners += [roster_watcher.add_roster, lambda _: self._roster_event.set()]
        self._automation = Automation(
            config,
            self.engines,
            self.sessions,
            self.schedules,
            ExportStore(self.store),
            self.alerts,
            self.clock,
        )
        self._archiver = Archiver(self.store)
        self._reclaimer = InstanceReclaimer()

    async def start(self) -> None:
        """Accept peer connections."""
        await self.engines.transport.start()

    async def run_maintenance(self) -> None:
        """Install roster versions and run the owner's automation, until cancelled."""
        while True:
            await self._install_rosters()
            for roster_version in self.engines.versions:
                self.engines.session_log.log_slow_sessions(roster_version.engine.owner)
            self._reclaim_instances()
            self.delays.collect_delays()
            self.sessions.record_catch_ups()
            status = self.get_health().status
            is_suspended = status == "not-a-member" and self.engines.is_suspended
            if status in ("ready", "starting", "outdated") or is_suspended:
                await self._automation.run_due_actions(can_announce=status == "ready")
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)

    async def run_roster_installer(self) -> None:
        """Start each version that the chain or a peer delivers at once, until cancelled."""
        while await self._roster_event.wait():
            self._roster_event.clear()
            await self._install_rosters()

    async def run_archiver(self) -> None:
        await self._archiver.run(lambda: [version.roster for version in self.engines.versions], self._is_busy)

    async def close(self) -> None:
        """Stop the engines, disconnect, and commit what is queued."""
        self._automation.stop()
        await self.engines.close()
        await self.store.close()

    def get_health(self) -> Health:
        current = self.engines.current
        if self.store.error is not None:
            return Health("storage-failure")
        if current is None:
            return Health("not-a-member" if self.engines.latest_roster else "starting")
        if self.engines.is_superseded or self.engines.transport.key_conflicts.is_refused:
            return Health("duplicate-key")
        if self.protocols.is_excluded:
            return Health("outdated")
        is_cut_off = self.engines.roster_exchange.is_stale or self.protocols.has_incompatible_neighbors
        is_ready = current.engine.owner.accepts_submissions and not is_cut_off
        return Health("ready" if is_ready and not current.engine.describe_stall() else "starting")

    def get_neighbor_health(self) -> dict[str, str]:
        current = self.engines.current
        if current is None:
            return {}
        members, is_throttled = current.roster.members, self.engines.transport.is_throttled
        return {
            members[index].name: "late" if is_throttled(members[index].name) else health
            for index, health in current.engine.owner.get_neighbor_health().items()
        }

    def get_engine_counters(self) -> Counter[str]:
        return sum((version.engine.counters for version in self.engines.versions), Counter())

    async def describe(self, shows_own_costs: bool = False) -> NodeInfo:
        due_ids = []
        if self.engines.is_loaded:
            due_ids = (
                await self._automation.list_awaiting_sessions() + await self.passes.list_awaiting_sessions()
            )
        if self._roster_event.is_set():
            await asyncio.sleep(0)  # The installer adopts a rotated key before its version is reported.
        current = self.engines.current
        rejections = [f"roster file {name}: {error}" for name, error in self._roster_watcher.errors.items()]
        if notice := self.protocols.find_notice():
            rejections.insert(0, notice.message)
        if (
            self.engines.is_loaded
            and self.engines.roster_exchange.is_stale
            and not self.protocols.is_excluded
        ):
            rejections.append(STALE_ROSTER_WARNING)
        damage = list_store_warnings(self.config.state_directory, self._database, self.store)
        if skipped_count := sum(item.engine.owner.skipped_session_count for item in self.engines.versions):
            damage.append(f"{skipped_count:,} earlier sessions are still being fetched from the neighbors")
        incompatible_names = self.engines.transport.list_incompatible_members()
        refusals = [f"refused {name}: {VERSION_MISMATCH_MESSAGE}" for name in incompatible_names]
        duplicate_names = self.engines.transport.key_conflicts.list_duplicate_members()
        refusals += [
            f"two nodes have run with the key of {name} in the last minute" for name in duplicate_names
        ]
        errors = [self._archiver.error, *(webhook.error for webhook in self.webhooks)]
        if current:
            errors += [current.engine.describe_stall(), current.engine.owner.describe_open_disk_check()]
        errors += [self.quorums.warning, self.clock.describe_wrong_clock(), *self.passes.errors.values()]
        # A standing input's stored notice can equal the error of its latest pass.
        messages = (render_message(text, shows_own_costs) for text in self._automation.errors.values())
        failures = list(dict.fromkeys(messages))
        failures += filter(None, errors)
        state_loss = self.sessions.describe_state_loss(
            item.topic for item in self.config.standing_submissions
        )
        abstentions = current.engine.chain.abstentions.list_abstaining_holders() if current else {}
        members = current.roster.members if current else ()
        return NodeInfo(
            name=self.identity.name,
            version=SOFTWARE_VERSION,
            ready=self.get_health().status == "ready",
            is_organizer=current is not None and self.identity.name in current.roster.policy.organizers,
            storage_error=self.store.error,
            warnings=damage
            + list_loss_warnings(state_loss)
            + self._forgotten_results.list_warnings(item.engine for item in self.engines.versions)
            + refusals
            + rejections
            + failures
            + list_veto_warnings(self.engines),
            rosters=[
                RosterInfo(roster.version, roster.roster_id.hex(), roster.member_count)
                for roster in self._roster_watcher.rosters
            ],
            neighbors=self.get_neighbor_health(),
            state_loss=state_loss,
            duplicate_keys=duplicate_names,
            silent_links=self.engines.transport.list_silent_members(),
            pending_inputs=list(dict.fromkeys(self.sessions.list_pending_inputs() + due_ids)),
            abstaining_holders={
                members[index].name: "open" if is_open else "closed" for index, is_open in abstentions.items()
            },
        )

    async def _install_rosters(self) -> None:
        watcher = self._roster_watcher
        watcher.refresh()
        self._roster_copies.synchronize_watcher(watcher)
        try:
            adopt_next_key(self.config.key_file, watcher.rosters[-1], self.identity)
            self.engines.admission.next_identity = load_next_identity(self.config.key_file)
        except (OSError, PeermeanError) as error:
            logger.error("cannot switch to the rotated key", extra={"error": str(error)})
        self.engines.set_installed_rosters(watcher.rosters, watcher.install_times)
        await self.engines.install_rosters(watcher.rosters)

    def _is_busy(self) -> bool:
        return self._count_closed_sessions() > 0

    def _count_closed_sessions(self) -> int:
        """Archiving and garbage collection wait for these. A finished one counts while it is served."""
        return sum(
            state.stage in _CLOSED_STAGES
            for version in self.engines.versions
            for state in version.engine.chain.sessions.states.values()
        )

    def _reclaim_instances(self) -> None:
        ended_count = sum(version.engine.counters["ended_instances"] for version in self.engines.versions)
        self._reclaimer.reclaim_instances(ended_count, self._count_closed_sessions(), time.monotonic())
