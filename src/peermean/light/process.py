"""A light member's connections and engines, and one command's use of them under the lock on its state."""

import asyncio
import logging
import sqlite3
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import closing
from functools import partial
from typing import Any, TypeVar

from peermean.api.config import NodeConfig
from peermean.api.light import ROSTER_TAG_SIZE
from peermean.errors import ConflictError, ForbiddenError, PeermeanError, UnavailableError
from peermean.light.gateways import Gateways
from peermean.light.rosters import LightRosters
from peermean.light.store import LOCK_TIMEOUT_SECONDS, LightHost, LightStore
from peermean.membership.identity import Identity
from peermean.membership.key_files import adopt_next_key, load_next_identity
from peermean.membership.record_cipher import RecordCipher
from peermean.membership.roster import Roster
from peermean.protocol.light.engine import LightEngine

T = TypeVar("T")
_logger = logging.getLogger(__name__)


class LightProcess:
    def __init__(self, config: NodeConfig, store: LightStore) -> None:
        self.store = store
        self._key_file = config.key_file
        self.identity = Identity.load(config.key_file)
        self.failure: asyncio.Future[None] = asyncio.Future()
        """It has the exception of a callback. Once it is done, no callback runs, so nothing commits."""
        self.gateways = Gateways(self.identity, self._receive_segments)
        self.rosters = LightRosters(self.identity.name, config.roster_directory, store, self.gateways)
        self._update_cipher()
        self._engines: dict[bytes, LightEngine] = {}
        """By roster tag."""
        self._used_tags: set[bytes] = set()
        """Of the engines that have sent a frame. Their timers run until they are discarded."""

    async def update_roster(self) -> None:
        """Install the later roster versions, and switch to the pending keys if the newest one lists them."""
        if self.gateways.refusing_names:  # A command may have switched the keys while the app was running.
            stored = Identity.load(self._key_file)
            if stored.signing_key != self.identity.signing_key:
                self._set_identity(stored)
        next_identity = load_next_identity(self._key_file)
        try:
            await self.rosters.fetch_later_versions()
        except (ForbiddenError, UnavailableError):
            if next_identity is None or not self.gateways.refusing_names:
                raise
            self.gateways.set_identity(next_identity)
            try:
                await self.rosters.fetch_later_versions()
            finally:
                self.gateways.set_identity(self.identity)
        if next_identity and (identity := adopt_next_key(self._key_file, self.rosters.latest, self.identity)):
            self._set_identity(identity)
            _logger.warning("Your new key is now in effect. Back up %s.", self._key_file)
        self._update_cipher()

    def get_engine(self, roster: Roster) -> LightEngine:
        """Return the started engine of the chain that begins with `roster`."""
        tag = roster.roster_id[:ROSTER_TAG_SIZE]
        if tag not in self._engines:
            if roster.find_light_index(self.identity.name) is None:
                raise ConflictError(f"the session's roster version {roster.version} lacks this member")

            def run_callback(callback: Callable[[], None]) -> None:
                if self._engines.get(tag) is engine:
                    self._run_callback(callback)

            host = LightHost(roster, self.store, partial(self._send_segment, roster), run_callback)
            engine = self._engines[tag] = LightEngine(roster, self.identity, host)
            engine.start()
        return self._engines[tag]

    def discard_idle_engines(self) -> None:
        """Stop each engine that has no pending request. No operation may be running.

        The next request then starts as that of a command does, with current prekeys and new tunnels.
        """
        for tag in list(self._used_tags):
            engine = self._engines[tag]
            if "pending" not in map(engine.get_input_status, engine.registry.unfinished.values()):
                self._used_tags.remove(tag)
                del self._engines[tag]

    def _update_cipher(self) -> None:
        self.store.cipher = RecordCipher(self.identity.store_secrets)
        self.store.cipher.is_enabled = self.rosters.latest.protocol.has_encrypted_store

    def _set_identity(self, identity: Identity) -> None:
        self.identity = identity
        self._update_cipher()
        self.gateways.set_identity(identity)
        self._used_tags.update(self._engines)

    def _send_segment(self, roster: Roster, gateway: int, frame: bytes) -> None:
        """The newest version has the gateway's address and key."""
        self._used_tags.add(roster.roster_id[:ROSTER_TAG_SIZE])
        latest = self.rosters.latest
        index = latest.find_index(roster.members[gateway].name)
        if index is not None and latest.members[index].address:
            self.gateways.send_frame(latest.members[index], roster.roster_id[:ROSTER_TAG_SIZE], frame)

    def _receive_segments(self, name: str, tag: bytes, frames: list[bytes]) -> None:
        if (engine := self._engines.get(tag)) and (gateway := engine.roster.find_index(name)) is not None:
            self._run_callback(partial(engine.receive_frames, gateway, frames))

    def _run_callback(self, callback: Callable[[], None]) -> None:
        if self.failure.done():
            return
        try:
            callback()
            while any(engine.run_job() for engine in self._engines.values()):
                pass
        except Exception as error:
            self.failure.set_exception(error)


def run_operation(
    config: NodeConfig, operation: Callable[[LightProcess], Awaitable[T]], stop: Future[None]
) -> T:
    """Lock the member's state, update its roster, run `operation` in a new event loop, and disconnect.

    Cancelling `stop` ends the operation as a crash would.
    """
    try:
        with closing(LightStore(config.state_directory, stop.done)) as store:
            return asyncio.run(_run_operation(config, store, operation, stop))
    except sqlite3.Error as error:
        if getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY:
            raise UnavailableError(
                f"another command or client of this member has used {config.state_directory} for over "
                f"{LOCK_TIMEOUT_SECONDS:g} s; retry when it has ended"
            ) from error
        raise UnavailableError(f"cannot use the state in {config.state_directory}: {error}") from error


async def _run_operation(
    config: NodeConfig,
    store: LightStore,
    operation: Callable[[LightProcess], Awaitable[T]],
    stop: Future[None],
) -> T:
    process = LightProcess(config, store)
    asyncio.wrap_future(stop).add_done_callback(lambda _: process.failure.cancel())

    async def update_and_run() -> T:
        await process.update_roster()
        return await operation(process)

    task = asyncio.create_task(update_and_run())
    try:
        futures: list[asyncio.Future[Any]] = [task, process.failure]
        await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        if process.failure.done():
            process.failure.result()
        if isinstance(task.exception(), PeermeanError | None):  # A rejection also has records to keep.
            store.commit()
        return task.result()
    finally:
        task.cancel()
        process.failure.cancel()
        await process.gateways.close()
