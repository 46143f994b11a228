"""Transports on loopback ports that the kernel chose, with recorded callbacks."""

import asyncio
import dataclasses
import functools
import inspect
from collections import defaultdict

import uvloop

from peermean.membership.identity import Identity
from peermean.network.limits import TransportLimits
from peermean.network.transport import Transport

FAST_LIMITS = TransportLimits(
    min_backoff_seconds=0.01, max_backoff_seconds=0.05, maintenance_interval_seconds=0.02
)


class Endpoint:
    def __init__(self, identity, listen_address, limits):
        self.identity = identity
        self.name = identity.name
        self.frames = defaultdict(list)
        self.losses = []
        self.progress = []
        self.transport = Transport(
            identity, listen_address, self.record_frame, self.losses.append, limits, self.progress.append
        )
        self.member = None

    def record_frame(self, name, frame):
        self.frames[name].append(frame)


class Network:
    def __init__(self):
        self.endpoints = []
        self.servers = []

    async def start_endpoint(self, name, *, port=0, identity=None, **limit_overrides):
        """Start a transport without members. `port=None` makes it outbound-only."""
        listen_address = None if port is None else f"127.0.0.1:{port}"
        limits = dataclasses.replace(FAST_LIMITS, **limit_overrides)
        endpoint = Endpoint(identity or Identity.generate(name), listen_address, limits)
        self.endpoints.append(endpoint)
        await endpoint.transport.start()
        address = listen_address and f"127.0.0.1:{endpoint.transport.listen_port}"
        endpoint.member = endpoint.identity.describe_member(address)
        return endpoint

    async def start_pair(self, *, is_pinned=False, **limit_overrides):
        endpoints = [await self.start_endpoint(name, **limit_overrides) for name in ("alice", "bob")]
        introduce_endpoints(endpoints, is_pinned)
        return endpoints

    async def start_server(self, handler):
        """Start a plain TCP server and return its address."""
        self.servers.append(await asyncio.start_server(handler, "127.0.0.1", 0))
        return f"127.0.0.1:{self.servers[-1].sockets[0].getsockname()[1]}"

    async def close(self):
        for endpoint in self.endpoints:
            await endpoint.transport.close()
        for server in self.servers:
            server.close()


def introduce_endpoints(endpoints, is_pinned=False):
    for endpoint in endpoints:
        pinned_names = [other.name for other in endpoints if is_pinned and other is not endpoint]
        endpoint.transport.set_members([other.member for other in endpoints], pinned_names)


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.002)


def run_with_network(test):
    """Run an async test on uvloop with a `Network` as first argument; fail on any unhandled loop error."""

    async def run_test(**arguments):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        network = Network()
        try:
            await test(network, **arguments)
        finally:
            await network.close()
        assert errors == []

    @functools.wraps(test)
    def wrapper(**arguments):
        uvloop.run(run_test(**arguments))

    wrapper.__signature__ = inspect.Signature(list(inspect.signature(test).parameters.values())[1:])
    return wrapper
