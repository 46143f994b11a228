"""Creates, starts and stops the node processes that a cluster has on this host.

cluster = create_cluster(directory, create_plan(24, cheaters={"drift": 2}))
cluster.start()
cluster.nodes[0].create_client().create_session(...)
cluster.stop()
"""

import contextlib
import fcntl
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from importlib.metadata import version
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from peermean.alliance.member_directory import create_light_member
from peermean.api.config import CONFIG_FILE_NAME, NodeConfig, save_config
from peermean.cluster.nodes import (
    CLUSTER_FILE_NAME,
    ClusterLightMember,
    ClusterNode,
    load_light_members,
    load_nodes,
    save_nodes,
)
from peermean.cluster.plan import ClusterPlan
from peermean.errors import ConflictError, NotFoundError, PeermeanError, UnavailableError
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from peermean.membership.roster import FAULT_BOUND
from peermean.membership.roster_directory import get_roster_path, install_roster
from peermean.storage.store import initialize_state_directory

READY_TIMEOUT_SECONDS = 300.0
STOP_TIMEOUT_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.05
_WRITER_THREAD_COUNT = 16  # Creating a node's files mostly waits for fsync.
_LAUNCHER_MODULE = "peermean.cluster.launcher"

LAUNCHER_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "NUMBA_NUM_THREADS": "1",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
}
"""One compute thread per node, and huge pages for its heap, which save page faults (journal/speed.md)."""


def disable_wakeup_preemption() -> None:
    """Let this process and its children, which share processors, finish a slice before the next one runs."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def create_cluster(directory: Path, plan: ClusterPlan, host_index: int = 0) -> "Cluster":
    """Write the roster, and the keys, configuration and empty store of each node on host `host_index`."""
    directory = directory.absolute()
    if (directory / CLUSTER_FILE_NAME).exists():
        raise ConflictError(f"directory {directory} already holds a cluster; restart it or choose another")
    if plan.cheaters:
        from peermean.testing.cheaters import get_engine_class

        for strategy in plan.cheaters:
            get_engine_class(strategy)
    nodes = [_describe_node(directory, plan, index) for index in plan.get_indexes(host_index)]
    install_roster(directory / "rosters", plan.roster)
    with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor:
        list(executor.map(partial(_write_node_files, directory, plan), plan.get_indexes(host_index), nodes))
        light_indexes = range(host_index, plan.light_member_count, len(plan.hosts))
        light_members = list(executor.map(partial(_create_light_member, directory, plan), light_indexes))
    save_nodes(directory, nodes, light_members)
    return Cluster(directory)


def _describe_node(directory: Path, plan: ClusterPlan, index: int) -> ClusterNode:
    node_directory = directory / "nodes" / plan.get_name(index)
    return ClusterNode(
        name=plan.get_name(index),
        api_url=plan.get_api_url(index),
        token=plan.get_token(index),
        state_directory=str(node_directory / "state"),
        neighbors=[plan.get_name(neighbor) for neighbor in plan.roster.neighbors[index]],
        cheater=plan.strategies.get(index),
        config_file=str(node_directory / CONFIG_FILE_NAME),
    )


def _write_node_files(directory: Path, plan: ClusterPlan, index: int, node: ClusterNode) -> None:
    config = NodeConfig(
        key_file=Path("member.key"),
        roster_directory=Path("../../rosters" if plan.shares_rosters else "rosters"),
        state_directory=Path("state"),
        listen_address=f"{plan.get_host(index)}:{plan.get_peer_port(index)}",
        api_address=f"{plan.api_host}:{plan.get_api_port(index)}",
        token=node.token,
    )
    config_file = Path(node.config_file)
    initialize_state_directory(Path(node.state_directory))
    plan.get_identity(index).save(config_file.parent / config.key_file)
    save_config(config, config_file)
    if not plan.shares_rosters:
        _link_first_roster(directory, config_file.parent)


def _create_light_member(directory: Path, plan: ClusterPlan, index: int) -> ClusterLightMember:
    identity = plan.get_any_identity(plan.node_count + index)
    member_directory = directory / "light" / identity.name
    create_light_member(member_directory, identity)
    _link_first_roster(directory, member_directory)
    return ClusterLightMember(identity.name, str(member_directory / CONFIG_FILE_NAME))


def _link_first_roster(directory: Path, member_directory: Path) -> None:
    (member_directory / "rosters").mkdir(exist_ok=True)
    get_roster_path(member_directory / "rosters", 1).hardlink_to(get_roster_path(directory / "rosters", 1))


class Cluster:
    """A handle on the cluster in `directory`. The processes outlive it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        self.nodes = load_nodes(self.directory)
        self.light_members = load_light_members(self.directory)

    def start(self, names: Collection[str] = (), timeout_seconds: float = READY_TIMEOUT_SECONDS) -> list[str]:
        """Start the dead nodes among `names` (default: all), wait until they are ready and name them."""
        if unknown_names := set(names) - {node.name for node in self.nodes}:
            raise NotFoundError(f"the cluster has no node {', '.join(sorted(unknown_names))}")
        started = self._launch_dead_nodes(set(names) or {node.name for node in self.nodes})
        deadline = time.monotonic() + timeout_seconds
        for node in started:
            self._wait_until_ready(node, deadline)
        return [node.name for node in started]

    def list_nodes_of_other_releases(self, names: Collection[str]) -> list[str]:
        """Return those of `names` that run another release than this process."""
        return [node.name for node in self.nodes if node.name in names and _runs_other_release(node)]

    def stop(self, names: Collection[str] = ()) -> None:
        """End the nodes `names` (default: all), paused ones included: with SIGTERM, later with SIGKILL."""
        with self._lock_directory():
            nodes = [node for node in self.nodes if node.name in names or not names]
            processes = _find_processes(nodes, includes_launchers=not names)
            for signal_number in (signal.SIGTERM, signal.SIGKILL):
                for node in nodes:
                    node.send_signal(signal_number)
                    node.send_signal(signal.SIGCONT)
                if _wait_until(lambda: not any(map(_is_alive, processes)), STOP_TIMEOUT_SECONDS):
                    return
        raise UnavailableError(f"processes {[p.pid for p in processes if _is_alive(p)]} did not exit")

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[None]:
        with (self.directory / "cluster.lock").open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            self.nodes = load_nodes(self.directory)
            yield

    def _launch_dead_nodes(self, names: set[str]) -> list[ClusterNode]:
        with self._lock_directory():
            dead_nodes = [node for node in self.nodes if node.name in names and _is_dead(node)]
            for node in dead_nodes:
                _check_api_port_unused(node)
            if dead_nodes:
                pids = self._run_launcher(dead_nodes)
                for node in dead_nodes:
                    node.pid = pids[node.name]
                save_nodes(self.directory, self.nodes)
        return dead_nodes

    def _run_launcher(self, nodes: list[ClusterNode]) -> dict[str, int]:
        log_path = self.directory / "launcher.log"
        with log_path.open("ab") as log_file:
            launcher = subprocess.Popen(
                [
                    sys.executable,
                    "-P",
                    "-m",
                    _LAUNCHER_MODULE,
                    self.directory,
                    *(node.name for node in nodes),
                ],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log_file,
                env=LAUNCHER_ENVIRONMENT | os.environ,
                start_new_session=True,
            )
        assert launcher.stdout is not None
        try:
            with launcher.stdout:
                line = launcher.stdout.readline()
        except BaseException:
            os.killpg(launcher.pid, signal.SIGKILL)  # The group holds only the launcher and its new nodes.
            raise
        if not line:
            raise UnavailableError(f"the launcher failed: {_read_last_line(log_path)} (see {log_path})")
        pids: dict[str, int] = json.loads(line)
        return pids

    def _wait_until_ready(self, node: ClusterNode, deadline: float) -> None:
        """Wait for a cheater, or a node with too few running neighbors to become ready, only to listen."""
        with node.create_client() as client:
            while True:
                with contextlib.suppress(PeermeanError):
                    if client.get_health().status in ("ready", "outdated") or not self._can_become_ready(
                        node
                    ):
                        client.get_node()  # Another cluster's node on this port rejects the token.
                        return
                if node.get_running_pid() is None:
                    raise UnavailableError(f"{node.name} exited: {_read_last_line(node.log_file)}")
                if time.monotonic() > deadline:
                    raise UnavailableError(f"{node.name} was not ready in time; see {node.log_file}")
                time.sleep(_POLL_INTERVAL_SECONDS)

    def _can_become_ready(self, node: ClusterNode) -> bool:
        neighbors = [neighbor for neighbor in self.nodes if neighbor.name in node.neighbors]
        unreliable_count = sum(
            neighbor.cheater is not None or not _is_running(neighbor) for neighbor in neighbors
        )
        return node.cheater is None and unreliable_count <= FAULT_BOUND


