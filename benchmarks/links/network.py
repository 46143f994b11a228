"""Hosts with separate uplinks, each in a network namespace behind a router's queue.

    with EmulatedNetwork(2) as network:
        network.set_uplinks([Uplink(megabits=20, round_trip_ms=60)] * 2)
        with enter_namespace(network.namespace_paths[0]):
            connection = socket.create_connection((get_address(1), 7000))

The kernel's TCP runs unchanged at both ends, with Ethernet's segment size. router.c moves the packets between
the hosts' TUN devices. Downlinks have no limit. Inside the `with` block, the calling thread and the threads
and processes that it starts are on a controller host, which reaches every host without a limit or delay.

The namespaces have no names, so they end with the last process that uses them, and all ports are private.
"""

import ctypes
import fcntl
import ipaddress
import math
import mmap
import os
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np

HOSTS_PER_ROUTER = 16
MAX_ROUTER_COUNT = 16
COUNTER_NAMES = (
    "sent_packets",
    "sent_bytes",
    "dropped_packets",
    "busy_seconds",
    "queued_seconds",
    "late_seconds",
)
"""Totals per uplink, with IP and TCP headers. The last two are sums over the sent packets: their time in the
queue, and by how much a starved router delivered them late."""

_CONTROLLER_ADDRESS = ipaddress.IPv4Address("10.0.0.1")
_HOST_TYPE = np.dtype(
    [("descriptor", np.int64)]
    + [
        (name, np.float64)
        for name in (
            "bytes_per_second",
            "delay_seconds",
            "queue_seconds",
            *COUNTER_NAMES,
            "busy_until_seconds",
        )
    ]
)
_OWN_NAMESPACE_PATH = "/proc/thread-self/ns/net"
_CLONE_NEWNET = 0x4000_0000
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x4004_54CA, 0x0001, 0x1000
_SETUP_COMMANDS = """
link set lo up
link set uplink mtu 65000 txqueuelen 4096 up
address add {address}/32 dev uplink
route add default dev uplink {route_options}
"""
_libc = ctypes.CDLL(None, use_errno=True)


class EmulationUnavailableError(Exception):
    """This machine or user lacks something that the emulation needs."""


class Uplink(NamedTuple):
    megabits: float = math.inf
    """Per second, including the IP and TCP headers."""
    round_trip_ms: float = 0.0
    """The round trip between two hosts is the mean of their values."""
    queue_ms: float = 250.0
    """The router drops a packet that would wait longer."""


def get_address(host_index: int) -> str:
    return str(_CONTROLLER_ADDRESS + 1 + host_index)


def join_namespace(path: str) -> None:
    """Move the calling thread. A socket stays in the namespace in which it was created."""
    with open(path) as file:
        _check_result(_libc.setns(file.fileno(), _CLONE_NEWNET))


@contextmanager
def enter_namespace(path: str) -> Iterator[None]:
    with _restore_namespace():
        join_namespace(path)
        yield


class EmulatedNetwork(ExitStack):
    """Linux, Windows and macOS use CUBIC by default."""

    def __init__(self, host_count: int, congestion_control: str = "cubic") -> None:
        super().__init__()
        self.namespace_paths: list[str] = []
        """By host index. They are valid in every process of this user."""
        self._host_count = host_count
        self._congestion_control = congestion_control

    def __enter__(self) -> Self:
        try:
            self._start()
        except (OSError, subprocess.CalledProcessError) as error:
            self.close()
            raise EmulationUnavailableError(
                f"cannot emulate links: {error}. It needs Linux, /dev/net/tun, `cc`, `ip` and the right to "
                "create network namespaces: run it as root, or under `unshare --map-root-user --net`"
            ) from error
        return self

    def set_uplinks(self, uplinks: Sequence[Uplink]) -> None:
        """Apply one to each host, also to its open connections."""
        megabits, round_trip_ms, queue_ms = np.array(uplinks, np.float64).T
        self._hosts["bytes_per_second"] = megabits * 1e6 / 8
        self._hosts["delay_seconds"] = round_trip_ms / 4000  # A round trip passes each host's twice.
        self._hosts["queue_seconds"] = queue_ms / 1000

    def read_counters(self) -> dict[str, np.ndarray]:
        """Return each of `COUNTER_NAMES` by host index. `busy_seconds` excludes the packets still queued."""
        hosts = self._hosts.copy()
        hosts["busy_seconds"] -= np.maximum(hosts["busy_until_seconds"] - time.monotonic(), 0)
        return {name: hosts[name] for name in COUNTER_NAMES}

    def _start(self) -> None:
        row_count = self._host_count + 1
        table_descriptor = self._keep_descriptor(os.memfd_create("hosts"))
        os.ftruncate(table_descriptor, row_count * _HOST_TYPE.itemsize)
        table = np.frombuffer(mmap.mmap(table_descriptor, 0), _HOST_TYPE)
        self._hosts = table[1:]
        self.set_uplinks([Uplink()] * self._host_count)
        with ThreadPoolExecutor() as executor:
            paths, descriptors = zip(
                *executor.map(self._create_host, range(-1, self._host_count)), strict=True
            )
        table["descriptor"], self.namespace_paths = descriptors, list(paths[1:])
        router_count = min(math.ceil(self._host_count / HOSTS_PER_ROUTER), MAX_ROUTER_COUNT)
        with tempfile.TemporaryDirectory() as directory:
            program = Path(directory) / "router"
            subprocess.run(["cc", "-O2", "-o", program, Path(__file__).with_name("router.c")], check=True)
            for index in range(router_count):
                arguments = map(str, (table_descriptor, row_count, index, router_count, os.getpid()))
                router = subprocess.Popen([program, *arguments], pass_fds=(table_descriptor, *descriptors))
                self.enter_context(router)
                self.callback(router.kill)
        self.enter_context(enter_namespace(paths[0]))

    def _create_host(self, host_index: int) -> tuple[str, int]:
        """Return the namespace's path and the descriptor of its TUN device. Index -1 is the controller."""
        with _restore_namespace():
            _check_result(_libc.unshare(_CLONE_NEWNET))
            namespace = self._keep_descriptor(os.open(_OWN_NAMESPACE_PATH, os.O_RDONLY))
            device = self._keep_descriptor(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", b"uplink", _IFF_TUN | _IFF_NO_PI))
            route_options = f"mtu 1500 congctl {self._congestion_control}" if host_index >= 0 else ""
            commands = _SETUP_COMMANDS.format(address=get_address(host_index), route_options=route_options)
            if host_index >= 0:
                commands += f"route add {_CONTROLLER_ADDRESS} dev uplink\n"
            subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        return f"/proc/{os.getpid()}/fd/{namespace}", device

    def _keep_descriptor(self, descriptor: int) -> int:
        self.callback(os.close, descriptor)
        return descriptor


@contextmanager
def _restore_namespace() -> Iterator[None]:
    with open(_OWN_NAMESPACE_PATH) as file:
        try:
            yield
        finally:
            _check_result(_libc.setns(file.fileno(), _CLONE_NEWNET))


def _check_result(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
