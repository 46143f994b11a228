"""The description of a test cluster, from which every host derives the same keys, roster and tokens.

Node `i` runs on `hosts[i % len(hosts)]`. Whoever knows the seed knows every key, so a plan is only for tests
and benchmarks.
"""

import contextlib
import fcntl
import os
import secrets
import socket
import tempfile
from functools import cached_property
from pathlib import Path

import msgspec

from peermean.addresses import LOOPBACK_HOST
from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION, get_protocol
from peermean.membership.roster import Policy, Roster, create_local_roster
from peermean.testing.cheaters import ORGANIZER_STRATEGIES
from peermean.testing.placement import place_cheaters

PORTS_PER_NODE = 2
PORT_RANGE = range(10_000, 32_768)
"""Below Linux's ephemeral ports, so that no outgoing connection takes the port of a stopped node."""


class ClusterPlan(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    node_count: int
    seed: int
    first_port: int
    degree: int = 8
    cheaters: dict[str, int] = {}
    """The number of nodes for each strategy."""
    hosts: tuple[str, ...] = (LOOPBACK_HOST,)
    api_host: str = LOOPBACK_HOST
    """The interface on which the APIs listen. With 0.0.0.0, `get_api_url` names the node's host."""
    organizer_count: int = 1
    """The first nodes are the organizers. Only the last can cheat, with one of `ORGANIZER_STRATEGIES`."""
    light_member_count: int = 0
    protocol_version: int = NEWEST_PROTOCOL_VERSION
    shares_rosters: bool = True
    """Whether a host's nodes have one roster directory. Otherwise each must learn of a version by itself."""

    def get_any_name(self, index: int) -> str:
        """The light members follow the nodes, as in the first roster. Those that join later follow them."""
        return self.get_name(index) if index < self.node_count else f"light-{index - self.node_count:04}"

    def get_any_index(self, name: str) -> int:
        """Invert `get_any_name`."""
        kind, number = name.split("-")
        return int(number) + (self.node_count if kind == "light" else 0)

    def get_any_identity(self, index: int) -> Identity:
        if index < self.node_count:
            return self.get_identity(index)
        seed = compute_digest("cluster light key", str(self.seed), index - self.node_count)
        return Identity.from_seed(self.get_any_name(index), seed)

    def get_name(self, index: int) -> str:
        return f"member-{index:04}"

    def get_identity(self, index: int) -> Identity:
        return Identity.from_seed(self.get_name(index), compute_digest("cluster key", str(self.seed), index))

    def get_token(self, index: int) -> str:
        return compute_digest("cluster token", str(self.seed), index).hex()

    def get_host(self, index: int) -> str:
        return self.hosts[index % len(self.hosts)]

    def get_peer_port(self, index: int) -> int:
        return self.first_port + PORTS_PER_NODE * (index // len(self.hosts))

    def get_api_port(self, index: int) -> int:
        return self.get_peer_port(index) + 1

    def get_api_url(self, index: int) -> str:
        host = self.get_host(index) if self.api_host == "0.0.0.0" else self.api_host
        return f"http://{host}:{self.get_api_port(index)}"

    def get_indexes(self, host_index: int) -> range:
        """Return the nodes that run on `hosts[host_index]`."""
        if not 0 <= host_index < len(self.hosts):
            raise InvalidInputError(f"host index {host_index} is not between 0 and {len(self.hosts) - 1}")
        return range(host_index, self.node_count, len(self.hosts))

    @cached_property
    def roster(self) -> Roster:
        indexes = range(self.node_count)
        organizers = tuple(map(self.get_name, range(self.organizer_count)))
        return create_local_roster(
            [self.get_identity(index) for index in indexes],
            [f"{self.get_host(index)}:{self.get_peer_port(index)}" for index in indexes],
            Policy(degree=self.degree, organizers=organizers, protocol_version=self.protocol_version),
            str(self.seed).encode(),
            [self.get_any_identity(self.node_count + index) for index in range(self.light_member_count)],
        )

    @cached_property
    def strategies(self) -> dict[int, str]:
        """The strategy of each cheater. No node has more than 2 cheating neighbors."""
        names = [name for name, count in sorted(self.cheaters.items()) for _ in range(count)]
        names.sort(key=lambda name: name not in ORGANIZER_STRATEGIES)
        organizers = range(self.organizer_count)
        required = organizers[-1:] if set(ORGANIZER_STRATEGIES) & set(names) else ()
        try:
            indexes = place_cheaters(
                self.roster.neighbors, len(names), str(self.seed).encode(), organizers, required
            )
        except ValueError as error:
            raise InvalidInputError(str(error)) from error
        return dict(zip(indexes, names, strict=True))


def create_plan(
    node_count: int,
    degree: int = 8,
    cheaters: dict[str, int] | None = None,
    seed: int | None = None,
    hosts: tuple[str, ...] = (LOOPBACK_HOST,),
    api_host: str = LOOPBACK_HOST,
    first_port: int | None = None,
    organizer_count: int = 1,
    light_member_count: int = 0,
    protocol_version: int = NEWEST_PROTOCOL_VERSION,
) -> ClusterPlan:
    """Choose a random seed and free ports, unless they are given. Several hosts must be given the same."""
    if len(hosts) > 1 and (seed is None or first_port is None):
        raise InvalidInputError("a cluster on several hosts needs the same seed and first port on each")
    if not 1 <= organizer_count <= node_count:
        raise InvalidInputError(f"organizer count {organizer_count} is not between 1 and {node_count}")
    return ClusterPlan(
        node_count=node_count,
        seed=secrets.randbits(63) if seed is None else seed,
        first_port=allocate_ports(PORTS_PER_NODE * node_count) if first_port is None else first_port,
        degree=degree,
        cheaters=cheaters or {},
        hosts=hosts,
        api_host=api_host,
        organizer_count=organizer_count,
        light_member_count=light_member_count,
        protocol_version=get_protocol(protocol_version).version,
    )


def allocate_ports(port_count: int) -> int:
    """Return the first of `port_count` consecutive free ports.

    A user's allocations move round-robin through `PORT_RANGE`, under a file lock. So clusters that start at
    the same time get different ports, and the ports of a killed node stay free for its restart.
    """
    cursor_file = Path(tempfile.gettempdir()) / f"peermean-next-port-{os.getuid()}"
    with open(os.open(cursor_file, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        text = file.read()
        cursor = int(text) if text.isdecimal() and int(text) in PORT_RANGE else secrets.choice(PORT_RANGE)
        first_port = _find_free_ports(range(cursor, PORT_RANGE.stop), port_count) or _find_free_ports(
            PORT_RANGE, port_count
        )
        if first_port is None:
            raise UnavailableError(f"{PORT_RANGE} has no {port_count} consecutive free ports")
        file.seek(0)
        file.write(str(first_port + port_count))
        file.truncate()
    return first_port


def _find_free_ports(ports: range, port_count: int) -> int | None:
    first_port = ports.start
    for port in ports:
        if not _is_port_free(port):
            first_port = port + 1
        elif port - first_port + 1 >= port_count:
            return first_port
    return None


def _is_port_free(port: int) -> bool:
    with socket.socket() as probe, contextlib.suppress(OSError):
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind((LOOPBACK_HOST, port))
        return True
    return False
