"""The life cycle of a node process: start, clean shutdown on SIGTERM or SIGINT, recovery from corruption.

The node starts again within its process after a key rotation, after a read has found a damaged value, after
the `JobGuard` has aborted a run, after a copy of it has run, and after it has moved a corrupt store aside.
The engines treat the empty store as a lost disk: they fetch the results from their peers and abstain where
they may have acted before.
"""

import asyncio
import logging
import signal
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from typing import Any

import uvloop
from aiohttp import web

from peermean.addresses import parse_address
from peermean.api.config import NodeConfig
from peermean.api.monitoring import OUTDATED_HEADER
from peermean.core_dumps import disable_core_dumps
from peermean.errors import InvalidInputError, PeermeanError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.node.archive import earlier_result_store
from peermean.node.http.api import create_application
from peermean.node.http.arrivals import add_arrival_tracker
from peermean.node.http.connection_limiter import ConnectionLimiter
from peermean.node.http.listener import accept_connections
from peermean.node.http.middleware import create_request_guard, create_unavailable_application
from peermean.node.http.tls import create_api_tls_context
from peermean.node.node import MAINTENANCE_INTERVAL_SECONDS, Node
from peermean.node.runtime.engine_selection import load_engine_class
from peermean.node.runtime.guarded_tasks import run_with_retries
from peermean.node.runtime.logs import configure_logging
from peermean.node.runtime.memory import configure_allocator, configure_garbage_collector
from peermean.node.runtime.roster_copies import RosterCopyStore
from peermean.node.runtime.roster_fetcher import RosterFetcher
from peermean.node.runtime.roster_watcher import RosterWatcher
from peermean.node.runtime.scheduler import configure_thread_switching
from peermean.protocol.core.job_guard import AbortHistory
from peermean.protocol.engine.engine import Engine
from peermean.protocol.liveness.epoch import ForeignEpochError
from peermean.storage.database import quarantine_database
from peermean.storage.migrations import open_database
from peermean.storage.store import Store
from peermean.storage.store_format import CorruptionError, DamagedValueError, StorageError

API_SHUTDOWN_TIMEOUT_SECONDS = 1.0
STORAGE_RETRY_SECONDS = 1.0
FETCH_RETRY_SECONDS = 30.0
MAX_RESTART_DELAY_SECONDS = 30.0
STABLE_UPTIME_SECONDS = 60.0
"""After an abort, the delay before the restart doubles unless the node has run for this long."""

logger = logging.getLogger(__name__)


def run_node(
    config: NodeConfig,
    engine_class: type[Engine] | None = None,
    roster_watcher: RosterWatcher | None = None,
) -> None:
    """Run a node until it receives a signal. A launcher passes a `roster_watcher` that it has loaded."""
    if config.light:
        raise InvalidInputError("a light member runs no node; use `peermean session` with this configuration")
    disable_core_dumps()
    configure_logging(config.log_level)
    identity = Identity.load(config.key_file)
    roster_watcher = roster_watcher or RosterWatcher(config.roster_directory)
    roster_watcher.refresh()
    if not roster_watcher.rosters:
        raise InvalidInputError(f"roster_directory {config.roster_directory} holds no valid roster")
    configure_allocator()
    configure_garbage_collector()
    configure_thread_switching()
    try:
        uvloop.run(_Supervisor(config, identity, roster_watcher, engine_class or load_engine_class()).run())
    except StorageError as error:
        raise UnavailableError(f"cannot use state_directory {config.state_directory}: {error}") from error
    except ForeignEpochError as error:
        raise UnavailableError(
            f"cannot use state_directory {config.state_directory}: it was written under a key that key_file "
            "lacks. A member whose key was replaced must start with an empty state_directory"
        ) from error


async def _remove_own_copies(node: Node) -> None:
    while not node.engines.is_loaded:
        await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
    await node.earlier_results.remove_own_copies()
    await asyncio.Event().wait()


async def _fetch_lost_results(node: Node) -> None:
    """No engine serves the results of roster versions without this member, so none repairs them."""
    while node.store.list_lost_keys(earlier_result_store.KEY_PREFIX):
        while node.get_health().status != "ready":
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
        with suppress(PeermeanError):
            await node.earlier_results.fetch_results()
        await asyncio.sleep(FETCH_RETRY_SECONDS)
    await asyncio.Event().wait()


