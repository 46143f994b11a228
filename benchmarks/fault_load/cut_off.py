"""Cuts a local node off from its peers, while its API keeps answering. It needs Linux, and no privileges.

Nodes import this module as their engine's. On `CUT_OFF_SIGNAL`, a node attaches a packet filter to its own
peer sockets, and its new connections time out. The kernel then drops every packet for those sockets, and TCP
stalls in both directions, as in a partition. `RECONNECT_SIGNAL` ends that.
"""

import asyncio
import contextlib
import ctypes
import os
import signal
import socket
import struct
from collections.abc import Iterator
from pathlib import Path

import psutil
import uvloop

from peermean.cluster.plan import PORTS_PER_NODE
from peermean.node.runtime.engine_selection import ENGINE_VARIABLE
from peermean.protocol.engine.engine import Engine as Engine

CUT_OFF_SIGNAL, RECONNECT_SIGNAL = signal.SIGUSR1, signal.SIGUSR2
_FIRST_PORT_VARIABLE = "PEERMEAN_CUT_OFF_FIRST_PORT"
_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27
_DROP_INSTRUCTION = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
"""Classic BPF for `return 0`."""
_DROP_PROGRAM = struct.pack("HP", 1, ctypes.addressof(_DROP_INSTRUCTION))
_create_connection = uvloop.Loop.create_connection


def enable_cut_offs(first_port: int) -> None:
    """Apply to the honest nodes that this process starts later."""
    os.environ[_FIRST_PORT_VARIABLE] = str(first_port)
    os.environ[ENGINE_VARIABLE] = f"{__name__}:Engine"
    paths = [str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))


def _iterate_peer_sockets() -> Iterator[socket.socket]:
    connections = psutil.Process().net_connections("tcp")
    first_port = int(os.environ[_FIRST_PORT_VARIABLE])
    api_ports = {
        item.laddr.port
        for item in connections
        if item.status == psutil.CONN_LISTEN and (item.laddr.port - first_port) % PORTS_PER_NODE
    }
    for item in connections:
        if item.laddr.port not in api_ports:
            with socket.fromfd(item.fd, item.family, item.type) as duplicate:
                yield duplicate


async def _stall_connection(*_: object, **__: object) -> None:
    await asyncio.Event().wait()


def _cut_off_node(*_: object) -> None:
    uvloop.Loop.create_connection = _stall_connection
    for peer_socket in _iterate_peer_sockets():
        peer_socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, _DROP_PROGRAM)


def _reconnect_node(*_: object) -> None:
    uvloop.Loop.create_connection = _create_connection
    for peer_socket in _iterate_peer_sockets():
        with contextlib.suppress(FileNotFoundError):  # It has no filter.
            peer_socket.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)


if _FIRST_PORT_VARIABLE in os.environ:
    signal.signal(CUT_OFF_SIGNAL, _cut_off_node)
    signal.signal(RECONNECT_SIGNAL, _reconnect_node)
