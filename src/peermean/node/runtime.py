"""The life cycle of a node process: start, clean shutdown on SIGTERM or SIGINT, recovery from corruption.

The node starts again within its process after a key rotation, after a read has found a damaged value, after
a copy of it has run, and after it has moved a corrupt store aside. The engines treat the empty store as a
lost disk: they fetch the results from their peers and abstain where they may have acted before.
"""

import asyncio
import logging
import signal
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress

import uvloop
from aiohttp import web

from peermean.addresses import parse_address
from peermean.api.config import NodeConfig
from peermean.errors import InvalidInputError, UnavailableError
from peermean.membership.identity import Identity
from peermean.node.api import create_application
from peermean.node.logs import configure_logging
from peermean.node.memory import configure_allocator, configure_garbage_collector
from peermean.node.node import MAINTENANCE_INTERVAL_SECONDS, Node
from peermean.node.roster_watcher import RosterWatcher
from peermean.protocol.engine.engine import Engine
from peermean.storage.database import quarantine_database
from peermean.storage.migrations import open_database
from peermean.storage.store_format import CorruptionError, DamagedValueError, StorageError

API_SHUTDOWN_TIMEOUT_SECONDS = 1.0

logger = logging.getLogger(__name__)


def run_node(
    config: NodeConfig, engine_class: type[Engine] = Engine, roster_watcher: RosterWatcher | None = None
) -> None:
    """Run a node until it receives a signal. A launcher passes a `roster_watcher` that it has loaded."""
    configure_logging(config.log_level)
    identity = Identity.load(config.key_file)
    roster_watcher = roster_watcher or RosterWatcher(config.roster_directory)
    roster_watcher.refresh()
    if not roster_watcher.rosters:
        raise InvalidInputError(f"roster_directory {config.roster_directory} holds no valid roster")
    configure_allocator()
    configure_garbage_collector()
    try:
        uvloop.run(_Supervisor(config, identity, roster_watcher, engine_class).run())
    except StorageError as error:
        raise UnavailableError(f"cannot use state_directory {config.state_directory}: {error}") from error


class _Supervisor:
    def __init__(
        self, config: NodeConfig, identity: Identity, rosters: RosterWatcher, engine_class: type[Engine]
    ) -> None:
        self._config = config
        self._identity = identity
        self._rosters = rosters
        self._engine_class = engine_class
        self._interruption = asyncio.Event()
        self._is_stopping = False
        self._corruption: CorruptionError | None = None

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, lambda *_: self._request_stop(loop))
        while not self._is_stopping:
            self._interruption.clear()
            corruption, self._corruption = self._corruption, None
            try:
                await self._serve_node(
                    corruption.archived_keys if isinstance(corruption, DamagedValueError) else ()
                )
            except CorruptionError as error:
                self._corruption = error
            if isinstance(self._corruption, DamagedValueError):
                logger.error("stored value is damaged; restarting", extra={"error": str(self._corruption)})
            elif self._corruption is not None:
                destination = quarantine_database(self._config.state_directory)
                fields = {"error": str(self._corruption), "moved_to": destination}
                logger.error("store is corrupt; rebuilding it from peers", extra=fields)
        logger.info("node stopped")

    def _request_stop(self, loop: asyncio.AbstractEventLoop) -> None:
        """Runs before any queued callback, so no health check after the signal is answered with `ready`."""
        self._is_stopping = True
        if not loop.is_closed():
            loop.call_soon_threadsafe(self._interruption.set)

    def _handle_corruption(self, error: CorruptionError) -> None:
        self._corruption = error
        self._interruption.set()

    async def _serve_node(self, lost_keys: Sequence[str]) -> None:
        config = self._config
        database = open_database(config.state_directory, lost_keys)
        if database.repair_count or database.lost_keys:
            fields = {"repaired_count": database.repair_count, "lost_keys": database.lost_keys}
            logger.error("store had damaged records", extra=fields)
        node = Node(
            config, self._identity, self._rosters, database, self._engine_class, self._handle_corruption
        )
        async with AsyncExitStack() as resources:
            resources.push_async_callback(node.close)
            application = create_application(node, lambda: self._is_stopping)
            runner = web.AppRunner(
                application, access_log=None, shutdown_timeout=API_SHUTDOWN_TIMEOUT_SECONDS
            )
            await runner.setup()
            resources.push_async_callback(runner.cleanup)
            try:
                await web.TCPSite(runner, *parse_address(config.api_address)).start()
                await node.start()
            except OSError as error:
                addresses = f"listen_address {config.listen_address} and api_address {config.api_address}"
                raise UnavailableError(f"cannot listen on {addresses}: {error}") from error
            logger.info("node started", extra={"member": self._identity.name, "api_url": config.api_url})
            tasks = [
                asyncio.create_task(node.run_maintenance()),
                asyncio.create_task(node.run_archiver()),
                *(asyncio.create_task(webhook.run()) for webhook in node.webhooks),
                asyncio.create_task(self._wait_until_interrupted(node)),
            ]
            finished, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in pending:
                task.cancel()
            for task in finished:
                task.result()

    async def _wait_until_interrupted(self, node: Node) -> None:
        """Return after a signal, corruption, an effective key rotation, or the run of a copy."""
        while not self._interruption.is_set():
            with suppress(TimeoutError):
                await asyncio.wait_for(self._interruption.wait(), MAINTENANCE_INTERVAL_SECONDS)
            if node.get_health().status == "not-a-member" and self._reload_identity():
                logger.info("key file changed; restarting with the new keys")
                return
            if node.engines.is_superseded:
                logger.error("another node has run with this member's key; restarting to check the store")
                return

    def _reload_identity(self) -> bool:
        """Read the key file again, and return whether the keys have changed."""
        previous_key = self._identity.signing_key
        with suppress(InvalidInputError):
            self._identity = Identity.load(self._config.key_file)
        return self._identity.signing_key != previous_key