async def _add_outdated_header(node: Node, _: web.Request, response: web.StreamResponse) -> None:
    if notice := node.protocols.find_notice():
        response.headers[OUTDATED_HEADER] = notice.message


class _Supervisor:
    def __init__(
        self, config: NodeConfig, identity: Identity, rosters: RosterWatcher, engine_class: type[Engine]
    ) -> None:
        self._config = config
        self._tls_context = create_api_tls_context(config)
        self._identity = identity
        self._rosters = rosters
        self._engine_class = engine_class
        self._interruption = asyncio.Event()
        self._is_stopping = False
        self._corruption: CorruptionError | None = None
        self._lost_keys: Sequence[str] = ()
        """The archived keys that the next opening must record as lost."""
        self._abort_history = AbortHistory(time.monotonic)
        self._has_started = False
        self._rejected_roster: Roster | None = None

    async def run(self) -> None:
        loop, delay_seconds = asyncio.get_running_loop(), 0.0
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, lambda *_: self._request_stop(loop))
        signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Hooks of log rotation and certificate renewal send it.
        while not self._is_stopping:
            self._interruption.clear()
            started_at_seconds, is_aborted = time.monotonic(), False
            try:
                is_aborted = await self._serve_node()
            except CorruptionError as error:
                self._corruption = error
            except (StorageError, MemoryError) as error:
                if not self._has_started:
                    raise
                logger.error("cannot use the store; retrying", extra={"error": repr(error)})
                await self._reject_requests(STORAGE_RETRY_SECONDS)
            if rejected_roster := self._rejected_roster:
                self._rejected_roster = None
                self._rosters.discard_versions(rejected_roster)
            corruption, self._corruption = self._corruption, None
            if isinstance(corruption, DamagedValueError):
                self._lost_keys = corruption.archived_keys
                logger.error("stored value is damaged; restarting", extra={"error": str(corruption)})
            elif corruption is not None:
                destination, self._lost_keys = quarantine_database(self._config.state_directory), ()
                fields = {"error": str(corruption), "moved_to": destination}
                logger.error("store is corrupt; rebuilding it from peers", extra=fields)
            elif is_aborted:
                if time.monotonic() - started_at_seconds > STABLE_UPTIME_SECONDS:
                    delay_seconds = 0.0
                logger.error("job was aborted; restarting from the last commit")
                await self._reject_requests(delay_seconds)
                delay_seconds = min(max(2 * delay_seconds, STORAGE_RETRY_SECONDS), MAX_RESTART_DELAY_SECONDS)
        logger.info("node stopped")

    def _request_stop(self, loop: asyncio.AbstractEventLoop) -> None:
        """Runs before any queued callback, so no health check after the signal is answered with `ready`."""
        self._is_stopping = True
        if not loop.is_closed():
            loop.call_soon_threadsafe(self._interruption.set)

    def _handle_corruption(self, error: CorruptionError) -> None:
        self._corruption = error
        self._interruption.set()

    async def _reject_requests(self, duration_seconds: float) -> None:
        async with AsyncExitStack() as resources:
            await self._start_api(create_unavailable_application(), resources)
            await self._wait_for_interruption(duration_seconds)

    async def _start_api(self, application: web.Application, resources: AsyncExitStack) -> None:
        add_arrival_tracker(application)
        limiter = ConnectionLimiter()
        application.middlewares.append(limiter.exempt_authenticated)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=API_SHUTDOWN_TIMEOUT_SECONDS)
        await runner.setup()
        resources.push_async_callback(runner.cleanup)
        address = parse_address(self._config.api_address)
        await resources.enter_async_context(
            accept_connections(runner, *address, self._tls_context, limiter.add_connection)
        )

    async def _serve_node(self) -> bool:
        """Return whether the run was aborted."""
        config = self._config
        database = open_database(config.state_directory, self._lost_keys)
        self._lost_keys = ()
        if database.repair_count or database.lost_keys:
            fields = {"repaired_count": database.repair_count, "lost_keys": database.lost_keys}
            logger.error("store had damaged records", extra=fields)
        try:
            node = Node(
                config, self._identity, self._rosters, database, self._engine_class, self._handle_corruption
            )
        except Exception:
            database.close()
            raise
        guard = node.engines.scheduler.guard
        guard.history = self._abort_history
        async with AsyncExitStack() as resources:
            resources.push_async_callback(node.close)
            application = create_application(node, lambda: self._is_stopping)
            application.middlewares.append(create_request_guard(guard))
            application.on_response_prepare.append(partial(_add_outdated_header, node))
            try:
                await self._start_api(application, resources)
                await node.start()
            except OSError as error:
                addresses = f"listen_address {config.listen_address} and api_address {config.api_address}"
                raise UnavailableError(f"cannot listen on {addresses}: {error}") from error
            logger.info("node started", extra={"member": self._identity.name, "api_url": config.api_url})
            self._has_started = True
            await self._run_tasks(node)
            if is_aborted := node.store.is_stopped:
                await self._diagnose_archive(node.store)
            return is_aborted

    async def _run_tasks(self, node: Node) -> None:
        """Return when the node must stop or restart. An error while the engines start always ends the run."""
        guard = node.engines.scheduler.guard
        functions: dict[str, Callable[[], Coroutine[Any, Any, None]]] = {
            "maintenance": node.run_maintenance,
            "roster installer": node.run_roster_installer,
            "light gateway": node.light_gateway.run,
            "archiver": node.run_archiver,
            "later passes": node.passes.run,
            "clock monitor": node.clock.run,
            "quorum monitor": node.quorums.run,
            "protocol monitor": node.protocols.run,
            "earlier roster versions": node.sessions.periods.earlier_versions.run,
            "later roster versions": RosterFetcher(node.identity, node.engines).run,
            "removal of fetched copies": partial(_remove_own_copies, node),
            "repair of earlier results": partial(_fetch_lost_results, node),
            **{f"webhook {index}": webhook.run for index, webhook in enumerate(node.webhooks)},
        }
        tasks = [
            *(
                asyncio.create_task(run_with_retries(guard, *item, lambda: node.engines.is_loaded))
                for item in functions.items()
            ),
            asyncio.create_task(self._wait_until_interrupted(node)),
            asyncio.create_task(node.store.stop_event.wait()),
        ]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finished_tasks = [task for task in tasks if not task.cancel()]
        for task in finished_tasks:
            error = task.exception()
            if isinstance(error, StorageError | MemoryError) and not isinstance(error, CorruptionError):
                node.store.abort()
            elif error is not None and not (node.store.is_stopped and isinstance(error, UnavailableError)):
                raise error

    async def _diagnose_archive(self, store: Store) -> None:
        """Wait until the failed reads succeed or prove damage, or else the same job would fail again."""
        diagnose: Callable[[], Awaitable[None]] = store.diagnose_archive_reads
        while not self._interruption.is_set():
            diagnosis = asyncio.ensure_future(diagnose())
            interruption = asyncio.ensure_future(self._interruption.wait())
            await asyncio.wait([diagnosis, interruption], return_when=asyncio.FIRST_COMPLETED)
            interruption.cancel()
            if diagnosis.cancel() or diagnosis.exception() is None:
                return
            diagnose = partial(store.repair_archive, verifies_files=False)
            await self._wait_for_interruption(STORAGE_RETRY_SECONDS)

    async def _wait_for_interruption(self, timeout_seconds: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._interruption.wait()

    async def _wait_until_interrupted(self, node: Node) -> None:
        """Return after a signal, corruption, a key rotation, the run of a copy, or a roster's return."""
        while not self._interruption.is_set():
            await self._wait_for_interruption(MAINTENANCE_INTERVAL_SECONDS)
            is_absent = node.engines.current is None and node.get_health().status == "not-a-member"
            if is_absent and self._reload_identity():
                logger.info("key file changed; restarting with the new keys")
                return
            if node.engines.is_superseded:
                logger.error(
                    "a witness has a later record than this store: either the store was restored, "
                    "or another node has run with this member's key; restarting to check the store"
                )
                return
            if roster := node.engines.find_rejected_roster():
                logger.error(
                    "the alliance has decided another version than this file; restarting without it",
                    extra={"version": roster.version},
                )
                RosterCopyStore(node.store).delete_copy(roster)
                self._rejected_roster = roster
                return
            if node.engines.has_skipped_version:
                logger.info("an earlier roster version is available now; restarting")
                return

    def _reload_identity(self) -> bool:
        """Read the key file again, and return whether the keys have changed."""
        previous_key = self._identity.signing_key
        with suppress(PeermeanError):
            self._identity = Identity.load(self._config.key_file)
        return self._identity.signing_key != previous_key
