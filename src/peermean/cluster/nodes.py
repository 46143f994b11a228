"""The nodes of a cluster directory, and their processes.

    DIR/cluster.json             the nodes on this host; a stopped node keeps its last pid
    DIR/rosters/                 the roster directory that all nodes share
    DIR/nodes/NAME/              peermean.toml, member.key, node.log, node.pid and state/
    DIR/light/NAME/              a light member's peermean.toml, member.key, rosters/ and state/

A node's process holds a lock on its pid file. The lock ends with the process, so a locked file never names a
zombie or a reused pid.
"""

import contextlib
import fcntl
import os
from pathlib import Path

import msgspec

from peermean.client import Client
from peermean.documents import load_document, save_document
from peermean.errors import NotFoundError

CLUSTER_FILE_NAME = "cluster.json"


class ClusterNode(msgspec.Struct, kw_only=True):
    name: str
    pid: int | None = None
    api_url: str
    token: str
    state_directory: str
    neighbors: list[str]
    cheater: str | None
    config_file: str

    @property
    def pid_file(self) -> Path:
        return Path(self.config_file).with_name("node.pid")

    @property
    def log_file(self) -> Path:
        return Path(self.config_file).with_name("node.log")

    def create_client(self) -> Client:
        return Client(self.api_url, self.token)

    def get_running_pid(self) -> int | None:
        """Return the node's pid if its process exists, paused or not."""
        with contextlib.suppress(FileNotFoundError), self.pid_file.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                text = file.read()
                return int(text) if text else None
        return None

    def send_signal(self, signal_number: int) -> None:
        """Signal the node's process, if it has one."""
        pid = self.get_running_pid()
        if pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)


class ClusterLightMember(msgspec.Struct):
    name: str
    config_file: str


class _ClusterFile(msgspec.Struct):
    nodes: list[ClusterNode]
    light_members: list[ClusterLightMember] = []


def load_nodes(directory: Path) -> list[ClusterNode]:
    return _load_cluster_file(directory).nodes


def load_light_members(directory: Path) -> list[ClusterLightMember]:
    return _load_cluster_file(directory).light_members


def _load_cluster_file(directory: Path) -> _ClusterFile:
    path = directory / CLUSTER_FILE_NAME
    if not path.exists():
        raise NotFoundError(f"directory {directory} holds no cluster; create one with `peermean cluster up`")
    return load_document(path, _ClusterFile, "cluster file")


def save_nodes(
    directory: Path, nodes: list[ClusterNode], light_members: list[ClusterLightMember] | None = None
) -> None:
    """By default, the stored light members remain."""
    if light_members is None:
        light_members = load_light_members(directory)
    save_document(_ClusterFile(nodes, light_members), directory / CLUSTER_FILE_NAME, mode=0o600)
