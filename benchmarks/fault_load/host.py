"""One host's part of a run. It follows the clock and contacts only its own nodes, never another host."""

import asyncio
import contextlib
import math
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Collection
from pathlib import Path

import aiohttp
import msgspec

from benchmarks.fault_load import record
from benchmarks.fault_load.client import HostContext, Owner
from benchmarks.fault_load.cut_off import CUT_OFF_SIGNAL, RECONNECT_SIGNAL
from benchmarks.fault_load.faults import (
    CUT_OFF,
    MOVE,
    RUNNING_COPY,
    Fault,
    get_faults_end_seconds,
    plan_faults,
)
from peermean.api.config import load_config, save_config
from peermean.cluster.nodes import ClusterNode
from peermean.cluster.plan import LOOPBACK_HOST
from peermean.cluster.processes import STOP_TIMEOUT_SECONDS, Cluster
from peermean.errors import UnavailableError

PROCESS_POLL_SECONDS = 0.05
LOG_POLL_SECONDS = 1.0
MAX_LOG_ERRORS_PER_NODE = 2
DUPLICATE_KEY_ERROR = re.compile("another node has run with this member's key|two nodes run with one key")


class Launcher:
    """Starts dead nodes in batches, without waiting until they are ready: their neighbors may be down."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._pending_names: set[str] = set()
        self._lock = asyncio.Lock()

    async def launch_node(self, name: str) -> None:
        self._pending_names.add(name)
        await asyncio.sleep(2 * PROCESS_POLL_SECONDS)
        async with self._lock:
            if name in self._pending_names:
                names, self._pending_names = self._pending_names, set()
                with contextlib.suppress(UnavailableError):
                    await asyncio.to_thread(self._cluster.start, names, timeout_seconds=0)


class NodeDriver:
    """Applies one node's faults one after another, and runs an owner for each of its processes."""

    def __init__(
        self,
        context: HostContext,
        member: int,
        node: ClusterNode,
        launcher: Launcher,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._context = context
        self._member = member
        self._node = node
        self._launcher = launcher
        self._tasks = tasks
        self._recorder = context.recorder
        self._backup_directory = Path(f"{node.state_directory}.backup")
        shutil.rmtree(self._backup_directory, ignore_errors=True)  # A power loss may have damaged it.
        self._is_copied = self._is_process_expected = False
        self._log_offset = self._log_error_count = 0
        self._start_owner()

    async def apply_faults(self, faults: list[Fault]) -> None:
        """A pause, cut-off or copy ends early if another fault is due. Past faults are skipped."""
        self._is_copied = any(fault.kind == RUNNING_COPY for fault in faults)
        faults = [fault for fault in faults if fault.end_seconds > self._recorder.get_seconds()]
        if self._node.get_running_pid() is None:
            await self._launch_node()
        self._is_process_expected = True
        next_starts = [fault.start_seconds for fault in faults[1:]] + [math.inf]
        for fault, next_start_seconds in zip(faults, next_starts, strict=False):
            await self._sleep_until(fault.start_seconds)
            if fault.kind == "backup":
                await self._back_up_disk()
            elif fault.kind == MOVE:
                await self._move_node()
            elif fault.kind == RUNNING_COPY:
                await self._run_copy(min(fault.end_seconds, next_start_seconds))
            elif fault.kind.startswith("pause") or fault.kind == CUT_OFF:
                await self._interrupt_node(fault.kind, min(fault.end_seconds, next_start_seconds))
            elif fault.kind != "old-disk" or self._backup_directory.exists():
                await self._restart_node(fault)

    @property
    def has_all_answers(self) -> bool:
        return self._member in self._context.plan.strategies or self._owner.has_all_answers

    def forget_answers(self) -> None:
        self._owner.forget_answers()

    def stop_owner(self) -> None:
        self._poller.cancel()

    def record_errors(self) -> None:
        self.check_process()
        if not self.has_all_answers:
            self._recorder.write_event(record.NodeError(self._member, "answers are missing at the timeout"))
        self.record_log_errors()

    def record_log_errors(self) -> None:
        """Read the complete lines that were appended since the last call."""
        with self._node.log_file.open("a+b") as file:
            file.seek(self._log_offset)
            content = file.read().rpartition(b"\n")[0]
        self._log_offset += len(content)
        for line in content.decode(errors="replace").splitlines():
            if '"level": "error"' in line and not (self._is_copied and DUPLICATE_KEY_ERROR.search(line)):
                self._log_error_count += 1
                if self._log_error_count <= MAX_LOG_ERRORS_PER_NODE:
                    self._recorder.write_event(record.NodeError(self._member, line))

    def _start_owner(self) -> None:
        self._owner = Owner(self._context, self._member)
        self._poller = self._tasks.create_task(self._owner.poll_continuously())

    def check_process(self) -> None:
        if self._is_process_expected and self._node.get_running_pid() is None:
            self._is_process_expected = False
            self._recorder.write_event(record.NodeError(self._member, "the process exited without a fault"))

    async def _interrupt_node(self, kind: str, end_seconds: float) -> None:
        if end_seconds <= self._recorder.get_seconds():
            return
        self._recorder.write_event(record.FaultStart(self._member, kind))
        self._node.send_signal(CUT_OFF_SIGNAL if kind == CUT_OFF else signal.SIGSTOP)
        await self._sleep_until(end_seconds)
        self._node.send_signal(RECONNECT_SIGNAL if kind == CUT_OFF else signal.SIGCONT)
        self._recorder.write_event(record.FaultEnd(self._member))

    async def _back_up_disk(self) -> None:
        self._recorder.write_event(record.FaultStart(self._member, "backup"))
        await self._copy_disk(self._backup_directory)
        self._recorder.write_event(record.FaultEnd(self._member))
        self._owner.request_revisions()

    async def _copy_disk(self, destination: Path) -> None:
        self._node.send_signal(signal.SIGSTOP)
        await asyncio.sleep(10 * PROCESS_POLL_SECONDS)  # A write in progress ends before the copy.
        shutil.rmtree(destination, ignore_errors=True)
        Path(self._node.state_directory).mkdir(0o700, exist_ok=True)  # It may have just been lost.
        await asyncio.to_thread(
            shutil.copytree, self._node.state_directory, destination, copy_function=_copy_durably
        )
        self._node.send_signal(signal.SIGCONT)

    async def _run_copy(self, end_seconds: float) -> None:
        """The copy only dials out. Its actions make the original's disk old, so they count as a disk loss."""
        self._recorder.write_event(record.FaultStart(self._member, RUNNING_COPY))
        self._owner.has_running_copy = True
        config_file = Path(self._node.config_file).with_name("copy.toml")
        config = msgspec.structs.replace(
            load_config(Path(self._node.config_file)),
            state_directory=config_file.with_suffix(""),
            listen_address=None,
            api_address=f"{LOOPBACK_HOST}:0",
        )
        config_file.unlink(missing_ok=True)
        save_config(config, config_file)
        await self._copy_disk(config.state_directory)
        self._recorder.write_event(record.DiskLoss(self._member))
        with config_file.with_suffix(".log").open("ab") as log_file:
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-m", "peermean", "node", "run", "--config", config_file, stderr=log_file
            )
        try:
            await self._sleep_until(end_seconds)
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        if await process.wait() != -signal.SIGKILL:
            self._recorder.write_event(record.NodeError(self._member, "the copy exited without a fault"))
        self.stop_owner()
        self._recorder.write_event(record.DiskLoss(self._member))
        self._recorder.write_event(record.FaultEnd(self._member))
        self._start_owner()

    async def _restart_node(self, fault: Fault) -> None:
        self._stop_node(fault.kind, signal.SIGKILL)
        await self._sleep_until(fault.end_seconds)
        await self._wait_for_exit()
        self.stop_owner()
        if fault.kind.endswith("disk"):
            self._recorder.write_event(record.DiskLoss(self._member))
            shutil.rmtree(self._node.state_directory, ignore_errors=True)
        if fault.kind == "old-disk":
            self._backup_directory.rename(self._node.state_directory)
        self._start_owner()
        await self._launch_node()

    async def _move_node(self) -> None:
        self._stop_node(MOVE, signal.SIGTERM)
        try:
            await asyncio.wait_for(self._wait_for_exit(), STOP_TIMEOUT_SECONDS)
        except TimeoutError:
            self._recorder.write_event(record.NodeError(self._member, "the process did not exit on SIGTERM"))
            self._node.send_signal(signal.SIGKILL)
            await self._wait_for_exit()
        self.stop_owner()
        directory = Path(self._node.state_directory)
        new_directory, old_directory = directory.with_suffix(".new"), directory.with_suffix(".old")
        for path in (new_directory, old_directory):
            shutil.rmtree(path, ignore_errors=True)
        new_directory.mkdir(0o700)
        arguments = "node", "backup", new_directory / "store.db", "--config", self._node.config_file
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "peermean", *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        output, _ = await process.communicate()
        if process.returncode:
            description = f"`node backup` exited with {process.returncode}: {output!r}"
            self._recorder.write_event(record.NodeError(self._member, description))
        else:
            directory.rename(old_directory)
            new_directory.rename(directory)
        self._start_owner()
        await self._launch_node()

    def _stop_node(self, kind: str, signal_number: int) -> None:
        self.check_process()
        self._is_process_expected = False
        self._recorder.write_event(record.FaultStart(self._member, kind))
        self._node.send_signal(signal_number)

    async def _wait_for_exit(self) -> None:
        while self._node.get_running_pid() is not None:
            await asyncio.sleep(PROCESS_POLL_SECONDS)

    async def _launch_node(self) -> None:
        await self._launcher.launch_node(self._node.name)
        self._is_process_expected = True
        self._recorder.write_event(record.FaultEnd(self._member))

    async def _sleep_until(self, seconds: float) -> None:
        await asyncio.sleep(seconds - self._recorder.get_seconds())


