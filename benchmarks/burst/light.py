"""The light members of one host. Worker processes run their requests, one at a time, through `Client`.

Each request loads its member's own files and dials its own connections, as a command does. It saves only the
imports and the check of the first roster's signatures, which `benchmarks.light_members` measures.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from http import HTTPStatus
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec

from benchmarks.links.network import EmulatedNetwork, enter_namespace
from peermean.alliance.member_directory import create_light_member
from peermean.api.config import CONFIG_FILE_NAME
from peermean.api.documents import ERROR_STATUSES
from peermean.client import Client, SubmissionsError
from peermean.cluster.plan import ClusterPlan
from peermean.errors import PeermeanError
from peermean.membership.roster import RosterDocument, get_roster_path, verify_document
from peermean.protocol.light.roles import LightEntry
from peermean.testing.cheaters import get_engine_class

LIGHT_STRATEGIES = ("max-input", "out-of-range", "false-offsets")
SPARE_WORKER_COUNT = 16
"""They run the rush, the cheaters' requests and the downloads of results."""


class LightMembers(ProcessPoolExecutor):
    """Create it before any thread or socket. Members have the indexes of `ClusterPlan.get_any_name`."""

    def __init__(
        self, plan: ClusterPlan, options: argparse.Namespace, directory: Path, network: EmulatedNetwork | None
    ) -> None:
        super().__init__(options.light_workers + SPARE_WORKER_COUNT, multiprocessing.get_context("fork"))
        self.active_members = list(range(plan.node_count, plan.node_count + plan.light_member_count))
        """Those of all hosts."""
        cheater_count = round(options.light_cheater_share * plan.light_member_count)
        cheaters = random.Random(plan.seed).sample(self.active_members, cheater_count)
        self.strategies = dict(zip(cheaters, itertools.cycle(LIGHT_STRATEGIES), strict=False))
        self.cpu_seconds: list[float] = []
        """Per request of an honest member."""
        self.has_batches: bool = options.light_batches
        self._batches: dict[int, tuple[dict[str, bytes], asyncio.Task[dict[str, tuple[int, Any]]]]] = {}
        """Per member, the files that await its next request, and the task that submits them."""
        self._locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        """A member's state admits one process, so a second request would only occupy a worker."""
        self._plan = plan
        self._network = network
        self._host_index = options.host_index
        self._directory = directory
        if self.active_members:
            verify_document(plan.roster.document)
            self.submit(int).result()

    def is_local(self, member: int) -> bool:
        light_index = member - self._plan.node_count
        return light_index >= 0 and light_index % len(self._plan.hosts) == self._host_index

    def list_local_members(self) -> list[int]:
        return list(filter(self.is_local, self.active_members))

    def list_honest_members(self) -> list[int]:
        return [member for member in self.active_members if member not in self.strategies]

    async def create_member(self, member: int, roster_file: bytes) -> None:
        """Write the files of a member that has joined, with the roster version that has added it."""
        directory = self._get_config_file(member).parent
        await asyncio.to_thread(create_light_member, directory, self._plan.get_any_identity(member))
        version = msgspec.json.decode(roster_file, type=RosterDocument).draft.version
        get_roster_path(directory / "rosters", version).write_bytes(roster_file)

    async def submit_file(self, member: int, session_id: str, body: bytes) -> tuple[int, str]:
        """Return the HTTP status that a node would, and any error's text. A cheater repeats no request."""
        if self.has_batches:
            if member not in self._batches:
                self._batches[member] = {}, asyncio.create_task(self._submit_batch(member))
            files, task = self._batches[member]
            files[session_id] = body
            status, reply = (await task)[session_id]
        else:
            async with self._locks[member]:
                status, reply = await self._run_request(member, Client.submit_file, session_id, body)
        if status == HTTPStatus.OK:
            return status, ""
        message = reply.replace(self._plan.get_any_name(member), "NAME")
        return HTTPStatus.UNPROCESSABLE_ENTITY.value if member in self.strategies else status, message

    async def fetch_result(self, member: int, session_id: str) -> Any:
        """Return the `SessionResult` that the member has verified and derived, or the error's text."""
        return (await self._run_request(member, Client.get_result, session_id))[1]

    async def _submit_batch(self, member: int) -> dict[str, tuple[int, Any]]:
        async with self._locks[member]:
            files, _ = self._batches.pop(member)
            status, reply = await self._run_request(member, _submit_files, files)
        failures = reply if status == HTTPStatus.OK else {}
        return {session_id: failures.get(session_id, (status, reply)) for session_id in files}

    async def _run_request(self, member: int, method: Callable[..., Any], *arguments: Any) -> tuple[int, Any]:
        namespace_path = self._network.namespace_paths[member] if self._network else None
        future = self.submit(
            _run_request,
            self._get_config_file(member),
            namespace_path,
            self.strategies.get(member),
            method,
            arguments,
        )
        status, reply, cpu_seconds = await asyncio.wrap_future(future)
        if member not in self.strategies:
            self.cpu_seconds.append(cpu_seconds)
        return status, reply

    def _get_config_file(self, member: int) -> Path:
        return self._directory / "light" / self._plan.get_any_name(member) / CONFIG_FILE_NAME


def _submit_files(client: Client, files: dict[str, bytes]) -> dict[str, tuple[int, str]]:
    """Return the status and the error's text of each session that has failed."""
    try:
        client.submit_files(files)
    except SubmissionsError as failure:
        return {key: (int(ERROR_STATUSES[type(error)]), str(error)) for key, error in failure.errors.items()}
    return {}


def _run_request(
    config_file: Path,
    namespace_path: str | None,
    strategy: str | None,
    method: Callable[..., Any],
    arguments: tuple[Any, ...],
) -> tuple[int, Any, float]:
    """Return the status, the reply or the error's text, and the CPU time."""
    started_at_seconds = time.process_time()
    try:
        with (
            enter_namespace(namespace_path) if namespace_path else nullcontext(),
            _apply_strategy(strategy),
            Client.from_config(config_file) as client,
        ):
            status, reply = HTTPStatus.OK, method(client, *arguments)
    except PeermeanError as error:
        status, reply = ERROR_STATUSES[type(error)], str(error)
    return int(status), reply, time.process_time() - started_at_seconds


@contextmanager
def _apply_strategy(strategy: str | None) -> Iterator[None]:
    """Give the light members of this process the owner's roles of a cheating node."""
    with ExitStack() as stack:
        if strategy is not None:
            entry_class = type("CheatingEntry", (LightEntry, get_engine_class(strategy).entry_class), {})
            stack.enter_context(patch("peermean.protocol.light.engine.LightEntry", entry_class))
        yield