def _check_api_port_unused(node: ClusterNode) -> None:
    """A cluster with the same seed has the same tokens, so its node would answer in place of `node`."""
    url = urlsplit(node.api_url)
    with contextlib.suppress(OSError), socket.create_connection((url.hostname, url.port or 0), timeout=1):
        raise UnavailableError(f"{node.name} cannot start: another process listens on {url.netloc}")


def _runs_other_release(node: ClusterNode) -> bool:
    with node.create_client() as client, contextlib.suppress(UnavailableError):
        if _is_running(node):
            own = next(item for item in client.list_linked_members() if item.name == node.name)
            return (own.release, own.newest_protocol_version) != (
                version("peermean"),
                NEWEST_PROTOCOL_VERSION,
            )
    return False


def _find_processes(nodes: list[ClusterNode], includes_launchers: bool) -> set[psutil.Process]:
    processes = set()
    for pid in filter(None, (node.get_running_pid() for node in nodes)):
        with contextlib.suppress(psutil.NoSuchProcess, psutil.AccessDenied):
            process = psutil.Process(pid)
            processes.add(process)
            parent = psutil.Process(process.ppid())
            if includes_launchers and _LAUNCHER_MODULE in parent.cmdline():
                processes.add(parent)
    return processes


def _is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def _is_running(node: ClusterNode) -> bool:
    """Return whether the node has a process that is not paused."""
    pid = node.get_running_pid()
    with contextlib.suppress(psutil.NoSuchProcess):
        return pid is not None and psutil.Process(pid).status() != psutil.STATUS_STOPPED
    return False


def _is_dead(node: ClusterNode) -> bool:
    """Return whether the node has no process. One that was just killed or is stopping gets time to exit."""

    def is_settled() -> bool:
        if not _is_running(node):
            return True
        with node.create_client() as client, contextlib.suppress(UnavailableError):
            return client.get_health().status != "stopping"
        return False

    _wait_until(is_settled, STOP_TIMEOUT_SECONDS)
    return node.get_running_pid() is None


def _wait_until(predicate: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(_POLL_INTERVAL_SECONDS)
    return True


def _read_last_line(path: Path) -> str:
    return path.read_text(errors="replace").strip().rpartition("\n")[2] if path.exists() else "no log"