async def run_host(
    cluster: Cluster, start: record.Start, record_directory: Path, timeout_seconds: float
) -> None:
    """Read each honest node's answers, then all again. Stop `timeout_seconds` after the last fault."""
    settings, plan = start.settings, start.settings.get_host_plan(start.host_index)
    nodes = dict(zip(plan.get_indexes(start.host_index), cluster.nodes, strict=True))
    faults, launcher = plan_faults(settings, plan), Launcher(cluster)
    http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout())
    with contextlib.closing(record.Recorder(record_directory, start)) as recorder:
        async with http, asyncio.TaskGroup() as tasks:
            context = HostContext(settings, plan, start.host_index, recorder, http)
            drivers = {
                member: NodeDriver(context, member, node, launcher, tasks) for member, node in nodes.items()
            }
            log_reader = tasks.create_task(_poll_logs(drivers.values()))
            async with asyncio.TaskGroup() as fault_tasks:
                for member, driver in drivers.items():
                    fault_tasks.create_task(
                        driver.apply_faults([item for item in faults if item.member == member])
                    )
            deadline_seconds = get_faults_end_seconds(settings) + timeout_seconds
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(deadline_seconds - recorder.get_seconds()):
                    await _wait_for_answers(drivers.values())
                    recorder.write_event(record.FinalRead())
                    for driver in drivers.values():
                        driver.forget_answers()
                    await _wait_for_answers(drivers.values())
            log_reader.cancel()
            for driver in drivers.values():
                driver.stop_owner()
                driver.record_errors()
        recorder.write_event(record.End())


async def _poll_logs(drivers: Collection[NodeDriver]) -> None:
    """A power loss discards the nodes' logs and hides an earlier exit, so record both during the run."""
    while True:
        await asyncio.sleep(LOG_POLL_SECONDS)  # `apply_faults` first notes which errors a copy explains.
        for driver in drivers:
            driver.check_process()
            driver.record_log_errors()


async def _wait_for_answers(drivers: Collection[NodeDriver]) -> None:
    while not all(driver.has_all_answers for driver in drivers):
        await asyncio.sleep(10 * PROCESS_POLL_SECONDS)


def _copy_durably(source: str, destination: str) -> None:
    with open(shutil.copy(source, destination), "rb") as file:
        os.fsync(file.fileno())
